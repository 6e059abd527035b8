// The kind and shape of the keys with which one node switches, and what its operations cost.
#pragma once

#include <optional>

#include "ckks/evaluator/evaluator.h"

namespace keylease::compiler {

// The digits and special primes on which `key` works for an input on the primes `data`.
ckks::KeySwitchShape GetWorkingShape(const ckks::Parameters& parameters, const v1::KeySlice& key,
                                     ckks::PrimeSet data, ckks::DigitWidth digit_width);

class SwitchMethod {
 public:
  // Chain keys if there is no `key_shape`. Its digits contain `data`, and may have more primes.
  SwitchMethod(const ckks::Parameters& parameters, ckks::PrimeSet data,
               const std::optional<ckks::KeySwitchShape>& key_shape = std::nullopt);

  bool IsHybrid() const { return key_.has_shape(); }
  // Of the result of a key switch.
  ckks::Basis GetBasis() const { return shape_.GetBasis(); }
  const ckks::KeySwitchShape& GetShape() const { return shape_; }
  v1::KeySlice MakeKey(v1::KeyRole role, uint32_t galois_element = 0) const;
  // A rotation key, or the conjugation key for that element.
  v1::KeySlice MakeGaloisKey(uint32_t galois_element) const;
  // Whether `key` is of this kind and shape. A chain key may still be too short.
  bool HasShapeOf(const v1::KeySlice& key) const;
  // SEAL has no key for the cube of the secret, so outside the catalog a cubic is relinearized by
  // applying the key for its square twice.
  bool HasCubeKey() const { return has_cube_key_; }
  uint64_t GetKeyBytes() const { return key_bytes_; }
  // Of one operation with `key_count` hoisted keys.
  uint64_t GetWorkspaceBytes(const ckks::Parameters& parameters, size_t key_count) const;

  // Estimated microseconds.
  double GetDecompositionCost() const { return decomposition_us_; }
  double GetKeyProductCost() const { return key_product_us_; }
  // Of both polynomials, by P.
  double GetDivisionCost() const { return division_us_; }
  // Includes the division of the switched polynomial, which is usually over QP.
  double GetKeySwitchCost() const { return decomposition_us_ + key_product_us_ + division_us_ / 2; }
  // One pass over a ciphertext over QP.
  double GetPassCost() const { return pass_us_; }
  // Writing a partial sum of products and adding it to an earlier one.
  double GetAccumulationCost() const { return 3 * pass_us_; }

 private:
  uint32_t conjugation_element_;
  bool has_cube_key_;
  // Any key of this kind and shape.
  v1::KeySlice key_;
  ckks::KeySwitchShape shape_;
  uint64_t key_bytes_;
  double decomposition_us_;
  double key_product_us_;
  double division_us_;
  double pass_us_;
};

}  // namespace keylease::compiler
