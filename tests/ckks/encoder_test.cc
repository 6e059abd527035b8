#include <numbers>

#include "tests/ckks/test_scheme.h"

namespace keylease::ckks::test {
namespace {

TEST(EncoderTest, SlotsAreValuesAtPowersOfThree) {
  const auto context = Context::FromName("model-256").value();
  const Slots slots = TestScheme(context).SampleSlots();
  const std::vector<int64_t> coefficients = GetCenteredCoefficients(
      *context, Encode(*context, slots, {0x1p40, MakePrefixBasis(1)}).value().polynomial, 0);
  for (size_t slot = 0; slot < slots.size(); ++slot) {
    const uint32_t exponent = context->GetParameters().GetGaloisElement(slot);
    std::complex<double> value;
    for (size_t power = 0; power < 256; ++power) {
      value += std::polar(0x1p-40, std::numbers::pi * (exponent * power % 512) / 256) *
               static_cast<double>(coefficients[power]);
    }
    ASSERT_LT(std::abs(value - slots[slot]), 256 * 0x1p-41);
  }
}

TEST(EncoderTest, RoundTripsAtAnyScale) {
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    for (const Parameters& parameters :
         {Parameters::FromName("model-512").value(),
          Parameters::FromBitSizes(512, {60, 30, 60, 50, 60, 60, 60}).value()}) {
      const auto context = std::make_shared<Context>(parameters, instruction_set);
      const Slots slots = TestScheme(context).SampleSlots();
      for (int exponent = 20; exponent < 270; exponent += 3) {
        const double scale = std::ldexp(1.1, exponent);
        const Plaintext plaintext = Encode(*context, slots, {scale, MakePrefixBasis(6)}).value();
        ASSERT_LT(GetMaxDistance(Decode(*context, plaintext.polynomial, scale), slots),
                  50 / scale + kEncoderRelativeError)
            << exponent;
      }
    }
  }
}

TEST(EncoderTest, FloatingPointErrorIsWithinItsBoundAtTheLargestDegree) {
  const auto context = Context::Get(Parameters::FromBitSizes(kMaxRingDegree, {50, 50, 50}).value());
  Slots impulse(kMaxRingDegree / 2);
  impulse[12345] = 1;
  for (const Slots& slots :
       {TestScheme(context).SampleSlots(), impulse, Slots(impulse.size(), 1)}) {
    const Plaintext plaintext = Encode(*context, slots, {0x1p90, MakePrefixBasis(2)}).value();
    EXPECT_LT(GetMaxDistance(Decode(*context, plaintext.polynomial, 0x1p90), slots),
              kEncoderRelativeError / 2);
  }
}

TEST(EncoderTest, CompactPlaintextsActAsTheirRepetition) {
  const auto context = Context::FromName("model-8192").value();
  TestScheme scheme(context);
  const Slots samples = scheme.SampleSlots();
  for (size_t length = 1; length <= samples.size(); length *= 2) {
    std::vector<double> period(length);
    Slots expected(samples.size());
    for (size_t index = 0; index < samples.size(); ++index) {
      expected[index] = period[index % length] = samples[index % length].real();
    }
    const Plaintext plaintext =
        EncodePeriodic(*context, period, {0x1p45, MakePrefixBasis(2)}).value();
    EXPECT_EQ(plaintext.polynomial.GetByteCount(),
              GetPlaintextBytes(context->GetParameters(), length, MakePrefixBasis(2)));
    Ciphertext sum = scheme.Encrypt({}, 0x1p45, 2);
    ASSERT_TRUE(Evaluator(context).AddPlaintextInPlace(sum, plaintext).ok());
    EXPECT_LT(GetMaxDistance(scheme.Decrypt(sum), expected), 1e-9) << length;
  }
}

// An input that sends one of its repetitions relies on it.
TEST(EncoderTest, RepeatedSlotsGiveExactZerosAtAnyScale) {
  const auto context = Context::FromName("model-8192").value();
  Slots slots = TestScheme(context).SampleSlots();
  for (size_t count = 2; count < slots.size(); count *= 2) {
    for (size_t index = 0; index < slots.size(); ++index) {
      slots[index] = slots[index % (slots.size() / count)];
    }
    for (const EncodingPath path : {EncodingPath::kDirect, EncodingPath::kNegated}) {
      const EncodingOptions options{.scale = 0x1.3p100, .basis = MakePrefixBasis(3), .path = path};
      const std::vector<int64_t> coefficients =
          GetCenteredCoefficients(*context, Encode(*context, slots, options).value().polynomial, 0);
      for (size_t power = 0; power < coefficients.size(); ++power) {
        ASSERT_TRUE(power % count == 0 || coefficients[power] == 0) << count << " " << power;
      }
    }
  }
}

TEST(EncoderTest, RefusesWhatItCannotRepresent) {
  const auto context = Context::FromName("model-256").value();
  const std::vector<double> ones(128, 1);
  EXPECT_TRUE(Encode(*context, ones, {0x1p48, MakePrefixBasis(1)}).ok());
  for (const absl::Status& status :
       {Encode(*context, ones, {0x1p49, MakePrefixBasis(1)}).status(),
        Encode(*context, ones, {0, MakePrefixBasis(1)}).status(),
        Encode(*context, ones, {1, MakePrefixBasis(0)}).status(),
        Encode(*context, ones, {1, MakePrefixBasis(18)}).status(),
        Encode(*context, std::vector<double>(129), {1, MakePrefixBasis(1)}).status(),
        Encode(*context, std::vector<double>{1, NAN}, {1, MakePrefixBasis(1)}).status(),
        Encode(*context, std::vector<double>{INFINITY}, {1, MakePrefixBasis(1)}).status(),
        EncodePeriodic(*context, std::vector<double>(3), {1, MakePrefixBasis(1)}).status()}) {
    EXPECT_TRUE(FailsWith(status, ErrorCode::kInvalidArgument));
  }
}

}  // namespace
}  // namespace keylease::ckks::test
