// Adds stages before and after those of a staged plan.
#pragma once

#include <complex>
#include <map>
#include <span>
#include <string>

#include "ckks/evaluator/ciphertext.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// Appends one stage to a plan, with its cost, memory and data flow. Values are indices into the
// plan's. Each operation returns its result. The caller bounds their errors.
class StageBuilder {
 public:
  // The references must outlive it.
  StageBuilder(const ckks::Parameters& parameters, const std::string& name, v1::Plan& plan);

  // Multiplies `value` and its scale by the integer `factor`.
  uint32_t RaiseScale(uint32_t value, double factor);
  // Returns `value` itself if it has only `primes`.
  uint32_t AddDivision(uint32_t value, ckks::PrimeSet primes, double scale);
  // `right` has the data primes of `left`, and no other special primes.
  uint32_t AddSum(uint32_t left, uint32_t right);
  // Adds `elements[(s / repeat_count) mod elements.size()]` to each slot s, and keeps only
  // `primes`.
  uint32_t AddConstant(uint32_t value, ckks::PrimeSet primes,
                       std::span<const std::complex<double>> elements, uint32_t repeat_count);
  // `result` is an existing value on the data primes of `value` and the key's special primes.
  void AddRotation(uint32_t value, const v1::KeySlice& key, uint32_t result);

  // Returns the stage's index.
  uint32_t Finish(std::span<const uint32_t> output_values, bool is_per_batch = false) &&;

 private:
  ckks::Basis GetBasis(uint32_t value) const;
  uint32_t AddValue(const ckks::Basis& basis, double scale);
  v1::Instruction& AddInstruction(std::span<const uint32_t> operands, uint32_t result,
                                  double cost_us, uint64_t scratch_bytes = 0);
  v1::Instruction::Combine& AddCombination(std::span<const uint32_t> operands,
                                           const ckks::Basis& basis, double multiplier);

  const ckks::Parameters& parameters_;
  v1::Plan& plan_;
  v1::Stage stage_;
  uint64_t scratch_bytes_ = 0;
};

// Puts the values, constants and stages of `prefix` before those of `plan`, and renumbers the
// plan's stages and ports. They read each key of `replaced_values` from the value of `prefix` that
// it maps to, which the last stage of `prefix` yields.
void PrependStages(const v1::Plan& prefix, const std::map<uint32_t, uint32_t>& replaced_values,
                   v1::Plan& plan);

}  // namespace keylease::compiler
