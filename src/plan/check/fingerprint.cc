#include "plan/check/fingerprint.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <numeric>

#include "ckks/evaluator/limb_operations.h"
#include "plan/basis.h"

namespace keylease::plan {
namespace {

// Without a branch, so that the compiler vectorizes it.
bool IsCanonical(std::span<const uint64_t> limb, uint64_t prime) {
  uint64_t bits = 0;
  for (const uint64_t residue : limb) bits |= residue | (prime - 1 - residue);
  return bits >> 63 == 0;
}

}  // namespace

Fingerprint ReadFingerprint(const ckks::Context& context, const ckks::ParallelFor& parallel_for,
                            const uint64_t* table, const ckks::Ciphertext& value,
                            bool checks_range) {
  Fingerprint fingerprint(value.polynomials.size());
  std::atomic<bool> is_canonical = true;
  ckks::ForEachPrime(parallel_for, value.GetBasis().GetPrimes(), [&](size_t prime_index) {
    const ckks::LimbKernels& kernels = context.GetKernels(prime_index);
    for (size_t index = 0; index < fingerprint.size(); ++index) {
      const std::span<const uint64_t> limb = value.polynomials[index].GetLimb(prime_index);
      fingerprint[index][prime_index] = kernels.ComputeDotProduct(table, limb.data());
      if (checks_range && !IsCanonical(limb, kernels.GetModulus().GetValue())) is_canonical = false;
    }
  });
  return is_canonical ? fingerprint : Fingerprint();
}

bool CanDeriveFingerprint(const v1::Plan& plan, const v1::Instruction& instruction) {
  const auto is_linear = [&](uint32_t position) {
    return plan.values(instruction.operands(position)).polynomial_count() == 2;
  };
  return instruction.has_combine() && !instruction.combine().has_constant() &&
         std::ranges::all_of(instruction.combine().terms(), [&](const auto& term) {
           return !term.is_cube() &&
                  (!term.has_right() || (is_linear(term.left()) && is_linear(term.right())));
         });
}

FingerprintDeriver::FingerprintDeriver(const ckks::Context& context, const v1::Plan& plan,
                                       const uint64_t* table)
    : context_(context),
      plan_(plan),
      table_(table),
      table_sum_(std::accumulate(table, table + context.GetRingDegree(), ckks::Uint128{0})) {}

void FingerprintDeriver::BeginInstruction(const v1::Instruction& instruction) {
  instruction_ = &instruction;
  begun_product_count_ = 0;
  products_.clear();
  for (const auto& term : instruction.combine().terms()) {
    if (!term.has_right()) continue;
    products_.push_back({instruction.operands(term.left()) == instruction.operands(term.right())});
  }
}

uint32_t FingerprintDeriver::BeginProduct(std::span<const ckks::Polynomial> /*left*/,
                                          std::span<const ckks::Polynomial> /*right*/,
                                          ckks::PrimeSet /*primes*/) {
  return begun_product_count_++;
}

void FingerprintDeriver::ObserveProductLimb(uint32_t product, size_t prime_index,
                                            const ckks::TensorProduct& limbs) {
  if (product >= products_.size()) return;
  ckks::ProductReading reading{limbs, 2, products_[product].is_square, table_};
  products_[product].sums[prime_index] = context_.GetKernels(prime_index).ReadProduct(reading);
}

Fingerprint FingerprintDeriver::VerifyProduct(const Product& product, const Fingerprint& left,
                                              const Fingerprint& right,
                                              ckks::PrimeSet primes) const {
  if (left.size() != 2 || right.size() != 2) return {};
  Fingerprint result(3);
  for (const size_t prime_index : primes) {
    const ckks::ProductSums& sums = product.sums[prime_index];
    if (!sums.is_consistent) return {};
    for (size_t index = 0; index < 2; ++index) {
      if (sums.operands[index] != left[index][prime_index] ||
          sums.operands[index + (product.is_square ? 0 : 2)] != right[index][prime_index]) {
        return {};
      }
    }
    for (size_t index = 0; index < 3; ++index) result[index][prime_index] = sums.outputs[index];
  }
  return result;
}

Fingerprint FingerprintDeriver::EndInstruction(const std::vector<Fingerprint>& fingerprints) const {
  const ckks::Parameters& parameters = context_.GetParameters();
  const v1::PlanValue& value = plan_.values(instruction_->results(0));
  const ckks::Basis basis = GetBasis(parameters, value);
  Fingerprint sum(value.polynomial_count());
  // Adds `integer` times `addend`, which is lifted from `source`.
  const auto add_multiple = [&](const Fingerprint& addend, const ckks::Basis& source,
                                double integer) {
    for (const size_t prime_index : basis.GetPrimes()) {
      const ckks::Modulus& modulus = context_.GetKernels(prime_index).GetModulus();
      const uint64_t factor =
          modulus.Multiply(modulus.ReduceDouble(std::round(integer)),
                           ckks::GetLiftFactor(context_, source, basis, prime_index));
      for (size_t index = 0; index < addend.size(); ++index) {
        uint64_t& total = sum[index][prime_index];
        total = (total + modulus.Multiply(addend[index][prime_index], factor)) % modulus.GetValue();
      }
    }
  };
  auto product = products_.begin();
  for (const auto& term : instruction_->combine().terms()) {
    const uint32_t left = instruction_->operands(term.left());
    const Fingerprint addend =
        term.has_right()
            ? VerifyProduct(*product++, fingerprints[left],
                            fingerprints[instruction_->operands(term.right())], basis.data)
            : fingerprints[left];
    if (addend.empty() || addend.size() > sum.size()) return {};
    add_multiple(addend, GetBasis(parameters, plan_.values(left)), term.multiplier());
  }
  // The constant 1 has that residue in every position.
  Fingerprint unit(1);
  for (const size_t prime_index : basis.data) {
    unit[0][prime_index] = table_sum_ % parameters.GetPrime(prime_index);
  }
  add_multiple(unit, {}, instruction_->combine().scalar() * value.scale());
  return sum;
}

}  // namespace keylease::plan
