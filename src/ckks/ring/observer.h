// Lets a caller follow what the evaluator computes from chosen polynomials. See src/plan/check.
//
// An operation whose operands have a Trace reports to that trace's observer, and gives its results
// a trace. Every operation is a composition of the steps below, so an observer needs to know none.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "absl/functional/function_ref.h"
#include "ckks/kernels/limb_kernels.h"
#include "ckks/ring/polynomial.h"

namespace keylease::ckks {

class Decomposition;
struct Plaintext;
struct SwitchTask;

inline constexpr auto kGetUnitFactor = [](size_t /*prime_index*/) { return uint64_t{1}; };

// The product of an operand, a residue for each prime, and a plaintext.
struct SumTerm {
  // Null for the constant 1.
  const Trace* operand = nullptr;
  // Zero for a prime that the operand lacks.
  absl::FunctionRef<uint64_t(size_t prime_index)> get_factor = kGetUnitFactor;
  // May be null.
  const Plaintext* plaintext = nullptr;
};

// A returned number becomes the Trace::node of the step's result, and further results get the
// numbers after it. Calls come from the thread that has called the evaluator, except as stated.
class Observer {
 public:
  virtual ~Observer() = default;

  // The linear steps.
  virtual uint32_t ObserveSum(PrimeSet /*primes*/, std::span<const SumTerm> /*terms*/) { return 0; }
  // The results are the polynomials of the task's sums, without what `accumulates` adds.
  virtual uint32_t ObserveSwitch(const SwitchTask& /*task*/,
                                 const Decomposition& /*decomposition*/) {
    return 0;
  }

  // The centered remainder r of `operand` modulo the product D of `divisor`, on `targets`.
  virtual uint32_t BeginRemainder(const Trace& /*operand*/, PrimeSet /*divisor*/,
                                  PrimeSet /*targets*/) {
    return 0;
  }
  // r / D for the coefficients from `offset`, in the memory that the evaluator reads next.
  // `kernels` support the integers of `fractions`. Thread-safe.
  virtual void ObserveFractions(uint32_t /*remainder*/, const LimbKernels& /*kernels*/,
                                const Fractions& /*fractions*/, size_t /*offset*/) {}

  // A tensor product on `primes`. If `right` is empty, one polynomial times a mask.
  virtual uint32_t BeginProduct(std::span<const Polynomial> /*left*/,
                                std::span<const Polynomial> /*right*/, PrimeSet /*primes*/) {
    return 0;
  }
  // A product whose four results are a cubic of `operand`.
  virtual uint32_t BeginCubic(
      std::span<const Polynomial> /*operand*/, PrimeSet /*primes*/,
      absl::FunctionRef<CubicCoefficients(size_t prime_index)> /*get_coefficients*/) {
    return 0;
  }
  // One limb of a product that has been computed. Thread-safe.
  virtual void ObserveProductLimb(uint32_t /*product*/, size_t /*prime_index*/,
                                  const TensorProduct& /*limbs*/) {}

  // One limb that has been serialized: canonical residues, or centered coefficients.
  virtual void ObserveOutputLimb(const Trace& /*operand*/, size_t /*prime_index*/,
                                 LimbForm /*form*/, const uint64_t* /*limb*/) {}
};

// Returns the trace of the sum of `terms` on `primes`, which is empty if no operand has one.
inline Trace TraceSum(PrimeSet primes, std::span<const SumTerm> terms) {
  for (const SumTerm& term : terms) {
    Observer* const observer = term.operand != nullptr ? term.operand->observer : nullptr;
    if (observer != nullptr) return {observer, observer->ObserveSum(primes, terms)};
  }
  return {};
}

inline Trace TraceSum(PrimeSet primes, std::initializer_list<SumTerm> terms) {
  return TraceSum(primes, std::span(terms.begin(), terms.size()));
}

}  // namespace keylease::ckks
