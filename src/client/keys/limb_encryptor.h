// RLWE encryption, one limb at a time.
//
// A polynomial of `full` is 4 MB, so each pass over one goes to main memory. All steps on one limb
// stay in the cache instead; see journal/decisions/key-generation.md.
#pragma once

#include <span>
#include <string_view>

#include "ckks/kernels/limb_kernels.h"
#include "ckks/kernels/prefetch.h"
#include "ckks/keys/seed_expander.h"
#include "ckks/ring/polynomial.h"
#include "client/keys/sampling.h"

namespace keylease::client {

// The mask a of a digit is ckks::ExpandSeed(seed, digit_index). Not thread-safe.
class LimbEncryptor {
 public:
  // The arguments must outlive the object.
  LimbEncryptor(const ckks::Context& context, const ckks::Polynomial& negated_secret,
                std::string_view seed);

  // Subtracts a s from `limb`, which must already hold an error. Never publish one mask with two
  // different errors.
  void ApplyMask(size_t digit_index, size_t prime_index, std::span<uint64_t> limb);

  // Returns one limb of `errors` - a s, valid until the next call. Meanwhile, it prefetches
  // `destination`.
  std::span<uint64_t> EncryptZero(size_t digit_index, size_t prime_index,
                                  const SecretCoefficients& errors, ckks::ByteRange destination);

 private:
  // `tile` holds an error with that `reduction`.
  void MaskTile(size_t digit_index, size_t prime_index, size_t tile_index,
                ckks::Reduction reduction, uint64_t* tile);

  const ckks::Context& context_;
  const ckks::Polynomial& negated_secret_;
  ckks::SeedExpander expander_;
  // The result of EncryptZero, and one tile of the mask in bit-packed form.
  ckks::SecretArray<uint64_t> scratch_;
  ckks::Block packed_mask_;
};

}  // namespace keylease::client
