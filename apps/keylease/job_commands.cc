// `keylease job result|deliver|status|cancel|delete|list`.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <span>

#include "apps/common/text_format.h"
#include "apps/keylease/commands.h"
#include "apps/keylease/study_commands.h"
#include "apps/keylease/tenant/job_report.h"
#include "apps/keylease/tenant/result_file.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::cli {
namespace {

struct JobOptions : SessionOptions {
  std::string job_id;
  std::string output;
  // Of --labels.
  InputOptions labels;
  bool omit_labels = false;
  // Of `job deliver`.
  std::string recipient_file;
  // Negative for no timeout.
  double timeout_s = -1;
};

// Reads the job's input files as `encrypt` did, which also finds the records that it skipped.
absl::StatusOr<client::SharedLabels> ReadLabelsWithPlan(const Session& session,
                                                        const v1::JobHeader& header,
                                                        const JobOptions& options) {
  KL_ASSIGN_OR_RETURN(const client::BoundPlan bound, session.client->GetJobPlan(header));
  InputOptions inputs = options.labels;
  inputs.on_invalid = client::OnInvalid::kSkip;
  inputs.dialect.keeps_trailing_empty_records = true;
  std::error_code ignored;
  // One file may hold all inputs.
  if (const std::string path = inputs.arguments.front();
      inputs.arguments.size() == 1 && (path == "-" || std::filesystem::exists(path, ignored))) {
    inputs.arguments.clear();
    for (const v1::PlanInput& input : bound.plan->inputs()) {
      inputs.arguments.push_back(input.name() + "=" + path);
    }
  }
  KL_ASSIGN_OR_RETURN(const InputRecords records,
                      ReadInputFiles(*bound.plan, inputs, options.output, *session.bar));
  return records.labels ? records.labels : std::make_shared<const client::RowLabels>();
}

// Returns the labels of --labels, if they are those of the job.
absl::StatusOr<client::SharedLabels> ReadLabels(const Session& session, const v1::JobHeader& header,
                                                const JobOptions& options) {
  const InputOptions& inputs = options.labels;
  const std::string& path = inputs.arguments.front();
  const auto check_labels =
      [&](absl::StatusOr<client::SharedLabels> labels) -> absl::StatusOr<client::SharedLabels> {
    KL_RETURN_IF_ERROR(labels.status());
    KL_RETURN_IF_ERROR(
        AddContext(session.client->GetLabelService().CheckLabels(header, **labels), path));
    return labels;
  };
  if (inputs.arguments.size() > 1 || inputs.id_column.empty() ||
      inputs.on_invalid == client::OnInvalid::kSkip) {
    return check_labels(ReadLabelsWithPlan(session, header, options));
  }
  // If no record was skipped, the file needs only the identifiers.
  absl::StatusOr<client::SharedLabels> labels = check_labels(ReadLabelFile(path, inputs.id_column));
  if (labels.ok()) return labels;
  const auto explain_error = [&](std::string_view advice) {
    return MakeError(GetErrorCode(labels.status()),
                     fmt::format("{}; if the job skipped records, {}",
                                 std::string(labels.status().message()), advice));
  };
  std::error_code ignored;
  if (path == "-" || std::filesystem::is_other(path, ignored)) {
    return explain_error("pass --on-invalid skip, because a stream can be read only once");
  }
  const absl::StatusOr<client::SharedLabels> job_labels =
      ReadLabelsWithPlan(session, header, options);
  if (job_labels.ok()) return check_labels(job_labels);
  if (!HasErrorCode(labels.status(), ErrorCode::kInvalidInput)) return labels;
  return explain_error("--labels must be read as its input was, but " +
                       std::string(job_labels.status().message()));
}

// Returns the verified labels of the job's records, or null if it has or needs none.
absl::StatusOr<client::SharedLabels> FindLabels(const Session& session, const v1::JobHeader& header,
                                                const JobOptions& options) {
  // A delivery's recipient matches rows by position, so it needs those of skipped records.
  if (options.omit_labels && options.recipient_file.empty()) return nullptr;
  if (!options.labels.arguments.empty()) return ReadLabels(session, header, options);
  client::Client& client = *session.client;
  const std::string& id_column = options.labels.id_column;
  KL_ASSIGN_OR_RETURN(const client::BoundPlan bound, client.GetJobPlan(header));
  absl::StatusOr<client::SharedLabels> labels = client.GetLabelService().FindLabels(header);
  if (bound.plan->is_per_batch()) return labels.value_or(nullptr);
  if (!labels.ok() && client.GetLabelService().HasSkippedRows(header)) {
    return MakeError(GetErrorCode(labels.status()),
                     fmt::format("{}, and they tell which rows of its input were skipped; pass "
                                 "--labels IN.csv with that input and its options",
                                 std::string(labels.status().message())));
  }
  if (options.omit_labels) return labels.value_or(nullptr);
  if (!labels.ok()) {
    return MakeError(GetErrorCode(labels.status()),
                     fmt::format("{}; pass --labels IN.csv --id-column NAME with the job's input "
                                 "file, or --no-labels for the outputs alone",
                                 std::string(labels.status().message())));
  }
  if (id_column.empty() || (*labels && std::ranges::count((*labels)->columns, id_column,
                                                          &client::LabelColumn::GetName) > 0)) {
    return labels;
  }
  return MakeError(ErrorCode::kNotFound,
                   fmt::format("no column {} was saved for job {} in this tenant directory; pass "
                               "--id-column to `keylease encrypt`, or omit it here",
                               QuoteText(id_column), options.job_id));
}

// Names the rows of skipped records, if this home has the job's labels.
absl::Status ReportOmittedRows(const Session& session, const v1::JobHeader& header,
                               CommandOutput& output) {
  constexpr size_t kMaxPrintedRowCount = 20;
  output.json["omits_skipped_rows"] = true;
  output.text += "Skipped records are omitted, so the rows may not match those of the input.\n";
  const client::SharedLabels labels =
      session.client->GetLabelService().FindLabels(header).value_or(nullptr);
  if (labels == nullptr) return absl::OkStatus();
  std::vector<uint64_t> indexes;
  for (client::SkippedRowList::Reader reader(labels->skipped_rows);;) {
    KL_ASSIGN_OR_RETURN(const client::SkippedRow* row, reader.ReadRow());
    if (row == nullptr) break;
    indexes.push_back(row->row_index);
  }
  output.json["omitted_row_indexes"] = indexes;
  const auto printed = std::span(indexes).first(std::min(indexes.size(), kMaxPrintedRowCount));
  output.text += fmt::format("Their indexes, from 0: {}{}\n", fmt::join(printed, ", "),
                             printed.size() < indexes.size() ? ", ..." : "");
  return absl::OkStatus();
}

CommandResult RunResult(const JobOptions& options) {
  std::error_code ignored;
  for (const std::string& path : options.labels.arguments) {
    if (!std::filesystem::equivalent(path, options.output, ignored)) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("--output {} would replace --labels", options.output));
  }
  KL_ASSIGN_OR_RETURN(auto file, OpenCommandOutput(options.output, kPrivateFileMode));
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  client::WaitOptions wait{.progress = session.progress};
  if (options.timeout_s >= 0) {
    wait.timeout = std::chrono::milliseconds(static_cast<int64_t>(options.timeout_s * 1000));
  }
  KL_ASSIGN_OR_RETURN(const auto result,
                      session.client->GetJobService().Wait(options.job_id, wait));
  KL_ASSIGN_OR_RETURN(const client::SharedLabels labels,
                      FindLabels(session, result.job.header(), options));
  if (!options.recipient_file.empty()) {
    return DeliverResult(session, result, labels, options.recipient_file, *file);
  }
  CommandResult output = WriteResultFile(session, result, labels, std::move(file));
  if (output.ok() && labels && labels->unknown_category_counts) {
    ReportUnknownCategories(*labels->unknown_category_counts, *output);
  }
  if (output.ok() && options.omit_labels &&
      session.client->GetLabelService().HasSkippedRows(result.job.header())) {
    KL_RETURN_IF_ERROR(ReportOmittedRows(session, result.job.header(), *output));
  }
  return output;
}

