#include <set>
#include <thread>

#include "base/digest.h"
#include "tests/ckks/test_scheme.h"

namespace keylease::ckks::test {
namespace {

#define ASSERT_OK(expression) ASSERT_EQ((expression), absl::OkStatus())

struct TestParameters {
  std::string name;
  size_t ring_degree;
  std::vector<int> bit_sizes;
  double scale;
};

void PrintTo(const TestParameters& parameters, std::ostream* stream) { *stream << parameters.name; }

void RunOnThreads(size_t count, const std::function<void(size_t)>& body) {
  std::vector<std::jthread> threads;
  threads.reserve(count);
  for (size_t index = 0; index < count; ++index) threads.emplace_back(body, index);
}

class EvaluatorTest : public testing::TestWithParam<TestParameters> {
 protected:
  static constexpr size_t kLimbCount = 5;
  static constexpr double kTolerance = 1e-4;

  Ciphertext Encrypt(const Slots& slots) { return scheme_.Encrypt(slots, scale_, kLimbCount); }
  Plaintext EncodeSlots(const Slots& slots, const Basis& basis) const {
    return Encode(*context_, slots, {scale_, basis}).value();
  }
  void ExpectSlots(const Ciphertext& ciphertext, const Slots& expected) const {
    EXPECT_LT(GetMaxDistance(scheme_.Decrypt(ciphertext), expected), kTolerance);
  }
  std::string GetDigest(const Ciphertext& ciphertext) const {
    return EncodeHex(ComputeDigest(SerializeCiphertext(*context_, ciphertext)));
  }
  Slots Fill(double value) const { return Slots(x_.size(), value); }

