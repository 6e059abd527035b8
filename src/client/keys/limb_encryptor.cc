#include "client/keys/limb_encryptor.h"

#include "ckks/kernels/limb_kernels.h"

namespace keylease::client {

LimbEncryptor::LimbEncryptor(const ckks::Context& context, const ckks::Polynomial& negated_secret,
                             std::string_view seed)
    : context_(context),
      negated_secret_(negated_secret),
      expander_(context, seed),
      scratch_(context.GetRingDegree()),
      packed_mask_(ckks::kMaxTileSize * sizeof(uint64_t)) {}

void LimbEncryptor::MaskTile(size_t digit_index, size_t prime_index, size_t tile_index,
                             ckks::Reduction reduction, uint64_t* tile) {
  const size_t tile_size = ckks::GetTileSize(context_.GetRingDegree());
  auto* const mask = packed_mask_.GetData<uint8_t>();
  expander_.ExpandTile(digit_index, prime_index, tile_index, mask);
  const uint64_t* secret = negated_secret_.GetLimb(prime_index).data();
  context_.GetKernels(prime_index)
      .AddPackedProduct(tile, reduction, secret + tile_index * tile_size, mask, tile_size, tile);
}

void LimbEncryptor::ApplyMask(size_t digit_index, size_t prime_index, std::span<uint64_t> limb) {
  const size_t tile_size = ckks::GetTileSize(limb.size());
  for (size_t index = 0; index < limb.size() / tile_size; ++index) {
    MaskTile(digit_index, prime_index, index, ckks::Reduction::kCanonical,
             &limb[index * tile_size]);
  }
}

std::span<uint64_t> LimbEncryptor::EncryptZero(size_t digit_index, size_t prime_index,
                                               const SecretCoefficients& errors,
                                               ckks::ByteRange destination) {
  const ckks::LimbKernels& kernels = context_.GetKernels(prime_index);
  const std::span<uint64_t> limb = scratch_;
  kernels.BeginForwardNttOfBytes(errors.data(), limb.size(), limb.data());
  ckks::PrefetchQueue prefetch(&destination, 1, ckks::kPrefetchingPassCount * limb.size());
  const size_t tile_size = ckks::GetTileSize(limb.size());
  for (size_t index = 0; index < limb.size() / tile_size; ++index) {
    uint64_t* const tile = &limb[index * tile_size];
    kernels.FinishForwardNtt(limb.data(), limb.size(), index, ckks::Reduction::kLazy, tile,
                             prefetch);
    MaskTile(digit_index, prime_index, index, ckks::Reduction::kLazy, tile);
  }
  return limb;
}

}  // namespace keylease::client
