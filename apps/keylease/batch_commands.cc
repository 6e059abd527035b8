// `keylease run|encrypt|submit`.
#include <fmt/format.h>

#include "apps/common/interruption.h"
#include "apps/keylease/commands.h"
#include "apps/keylease/tenant/job_report.h"
#include "apps/keylease/tenant/result_file.h"
#include "base/identifiers.h"
#include "base/standard_streams.h"
#include "base/status.h"

namespace keylease::cli {
namespace {

struct EncryptOptions : SessionOptions {
  std::string circuit;
  InputOptions inputs;
  std::string output;
  uint32_t job_timeout_s = 0;
  bool check = false;
};

struct SubmitOptions : SessionOptions {
  std::string path;
};

// `circuit` is a registered name, or the file of the version to run.
absl::StatusOr<client::BoundPlan> FindPlan(client::Client& client, const std::string& circuit) {
  std::error_code ignored;
  if (!circuit.ends_with(".json") || !std::filesystem::is_regular_file(circuit, ignored)) {
    return client.GetPlan(circuit);
  }
  KL_ASSIGN_OR_RETURN(const std::string json, ReadFile(circuit, compiler::kMaxCircuitBytes));
  KL_ASSIGN_OR_RETURN(const compiler::Circuit parsed, compiler::ParseCircuit(json));
  return client.GetPlan(client::CircuitVersion{parsed.name, parsed.digest, json});
}

// A batch whose records are all validated, and whose labels are bound to it.
struct PreparedBatch {
  InputRecords inputs;
  std::unique_ptr<client::Batch> batch;
  // A per-batch result has no rows to label, but states how many records were skipped.
  bool needs_saved_labels = false;

  const std::string& GetJobId() const { return batch->GetHeader().job_id(); }

  void AddReport(CommandOutput& output) const {
    output.json.update(inputs.report.json);
    output.text += inputs.report.text;
  }
};

absl::StatusOr<PreparedBatch> PrepareBatch(const Session& session, const EncryptOptions& options) {
  KL_ASSIGN_OR_RETURN(const client::BoundPlan bound, FindPlan(*session.client, options.circuit));
  KL_RETURN_IF_ERROR(CheckIdColumnName(*bound.plan, options.inputs.id_column));
  PreparedBatch prepared;
  KL_ASSIGN_OR_RETURN(prepared.inputs, ReadInputFiles(*bound.plan, options.inputs, options.output));
  KL_ASSIGN_OR_RETURN(prepared.batch,
                      session.client->Encrypt(
                          bound, prepared.inputs.sources,
                          {.job_timeout_s = options.job_timeout_s, .progress = session.progress}));
  if (const client::SharedLabels& labels = prepared.inputs.labels) {
    KL_RETURN_IF_ERROR(session.client->GetLabelService().BindLabels(*prepared.batch, labels));
    prepared.needs_saved_labels = !bound.plan->is_per_batch() || !labels->skipped_rows.empty();
  }
  return prepared;
}

CommandResult RunCircuit(const EncryptOptions& options) {
  KL_ASSIGN_OR_RETURN(auto file, OpenCommandOutput(options.output, kPrivateFileMode));
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const PreparedBatch prepared, PrepareBatch(session, options));
  client::LabelService& label_service = session.client->GetLabelService();
  if (prepared.needs_saved_labels) {
    // Only a later `job result` reads them, so a read-only home directory does not stop the job.
    const absl::Status status = label_service.SaveLabels(*prepared.batch);
    if (!HasErrorCode(status, ErrorCode::kIoError)) KL_RETURN_IF_ERROR(status);
  }
  // Encryption reports the progress of the upload, with which it overlaps.
  const auto report_wait = [&](const client::Progress& progress) {
    return progress.phase == client::Phase::kUploading ? CheckInterruption()
                                                       : session.progress(progress);
  };
  const absl::StatusOr<client::JobResult> result =
      session.client->GetJobService().SubmitAndWait(*prepared.batch, {.progress = report_wait});
  if (!result.ok()) {
    const absl::Status& error = result.status();
    label_service.ReleaseLabels(prepared.GetJobId(), error);
    const bool may_be_running = IsRetryable(error) || !CheckInterruption().ok() ||
                                HasErrorCode(error, ErrorCode::kPermissionDenied);
    if (!may_be_running) return error;
    return MakeError(GetErrorCode(error),
                     fmt::format("{}. If the job was accepted, `keylease job result {}` gets it",
                                 std::string(error.message()), prepared.GetJobId()));
  }
  CommandResult output = WriteResultFile(session, *result, prepared.inputs.labels, std::move(file),
                                         options.check ? &prepared.inputs : nullptr);
  if (!output.ok()) return AddContext(output.status(), "job " + prepared.GetJobId());
  prepared.AddReport(*output);
  return output;
}

CommandResult RunEncrypt(const EncryptOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto file, OpenCommandOutput(options.output, kSharedFileMode));
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const PreparedBatch prepared, PrepareBatch(session, options));
  KL_RETURN_IF_ERROR(client::AppendBatch(*prepared.batch, *file));
  if (prepared.needs_saved_labels) {
    KL_RETURN_IF_ERROR(session.client->GetLabelService().SaveLabels(*prepared.batch));
  }
  KL_RETURN_IF_ERROR(file->Commit());
  const v1::JobHeader& header = prepared.batch->GetHeader();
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
