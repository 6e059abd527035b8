#include "tenancy/study_messages.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <set>

#include "base/digest.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "tenancy/object_names.h"

namespace keylease::studies {
namespace {

using Body = v1::StudyMessage;
using Identities = google::protobuf::RepeatedPtrField<v1::MemberIdentity>;

constexpr size_t kMaxHolderCount = 16;
constexpr uint32_t kMaxGeneration = 9999;
constexpr size_t kMaxDefinitionBytes = size_t{1} << 20;
constexpr size_t kMaxKeyMessageBytes = size_t{64} << 10;
constexpr size_t kMaxHistoryEntryBytes = size_t{24} << 10;
constexpr uint32_t kMaxHistorySequence = 50'000;
constexpr uint32_t kMaxApprovalCount = 32;

template <typename... Arguments>
absl::Status Require(bool condition, ErrorCode code, fmt::format_string<Arguments...> format,
                     Arguments&&... arguments) {
  if (condition) return absl::OkStatus();
  return MakeError(code, fmt::format(format, std::forward<Arguments>(arguments)...));
}

absl::Status RequireValid(bool condition, const Message& message, std::string_view problem) {
  if (condition) return absl::OkStatus();
  return MakeError(ErrorCode::kVerificationFailed,
                   fmt::format("the message {} {}", message.GetPath(), problem));
}

std::string GetSignedBytes(const std::string& body_digest) {
  return "keylease study message 1" + body_digest;
}

absl::Status VerifySender(const Message& message, const Identities& senders) {
  const uint32_t index = message.body.sender_index();
  KL_RETURN_IF_ERROR(
      RequireValid(message.body.has_sender_index() && index < static_cast<uint32_t>(senders.size()),
                   message, "has no listed sender"));
  return RequireValid(VerifySignature(senders[static_cast<int>(index)].signing_key(),
                                      GetSignedBytes(message.digest), message.stored.signature()),
                      message, "lacks the signature of its sender");
}

absl::Status ValidateIdentities(std::string_view field, const Identities& identities) {
  std::set<std::string> names;
  std::set<std::string> keys;
  for (const v1::MemberIdentity& identity : identities) {
    KL_RETURN_IF_ERROR(ValidateName("member name", identity.name()));
    KL_RETURN_IF_ERROR(Require(identity.signing_key().size() == kCurveKeySize &&
                                   identity.exchange_key().size() == kCurveKeySize,
                               ErrorCode::kInvalidArgument, "the identity {} in {} is malformed",
                               identity.name(), field));
    KL_RETURN_IF_ERROR(Require(
        names.insert(identity.name()).second && keys.insert(identity.signing_key()).second &&
            keys.insert(identity.exchange_key()).second,
        ErrorCode::kInvalidArgument, "{} repeats the name or a key of {}", field, identity.name()));
  }
  return absl::OkStatus();
}

// Bounds a message of one of the study's rounds.
size_t GetMaxRoundMessageBytes(const v1::StudyDefinition& definition) {
  return 4096 + 96 * std::max(definition.members().size(), definition.recipients().size());
}

}  // namespace

std::string GetHolderListPath(uint32_t generation) {
  return fmt::format("{}{:04}/holders", kKeyRoot, generation);
}

std::string GetDefinitionPath(std::string_view study_name) {
  return fmt::format("{}{}/definition", kDefinitionRoot, study_name);
}

std::string GetRoundPrefix(std::string_view study_name, uint32_t round) {
  return round == 0 ? fmt::format("rounds/{}/", study_name)
                    : fmt::format("rounds/{}/{:02}/", study_name, round);
}

// A backup copies in order of name, so it finds the payload of each message that it has copied.
std::string GetMessageObjectName(std::string_view tenant, std::string_view path) {
  return fmt::format("{}studies/messages/{}", GetTenantPrefix(tenant), path);
}

std::string GetPayloadObjectName(std::string_view tenant, std::string_view path) {
  return fmt::format("{}studies/payloads/{}", GetTenantPrefix(tenant), path);
}

absl::StatusOr<Message> Message::Parse(v1::SignedStudyMessage stored) {
  constexpr ErrorCode kCode = ErrorCode::kInvalidArgument;
  KL_RETURN_IF_ERROR(
      CheckFormatVersion("study message", stored.format_version(), kStudyFormatVersion));
  KL_RETURN_IF_ERROR(Require(stored.body().size() <= kMaxDefinitionBytes, ErrorCode::kLimitExceeded,
                             "the study message has {} bytes, above the limit of {}",
                             stored.body().size(), kMaxDefinitionBytes));
  stored.DiscardUnknownFields();
  Message message{.stored = std::move(stored)};
  message.digest = ComputeDigest(message.stored.body());
  Body& body = message.body;
  KL_RETURN_IF_ERROR(Require(body.ParseFromString(message.stored.body()) &&
                                 body.content_case() != Body::CONTENT_NOT_SET &&
                                 message.stored.signature().size() ==
                                     (body.has_sender_index() ? kEd25519SignatureSize : 0),
                             kCode, "the study message is malformed"));
  if (body.content_case() >= Body::kDefinition) {
    KL_RETURN_IF_ERROR(ValidateName("study name", body.study_name()));
  } else {
    KL_RETURN_IF_ERROR(Require(body.generation() >= 1 && body.generation() <= kMaxGeneration, kCode,
                               "generation {} is outside [1, {}]", body.generation(),
                               kMaxGeneration));
    KL_RETURN_IF_ERROR(
        RequireValid(message.stored.body().size() <=
                         (body.has_history_entry() ? kMaxHistoryEntryBytes : kMaxKeyMessageBytes),
                     message, "is too large"));
  }
  return message;
}

Message Message::Create(v1::StudyMessage body, const SigningKey* key) {
  Message message{.body = std::move(body)};
  message.stored.set_format_version(kStudyFormatVersion);
  message.stored.set_body(message.body.SerializeAsString());
  message.digest = ComputeDigest(message.stored.body());
  if (key != nullptr)
    message.stored.set_signature(key->SignMessage(GetSignedBytes(message.digest)));
  return message;
}

std::string Message::GetPath() const {
  const uint32_t sender = body.sender_index();
  const std::string round = GetRoundPrefix(body.study_name(), body.round());
  switch (body.content_case()) {
    case Body::kHolderList:
      return GetHolderListPath(body.generation());
    case Body::kDeal:
      return fmt::format("{}{:04}/deal-{:02}", kKeyRoot, body.generation(), sender);
    case Body::kConfirmation:
      return fmt::format("{}{:04}/confirmation-{:02}", kKeyRoot, body.generation(), sender);
    case Body::kHistoryEntry:
      return fmt::format("{}{:04}-{:02}-{:05}", kHistoryRoot, body.generation(), sender,
                         body.sequence());
    case Body::kDefinition:
      return GetDefinitionPath(body.study_name());
    case Body::kContribution:
      return fmt::format("{}contribution-{:03}", round, sender);
    case Body::kClosure:
      return round + "closure";
    case Body::kApproval:
      return fmt::format("{}approval-{:02}-{:02}", round, sender, body.sequence());
    case Body::kRefusal:
      return fmt::format("{}refusal-{:02}-{}", round, sender, static_cast<int>(body.refusal()));
    case Body::kShare:
      return fmt::format("{}share-{:02}", round, body.share().subkey_index());
    case Body::CONTENT_NOT_SET:
      break;
  }
  return "";
}

std::string GetFingerprint(const v1::MemberIdentity& identity) {
  return EncodeHex(
      ComputeDigest("keylease member 1" + identity.signing_key() + identity.exchange_key()));
}

absl::StatusOr<Committee> Committee::Parse(Message holder_list) {
  constexpr ErrorCode kCode = ErrorCode::kInvalidArgument;
  Committee committee(std::move(holder_list));
  const size_t holder_count = committee.GetHolderCount();
  const size_t threshold = committee.GetList().threshold();
  KL_RETURN_IF_ERROR(ValidateIdentities("holders", committee.GetList().holders()));
  KL_RETURN_IF_ERROR(Require(threshold >= 2, kCode,
                             "threshold is {}, but must be at least 2, because that many holders "
                             "together can read every contribution",
                             threshold));
  // With fewer, the approvers of some subkey could all be dishonest, and alter its share.
  KL_RETURN_IF_ERROR(Require(holder_count >= 2 * threshold - 1, kCode,
                             "threshold {} needs at least {} holders, but there are {}", threshold,
                             2 * threshold - 1, holder_count));
  KL_RETURN_IF_ERROR(Require(holder_count <= kMaxHolderCount, ErrorCode::kLimitExceeded,
                             "there are {} holders, above the limit of {}", holder_count,
                             kMaxHolderCount));
  for (uint32_t mask = 0; mask < 1U << holder_count; ++mask) {
    if (static_cast<size_t>(std::popcount(mask)) != holder_count - threshold + 1) continue;
    std::vector<uint32_t>& holders = committee.subkey_holders_.emplace_back();
    for (uint32_t index = 0; index < holder_count; ++index) {
      if ((mask >> index & 1) != 0) holders.push_back(index);
    }
  }
  KL_RETURN_IF_ERROR(
      Require(committee.subkey_holders_.size() <= kMaxSubkeyCount, ErrorCode::kLimitExceeded,
              "threshold {} of {} holders needs {} subkeys, above the limit of {}", threshold,
              holder_count, committee.subkey_holders_.size(), kMaxSubkeyCount));
  return committee;
}

size_t Committee::GetQuorum() const {
  const size_t threshold = GetList().threshold();
  return std::max((GetHolderCount() + threshold + 1) / 2, 2 * threshold - 1);
}

std::vector<uint32_t> Committee::ListDealtSubkeys(uint32_t holder_index) const {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < subkey_holders_.size(); ++index) {
    if (subkey_holders_[index].front() == holder_index) indexes.push_back(index);
  }
  return indexes;
}

