// The primes of a plan's values and constants.
#pragma once

#include "ckks/evaluator/ciphertext.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::plan {

// `Operand` is PlanValue or PlanConstant. Both give a basis of the chain by its limb count, and any
// other by its primes.
template <typename Operand>
ckks::Basis GetBasis(const ckks::Parameters& parameters, const Operand& operand) {
  if (operand.data_primes() == 0) {
    return parameters.GetChainBasis(operand.limb_count(), operand.has_special_prime());
  }
  return {ckks::PrimeSet::FromMask(operand.data_primes()),
          ckks::PrimeSet::FromMask(operand.special_primes())};
}

template <typename Operand>
void SetBasis(const ckks::Parameters& parameters, const ckks::Basis& basis, Operand& operand) {
  operand.set_limb_count(basis.data.GetCount());
  operand.set_has_special_prime(!basis.special.IsEmpty());
  if (basis == parameters.GetChainBasis(operand.limb_count(), operand.has_special_prime())) return;
  operand.set_data_primes(basis.data.GetMask());
  operand.set_special_primes(basis.special.GetMask());
}

inline v1::PlanValue MakeValue(const ckks::Parameters& parameters,
                               const ckks::CiphertextShape& shape, double scale) {
  v1::PlanValue value;
  SetBasis(parameters, shape.basis, value);
  value.set_polynomial_count(shape.polynomial_count);
  value.set_scale(scale);
  value.set_memory_bytes(ckks::GetCiphertextBytes(parameters, shape));
  value.set_wire_bytes(ckks::GetSerializedCiphertextBytes(parameters, shape));
  return value;
}

// The primes of a PlanInput or PlanOutput.
template <typename Port>
ckks::PrimeSet GetPrimes(const v1::Plan& plan, const Port& port) {
  const v1::PlanValue& value = plan.values(port.value_index());
  return value.data_primes() == 0 ? ckks::PrimeSet::MakePrefix(value.limb_count())
                                  : ckks::PrimeSet::FromMask(value.data_primes());
}

// The data primes from which a Rescale or ModDown instruction starts.
inline ckks::PrimeSet GetDividedPrimes(const v1::Instruction& instruction, ckks::PrimeSet kept) {
  if (!instruction.has_rescale()) return kept;
  const uint64_t mask = instruction.rescale().source_primes();
  return mask == 0 ? ckks::PrimeSet::MakePrefix(kept.GetCount() + 1)
                   : ckks::PrimeSet::FromMask(mask);
}

}  // namespace keylease::plan
