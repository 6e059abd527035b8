#include "client/studies/delivery.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "client/studies/hpke.h"

namespace keylease::studies {
namespace {

constexpr char kInfo[] = "keylease delivery 1";

std::string GetSignedBytes(const v1::MemberIdentity& recipient, std::string_view content) {
  return kInfo + GetFingerprint(recipient) + ComputeDigest(content);
}

}  // namespace

absl::StatusOr<std::string> SealDelivery(const MemberKeys& sender,
                                         const v1::MemberIdentity& recipient,
                                         const v1::Delivery::Content& content) {
  std::string plaintext = content.SerializeAsString();
  plaintext.insert(0, sender.signing_key.SignMessage(GetSignedBytes(recipient, plaintext)));
  v1::Delivery delivery;
  delivery.set_format_version(kStudyFormatVersion);
  KL_ASSIGN_OR_RETURN(
      *delivery.mutable_content(),
      SealBytes(recipient.exchange_key(), kInfo, GenerateRandomBytes(kCurveKeySize), plaintext));
  return delivery.SerializeAsString();
}

absl::StatusOr<v1::Delivery::Content> OpenDelivery(const MemberKeys& recipient,
                                                   const v1::MemberIdentity& sender,
                                                   std::string_view file_content) {
  KL_ASSIGN_OR_RETURN(const auto delivery,
                      ParseVersioned<v1::Delivery, kStudyFormatVersion>("delivery", file_content));
  const v1::MemberIdentity own = recipient.MakeIdentity("");
  const absl::StatusOr<std::string> plaintext =
      OpenBytes(recipient.exchange_key, kInfo, delivery.content());
  if (!plaintext.ok() || plaintext->size() < kEd25519SignatureSize) {
    return MakeError(ErrorCode::kVerificationFailed,
                     fmt::format("the delivery is corrupt, or for another recipient than this "
                                 "home, whose fingerprint is {}",
                                 GetFingerprint(own)));
  }
  const std::string_view bytes = std::string_view(*plaintext).substr(kEd25519SignatureSize);
  v1::Delivery::Content content;
  if (!VerifySignature(sender.signing_key(), GetSignedBytes(own, bytes),
                       plaintext->substr(0, kEd25519SignatureSize)) ||
      !content.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return MakeError(
        ErrorCode::kVerificationFailed,
        fmt::format("{} has not signed the delivery for this recipient", sender.name()));
  }
  return content;
}

}  // namespace keylease::studies