absl::Status Committee::VerifyMessage(const Message& message) const {
  const Body& body = message.body;
  KL_RETURN_IF_ERROR(RequireValid(
      (body.has_deal() || body.has_confirmation() || body.has_history_entry()) &&
          body.generation() == GetGeneration() && body.context_digest() == message_.digest,
      message, "belongs to another holder list"));
  KL_RETURN_IF_ERROR(VerifySender(message, GetList().holders()));
  KL_RETURN_IF_ERROR(
      RequireValid(body.sequence() < kMaxHistorySequence, message, "has too high a sequence"));
  if (!body.has_deal()) return absl::OkStatus();
  const auto is_complete = [&](const v1::SubkeyDeal::Subkey& subkey) {
    return std::cmp_equal(subkey.seeds_size(), subkey_holders_.front().size());
  };
  return RequireValid(
      std::cmp_equal(body.deal().subkeys_size(), ListDealtSubkeys(body.sender_index()).size()) &&
          std::ranges::all_of(body.deal().subkeys(), is_complete) &&
          body.deal().log_id().size() == kLogIdSize,
      message, "is malformed");
}

std::string ComputeGenerationDigest(const Committee& committee, std::span<const Message> deals) {
  std::string digests = committee.GetMessage().digest;
  for (const Message& deal : deals) digests += deal.digest;
  return ComputeDigest(digests);
}

