#include <limits>

#include "tests/ckks/test_scheme.h"

namespace keylease::ckks::test {
namespace {

TEST(ParametersTest, BuiltInSetsHaveTheDocumentedSizesAndSecurity) {
  const std::tuple<const char*, size_t, bool> cases[] = {
      {"small", 2'621'440, true},       {"medium", 18'874'368, true},
      {"full", 142'606'336, true},      {"model-256", 1'114'112, false},
      {"model-2048", 8'912'896, false}, {"model-8192", 35'651'584, false}};
  for (const auto& [name, key_bytes, is_secure] : cases) {
    const Parameters parameters = Parameters::FromName(name).value();
    EXPECT_EQ(GetResidentKeyBytes(parameters, parameters.GetMaxLimbCount(), KeyStorage::kWords),
              key_bytes);
    EXPECT_EQ(parameters.IsSecure(), is_secure) << name;
    EXPECT_GT(parameters.GetSpecialPrime(), parameters.GetDataPrimes().front());
    EXPECT_EQ(Parameters::FromProto(parameters.ToProto()).value(), parameters);
  }
  for (const char* name : {"", "Full", "model-128", "model-16384", "model-1000"}) {
    EXPECT_TRUE(FailsWith(Parameters::FromName(name).status(), ErrorCode::kInvalidArgument));
  }
}

TEST(ParametersTest, NameFollowsTheValues) {
  v1::ParameterSet proto = Parameters::FromName("model-2048").value().ToProto();
  proto.set_name("full");
  EXPECT_EQ(Parameters::FromProto(proto).value().GetName(), "model-2048");
  proto.mutable_data_primes()->RemoveLast();
  EXPECT_EQ(Parameters::FromProto(proto).value().GetName(), "custom");
}

TEST(ParametersTest, SecurityLimitIsSeals) {
  EXPECT_TRUE(Parameters::FromBitSizes(8192, {60, 49, 49, 60}).value().IsSecure());
  EXPECT_FALSE(Parameters::FromBitSizes(8192, {60, 50, 49, 60}).value().IsSecure());
}

TEST(ParametersTest, RefusesInvalidValues) {
  const v1::ParameterSet valid = Parameters::FromName("small").value().ToProto();
  std::vector<v1::ParameterSet> invalid(7, valid);
  invalid[0].set_ring_degree(8191);
  invalid[1].set_ring_degree(2 * kMaxRingDegree);
  invalid[2].clear_data_primes();
  invalid[3].set_special_prime(valid.data_primes(1));
  invalid[4].set_special_prime(uint64_t{65537} * 65537);
  invalid[5].set_special_prime(0);
  invalid[6].set_special_prime(0xFFFFFFFF00000001);
  for (const v1::ParameterSet& proto : invalid) {
    EXPECT_TRUE(FailsWith(Parameters::FromProto(proto).status(), ErrorCode::kInvalidArgument));
  }
}

TEST(ParametersTest, NormalizesStepsModuloTheSlotCount) {
  const Parameters parameters = Parameters::FromName("model-1024").value();
  const int64_t slot_count = 512;
  EXPECT_EQ(parameters.GetGaloisElement(0), kIdentityGaloisElement);
  EXPECT_EQ(parameters.GetGaloisElement(std::numeric_limits<int64_t>::min()),
            kIdentityGaloisElement);
  EXPECT_EQ(parameters.GetGaloisElement(2), 9);
  for (int64_t steps = 0; steps < slot_count; ++steps) {
    const uint32_t element = parameters.GetGaloisElement(steps);
    EXPECT_EQ(parameters.GetGaloisElement(steps - slot_count), element);
    EXPECT_EQ(parameters.GetGaloisElement(steps + 5 * slot_count), element);
    EXPECT_EQ(parameters.GetRotationSteps(element).value(), steps);
  }
  for (const uint32_t element : {0U, 2U, 5U, parameters.GetConjugationElement(), 2048U + 3}) {
    EXPECT_FALSE(parameters.GetRotationSteps(element).ok()) << element;
  }
}

}  // namespace
}  // namespace keylease::ckks::test
