#include "gateway/study_handlers.h"

#include <fmt/format.h>

#include "base/byte_size.h"
#include "base/digest.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "gateway/tenant_objects.h"
#include "runtime/combinators.h"
#include "tenancy/study_messages.h"

namespace keylease::gateway {
namespace {

using studies::Committee;
using studies::Message;
using studies::Study;
using Body = v1::StudyMessage;

constexpr size_t kPageMessageCount = 128;
constexpr size_t kPageBytes = size_t{2} << 20;
constexpr size_t kMaxConcurrentReads = 8;
constexpr size_t kMaxStudyCount = 1024;

Task<absl::StatusOr<v1::TenantRecord>> ReadConsortium(Call& call) {
  v1::TenantRequest::ReadTenant without_circuits;
  without_circuits.set_circuit_name("");
  return call.ReadTenant(std::move(without_circuits));
}

// The event is durable before the action that it describes.
Task<absl::StatusOr<v1::TenantResponse>> RecordEvent(Call& call, v1::AuditAction action,
                                                     std::string target, std::string detail,
                                                     v1::TenantRequest request = {}) {
  v1::AuditEvent& event = *request.mutable_record_study_event();
  event.set_action(action);
  event.set_target(std::move(target));
  event.set_detail(std::move(detail));
  return call.CallCoordinator(std::move(request));
}

absl::StatusOr<v1::SignedStudyMessage> ParseStoredMessage(std::string_view bytes) {
  return ParseVersioned<v1::SignedStudyMessage, studies::kStudyFormatVersion>("study message",
                                                                              bytes);
}

// Returns the definition or holder list at `path`.
Task<absl::StatusOr<Message>> ReadMessage(Call& call, const v1::TenantRecord& tenant,
                                          std::string path, std::string description) {
  const absl::StatusOr<store::Object> object =
      co_await store::GetByNameInGroups(call.backend.GetStores(), store::GetHomeGroups(tenant),
                                        studies::GetMessageObjectName(tenant.name(), path));
  if (HasErrorCode(object.status(), ErrorCode::kNotFound)) {
    co_return MakeError(ErrorCode::kNotFound, description + " does not exist");
  }
  if (HasErrorCode(object.status(), ErrorCode::kDeleted)) {
    co_return MakeError(ErrorCode::kDeleted, description + " was deleted, and its name stays used");
  }
  KL_CO_RETURN_IF_ERROR(object.status());
  KL_CO_ASSIGN_OR_RETURN(v1::SignedStudyMessage stored, ParseStoredMessage(object->content));
  co_return Message::Parse(std::move(stored));
}

Task<absl::StatusOr<v1::ListStudyMessagesResponse>> ListPage(Call& call,
                                                             const v1::TenantRecord& tenant,
                                                             v1::ListStudyMessagesRequest request) {
  store::ObjectStore& stores = call.backend.GetStores();
  const std::string root = studies::GetMessageObjectName(tenant.name(), "");
  const store::ListRequest listing{.prefix = root + request.prefix(),
                                   .start_after = root + request.start_after(),
                                   .limit = kPageMessageCount,
                                   .include_content = true,
                                   // Others build on a message that they have seen.
                                   .requires_two_copies = true};
  KL_CO_ASSIGN_OR_RETURN(
      auto objects, co_await store::ListInGroups(stores, store::GetHomeGroups(tenant), listing));
  v1::ListStudyMessagesResponse page;
  size_t byte_count = 0;
  for (store::Object& object : objects) {
    if (object.reference.size() > store::kMaxListedContentSize) {
      const absl::StatusOr<Buffer> content = co_await stores.Get(object.reference);
      // An object that was deleted between the two reads only needs another listing.
      if (!content.ok()) co_return MakeError(ErrorCode::kUnavailable, content.status().ToString());
      object.content = content->GetView();
    }
    KL_CO_ASSIGN_OR_RETURN(*page.add_messages(), ParseStoredMessage(object.content));
    byte_count += object.content.size();
    if (byte_count < kPageBytes && std::cmp_less(page.messages_size(), listing.limit)) continue;
    page.set_next_start_after(object.reference.name().substr(root.size()));
    break;
  }
  co_return page;
}

absl::StatusOr<uint64_t> SumReservedBytes(const v1::ListStudyMessagesResponse& page) {
  uint64_t byte_count = 0;
  for (const v1::SignedStudyMessage& stored : page.messages()) {
    KL_ASSIGN_OR_RETURN(Message definition, Message::Parse(stored));
    KL_ASSIGN_OR_RETURN(const Study study, Study::Parse(std::move(definition)));
    byte_count += study.GetReservedBytes();
  }
  return byte_count;
}

// A definition bounds the size of its study, so no later message needs a check.
Task<absl::Status> CheckQuota(Call& call, const v1::TenantRecord& tenant, uint64_t new_bytes) {
  uint64_t byte_count = tenant.result_bytes();
  size_t study_count = 0;
  v1::ListStudyMessagesRequest request;
  request.set_prefix(studies::kDefinitionRoot);
  do {
    KL_CO_ASSIGN_OR_RETURN(auto page, co_await ListPage(call, tenant, request));
    request.set_start_after(page.next_start_after());
    study_count += page.messages_size();
    auto sum = [page = std::move(page)] { return SumReservedBytes(page); };
    KL_CO_ASSIGN_OR_RETURN(
        const uint64_t page_bytes,
        co_await RunOnPool(call.backend.GetRuntime(), Pool::kHashing, std::move(sum)));
    byte_count += page_bytes;
  } while (!request.start_after().empty());
  if (study_count >= kMaxStudyCount) {
    co_return MakeError(
        ErrorCode::kLimitExceeded,
        fmt::format("the consortium has its limit of {} studies; delete some", kMaxStudyCount));
  }
  const v1::TenantSettings& settings = tenant.settings();
  if (!settings.has_result_quota_bytes() ||
      byte_count + new_bytes <= settings.result_quota_bytes()) {
    co_return absl::OkStatus();
  }
  co_return MakeError(
      ErrorCode::kLimitExceeded,
      fmt::format("the study reserves {}, but {} of the result quota of {} is in use; delete "
                  "studies, or ask an operator to raise the quota",
                  FormatByteSize(new_bytes), FormatByteSize(byte_count),
                  FormatByteSize(settings.result_quota_bytes())));
}

struct VerifiedMessage {
  // The name of its holder or member.
  std::string sender;
  // Positive for a definition.
  uint64_t reserved_bytes = 0;
};

// `context` is the holder list or definition to which `message` belongs, or else `message`.
absl::StatusOr<VerifiedMessage> VerifyMessage(const std::string& tenant, const Message& context,
                                              const Message& message, std::string_view payload) {
  const Body& body = message.body;
  VerifiedMessage verified;
  std::optional<Study> study;
  if (context.body.has_definition()) {
    KL_ASSIGN_OR_RETURN(study, Study::Parse(context));
  }
  KL_ASSIGN_OR_RETURN(const Committee committee,
                      study ? study->GetCommittee() : Committee::Parse(context));
  if (committee.GetList().consortium() != tenant) {
    return MakeError(ErrorCode::kInvalidArgument, "the holder list names another consortium");
  }
  if (body.has_definition()) {
    verified.reserved_bytes = study->GetReservedBytes();
  } else if (!body.has_holder_list()) {
    KL_RETURN_IF_ERROR(study ? study->VerifyMessage(message) : committee.VerifyMessage(message));
  }
  KL_RETURN_IF_ERROR(studies::VerifyExchangeKeys(body));
  const std::string& payload_digest =
      body.has_share() ? body.share().payload_digest() : body.contribution().payload_digest();
  if (body.has_share() || body.has_contribution()
          ? payload.size() != study->GetPayloadSize() || ComputeDigest(payload) != payload_digest
          : !payload.empty()) {
    return MakeError(ErrorCode::kVerificationFailed,
                     fmt::format("the payload does not match the message {}", message.GetPath()));
  }
  if (body.has_sender_index()) {
    const auto& senders =
        body.has_contribution() ? study->GetDefinition().members() : committee.GetList().holders();
    verified.sender = senders[static_cast<int>(body.sender_index())].name();
  }
  return verified;
}

v1::AuditAction GetAuditAction(const Body& body) {
  switch (body.content_case()) {
    case Body::kHistoryEntry:
      return v1::AUDIT_ACTION_EXTEND_HISTORY;
    case Body::kDefinition:
      return v1::AUDIT_ACTION_CREATE_STUDY;
    case Body::kContribution:
      return v1::AUDIT_ACTION_CONTRIBUTE;
    case Body::kClosure:
      return v1::AUDIT_ACTION_CLOSE_ROUND;
    case Body::kApproval:
      return v1::AUDIT_ACTION_APPROVE_ROUND;
    case Body::kRefusal:
      return v1::AUDIT_ACTION_REFUSE_ROUND;
    case Body::kShare:
      return v1::AUDIT_ACTION_RELEASE_SHARE;
    default:
      return v1::AUDIT_ACTION_CHANGE_HOLDERS;
  }
}

bool IsAggregatorClosure(const Body& body) {
  return body.has_closure() && !body.has_sender_index() && body.round() == 1;
}

absl::Status CheckSenderRole(const Identity& caller, const Body& body) {
  if (body.has_sender_index() && (body.has_holder_list() || body.has_definition())) {
    return MakeError(ErrorCode::kInvalidArgument, "a message of the aggregator has sender_index");
  }
  if (body.has_sender_index() || caller.tenant_role == TenantRole::kAdmin) return absl::OkStatus();
  return MakeMemberRoleError(caller.name, caller.serial);
}

// The aggregator's closure and a contribution may be written at once. Each writer stores its object
// before it looks for the other's, so a closure includes every contribution that was confirmed
// without one. For the closure, that object is a marker, which a second one cancels.
constexpr std::string_view kCancelledSuffix = "-cancelled";

std::string GetClosingPrefix(const v1::TenantRecord& tenant, const Body& body) {
  return studies::GetPayloadObjectName(
      tenant.name(), studies::GetRoundPrefix(body.study_name(), body.round()) + "closing-");
}

// Fails with FAILED_PRECONDITION if `closure` lacks a stored contribution.
Task<absl::Status> AnnounceClosure(Call& call, const v1::TenantRecord& tenant,
                                   const Message& closure) {
  const Body& body = closure.body;
  const std::string name = GetClosingPrefix(tenant, body) + EncodeHex(closure.digest);
  const Buffer content(closure.digest);
  KL_CO_RETURN_IF_ERROR((co_await PutTenantObject(call.backend, tenant, name, content)).status());
  v1::ListStudyMessagesRequest request;
  request.set_prefix(studies::GetRoundPrefix(body.study_name(), body.round()) + "contribution-");
  do {
    KL_CO_ASSIGN_OR_RETURN(const auto page, co_await ListPage(call, tenant, request));
    request.set_start_after(page.next_start_after());
    for (const v1::SignedStudyMessage& stored : page.messages()) {
      if (std::ranges::count(body.closure().entries(), ComputeDigest(stored.body()),
                             &v1::ContributorSet::Entry::digest) > 0) {
        continue;
      }
      const std::string cancellation = name + std::string(kCancelledSuffix);
      KL_CO_RETURN_IF_ERROR(
          (co_await PutTenantObject(call.backend, tenant, cancellation, content)).status());
      co_return MakeError(ErrorCode::kFailedPrecondition,
                          fmt::format("study {0} has received another contribution; repeat "
                                      "`keylease study close {0}`",
                                      body.study_name()));
    }
  } while (!request.start_after().empty());
  co_return absl::OkStatus();
}

// Fails with UNAVAILABLE while a closure is announced and not stored. The member reads a stored
// one.
Task<absl::Status> CheckNoPendingClosure(Call& call, const v1::TenantRecord& tenant,
                                         const Body& contribution) {
  store::ObjectStore& stores = call.backend.GetStores();
  const store::ListRequest listing{.prefix = GetClosingPrefix(tenant, contribution)};
  KL_CO_ASSIGN_OR_RETURN(const auto markers, co_await store::ListInGroups(
                                                 stores, store::GetHomeGroups(tenant), listing));
  const size_t cancelled_count = std::ranges::count_if(markers, [](const store::Object& marker) {
    return marker.reference.name().ends_with(kCancelledSuffix);
  });
  if (markers.size() <= 2 * cancelled_count) co_return absl::OkStatus();
  v1::ListStudyMessagesRequest request;
  request.set_prefix(studies::GetRoundPrefix(contribution.study_name(), 1) + "closure");
  KL_CO_ASSIGN_OR_RETURN(const auto page, co_await ListPage(call, tenant, std::move(request)));
  if (!page.messages().empty()) co_return absl::OkStatus();
  co_return MakeError(
      ErrorCode::kUnavailable,
      fmt::format("study {0} is closing, perhaps without this contribution; if that "
                  "lasts, the aggregator must repeat `keylease study close {0}`",
                  contribution.study_name()));
}

// Whether the first round has a closure, or an approval, which implies one.
Task<absl::StatusOr<bool>> HasContributorSet(Call& call, const v1::TenantRecord& tenant,
                                             std::string study_name) {
  for (const char* kind : {"closure", "approval-"}) {
    v1::ListStudyMessagesRequest request;
    request.set_prefix(studies::GetRoundPrefix(study_name, 1) + kind);
    KL_CO_ASSIGN_OR_RETURN(const auto page, co_await ListPage(call, tenant, std::move(request)));
    if (!page.messages().empty()) co_return true;
  }
  co_return false;
}

// Records the event of a new message. The ledger keeps the members of the aggregator's closure, so
// that no other member can contribute after a restore has lost it. Holders would then approve two
// sets, which ends the study and makes the overlap rule refuse later ones.
Task<absl::Status> RecordMessage(Call& call, const v1::TenantRecord& tenant, const Body& body,
                                 std::string target, std::string detail) {
  v1::TenantRequest request;
  if (IsAggregatorClosure(body)) {
    request.mutable_study_closure()->set_study_digest(body.context_digest());
    std::string& bits = *request.mutable_study_closure()->mutable_contributor_bits();
    for (const v1::ContributorSet::Entry& entry : body.closure().entries()) {
      bits.resize(entry.member_index() / 8 + 1);
      bits.back() = static_cast<char>(bits.back() | 1 << entry.member_index() % 8);
    }
  } else if (body.has_contribution() && body.round() == 1) {
    request.mutable_study_contributor()->set_study_digest(body.context_digest());
    request.mutable_study_contributor()->set_member_index(body.sender_index());
  }
  const v1::AuditAction action = GetAuditAction(body);
  absl::Status status = (co_await RecordEvent(call, action, target, detail, request)).status();
  if (!request.has_study_contributor() || !HasErrorCode(status, ErrorCode::kFailedPrecondition)) {
    co_return status;
  }
  // Beside a stored set it changes nothing, and the `sync` of release 0.5.0 fails without it.
  KL_CO_ASSIGN_OR_RETURN(const bool has_set, co_await HasContributorSet(call, tenant, target));
  if (!has_set) co_return status;
  co_return (co_await RecordEvent(call, action, target, detail)).status();
}

Task<absl::Status> ReadPayload(store::ObjectStore& stores, v1::ObjectReference object,
                               std::string& payload) {
  KL_CO_ASSIGN_OR_RETURN(const Buffer content, co_await stores.Get(std::move(object)));
  payload = content.GetView();
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::StatusOr<v1::PutStudyMessageResponse>> PutStudyMessage(
    Call& call, v1::PutStudyMessageRequest request) {
  KL_CO_ASSIGN_OR_RETURN(const Message message, Message::Parse(request.message()));
  const Body& body = message.body;
  KL_CO_RETURN_IF_ERROR(CheckSenderRole(call.caller, body));
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, co_await ReadConsortium(call));
  const bool is_of_study = body.content_case() >= Body::kDefinition;
  const std::string target = is_of_study ? body.study_name() : std::to_string(body.generation());
  const std::string description = (is_of_study ? "study " : "holder generation ") + target;
  absl::StatusOr<Message> context =
      co_await ReadMessage(call, tenant,
                           is_of_study ? studies::GetDefinitionPath(body.study_name())
                                       : studies::GetHolderListPath(body.generation()),
                           description);
  if (HasErrorCode(context.status(), ErrorCode::kNotFound) || context.ok()) {
    if (body.has_definition() || body.has_holder_list()) context = message;
  }
  KL_CO_RETURN_IF_ERROR(context.status());

  // The digests precede the verification, so that they detect every later change in memory.
  const Buffer content(message.stored.SerializeAsString());
  const std::string digest = ComputeDigest(content.GetView());
  const std::string payload_digest =
      body.has_share() ? body.share().payload_digest() : body.contribution().payload_digest();
  const Buffer payload(std::move(*request.mutable_payload()));
  auto verify = [name = tenant.name(), context = *std::move(context), message, payload,
                 charges = call.GetCharges()] {
    return VerifyMessage(name, context, message, payload.GetView());
  };
  KL_CO_ASSIGN_OR_RETURN(
      const VerifiedMessage verified,
      co_await RunOnPool(call.backend.GetRuntime(), Pool::kHashing, std::move(verify)));

  const std::string path = message.GetPath();
  const std::string name = studies::GetMessageObjectName(tenant.name(), path);
  const absl::Status conflict = MakeError(
      ErrorCode::kAlreadyExists,
      fmt::format("{} already has another {}", description, path.substr(path.rfind('/') + 1)));
  const absl::StatusOr<v1::ObjectReference> stored =
      co_await store::StatInGroups(call.backend.GetStores(), store::GetHomeGroups(tenant), name);
  if (HasErrorCode(stored.status(), ErrorCode::kNotFound)) {
    if (body.has_definition()) {
      KL_CO_RETURN_IF_ERROR(co_await CheckQuota(call, tenant, verified.reserved_bytes));
    }
    if (IsAggregatorClosure(body)) {
      KL_CO_RETURN_IF_ERROR(co_await AnnounceClosure(call, tenant, message));
    }
    const std::string detail = verified.sender.empty() ? path : path + " by " + verified.sender;
    KL_CO_RETURN_IF_ERROR(co_await RecordMessage(call, tenant, body, target, detail));
  } else {
    KL_CO_RETURN_IF_ERROR(stored.status());
    if (stored->digest() != digest) co_return conflict;
  }
  // A repetition writes again, because one store may have the only copy of a refused write.
  absl::StatusOr<v1::ObjectReference> object = v1::ObjectReference();
  if (!payload.IsEmpty()) {
    object = co_await PutTenantObject(call.backend, tenant,
                                      studies::GetPayloadObjectName(tenant.name(), path), payload,
                                      payload_digest);
  }
  if (object.ok()) object = co_await PutTenantObject(call.backend, tenant, name, content, digest);
  if (HasErrorCode(object.status(), ErrorCode::kAlreadyExists)) co_return conflict;
  KL_CO_RETURN_IF_ERROR(object.status());
  if (body.has_contribution() && body.round() == 1) {
    KL_CO_RETURN_IF_ERROR(co_await CheckNoPendingClosure(call, tenant, body));
  }
  co_return v1::PutStudyMessageResponse();
}

Task<absl::StatusOr<v1::ListStudyMessagesResponse>> ListStudyMessages(
    Call& call, v1::ListStudyMessagesRequest request) {
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, co_await ReadConsortium(call));
  co_return co_await ListPage(call, tenant, std::move(request));
}

Task<absl::StatusOr<v1::ReadStudyPayloadsResponse>> ReadStudyPayloads(
    Call& call, v1::ReadStudyPayloadsRequest request) {
  KL_CO_RETURN_IF_ERROR(ValidateName("study name", request.study_name()));
  if (request.round() == 0 ||
      std::cmp_greater(request.paths_size(), studies::kMaxMemberCount + studies::kMaxSubkeyCount)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "round is 0, or there are too many paths");
  }
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, co_await ReadConsortium(call));
  store::ObjectStore& stores = call.backend.GetStores();
  const std::string prefix = studies::GetRoundPrefix(request.study_name(), request.round());
  const store::ListRequest listing{.prefix = studies::GetPayloadObjectName(tenant.name(), prefix)};
  KL_CO_ASSIGN_OR_RETURN(const auto objects, co_await store::ListInGroups(
                                                 stores, store::GetHomeGroups(tenant), listing));
  v1::ReadStudyPayloadsResponse response;
  std::vector<Task<absl::Status>> reads;
  uint64_t byte_count = 0;
  for (const std::string& path : request.paths()) {
    const auto object =
        std::ranges::find(objects, studies::GetPayloadObjectName(tenant.name(), path),
                          [](const store::Object& listed) { return listed.reference.name(); });
    if (object == objects.end()) {
      co_return MakeError(ErrorCode::kNotFound,
                          fmt::format("round {} of study {} has no payload {}", request.round(),
                                      request.study_name(), QuoteText(path)));
    }
    byte_count += object->reference.size();
    reads.push_back(ReadPayload(stores, object->reference, *response.add_payloads()));
  }
  if (byte_count > studies::kMaxPayloadBytes) {
    co_return MakeError(ErrorCode::kLimitExceeded,
                        fmt::format("the payloads have {} bytes, above the limit of {} per call",
                                    byte_count, studies::kMaxPayloadBytes));
  }
  // The response and its serialization exist at once.
  KL_CO_RETURN_IF_ERROR(call.ChargeBytes(2 * byte_count));
  const std::string detail = fmt::format("{} payloads of round {}", reads.size(), request.round());
  KL_CO_RETURN_IF_ERROR(
      (co_await RecordEvent(call, v1::AUDIT_ACTION_READ_STUDY, request.study_name(), detail))
          .status());
  KL_CO_RETURN_IF_ERROR(
      co_await WhenAllSucceed(call.backend.GetRuntime(), std::move(reads), kMaxConcurrentReads));
  co_return response;
}

Task<absl::StatusOr<v1::DeleteStudyResponse>> DeleteStudy(Call& call,
                                                          v1::DeleteStudyRequest request) {
  const std::string& name = request.study_name();
  KL_CO_RETURN_IF_ERROR(ValidateName("study name", name));
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, co_await ReadConsortium(call));
  const absl::StatusOr<Message> definition =
      co_await ReadMessage(call, tenant, studies::GetDefinitionPath(name), "study " + name);
  // Only a deletion ends a definition that the stores cannot read.
  if (!HasErrorCode(definition.status(), ErrorCode::kDeleted) &&
      !HasErrorCode(definition.status(), ErrorCode::kDataLoss)) {
    KL_CO_RETURN_IF_ERROR(definition.status());
  }
  KL_CO_RETURN_IF_ERROR(
      (co_await RecordEvent(call, v1::AUDIT_ACTION_DELETE_STUDY, name, "")).status());
  co_return v1::DeleteStudyResponse();
}

}  // namespace keylease::gateway
