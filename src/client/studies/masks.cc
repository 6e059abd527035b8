#include "client/studies/masks.h"

#include <fmt/format.h>

#include <array>

#include "base/digest.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/keys/pseudorandom_stream.h"
#include "client/little_endian.h"
#include "client/studies/hpke.h"

namespace keylease::studies {
namespace {

using client::SecretSeed;

// Calls `visit(index, word)` for the first `word_count` words of the key's stream.
template <typename Visitor>
void VisitStream(std::string_view key, size_t word_count, const Visitor& visit) {
  client::PseudorandomStream stream(std::as_bytes(std::span(key)), "keylease study stream 1");
  constexpr size_t kBlockWordCount = 1024;
  std::array<uint64_t, 2 * kBlockWordCount> block;
  for (size_t offset = 0; offset < word_count; offset += kBlockWordCount) {
    const size_t count = std::min(kBlockWordCount, word_count - offset);
    stream.FillWords(std::span(block).first(2 * count));
    for (size_t index = 0; index < count; ++index) {
      visit(offset + index, Word{block[2 * index + 1]} << 64 | block[2 * index]);
    }
  }
}

void AddStream(std::string_view key, Words& words) {
  VisitStream(key, words.size(), [&](size_t index, Word word) { words[index] += word; });
}

// Linear, so the members' checksums add up to that of the totals. It is public, and only detects
// faults. An odd weight keeps every single flipped bit.
Word ComputeChecksum(const Study& study, uint32_t round, const Words& values) {
  Word sum = 0;
  VisitStream(fmt::format("{}{}", study.GetDigest(), round), values.size(),
              [&](size_t index, Word weight) { sum += (weight | 1) * values[index]; });
  return sum;
}

std::string SerializeWords(const Words& words) {
  return {reinterpret_cast<const char*>(words.data()), words.size() * sizeof(Word)};
}

std::string GetSeedInfo(const Committee& committee, uint32_t subkey_index) {
  return fmt::format("keylease subkey seed 1 {} {}", committee.GetMessage().digest, subkey_index);
}

std::string GetMaskInfo(const v1::StudyMessage& contribution, uint32_t subkey_index) {
  return fmt::format("keylease mask 1 {} {} {} {}", contribution.context_digest(),
                     contribution.round(), contribution.sender_index(), subkey_index);
}

std::string GetPayloadKeyInfo(const std::string& set_digest, uint32_t subkey_index) {
  return fmt::format("keylease share key 1 {} {}", set_digest, subkey_index);
}

// Requires 32 bytes.
SecretSeed MakeSeed(std::string_view bytes) {
  SecretSeed seed;
  std::ranges::copy(bytes, seed.bytes.begin());
  return seed;
}

ExchangeKey DeriveSubkey(const SecretSeed& seed) {
  return DeriveExchangeKey(seed.ComputeHmac("keylease subkey 1"));
}

// Its ephemeral key depends on `seed`, which must also determine `plaintext`.
absl::StatusOr<v1::SealedBytes> SealDeterministically(const v1::MemberIdentity& recipient,
                                                      const std::string& info,
                                                      const SecretSeed& seed,
                                                      std::string_view plaintext) {
  return SealBytes(recipient.exchange_key(), info,
                   seed.ComputeHmac("keylease ephemeral key 1" + recipient.exchange_key() + info),
                   plaintext);
}

}  // namespace

v1::StudyMessage StartKeyMessage(const Committee& committee, uint32_t holder_index) {
  v1::StudyMessage body;
  body.set_generation(committee.GetGeneration());
  body.set_context_digest(committee.GetMessage().digest);
  body.set_sender_index(holder_index);
  return body;
}

v1::StudyMessage StartRoundMessage(const Study& study, uint32_t round,
                                   std::optional<uint32_t> sender_index) {
  v1::StudyMessage body;
  body.set_study_name(study.GetName());
  body.set_round(round);
  body.set_context_digest(study.GetDigest());
  if (sender_index) body.set_sender_index(*sender_index);
  return body;
}

absl::StatusOr<Message> DealSubkeys(const Committee& committee, const MemberKeys& keys,
                                    uint32_t holder_index, const std::string& log_id) {
  v1::StudyMessage body = StartKeyMessage(committee, holder_index);
  body.mutable_deal()->set_log_id(log_id);
  for (const uint32_t subkey_index : committee.ListDealtSubkeys(holder_index)) {
    const std::string info = GetSeedInfo(committee, subkey_index);
    const std::string bytes = keys.seed.ComputeHmac(info + log_id);
    const SecretSeed seed = MakeSeed(bytes);
    v1::SubkeyDeal::Subkey& subkey = *body.mutable_deal()->add_subkeys();
    subkey.set_exchange_key(DeriveSubkey(seed).GetPublicKey());
    for (const uint32_t index : committee.GetSubkeyHolders()[subkey_index]) {
      KL_ASSIGN_OR_RETURN(*subkey.add_seeds(),
                          SealDeterministically(committee.GetHolder(index), info, seed, bytes));
    }
  }
  return Message::Create(std::move(body), &keys.signing_key);
}

absl::StatusOr<std::map<uint32_t, SecretSeed>> OpenSubkeys(const Committee& committee,
                                                           std::span<const Message> deals,
                                                           const MemberKeys& keys,
                                                           uint32_t holder_index) {
  std::map<uint32_t, SecretSeed> seeds;
  for (uint32_t dealer_index = 0; dealer_index < deals.size(); ++dealer_index) {
    auto next_subkey = deals[dealer_index].body.deal().subkeys().begin();
    for (const uint32_t subkey_index : committee.ListDealtSubkeys(dealer_index)) {
      const v1::SubkeyDeal::Subkey& subkey = *next_subkey++;
      const std::vector<uint32_t>& holders = committee.GetSubkeyHolders()[subkey_index];
      const auto holder = std::ranges::find(holders, holder_index);
      if (holder == holders.end()) continue;
      const absl::StatusOr<std::string> bytes =
          OpenBytes(keys.exchange_key, GetSeedInfo(committee, subkey_index),
                    subkey.seeds(static_cast<int>(holder - holders.begin())));
      if (!bytes.ok() || bytes->size() != sizeof(SecretSeed::bytes) ||
          DeriveSubkey(MakeSeed(*bytes)).GetPublicKey() != subkey.exchange_key()) {
        return MakeError(ErrorCode::kVerificationFailed,
                         fmt::format("holder {} has dealt an invalid seed for subkey {}",
                                     committee.GetHolder(dealer_index).name(), subkey_index));
      }
      seeds.emplace(subkey_index, MakeSeed(*bytes));
    }
  }
  return seeds;
}

absl::StatusOr<MessageWithPayload> MaskContribution(const Study& study, uint32_t round,
                                                    const MemberKeys& keys, uint32_t member_index,
                                                    Words values, const std::string& records_hmac) {
  values.push_back(ComputeChecksum(study, round, values));
  const std::string seed_context =
      "keylease mask seed 1" + ComputeDigest(SerializeWords(values)) + ComputeDigest(records_hmac);
  v1::StudyMessage body = StartRoundMessage(study, round, member_index);
  const std::vector<std::string>& subkeys = study.GetSubkeyExchangeKeys();
  for (uint32_t index = 0; index < subkeys.size(); ++index) {
    const std::string info = GetMaskInfo(body, index);
    KL_ASSIGN_OR_RETURN(
        const HpkeContext context,
        HpkeContext::SetUpSender(subkeys[index], info, keys.seed.ComputeHmac(seed_context + info)));
    body.mutable_contribution()->add_encapsulated_keys(context.GetEncapsulatedKey());
    AddStream(context.ExportSecret(""), values);
  }
  std::string payload = SerializeWords(values);
  body.mutable_contribution()->set_payload_digest(ComputeDigest(payload));
  return MessageWithPayload{Message::Create(std::move(body), &keys.signing_key),
                            std::move(payload)};
}

std::string ComputeSetDigest(const Study& study, uint32_t round, const v1::ContributorSet& set) {
  std::string bytes = "keylease contributor set 1" + study.GetDigest();
  client::AppendField(bytes, round);
  for (const v1::ContributorSet::Entry& entry : set.entries()) {
    client::AppendField(bytes, entry.member_index());
    bytes += ComputeDigest(entry.digest());
  }
  return ComputeDigest(bytes);
}

absl::StatusOr<ComputedShare> ComputeShare(const Study& study, uint32_t subkey_index,
                                           const SecretSeed& seed, const std::string& set_digest,
                                           std::span<const Message* const> contributions) {
  const ExchangeKey subkey = DeriveSubkey(seed);
  Words sum(study.GetPayloadSize() / kWordSize);
  for (const Message* contribution : contributions) {
    const v1::StudyMessage& body = contribution->body;
    const absl::StatusOr<HpkeContext> context = HpkeContext::SetUpRecipient(
        subkey, GetMaskInfo(body, subkey_index),
        body.contribution().encapsulated_keys(static_cast<int>(subkey_index)));
    KL_RETURN_IF_ERROR(AddContext(context.status(), contribution->GetPath()));
    AddStream(context->ExportSecret(""), sum);
  }
  const std::string info = GetPayloadKeyInfo(set_digest, subkey_index);
  const std::string payload_key = seed.ComputeHmac(info);
  AddStream(payload_key, sum);
  ComputedShare result{.payload = SerializeWords(sum)};
  result.share.set_subkey_index(subkey_index);
  result.share.set_payload_digest(ComputeDigest(result.payload));
  for (const v1::MemberIdentity& recipient : study.GetDefinition().recipients()) {
    KL_ASSIGN_OR_RETURN(*result.share.add_payload_keys(),
                        SealDeterministically(recipient, info, seed, payload_key));
  }
  return result;
}

std::string ComputeShareDigest(const v1::Share& share) {
  std::string digests = ComputeDigest(share.payload_digest());
  for (const v1::SealedBytes& key : share.payload_keys()) {
    digests += ComputeDigest(key.encapsulated_key()) + ComputeDigest(key.ciphertext());
  }
  return ComputeDigest(digests);
}

TotalsOpener::TotalsOpener(const Study& study, uint32_t round, std::string set_digest,
                           const MemberKeys& keys, uint32_t recipient_index)
    : study_(study),
      round_(round),
      set_digest_(std::move(set_digest)),
      keys_(keys),
      recipient_index_(recipient_index),
      sum_(study.GetPayloadSize() / kWordSize) {}

absl::Status TotalsOpener::AddPayload(const Message& message, std::string_view payload) {
  const bool is_share = message.body.has_share();
  const v1::Share& share = message.body.share();
  if (payload.size() != study_.GetPayloadSize() ||
      ComputeDigest(payload) !=
          (is_share ? share.payload_digest() : message.body.contribution().payload_digest())) {
    return MakeError(ErrorCode::kVerificationFailed,
                     fmt::format("the payload does not match the message {}", message.GetPath()));
  }
  for (size_t index = 0; index < sum_.size(); ++index) {
    const auto word = client::LoadField<Word>(payload, index * kWordSize);
    sum_[index] += is_share ? -word : word;
  }
  if (!is_share) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(
      const std::string payload_key,
      OpenBytes(keys_.exchange_key, GetPayloadKeyInfo(set_digest_, share.subkey_index()),
                share.payload_keys(static_cast<int>(recipient_index_))));
  AddStream(payload_key, sum_);
  return absl::OkStatus();
}

absl::StatusOr<Words> TotalsOpener::Finish() && {
  const Word checksum = sum_.back();
  sum_.pop_back();
  if (checksum == ComputeChecksum(study_, round_, sum_)) return std::move(sum_);
  return MakeError(ErrorCode::kVerificationFailed,
                   fmt::format("the totals of round {} of study {} do not match their checksum",
                               round_, study_.GetName()));
}

}  // namespace keylease::studies
