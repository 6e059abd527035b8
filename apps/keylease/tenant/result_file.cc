#include "apps/keylease/tenant/result_file.h"

#include <fmt/format.h>

#include "apps/common/csv/csv_writer.h"
#include "apps/common/text_format.h"
#include "apps/keylease/tenant/identifier_file.h"
#include "apps/keylease/tenant/job_report.h"
#include "base/byte_size.h"
#include "base/status.h"
#include "client/reference_rows.h"
#include "plan/plan.h"

namespace keylease::cli {
namespace {

absl::Status WriteHeader(const v1::Plan& plan, const std::optional<IdentifierReader>& identifiers,
                         CsvWriter& writer) {
  if (identifiers) writer.AddText(identifiers->GetColumnName());
  for (const v1::PlanOutput& output : plan.outputs()) {
    for (const std::string& column : output.columns()) writer.AddText(column);
  }
  return writer.EndRow();
}

absl::Status WriteRows(const client::ResultRows& rows, std::optional<IdentifierReader>& identifiers,
                       CsvWriter& writer) {
  for (size_t row = 0; row < rows.row_count; ++row) {
    if (identifiers) {
      KL_ASSIGN_OR_RETURN(const std::string identifier, identifiers->ReadNext());
      writer.AddText(identifier);
    }
    for (size_t column = 0; column < rows.column_count; ++column) {
      writer.AddNumber(rows.values[row * rows.column_count + column]);
    }
    KL_RETURN_IF_ERROR(writer.EndRow());
  }
  return absl::OkStatus();
}

// Compares a result's rows, as they arrive, with the circuit's value on the input files.
class ReferenceCheck {
 public:
  static absl::StatusOr<ReferenceCheck> Create(client::Client& client, const v1::Plan& plan,
                                               const InputFiles& inputs) {
    KL_ASSIGN_OR_RETURN(const std::string json, client.GetCircuit(plan.circuit_name()));
    KL_ASSIGN_OR_RETURN(compiler::Circuit circuit, compiler::ParseCircuit(json));
    if (circuit.digest != plan.circuit_digest()) {
      return MakeError(
          ErrorCode::kPlanMismatch,
          fmt::format("circuit {} was replaced during the job; run it again", plan.circuit_name()));
    }
    KL_RETURN_IF_ERROR(inputs.Rewind());
    return ReferenceCheck(std::move(circuit), &inputs);
  }

  absl::Status CheckRows(const v1::Plan& plan, const client::ResultRows& rows) {
    KL_ASSIGN_OR_RETURN(
        const auto records,
        inputs_->ReadRecords(plan.is_per_batch() ? plan.max_records() : rows.row_count));
    KL_ASSIGN_OR_RETURN(const auto expected, client::EvaluateReferenceRows(circuit_, records));
    error_.AddRows(plan, rows.values, expected);
    if (error_.bound_fraction <= 1) return absl::OkStatus();
    return MakeError(
        ErrorCode::kVerificationFailed,
        fmt::format("the result differs from the cleartext evaluation by {:.3g}, which "
                    "exceeds its bound; report this to the operator",
                    error_.absolute));
  }

  double GetMeasuredError() const { return error_.absolute; }

 private:
  ReferenceCheck(compiler::Circuit circuit, const InputFiles* inputs)
      : circuit_(std::move(circuit)), inputs_(inputs) {}

  compiler::Circuit circuit_;
  const InputFiles* inputs_;
  client::MeasuredError error_;
};

CommandOutput SummarizeResult(const v1::JobRecord& job, const client::BoundPlan& bound,
                              const std::optional<ReferenceCheck>& check) {
  const ckks::Parameters& parameters = bound.context->GetParameters();
  std::vector<v1::KeySlice> keys = plan::GetRequiredKeys(*bound.plan);
  const uint64_t key_bytes = plan::GetKeyBytes(parameters, keys);
  for (v1::KeySlice& key : keys) key.set_limb_count(parameters.GetMaxLimbCount());
  const uint64_t whole_key_bytes = plan::GetKeyBytes(parameters, keys);

  CommandOutput output{.json = DescribeJob(job)};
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

}  // namespace

absl::StatusOr<std::filesystem::path> ResolveOutputPath(const std::filesystem::path& path,
                                                        const InputFiles* inputs) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  std::string_view problem;
  if (!path.has_filename() || (exists(status) && !is_regular_file(status))) {
    problem = "is not a regular file";
  } else if (inputs != nullptr && inputs->ContainsFile(path)) {
    problem = "would replace an input file";
  }
  if (!problem.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("--output {} {}; choose another path", path.string(), problem));
  }
  std::filesystem::path resolved = std::filesystem::weakly_canonical(path, error);
  if (error) return MakeFileError("resolve", path, error.value());
  KL_RETURN_IF_ERROR(AtomicFile::Create(resolved, kPrivateFileMode).status());
  return resolved;
}

CommandResult WriteResultFile(const Session& session, const client::JobResult& result,
                              const std::filesystem::path& path, const InputFiles* checked_inputs) {
  client::Client& client = *session.client;
  KL_ASSIGN_OR_RETURN(const client::BoundPlan bound, client.GetJobPlan(result.job.header()));
  const v1::Plan& plan = *bound.plan;
  std::optional<IdentifierReader> identifiers;
  if (!plan.is_per_batch()) {
    KL_ASSIGN_OR_RETURN(identifiers, IdentifierReader::Open(GetIdentifierPath(
                                         client.GetHomeDirectory(), result.job.header().job_id())));
  }
  std::optional<ReferenceCheck> check;
  if (checked_inputs != nullptr) {
    KL_ASSIGN_OR_RETURN(check, ReferenceCheck::Create(client, plan, *checked_inputs));
  }
  KL_ASSIGN_OR_RETURN(CsvWriter writer, CsvWriter::Create(path));
  KL_RETURN_IF_ERROR(WriteHeader(plan, identifiers, writer));
  const client::ResultSink sink = [&](const client::ResultRows& rows) {
    if (check) KL_RETURN_IF_ERROR(check->CheckRows(plan, rows));
    return WriteRows(rows, identifiers, writer);
  };
  KL_RETURN_IF_ERROR(client.Decrypt(result, sink, session.progress));
  KL_RETURN_IF_ERROR(writer.Commit());
  return SummarizeResult(result.job, bound, check);
}

}  // namespace keylease::cli