absl::StatusOr<Study> Study::Parse(Message definition) {
  constexpr ErrorCode kCode = ErrorCode::kInvalidArgument;
  std::vector<Message> key_messages;
  for (const v1::SignedStudyMessage& stored : definition.body.definition().key_messages()) {
    KL_ASSIGN_OR_RETURN(key_messages.emplace_back(), Message::Parse(stored));
  }
  KL_RETURN_IF_ERROR(RequireValid(!key_messages.empty(), definition, "has no generation"));
  KL_ASSIGN_OR_RETURN(Committee committee, Committee::Parse(key_messages.front()));
  const size_t holder_count = committee.GetHolderCount();
  KL_RETURN_IF_ERROR(RequireValid(key_messages.size() == 1 + 2 * holder_count, definition,
                                  "has an incomplete generation"));
  const auto deals = std::span(key_messages).subspan(1, holder_count);
  const std::string generation_digest = ComputeGenerationDigest(committee, deals);
  std::vector<std::string> exchange_keys(committee.GetSubkeyHolders().size());
  for (uint32_t index = 0; index < holder_count; ++index) {
    const Message& deal = deals[index];
    const Message& confirmation = key_messages[1 + holder_count + index];
    KL_RETURN_IF_ERROR(committee.VerifyMessage(deal));
    KL_RETURN_IF_ERROR(committee.VerifyMessage(confirmation));
    KL_RETURN_IF_ERROR(RequireValid(deal.body.has_deal() && deal.body.sender_index() == index &&
                                        confirmation.body.sender_index() == index &&
                                        confirmation.body.confirmation() == generation_digest,
                                    definition,
                                    "has a generation that a holder has not confirmed"));
    auto subkey = deal.body.deal().subkeys().begin();
    for (const uint32_t subkey_index : committee.ListDealtSubkeys(index)) {
      exchange_keys[subkey_index] = (subkey++)->exchange_key();
    }
  }
  Study study(std::move(definition), std::move(committee));
  study.deals_.assign(deals.begin(), deals.end());
  study.subkey_exchange_keys_ = std::move(exchange_keys);

  const v1::StudyDefinition& fields = study.GetDefinition();
  const size_t member_count = fields.members().size();
  const size_t recipient_count = fields.recipients().size();
  KL_RETURN_IF_ERROR(Require(std::max(member_count, recipient_count) <= kMaxMemberCount,
                             ErrorCode::kLimitExceeded,
                             "the study has {} members and {} recipients, above the limit of {}",
                             member_count, recipient_count, kMaxMemberCount));
  KL_RETURN_IF_ERROR(ValidateIdentities("members", fields.members()));
  KL_RETURN_IF_ERROR(ValidateIdentities("recipients", fields.recipients()));
  KL_RETURN_IF_ERROR(Require(recipient_count > 0, kCode, "recipients is empty"));
  KL_RETURN_IF_ERROR(Require(
      fields.min_members() >= kMinMemberCount && fields.min_members() <= member_count, kCode,
      "min_members is {}, but must be at least {} and at most the study's {} members",
      fields.min_members(), kMinMemberCount, member_count));
  KL_RETURN_IF_ERROR(Require(fields.max_rounds() >= 1 && fields.max_rounds() <= kMaxRoundCount,
                             kCode, "max_rounds {} is outside [1, {}]", fields.max_rounds(),
                             kMaxRoundCount));
  KL_RETURN_IF_ERROR(Require(fields.word_count() <= kMaxWordCount, ErrorCode::kLimitExceeded,
                             "a contribution would have {} bytes, above the limit of {}",
                             fields.word_count() * kWordSize, kMaxWordCount * kWordSize));
  return study;
}

