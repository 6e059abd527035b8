#include "client/keys/secret_seed.h"

#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <stdexcept>

#include "base/digest.h"
#include "base/identifiers.h"
#include "tenancy/generation_identity.h"

namespace keylease::client {

SecretSeed SecretSeed::Generate() {
  SecretSeed seed;
  seed.secret_key_id = GenerateRandomBytes(kSecretKeyIdSize);
  if (RAND_priv_bytes(seed.bytes.data(), seed.bytes.size()) != 1) {
    throw std::runtime_error("OpenSSL cannot generate random bytes");
  }
  return seed;
}

std::string SecretSeed::ComputeHmac(std::string_view message) const {
  std::string hmac(kDigestSize, '\0');
  if (HMAC(EVP_sha256(), bytes.data(), bytes.size(),
           reinterpret_cast<const uint8_t*>(message.data()), message.size(),
           reinterpret_cast<uint8_t*>(hmac.data()), nullptr) == nullptr) {
    throw std::runtime_error("OpenSSL cannot compute an HMAC");
  }
  return hmac;
}

}  // namespace keylease::client
