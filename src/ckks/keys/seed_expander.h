// The expansion of a public seed into uniform residues.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "ckks/keys/key_stream.h"
#include "ckks/ring/context.h"

namespace keylease::ckks {

// Each digit, prime and tile has an AES-128-CTR stream (see docs/compiler.md). The start of the
// stream is the tile in bit-packed form. In order of index, each value that is not below the prime
// is then replaced by the first that is, among the low bits of the following 64-bit words. Not
// thread-safe.
class SeedExpander {
 public:
  SeedExpander(const Context& context, std::string_view seed);

  // Writes one tile in bit-packed form.
  void ExpandTile(size_t digit_index, size_t prime_index, size_t tile_index, uint8_t* packed);
  // Writes every tile of a limb.
  void ExpandLimb(size_t digit_index, size_t prime_index, uint8_t* packed);
  // The same, with a word per residue.
  void ExpandResidues(size_t digit_index, size_t prime_index, uint64_t* limb);

 private:
  // Selects a tile's stream and writes its start, in which values may exceed the prime.
  void ReadTile(size_t digit_index, size_t prime_index, size_t tile_index, uint8_t* packed);
  // `offset` is a multiple of kCipherBlockBytes, in the current tile's stream.
  void ReadStream(size_t offset, size_t byte_count, uint8_t* output);
  void ReplaceRejectedValues(const LimbKernels& kernels, std::span<uint64_t> residues);

  const Context& context_;
  std::unique_ptr<KeyStream> stream_;
  CipherBlock nonce_{};
  // Of the current tile.
  CipherBlock counter_block_{};
};

}  // namespace keylease::ckks
