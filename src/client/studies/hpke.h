// HPKE (RFC 9180) in base mode, with DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and ChaCha20-Poly1305.
#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/curve25519.h"
#include "keylease/v1/study.pb.h"

namespace keylease::studies {

// The RFC's DeriveKeyPair. `seed` must have 32 bytes of entropy.
ExchangeKey DeriveExchangeKey(std::string_view seed);

// The context of one encapsulation. An invalid key or ciphertext gives VERIFICATION_FAILED.
class HpkeContext {
 public:
  // `ephemeral_seed` gives the ephemeral key. It may repeat only with the same plaintext.
  static absl::StatusOr<HpkeContext> SetUpSender(std::string_view recipient_key,
                                                 std::string_view info,
                                                 std::string_view ephemeral_seed);
  static absl::StatusOr<HpkeContext> SetUpRecipient(const ExchangeKey& key, std::string_view info,
                                                    std::string_view encapsulated_key);

  const std::string& GetEncapsulatedKey() const { return encapsulated_key_; }
  // These two have the sequence number 0, so a context seals one plaintext, of less than 2 GiB.
  std::string SealPlaintext(std::string_view associated_data, std::string_view plaintext) const;
  absl::StatusOr<std::string> OpenCiphertext(std::string_view associated_data,
                                             std::string_view ciphertext) const;
  // Returns 32 bytes.
  std::string ExportSecret(std::string_view exporter_context) const;

 private:
  HpkeContext(std::string_view shared_point, std::string encapsulated_key,
              std::string_view recipient_key, std::string_view info);

  std::string encapsulated_key_;
  std::string secret_;
  std::string schedule_context_;
};

// The single-shot calls, without associated data.
absl::StatusOr<v1::SealedBytes> SealBytes(std::string_view recipient_key, std::string_view info,
                                          std::string_view ephemeral_seed,
                                          std::string_view plaintext);
absl::StatusOr<std::string> OpenBytes(const ExchangeKey& key, std::string_view info,
                                      const v1::SealedBytes& sealed);

}  // namespace keylease::studies
