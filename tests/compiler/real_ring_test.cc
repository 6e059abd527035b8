// Which plans take the real ring, and its noise model against measurements.
#include "ckks/ring/catalog.h"
#include "compiler/analysis/noise_model.h"
#include "plan/noise_budget.h"
#include "tests/ckks/test_scheme.h"
#include "tests/compiler/compiler_fixture.h"
#include "tests/compiler_support/random_circuit.h"

namespace keylease::compiler::test {
namespace {

const ckks::ParameterChoice kAuto;

// Each layer adds 12 rotations of 256 elements, and so costs much more than its input's bytes.
Circuit MakeWideNetwork(const Json& overrides = Json::object()) {
  const Json window = {{"op", "convolve"}, {"kernel", std::vector(12, 1.0 / 12)}};
  const Json cubic = MakePolynomial({0, 1.5, 0, -0.5});
  return MakeChain(512, -1, 1, {cubic, window, cubic, window, cubic}, overrides);
}

bool HasRealRing(const Circuit& circuit, const CompileOptions& options) {
  return Compile(circuit, kAuto, options).value().parameters().is_real_ring();
}

TEST(RealRing, AutoSelectsItForLargeBatchesOfWideRecords) {
  const v1::Plan plan = VerifyCircuit(MakeWideNetwork(), kAuto, {.record_count = 1024}).plan;
  EXPECT_TRUE(plan.parameters().is_real_ring());
  EXPECT_EQ(plan.format_version(), 6);
  EXPECT_GE(plan::GetSafeOutputCount(plan), plan::kMinSafeOutputCount);
  EXPECT_FALSE(
      HasRealRing(MakeWideNetwork({{"encryption", "public_key"}}), {.record_count = 1024}));
  EXPECT_FALSE(HasRealRing(MakeChain(4, -1, 1, {MakeNode("sigmoid")}), {.record_count = 1024}));
}

TEST(RealRing, ATenantKeepsTheRingOfItsKeys) {
  const Circuit circuit = MakeWideNetwork();
  for (const bool is_real : {false, true}) {
    const v1::Plan plan =
        Compile(circuit, kAuto, {.record_count = 1024, .allows_real_ring = is_real}).value();
    for (const uint64_t record_count : {1, 1024}) {
      EXPECT_EQ(HasRealRing(circuit, {.available_keys = plan::GetRequiredKeys(plan),
                                      .record_count = record_count}),
                is_real);
    }
  }
}

TEST(RealRing, ADiagonalOfOneValueTakesNoWholePlaintext) {
  Json entries = Json::array();
  for (int row = 0; row < 256; ++row) {
    entries.push_back({row, row, 0.5});
    entries.push_back({row, (row + 3) % 256, -0.25});
    entries.push_back({row, (row + 7) % 256, row / 1024.0});
  }
  const Json layer = {{"op", "affine"}, {"row_count", 256}, {"entries", entries}};
  const Circuit circuit = MakeChain(256, -1, 1, {layer, MakePolynomial({0, 0, 1})});
  const v1::Plan plan = VerifyCircuit(circuit, GetParameters("real-8192")).plan;
  ASSERT_EQ(plan.constants_size(), 3);
  const auto [smallest, largest] =
      std::ranges::minmax(plan.constants(), {}, &v1::PlanConstant::memory_bytes);
  EXPECT_LT(10 * smallest.memory_bytes(), largest.memory_bytes());
}

// It replaces the client's check of the imaginary parts.
TEST(RealRing, EveryCiphertextHasAKnownAnswer) {
  const ckks::Parameters pool = GetParameters("real-8192");
  const Circuit circuit = MakeChain(512, -1, 1, {MakePolynomial({0, 0, 1})});
  const v1::Plan plan = Compile(circuit, pool, {.record_count = 16}).value();
  EXPECT_EQ(plan::GetRecordCapacity(plan), 16);
  EXPECT_EQ(plan.records_per_chunk(), 15);
}

TEST(RealRing, RandomCircuitsStayWithinTheirBounds) {
  const ckks::Parameters ring =
      ckks::Parameters::FromBitSizes(512, {50, 45, 45, 45, 45, 45, 45, 45, 45, 45, 45, 45, 50},
                                     ckks::RingType::kReal)
          .value();
  size_t verified_count = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const absl::StatusOr<RandomCircuitOutcome> outcome = CheckRandomCircuit(seed, ring, false);
    ASSERT_TRUE(outcome.ok()) << seed << ": " << outcome.status();
    verified_count += outcome->refusal.empty();
  }
  EXPECT_GE(verified_count, 25);
}

// The cyclotomic model would state an eighth of this variance, and its kurtosis is 6.
TEST(RealRing, TheNoiseOfADivisionIsAProductOfTwoRealGaussians) {
  const ckks::Parameters ring = GetParameters("real-16384");
  const std::shared_ptr<const ckks::Context> context = ckks::Context::Get(ring);
  const Noise expected = NoiseModel(ring).GetRoundingNoise();
  constexpr int kTrialCount = 16;
  const double sample_count = kTrialCount * ring.GetSlotCount();
  double variance = 0;
  double fourth_moment = 0;
  for (int seed = 0; seed < kTrialCount; ++seed) {
    ckks::test::TestScheme scheme(context, seed);
    ckks::Ciphertext zeros = scheme.Encrypt({}, ring.GetPrime(1), 2);
    ASSERT_EQ(ckks::Evaluator(context).DivideInPlace(zeros, ckks::PrimeSet{0}), absl::OkStatus());
    for (const std::complex<double> slot : scheme.Decrypt(zeros)) {
      ASSERT_LE(std::abs(slot), expected.bound);
      variance += std::norm(slot) / sample_count;
      fourth_moment += std::pow(std::norm(slot), 2) / sample_count;
    }
  }
  EXPECT_NEAR(2 * variance / expected.variance, 1, 0.03);
  EXPECT_NEAR(fourth_moment / variance / variance, 9, 0.7);
}

}  // namespace
}  // namespace keylease::compiler::test
