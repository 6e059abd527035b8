// Compares each instruction set's kernels with the definitions, in plain modular arithmetic.

#include <bit>

#include "ckks/kernels/limb_kernels.h"
#include "ckks/ring/automorphism.h"
#include "tests/ckks/test_scheme.h"

namespace keylease::ckks::test {
namespace {

using Residues = std::vector<uint64_t>;

// The bit counts lie on both sides of each boundary between kernel variants.
class KernelsTest : public testing::TestWithParam<std::tuple<InstructionSet, int>> {
 protected:
  void SetUp() override { SelectDegree(512); }

  void SelectDegree(size_t degree, RingType ring_type = RingType::kCyclotomic) {
    const auto [instruction_set, bit_count] = GetParam();
    degree_ = degree;
    context_ = std::make_unique<Context>(
        Parameters::FromBitSizes(degree, {bit_count, 40}, ring_type).value(), instruction_set);
    kernels_ = &context_->GetKernels(0);
    prime_ = kernels_->GetModulus().GetValue();
  }

  uint64_t Reduce(__int128 value) const {
    const __int128 prime = prime_;
    return (value % prime + prime) % prime;
  }

  // A quarter of the values are at each end of the range, where lazy reduction is most at risk.
  template <typename Integer>
  std::vector<Integer> Sample(Integer minimum, Integer maximum) {
    std::vector<Integer> values(degree_ + 8);
    for (Integer& value : values) {
      const Integer choices[] = {minimum, maximum};
      const size_t choice = random_() % 4;
      value = choice < 2 ? choices[choice]
                         : std::uniform_int_distribution<Integer>(minimum, maximum)(random_);
    }
    values.resize(degree_);
    return values;
  }
  Residues SampleResidues() { return Sample<uint64_t>(0, prime_ - 1); }

  template <typename Function>
  Residues Tabulate(Function function) const {
    Residues values(degree_);
    for (size_t index = 0; index < degree_; ++index) values[index] = Reduce(function(index));
    return values;
  }

  Residues Normalize(Residues lazy) const {
    kernels_->ScaleLazyDifference(Residues(degree_).data(), lazy.data(), prime_ - 1, degree_,
                                  lazy.data());
    return lazy;
  }

  Residues MakeLazy(const Residues& residues, uint64_t factor) const {
    Residues scratch(degree_);
    const uint64_t* const lazy =
        kernels_->MakeLazy(residues.data(), factor, degree_, scratch.data());
    return {lazy, lazy + degree_};
  }

  void CheckTransforms(const std::vector<int64_t>& coefficients, int64_t magnitude) {
    Residues values(degree_);
    kernels_->ForwardNtt(coefficients.data(), magnitude, degree_, Reduction::kCanonical,
                         values.data());
    const Modulus& modulus = kernels_->GetModulus();
    const size_t root_order = context_->GetParameters().GetRootOrder();
    const uint64_t root = modulus.FindSmallestRoot(root_order);
    const auto evaluate = [&](uint64_t point) {
      uint64_t value = 0;
      for (size_t power = degree_; power-- > 0;) {
        value = Reduce(static_cast<__int128>(value) * point + coefficients[power]);
      }
      return static_cast<__int128>(value);
    };
    for (const size_t index : {size_t{0}, degree_ - 1, random_() % degree_}) {
      const uint64_t point = modulus.Exponentiate(
          root, root_order / degree_ * ReverseBits(index, std::countr_zero(degree_)) + 1);
      uint64_t expected = evaluate(point);
      if (context_->GetParameters().IsRealRing()) {
        expected = Reduce(expected + evaluate(modulus.Invert(point)) - coefficients[0]);
      }
      ASSERT_EQ(values[index], expected);
    }
    Residues lazy(degree_);
    kernels_->ForwardNtt(coefficients.data(), magnitude, degree_, Reduction::kLazy, lazy.data());
    ASSERT_EQ(Normalize(lazy), values);

    std::vector<int64_t> restored(degree_);
    kernels_->InverseNtt(values.data(), restored.data());
    for (size_t index = 0; index < degree_; ++index) {
      ASSERT_EQ(Reduce(restored[index]), Reduce(coefficients[index]));
      ASSERT_LE(std::abs(restored[index]), prime_ / 2);
    }
    kernels_->InverseNtt(values.data(), restored.data(), prime_ / 3);
    for (size_t index = 0; index < degree_; ++index) {
      ASSERT_EQ(Reduce(restored[index]), Reduce(__int128{coefficients[index]} * (prime_ / 3)));
      ASSERT_LE(std::abs(restored[index]), prime_ / 2);
    }
  }