uint64_t Study::GetReservedBytes() const {
  const v1::StudyDefinition& fields = GetDefinition();
  const uint64_t payload_count = fields.members().size() + subkey_exchange_keys_.size();
  const uint64_t message_count =
      payload_count + 1 +
      committee_.GetHolderCount() * (kMaxApprovalCount + v1::RefusalReason_ARRAYSIZE);
  return message_.stored.body().size() +
         fields.max_rounds() *
             (payload_count * GetPayloadSize() + message_count * GetMaxRoundMessageBytes(fields));
}

absl::Status Study::VerifyMessage(const Message& message) const {
  const Body& body = message.body;
  const v1::StudyDefinition& fields = GetDefinition();
  KL_RETURN_IF_ERROR(RequireValid(body.content_case() > Body::kDefinition &&
                                      body.study_name() == GetName() &&
                                      body.context_digest() == GetDigest(),
                                  message, "belongs to another study"));
  KL_RETURN_IF_ERROR(RequireValid(body.round() >= 1 && body.round() <= fields.max_rounds(), message,
                                  "has a round outside [1, max_rounds]"));
  KL_RETURN_IF_ERROR(RequireValid(message.stored.body().size() <= GetMaxRoundMessageBytes(fields),
                                  message, "is too large"));
  if (!body.has_closure() || body.has_sender_index()) {
    KL_RETURN_IF_ERROR(VerifySender(
        message, body.has_contribution() ? fields.members() : committee_.GetList().holders()));
  }
  return AddContext(VerifyContent(body), "the message " + message.GetPath());
}

