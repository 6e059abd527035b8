// `keylease job result|status|cancel|delete|list`.
#include <fmt/format.h>

#include "apps/keylease/commands.h"
#include "apps/keylease/tenant/identifier_file.h"
#include "apps/keylease/tenant/job_report.h"
#include "apps/keylease/tenant/result_file.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::cli {
namespace {

struct JobOptions : SessionOptions {
  std::string job_id;
  std::string output;
  std::string id_column;
  // Negative for no timeout.
  double timeout_s = -1;
};

absl::Status CheckSavedIdColumn(const Session& session, const JobOptions& options) {
  if (options.id_column.empty()) return absl::OkStatus();
  KL_RETURN_IF_ERROR(ValidateJobId(options.job_id));
  KL_ASSIGN_OR_RETURN(const auto identifiers,
                      IdentifierReader::Open(
                          GetIdentifierPath(session.client->GetHomeDirectory(), options.job_id)));
  if (identifiers && identifiers->GetColumnName() == options.id_column) return absl::OkStatus();
  return MakeError(ErrorCode::kNotFound,
                   fmt::format("no column {} was saved for job {} in this tenant directory; pass "
                               "--id-column to `keylease encrypt`, or omit it here",
                               QuoteText(options.id_column), options.job_id));
}

CommandResult RunResult(const JobOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_RETURN_IF_ERROR(CheckSavedIdColumn(session, options));
  KL_ASSIGN_OR_RETURN(const std::filesystem::path path, ResolveOutputPath(options.output));
  client::WaitOptions wait{.progress = session.progress};
  if (options.timeout_s >= 0) {
    wait.timeout = std::chrono::milliseconds(static_cast<int64_t>(options.timeout_s * 1000));
  }
  KL_ASSIGN_OR_RETURN(const auto result,
                      session.client->GetJobService().Wait(options.job_id, wait));
  return WriteResultFile(session, result, path);
}

CommandResult RunStatus(const JobOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const v1::JobRecord job,
                      session.client->GetJobService().GetStatus(options.job_id));
  if (job.tasks().empty()) return ExplainJob(job, nullptr);
  const absl::StatusOr<client::BoundPlan> bound = session.client->GetJobPlan(job.header());
  return ExplainJob(job, bound.ok() ? bound->plan.get() : nullptr);
}

CommandResult RunCancel(const JobOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const v1::JobRecord job,
                      session.client->GetJobService().Cancel(options.job_id));
  const bool is_cancelled = job.state() == v1::JOB_STATE_CANCELLED;
  return CommandOutput{
      .json = DescribeJob(job),
      .text = fmt::format("Job {} {} {}.\n", options.job_id, is_cancelled ? "is" : "has already",
                          client::GetJobStateName(job.state()))};
}

CommandResult RunDelete(const JobOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_RETURN_IF_ERROR(session.client->GetJobService().Delete({options.job_id}));
  const std::filesystem::path path =
      GetIdentifierPath(session.client->GetHomeDirectory(), options.job_id);
  std::error_code error;
  std::filesystem::remove(path, error);
  if (error) return MakeFileError("remove", path, error.value());
  return CommandOutput{.json = {{"job_id", options.job_id}, {"deleted", true}},
                       .text = fmt::format("Deleted job {}.\n", options.job_id)};
}

CommandResult RunList(const SessionOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const std::vector<v1::JobRecord> jobs,
                      session.client->GetJobService().List());
  return ListJobs(jobs);
}

Command<JobOptions> AddJobCommand(CommandRegistry& registry, const std::string& name,
                                  const std::string& description,
                                  CommandResult (*run)(const JobOptions&)) {
  const Command<JobOptions> command = registry.AddCommand("job", name, description, run);
  command.app.add_option("JOB_ID", command.options.job_id, "As `submit` printed it")->required();
  AddSessionOptions(command.app, command.options);
  return command;
}

}  // namespace

void RegisterJobCommands(CommandRegistry& registry) {
  registry.AddGroup("job", "Fetch, inspect and remove jobs");
  {
    auto [app, options] =
        AddJobCommand(registry, "result", "Wait for a job, then fetch and decrypt it", RunResult);
    app.add_option("--output", options.output, "The file to write; nothing is written on failure")
        ->type_name("OUT.csv")
        ->required();
    app.add_option("--timeout", options.timeout_s,
                   "Stop waiting after this long; the job continues")
        ->type_name("SECONDS")
        ->check(CLI::Range(0.0, 1e7).description(""));
    app.add_option("--id-column", options.id_column,
                   "Fail unless `encrypt` saved this column; a saved column is always written")
        ->type_name("NAME");
  }
  AddJobCommand(registry, "status", "Show a job's state, placement, key traffic and times",
                RunStatus);
  AddJobCommand(registry, "cancel", "Cancel a job that has not finished", RunCancel);
  AddJobCommand(registry, "delete", "Delete a job, its result and its saved identifiers",
                RunDelete);
  auto [app, options] = registry.AddCommand("job", "list", "List jobs, oldest first", RunList);
  AddSessionOptions(app, options);
}

}  // namespace keylease::cli
