// Ed25519 signatures and X25519 key agreement, on raw keys.
#pragma once

#include <openssl/types.h>

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace keylease {

// Of every private and public key.
inline constexpr size_t kCurveKeySize = 32;
inline constexpr size_t kEd25519SignatureSize = 64;

// Thread-safe.
class SigningKey {
 public:
  explicit SigningKey(std::string_view private_key);
  std::string GetPublicKey() const;
  // Equal messages get equal signatures.
  std::string SignMessage(std::string_view message) const;

 private:
  std::shared_ptr<EVP_PKEY> key_;
};

bool VerifySignature(std::string_view public_key, std::string_view message,
                     std::string_view signature);

// Thread-safe.
class ExchangeKey {
 public:
  explicit ExchangeKey(std::string_view private_key);
  std::string GetPublicKey() const;
  // Returns nothing unless IsValidExchangeKey(public_key).
  std::optional<std::string> ComputeSharedSecret(std::string_view public_key) const;

 private:
  std::shared_ptr<EVP_PKEY> key_;
};

// False for a key of another size, and for a point of small order, whose shared secret is zero.
bool IsValidExchangeKey(std::string_view public_key);

}  // namespace keylease