absl::Status Study::VerifyContent(const Body& body) const {
  const auto& subkey_holders = committee_.GetSubkeyHolders();
  bool is_valid = false;
  switch (body.content_case()) {
    case Body::kContribution:
      is_valid =
          std::cmp_equal(body.contribution().encapsulated_keys_size(), subkey_holders.size());
      break;
    case Body::kClosure:
      return VerifyContributorSet(body.closure());
    case Body::kApproval:
      KL_RETURN_IF_ERROR(VerifyContributorSet(body.approval().contributors()));
      is_valid = std::cmp_equal(body.approval().share_digests_size(), subkey_holders.size()) &&
                 body.sequence() < kMaxApprovalCount;
      break;
    case Body::kRefusal:
      is_valid = v1::RefusalReason_IsValid(body.refusal());
      break;
    case Body::kShare:
      is_valid = body.share().subkey_index() < subkey_holders.size() &&
                 std::ranges::binary_search(subkey_holders[body.share().subkey_index()],
                                            body.sender_index()) &&
                 body.share().payload_keys_size() == GetDefinition().recipients_size();
      break;
    default:
      break;
  }
  return Require(is_valid, ErrorCode::kVerificationFailed, "its content does not fit the study");
}

absl::Status Study::VerifyContributorSet(const v1::ContributorSet& set) const {
  const v1::StudyDefinition& fields = GetDefinition();
  int64_t previous_index = -1;
  for (const v1::ContributorSet::Entry& entry : set.entries()) {
    const int64_t index = entry.member_index();
    KL_RETURN_IF_ERROR(Require(index > previous_index && index < fields.members_size(),
                               ErrorCode::kVerificationFailed,
                               "member_index {} is repeated, out of order or not listed", index));
    previous_index = index;
  }
  return Require(std::cmp_greater_equal(set.entries_size(), fields.min_members()),
                 ErrorCode::kFailedPrecondition,
                 "only {} members have contributed, and min_members is {}", set.entries_size(),
                 fields.min_members());
}

absl::Status VerifyExchangeKeys(const Body& body) {
  std::set<std::string_view> keys(body.contribution().encapsulated_keys().begin(),
                                  body.contribution().encapsulated_keys().end());
  for (const Identities* identities :
       {&body.holder_list().holders(), &body.definition().recipients()}) {
    for (const v1::MemberIdentity& identity : *identities) keys.insert(identity.exchange_key());
  }
  for (const auto& subkey : body.deal().subkeys()) keys.insert(subkey.exchange_key());
  return Require(std::ranges::all_of(keys, IsValidExchangeKey), ErrorCode::kVerificationFailed,
                 "the study message has an invalid X25519 key");
}

}  // namespace keylease::studies
