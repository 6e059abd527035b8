// Reads the CSV files of a job's inputs, before the job starts.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "apps/common/command_registry.h"
#include "apps/common/csv/table_reader.h"
#include "apps/common/progress_bar.h"
#include "client/records/record_validation.h"
#include "client/records/records.h"
#include "client/records/row_labels.h"
#include "client/records/spooled_records.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::cli {

struct InputOptions {
  // "NAME=PATH", or "PATH" for a circuit with one input. The path "-" is standard input.
  std::vector<std::string> arguments;
  std::string id_column;
  CsvDialect dialect;
  client::OnInvalid on_invalid = client::OnInvalid::kRefuse;
  // Whether skipping every record is an error. For a per-batch plan it always is.
  bool requires_valid_record = true;
};

void AddInputOptions(CLI::App& app, InputOptions& options);
// Adds only the options of `dialect` and `on_invalid`.
void AddReadOptions(CLI::App& app, InputOptions& options);

// Everything that a job takes from its input files. It does not change if the files do.
struct InputRecords {
  // The valid records of each input, in the plan's order.
  std::vector<std::shared_ptr<client::SpooledRecords>> records;
  uint64_t record_count = 0;
  // The same records by name.
  client::InputSources sources;
  // Null if there is neither an identifier column nor a skipped record.
  client::SharedLabels labels;
  client::UnknownCategoryCounts unknown_category_counts;
  // The rows that are no records, and the first errors of the skipped records.
  CommandOutput report;
};

// Reads and validates one file for each input of `plan`. Refuses an input that `output_path` would
// replace.
absl::StatusOr<InputRecords> ReadInputFiles(const v1::Plan& plan, const InputOptions& options,
                                            const std::filesystem::path& output_path,
                                            ProgressBar& bar);

// Adds the counts to a command's JSON and text.
void ReportUnknownCategories(const client::UnknownCategoryCounts& counts, CommandOutput& output);

// Returns the column `name` of a CSV file.
absl::StatusOr<client::SharedLabels> ReadLabelFile(const std::filesystem::path& path,
                                                   const std::string& name);

}  // namespace keylease::cli
