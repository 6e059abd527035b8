// Linear maps on records that lie in the coefficients. See docs/compiler.md.
//
// With R coefficients per record, the R automorphisms X -> X^(1 + 2Nt/R) leave X^R unchanged. The
// sum of all of them keeps only the first coefficient of each record, so any R x R matrix is a sum
// of these automorphisms, each applied to a product with a plaintext. No record affects another.
#pragma once

#include <span>

#include "absl/status/statusor.h"
#include "ckks/evaluator/evaluator.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::plan {

// Generates those automorphisms, for a power of two `rank` from 2 to N / 2.
inline uint32_t GetBlockGaloisElement(size_t ring_degree, size_t rank) {
  return 1 + 2 * ring_degree / rank;
}

// For a constant of `plan` with a kernel or a block term.
absl::StatusOr<ckks::Plaintext> EncodeCoefficientConstant(const ckks::Context& context,
                                                          const v1::Plan& plan,
                                                          const v1::PlanConstant& constant,
                                                          ckks::EncodingPath path);

// Computes an Instruction.CoefficientProduct by Horner's rule, so that one key serves all steps.
// `products` has `operand_count` entries for each of one or more steps.
absl::StatusOr<ckks::Ciphertext> SumAutomorphisms(const ckks::Evaluator& evaluator,
                                                  std::span<const ckks::PlaintextProduct> products,
                                                  size_t operand_count, const ckks::BoundKey& key);

}  // namespace keylease::plan
