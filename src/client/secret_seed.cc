#include "client/secret_seed.h"

#include <openssl/rand.h>

#include <stdexcept>

#include "base/generation_identity.h"
#include "base/identifiers.h"

namespace keylease::client {

SecretSeed SecretSeed::Generate() {
  SecretSeed seed;
  seed.secret_key_id = GenerateRandomBytes(kSecretKeyIdSize);
  if (RAND_priv_bytes(seed.bytes.data(), seed.bytes.size()) != 1) {
    throw std::runtime_error("OpenSSL cannot generate random bytes");
  }
  return seed;
}

}  // namespace keylease::client
