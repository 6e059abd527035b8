#include "client/keys/sampling.h"

#include <openssl/crypto.h>
#include <openssl/rand.h>

#include <algorithm>
#include <stdexcept>
#include <string>

#include "client/keys/pseudorandom_stream.h"

namespace keylease::client {
namespace {

constexpr std::string_view kSecretLabel = "keylease ternary secret v1";

unsigned char* GetBytes(const ckks::SecretArray<uint64_t>& words) {
  return reinterpret_cast<unsigned char*>(words.data());
}

// Unlike std::popcount without the POPCNT instruction, this reads no table and vectorizes.
uint64_t CountBits(uint64_t word) {
  word -= (word >> 1) & 0x5555555555555555;
  word = (word & 0x3333333333333333) + ((word >> 2) & 0x3333333333333333);
  word = (word + (word >> 4)) & 0x0f0f0f0f0f0f0f0f;
  word += word >> 8;
  word += word >> 16;
  return (word + (word >> 32)) & 0xff;
}

}  // namespace

SecretCoefficients SampleErrors(size_t coefficient_count) {
  const ckks::SecretArray<uint64_t> words(coefficient_count);
  if (RAND_priv_bytes(GetBytes(words), coefficient_count * sizeof(uint64_t)) != 1) {
    throw std::runtime_error("OpenSSL cannot generate random bytes");
  }
  constexpr uint64_t kMask = (uint64_t{1} << (2 * kMaxErrorMagnitude)) - 1;
  SecretCoefficients errors(coefficient_count);
  std::transform(words.begin(), words.end(), errors.begin(), [](uint64_t word) {
    return static_cast<int8_t>(CountBits(word & kMask) - kMaxErrorMagnitude);
  });
  return errors;
}

SecretCoefficients DeriveTernarySecret(const SecretSeed& seed, std::string_view parameters_digest,
                                       size_t coefficient_count) {
  const ckks::SecretArray<uint64_t> words(coefficient_count);
  PseudorandomStream(std::as_bytes(std::span(seed.bytes)),
                     std::string(kSecretLabel).append(parameters_digest))
      .FillWords({words.begin(), words.end()});
  // floor(3 * word / 2^64) is uniform to within 2^-64 and needs no rejection.
  SecretCoefficients secret(coefficient_count);
  std::transform(words.begin(), words.end(), secret.begin(),
                 [](__uint128_t word) { return static_cast<int8_t>((word * 3 >> 64) - 1); });
  return secret;
}

}  // namespace keylease::client
