// The form, paths and signatures of a consortium's messages, for gateways and clients alike.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/curve25519.h"
#include "keylease/v1/study.pb.h"

namespace keylease::studies {

// Of messages, identities, saved contributions and deliveries.
inline constexpr uint32_t kStudyFormatVersion = 1;

inline constexpr size_t kMaxMemberCount = 512;
inline constexpr uint32_t kMinMemberCount = 3;
inline constexpr size_t kMaxSubkeyCount = 64;
inline constexpr uint32_t kMaxRoundCount = 50;
inline constexpr size_t kWordSize = 16;
inline constexpr uint32_t kMaxWordCount = 4'000'000;
inline constexpr size_t kLogIdSize = 16;
// Bounds the payloads of one ReadStudyPayloads call.
inline constexpr size_t kMaxPayloadBytes = (kMaxWordCount + 1) * kWordSize;

// A message's path is one of
//   keys/GENERATION/holders, deal-HOLDER or confirmation-HOLDER
//   history/GENERATION-HOLDER-SEQUENCE
//   definitions/STUDY/definition
//   rounds/STUDY/ROUND/contribution-MEMBER, closure, approval-HOLDER-SEQUENCE,
//   refusal-HOLDER-REASON
//     or share-SUBKEY
inline constexpr char kKeyRoot[] = "keys/";
inline constexpr char kHistoryRoot[] = "history/";
inline constexpr char kDefinitionRoot[] = "definitions/";
std::string GetHolderListPath(uint32_t generation);
std::string GetDefinitionPath(std::string_view study_name);
// Without a round, the prefix of all of the study's rounds.
std::string GetRoundPrefix(std::string_view study_name, uint32_t round = 0);

// The names of the objects that hold the message at `path` and its payload.
std::string GetMessageObjectName(std::string_view tenant, std::string_view path);
std::string GetPayloadObjectName(std::string_view tenant, std::string_view path);

// A parsed message. Its signature has not been verified unless a Generation or a Study did.
struct Message {
  // Fails with INVALID_ARGUMENT.
  static absl::StatusOr<Message> Parse(v1::SignedStudyMessage stored);
  // `key` is null for the aggregator.
  static Message Create(v1::StudyMessage body, const SigningKey* key);

  std::string GetPath() const;

  v1::SignedStudyMessage stored;
  v1::StudyMessage body;
  // Of `stored.body`.
  std::string digest;
};

std::string GetFingerprint(const v1::MemberIdentity& identity);

// The holders of one generation, before or after their deals.
class Committee {
 public:
  static absl::StatusOr<Committee> Parse(Message holder_list);

  const Message& GetMessage() const { return message_; }
  uint32_t GetGeneration() const { return message_.body.generation(); }
  const v1::HolderList& GetList() const { return message_.body.holder_list(); }
  size_t GetHolderCount() const { return GetList().holders_size(); }
  const v1::MemberIdentity& GetHolder(size_t index) const { return GetList().holders()[index]; }
  // The approvals that release a round.
  size_t GetQuorum() const;
  // By subkey, the indexes of its holders in ascending order.
  const std::vector<std::vector<uint32_t>>& GetSubkeyHolders() const { return subkey_holders_; }
  // The subkeys of which the holder is the first.
  std::vector<uint32_t> ListDealtSubkeys(uint32_t holder_index) const;

  // Verifies a deal, a confirmation or a history entry. Fails with VERIFICATION_FAILED.
  absl::Status VerifyMessage(const Message& message) const;

 private:
  explicit Committee(Message message) : message_(std::move(message)) {}

  Message message_;
  std::vector<std::vector<uint32_t>> subkey_holders_;
};

// What each holder confirms. `deals` are in the order of their holders.
std::string ComputeGenerationDigest(const Committee& committee, std::span<const Message> deals);

// A study's definition, with a generation that all of its holders have confirmed.
class Study {
 public:
  // Fails with INVALID_ARGUMENT or VERIFICATION_FAILED.
  static absl::StatusOr<Study> Parse(Message definition);

  const Message& GetMessage() const { return message_; }
  const std::string& GetName() const { return message_.body.study_name(); }
  const std::string& GetDigest() const { return message_.digest; }
  const v1::StudyDefinition& GetDefinition() const { return message_.body.definition(); }
  const Committee& GetCommittee() const { return committee_; }
  // By holder.
  const std::vector<Message>& GetDeals() const { return deals_; }
  const std::vector<std::string>& GetSubkeyExchangeKeys() const { return subkey_exchange_keys_; }
  size_t GetPayloadSize() const { return (GetDefinition().word_count() + 1) * kWordSize; }
  // An upper bound for all of the study's objects.
  uint64_t GetReservedBytes() const;

  // Verifies a message of one of the rounds. Fails with VERIFICATION_FAILED.
  absl::Status VerifyMessage(const Message& message) const;
  absl::Status VerifyContributorSet(const v1::ContributorSet& set) const;

 private:
  Study(Message message, Committee committee)
      : message_(std::move(message)), committee_(std::move(committee)) {}

  absl::Status VerifyContent(const v1::StudyMessage& body) const;

  Message message_;
  Committee committee_;
  std::vector<Message> deals_;
  std::vector<std::string> subkey_exchange_keys_;
};

// Fails unless HPKE accepts every X25519 key that the message introduces. It is slow, and only
// protects progress, so clients leave it to the gateway.
absl::Status VerifyExchangeKeys(const v1::StudyMessage& body);

}  // namespace keylease::studies
