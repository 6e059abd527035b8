// The real ring's parameters, encoder and automorphisms.
#include <numbers>

#include "ckks/evaluator/encoder.h"
#include "ckks/ring/automorphism.h"
#include "ckks/ring/catalog.h"
#include "ckks/ring/parameter_choice.h"
#include "tests/ckks/test_scheme.h"

namespace keylease::ckks::test {
namespace {

constexpr double kScale = 0x1p40;

class RealRingTest : public testing::Test {
 protected:
  Slots SampleRealSlots() {
    Slots slots = scheme_.SampleSlots();
    for (std::complex<double>& slot : slots) slot.imag(0);
    return slots;
  }

  const Parameters parameters_ =
      Parameters::FromBitSizes(4096, {50, 40, 50, 50}, RingType::kReal).value();
  const std::shared_ptr<const Context> context_ = Context::Get(parameters_);
  const Evaluator evaluator_{context_};
  TestScheme scheme_{context_};
};

TEST_F(RealRingTest, TheDigestCoversTheRingType) {
  v1::ParameterSet proto = parameters_.ToProto();
  EXPECT_EQ(Parameters::FromProto(proto).value(), parameters_);
  proto.clear_is_real_ring();
  EXPECT_NE(Parameters::FromProto(proto).value(), parameters_);
  proto = GetCatalog()[3].ToProto();
  proto.set_is_real_ring(true);
  EXPECT_TRUE(FailsWith(Parameters::FromProto(proto).status(), ErrorCode::kInvalidArgument));
}

TEST_F(RealRingTest, OnlyAutoHasTheRealPoolsAndTheyAreNoLargerThanTheCyclotomicOnes) {
  const std::span<const Parameters> pools = GetCatalog(RingType::kReal);
  ASSERT_EQ(pools.size(), 4);
  for (size_t index = 0; index < pools.size(); ++index) {
    const Parameters& pool = pools[index];
    const Parameters& cyclotomic = GetCatalog()[index];
    EXPECT_EQ(pool.GetSlotCount(), cyclotomic.GetRingDegree());
    EXPECT_LE(pool.GetModulusBits(pool.GetPool()),
              std::ceil(cyclotomic.GetModulusBits(cyclotomic.GetPool())));
    EXPECT_EQ(ParameterChoice().FindRing(pool.GetDigest()).value(), pool);
    EXPECT_FALSE(ParameterChoice::FromName(pool.GetName()).ok());
    EXPECT_FALSE(ParameterChoice::FromProto(pool.ToProto()).ok());
  }
}

TEST_F(RealRingTest, ASlotIsTheValueAtARootOfOrderFourN) {
  const Slots slots = SampleRealSlots();
  const std::vector<double> coefficients = ConvertSlotsToCoefficients(*context_, slots);
  ASSERT_EQ(coefficients.size(), slots.size());
  const size_t order = parameters_.GetRootOrder();
  for (const size_t slot : {0, 1, 2049, 4095}) {
    double value = coefficients[0];
    for (size_t index = 1; index < coefficients.size(); ++index) {
      const size_t exponent = index * parameters_.GetGaloisElement(slot) % order;
      value += 2 * coefficients[index] * std::cos(2 * std::numbers::pi * exponent / order);
    }
    EXPECT_NEAR(value, slots[slot].real(), 1e-12);
  }
  EXPECT_LE(GetMaxDistance(ConvertCoefficientsToSlots(*context_, coefficients), slots),
            2 * kEncoderRelativeError);
}

TEST_F(RealRingTest, RefusesImaginaryPartsConjugationsAndFolding) {
  EXPECT_TRUE(
      FailsWith(Encode(*context_, scheme_.SampleSlots(), {kScale, MakePrefixBasis(1)}).status(),
                ErrorCode::kInvalidArgument));
  EXPECT_FALSE(ValidateKeySlice(parameters_, MakeSlice(v1::KEY_ROLE_CONJUGATION, 1,
                                                       parameters_.GetConjugationElement()))
                   .ok());
  EXPECT_FALSE(
      ValidateCompaction(parameters_, PrimeSet{0}, {.selection = {.end = 2048}, .is_folded = true})
          .ok());
}

TEST_F(RealRingTest, RotatesOverAllSlots) {
  const Slots slots = SampleRealSlots();
  const Ciphertext input = scheme_.Encrypt(slots, kScale, 2);
  for (const size_t steps : {1, 2, 2048, 4095}) {
    const Ciphertext rotated = evaluator_.Rotate(input, scheme_.MakeRotationKey(steps, 2)).value();
    EXPECT_LE(GetMaxDistance(scheme_.Decrypt(rotated), RotateSlots(slots, steps)), 1e-6) << steps;
  }
}

TEST_F(RealRingTest, APeriodicPlaintextMultipliesEachSlot) {
  const Slots slots = SampleRealSlots();
  const Ciphertext input = scheme_.Encrypt(slots, kScale, 2);
  for (const size_t length : {1, 2, 64, 256, 1024, 4096}) {
    std::vector<double> period(length);
    for (size_t index = 0; index < length; ++index) period[index] = std::sin(index + 1);
    const EncodingOptions options{kScale, MakePrefixBasis(2), {}, 1, EncodingPath::kNegated};
    const Plaintext plaintext = EncodePeriodic(*context_, period, options).value();
    EXPECT_EQ(plaintext.polynomial.GetLimbSize() * 2 * sizeof(uint64_t),
              GetPlaintextBytes(parameters_, length, options.basis));
    Slots expected = slots;
    for (size_t index = 0; index < slots.size(); ++index) expected[index] *= period[index % length];
    const Ciphertext product = evaluator_.MultiplyPlaintext(input, plaintext).value();
    EXPECT_LE(GetMaxDistance(scheme_.Decrypt(product), expected), 1e-6) << length;
  }
}

TEST_F(RealRingTest, AnAutomorphismOfCoefficientsEqualsThatOfResidues) {
  std::mt19937_64 random(1);
  std::vector<int64_t> coefficients(parameters_.GetRingDegree());
  for (int64_t& coefficient : coefficients) coefficient = random() % 100;
  const Polynomial input = TransformCoefficients(*context_, coefficients, 100, MakePrefixBasis(1));
  for (const size_t steps : {1, 2, 2048, 4095}) {
    const uint32_t element = parameters_.GetGaloisElement(steps);
    std::vector<int64_t> mapped(coefficients.size());
    for (size_t index = 0; index < mapped.size(); ++index) {
      const auto [target, sign] = MapCoefficient(parameters_, element, index);
      mapped[target] = sign * coefficients[index];
    }
    EXPECT_EQ(TransformCoefficients(*context_, mapped, 100, MakePrefixBasis(1)).ComputeChecksum(),
              ApplyAutomorphism(*context_, input, element).ComputeChecksum());
  }
}

}  // namespace
}  // namespace keylease::ckks::test
