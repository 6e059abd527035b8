#include "client/keys/sampling.h"

#include <openssl/crypto.h>
#include <openssl/rand.h>

#include <algorithm>
#include <stdexcept>
#include <string>

#include "ckks/keys/sparse_secret.h"
#include "client/keys/pseudorandom_stream.h"

namespace keylease::client {
namespace {

constexpr std::string_view kSecretLabel = "keylease ternary secret v1";
constexpr std::string_view kErrorLabel = "keylease encryption error v1";
constexpr std::string_view kSparseSecretLabel = "keylease sparse secret v1";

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

SecretCoefficients ConvertToErrors(const ckks::SecretArray<uint64_t>& words) {
  constexpr uint64_t kMask = (uint64_t{1} << (2 * kMaxErrorMagnitude)) - 1;
  SecretCoefficients errors(words.size());
  std::transform(words.begin(), words.end(), errors.begin(), [](uint64_t word) {
    return static_cast<int8_t>(CountBits(word & kMask) - kMaxErrorMagnitude);
  });
  return errors;
}

}  // namespace

SecretCoefficients SampleErrors(size_t coefficient_count) {
  const ckks::SecretArray<uint64_t> words(coefficient_count);
  if (RAND_priv_bytes(GetBytes(words), coefficient_count * sizeof(uint64_t)) != 1) {
    throw std::runtime_error("OpenSSL cannot generate random bytes");
  }
  return ConvertToErrors(words);
}

SecretCoefficients DeriveErrors(const SecretSeed& seed, size_t polynomial_index,
                                size_t coefficient_count) {
  const ckks::SecretArray<uint64_t> words(coefficient_count);
  PseudorandomStream(std::as_bytes(std::span(seed.bytes)),
                     std::string(kErrorLabel).append(std::to_string(polynomial_index)))
      .FillWords({words.begin(), words.end()});
  return ConvertToErrors(words);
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

ckks::SecretArray<uint64_t> DeriveSparseSecretWords(const SecretSeed& seed,
                                                    std::string_view parameters_digest) {
  // An index and a sign per nonzero coefficient.
  ckks::SecretArray<uint64_t> words(size_t{2} * ckks::kSparseSecretWeight);
  PseudorandomStream(std::as_bytes(std::span(seed.bytes)),
                     std::string(kSparseSecretLabel).append(parameters_digest))
      .FillWords({words.begin(), words.end()});
  return words;
}

SecretCoefficients ExpandSparseSecret(const ckks::SecretArray<uint64_t>& words,
                                      size_t coefficient_count) {
  SecretCoefficients secret(coefficient_count);
  for (size_t count = 0; count < words.size() / 2; ++count) {
    // Among the coefficients that are still zero. It is uniform to within 2^-48.
    auto remaining =
        static_cast<uint64_t>(__uint128_t{words[2 * count]} * (coefficient_count - count) >> 64);
    const uint64_t sign = (words[2 * count + 1] & 2) - 1;
    for (int8_t& coefficient : secret) {
      const uint64_t is_zero = ~coefficient & 1;
      // The top bit appears when `remaining` passes zero, which happens at one coefficient.
      uint64_t mask = -((~remaining & (remaining - is_zero)) >> 63);
      // The compiler must not see that the mask has two values, or it could branch on them.
      asm("" : "+r"(mask));
      coefficient = static_cast<int8_t>(coefficient | (sign & mask));
      remaining -= is_zero;
    }
  }
  return secret;
}

}  // namespace keylease::client
