// Key switches with hybrid keys, and divisions to any primes.

#include <numeric>
#include <set>

#include "base/digest.h"
#include "ckks/keys/key_summation.h"
#include "ckks/ring/catalog.h"
#include "tests/ckks/test_scheme.h"

namespace keylease::ckks::test {
namespace {

constexpr double kScale = 0x1p30;
constexpr KeyStorage kStorages[] = {KeyStorage::kWords, KeyStorage::kPacked, KeyStorage::kSeeded,
                                    KeyStorage::kAuto};

double ComputeVariance(const std::vector<double>& left, const std::vector<double>& right,
                       double scale) {
  double sum = 0;
  for (size_t index = 0; index < left.size(); ++index) {
    sum += std::pow((left[index] - right[index]) * scale, 2);
  }
  return sum / left.size();
}

struct ShapeCase {
  std::string name;
  size_t ring_degree;
  std::vector<int> bit_sizes;
  KeySwitchShape shape;
  // Exchanges a data prime for a special prime.
  PrimeSet kept;
};

void PrintTo(const ShapeCase& shape_case, std::ostream* stream) { *stream << shape_case.name; }

class HybridKeyTest : public testing::TestWithParam<ShapeCase> {
 protected:
  BoundKey MakeRotationKey(int64_t steps, KeyStorage storage = kDefaultKeyStorage) {
    return scheme_.MakeHybridKey(v1::KEY_ROLE_ROTATION, parameters_.GetGaloisElement(steps), shape_,
                                 storage);
  }
  void ExpectSlots(const Ciphertext& ciphertext, const Slots& expected) const {
    EXPECT_LT(GetMaxDistance(scheme_.Decrypt(ciphertext), expected), 1e-3);
  }

