// `keylease run|encrypt|submit`.
#include <fmt/format.h>

#include "apps/common/interruption.h"
#include "apps/keylease/commands.h"
#include "apps/keylease/tenant/identifier_file.h"
#include "apps/keylease/tenant/job_report.h"
#include "apps/keylease/tenant/result_file.h"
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

// `circuit` is a registered name, or the file from which the circuit was registered.
absl::StatusOr<client::BoundPlan> FindPlan(client::Client& client, const std::string& circuit) {
  std::error_code ignored;
  if (!circuit.ends_with(".json") || !std::filesystem::is_regular_file(circuit, ignored)) {
    return client.GetPlan(circuit);
  }
  KL_ASSIGN_OR_RETURN(const std::string json, ReadFile(circuit, compiler::kMaxCircuitBytes));
  KL_ASSIGN_OR_RETURN(const compiler::Circuit parsed, compiler::ParseCircuit(json));
  KL_ASSIGN_OR_RETURN(client::BoundPlan bound, client.GetPlan(parsed.name));
  if (bound.plan->circuit_digest() == parsed.digest) return bound;
  return MakeError(ErrorCode::kPlanMismatch,
                   fmt::format("{0} differs from the registered circuit {1}; run `keylease circuit "
                               "register {0}`",
                               circuit, parsed.name));
}

// A batch whose inputs are validated and whose identifiers are saved.
struct PreparedBatch {
  InputFiles inputs;
  std::filesystem::path output_path;
  std::unique_ptr<client::Batch> batch;
  std::filesystem::path identifier_path;

  void RemoveIdentifiers() const {
    std::error_code ignored;
    std::filesystem::remove(identifier_path, ignored);
  }
};

absl::StatusOr<PreparedBatch> PrepareBatch(const Session& session, const EncryptOptions& options) {
  KL_ASSIGN_OR_RETURN(const client::BoundPlan bound, FindPlan(*session.client, options.circuit));
  PreparedBatch prepared;
  KL_ASSIGN_OR_RETURN(prepared.inputs, InputFiles::Open(*bound.plan, options.inputs));
  KL_ASSIGN_OR_RETURN(prepared.output_path, ResolveOutputPath(options.output, &prepared.inputs));
  KL_ASSIGN_OR_RETURN(prepared.batch,
                      session.client->Encrypt(
                          bound, prepared.inputs.GetSources(),
                          {.job_timeout_s = options.job_timeout_s, .progress = session.progress}));
  prepared.identifier_path =
      GetIdentifierPath(session.client->GetHomeDirectory(), prepared.batch->GetHeader().job_id());
  KL_RETURN_IF_ERROR(prepared.inputs.SaveIdentifiers(prepared.identifier_path));
  return prepared;
}

CommandResult RunCircuit(const EncryptOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const PreparedBatch prepared, PrepareBatch(session, options));
  // Encryption reports the progress of the upload, with which it overlaps.
  const auto report_wait = [&](const client::Progress& progress) {
    return progress.phase == client::Phase::kUploading ? CheckInterruption()
                                                       : session.progress(progress);
  };
  const absl::StatusOr<client::JobResult> result =
      session.client->GetJobService().SubmitAndWait(*prepared.batch, {.progress = report_wait});
  if (!result.ok()) {
    if (IsRetryable(result.status()) || !CheckInterruption().ok()) {
      return MakeError(GetErrorCode(result.status()),
                       fmt::format("{}. If the job was accepted, `keylease job result {}` gets it",
                                   std::string(result.status().message()),
                                   prepared.batch->GetHeader().job_id()));
    }
    prepared.RemoveIdentifiers();
    return result.status();
  }
  CommandResult output = WriteResultFile(session, *result, prepared.output_path,
                                         options.check ? &prepared.inputs : nullptr);
  if (!output.ok()) return AddContext(output.status(), "job " + result->job.header().job_id());
  return output;
}

CommandResult RunEncrypt(const EncryptOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const PreparedBatch prepared, PrepareBatch(session, options));
  if (absl::Status status = client::WriteBatchFile(*prepared.batch, prepared.output_path);
      !status.ok()) {
    prepared.RemoveIdentifiers();
    return status;
  }
  const v1::JobHeader& header = prepared.batch->GetHeader();
  return CommandOutput{.json = {{"job_id", header.job_id()},
                                {"generation", header.identity().generation()},
                                {"record_count", header.record_count()}},
                       .text = fmt::format("Encrypted {} records as job {}.\n",
                                           header.record_count(), header.job_id())};
}

CommandResult RunSubmit(const SubmitOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const auto batch, client::OpenBatchFile(options.path));
  KL_ASSIGN_OR_RETURN(const v1::JobRecord job,
                      session.client->GetJobService().Submit(*batch, session.progress));
  return CommandOutput{.json = DescribeJob(job), .text = job.header().job_id() + "\n"};
}

void AddEncryptOptions(CLI::App& app, EncryptOptions& options, const std::string& output_name) {
  app.add_option("CIRCUIT", options.circuit, "The name of a registered circuit")->required();
  AddInputOptions(app, options.inputs);
  app.add_option("--output", options.output, "The file to write; nothing is written on failure")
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
  app.add_option("BATCH", options.path, "A file from `keylease encrypt`")->required();
  AddSessionOptions(app, options);
}

}  // namespace keylease::cli
