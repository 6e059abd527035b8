// The relation of a product with a mask must not repeat that product's own multiplications.
#include <gtest/gtest.h>

#include "ckks/evaluator/evaluator.h"
#include "ckks/kernels/limb_kernels.h"
#include "tests/worker/fault_injection/defective_kernels.h"

namespace keylease::test {
namespace {

TEST(MaskDefectTest, ADefectThatHitsOneProductBreaksTheRelation) {
  const auto context = ckks::Context::Get(ckks::Parameters::FromName("model-256").value());
  if (context->GetInstructionSet() != ckks::InstructionSet::kAvx512Ifma) {
    GTEST_SKIP() << "the defective multiplier needs AVX-512 IFMA";
  }
  const auto draw_polynomial = [&](size_t index) {
    return ckks::ExpandSeed(*context, std::string(ckks::kSeedSize, 'x'), index,
                            {ckks::PrimeSet{0}});
  };
  ckks::Ciphertext value{.scale = 1};
  for (const size_t index : {0, 1}) value.polynomials.push_back(draw_polynomial(index));
  const ckks::Plaintext mask{draw_polynomial(2), 1};
  const uint64_t* const operand = value.polynomials[0].FindLimb(0);
  const ckks::Evaluator evaluator(context);
  const ckks::Checksum expected =
      evaluator.MultiplyMask(value, mask).value().polynomials[0].ComputeChecksum();
  const std::vector<uint64_t> weights(2 * context->GetRingDegree(), 1);
  size_t changed_count = 0;
  for (size_t index = 0; index < context->GetRingDegree(); ++index) {
    constexpr uint64_t kPatternMask = (uint64_t{1} << 40) - 1;
    multiplier_defect = {kPatternMask,
                         (operand[index] ^ mask.polynomial.GetLimb(0)[index]) & kPatternMask,
                         uint64_t{1} << index % 52, 0xff};
    ckks::Ciphertext product = evaluator.MultiplyMask(value, mask).value();
    const ckks::ProductSums sums =
        context->GetKernels(0).ReadProduct({{{operand},
                                             1,
                                             {},
                                             {product.polynomials[0].GetLimb(0).data()},
                                             {mask.polynomial.FindLimb(0)}},
                                            1,
                                            false,
                                            weights.data()});
    multiplier_defect = {};
    if (product.polynomials[0].ComputeChecksum() == expected) continue;
    ++changed_count;
    EXPECT_FALSE(sums.is_consistent) << index;
  }
  EXPECT_GT(changed_count, 0);
}

}  // namespace
}  // namespace keylease::test
