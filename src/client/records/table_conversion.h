// Converts the tables of the installed interface to the matrices that are encrypted.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "include/keylease/table.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::client {

// Row-major, by input name. A row has GetRecordColumnCount numbers.
using InputMatrices = std::map<std::string, std::vector<double>>;

// Selects each input's columns as MatchColumns does, and replaces categories by their numbers.
// Fails with INVALID_INPUT. Ranges are checked at encryption.
absl::StatusOr<InputMatrices> ConvertTables(const v1::Plan& plan, const InputTables& tables);
// The same, with one table for all inputs.
absl::StatusOr<InputMatrices> ConvertTables(const v1::Plan& plan, const Table& table);

// Fails with INVALID_INPUT if a row of a table may be a summary. `matrices` are from ConvertTables.
absl::Status CheckSummaries(const v1::Plan& plan, const InputTables& tables,
                            const InputMatrices& matrices);
absl::Status CheckSummaries(const v1::Plan& plan, const Table& table,
                            const InputMatrices& matrices);

// As ConvertTables, for exactly one record.
absl::StatusOr<InputMatrices> ConvertRecord(const v1::Plan& plan, const InputTables& tables);
absl::StatusOr<InputMatrices> ConvertRecord(const v1::Plan& plan, const api::Record& record);

}  // namespace keylease::client