  const Parameters parameters_ =
      Parameters::FromBitSizes(GetParam().ring_degree, GetParam().bit_sizes).value();
  const Basis over_q_ = parameters_.GetChainBasis(kLimbCount);
  const Basis over_qp_ = parameters_.GetChainBasis(kLimbCount, true);
  const double scale_ = GetParam().scale;
  const std::shared_ptr<const Context> context_ = Context::Get(parameters_);
  const Evaluator evaluator_{context_};
  TestScheme scheme_{context_};
  const Slots x_ = scheme_.SampleSlots();
  const Slots y_ = scheme_.SampleSlots();
};

TEST_P(EvaluatorTest, AddsAcrossBasesAndLimbCounts) {
  const BoundKey key = scheme_.MakeRotationKey(1, kLimbCount);
  const Ciphertext over_q = Encrypt(x_).Clone(PrimeSet::MakePrefix(3));
  const Ciphertext over_qp = evaluator_.Rotate(Encrypt(y_), key).value();
  const std::pair<const Ciphertext*, Slots> operands[] = {{&over_q, x_},
                                                          {&over_qp, RotateSlots(y_, 1)}};
  for (const auto& [left, left_slots] : operands) {
    for (const auto& [right, right_slots] : operands) {
      Ciphertext result = left->Clone();
      ASSERT_OK(evaluator_.AddInPlace(result, *right));
      ExpectSlots(result, CombineSlots(left_slots, right_slots, std::plus()));
      ASSERT_OK(evaluator_.AddMultipleInPlace(result, *left, -2, 1));
      ExpectSlots(result, CombineSlots(right_slots, left_slots, std::minus()));
      ASSERT_OK(evaluator_.AddMultipleInPlace(result, *right, -2, 1));
      ASSERT_OK(evaluator_.AddMultipleInPlace(result, *left, 1, 1));
      ExpectSlots(result, CombineSlots(Fill(0), right_slots, std::minus()));
    }
  }
}

TEST_P(EvaluatorTest, AppliesScalarsAndPlaintextsInBothBases) {
  const BoundKey key = scheme_.MakeRotationKey(-1, kLimbCount);
  Ciphertext inputs[] = {Encrypt(x_), evaluator_.Rotate(Encrypt(RotateSlots(x_, 1)), key).value()};
  for (Ciphertext& value : inputs) {
    ASSERT_OK(evaluator_.AddPlaintextInPlace(value, EncodeSlots(y_, over_q_)));
    value = evaluator_.MultiplyPlaintext(value, EncodeSlots(y_, value.GetBasis())).value();
    ASSERT_OK(evaluator_.MultiplyScalarInPlace(value, -0.375, scale_));
    // The scale is now above 2^100.
    ASSERT_OK(evaluator_.AddScalarInPlace(value, -1.25));
    ASSERT_OK(evaluator_.RescaleInPlace(value));
    ExpectSlots(value,
                CombineSlots(x_, y_, [](auto x, auto y) { return (x + y) * y * -0.375 - 1.25; }));
  }
}

TEST_P(EvaluatorTest, SumsMoreProductsThanOneKernelCallHolds) {
  const Ciphertext square = evaluator_.Multiply(Encrypt(x_), Encrypt(x_)).value();
  const Plaintext weights = EncodeSlots(CombineSlots(y_, Fill(130), std::divides()), over_q_);
  const std::vector<PlaintextProduct> products(130, {&square, &weights});
  ExpectSlots(evaluator_.SumProducts(products).value(),
              CombineSlots(x_, y_, [](auto x, auto y) { return x * x * y; }));
}

TEST_P(EvaluatorTest, SumsCyclicProductsAsSeparateSumsDo) {
  const Ciphertext inputs[] = {Encrypt(x_), Encrypt(y_), Encrypt(Fill(0.5))};
  const Plaintext weights[] = {EncodeSlots(y_, over_q_), EncodeSlots(Fill(2), over_q_),
                               EncodeSlots(x_, over_q_)};
  const auto list_products = [&](size_t shift) {
    std::vector<PlaintextProduct> products(3);
    for (size_t index = 0; index < products.size(); ++index) {
      products[index] = {&inputs[index], &weights[(index + shift) % products.size()]};
    }
    return products;
  };
  const Context& context = evaluator_.GetContext();
  for (const size_t sum_count : {1, 2, 3}) {
    const auto sums = evaluator_.SumCyclicProducts(list_products(0), sum_count).value();
    ASSERT_EQ(sums.size(), sum_count);
    for (size_t shift = 0; shift < sum_count; ++shift) {
      EXPECT_EQ(SerializeCiphertext(context, sums[shift]),
                SerializeCiphertext(context, evaluator_.SumProducts(list_products(shift)).value()));
    }
  }
  EXPECT_FALSE(evaluator_.SumCyclicProducts(list_products(0), 4).ok());
}

TEST_P(EvaluatorTest, MultipliesAndRelinearizesAtEveryLevel) {
  const BoundKey key =
      scheme_.BindKey(scheme_.GenerateKey(MakeSlice(v1::KEY_ROLE_RELINEARIZATION, kLimbCount)));
  const Ciphertext factor = Encrypt(y_);
  Ciphertext product = Encrypt(x_);
  Slots expected = x_;
  while (product.GetLimbCount() > 1) {
    expected = CombineSlots(expected, y_, std::multiplies());
    product = evaluator_.Multiply(product, factor).value();
    ExpectSlots(product, expected);
    product = evaluator_.Relinearize(product, key).value();
    Ciphertext in_two_steps = product.Clone();
    evaluator_.ModDownInPlace(in_two_steps);
    ASSERT_OK(evaluator_.RescaleInPlace(in_two_steps));
    ASSERT_OK(evaluator_.RescaleInPlace(product));
    EXPECT_EQ(GetDigest(product), GetDigest(in_two_steps));
    ExpectSlots(product, expected);
  }
  EXPECT_TRUE(FailsWith(evaluator_.RescaleInPlace(product), ErrorCode::kInvalidArgument));
}

TEST_P(EvaluatorTest, RotatesWithEachPrefixOfAKey) {
  for (const int64_t steps : {1, -3, 77}) {
    const SerializedKey key = scheme_.GenerateKey(scheme_.MakeRotationSlice(steps, kLimbCount));
    for (size_t limb_count = 1; limb_count <= kLimbCount; ++limb_count) {
      const std::string prefix =
          key.bytes.substr(0, key.entry.header_size() + GetWireKeyBytes(parameters_, limb_count));
      const BoundKey slice = ResidentKey::Load(context_, scheme_.GetIdentity(), key.entry, prefix)
                                 .value()
                                 ->Bind(scheme_.GetIdentity(), key.entry.key_digest(),
                                        scheme_.MakeRotationSlice(steps, limb_count))
                                 .value();
      const Ciphertext once =
          evaluator_.Rotate(Encrypt(x_).Clone(PrimeSet::MakePrefix(limb_count)), slice).value();
      ExpectSlots(once, RotateSlots(x_, steps));
      ExpectSlots(evaluator_.Rotate(once, slice).value(), RotateSlots(x_, 2 * steps));
    }
  }
}

TEST_P(EvaluatorTest, ConjugatesAndSwitchesKeys) {
  const BoundKey conjugation_key = scheme_.BindKey(scheme_.GenerateKey(
      MakeSlice(v1::KEY_ROLE_CONJUGATION, kLimbCount, parameters_.GetConjugationElement())));
  ExpectSlots(evaluator_.Conjugate(Encrypt(x_), conjugation_key).value(),
              CombineSlots(x_, x_, [](auto x, auto /*unused*/) { return std::conj(x); }));
  TestScheme source(context_, 2);
  const BoundKey switch_key = scheme_.BindKey(scheme_.GenerateKey(
      MakeSlice(v1::KEY_ROLE_SWITCH, kLimbCount), KeyEncoding::kSeeded, &source));
  ExpectSlots(evaluator_.SwitchKey(source.Encrypt(x_, scale_, kLimbCount), switch_key).value(), x_);
}

TEST_P(EvaluatorTest, SumsHoistedRotationsWithinTheStatedWorkspace) {
  const BoundKey keys[] = {scheme_.MakeRotationKey(1, kLimbCount),
                           scheme_.MakeRotationKey(6, kLimbCount),
                           scheme_.MakeRotationKey(9, kLimbCount)};
  const Plaintext dense = EncodeSlots(y_, over_qp_);
  const double period[] = {0.5, -1, 0.25, 0.75};
  const Plaintext compact = EncodePeriodic(*context_, period, {scale_, over_qp_}).value();
  const RotationTerm terms[] = {{nullptr, &dense, 0},   {&keys[0], &compact, 0},
                                {&keys[0], nullptr, 1}, {nullptr, nullptr, 1},
                                {&keys[1], nullptr, 1}, {&keys[2], nullptr, 2},
                                {&keys[1], nullptr, 3}};
  const Ciphertext inputs[] = {Encrypt(x_),
                               evaluator_.Rotate(Encrypt(RotateSlots(x_, -1)), keys[0]).value()};
  for (const Ciphertext& input : inputs) {
    ResetPeakMemoryUsage();
    const std::vector<Ciphertext> sums = evaluator_.SumRotations(input, terms).value();
    const MemoryPoolUsage usage = GetMemoryPoolUsage();
    EXPECT_LE(usage.peak_allocated_bytes - usage.allocated_bytes,
              GetWorkspaceBytes(parameters_, kLimbCount, std::size(keys)));
    Slots weighted = RotateSlots(x_, 1);
    for (size_t index = 0; index < x_.size(); ++index) {
      weighted[index] = weighted[index] * period[index % 4] + x_[index] * y_[index];
    }
    ASSERT_EQ(sums.size(), 4);
    ExpectSlots(sums[0], weighted);
    ExpectSlots(sums[1], CombineSlots(CombineSlots(x_, RotateSlots(x_, 1), std::plus()),
                                      RotateSlots(x_, 6), std::plus()));
    ExpectSlots(sums[2], RotateSlots(x_, 9));
    ExpectSlots(sums[3], RotateSlots(x_, 6));
  }
}

TEST_P(EvaluatorTest, AddendsOfHoistedRotationsGiveTheBytesOfASeparateAddition) {
  const BoundKey keys[] = {scheme_.MakeRotationKey(1, kLimbCount),
                           scheme_.MakeRotationKey(6, kLimbCount)};
  const Plaintext weights = EncodeSlots(y_, over_qp_);
  // The sums have a weighted key, a shared one with and without weights, and no key.
  const RotationTerm terms[] = {{&keys[0], &weights, 0},
                                {&keys[1], &weights, 1},
                                {&keys[1], nullptr, 2},
                                {nullptr, nullptr, 3}};
  const Ciphertext input = Encrypt(x_);
  const Ciphertext* const inputs[] = {&input, &input};
  const Ciphertext rotated = evaluator_.Rotate(Encrypt(y_), keys[0]).value();
  const std::vector<Ciphertext> plain_sums = evaluator_.SumRotations(input, terms).value();
  std::vector<std::vector<Ciphertext>> addends(2);
  std::vector<std::string> expected_digests;
  for (const Ciphertext& plain_sum : plain_sums) {
    Ciphertext& addend = addends[1].emplace_back(rotated.Clone());
    addend.scale = plain_sum.scale;
    Ciphertext expected = plain_sum.Clone();
    ASSERT_TRUE(evaluator_.AddInPlace(expected, addend).ok());
    expected_digests.push_back(GetDigest(expected));
  }
  const auto sums =
      evaluator_.SumRotationsOfBatch(inputs, terms, DigitWidth::kOnePrime, std::move(addends))
          .value();
  for (size_t index = 0; index < plain_sums.size(); ++index) {
    EXPECT_EQ(GetDigest(sums[0][index]), GetDigest(plain_sums[index])) << index;
    EXPECT_EQ(GetDigest(sums[1][index]), expected_digests[index]) << index;
  }
  std::vector<std::vector<Ciphertext>> too_few(1);
  too_few[0].push_back(rotated.Clone());
  EXPECT_FALSE(
      evaluator_.SumRotationsOfBatch(inputs, terms, DigitWidth::kOnePrime, std::move(too_few))
          .ok());
}

TEST_P(EvaluatorTest, SumsRotatedProductsAsSeparateOperationsDo) {
  const BoundKey key = scheme_.MakeRotationKey(3, kLimbCount);
  const Ciphertext operand = Encrypt(x_);
  const Plaintext weights[] = {EncodeSlots(y_, over_q_), EncodeSlots(x_, over_q_),
                               EncodeSlots(Fill(0.5), over_q_)};
  for (const size_t group_size : {1, 4, 130}) {
    std::vector<PlaintextProduct> products;
    std::optional<Ciphertext> expected;
    for (const Plaintext& plaintext : weights) {
      products.insert(products.begin(), group_size, {&operand, &plaintext});
      Ciphertext sum = evaluator_.SumProducts(std::span(products).first(group_size)).value();
      if (expected)
        ASSERT_OK(evaluator_.AddInPlace(sum, evaluator_.Rotate(*expected, key).value()));
      expected = std::move(sum);
    }
    EXPECT_EQ(GetDigest(evaluator_.SumRotatedProducts(products, group_size, key).value()),
              GetDigest(*expected));
    EXPECT_FALSE(evaluator_.SumRotatedProducts(products, 2 * group_size, key).ok());
  }
}

TEST_P(EvaluatorTest, EveryConfigurationGivesIdenticalBytes) {
  std::string expected;
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    for (const KeyStorage storage :
         {KeyStorage::kWords, KeyStorage::kPacked, KeyStorage::kSeeded, KeyStorage::kAuto}) {
      for (const KeyEncoding encoding : {KeyEncoding::kSeeded, KeyEncoding::kBothHalves}) {
        const auto context = std::make_shared<Context>(parameters_, instruction_set);
        const Evaluator evaluator(context,
                                  encoding == KeyEncoding::kSeeded ? ParallelFor() : RunOnThreads);
        TestScheme scheme(context);
        const BoundKey key = scheme.BindKey(
            scheme.GenerateKey(scheme.MakeRotationSlice(5, kLimbCount), encoding), storage);
        const Plaintext weights = Encode(*context, y_, {scale_, over_qp_}).value();
        const RotationTerm terms[] = {{&key, &weights, 0}};
        const Ciphertext inputs[] = {scheme.Encrypt(x_, scale_, kLimbCount),
                                     scheme.Encrypt(y_, scale_, kLimbCount)};
        const Ciphertext* const batch[] = {&inputs[0], &inputs[1]};
        auto sums = evaluator.SumRotationsOfBatch(batch, terms).value();
        EXPECT_EQ(GetDigest(sums[1][0]),
                  GetDigest(evaluator.SumRotations(inputs[1], terms).value()[0]));
        Ciphertext result = evaluator.Rotate(sums[0][0], key).value();
        ASSERT_OK(evaluator.RescaleInPlace(result));
        if (expected.empty()) expected = GetDigest(result);
        EXPECT_EQ(GetDigest(result), expected)
            << GetInstructionSetName(instruction_set) << ", " << GetKeyStorageName(storage);
      }
    }
  }
}

// Uncentered digits or floored divisions would concentrate error in the slots with roots near 1.
TEST_P(EvaluatorTest, RoundingIsUnbiasedInTheFirstSlot) {
  constexpr int kTrialCount = 8;
  const Ciphertext input = Encrypt(Fill(0));
  double first_slot_energy = 0;
  double mean_energy = 0;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    const Slots errors =
        scheme_.Decrypt(evaluator_.Rotate(input, scheme_.MakeRotationKey(1, kLimbCount)).value());
    first_slot_energy += std::norm(errors[0]);
    for (const auto& error : errors) mean_energy += std::norm(error) / errors.size();
  }
  EXPECT_LT(first_slot_energy, 10 * mean_energy);
}

