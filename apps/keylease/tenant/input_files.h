// The CSV files of a job's inputs.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "apps/common/command_registry.h"
#include "apps/common/csv/table_reader.h"
#include "client/records.h"
#include "compiler/frontend/reference.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::cli {

struct InputOptions {
  // "NAME=PATH", or "PATH" for a circuit with one input.
  std::vector<std::string> arguments;
  std::string id_column;
  CsvDialect dialect;
};

void AddInputOptions(CLI::App& app, InputOptions& options);

// Not thread-safe.
class InputFiles {
 public:
  // Requires one file for each input of `plan`. Reads their headers.
  static absl::StatusOr<InputFiles> Open(const v1::Plan& plan, const InputOptions& options);

  client::InputSources GetSources() const;
  bool ContainsFile(const std::filesystem::path& path) const;

  // Writes the identifier column, if the options name one. The files that have it must agree.
  absl::Status SaveIdentifiers(const std::filesystem::path& path) const;

  absl::Status Rewind() const;
  // Returns up to `record_count` further records of each input, in the plan's order.
  absl::StatusOr<std::vector<compiler::Records>> ReadRecords(uint64_t record_count) const;

 private:
  class Source;

  std::string id_column_;
  std::vector<std::shared_ptr<Source>> sources_;
};

}  // namespace keylease::cli
