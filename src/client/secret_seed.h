// The stored form of a secret key.
#pragma once

#include <openssl/crypto.h>

#include <array>
#include <cstdint>
#include <string>

namespace keylease::client {

// 256 random bits from which SecretKey derives an independent secret for each parameter set.
struct SecretSeed {
  static SecretSeed Generate();
  ~SecretSeed() { OPENSSL_cleanse(bytes.data(), bytes.size()); }

  // Public, and independent of `bytes`.
  std::string secret_key_id;
  std::array<uint8_t, 32> bytes{};
};

}  // namespace keylease::client
