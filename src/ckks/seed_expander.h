// The expansion of a public seed into uniform residues.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

#include "ckks/context.h"

struct gcry_cipher_handle;

namespace keylease::ckks {

// Each digit, limb and tile has an AES-128-CTR stream (see docs/evaluator.md). The start of the
// stream is the tile in bit-packed form. In order of index, each value that is not below the prime
// is then replaced by the first that is, among the low bits of the following 64-bit words. Not
// thread-safe.
class SeedExpander {
 public:
  SeedExpander(const Context& context, std::string_view seed);

  // Writes one tile in bit-packed form. `limb_index` == `limb_count` selects the special prime.
  // Meanwhile, loads as many bytes at `prefetch` into the cache.
  void ExpandTile(size_t digit_index, size_t limb_index, size_t limb_count, size_t tile_index,
                  uint8_t* packed, const uint8_t* prefetch = nullptr);
  // Writes every tile of a limb.
  void ExpandLimb(size_t digit_index, size_t limb_index, size_t limb_count, uint8_t* packed);

 private:
  void ReadStream(size_t byte_count, uint8_t* output);

  const Context& context_;
  std::array<uint8_t, 16> nonce_{};
  // Libgcrypt's CTR mode uses VAES and is twice as fast as OpenSSL 3.0's. It sees only public data.
  std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_handle*)> cipher_;
};

}  // namespace keylease::ckks
