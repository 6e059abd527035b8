#include "ckks/bootstrap/transform_factor.h"

#include <bit>

#include "ckks/ring/modulus.h"
#include "tests/ckks/test_scheme.h"

namespace keylease::ckks::test {
namespace {

Slots ApplyFactor(const TransformFactor& factor, const Slots& operand) {
  const int64_t slot_count = std::ssize(operand);
  Slots result(slot_count);
  for (const int64_t offset : ListDiagonalOffsets(factor, slot_count)) {
    const Slots diagonal = ComputeDiagonal(factor, slot_count, offset, 0);
    for (int64_t index = 0; index < slot_count; ++index) {
      result[index] +=
          diagonal[index % diagonal.size()] * operand[(index + offset) & (slot_count - 1)];
    }
  }
  return result;
}

Slots ConjugateOddSlots(Slots slots) {
  for (size_t index = 1; index < slots.size(); index += 2) slots[index] = std::conj(slots[index]);
  return slots;
}

TEST(TransformFactorTest, FactorsTakeCoefficientsToSlotsAndBack) {
  const auto context = Context::FromName("model-512").value();
  const Slots values = TestScheme(context).SampleSlots();
  std::vector<double> coefficients(2 * values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    const size_t power = ReverseBits(index, std::countr_zero(values.size()));
    coefficients[power] = values[index].real();
    coefficients[power + values.size()] = values[index].imag();
  }
  Slots slots = values;
  for (const TransformFactor factor : {TransformFactor{0, 3}, {3, 1}, {4, 4}}) {
    slots = ApplyFactor(factor, slots);
  }
  EXPECT_LT(
      GetMaxDistance(ConjugateOddSlots(slots), ConvertCoefficientsToSlots(*context, coefficients)),
      1e-12);
  for (const TransformFactor factor : {TransformFactor{6, 2, true}, {2, 4, true}, {0, 2, true}}) {
    slots = ApplyFactor(factor, slots);
  }
  EXPECT_LT(GetMaxDistance(slots, values), 1e-12);
}

// A term with one use is weighted within the key product, and a shared one afterward.
TEST(TransformFactorTest, CompactDiagonalsMultiplyLikeTheirSlots) {
  const Parameters parameters = Parameters::FromBitSizes(8192, {50, 50, 31, 50}).value();
  const KeySwitchShape shape{{{0}, {1}, {2}}, {3}};
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    const auto context = std::make_shared<Context>(parameters, instruction_set);
    TestScheme scheme(context);
    const Slots values = scheme.SampleSlots();
    const Ciphertext input = scheme.Encrypt(ConjugateOddSlots(values), 0x1p45, 3);
    const BoundKey key = scheme.MakeHybridKey(v1::KEY_ROLE_ROTATION,
                                              GetTransformGaloisElement(parameters, 5), shape);
    for (const TransformFactor factor : {TransformFactor{0, 2}, {5, 3}, {8, 3, true}, {9, 3}}) {
      const Plaintext plaintext =
          EncodeDiagonal(*context, factor, factor.GetStride(), 3, {0x1p45, shape.GetBasis()})
              .value();
      EXPECT_EQ(plaintext.polynomial.GetByteCount(),
                GetComplexPlaintextBytes(parameters, factor.GetPeriod(), shape.GetBasis()));
      const Slots diagonal = ComputeDiagonal(factor, values.size(), factor.GetStride(), 3);
      Slots expected = RotateSlots(values, 5);
      for (size_t index = 0; index < expected.size(); ++index) {
        expected[index] *= diagonal[index % diagonal.size()];
      }
      const RotationTerm terms[] = {{&key, &plaintext, 0}, {&key, &plaintext, 1}};
      for (const size_t term_count : {1, 2}) {
        const auto sums = Evaluator(context).SumRotations(input, {terms, term_count}).value();
        EXPECT_LT(GetMaxDistance(ConjugateOddSlots(scheme.Decrypt(sums.back())), expected), 1e-7)
            << GetInstructionSetName(instruction_set) << ", first_bit " << factor.first_bit;
      }
    }
  }
}

TEST(TransformFactorTest, RefusesADiagonalThatTheRingLacks) {
  const auto context = Context::FromName("model-512").value();
  const std::pair<TransformFactor, int64_t> cases[] = {{{6, 3}, 0},  {{-1, 3}, 0}, {{0, 0}, 0},
                                                       {{0, 64}, 0}, {{2, 2}, 2},  {{2, 2}, 16},
                                                       {{6, 2}, -64}};
  for (const auto& [factor, offset] : cases) {
    EXPECT_TRUE(FailsWith(
        EncodeDiagonal(*context, factor, offset, 0, {0x1p40, MakePrefixBasis(2)}).status(),
        ErrorCode::kInvalidArgument));
  }
}

TEST(RaiseModulusTest, KeepsTheCenteredCoefficientsOnEveryPrime) {
  const Parameters parameters = Parameters::FromBitSizes(512, {50, 28, 45, 60}).value();
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    const auto context = std::make_shared<Context>(parameters, instruction_set);
    const Evaluator evaluator(context);
    TestScheme scheme(context);
    const Ciphertext input = scheme.Encrypt(scheme.SampleSlots(), 0x1p20, PrimeSet{1});
    const Ciphertext raised = evaluator.RaiseModulus(input, parameters.GetPool()).value();
    EXPECT_EQ(raised.scale, input.scale);
    for (const size_t prime_index : parameters.GetPool()) {
      for (size_t index = 0; index < 2; ++index) {
        EXPECT_EQ(GetCenteredCoefficients(*context, raised.polynomials[index], prime_index),
                  GetCenteredCoefficients(*context, input.polynomials[index], 1));
      }
    }
    for (const absl::Status& status :
         {evaluator.RaiseModulus(raised, parameters.GetPool()).status(),
          evaluator.RaiseModulus(input, {0, 2}).status(),
          evaluator.RaiseModulus(input, {1, 4}).status()}) {
      EXPECT_TRUE(FailsWith(status, ErrorCode::kInvalidArgument));
    }
  }
}

}  // namespace
}  // namespace keylease::ckks::test