CommandResult RunStatus(const JobOptions& options) {
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const v1::JobRecord job,
                      session.client->GetJobService().GetStatus(options.job_id));
  if (job.tasks().empty() && !job.circuit_digest().empty()) return ExplainJob(job, nullptr);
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
  return CommandOutput{.json = {{"job_id", options.job_id}, {"deleted", true}},
                       .text = fmt::format("Deleted job {}.\n", options.job_id)};
}

struct ListOptions : SessionOptions {
  client::JobFilter filter;
  std::string since;
};

CommandResult RunList(const ListOptions& options) {
  client::JobFilter filter = options.filter;
  if (!options.since.empty()) {
    KL_ASSIGN_OR_RETURN(filter.since_unix_ms, ParseUnixMilliseconds("--since", options.since));
  }
  KL_ASSIGN_OR_RETURN(const Session session, Session::Open(options));
  KL_ASSIGN_OR_RETURN(const std::vector<v1::JobRecord> jobs,
                      session.client->GetJobService().List(filter));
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

void AddResultOptions(const Command<JobOptions>& command, const std::string& output_type) {
  auto [app, options] = command;
  app.add_option("--output", options.output,
                 "The file to write, or - for standard output; nothing is written on failure")
      ->type_name(output_type)
      ->required();
  app.add_option("--timeout", options.timeout_s, "Stop waiting after this long; the job continues")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 1e7).description(""));
  CLI::Option* id_column =
      app.add_option("--id-column", options.labels.id_column,
                     "The column of --labels, or else the one that `encrypt` must have saved")
          ->type_name("NAME");
  CLI::Option* labels =
      app.add_option("--labels", options.labels.arguments,
                     "The job's input file, if this tenant directory lacks its identifiers; "
                     "repeatable as NAME=IN.csv")
          ->type_name("IN.csv")
          ->allow_extra_args(false);
  AddReadOptions(app, options.labels);
  app.add_flag("--no-labels", options.omit_labels,
               "Write only the outputs, without identifiers; only a delivery keeps the rows of "
               "skipped records")
      ->excludes(id_column, labels);
}

}  // namespace

