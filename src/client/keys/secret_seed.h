// The stored form of a secret key.
#pragma once

#include <openssl/crypto.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace keylease::client {

// 256 random bits from which SecretKey derives an independent secret for each parameter set.
struct SecretSeed {
  static SecretSeed Generate();
  ~SecretSeed() { OPENSSL_cleanse(bytes.data(), bytes.size()); }

  // Returns the HMAC-SHA-256 of `message`, which must start with a text that is unique to its use.
  std::string ComputeHmac(std::string_view message) const;

  // Public, and independent of `bytes`.
  std::string secret_key_id;
  std::array<uint8_t, 32> bytes{};
};

}  // namespace keylease::client
