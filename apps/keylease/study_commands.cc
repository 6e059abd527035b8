// `keylease study ...`, and `keylease keys generate --holders`.
#include "apps/keylease/study_commands.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <thread>

#include "apps/common/csv/csv_writer.h"
#include "apps/common/text_format.h"
#include "apps/keylease/tenant/result_file.h"
#include "base/digest.h"
#include "base/status.h"
#include "client/studies/replay.h"
#include "client/studies/study_client.h"
#include "client/studies/study_file.h"
#include "client/studies/survival_plot.h"

namespace keylease::cli {
namespace {

using studies::Study;
using studies::StudyHandle;

constexpr std::chrono::seconds kWatchInterval{2};

struct StudyOptions : SessionOptions {
  std::string consortium;
  std::string name;
  std::string path;
  std::string digest;
  InputOptions inputs;
  std::string output;
  std::string details;
  std::string plot;
  bool allows_overlap = false;
  bool watches = false;
  bool is_confirmed = false;
  // Negative for no timeout.
  double timeout_s = -1;
};

// Every step can be interrupted, so a signal simply ends the process.
absl::StatusOr<std::unique_ptr<studies::StudyClient>> OpenClient(const SessionOptions& options) {
  KL_ASSIGN_OR_RETURN(const std::string home, GetHomeDirectory(options));
  return std::make_unique<studies::StudyClient>(home, MakeClientOptions(options));
}

absl::StatusOr<std::shared_ptr<studies::Consortium>> OpenConsortium(const SessionOptions& options,
                                                                    const std::string& name) {
  KL_ASSIGN_OR_RETURN(const auto client, OpenClient(options));
  return client->GetConsortium(name);
}

absl::StatusOr<StudyHandle> OpenStudy(const StudyOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto client, OpenClient(options));
  return client->GetStudy(options.consortium, options.name);
}

client::Deadline GetDeadline(const StudyOptions& options) {
  if (options.timeout_s <= 0) return client::kNoDeadline;
  return std::chrono::steady_clock::now() +
         std::chrono::milliseconds(static_cast<int64_t>(options.timeout_s * 1000));
}

// Everything to which a member consents.
CommandOutput DescribeStudy(const Study& study) {
  const v1::StudyDefinition& definition = study.GetDefinition();
  const studies::Committee& committee = study.GetCommittee();
  CommandOutput output;
  output.json = {{"name", study.GetName()},
                 {"digest", EncodeHex(study.GetDigest())},
                 {"analysis", Json::parse(definition.analysis_json(), nullptr, false)},
                 {"min_members", definition.min_members()},
                 {"generation", committee.GetGeneration()},
                 {"threshold", committee.GetList().threshold()}};
  std::map<std::pair<std::string, std::string>, std::vector<std::string>> roles;
  for (const auto& [role, identities] : {std::pair("member", &definition.members()),
                                         std::pair("recipient", &definition.recipients()),
                                         std::pair("holder", &committee.GetList().holders())}) {
    for (const v1::MemberIdentity& identity : *identities) {
      const std::string fingerprint = studies::GetFingerprint(identity);
      output.json[role + std::string("s")][identity.name()] = fingerprint;
      roles[{identity.name(), fingerprint}].emplace_back(role);
    }
  }
  std::vector<TableRow> rows = {{"NAME", "FINGERPRINT", "ROLES"}};
  for (const auto& [party, names] : roles) {
    rows.push_back({party.first, party.second, fmt::format("{}", fmt::join(names, ", "))});
  }
  output.text =
      FormatTable({{"Study", study.GetName()},
                   {"Digest", EncodeHex(study.GetDigest())},
                   {"Analysis", output.json["analysis"].dump(-1, ' ', /*ensure_ascii=*/true)},
                   {"Totals", fmt::format("of at least {} members", definition.min_members())},
                   {"Holders", fmt::format("generation {}, threshold {}", committee.GetGeneration(),
                                           committee.GetList().threshold())}}) +
      "\n" + FormatTable(rows);
  return output;
}

CommandOutput DescribeGeneration(const studies::GenerationSetup& setup) {
  const uint32_t generation = setup.committee.GetGeneration();
  const std::vector<std::string> names = setup.ListAwaitedHolders();
  return {.json = {{"generation", generation},
                   {"threshold", setup.committee.GetList().threshold()},
                   {"quorum", setup.committee.GetQuorum()},
                   {"waiting_for", names}},
          .text = fmt::format("Generation {} {}.\n", generation,
                              names.empty() ? "is ready" : setup.DescribeWait())};
}

CommandResult DescribeStatus(const StudyHandle& handle) {
  KL_ASSIGN_OR_RETURN(const studies::StudyStatus status,
                      handle.consortium->GetStatus(handle.study));
  return CommandOutput{
      .json = {{"name", handle.study.GetName()},
               {"digest", EncodeHex(handle.study.GetDigest())},
               {"state", status.state},
               {"round", status.round},
               {"contributors", status.contributors},
               {"waiting_for", status.waiting_for},
               {"refusals", status.refusals}},
      .text = fmt::format("Study {} has {} contributions, and {}.\n", handle.study.GetName(),
                          status.contributors.size(), status.description)};
}

CommandResult RunCreate(const StudyOptions& options) {
  KL_ASSIGN_OR_RETURN(const studies::StudyOptions file, studies::ReadStudyFile(options.path));
  KL_ASSIGN_OR_RETURN(const auto consortium, OpenConsortium(options, options.consortium));
  KL_ASSIGN_OR_RETURN(const Study study, studies::CreateOrReplayStudy(*consortium, file));
  return DescribeStudy(study);
}

CommandResult RunShow(const StudyOptions& options) {
  KL_ASSIGN_OR_RETURN(const StudyHandle handle, OpenStudy(options));
  KL_RETURN_IF_ERROR(studies::ParseAnalysis(handle.study).status());
  return DescribeStudy(handle.study);
}

CommandResult RunJoin(const StudyOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto client, OpenClient(options));
  KL_ASSIGN_OR_RETURN(const StudyHandle handle,
                      client->JoinStudy(options.consortium, options.name, options.digest));
  return DescribeStudy(handle.study);
}