TEST_P(EvaluatorTest, RefusesMismatchedOperands) {
  Ciphertext input = Encrypt(x_);
  const BoundKey shallow_key = scheme_.MakeRotationKey(1, kLimbCount - 1);
  const BoundKey key = scheme_.MakeRotationKey(1, kLimbCount);
  EXPECT_TRUE(FailsWith(evaluator_.Rotate(input, shallow_key).status(), ErrorCode::kMissingKey));
  EXPECT_TRUE(FailsWith(evaluator_.Conjugate(input, key).status(), ErrorCode::kKeyMismatch));
  const BoundKey foreign_key =
      TestScheme(Context::FromName("model-512").value()).MakeRotationKey(1, kLimbCount);
  EXPECT_TRUE(FailsWith(evaluator_.Rotate(input, foreign_key).status(), ErrorCode::kKeyMismatch));

  const Plaintext over_q = EncodeSlots(y_, over_q_);
  const RotationTerm narrow_plaintext[] = {{&key, &over_q, 0}};
  const RotationTerm missing_sum[] = {{&key, nullptr, 1}, {nullptr, nullptr, 1}};
  const Ciphertext square = evaluator_.Multiply(input, input).value();
  const std::string digest = GetDigest(input);
  for (const absl::Status& status :
       {evaluator_.AddInPlace(input, square), evaluator_.AddInPlace(input, Ciphertext()),
        evaluator_.Rotate(square, key).status(), evaluator_.Multiply(square, square).status(),
        evaluator_.DropPrimesInPlace(input, {0, kLimbCount}),
        evaluator_.AddScalarInPlace(input, std::nan("")),
        evaluator_.SumRotations(input, narrow_plaintext).status(),
        evaluator_.SumRotations(input, missing_sum).status()}) {
    EXPECT_TRUE(FailsWith(status, ErrorCode::kInvalidArgument));
  }
  EXPECT_EQ(GetDigest(input), digest);
}

