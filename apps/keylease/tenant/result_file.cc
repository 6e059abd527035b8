#include "apps/keylease/tenant/result_file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <cerrno>
#include <cmath>
#include <map>

#include "apps/common/csv/csv_writer.h"
#include "apps/common/text_format.h"
#include "apps/keylease/tenant/job_report.h"
#include "base/byte_size.h"
#include "base/identifiers.h"
#include "base/standard_streams.h"
#include "base/status.h"
#include "client/records/column_matching.h"
#include "client/records/preprocessing.h"
#include "client/records/reference_rows.h"
#include "compiler/report.h"
#include "plan/plan.h"

namespace keylease::cli {
namespace {

std::vector<std::string> ListOutputColumns(const v1::Plan& plan) {
  std::vector<std::string> columns;
  for (const v1::PlanOutput& output : plan.outputs()) {
    columns.insert(columns.end(), output.columns().begin(), output.columns().end());
  }
  return client::MakeDistinctNames(std::move(columns));
}

// A data frame's default index repeats the position of each row.
bool IsDefaultIndex(const client::LabelColumn& column) {
  client::LabelColumn::Reader reader(column);
  for (size_t row = 0; column.GetName().empty() && row < column.GetRowCount(); ++row) {
    if (reader.ReadLabel().value_or("") != std::to_string(row)) return false;
  }
  return column.GetName().empty();
}

// Writes each record's outputs beside its labels, and empty outputs for each skipped record.
class ResultWriter {
 public:
  // `labels` must outlive the writer.
  ResultWriter(const v1::Plan& plan, const client::RowLabels& labels,
               std::unique_ptr<OutputFile> file)
      : writer_(std::move(file)),
        output_columns_(ListOutputColumns(plan)),
        skipped_rows_(labels.skipped_rows) {
    for (const client::LabelColumn& column : labels.columns) {
      if (IsDefaultIndex(column)) continue;
      label_columns_.push_back(&column);
      label_readers_.emplace_back(column);
    }
  }

  // A repeated name gets the suffix ".1", ".2" and so on.
  absl::Status WriteHeader() {
    std::vector<std::string> names;
    names.reserve(label_columns_.size() + output_columns_.size());
    for (const client::LabelColumn* column : label_columns_) {
      names.push_back(column->GetName().empty() ? "index" : column->GetName());
    }
    names.insert(names.end(), output_columns_.begin(), output_columns_.end());
    for (const std::string& name : client::MakeDistinctNames(names)) writer_.AddText(name);
    KL_RETURN_IF_ERROR(writer_.EndRow());
    KL_ASSIGN_OR_RETURN(next_skipped_row_, skipped_rows_.ReadRow());
    return WriteSkippedRows();
  }

  absl::Status WriteRows(const client::ResultRows& rows) {
    for (size_t row = 0; row < rows.row_count; ++row) {
      KL_RETURN_IF_ERROR(BeginRow());
      for (size_t column = 0; column < rows.column_count; ++column) {
        const double value = rows.values[row * rows.column_count + column];
        // NaN is an output whose secret this host lacks.
        std::isnan(value) ? writer_.AddText("") : writer_.AddNumber(value);
      }
      KL_RETURN_IF_ERROR(writer_.EndRow());
      KL_RETURN_IF_ERROR(WriteSkippedRows());
    }
    return absl::OkStatus();
  }

  absl::Status Commit() { return writer_.Commit(); }
  uint64_t GetEscapedCellCount() const { return writer_.GetEscapedCellCount(); }

 private:
  absl::Status BeginRow() {
    for (client::LabelColumn::Reader& reader : label_readers_) {
      KL_ASSIGN_OR_RETURN(const std::string_view label, reader.ReadLabel());
      writer_.AddText(label);
    }
    ++next_row_index_;
    return absl::OkStatus();
  }

  // Writes the skipped rows that precede the next record.
  absl::Status WriteSkippedRows() {
    while (next_skipped_row_ != nullptr && next_skipped_row_->row_index == next_row_index_) {
      KL_ASSIGN_OR_RETURN(next_skipped_row_, skipped_rows_.ReadRow());
      KL_RETURN_IF_ERROR(BeginRow());
      for (size_t column = 0; column < output_columns_.size(); ++column) writer_.AddText("");
      KL_RETURN_IF_ERROR(writer_.EndRow());
    }
    return absl::OkStatus();
  }

