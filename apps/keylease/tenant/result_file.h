// Decrypts a job's result into a CSV file.
#pragma once

#include <memory>
#include <string>

#include "apps/keylease/tenant/input_files.h"
#include "apps/keylease/tenant/session.h"
#include "base/file_io.h"

namespace keylease::cli {

// Opens the value of --output. If that is standard output, as "-" is, whatever the process prints
// there afterwards goes to standard error.
absl::StatusOr<std::unique_ptr<OutputFile>> OpenCommandOutput(const std::string& path, mode_t mode);

// Refuses an identifier column that has the name of an output column.
absl::Status CheckIdColumnName(const v1::Plan& plan, const std::string& id_column);

// Writes and commits the header and the skipped rows, for a table without a valid record.
CommandResult WriteEmptyResultFile(const v1::Plan& plan, const client::SharedLabels& labels,
                                   std::unique_ptr<OutputFile> file);

// Writes and commits the rows, and returns the summary that `run` and `job result` print. `labels`
// are null, or have been verified against the job. With `checked_inputs`, it also evaluates the
// circuit on them in the clear, and fails with VERIFICATION_FAILED if a value exceeds its bound.
CommandResult WriteResultFile(const Session& session, const client::JobResult& result,
                              const client::SharedLabels& labels, std::unique_ptr<OutputFile> file,
                              const InputRecords* checked_inputs = nullptr);

}  // namespace keylease::cli