// 19 and 18 limbs make several groups of digits at both widths, with and without a single prime.
TEST(EvaluatorLimitsTest, TwoPrimeDigitsAreAccurateBeforeARescale) {
  constexpr double kScale = 0x1p45;
  std::vector<int> bit_sizes(20, 45);
  bit_sizes.front() = bit_sizes.back() = 50;
  const Parameters parameters = Parameters::FromBitSizes(4096, bit_sizes).value();
  std::set<std::string> results;
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    const auto context = std::make_shared<Context>(parameters, instruction_set);
    const Evaluator evaluator(context);
    TestScheme scheme(context);
    const BoundKey relinearization_key = scheme.BindKey(
        scheme.GenerateKey(MakeSlice(v1::KEY_ROLE_RELINEARIZATION, 19)), KeyStorage::kSeeded);
    const BoundKey rotation_key = scheme.MakeRotationKey(3, 19);
    const Slots slots = scheme.SampleSlots();
    const Slots expected = RotateSlots(CombineSlots(slots, slots, std::multiplies()), 3);
    std::string bytes;
    for (const size_t limb_count : {19, 18, 3, 2}) {
      const Ciphertext input = scheme.Encrypt(slots, kScale, limb_count);
      for (const DigitWidth width : {DigitWidth::kOnePrime, DigitWidth::kTwoPrimes}) {
        Ciphertext result = evaluator.Multiply(input, input).value();
        result = evaluator.Relinearize(result, relinearization_key, width).value();
        result = evaluator.Rotate(result, rotation_key, width).value();
        ASSERT_OK(evaluator.RescaleInPlace(result));
        EXPECT_LT(GetMaxDistance(scheme.Decrypt(result), expected), 1e-8) << limb_count;
        bytes += SerializeCiphertext(*context, result);
      }
    }
    results.insert(ComputeDigest(bytes));
  }
  EXPECT_EQ(results.size(), 1);
}

