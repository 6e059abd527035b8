#include "client/keys/sampling.h"

#include <gtest/gtest.h>

#include <cmath>
#include <span>

#include "ckks/keys/sparse_secret.h"

namespace keylease::client {
namespace {

constexpr size_t kSampleCount = 1 << 20;
// A correct sampler exceeds this many standard deviations once in 10^11 comparisons.
constexpr double kMaxDeviationCount = 7;

void ExpectFrequency(std::span<const int8_t> values, int64_t value, double probability) {
  EXPECT_NEAR(std::count(values.begin(), values.end(), value), values.size() * probability,
              kMaxDeviationCount * std::sqrt(values.size() * probability * (1 - probability)))
      << "value " << value;
}

double ComputeCorrelation(std::span<const int8_t> left, std::span<const int8_t> right) {
  double product = 0;
  double energy = 0;
  for (size_t index = 0; index < right.size(); ++index) {
    product += left[index] * right[index];
    energy += right[index] * right[index];
  }
  return product / energy;
}

void ExpectUncorrelated(std::span<const int8_t> left, std::span<const int8_t> right) {
  EXPECT_NEAR(ComputeCorrelation(left, right), 0, kMaxDeviationCount / std::sqrt(right.size()));
}

TEST(SamplingTest, SparseSecretsHaveTheirWeightAtUniformIndices) {
  constexpr size_t kDegree = 64;
  constexpr size_t kSecretCount = 4000;
  const SecretSeed seed = SecretSeed::Generate();
  std::vector<std::vector<int8_t>> values_by_index(kDegree);
  for (size_t trial = 0; trial < kSecretCount; ++trial) {
    const SecretCoefficients secret =
        ExpandSparseSecret(DeriveSparseSecretWords(seed, std::to_string(trial)), kDegree);
    ASSERT_EQ(std::ranges::count(secret, 1) + std::ranges::count(secret, -1),
              ckks::kSparseSecretWeight);
    for (size_t index = 0; index < kDegree; ++index)
      values_by_index[index].push_back(secret[index]);
  }
  for (const std::vector<int8_t>& values : values_by_index) {
    for (const int sign : {-1, 1}) {
      ExpectFrequency(values, sign, ckks::kSparseSecretWeight / 2.0 / kDegree);
    }
  }
}

TEST(SamplingTest, ErrorsFollowTheCenteredBinomialDistribution) {
  const SecretCoefficients errors = SampleErrors(kSampleCount);
  for (int64_t value = -11; value <= 11; ++value) {
    const double log_probability =
        std::lgamma(43) - std::lgamma(22 + value) - std::lgamma(22 - value) - 42 * std::log(2);
    ExpectFrequency(errors, value, std::exp(log_probability));
  }
  double energy = 0;
  for (const int8_t value : errors) {
    ASSERT_LE(std::abs(value), kMaxErrorMagnitude);
    energy += value * value;
  }
  EXPECT_NEAR(energy / kSampleCount, 10.5,
              kMaxDeviationCount * 10.5 * std::sqrt(2.0 / kSampleCount));
}

TEST(SamplingTest, ErrorsAreIndependentWithinAndAcrossCalls) {
  const SecretCoefficients errors = SampleErrors(kSampleCount);
  ExpectUncorrelated(errors, std::span(errors).subspan(1));
  ExpectUncorrelated(errors, SampleErrors(kSampleCount));
}

TEST(SamplingTest, SecretsAreUniformAndIndependentAcrossSeedsAndParameters) {
  const SecretSeed seed = SecretSeed::Generate();
  const SecretCoefficients secret = DeriveTernarySecret(seed, "a", kSampleCount);
  for (const int64_t value : {-1, 0, 1}) ExpectFrequency(secret, value, 1.0 / 3);
  ExpectUncorrelated(secret, std::span(secret).subspan(1));
  ExpectUncorrelated(secret, DeriveTernarySecret(seed, "b", kSampleCount));
  ExpectUncorrelated(secret, DeriveTernarySecret(SecretSeed::Generate(), "a", kSampleCount));
}

// Stored seeds must give the same secret in every release. The expected values were computed with
// the openssl command.
TEST(SamplingTest, DerivationIsStable) {
  const SecretCoefficients secret = DeriveTernarySecret(SecretSeed(), "digest", 16);
  EXPECT_EQ(std::vector(secret.begin(), secret.end()),
            (std::vector<int8_t>{1, 1, 0, 1, 1, -1, 0, 1, 1, 1, 0, -1, 1, -1, -1, 1}));
}

}  // namespace
}  // namespace keylease::client
