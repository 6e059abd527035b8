// `keylease member init`, `job deliver` and `delivery open`.
#include <fmt/format.h>

#include "apps/common/text_format.h"
#include "apps/keylease/study_commands.h"
#include "apps/keylease/tenant/result_file.h"
#include "base/byte_size.h"
#include "base/digest.h"
#include "base/identifiers.h"
#include "client/studies/delivery.h"

namespace keylease::cli {
namespace {

struct DeliveryOptions : SessionOptions {
  std::string name;
  std::string path;
  std::string sender_file;
  std::string output;
};

class MemoryFile final : public OutputFile {
 public:
  explicit MemoryFile(std::string& content) : content_(content) {}

  absl::Status Append(std::string_view bytes) override {
    if (content_.size() + bytes.size() > studies::kMaxDeliveredBytes) {
      return MakeError(ErrorCode::kLimitExceeded,
                       fmt::format("the rows exceed the limit of {} for a delivery",
                                   FormatByteSize(studies::kMaxDeliveredBytes)));
    }
    content_ += bytes;
    return absl::OkStatus();
  }
  absl::Status Commit() override { return absl::OkStatus(); }

 private:
  std::string& content_;
};

// `role` is that of `party`.
CommandOutput DescribeDelivery(const v1::Delivery::Content& content, const std::string& role,
                               const v1::MemberIdentity& party) {
  const std::string fingerprint = studies::GetFingerprint(party);
  CommandOutput output{
      .json = {{"job_id", content.job_id()},
               {"circuit", content.circuit_name()},
               {"circuit_digest", EncodeHex(content.circuit_digest())},
               {role, party.name()},
               {role + "_fingerprint", fingerprint},
               {"skipped_record_count", content.skipped_record_count()}},
      .text =
          fmt::format("Job {} of circuit {}. Its {} is {}, with the fingerprint {}.\n",
                      content.job_id(), content.circuit_name(), role, party.name(), fingerprint)};
  if (content.skipped_record_count() > 0) {
    output.text +=
        fmt::format("Invalid records without a result: {}\n", content.skipped_record_count());
  }
  return output;
}

CommandResult RunInit(const DeliveryOptions& options) {
  KL_ASSIGN_OR_RETURN(const std::filesystem::path home, GetHomeDirectory(options));
  KL_ASSIGN_OR_RETURN(const v1::MemberIdentity identity,
                      studies::InitializeMember(home, options.name));
  const std::string path = home / studies::kIdentityFile;
  const std::string fingerprint = studies::GetFingerprint(identity);
  return CommandOutput{
      .json = {{"name", identity.name()}, {"fingerprint", fingerprint}, {"identity_file", path}},
      .text =
          FormatTable(
              {{"Name", identity.name()}, {"Fingerprint", fingerprint}, {"Identity file", path}}) +
          "Send the file to your partners, confirm the fingerprint by another channel, and run "
          "`keylease keys backup`.\n"};
}

CommandResult RunOpen(const DeliveryOptions& options) {
  KL_ASSIGN_OR_RETURN(const std::string home, GetHomeDirectory(options));
  KL_ASSIGN_OR_RETURN(const auto keys, studies::MemberKeys::Load(home));
  KL_ASSIGN_OR_RETURN(const auto sender, studies::ReadIdentityFile(options.sender_file));
  KL_ASSIGN_OR_RETURN(const std::string bytes,
                      ReadFile(options.path, studies::kMaxDeliveredBytes + (1 << 20)));
  KL_ASSIGN_OR_RETURN(const auto content, studies::OpenDelivery(keys, sender, bytes));
  KL_RETURN_IF_ERROR(ValidateJobId(content.job_id()));
  KL_RETURN_IF_ERROR(ValidateName("circuit name", content.circuit_name()));
  KL_ASSIGN_OR_RETURN(const auto file, OpenCommandOutput(options.output, kPrivateFileMode));
  KL_RETURN_IF_ERROR(file->Append(content.rows()));
  KL_RETURN_IF_ERROR(file->Commit());
  return DescribeDelivery(content, "sender", sender);
}

}  // namespace

CommandResult DeliverResult(const Session& session, const client::JobResult& result,
                            const client::SharedLabels& labels, const std::string& recipient_file,
                            OutputFile& file) {
  KL_ASSIGN_OR_RETURN(const auto keys,
                      studies::MemberKeys::Load(session.client->GetHomeDirectory()));
  KL_ASSIGN_OR_RETURN(const auto recipient, studies::ReadIdentityFile(recipient_file));
  KL_ASSIGN_OR_RETURN(const client::BoundPlan bound,
                      session.client->GetJobPlan(result.job.header()));
  if (bound.plan->max_published_outputs() == 0) {
    return MakeError(
        ErrorCode::kFailedPrecondition,
        fmt::format("circuit {} lacks \"publish\", so the noise of its results does not "
                    "suffice outside the hospital; set it, and run the job again",
                    bound.plan->circuit_name()));
  }
  KL_RETURN_IF_ERROR(session.client->CheckCanDecrypt(bound, nullptr));
  const auto positions = std::make_shared<client::RowLabels>();
  if (labels) positions->skipped_rows = labels->skipped_rows;
  v1::Delivery::Content content;
  content.set_job_id(result.job.header().job_id());
  content.set_circuit_name(bound.plan->circuit_name());
  content.set_circuit_digest(bound.plan->circuit_digest());
  content.set_skipped_record_count(positions->skipped_rows.size());
  KL_ASSIGN_OR_RETURN(const CommandOutput report,
                      WriteResultFile(session, result, positions,
                                      std::make_unique<MemoryFile>(*content.mutable_rows())));
  // The home may have another secret under a target's name.
  if (const Json& outputs = report.json.at("unreadable_outputs"); !outputs.empty()) {
    return MakeError(ErrorCode::kMissingKey, fmt::format("output {} cannot be delivered: {}",
                                                         QuoteText(outputs.begin().key()),
                                                         outputs.front().get<std::string>()));
  }
  KL_ASSIGN_OR_RETURN(const std::string bytes, studies::SealDelivery(keys, recipient, content));
  KL_RETURN_IF_ERROR(file.Append(bytes));
  KL_RETURN_IF_ERROR(file.Commit());
  return DescribeDelivery(content, "recipient", recipient);
}

void RegisterDeliveryCommands(CommandRegistry& registry) {
  registry.AddGroup("member", "The identity for studies and deliveries");
  registry.AddGroup("delivery", "Results from another hospital");
  const auto init = registry.AddCommand(
      "member", "init", "Create this home's identity, and print its fingerprint", RunInit);
  init.app.add_option("--name", init.options.name, "Default: the tenant's")->type_name("NAME");
  AddSessionOptions(init.app, init.options);
  auto [app, options] =
      registry.AddCommand("delivery", "open", "Verify and decrypt a delivered result", RunOpen);
  app.add_option("FILE", options.path, "From `job deliver`")->required();
  app.add_option("--from", options.sender_file, "The sender's member.json")
      ->type_name("IDENTITY_FILE")
      ->required();
  app.add_option("--output", options.output, "The file to write, or - for standard output")
      ->type_name("OUT.csv")
      ->required();
  AddSessionOptions(app, options);
}

}  // namespace keylease::cli
