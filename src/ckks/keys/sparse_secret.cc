#include "ckks/keys/sparse_secret.h"

#include "ckks/errors.h"

namespace keylease::ckks {

v1::KeySlice MakeToSparseSlice(const Parameters& parameters) {
  return MakeHybridSlice(parameters, v1::KEY_ROLE_TO_SPARSE, 0, {{PrimeSet{0}}, PrimeSet{1}});
}

absl::Status ValidateSparseSecretSlice(const Parameters& parameters, const v1::KeySlice& slice) {
  if (!slice.has_shape()) {
    return MakeArgumentError("the {} has no shape, but must be a hybrid key",
                             DescribeKeySlice(slice));
  }
  if (parameters.IsSecure() && parameters.GetRingDegree() != kSparseSecretRingDegree) {
    return MakeArgumentError("the {} is insecure at ring_degree {}: a sparse secret needs {}",
                             DescribeKeySlice(slice), parameters.GetRingDegree(),
                             kSparseSecretRingDegree);
  }
  if (slice.role() != v1::KEY_ROLE_TO_SPARSE) return absl::OkStatus();
  const double modulus_bits =
      parameters.GetModulusBits(GetKeyShape(parameters, slice).GetBasis().GetPrimes());
  if (modulus_bits <= kMaxSparseSecretModulusBits &&
      IsSameKey(slice, MakeToSparseSlice(parameters))) {
    return absl::OkStatus();
  }
  return MakeArgumentError(
      "the {} has a modulus of {:.0f} bits, but the sparse secret is secure only for digit {{0}} "
      "and special prime {{1}}, with at most {} bits",
      DescribeKeySlice(slice), modulus_bits, kMaxSparseSecretModulusBits);
}

}  // namespace keylease::ckks