CommandResult RunContribute(const StudyOptions& options) {
  const client::ScopedDeadline deadline(GetDeadline(options));
  KL_ASSIGN_OR_RETURN(const StudyHandle handle, OpenStudy(options));
  KL_ASSIGN_OR_RETURN(const auto analysis, studies::ParseAnalysis(handle.study));
  if (analysis->GetRecordPlan() == nullptr) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("study {} takes no records; use contribute_values in Python", options.name));
  }
  ProgressBar bar;
  KL_ASSIGN_OR_RETURN(const InputRecords inputs,
                      ReadInputFiles(*analysis->GetRecordPlan(), options.inputs, "", bar));
  const auto& records = inputs.records.front();
  KL_RETURN_IF_ERROR(analysis->GetMaxRounds() > 1
                         ? handle.consortium->FitModel(handle.study, records).status()
                         : handle.consortium->ContributeRecords(handle.study, records).status());
  const size_t skipped_count = inputs.labels ? inputs.labels->skipped_rows.size() : 0;
  CommandOutput output{
      .json = {{"name", options.name},
               {"record_count", inputs.record_count},
               {"skipped_record_count", skipped_count}},
      .text =
          fmt::format("Contributed {} records to study {}{}.\n", inputs.record_count, options.name,
                      skipped_count > 0 ? fmt::format(", and skipped {}", skipped_count) : "")};
  output.json.update(inputs.report.json);
  output.text += inputs.report.text;
  return output;
}

CommandResult RunClose(const StudyOptions& options) {
  KL_ASSIGN_OR_RETURN(const StudyHandle handle, OpenStudy(options));
  KL_RETURN_IF_ERROR(
      studies::CloseOrReplayStudy(*handle.consortium, handle.study, options.allows_overlap));
  return DescribeStatus(handle);
}

CommandOutput SyncOnce(studies::StudyClient& client, const StudyOptions& options) {
  studies::SyncReport report;
  CommandOutput output;
  output.error = client.Sync(options.consortium, options.name, options.allows_overlap, report);
  output.json = {
      {"step_count", report.steps.size()}, {"steps", report.steps}, {"refusals", report.refusals}};
  for (const std::string& step : report.steps) output.text += step + ".\n";
  for (const auto& [name, reason] : report.refusals) {
    output.text += fmt::format("Refused study {}: {}.\n", name, reason);
  }
  return output;
}