void RegisterJobCommands(CommandRegistry& registry) {
  registry.AddGroup("job", "Fetch, inspect and remove jobs");
  AddResultOptions(
      AddJobCommand(registry, "result", "Wait for a job, then fetch and decrypt it", RunResult),
      "OUT.csv");
  const Command<JobOptions> deliver = AddJobCommand(
      registry, "deliver",
      "Sign a published result, and encrypt it to a recipient, without identifiers", RunResult);
  deliver.app.add_option("--to", deliver.options.recipient_file, "The recipient's member.json")
      ->type_name("IDENTITY_FILE")
      ->check(CLI::ExistingPath.description(""))
      ->required();
  AddResultOptions(deliver, "FILE");
  AddJobCommand(registry, "status", "Show a job's state, placement, key traffic and times",
                RunStatus);
  AddJobCommand(registry, "cancel", "Cancel a job that has not finished", RunCancel);
  AddJobCommand(registry, "delete", "Delete a job, its result and its saved identifiers",
                RunDelete);
  auto [app, options] = registry.AddCommand("job", "list", "List jobs, oldest first", RunList);
  app.add_option("--since", options.since,
                 "Only jobs that were encrypted from this date or time on")
      ->type_name("TIME");
  app.add_option("--circuit", options.filter.circuit_name, "Only jobs of this circuit")
      ->type_name("NAME");
  app.add_option("--state", options.filter.state_name, "Only jobs in this state")
      ->check(CLI::IsMember({"queued", "running", "succeeded", "failed", "cancelled"}));
  app.add_option("--limit", options.filter.max_count, "At most this many jobs")
      ->check(CLI::PositiveNumber);
  AddSessionOptions(app, options);
}

}  // namespace keylease::cli