// The error bounds allow 32 deviations, so a test of a bound rarely notices a wrong variance.
TEST(EvaluatorLimitsTest, TwoPrimeNoiseHasTheVarianceOfTheCompilersModel) {
  constexpr double kScale = 0x1p35;
  // Of TestScheme's errors, which are uniform from -5 to 5.
  constexpr double kErrorVariance = 10;
  const auto context = Context::FromName("model-8192").value();
  const Parameters& parameters = context->GetParameters();
  const Evaluator evaluator(context);
  TestScheme scheme(context);
  const BoundKey key =
      scheme.BindKey(scheme.GenerateKey(MakeSlice(v1::KEY_ROLE_RELINEARIZATION, 16)));
  for (const size_t limb_count : {2, 3, 7, 16}) {
    const Ciphertext factor = scheme.Encrypt(scheme.SampleSlots(), kScale, limb_count);
    const Ciphertext square = evaluator.Multiply(factor, factor).value();
    const Ciphertext result = evaluator.Relinearize(square, key, DigitWidth::kTwoPrimes).value();
    double variance = 0;
    for (const auto noise :
         CombineSlots(scheme.Decrypt(result), scheme.Decrypt(square), std::minus())) {
      variance += std::norm(noise * square.scale) / parameters.GetSlotCount();
    }
    double expected_variance = 0;
    for (const auto [begin, end] : ListDigits(limb_count, DigitWidth::kTwoPrimes)) {
      double deviation = 1.0 * parameters.GetRingDegree() / parameters.GetSpecialPrime();
      for (size_t index = begin; index < end; ++index)
        deviation *= parameters.GetDataPrimes()[index];
      expected_variance += (end - begin) * kErrorVariance * deviation * deviation / 12;
    }
    EXPECT_NEAR(variance / expected_variance, 1, 0.1) << limb_count;
  }
}

