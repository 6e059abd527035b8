// Seeds and serialized ciphertexts.

#include <set>

#include "base/digest.h"
#include "tests/ckks/test_scheme.h"

namespace keylease::ckks::test {
namespace {

TEST(SeedTest, ExpansionIsUniformEvenWhenHalfOfTheValuesAreRejected) {
  v1::ParameterSet proto = Parameters::FromName("model-8192").value().ToProto();
  const uint64_t prime = 557057;  // 17 * 2^15 + 1, just above 2^19.
  proto.set_data_primes(0, prime);
  const auto context = Context::FromProto(proto).value();
  const Polynomial uniform =
      ExpandSeed(*context, std::string(kSeedSize, 's'), 0, MakePrefixBasis(1));
  std::vector<int> histogram(8);
  for (const uint64_t residue : uniform.GetLimb(0)) ++histogram.at(residue * 8 / prime);
  for (const int count : histogram) EXPECT_NEAR(count, 1024, 150);
}

TEST(SeedTest, DigitsLimbsAndTilesHaveDistinctStreamsThatIgnoreTheLimbCount) {
  const auto context = Context::FromName("model-8192").value();
  const std::string seed(kSeedSize, 's');
  std::set<uint64_t> first_residues;
  for (size_t digit_index = 0; digit_index < 3; ++digit_index) {
    const Polynomial deep =
        ExpandSeed(*context, seed, digit_index, context->GetParameters().GetChainBasis(5, true));
    const Polynomial shallow =
        ExpandSeed(*context, seed, digit_index, context->GetParameters().GetChainBasis(2, true));
    for (const size_t limb_index : shallow.GetPrimes()) {
      const std::span<const uint64_t> limb = shallow.GetLimb(limb_index);
      EXPECT_TRUE(std::equal(limb.begin(), limb.end(), deep.FindLimb(limb_index)));
      for (size_t index = 0; index < limb.size(); index += 2048) first_residues.insert(limb[index]);
    }
  }
  EXPECT_EQ(first_residues.size(), 3 * 3 * 4);
}

// Stored keys and ciphertexts depend on this. AES-128 maps a zero key and block to
// 66e94bd4ef8a2c3b...
TEST(SeedTest, ExpansionIsTheAesStream) {
  const auto context = Context::FromName("model-256").value();
  EXPECT_EQ(ExpandSeed(*context, std::string(kSeedSize, '\0'), 0, MakePrefixBasis(1)).GetLimb(0)[0],
            0x3B2C8AEFD44BE966 & ((uint64_t{1} << 50) - 1));
}

// The digest is from release 0.1.0. The first prime rejects a quarter of the values.
TEST(SeedTest, EveryInstructionSetReplacesRejectedValuesAsReleased) {
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    const Context context(Parameters::FromBitSizes(4096, {20, 20, 20, 20, 45}).value(),
                          instruction_set);
    const Polynomial uniform = ExpandSeed(context, std::string(kSeedSize, 's'), 1,
                                          context.GetParameters().GetChainBasis(4, true));
    Hasher hasher;
    for (const size_t index : uniform.GetPrimes()) {
      const std::span<const uint64_t> limb = uniform.GetLimb(index);
      hasher.Update({reinterpret_cast<const char*>(limb.data()), limb.size_bytes()});
    }
    EXPECT_EQ(EncodeHex(hasher.Finish()),
              "a98535fa0d971c3fedc83f502403e630ac82320ae26ead8db8491ab6c49d3db1");
  }
}

class CiphertextFormatTest : public testing::Test {
 protected:
  const std::shared_ptr<const Context> context_ = Context::FromName("model-256").value();
  TestScheme scheme_{context_};
  const Ciphertext ciphertext_ = scheme_.Encrypt(scheme_.SampleSlots(), 0x1p45, 3);
  const std::string bytes_ = SerializeCiphertext(*context_, ciphertext_);
};

TEST_F(CiphertextFormatTest, RoundTripsEveryShape) {
  const Evaluator evaluator(context_);
  for (const Ciphertext& original :
       {ciphertext_.Clone({0}), evaluator.Multiply(ciphertext_, ciphertext_).value(),
        evaluator.Rotate(ciphertext_, scheme_.MakeRotationKey(1, 3)).value()}) {
    const std::string bytes = SerializeCiphertext(*context_, original);
    const CiphertextShape shape =
        ParseCiphertextHeader(context_->GetParameters(), bytes).value().shape;
    EXPECT_EQ(GetCiphertextBytes(context_->GetParameters(), shape), original.GetByteCount());
    EXPECT_EQ(scheme_.Decrypt(ParseCiphertext(*context_, bytes).value()),
              scheme_.Decrypt(original));
  }
}

TEST_F(CiphertextFormatTest, SeedStandsForTheSecondPolynomial) {
  const std::string seed = scheme_.SampleBytes(kSeedSize);
  const std::string bytes =
      SerializeSeededCiphertext(*context_, ciphertext_.polynomials[0], seed, 0x1p45);
  EXPECT_EQ(bytes.size(), 56 + kSeedSize + 256 * (50 + 45 + 45) / 8);
  Ciphertext expected = ciphertext_.Clone();
  expected.polynomials[1] = ExpandSeed(*context_, seed, 0, MakePrefixBasis(3));
  EXPECT_EQ(SerializeCiphertext(*context_, ParseCiphertext(*context_, bytes).value()),
            SerializeCiphertext(*context_, expected));
}

TEST_F(CiphertextFormatTest, RefusesMalformedBytes) {
  std::vector<std::string> malformed = {
      "", bytes_.substr(0, 55), bytes_.substr(0, bytes_.size() - 1), bytes_ + '\0',
      bytes_.substr(0, bytes_.size() - 8) + std::string(8, '\xFF')};
  // Every byte of the header, except those of the tag and of the scale's mantissa and low exponent
  // bits.
  for (size_t index = 0; index < 56; ++index) {
    if (index == 6 || index == 7 || (index >= 16 && index < 23)) continue;
    malformed.push_back(bytes_);
    malformed.back()[index] ^= '\x81';
  }
  for (const std::string& bytes : malformed) {
    EXPECT_FALSE(ParseCiphertext(*context_, bytes).ok());
  }
}

}  // namespace
}  // namespace keylease::ckks::test