CommandResult RunSync(const StudyOptions& options) {
  if (options.watches && options.allows_overlap && options.name.empty()) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "--watch with --allow-overlap would approve every future study; pass its NAME");
  }
  KL_ASSIGN_OR_RETURN(const auto client, OpenClient(options));
  CommandOutput output = SyncOnce(*client, options);
  if (!options.watches) {
    if (output.text.empty() && output.error.ok()) output.text = "No step is pending.\n";
    return output;
  }
  for (std::string previous;; output = SyncOnce(*client, options)) {
    if (HasErrorCode(output.error, ErrorCode::kMissingKey)) return output;
    if (!output.error.ok()) {
      output.json["error"] = std::string(output.error.message());
      output.text += fmt::format("Error: {}\n", std::string(output.error.message()));
    }
    if (output.text != std::exchange(previous, output.text) && !output.text.empty()) {
      fmt::print("{}", IsJsonOutput()
                           ? output.json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n"
                           : output.text);
      std::fflush(stdout);
    }
    std::this_thread::sleep_for(kWatchInterval);
  }
}

CommandResult RunStatus(const StudyOptions& options) {
  KL_ASSIGN_OR_RETURN(const StudyHandle handle, OpenStudy(options));
  return DescribeStatus(handle);
}

CommandResult RunList(const StudyOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto consortium, OpenConsortium(options, options.consortium));
  KL_ASSIGN_OR_RETURN(const auto setups, studies::GenerationSetup::ListAll(consortium->GetBoard()));
  KL_ASSIGN_OR_RETURN(auto definitions,
                      consortium->GetBoard().ListMessages(studies::kDefinitionRoot));
  CommandOutput output = setups.empty() ? CommandOutput() : DescribeGeneration(setups.back());
  output.json["studies"] = Json::array();
  for (studies::Message& definition : definitions) {
    KL_ASSIGN_OR_RETURN(Study study, Study::Parse(std::move(definition)));
    KL_ASSIGN_OR_RETURN(const CommandOutput status, DescribeStatus({consortium, std::move(study)}));
    output.json["studies"].push_back(status.json);
    output.text += status.text;
  }
  if (definitions.empty()) output.text += "There is no study.\n";
  return output;
}

absl::Status WriteTable(const studies::ResultTable& table, std::unique_ptr<OutputFile> file) {
  CsvWriter writer(std::move(file));
  for (const studies::ResultColumn& column : table.columns) writer.AddText(column.name);
  KL_RETURN_IF_ERROR(writer.EndRow());
  for (size_t row = 0; row < table.GetRowCount(); ++row) {
    for (const studies::ResultColumn& column : table.columns) {
      if (!column.texts.empty()) {
        writer.AddText(column.texts[row]);
      } else if (column.type == studies::ResultColumn::Type::kInteger) {
        writer.AddText(fmt::format("{:.0f}", column.numbers[row]));
      } else {
        std::isnan(column.numbers[row]) ? writer.AddText("")
                                        : writer.AddNumber(column.numbers[row]);
      }
    }
    KL_RETURN_IF_ERROR(writer.EndRow());
  }
  return writer.Commit();
}

CommandResult RunResult(const StudyOptions& options) {
  const client::ScopedDeadline deadline(GetDeadline(options));
  KL_ASSIGN_OR_RETURN(auto file, OpenCommandOutput(options.output, kPrivateFileMode));
  KL_ASSIGN_OR_RETURN(const StudyHandle handle, OpenStudy(options));
  KL_ASSIGN_OR_RETURN(const studies::StudyResult result,
                      handle.consortium->GetResult(handle.study, options.timeout_s != 0));
  if (!options.details.empty() && result.details.columns.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "this analysis has no table for --details");
  }
  if (!options.plot.empty()) {
    KL_ASSIGN_OR_RETURN(const std::string image, studies::DrawSurvivalPlot(result.table));
    KL_RETURN_IF_ERROR(WriteFileAtomically(options.plot, image, kPrivateFileMode));
  }
  if (!options.details.empty()) {
    KL_ASSIGN_OR_RETURN(auto details, OpenCommandOutput(options.details, kPrivateFileMode));
    KL_RETURN_IF_ERROR(WriteTable(result.details, std::move(details)));
  }
  KL_RETURN_IF_ERROR(WriteTable(result.table, std::move(file)));
  CommandOutput output{
      .json = {{"name", options.name},
               {"digest", EncodeHex(handle.study.GetDigest())},
               {"row_count", result.table.GetRowCount()},
               {"contributors", result.contributors},
               {"warnings", result.warnings}},
      .text = fmt::format("Wrote the result of study {}, with the digest {}, from {} members.\n",
                          options.name, EncodeHex(handle.study.GetDigest()),
                          result.contributors.size())};
  for (const std::string& warning : result.warnings) {
    output.text += fmt::format("Some cells are empty: {}.\n", warning);
  }
  return output;
}

