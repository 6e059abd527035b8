// `keylease run|encrypt|submit`.
#include <fmt/format.h>

#include <optional>

#include "apps/common/interruption.h"
#include "apps/keylease/commands.h"
#include "apps/keylease/tenant/job_report.h"
#include "apps/keylease/tenant/result_file.h"
#include "base/identifiers.h"
#include "base/standard_streams.h"
#include "base/status.h"
#include "client/jobs/submission.h"

namespace keylease::cli {
namespace {

struct EncryptOptions : SessionOptions {
  std::string circuit;
  InputOptions inputs;
  std::string output;
  std::optional<std::string> idempotency_key;
  uint32_t job_timeout_s = 0;
  bool check = false;
};

struct SubmitOptions : SessionOptions {
  std::string path;
};

// `circuit` is a registered name, or the file of the version to run.
absl::StatusOr<client::BoundPlan> FindPlan(client::Client& client, const std::string& circuit,
                                           const std::optional<std::string>& idempotency_key) {
  std::error_code ignored;
  if (!circuit.ends_with(".json") || !std::filesystem::is_regular_file(circuit, ignored)) {
    return client::GetRequestPlan(client, circuit, idempotency_key);
  }
  KL_ASSIGN_OR_RETURN(const std::string json, ReadFile(circuit, compiler::kMaxCircuitBytes));
  KL_ASSIGN_OR_RETURN(const compiler::Circuit parsed, compiler::ParseCircuit(json));
  return client::GetRequestPlan(client, client::CircuitVersion{parsed.name, parsed.digest, json},
                                idempotency_key);
}

// Records that are all validated, and the way to their job.
struct PreparedJob {
  InputRecords inputs;
  client::JobRequest request;

  void AddReport(CommandOutput& output) const {
    output.json.update(inputs.report.json);
    output.text += inputs.report.text;
  }
};

absl::StatusOr<PreparedJob> PrepareJob(const Session& session, const EncryptOptions& options) {
  KL_ASSIGN_OR_RETURN(const client::BoundPlan bound,
                      FindPlan(*session.client, options.circuit, options.idempotency_key));
  KL_RETURN_IF_ERROR(CheckIdColumnName(*bound.plan, options.inputs.id_column));
  KL_ASSIGN_OR_RETURN(const InputRecords inputs,
                      ReadInputFiles(*bound.plan, options.inputs, options.output, *session.bar));
  const client::SharedLabels& labels = inputs.labels;
  return PreparedJob{
      inputs,
      {.plan = bound,
       .sources = inputs.sources,
       .labels = labels,
       // A per-batch result has no rows to label, but states how many records were skipped.
       .saves_labels = labels && (!bound.plan->is_per_batch() || !labels->skipped_rows.empty()),
       .unknown_category_counts = inputs.unknown_category_counts,
       .idempotency_key = options.idempotency_key,
       .job_timeout_s = options.job_timeout_s}};
}

CommandResult RunCircuit(const EncryptOptions& parsed_options) {
  EncryptOptions options = parsed_options;
  options.inputs.requires_valid_record = false;
  KL_ASSIGN_OR_RETURN(auto file, OpenCommandOutput(options.output, kPrivateFileMode));
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const PreparedJob prepared, PrepareJob(session, options));
  const v1::Plan& plan = *prepared.request.plan.plan;
  // The service refuses to send a catalog model, and must do so before the job has run.
  if (options.check) {
    KL_RETURN_IF_ERROR(AddContext(session.client->GetCircuit(plan).status(), "--check"));
  }
  const client::SharedLabels& labels = prepared.inputs.labels;
  // A total over no record is an error.
  if (prepared.inputs.record_count == 0 && !plan.is_per_batch()) {
    CommandResult output = WriteEmptyResultFile(plan, labels, std::move(file));
    if (output.ok()) prepared.AddReport(*output);
    return output;
  }
  client::Submission submission(*session.client, prepared.request);
  const absl::StatusOr<client::JobResult> result = submission.SubmitAndWait({session.progress});
  if (!result.ok()) {
    const absl::Status& error = result.status();
    const bool may_be_running = IsRetryable(error) || !CheckInterruption().ok() ||
                                HasErrorCode(error, ErrorCode::kPermissionDenied);
    if (!may_be_running || client::IsJobFailure(error) || submission.GetJobId().empty()) {
      return error;
    }
    return MakeError(GetErrorCode(error),
                     fmt::format("{}. If the job was accepted, `keylease job result {}` gets it",
                                 std::string(error.message()), submission.GetJobId()));
  }
  CommandResult output = WriteResultFile(session, *result, labels, std::move(file),
                                         options.check ? &prepared.inputs : nullptr);
  if (!output.ok()) return AddContext(output.status(), "job " + submission.GetJobId());
  prepared.AddReport(*output);
  return output;
}

CommandResult RunEncrypt(const EncryptOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto file, OpenCommandOutput(options.output, kSharedFileMode));
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const PreparedJob prepared, PrepareJob(session, options));
  client::Submission submission(*session.client, prepared.request);
  KL_ASSIGN_OR_RETURN(const auto batch, submission.Encrypt({session.progress}));
  KL_RETURN_IF_ERROR(client::AppendBatch(*batch, *file));
  KL_RETURN_IF_ERROR(session.client->GetLabelService().SaveLabels(*batch));
  KL_RETURN_IF_ERROR(file->Commit());
  const v1::JobHeader& header = batch->GetHeader();
  CommandOutput output{.json = {{"job_id", header.job_id()},
                                {"generation", header.identity().generation()},
                                {"record_count", header.record_count()}},
                       .text = fmt::format("Encrypted {} records as job {}.\n",
                                           header.record_count(), header.job_id())};
  prepared.AddReport(output);
  return output;
}

