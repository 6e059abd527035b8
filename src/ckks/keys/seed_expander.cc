#include "ckks/keys/seed_expander.h"

#include <algorithm>
#include <cstring>

#include "ckks/errors.h"
#include "ckks/kernels/limb_kernels.h"
#include "ckks/ring/polynomial.h"

namespace keylease::ckks {
namespace {

// Stands for the last prime of the pool in a stream's counter block.
constexpr uint8_t kLastPrimeIndex = 0xFF;

// The seed is the cipher key, then the start of the counter block, whose last bytes start at zero.
constexpr size_t kNonceBytes = 12;

}  // namespace

SeedExpander::SeedExpander(const Context& context, std::string_view seed) : context_(context) {
  CheckPrecondition(seed.size() == kSeedSize, "a seed has kSeedSize bytes");
  CipherBlock key{};
  seed.copy(reinterpret_cast<char*>(key.data()), key.size());
  seed.copy(reinterpret_cast<char*>(nonce_.data()), kNonceBytes, key.size());
  stream_ = KeyStream::Create(key, context.GetInstructionSet());
}

void SeedExpander::ReadStream(size_t offset, size_t byte_count, uint8_t* output) {
  const uint32_t big_endian_counter = __builtin_bswap32(offset / kCipherBlockBytes);
  std::memcpy(&counter_block_[kNonceBytes], &big_endian_counter, sizeof(big_endian_counter));
  stream_->Generate(counter_block_, byte_count, output);
}

void SeedExpander::ReplaceRejectedValues(const LimbKernels& kernels, std::span<uint64_t> residues) {
  const Modulus& modulus = kernels.GetModulus();
  std::array<uint64_t, 32> words;
  size_t used_count = 0;
  for (uint64_t& residue : residues) {
    for (; residue >= modulus.GetValue(); ++used_count) {
      if (used_count % words.size() == 0) {
        ReadStream(kernels.GetPackedBytes(residues.size()) + used_count * sizeof(uint64_t),
                   sizeof(words), reinterpret_cast<uint8_t*>(words.data()));
      }
      residue = words[used_count % words.size()] & ((uint64_t{1} << modulus.GetBitCount()) - 1);
    }
  }
}

void SeedExpander::ReadTile(size_t digit_index, size_t prime_index, size_t tile_index,
                            uint8_t* packed) {
  counter_block_ = nonce_;
  counter_block_[0] ^= digit_index;
  counter_block_[1] ^=
      prime_index == context_.GetParameters().GetMaxLimbCount() ? kLastPrimeIndex : prime_index;
  counter_block_[2] ^= tile_index;
  const size_t tile_size = GetTileSize(context_.GetRingDegree());
  ReadStream(0, context_.GetKernels(prime_index).GetPackedBytes(tile_size), packed);
}

void SeedExpander::ExpandTile(size_t digit_index, size_t prime_index, size_t tile_index,
                              uint8_t* packed) {
  ReadTile(digit_index, prime_index, tile_index, packed);
  const LimbKernels& kernels = context_.GetKernels(prime_index);
  const size_t tile_size = GetTileSize(context_.GetRingDegree());
  // With a prime just below a power of two, as SEAL selects, a rejection is rare.
  if (kernels.Unpack(packed, tile_size, nullptr)) return;
  std::array<uint64_t, kMaxTileSize> residues;
  kernels.Unpack(packed, tile_size, residues.data());
  ReplaceRejectedValues(kernels, std::span(residues).first(tile_size));
  kernels.Pack(residues.data(), tile_size, packed);
}

void SeedExpander::ExpandResidues(size_t digit_index, size_t prime_index, uint64_t* limb) {
  const LimbKernels& kernels = context_.GetKernels(prime_index);
  const size_t tile_size = GetTileSize(context_.GetRingDegree());
  std::array<uint8_t, kMaxTileSize * sizeof(uint64_t)> packed;
  for (size_t offset = 0; offset < context_.GetRingDegree(); offset += tile_size) {
    ReadTile(digit_index, prime_index, offset / tile_size, packed.data());
    if (!kernels.Unpack(packed.data(), tile_size, limb + offset))
      ReplaceRejectedValues(kernels, {limb + offset, tile_size});
  }
}

void SeedExpander::ExpandLimb(size_t digit_index, size_t prime_index, uint8_t* packed) {
  const size_t tile_size = GetTileSize(context_.GetRingDegree());
  const size_t tile_bytes = context_.GetKernels(prime_index).GetPackedBytes(tile_size);
  for (size_t tile_index = 0; tile_index < context_.GetRingDegree() / tile_size; ++tile_index) {
    ExpandTile(digit_index, prime_index, tile_index, packed + tile_index * tile_bytes);
  }
}

}  // namespace keylease::ckks