  CsvWriter writer_;
  std::vector<const client::LabelColumn*> label_columns_;
  std::vector<client::LabelColumn::Reader> label_readers_;
  const std::vector<std::string> output_columns_;
  client::SkippedRowList::Reader skipped_rows_;
  // The first that is not yet written, or null.
  const client::SkippedRow* next_skipped_row_ = nullptr;
  uint64_t next_row_index_ = 0;
};

// Compares a result's rows, as they arrive, with the circuit's value on the encrypted records.
class ReferenceCheck {
 public:
  static absl::StatusOr<ReferenceCheck> Create(client::Client& client, const v1::Plan& plan,
                                               const InputRecords& inputs) {
    KL_ASSIGN_OR_RETURN(const std::string json, client.GetCircuit(plan));
    KL_ASSIGN_OR_RETURN(compiler::Circuit circuit, compiler::ParseCircuit(json));
    for (const auto& records : inputs.records) {
      KL_RETURN_IF_ERROR(records->Rewind(records->GetColumnCount()));
    }
    return ReferenceCheck(std::move(circuit), &inputs);
  }

  absl::Status CheckRows(const v1::Plan& plan, const client::ResultRows& rows) {
    std::vector<compiler::Records> inputs;
    const uint64_t record_count = plan.is_per_batch() ? plan.max_records() : rows.row_count;
    for (int index = 0; index < plan.inputs_size(); ++index) {
      KL_ASSIGN_OR_RETURN(const auto records, inputs_->records[index]->ReadRecords(record_count));
      KL_ASSIGN_OR_RETURN(inputs.emplace_back(),
                          client::PreprocessRecords(plan.inputs(index), records));
    }
    KL_ASSIGN_OR_RETURN(const auto expected, client::EvaluateReferenceRows(circuit_, inputs));
    std::vector<double> actual = rows.values;
    // An output whose secret this host lacks cannot be compared.
    for (size_t index = 0; index < std::min(actual.size(), expected.size()); ++index) {
      if (!rows.unreadable_outputs.empty() && std::isnan(actual[index])) {
        actual[index] = expected[index];
      }
    }
    error_.AddRows(plan, actual, expected);
    if (error_.bound_fraction <= 1) return absl::OkStatus();
    return MakeError(
        ErrorCode::kVerificationFailed,
        fmt::format("the result differs from the cleartext evaluation by {:.3g}, which "
                    "exceeds its bound; report this to the operator",
                    error_.absolute));
  }

  double GetMeasuredError() const { return error_.absolute; }

 private:
  ReferenceCheck(compiler::Circuit circuit, const InputRecords* inputs)
      : circuit_(std::move(circuit)), inputs_(inputs) {}