  const Parameters parameters_ =
      Parameters::FromBitSizes(GetParam().ring_degree, GetParam().bit_sizes).value();
  const KeySwitchShape shape_ = GetParam().shape;
  const Basis basis_ = shape_.GetBasis();
  const std::shared_ptr<const Context> context_ = Context::Get(parameters_);
  const Evaluator evaluator_{context_};
  TestScheme scheme_{context_};
  const Slots x_ = scheme_.SampleSlots();
  const Ciphertext input_ = scheme_.Encrypt(x_, kScale, basis_.data);
};

TEST_P(HybridKeyTest, InputsThatShareKeyTilesGiveTheBytesOfSeparateCalls) {
  const Plaintext weights = Encode(*context_, x_, {kScale, basis_}).value();
  const Ciphertext other = scheme_.Encrypt(scheme_.SampleSlots(), kScale, basis_.data);
  for (const KeyStorage storage : kStorages) {
    const BoundKey keys[] = {MakeRotationKey(1, storage), MakeRotationKey(7, storage)};
    const RotationTerm terms[] = {{&keys[0], &weights, 0},
                                  {nullptr, &weights, 0},
                                  {&keys[1], &weights, 0},
                                  {&keys[1], nullptr, 1}};
    const Ciphertext over_qp = evaluator_.Rotate(other, keys[0]).value();
    const Ciphertext* const inputs[] = {&input_, &other, &input_, &over_qp, &over_qp};
    const auto sums = evaluator_.SumRotationsOfBatch(inputs, terms).value();
    for (size_t index = 0; index < sums.size(); ++index) {
      const std::vector<Ciphertext> expected =
          evaluator_.SumRotations(*inputs[index], terms).value();
      for (size_t sum_index = 0; sum_index < expected.size(); ++sum_index) {
        EXPECT_TRUE(SerializeCiphertext(*context_, sums[index][sum_index]) ==
                    SerializeCiphertext(*context_, expected[sum_index]))
            << GetKeyStorageName(storage) << ", input " << index << ", sum " << sum_index;
      }
    }
  }
}

TEST_P(HybridKeyTest, RotatesOnEverySubsetOfItsDataPrimes) {
  const BoundKey key = MakeRotationKey(3);
  for (const size_t dropped : basis_.data) {
    const PrimeSet data = basis_.data - PrimeSet{dropped};
    const Ciphertext once = evaluator_.Rotate(input_.Clone(data), key).value();
    EXPECT_EQ(once.GetBasis(), (Basis{data, basis_.special}));
    ExpectSlots(evaluator_.Rotate(once, key).value(), RotateSlots(x_, 6));
  }
  const Ciphertext outside = scheme_.Encrypt(x_, kScale, basis_.GetPrimes());
  EXPECT_TRUE(FailsWith(evaluator_.Rotate(outside, key).status(), ErrorCode::kMissingKey));
}

TEST_P(HybridKeyTest, RelinearizesACubicAndDividesByARatioOfPrimes) {
  const BoundKey square_key = scheme_.MakeHybridKey(v1::KEY_ROLE_RELINEARIZATION, 0, shape_);
  const BoundKey cube_key = scheme_.MakeHybridKey(v1::KEY_ROLE_CUBIC_RELINEARIZATION, 0, shape_);
  Ciphertext factor = evaluator_.Multiply(input_, input_).value();
  ExpectSlots(evaluator_.Relinearize(factor, square_key).value(),
              CombineSlots(x_, x_, std::multiplies()));
  ASSERT_EQ(evaluator_.AddScalarInPlace(factor, -3), absl::OkStatus());
  const Ciphertext cubic = evaluator_.Multiply(input_, factor).value();
  const Slots expected = CombineSlots(x_, x_, [](auto x, auto y) { return (x * y - 3.0) * x; });
  ExpectSlots(ParseCiphertext(*context_, SerializeCiphertext(*context_, cubic)).value(), expected);
  Ciphertext result = evaluator_.RelinearizeCubic(cubic, square_key, cube_key).value();
  ASSERT_EQ(evaluator_.DivideInPlace(result, GetParam().kept), absl::OkStatus());
  EXPECT_EQ(result.GetBasis(), Basis{GetParam().kept});
  EXPECT_EQ(result.scale, cubic.scale * GetScaleFactor(parameters_, basis_.data, GetParam().kept));
  ExpectSlots(result, expected);
  EXPECT_TRUE(FailsWith(evaluator_.RelinearizeCubic(cubic, square_key, square_key).status(),
                        ErrorCode::kKeyMismatch));
}

TEST_P(HybridKeyTest, DividesToNewPrimesWithOneRoundingAndWithinTheWorkspace) {
  const Ciphertext large = scheme_.Encrypt(x_, 0x1p90, basis_.data);
  Ciphertext result = large.Clone();
  const size_t allocated_bytes = GetMemoryPoolUsage().allocated_bytes;
  ResetPeakMemoryUsage();
  ASSERT_EQ(evaluator_.DivideInPlace(result, GetParam().kept), absl::OkStatus());
  EXPECT_LE(GetMemoryPoolUsage().peak_allocated_bytes - allocated_bytes,
            GetDivisionWorkspaceBytes(parameters_, large.GetBasis(), GetParam().kept, 2));
  ExpectSlots(result, x_);
  Ciphertext zero = scheme_.Encrypt({}, 0x1p90, basis_.data);
  ASSERT_EQ(evaluator_.DivideInPlace(zero, GetParam().kept), absl::OkStatus());
  const std::vector<double> zeros(parameters_.GetRingDegree());
  EXPECT_NEAR(ComputeVariance(scheme_.DecryptCoefficients(zero), zeros, zero.scale) /
                  GetRoundingVariance(parameters_),
              1, 0.3);
}

TEST_P(HybridKeyTest, SumsRadixFourAndWeightedRotationsWithinTheWorkspace) {
  const BoundKey keys[] = {MakeRotationKey(1), MakeRotationKey(2, KeyStorage::kSeeded),
                           MakeRotationKey(3)};
  const Slots y = scheme_.SampleSlots();
  const Plaintext dense = Encode(*context_, y, {kScale, basis_}).value();
  std::vector<double> period(x_.size());
  std::transform(y.begin(), y.end(), period.begin(), [](auto slot) { return slot.real(); });
  const Plaintext symmetric = EncodePeriodic(*context_, period, {kScale, basis_}).value();
  const Plaintext periodic =
      EncodePeriodic(*context_, std::span(period).first(8), {kScale, basis_}).value();
  const RotationTerm unweighted[] = {{}, {&keys[0]}, {&keys[1]}, {&keys[2]}};
  const RotationTerm weighted[] = {
      {&keys[0], &dense}, {nullptr, &symmetric}, {&keys[1], &symmetric}, {&keys[2], &periodic}};
  Slots sum(x_.size());
  Slots weighted_sum(x_.size());
  const auto get_slot = [&](const Slots& slots, size_t index) {
    return slots[index % slots.size()];
  };
  for (size_t index = 0; index < 4 * x_.size(); ++index)
    sum[index / 4] += get_slot(x_, index / 4 + index % 4);
  for (size_t index = 0; index < x_.size(); ++index) {
    weighted_sum[index] = y[index] * get_slot(sum, index + 1) +
                          period[index] * (sum[index] + get_slot(sum, index + 2)) +
                          period[index % 8] * get_slot(sum, index + 3);
  }
  const auto run = [&](const Ciphertext& input, std::span<const RotationTerm> terms) {
    ResetPeakMemoryUsage();
    Ciphertext result = std::move(evaluator_.SumRotations(input, terms).value().front());
    const MemoryPoolUsage usage = GetMemoryPoolUsage();
    EXPECT_LE(usage.peak_allocated_bytes - usage.allocated_bytes,
              GetWorkspaceBytes(parameters_, shape_, std::size(keys)));
    return result;
  };
  const Ciphertext first = run(input_, unweighted);
  ExpectSlots(first, sum);
  ExpectSlots(run(first, weighted), weighted_sum);
}

TEST_P(HybridKeyTest, EveryConfigurationGivesIdenticalBytes) {
  const ParallelFor run_in_reverse = [](size_t count, const std::function<void(size_t)>& body) {
    while (count > 0) body(--count);
  };
  std::set<std::string> digests;
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    const auto context = std::make_shared<Context>(parameters_, instruction_set);
    for (const KeyStorage storage : kStorages) {
      const Evaluator evaluator(context, storage == KeyStorage::kPacked ? run_in_reverse : nullptr);
      const BoundKey key =
          TestScheme(context).MakeHybridKey(v1::KEY_ROLE_ROTATION, 5, shape_, storage);
      const Plaintext weights = Encode(*context, x_, {kScale, basis_}).value();
      const RotationTerm terms[] = {{&key, &weights}};
      Ciphertext result =
          evaluator.Rotate(evaluator.SumRotations(input_, terms).value()[0], key).value();
      ASSERT_EQ(evaluator.DivideInPlace(result, GetParam().kept), absl::OkStatus());
      digests.insert(ComputeDigest(SerializeCiphertext(*context, result)));
    }
  }
  EXPECT_EQ(digests.size(), 1);
}

TEST_P(HybridKeyTest, IsOneSegmentOfTheStatedSize) {
  const v1::KeySlice slice = MakeHybridSlice(parameters_, v1::KEY_ROLE_ROTATION, 3, shape_);
  for (const KeyEncoding encoding : {KeyEncoding::kSeeded, KeyEncoding::kBothHalves}) {
    const SerializedKey key = scheme_.GenerateKey(slice, encoding);
    EXPECT_EQ(key.bytes.size(),
              key.entry.header_size() + GetWireKeyBytes(parameters_, slice, encoding));
    KeyValidator validator =
        KeyValidator::Create(context_, scheme_.GetIdentity(), key.entry).value();
    EXPECT_EQ(validator.Update(key.bytes), absl::OkStatus());
    EXPECT_EQ(validator.Finish(), absl::OkStatus());
    for (const KeyStorage storage : kStorages) {
      const size_t allocated_bytes = GetMemoryPoolUsage().allocated_bytes;
      const auto resident =
          ResidentKey::Load(context_, scheme_.GetIdentity(), key.entry, key.bytes, storage).value();
      EXPECT_EQ(GetMemoryPoolUsage().allocated_bytes - allocated_bytes,
                GetResidentKeyBytes(parameters_, slice, storage, encoding));
      EXPECT_EQ(resident->SerializeSegment(1).value(), key.bytes.substr(key.entry.header_size()));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, HybridKeyTest,
                         testing::Values(ShapeCase{"OneDigit",
                                                   256,
                                                   {50, 50, 50, 50, 50, 50, 50, 27},
                                                   {{{0, 1, 2}}, {3, 4, 5, 7}},
                                                   {0, 1, 7}},
                                         ShapeCase{"InterleavedDigits",
                                                   8192,
                                                   {50, 41, 50, 29, 45, 50, 50, 47, 50, 20},
                                                   {{{0, 3, 4, 9}, {1, 5, 7}}, {2, 6, 8}},
                                                   {0, 1, 2, 4, 5, 9}},
                                         ShapeCase{"PairsAndSingles",
                                                   2048,
                                                   {45, 45, 45, 45, 45, 50, 50},
                                                   {{{0, 4}, {1}, {2, 3}}, {5, 6}},
                                                   {0, 1, 2, 5}},
                                         ShapeCase{"SixtyBitPrimes",
                                                   4096,
                                                   {60, 40, 55, 60, 40, 50, 60},
                                                   {{{0, 1, 2}}, {3, 4, 5, 6}},
                                                   {0, 3}}),
                         testing::PrintToStringParamName());

// The error bounds allow many deviations, so a test of a bound rarely notices a wrong variance.
class KeyNoiseTest : public testing::Test {
 protected:
  // TestScheme's errors are uniform from -5 to 5.
  static constexpr double kVarianceRatio = 10 / kErrorVariance;

  static double MeasureRatio(const std::shared_ptr<const Context>& context, TestScheme& scheme,
                             const BoundKey& key) {
    const Evaluator evaluator(context);
    const Ciphertext factor = scheme.Encrypt({}, 1, key.GetShape().GetBasis().data);
    const Ciphertext square = evaluator.Multiply(factor, factor).value();
    const Ciphertext result = evaluator.Relinearize(square, key).value();
    return ComputeVariance(scheme.DecryptCoefficients(result), scheme.DecryptCoefficients(square),
                           1) /
           GetKeyNoiseVariance(context->GetParameters(), key.GetShape());
  }
};

TEST_F(KeyNoiseTest, GeneratedKeysHaveTheStatedVariance) {
  const auto context = Context::FromName("pool-16384").value();
  TestScheme scheme(context);
  for (const KeySwitchShape& shape :
       {KeySwitchShape{{{0, 1, 2}, {3, 6, 7}}, {4, 8}}, KeySwitchShape{{{0}, {1}}, {}},
        KeySwitchShape{{{0, 1, 2, 3}}, {6, 7, 8}}}) {
    const BoundKey key = scheme.MakeHybridKey(v1::KEY_ROLE_RELINEARIZATION, 0, shape);
    EXPECT_NEAR(MeasureRatio(context, scheme, key), kVarianceRatio, 0.1) << DescribeShape(shape);
  }
}

TEST_F(KeyNoiseTest, SummedKeysHaveTheStatedVariance) {
  const auto context = Context::FromName("model-8192").value();
  const Parameters& parameters = context->GetParameters();
  TestScheme scheme(context);
  for (const KeySwitchShape& shape :
       {KeySwitchShape{{{0, 1, 2}, {3, 4, 5}}, {6, 16}}, KeySwitchShape{{{0, 1, 2, 3}}, {4, 5, 6}},
        KeySwitchShape{{{0, 1}, {2, 3}}, {16}}}) {
    const v1::KeySlice slice = MakeHybridSlice(parameters, v1::KEY_ROLE_RELINEARIZATION, 0, shape);
    const SerializedKey chain_key = scheme.GenerateKey(GetChainSlice(parameters, slice));
    const BoundKey key =
        scheme.BindKey(SumChainKey(context, scheme.GetIdentity(), chain_key, slice).value());
    EXPECT_NEAR(MeasureRatio(context, scheme, key), kVarianceRatio, 0.1) << DescribeShape(shape);
  }
}

TEST(ShapeSelectionTest, SelectedShapesAreValidAndWithinTheNoiseLimit) {
  std::mt19937_64 random(1);
  size_t selected_count = 0;
  for (int trial = 0; trial < 500; ++trial) {
    const Parameters& pool = GetCatalog()[trial % GetCatalog().size()];
    const PrimeSet data = (PrimeSet::FromMask(random()) & pool.GetPool()) | PrimeSet{0};
    const PrimeSet kept =
        (PrimeSet::FromMask(random()) & pool.GetPool() & (trial % 2 == 0 ? data : pool.GetPool())) |
        PrimeSet{0};
    const double max_variance = std::exp2(random() % 120);
    const std::optional<KeySwitchShape> shape =
        SelectKeySwitchShape(pool, data, kept, max_variance, 1 + trial % 7);
    if (!shape) {
      KeySwitchShape quietest{.special = pool.GetPool() - data};
      for (const size_t index : data) quietest.digits.push_back({index});
      EXPECT_GT(GetKeyNoiseVariance(pool, quietest), max_variance);
      continue;
    }
    ++selected_count;
    EXPECT_EQ(ValidateKeySlice(pool, MakeHybridSlice(pool, v1::KEY_ROLE_ROTATION, 3, *shape)),
              absl::OkStatus());
    EXPECT_EQ(shape->GetBasis().data, data);
    EXPECT_TRUE(shape->GetBasis().GetPrimes().Contains(kept));
    EXPECT_LE(GetKeyNoiseVariance(pool, *shape), max_variance * (1 + 1e-9));
  }
  EXPECT_GT(selected_count, 400);
}

TEST(HybridLimitsTest, ConvertsFromTheMostPrimes) {
  for (const int bit_count : {45, 50, 60}) {
    std::vector<int> bit_sizes(kMaxLimbCount + 1, bit_count);
    bit_sizes[0] = 45;
    bit_sizes[1] = 50;
    const Parameters parameters = Parameters::FromBitSizes(kMinRingDegree, bit_sizes).value();
    for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
      const auto context = std::make_shared<Context>(parameters, instruction_set);
      TestScheme scheme(context);
      const Slots slots = scheme.SampleSlots();
      const BoundKey key = scheme.MakeHybridKey(v1::KEY_ROLE_ROTATION, 3,
                                                {{{0, 1}}, parameters.GetPool() - PrimeSet{0, 1}});
      const Ciphertext result =
          Evaluator(context).Rotate(scheme.Encrypt(slots, 0x1p40, 2), key).value();
      EXPECT_LT(GetMaxDistance(scheme.Decrypt(result), RotateSlots(slots, 1)), 1e-8);
    }
  }
}

}  // namespace
}  // namespace keylease::ckks::test