CommandResult RunDelete(const StudyOptions& options) {
  if (!options.is_confirmed) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "this deletes the study's contributions and result for everyone; pass --yes");
  }
  KL_ASSIGN_OR_RETURN(const auto consortium, OpenConsortium(options, options.consortium));
  KL_RETURN_IF_ERROR(consortium->GetBoard().DeleteStudy(options.name));
  return CommandOutput{.json = {{"name", options.name}, {"deleted", true}},
                       .text = fmt::format("Deleted study {}.\n", options.name)};
}

Command<StudyOptions> AddStudyCommand(CommandRegistry& registry, const std::string& name,
                                      const std::string& description,
                                      CommandResult (*run)(const StudyOptions&),
                                      bool requires_name = true) {
  const Command<StudyOptions> command = registry.AddCommand("study", name, description, run);
  if (requires_name) command.app.add_option("NAME", command.options.name, "The study")->required();
  command.app
      .add_option("--consortium", command.options.consortium, "Needed if the home is in several")
      ->type_name("NAME");
  AddSessionOptions(command.app, command.options);
  return command;
}

void AddTimeoutOption(const Command<StudyOptions>& command) {
  command.app
      .add_option("--timeout", command.options.timeout_s,
                  "Stop waiting after this long; the study continues")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 1e7).description(""));
}

}  // namespace

CommandResult GenerateHolderKeys(const SessionOptions& options, const std::string& holder_file,
                                 uint32_t threshold) {
  KL_ASSIGN_OR_RETURN(const auto holders, studies::ReadHolderFile(holder_file));
  KL_ASSIGN_OR_RETURN(const auto consortium, OpenConsortium(options, ""));
  KL_ASSIGN_OR_RETURN(const studies::GenerationSetup setup,
                      studies::StartOrReplayGeneration(*consortium, holders, threshold));
  return DescribeGeneration(setup);
}

void RegisterStudyCommands(CommandRegistry& registry) {
  registry.AddGroup("study", "Compute statistics together with other hospitals");
  const auto create = AddStudyCommand(registry, "create", "Define a study, and print its digest",
                                      RunCreate, /*requires_name=*/false);
  create.app.add_option("STUDY.json", create.options.path, "Its analysis and members")->required();
  AddStudyCommand(registry, "list", "Show the newest generation and every study's status", RunList,
                  /*requires_name=*/false);
  AddStudyCommand(registry, "show", "Show a study's analysis and everyone's fingerprint", RunShow);
  const auto join = AddStudyCommand(registry, "join", "Consent to a study", RunJoin);
  join.app.add_option("--digest", join.options.digest, "As the aggregator has told all members")
      ->type_name("HEX")
      ->required();
  const auto contribute = AddStudyCommand(
      registry, "contribute", "Upload the masked sums of a file; a fit waits for all of its rounds",
      RunContribute);
  AddInputOptions(contribute.app, contribute.options.inputs);
  AddTimeoutOption(contribute);
  const auto close =
      AddStudyCommand(registry, "close", "Continue without the missing members", RunClose);
  const auto sync = AddStudyCommand(registry, "sync", "Take this home's pending steps as a holder",
                                    RunSync, /*requires_name=*/false);
  sync.app.add_option("NAME", sync.options.name, "Only this study");
  sync.app.add_flag("--watch", sync.options.watches, "Repeat every 2 s until interrupted");
  for (const auto& command : {close, sync}) {
    command.app.add_flag("--allow-overlap", command.options.allows_overlap,
                         "Even if earlier studies then reveal a total of too few members");
  }
  AddStudyCommand(registry, "status", "Show whom a study waits for", RunStatus);
  const auto result =
      AddStudyCommand(registry, "result", "Wait for a study, then open its result", RunResult);
  result.app
      .add_option("--output", result.options.output, "The file to write, or - for standard output")
      ->type_name("OUT.csv")
      ->required();
  result.app.add_option("--details", result.options.details, "The counts of a test or a fit")
      ->type_name("OUT.csv");
  result.app.add_option("--plot", result.options.plot, "The curves of kaplan_meier")
      ->type_name("OUT.svg");
  AddTimeoutOption(result);
  const auto remove = AddStudyCommand(registry, "delete", "Delete a study", RunDelete);
  remove.app.add_flag("--yes", remove.options.is_confirmed, "Confirm the deletion");
}

}  // namespace keylease::cli