// A submission may send its parts again, so a stream is copied first. It holds no cleartext.
absl::StatusOr<std::unique_ptr<client::Batch>> OpenBatch(const std::string& path) {
  std::error_code ignored;
  if (path != "-" && std::filesystem::is_regular_file(path, ignored)) {
    return client::OpenBatchFile(path);
  }
  KL_ASSIGN_OR_RETURN(const FileDescriptor copy, CopyToTemporaryFile(path));
  const auto copy_path = fmt::format("/proc/self/fd/{}", copy.Get());
  absl::StatusOr<std::unique_ptr<client::Batch>> batch = client::OpenBatchFile(copy_path);
  if (!batch.ok()) return AddContext(batch.status(), "the copy of " + QuoteText(path));
  return batch;
}

CommandResult RunSubmit(const SubmitOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const auto batch, OpenBatch(options.path));
  KL_RETURN_IF_ERROR(session.client->GetLabelService().SaveLabels(*batch));
  KL_ASSIGN_OR_RETURN(const v1::JobRecord job,
                      session.client->GetJobService().Submit(*batch, session.progress));
  return CommandOutput{.json = DescribeJob(job), .text = job.header().job_id() + "\n"};
}

void AddEncryptOptions(CLI::App& app, EncryptOptions& options, const std::string& output_name) {
  app.add_option("CIRCUIT", options.circuit,
                 "The name of a registered circuit, or a circuit's JSON file")
      ->required();
  AddInputOptions(app, options.inputs);
  app.add_option("--output", options.output,
                 "The file to write, or - for standard output; nothing is written on failure")
      ->type_name(output_name)
      ->required();
  app.add_option_function<std::string>(
         "--idempotency-key", [&options](const std::string& key) { options.idempotency_key = key; },
         "The same key and records give the same job, so a repeated command resumes")
      ->type_name("TEXT");
  app.add_option("--job-timeout", options.job_timeout_s,
                 "The job fails if it has no result this long after its acceptance")
      ->type_name("SECONDS");
  AddSessionOptions(app, options);
}

}  // namespace

void RegisterBatchCommands(CommandRegistry& registry) {
  {
    auto [app, options] = registry.AddCommand(
        "", "run", "Encrypt records, run a circuit on them and decrypt the result", RunCircuit);
    AddEncryptOptions(app, options, "OUT.csv");
    app.add_flag("--check", options.check,
                 "Also evaluate the circuit in the clear on this machine, and measure the error");
  }
  {
    auto [app, options] =
        registry.AddCommand("", "encrypt", "Encrypt records into a batch file", RunEncrypt);
    AddEncryptOptions(app, options, "BATCH");
  }
  auto [app, options] = registry.AddCommand(
      "", "submit", "Submit a batch file and print its job identifier; safe to repeat", RunSubmit);
  app.add_option("BATCH", options.path, "A file from `keylease encrypt`, or - for standard input")
      ->required();
  AddSessionOptions(app, options);
}

}  // namespace keylease::cli