  // Finishes the NTT in `limb`, and compares it with that of `coefficients`.
  void ExpectBegunNtt(Residues limb, Residues coefficients) const {
    kernels_->ForwardNtt(reinterpret_cast<const int64_t*>(coefficients.data()), prime_, degree_,
                         Reduction::kCanonical, coefficients.data());
    PrefetchQueue no_prefetch;
    for (size_t offset = 0; offset < degree_; offset += kMaxTileSize) {
      kernels_->FinishForwardNtt(limb.data(), degree_, offset / kMaxTileSize, Reduction::kLazy,
                                 &limb[offset], no_prefetch);
    }
    EXPECT_EQ(Normalize(limb), coefficients);
  }

  std::mt19937_64 random_{1};
  size_t degree_ = 0;
  std::unique_ptr<Context> context_;
  const LimbKernels* kernels_ = nullptr;
  uint64_t prime_ = 0;
};

TEST_P(KernelsTest, NttEvaluatesAtSealsRootsAndInverts) {
  for (size_t degree = kMinRingDegree; degree <= kMaxRingDegree; degree *= 2) {
    SelectDegree(degree);
    const auto prime = static_cast<int64_t>(prime_);
    for (const int64_t magnitude :
         {prime / 2, 2 * prime - 1, int64_t{3} << 48, int64_t{1} << 50, (int64_t{1} << 62) - 1}) {
      SCOPED_TRACE(testing::Message() << "degree " << degree << ", magnitude " << magnitude);
      CheckTransforms(Sample(-magnitude, magnitude), magnitude);
    }
  }
}

TEST_P(KernelsTest, NttOfTheRealRingEvaluatesAtItsRootsAndInverts) {
  // Few primes of 20 bits are 1 modulo 4N.
  const size_t max_degree = std::get<1>(GetParam()) == 20 ? 8192 : kMaxRealRingDegree;
  for (size_t degree = kMinRingDegree; degree <= max_degree; degree *= 2) {
    SelectDegree(degree, RingType::kReal);
    const auto prime = static_cast<int64_t>(prime_);
    for (const int64_t magnitude :
         {prime / 2, 2 * prime - 1, int64_t{3} << 48, int64_t{1} << 50, (int64_t{1} << 62) - 1}) {
      SCOPED_TRACE(testing::Message() << "degree " << degree << ", magnitude " << magnitude);
      CheckTransforms(Sample(-magnitude, magnitude), magnitude);
    }
  }
}

// Residues that depend on one or two bits of their index give the largest sums and differences.
TEST_P(KernelsTest, InverseNttOfExtremeResiduesIsExact) {
  for (const size_t degree : {1024, 2048}) {
    SelectDegree(degree);
    for (size_t first_bit = 1; first_bit <= degree; first_bit *= 2) {
      for (size_t second_bit = first_bit; second_bit <= degree; second_bit *= 2) {
        const Residues values = Tabulate([&](size_t index) {
          const uint64_t distance = random_() % 16;
          return (index & (first_bit | second_bit)) == 0 ? prime_ - 1 - distance : distance;
        });
        std::vector<int64_t> coefficients(degree_);
        kernels_->InverseNtt(values.data(), coefficients.data());
        Residues actual(degree_);
        kernels_->ForwardNtt(coefficients.data(), prime_ / 2, degree_, Reduction::kCanonical,
                             actual.data());
        ASSERT_EQ(actual, values) << "bits " << first_bit << " and " << second_bit;
      }
    }
  }
}

TEST_P(KernelsTest, NttOfASumOrOfBytesEqualsThatOfTheReducedCoefficients) {
  for (const auto& [degree, ring_type] : {std::pair(kMinRingDegree, RingType::kCyclotomic),
                                          {kMaxRingDegree, RingType::kCyclotomic},
                                          {kMinRingDegree, RingType::kReal},
                                          {kMaxRealRingDegree, RingType::kReal}}) {
    SelectDegree(degree, ring_type);
    Residues limb(degree_);
    PrefetchQueue no_prefetch;
    const auto prime = static_cast<int64_t>(prime_);
    for (const int64_t magnitude : {2 * prime - 1, int64_t{3} << 48, int64_t{1} << 50}) {
      const std::vector<int64_t> low = Sample(-magnitude, magnitude);
      const std::vector<int64_t> high = Sample(-magnitude, magnitude);
      const uint64_t factor = random_() >> 4;
      kernels_->BeginForwardNtt({low.data(), static_cast<uint64_t>(magnitude), high.data(), factor},
                                degree_, limb.data(), no_prefetch);
      ExpectBegunNtt(limb, Tabulate([&](size_t index) {
                       return low[index] + __int128{high[index]} * factor;
                     }));
    }
    const std::vector<int> values = Sample(-128, 127);
    kernels_->BeginForwardNttOfBytes(std::vector<int8_t>(values.begin(), values.end()).data(),
                                     degree_, limb.data());
    ExpectBegunNtt(limb, Tabulate([&](size_t index) { return values[index]; }));
  }
}

TEST_P(KernelsTest, ScaledDifferenceIsCentered) {
  const auto half = static_cast<int64_t>(prime_ / 2);
  const std::vector<int64_t> left = Sample(-half, half);
  for (const int64_t magnitude : {int64_t{1}, int64_t{1} << 49, int64_t{1} << 59}) {
    const std::vector<int64_t> right = Sample(-magnitude, magnitude);
    std::vector<int64_t> actual(degree_);
    kernels_->ScaleDifference(left.data(), right.data(), magnitude, prime_ - 2, actual.data());
    for (size_t index = 0; index < degree_; ++index) {
      ASSERT_EQ(Reduce(actual[index]), Reduce(2 * (right[index] - left[index])));
      ASSERT_LE(std::abs(actual[index]), half);
    }
  }
}

TEST_P(KernelsTest, ElementwiseOperationsMatchDefinitions) {
  const Residues left = SampleResidues();
  const Residues right = SampleResidues();
  const __int128 factor = prime_ - 2;
  Residues actual(degree_);
  kernels_->Add(left.data(), right.data(), degree_, actual.data());
  EXPECT_EQ(actual, Tabulate([&](size_t index) { return left[index] + right[index]; }));
  kernels_->Subtract(left.data(), right.data(), degree_, actual.data());
  EXPECT_EQ(actual, Tabulate([&](size_t index) { return prime_ + left[index] - right[index]; }));
  kernels_->Scale(left.data(), factor, prime_ - 1, degree_, actual.data());
  EXPECT_EQ(actual, Tabulate([&](size_t index) { return left[index] * factor - 1; }));
  kernels_->Combine(left.data(), factor, right.data(), prime_ / 2, degree_, actual.data());
  EXPECT_EQ(actual, Tabulate([&](size_t index) {
              return left[index] * factor + __int128{right[index]} * (prime_ / 2);
            }));
  kernels_->ScaleLazyDifference(left.data(), MakeLazy(right, 1).data(), factor, degree_,
                                actual.data());
  EXPECT_EQ(actual, Tabulate([&](size_t index) {
              return (__int128{left[index]} - right[index]) * factor;
            }));
  std::vector<uint8_t> packed(kernels_->GetPackedBytes(degree_) + 64);
  kernels_->Pack(right.data(), degree_, packed.data());
  kernels_->AddPackedProduct(right.data(), Reduction::kCanonical, left.data(), packed.data(),
                             degree_, actual.data());
  EXPECT_EQ(actual,
            Tabulate([&](size_t index) { return (__int128{left[index]} + 1) * right[index]; }));
  for (const int shift : {10, 49, 50, 51, 61}) {
    const int64_t magnitude = int64_t{1} << shift;
    const std::vector<int64_t> low = Sample(-magnitude, magnitude);
    const std::vector<int64_t> high = Sample(-magnitude, magnitude);
    kernels_->ReduceSigned(low.data(), high.data(), factor, magnitude, degree_, actual.data());
    EXPECT_EQ(actual, Tabulate([&](size_t index) { return low[index] + high[index] * factor; }));
  }
}

TEST_P(KernelsTest, CubicMatchesDefinition) {
  const Residues x0 = SampleResidues();
  const Residues x1 = SampleResidues();
  for (const CubicCoefficients& coefficients :
       {CubicCoefficients{prime_ - 1, prime_ - 2, prime_ - 3}, {prime_ / 3, 0, prime_ / 2}}) {
    std::vector<Residues> actual(4, Residues(degree_));
    kernels_->EvaluateCubic(
        {{x0.data(), x1.data()},
         2,
         {},
         {actual[0].data(), actual[1].data(), actual[2].data(), actual[3].data()}},
        coefficients.data());
    for (size_t index = 0; index < degree_; ++index) {
      // Horner's rule on polynomials in s.
      std::array<uint64_t, 4> expected{};
      for (size_t step = 3; step-- > 0;) {
        expected[0] = Reduce(expected[0] + coefficients[step]);
        for (size_t power = 4; power-- > 0;) {
          expected[power] = Reduce(__int128{expected[power]} * x0[index] +
                                   (power > 0 ? __int128{expected[power - 1]} * x1[index] : 0));
        }
      }
      for (size_t power = 0; power < 4; ++power) ASSERT_EQ(actual[power][index], expected[power]);
    }
  }
}

TEST_P(KernelsTest, LongestSumOfProductsDoesNotOverflow) {
  const Residues factor = SampleResidues();
  const Residues operand = SampleResidues();
  for (int variant = 0; variant < 12; ++variant) {
    const bool is_compact = variant % 2 == 1;
    const int shift = variant / 2;
    const std::vector<ProductTerm> terms(kMaxTermCount,
                                         {{factor.data(), is_compact, shift}, {operand.data()}});
    Residues actual = operand;
    kernels_->SumProducts({terms.data(), terms.size(), 1, {actual.data()}, {actual.data()}}, 0,
                          degree_ / 2);
    EXPECT_EQ(actual, Tabulate([&](size_t index) {
                const size_t source =
                    (is_compact ? std::min(index, degree_ - 1 - index) : index) >> shift;
                return (__int128{factor[source]} * kMaxTermCount + 1) * operand[index];
              }));
  }
}

TEST_P(KernelsTest, SumOfProductsAddsItsMultipleToTheAddend) {
  const Residues factor = SampleResidues();
  const Residues operand = SampleResidues();
  const Residues addend = SampleResidues();
  for (const size_t term_count : {size_t{1}, size_t{4}, size_t{15}, kMaxTermCount}) {
    for (const uint64_t multiplier : {prime_ - 1, prime_ / 3}) {
      const std::vector<ProductTerm> terms(term_count, {{factor.data()}, {operand.data()}});
      Residues actual = addend;
      kernels_->SumProducts(
          {terms.data(), term_count, 1, {actual.data()}, {actual.data()}, multiplier}, 0,
          degree_ / 2);
      EXPECT_EQ(actual, Tabulate([&](size_t index) {
                  const uint64_t sum =
                      Reduce(__int128{factor[index]} * operand[index] * term_count);
                  return __int128{sum} * multiplier + addend[index];
                }));
    }
  }
}

TEST_P(KernelsTest, DotProductOfPackedWeightsMatchesDefinition) {
  const Residues weights = SampleResidues();
  const Residues residues = SampleResidues();
  std::vector<uint8_t> packed(kernels_->GetPackedBytes(degree_) + 64);
  kernels_->Pack(weights.data(), degree_, packed.data());
  uint64_t expected = 0;
  for (size_t index = 0; index < degree_; ++index) {
    expected = Reduce(__int128{weights[index]} * residues[index] + expected);
  }
  EXPECT_EQ(kernels_->ComputePackedDotProduct(packed.data(), residues.data()), expected);
  EXPECT_EQ(kernels_->ComputeDotProduct(weights.data(), residues.data()), expected);
}

TEST_P(KernelsTest, CyclicProductMatchesDefinition) {
  SelectDegree(4 * kCyclicTileSize);
  for (const auto& [term_count, sum_count] :
       {std::pair<size_t, size_t>{2, 2}, {7, 4}, {8, 8}, {16, 14}, {32, 32}}) {
    std::vector<Residues> limbs(3 * term_count);
    std::ranges::generate(limbs, [&] { return SampleResidues(); });
    // The largest sum.
    for (Residues& limb : limbs) limb.front() = prime_ - 1;
    std::vector<Factor> factors;
    std::vector<const uint64_t*> operands;
    for (size_t term = 0; term < term_count; ++term) {
      factors.push_back({limbs[2 * term_count + term].data(), term % 3 == 1, term % 3 == 1});
      operands.insert(operands.end(), {limbs[2 * term].data(), limbs[2 * term + 1].data()});
    }
    std::vector<Residues> actual(2 * sum_count, Residues(degree_));
    std::vector<uint64_t*> outputs(actual.size());
    std::ranges::transform(actual, outputs.begin(), [](Residues& limb) { return limb.data(); });
    const Block scratch(GetCyclicScratchBytes(term_count));
    kernels_->MultiplyCyclically({term_count, sum_count, factors.data(), operands.data(),
                                  outputs.data(), scratch.GetData()});
    for (size_t output = 0; output < actual.size(); ++output) {
      EXPECT_EQ(actual[output], Tabulate([&](size_t index) {
                  __int128 sum = 0;
                  for (size_t term = 0; term < factors.size(); ++term) {
                    const Factor& factor = factors[(output / 2 + term) % factors.size()];
                    const size_t source =
                        factor.is_compact ? std::min(index, degree_ - 1 - index) / 2 : index;
                    sum += Reduce(__int128{factor.residues[source]} *
                                  operands[2 * term + output % 2][index]);
                  }
                  return sum;
                }));
    }
  }
}

TEST_P(KernelsTest, KeyProductOfLazyDigitsMatchesDefinition) {
  // The digits come from an NTT, from canonical residues, and from the most negative ones.
  const std::vector<int64_t> coefficients = Sample<int64_t>(-(int64_t{1} << 49), int64_t{1} << 49);
  Residues transformed(degree_);
  kernels_->ForwardNtt(coefficients.data(), 1ULL << 49, degree_, Reduction::kLazy,
                       transformed.data());
  const Residues lazy_digits[] = {transformed, MakeLazy(SampleResidues(), 1),
                                  MakeLazy(Sample<uint64_t>(0, prime_ / 2), prime_ - 1)};
  const Residues key = SampleResidues();
  const Residues addend = SampleResidues();
  const Residues weights = SampleResidues();
  std::vector<uint8_t> packed_key(kernels_->GetPackedBytes(degree_) + 64);
  kernels_->Pack(key.data(), degree_, packed_key.data());
  const std::vector<uint16_t> sources = ComputeSourceIndices(context_->GetParameters(), 27);
  PrefetchQueue no_prefetch;
  const std::pair<bool, size_t> cases[] = {{false, kMaxTermCount},
                                           {true, kMaxTermCount},
                                           {false, 0},
                                           {true, 1},
                                           {true, 2},
                                           {true, 3},
                                           {true, 4},
                                           {true, 5}};
  for (const Residues& lazy_digit : lazy_digits) {
    const Residues digit = Normalize(lazy_digit);
    for (const auto [is_packed, term_count] : cases) {
      const auto* half =
          is_packed ? packed_key.data() : reinterpret_cast<const uint8_t*>(key.data());
      const std::vector<DigitTerm> terms(term_count, {lazy_digit.data(), {half, half}});
      const uint64_t addend_factor = term_count % 2 == 0 ? 1 : prime_ - 1;
      const Residues lazy_addend = MakeLazy(addend, addend_factor);
      Residues outputs[2] = {Residues(degree_), Residues(degree_)};
      KeyProduct product{.terms = terms.data(),
                         .term_count = terms.size(),
                         .is_key_packed = is_packed,
                         .source_indices = sources.data(),
                         .addends = {lazy_addend.data()},
                         .outputs = {outputs[0].data(), outputs[1].data()}};
      // A lazy sum does not grow with its length.
      constexpr size_t kPairCount = 12;
      for (size_t step = 0; step < 2 * kPairCount; ++step) {
        product.weights = {step % 4 < 2 ? weights.data() : nullptr};
        product.accumulates = step > 0;
        product.reduction = step + 1 < 2 * kPairCount ? Reduction::kLazy : Reduction::kCanonical;
        kernels_->MultiplyKey(product, degree_, no_prefetch);
      }
      for (size_t output = 0; output < 2; ++output) {
        EXPECT_EQ(outputs[output], Tabulate([&](size_t index) {
                    const size_t source = sources[index];
                    const __int128 sum =
                        Reduce(Reduce(__int128{digit[source]} * key[index]) * __int128{term_count} +
                               (output == 0 ? __int128{addend[source]} * addend_factor : 0));
                    return __int128{Reduce(sum * (weights[index] + 1))} * kPairCount;
                  }))
            << term_count << " terms";
      }
    }
  }
}

TEST_P(KernelsTest, KeyProductReadsEveryFormOfWeightsAndBothAddends) {
  const Residues digit = SampleResidues();
  const Residues lazy_digit = MakeLazy(digit, 1);
  const Residues key = SampleResidues();
  const Residues weights = SampleResidues();
  std::vector<uint8_t> packed_key(kernels_->GetPackedBytes(degree_) + 64);
  kernels_->Pack(key.data(), degree_, packed_key.data());
  const DigitTerm term{lazy_digit.data(), {packed_key.data(), packed_key.data()}};
  const DigitTerm terms[] = {term, term};
  PrefetchQueue no_prefetch;
  for (int variant = 0; variant < 16 * 6; ++variant) {
    const bool is_compact = (variant & 1) != 0;
    const bool is_identity = (variant & 2) != 0;
    const bool has_addends = (variant & 4) != 0;
    const size_t term_count = (variant & 8) != 0 ? 2 : 1;
    // The last variants have no weights.
    const int shift = variant / 16;
    const bool has_weights = shift < 5;
    const std::vector<uint16_t> sources =
        ComputeSourceIndices(context_->GetParameters(), is_identity ? 1 : 5);
    const uint64_t* const addend = has_addends ? lazy_digit.data() : nullptr;
    Residues outputs[2] = {SampleResidues(), SampleResidues()};
    kernels_->MultiplyKey({.terms = terms,
                           .term_count = term_count,
                           .is_key_packed = true,
                           .source_indices = sources.data(),
                           .addends = {addend, addend},
                           .weights = {has_weights ? weights.data() : nullptr, is_compact, shift},
                           .outputs = {outputs[0].data(), outputs[1].data()},
                           .is_identity = is_identity},
                          degree_, no_prefetch);
    const Residues expected = Tabulate([&](size_t index) {
      const size_t source = (is_compact ? std::min(index, degree_ - 1 - index) : index) >> shift;
      const __int128 factor = __int128{key[index]} * term_count + (has_addends ? 1 : 0);
      return __int128{Reduce(factor * digit[sources[index]])} * (has_weights ? weights[source] : 1);
    });
    for (const Residues& output : outputs) ASSERT_EQ(output, expected) << "variant " << variant;
  }
}

TEST_P(KernelsTest, SumOfRowsDoesNotOverflow) {
  constexpr int64_t kMaxValue = kRowMagnitude - 1;
  const std::vector<int64_t> row = Sample(-kMaxValue, kMaxValue);
  for (size_t count = 1; count <= 2 * kMaxLimbCount; ++count) {
    const std::vector<const int64_t*> sources(count, row.data());
    const std::vector<double> fraction_factors(count, 0x1p-50);
    std::vector<int64_t> quotients(kRowSize);
    Residues rows((count + 1) * kRowSize);
    kernels_->RoundFractions({sources.data(), fraction_factors.data(), count, kRowSize},
                             quotients.data());
    for (size_t index = 0; index <= count; ++index) {
      kernels_->PrepareRow(index < count ? row.data() : quotients.data(), &rows[index * kRowSize]);
    }
    for (const uint64_t factor : {prime_ - 1, prime_ / 2, prime_ / 2 + 1}) {
      Residues factors(count + 2, factor);
      kernels_->EncodeRowFactors(count + 1, factors.data());
      std::vector<int64_t> actual(kRowSize);
      kernels_->SumRows(rows.data(), factors.data(), count + 1, actual.data());
      for (size_t index = 0; index < kRowSize; ++index) {
        const int64_t sum = row[index] * static_cast<int64_t>(count);
        ASSERT_NEAR(quotients[index], std::ldexp(sum, -50), 0.5 + 0x1p-30) << count;
        ASSERT_EQ(Reduce(actual[index]), Reduce(__int128{sum + quotients[index]} * factor))
            << count;
        ASSERT_LE(std::abs(actual[index]), (prime_ >> 45 == 0 ? 6 : 1) * prime_) << count;
      }
    }
  }
}

TEST_P(KernelsTest, UnpackInvertsPackAndDetectsUnreducedResidues) {
  const Residues residues = SampleResidues();
  std::vector<uint8_t> packed(kernels_->GetPackedBytes(degree_));
  kernels_->Pack(residues.data(), degree_, packed.data());
  Residues unpacked(degree_);
  EXPECT_TRUE(kernels_->Unpack(packed.data(), degree_, unpacked.data()));
  EXPECT_EQ(unpacked, residues);
  for (size_t index = 0; index < degree_; ++index) {
    Residues unreduced = residues;
    unreduced[index] = prime_;
    kernels_->Pack(unreduced.data(), degree_, packed.data());
    ASSERT_FALSE(kernels_->Unpack(packed.data(), degree_, nullptr)) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(InstructionSetsAndPrimes, KernelsTest,
                         testing::Combine(testing::ValuesIn(GetSupportedInstructionSets()),
                                          testing::Values(20, 39, 45, 46, 49, 50, 51, 60)),
                         [](const auto& info) {
                           std::string name(GetInstructionSetName(std::get<0>(info.param)));
                           std::replace(name.begin(), name.end(), '-', '_');
                           return name + "_" + std::to_string(std::get<1>(info.param)) + "_bits";
                         });

}  // namespace
}  // namespace keylease::ckks::test
