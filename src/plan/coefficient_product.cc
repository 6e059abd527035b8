#include "plan/coefficient_product.h"

#include <fmt/format.h>

#include <utility>

#include "base/status.h"
#include "plan/basis.h"

namespace keylease::plan {
namespace {

// Adds weight * X^exponent modulo X^N + 1. The exponent counts modulo 2N.
void AddMonomial(int64_t weight, size_t exponent, std::vector<double>& coefficients) {
  const size_t degree = coefficients.size();
  coefficients[exponent & (degree - 1)] +=
      static_cast<double>((exponent & degree) == 0 ? weight : -weight);
}

// X^-column moves that column to the first coefficient of its record. The step's automorphism
// later turns the other factor into X^row.
absl::Status AddBlockTerm(const v1::CoefficientLayout& layout,
                          const v1::PlanConstant::BlockTerm& term,
                          std::vector<double>& coefficients) {
  const size_t rank = layout.record_stride();
  if (std::cmp_greater_equal(term.block_index(), layout.weight_blocks_size()) ||
      std::cmp_not_equal(layout.weight_blocks(term.block_index()).weights_size(), rank * rank) ||
      term.step_index() >= rank) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("the plan has no step {} of weight block {} at rank {}",
                                 term.step_index(), term.block_index(), rank));
  }
  const size_t generator = GetBlockGaloisElement(coefficients.size(), rank);
  size_t inverse_element = 1;
  for (size_t step = term.step_index(); step < rank; ++step) inverse_element *= generator;
  const auto& weights = layout.weight_blocks(term.block_index()).weights();
  for (size_t row = 0; row < rank; ++row) {
    for (size_t column = 0; column < rank; ++column) {
      AddMonomial(weights[row * rank + column], row * inverse_element - column, coefficients);
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<ckks::Plaintext> EncodeCoefficientConstant(const ckks::Context& context,
                                                          const v1::Plan& plan,
                                                          const v1::PlanConstant& constant,
                                                          ckks::EncodingPath path) {
  std::vector<double> coefficients(context.GetRingDegree());
  ckks::EncodingOptions options{
      .scale = 1, .basis = GetBasis(context.GetParameters(), constant), .path = path};
  if (constant.has_block_term()) {
    KL_RETURN_IF_ERROR(
        AddBlockTerm(plan.coefficient_layout(), constant.block_term(), coefficients));
    options.exact_divisor = plan.coefficient_layout().record_stride();
  }
  for (int tap = 0; tap < constant.kernel().weights_size(); ++tap) {
    AddMonomial(constant.kernel().weights(tap), -static_cast<size_t>(tap), coefficients);
  }
  return ckks::EncodeCoefficients(context, coefficients, options);
}

absl::StatusOr<ckks::Ciphertext> SumAutomorphisms(const ckks::Evaluator& evaluator,
                                                  std::span<const ckks::PlaintextProduct> products,
                                                  size_t operand_count, const ckks::BoundKey& key) {
  if (products.empty() || products.size() % operand_count != 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("a coefficient product has {} constants for {} operands",
                                 products.size(), operand_count));
  }
  if (products.size() == operand_count) return evaluator.SumProducts(products);
  KL_ASSIGN_OR_RETURN(ckks::Ciphertext sum,
                      evaluator.SumRotatedProducts(products, operand_count, key));
  evaluator.ModDownInPlace(sum);
  return sum;
}

}  // namespace keylease::plan