// Released plans state their workspace, so no later evaluator may need more.
TEST(EvaluatorLimitsTest, TwoPrimeDigitsAndRescalesFitTheWorkspace) {
  const auto context = Context::FromName("model-4096").value();
  const Evaluator evaluator(context);
  TestScheme scheme(context);
  const BoundKey key =
      scheme.BindKey(scheme.GenerateKey(scheme.MakeRotationSlice(1, 16)), KeyStorage::kSeeded);
  for (const size_t limb_count : {2, 3, 16}) {
    const auto expect_within_workspace = [&] {
      const MemoryPoolUsage usage = GetMemoryPoolUsage();
      EXPECT_LE(usage.peak_allocated_bytes - usage.allocated_bytes,
                GetWorkspaceBytes(context->GetParameters(), limb_count))
          << limb_count;
    };
    const Ciphertext input =
        evaluator.Rotate(scheme.Encrypt(scheme.SampleSlots(), 0x1p45, limb_count), key).value();
    ResetPeakMemoryUsage();
    Ciphertext result = evaluator.Rotate(input, key, DigitWidth::kTwoPrimes).value();
    expect_within_workspace();
    ResetPeakMemoryUsage();
    ASSERT_OK(evaluator.RescaleInPlace(result));
    expect_within_workspace();
  }
}

TEST(EvaluatorLimitsTest, SwitchesKeysAtTheLargestDegreeAndLimbCount) {
  for (const auto& [degree, limb_count] :
       {std::pair{kMaxRingDegree, size_t{3}}, {kMinRingDegree, kMaxLimbCount}}) {
    for (const int bit_count : {45, 50}) {
      const Parameters parameters =
          Parameters::FromBitSizes(degree, std::vector(limb_count + 1, bit_count)).value();
      for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
        const auto context = std::make_shared<Context>(parameters, instruction_set);
        TestScheme scheme(context);
        const Slots slots = scheme.SampleSlots();
        const BoundKey keys[] = {scheme.MakeRotationKey(1, limb_count),
                                 scheme.MakeRotationKey(1000, limb_count)};
        const RotationTerm terms[] = {{&keys[0]}, {&keys[1]}};
        const Evaluator evaluator(context);
        const auto sums =
            evaluator.SumRotations(scheme.Encrypt(slots, 0x1p45, limb_count), terms).value();
        EXPECT_LT(GetMaxDistance(
                      scheme.Decrypt(evaluator.Rotate(sums[0], keys[0]).value()),
                      CombineSlots(RotateSlots(slots, 2), RotateSlots(slots, 1001), std::plus())),
                  1e-6);
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    ParameterSets, EvaluatorTest,
    testing::Values(TestParameters{"SmallestRing", 256, {50, 45, 45, 45, 45, 45, 50}, 0x1p45},
                    TestParameters{"OneTile", 2048, {50, 45, 45, 45, 45, 50}, 0x1p45},
                    TestParameters{"FourTiles", 8192, {47, 39, 39, 39, 39, 50}, 0x1p39},
                    TestParameters{"SixtyBitPrimes", 4096, {60, 40, 40, 40, 40, 60}, 0x1p40}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace keylease::ckks::test
