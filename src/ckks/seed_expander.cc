#include "ckks/seed_expander.h"

#include <gcrypt.h>

#include <algorithm>

#include "ckks/errors.h"
#include "ckks/kernels/limb_kernels.h"
#include "ckks/polynomial.h"

namespace keylease::ckks {
namespace {

// Stands for the special prime in a stream's counter block, whatever the limb count.
constexpr uint8_t kSpecialLimbIndex = 0xFF;

// The seed is the cipher key, then the start of the counter block, whose last bytes start at zero.
constexpr size_t kCipherKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
// The bytes generated between two bursts of prefetches.
constexpr size_t kPrefetchBurstBytes = 2048;

void CheckCipherResult(gcry_error_t error) {
  CheckPrecondition(error == 0, "Libgcrypt provides AES-128-CTR");
}

gcry_cipher_hd_t OpenCipher() {
  static const bool is_initialized = gcry_check_version(nullptr) != nullptr;
  CheckPrecondition(is_initialized, "Libgcrypt initializes");
  gcry_cipher_hd_t cipher = nullptr;
  CheckCipherResult(gcry_cipher_open(&cipher, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_CTR, 0));
  return cipher;
}

}  // namespace

SeedExpander::SeedExpander(const Context& context, std::string_view seed)
    : context_(context), cipher_(OpenCipher(), gcry_cipher_close) {
  CheckPrecondition(seed.size() == kSeedSize, "a seed has kSeedSize bytes");
  CheckCipherResult(gcry_cipher_setkey(cipher_.get(), seed.data(), kCipherKeyBytes));
  seed.copy(reinterpret_cast<char*>(nonce_.data()), kNonceBytes, kCipherKeyBytes);
}

void SeedExpander::ReadStream(size_t byte_count, uint8_t* output) {
  static constexpr std::array<uint8_t, kMaxTileSize * sizeof(uint64_t)> kZeros{};
  CheckCipherResult(
      gcry_cipher_encrypt(cipher_.get(), output, byte_count, kZeros.data(), byte_count));
}

void SeedExpander::ExpandTile(size_t digit_index, size_t limb_index, size_t limb_count,
                              size_t tile_index, uint8_t* packed, const uint8_t* prefetch) {
  std::array<uint8_t, 16> counter_block = nonce_;
  counter_block[0] ^= digit_index;
  counter_block[1] ^= limb_index == limb_count ? kSpecialLimbIndex : limb_index;
  counter_block[2] ^= tile_index;
  CheckCipherResult(gcry_cipher_setctr(cipher_.get(), counter_block.data(), counter_block.size()));
  const LimbKernels& kernels = context_.GetKernels(limb_index, limb_count);
  const size_t tile_size = GetTileSize(context_.GetRingDegree());
  const size_t byte_count = kernels.GetPackedBytes(tile_size);

  const size_t step = prefetch == nullptr ? byte_count : kPrefetchBurstBytes;
  for (size_t begin = 0; begin < byte_count; begin += step) {
    const size_t end = std::min(begin + step, byte_count);
    for (size_t offset = begin; prefetch != nullptr && offset < end; offset += 64) {
      PrefetchForOneUse(prefetch + offset);
    }
    ReadStream(end - begin, packed + begin);
  }
  // With a prime just below a power of two, as SEAL selects, a rejection is rare.
  if (kernels.Unpack(packed, tile_size, nullptr)) return;
  std::array<uint64_t, kMaxTileSize> residues;
  kernels.Unpack(packed, tile_size, residues.data());
  const Modulus& modulus = kernels.GetModulus();
  for (uint64_t& residue : std::span(residues).first(tile_size)) {
    while (residue >= modulus.GetValue()) {
      ReadStream(sizeof(residue), reinterpret_cast<uint8_t*>(&residue));
      residue &= (uint64_t{1} << modulus.GetBitCount()) - 1;
    }
  }
  kernels.Pack(residues.data(), tile_size, packed);
}

void SeedExpander::ExpandLimb(size_t digit_index, size_t limb_index, size_t limb_count,
                              uint8_t* packed) {
  const size_t tile_size = GetTileSize(context_.GetRingDegree());
  const size_t tile_bytes = context_.GetKernels(limb_index, limb_count).GetPackedBytes(tile_size);
  for (size_t tile_index = 0; tile_index < context_.GetRingDegree() / tile_size; ++tile_index) {
    ExpandTile(digit_index, limb_index, limb_count, tile_index, packed + tile_index * tile_bytes);
  }
}

}  // namespace keylease::ckks
