// The noise of public-key encryption, in the bound and in the safe output count.
#include "client/keys/public_key_cipher.h"
#include "compiler/analysis/noise_model.h"
#include "plan/noise_budget.h"
#include "tests/compiler/compiler_fixture.h"

namespace keylease::compiler::test {
namespace {

double GetRootMeanSquare(const std::vector<double>& values) {
  double square_sum = 0;
  for (const double value : values) square_sum += value * value;
  return std::sqrt(square_sum / values.size());
}

TEST(PublicKey, TheModelStatesTheNoiseWithAndWithoutAPrimeToDivideBy) {
  const ckks::Parameters ring = GetParameters("pool-8192");
  const auto context = ckks::Context::Get(ring);
  const client::SecretKey secret(context);
  const auto cipher =
      client::PublicKeyCipher::Create(context, client::GeneratePublicKey(secret).value()).value();
  const NoiseModel model(ring);
  for (const ckks::PrimeSet primes : {ckks::PrimeSet{0}, ckks::PrimeSet{1, 4}, ring.GetPool()}) {
    const std::string bytes = cipher->EncryptCoefficients({}, {primes, 1}).value();
    EXPECT_NE(bytes, cipher->EncryptCoefficients({}, {primes, 1}).value());
    const ckks::Ciphertext zero = ckks::ParseCiphertext(*context, bytes).value();
    const double stated = std::sqrt(model.GetPublicKeyVariance(model.GetEncryptionDivisor(primes)));
    EXPECT_NEAR(GetRootMeanSquare(secret.DecryptCoefficients(zero).value()) / stated, 1, 0.1);
    ExpectError(cipher->Decrypt(zero).status(), ErrorCode::kMissingKey);
  }
}

// Zeros have no error but the noise.
TEST(PublicKey, TheStatedDeviationMatchesTheMeasuredOneInBothEncodings) {
  const Circuit circuit = MakeChain(64, -1, 1, {{{"op", "rolling_sum"}, {"window", 8}}},
                                    {{"encryption", "public_key"}});
  for (const ckks::ParameterChoice& choice : {{}, ckks::ParameterChoice(GetParameters("small"))}) {
    const v1::Plan plan = VerifyCircuit(circuit, choice).plan;
    EXPECT_GE(plan::GetSafeOutputCount(plan), plan::kMinSafeOutputCount);
    const RunReport report = LocalRunner(ckks::Parameters::FromProto(plan.parameters()).value())
                                 .Run(circuit, plan, {Records(4 * 64 * plan.records_per_chunk())})
                                 .value();
    EXPECT_THAT(GetRootMeanSquare(report.signed_errors) / plan.outputs(0).decryption_noise_stddev(),
                testing::AllOf(testing::Gt(0.4), testing::Lt(1.25)));
  }
}

TEST(PublicKey, ANonlinearCircuitStaysWithinItsBoundInEveryLayout) {
  const Circuit circuit = MakeChain(6, -1, 1, {MakeDenseNode(1, 6, 4), MakeNode("sigmoid")},
                                    {{"encryption", "public_key"}});
  for (const uint64_t record_count : {1, 100'000}) {
    EXPECT_TRUE(
        VerifyCircuit(circuit, {}, {.record_count = record_count}).plan.allows_public_key());
  }
  ExpectError(ParseCircuit(MakeChainJson(1, 0, 1, {}, {{"encryption", "public"}})).status(),
              ErrorCode::kInvalidCircuit, {"public_key"});
}

}  // namespace
}  // namespace keylease::compiler::test
