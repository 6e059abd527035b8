#include "client/limb_encryptor.h"

#include <algorithm>

#include "ckks/kernels/limb_kernels.h"

namespace keylease::client {

LimbEncryptor::LimbEncryptor(const ckks::Context& context, const ckks::Polynomial& negated_secret,
                             std::string_view seed, size_t limb_count)
    : context_(context),
      negated_secret_(negated_secret),
      limb_count_(limb_count),
      expander_(context, seed),
      scratch_(context.GetRingDegree(), 3, ckks::Basis::kQ) {}

LimbEncryptor::~LimbEncryptor() { scratch_.Wipe(); }

void LimbEncryptor::ApplyMask(size_t digit_index, size_t limb_index, std::span<uint64_t> limb) {
  const ckks::LimbKernels& kernels = context_.GetKernels(limb_index, limb_count_);
  uint64_t* const mask = scratch_.GetLimb(1).data();
  auto* const packed_mask = reinterpret_cast<uint8_t*>(scratch_.GetLimb(2).data());
  expander_.ExpandLimb(digit_index, limb_index, limb_count_, packed_mask);
  kernels.Unpack(packed_mask, limb.size(), mask);
  const ckks::ProductTerm term{mask, {negated_secret_.GetMatchingLimb(limb_index, limb_count_)}};
  kernels.SumProducts({&term, 1, 1, {limb.data()}, {limb.data()}}, 0, limb.size() / 2);
}

std::span<uint64_t> LimbEncryptor::EncryptZero(size_t digit_index, size_t limb_index,
                                               const SecretCoefficients& errors) {
  const std::span<uint64_t> limb = scratch_.GetLimb(0);
  auto* const coefficients = reinterpret_cast<int64_t*>(limb.data());
  std::copy(errors.values.begin(), errors.values.end(), coefficients);
  context_.GetKernels(limb_index, limb_count_)
      .ForwardNtt(coefficients, kMaxErrorMagnitude, limb.size(), ckks::Reduction::kCanonical,
                  limb.data());
  ApplyMask(digit_index, limb_index, limb);
  return limb;
}

}  // namespace keylease::client