  compiler::Circuit circuit_;
  const InputRecords* inputs_;
  client::MeasuredError error_;
};

CommandOutput SummarizeResult(const v1::JobRecord& job, const client::BoundPlan& bound,
                              const std::optional<ReferenceCheck>& check) {
  const ckks::Parameters& parameters = bound.context->GetParameters();
  const std::vector<v1::KeySlice> keys = plan::GetRequiredKeys(*bound.plan);
  const uint64_t key_bytes = plan::GetKeyBytes(parameters, keys);
  const uint64_t whole_key_bytes = compiler::GetWholeKeyBytes(parameters, keys.size());

  CommandOutput output{.json = DescribeJob(job, bound.plan.get())};
  output.json["error_bound"] = bound.plan->error_bound();
  output.json["key_bytes"] = key_bytes;
  output.json["whole_key_bytes"] = whole_key_bytes;
  std::string error_text = fmt::format("at most {:.2e}", bound.plan->error_bound());
  if (check) {
    output.json["measured_error"] = check->GetMeasuredError();
    error_text = fmt::format("{:.2e} measured, {}", check->GetMeasuredError(), error_text);
  }
  output.text = FormatTable(
      {{"Job", job.header().job_id()},
       {"Records", fmt::format("{} through {}, generation {}", job.header().record_count(),
                               job.circuit_name(), job.header().identity().generation())},
       {"Error", error_text},
       {"Keys", fmt::format("{} leased, of {} in {} whole keys", FormatByteSize(key_bytes),
                            FormatByteSize(whole_key_bytes), keys.size())}});
  return output;
}

void ReportCount(const std::string& field, uint64_t count, std::string_view description,
                 CommandOutput& output) {
  output.json[field] = count;
  if (count > 0) output.text += fmt::format("{}: {}\n", description, count);
}

void ReportEscapedIdentifiers(const ResultWriter& writer, CommandOutput& output) {
  ReportCount("escaped_identifier_count", writer.GetEscapedCellCount(),
              "Identifiers prefixed with ' because a spreadsheet could run them", output);
}

}  // namespace

absl::StatusOr<std::unique_ptr<OutputFile>> OpenCommandOutput(const std::string& path,
                                                              mode_t mode) {
  const std::filesystem::path named_path = path == "-" ? "/dev/fd/1" : path;
  KL_ASSIGN_OR_RETURN(std::unique_ptr<OutputFile> file, OpenOutputFile(named_path, mode));
  if (FindNamedDescriptor(named_path) == STDOUT_FILENO && dup2(STDERR_FILENO, STDOUT_FILENO) < 0) {
    return MakeFileError("redirect", "standard output", errno);
  }
  return file;
}

absl::Status CheckIdColumnName(const v1::Plan& plan, const std::string& id_column) {
  if (plan.is_per_batch() || std::ranges::count(ListOutputColumns(plan), id_column) == 0) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("--id-column {} is also an output column of circuit {}; rename one",
                               QuoteText(id_column), plan.circuit_name()));
}

CommandResult WriteEmptyResultFile(const v1::Plan& plan, const client::SharedLabels& labels,
                                   std::unique_ptr<OutputFile> file) {
  const client::RowLabels no_labels;
  ResultWriter writer(plan, labels ? *labels : no_labels, std::move(file));
  KL_RETURN_IF_ERROR(writer.WriteHeader());
  KL_RETURN_IF_ERROR(writer.Commit());
  CommandOutput output{.json = {{"job_id", nullptr}, {"record_count", 0}},
                       .text = "The input has no valid records, so no job was submitted.\n"};
  ReportEscapedIdentifiers(writer, output);
  return output;
}

CommandResult WriteResultFile(const Session& session, const client::JobResult& result,
                              const client::SharedLabels& labels, std::unique_ptr<OutputFile> file,
                              const InputRecords* checked_inputs) {
  client::Client& client = *session.client;
  KL_ASSIGN_OR_RETURN(const client::BoundPlan bound, client.GetJobPlan(result.job.header()));
  const v1::Plan& plan = *bound.plan;
  std::optional<ReferenceCheck> check;
  if (checked_inputs != nullptr) {
    KL_ASSIGN_OR_RETURN(check, ReferenceCheck::Create(client, plan, *checked_inputs));
  }
  const client::RowLabels no_labels;
  ResultWriter writer(plan, labels && !plan.is_per_batch() ? *labels : no_labels, std::move(file));
  KL_RETURN_IF_ERROR(writer.WriteHeader());
  std::map<std::string, std::string> unreadable_outputs;
  const client::ResultSink sink = [&](const client::ResultRows& rows) {
    unreadable_outputs.insert(rows.unreadable_outputs.begin(), rows.unreadable_outputs.end());
    if (check) KL_RETURN_IF_ERROR(check->CheckRows(plan, rows));
    return writer.WriteRows(rows);
  };
  KL_RETURN_IF_ERROR(client.Decrypt(result, sink, session.progress));
  KL_RETURN_IF_ERROR(writer.Commit());

  CommandOutput output = SummarizeResult(result.job, bound, check);
  output.json["unreadable_outputs"] = unreadable_outputs;
  for (const auto& [name, reason] : unreadable_outputs) {
    output.text += fmt::format("Output {} is empty: {}\n", QuoteText(name), reason);
  }
  if (labels || result.job.header().label_commitment().empty()) {
    ReportCount("skipped_record_count", labels ? labels->skipped_rows.size() : 0,
                plan.is_per_batch() ? "Invalid records left out of the result"
                                    : "Invalid records with empty outputs",
                output);
  }
  ReportEscapedIdentifiers(writer, output);
  return output;
}

}  // namespace keylease::cli
