// The cryptography of a study: subkeys, masked contributions, shares and their removal.
#pragma once

#include <map>
#include <span>
#include <string>

#include "client/studies/member.h"
#include "client/studies/words.h"

namespace keylease::studies {

struct MessageWithPayload {
  Message message;
  std::string payload;
};

// These two return a body that has only the common fields.
v1::StudyMessage StartKeyMessage(const Committee& committee, uint32_t holder_index);
v1::StudyMessage StartRoundMessage(const Study& study, uint32_t round,
                                   std::optional<uint32_t> sender_index);

// Deterministic, so a repetition gives the same message.
absl::StatusOr<Message> DealSubkeys(const Committee& committee, const MemberKeys& keys,
                                    uint32_t holder_index, const std::string& log_id);

// Returns the holder's seeds by subkey index. Verifies each against its public key.
absl::StatusOr<std::map<uint32_t, client::SecretSeed>> OpenSubkeys(const Committee& committee,
                                                                   std::span<const Message> deals,
                                                                   const MemberKeys& keys,
                                                                   uint32_t holder_index);

// The masks follow from all arguments. So other values never reuse a mask, and a member that has
// lost its saved contribution repeats the one that holders may have approved. `records_hmac` keeps
// a later owner of `keys` from confirming a guess of `values` without the records.
absl::StatusOr<MessageWithPayload> MaskContribution(const Study& study, uint32_t round,
                                                    const MemberKeys& keys, uint32_t member_index,
                                                    Words values,
                                                    const std::string& records_hmac = "");

std::string ComputeSetDigest(const Study& study, uint32_t round, const v1::ContributorSet& set);

struct ComputedShare {
  v1::Share share;
  std::string payload;
};

// A function of its arguments alone, so every holder and every repetition gives the same bytes.
// `contributions` are those of the set with `set_digest`.
absl::StatusOr<ComputedShare> ComputeShare(const Study& study, uint32_t subkey_index,
                                           const client::SecretSeed& seed,
                                           const std::string& set_digest,
                                           std::span<const Message* const> contributions);
std::string ComputeShareDigest(const v1::Share& share);

// Subtracts a round's shares from the sum of its contributions. Fails with VERIFICATION_FAILED.
class TotalsOpener {
 public:
  // `study` and `keys` must outlive it.
  TotalsOpener(const Study& study, uint32_t round, std::string set_digest, const MemberKeys& keys,
               uint32_t recipient_index);

  // `message` is a contribution or a share.
  absl::Status AddPayload(const Message& message, std::string_view payload);
  absl::StatusOr<Words> Finish() &&;

 private:
  const Study& study_;
  const uint32_t round_;
  const std::string set_digest_;
  const MemberKeys& keys_;
  const uint32_t recipient_index_;
  Words sum_;
};

}  // namespace keylease::studies
