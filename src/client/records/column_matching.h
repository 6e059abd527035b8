// Matches the column labels of a table with the columns of a circuit input. The command line and
// Python use these functions for everything that has labels: records, constants and ranges.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace keylease::client {

// Returns the index in `labels` of each of `names`. Other labels are ignored.
//
// A name matches the label that equals it, apart from NormalizeText. If there is none, it matches
// the label that differs only in ASCII letter case, in space, '_', '-' and '.', or as R's
// `make.names` rewrites it. Such an inexact match never takes a label that equals one of `names` or
// `other_names`, which are the names that the circuit's other inputs read.
//
// Fails with INVALID_INPUT if a name matches no label or several, if two names match one label, or
// if a name and its label differ in a sign, as "HER2-" and "HER2." do.
absl::StatusOr<std::vector<size_t>> MatchColumns(std::span<const std::string> names,
                                                 std::span<const std::string> labels,
                                                 std::span<const std::string> other_names = {});

// The number of `names` that match at least one of `labels`, exactly or not.
size_t CountMatchingColumns(std::span<const std::string> names,
                            std::span<const std::string> labels);

// For an input without column names, which is matched by position. Fails with INVALID_INPUT if
// `labels` are numbered but not in ascending order, as in "day_1", "day_3", "day_2".
absl::Status CheckColumnOrder(std::span<const std::string> labels);

// Returns NormalizeText(name) in ASCII lowercase, with '_', '-' and '.' as spaces.
std::string NormalizeColumnName(std::string_view name);

// Gives each repetition of a name the first free suffix of ".1", ".2" and so on.
std::vector<std::string> MakeDistinctNames(std::vector<std::string> names);

// Quotes the first few of `names` for an error message.
std::string FormatColumnNames(std::span<const std::string> names);

}  // namespace keylease::client
