#include "compiler/passes/switch_method.h"

#include "plan/plan.h"

namespace keylease::compiler {

ckks::KeySwitchShape GetWorkingShape(const ckks::Parameters& parameters, const v1::KeySlice& key,
                                     ckks::PrimeSet data, ckks::DigitWidth digit_width) {
  ckks::KeySwitchShape shape = ckks::GetKeyShape(parameters, key);
  if (key.has_shape()) {
    for (ckks::PrimeSet& digit : shape.digits) digit = digit & data;
    std::erase(shape.digits, ckks::PrimeSet());
    return shape;
  }
  shape.digits.clear();
  for (const ckks::DigitPrimes digit : ckks::ListDigits(data.GetCount(), digit_width)) {
    shape.digits.push_back(ckks::PrimeSet::MakePrefix(digit.end) -
                           ckks::PrimeSet::MakePrefix(digit.begin));
  }
  return shape;
}

SwitchMethod::SwitchMethod(const ckks::Parameters& parameters, ckks::PrimeSet data,
                           const std::optional<ckks::KeySwitchShape>& key_shape)
    : conjugation_element_(parameters.GetConjugationElement()),
      has_cube_key_(parameters.IsCatalogPool()),
      key_(key_shape
               ? ckks::MakeHybridSlice(parameters, v1::KEY_ROLE_RELINEARIZATION, 0, *key_shape)
               : plan::MakeKeySlice(v1::KEY_ROLE_RELINEARIZATION, 0, data.GetCount())),
      shape_(GetWorkingShape(parameters, key_, data, ckks::DigitWidth::kOnePrime)),
      key_bytes_(ckks::GetResidentKeyBytes(parameters, key_)),
      decomposition_us_(ckks::EstimateKeySwitchMicroseconds(parameters, shape_, 0)),
      key_product_us_(ckks::EstimateKeySwitchMicroseconds(parameters, shape_, 1) -
                      decomposition_us_),
      division_us_(ckks::EstimateDivisionMicroseconds(parameters, GetBasis(), data, 2)),
      pass_us_(ckks::EstimatePassMicroseconds(parameters, 2 * GetBasis().GetPrimes().GetCount())) {}

v1::KeySlice SwitchMethod::MakeKey(v1::KeyRole role, uint32_t galois_element) const {
  v1::KeySlice key = key_;
  key.set_role(role);
  key.set_galois_element(galois_element);
  return key;
}

v1::KeySlice SwitchMethod::MakeGaloisKey(uint32_t galois_element) const {
  return MakeKey(
      galois_element == conjugation_element_ ? v1::KEY_ROLE_CONJUGATION : v1::KEY_ROLE_ROTATION,
      galois_element);
}

uint64_t SwitchMethod::GetWorkspaceBytes(const ckks::Parameters& parameters,
                                         size_t key_count) const {
  return IsHybrid() ? ckks::GetWorkspaceBytes(parameters, shape_, key_count)
                    : ckks::GetWorkspaceBytes(parameters, GetBasis().data.GetCount(), key_count);
}

bool SwitchMethod::HasShapeOf(const v1::KeySlice& key) const {
  const v1::KeyShape& own = key_.shape();
  const v1::KeyShape& other = key.shape();
  return own.special_primes() == other.special_primes() &&
         own.parameters_digest() == other.parameters_digest() &&
         std::equal(own.digits().begin(), own.digits().end(), other.digits().begin(),
                    other.digits().end());
}

}  // namespace keylease::compiler
