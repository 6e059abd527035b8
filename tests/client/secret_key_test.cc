#include "client/keys/secret_key.h"

#include <gtest/gtest.h>

#include <numeric>

#include "ckks/evaluator/evaluator.h"
#include "ckks/keys/key_writer.h"
#include "client/keys/key_generator.h"
#include "client/seal/seal_cipher.h"
#include "client/seal/seal_format.h"
#include "tests/client/test_support.h"

namespace keylease::client {
namespace {

constexpr double kScale = 0x1p40;
constexpr size_t kLimbCount = 3;

v1::KeySlice MakeSlice(v1::KeyRole role, uint32_t galois_element = 0) {
  v1::KeySlice slice;
  slice.set_role(role);
  slice.set_galois_element(galois_element);
  slice.set_limb_count(kLimbCount);
  if (role == v1::KEY_ROLE_SWITCH) slice.set_target("archive");
  return slice;
}

class SecretKeyTest : public testing::TestWithParam<std::vector<int>> {
 protected:
  ckks::Ciphertext EncryptSlots() const {
    return ckks::ParseCiphertext(*context_, secret_.Encrypt(slots_, kLimbCount, kScale).value())
        .value();
  }

  ckks::BoundKey BindKey(const v1::KeySlice& slice, const SecretKey* target = nullptr) const {
    const ckks::SerializedKey key = GenerateKey(secret_, identity_, slice, target).value();
    EXPECT_THAT(CheckKey(secret_, identity_, key, target), IsOk());
    return ckks::ResidentKey::Load(context_, identity_, key.entry, key.bytes)
        .value()
        ->Bind(identity_, key.entry.key_digest(), slice)
        .value();
  }

  void ExpectDecryptsTo(ckks::Ciphertext ciphertext, const SecretKey& secret,
                        const Slots& expected) const {
    evaluator_.ModDownInPlace(ciphertext);
    EXPECT_LT(GetMaxDistance(secret.Decrypt(ciphertext).value(), expected), 1e-6);
  }

  // Its callbacks use `secret_`.
  SealCipher MakeSealCipher() const {
    const auto encrypt = [this](const Slots& slots, size_t limb_count, double scale) {
      const std::string bytes = secret_.Encrypt(slots, limb_count, scale).value();
      return ExportSealCiphertext(parameters_, ckks::ParseCiphertext(*context_, bytes).value());
    };
    const auto decrypt = [this](std::string_view bytes) {
      return secret_.Decrypt(ImportSealCiphertext(parameters_, bytes).value());
    };
    return {context_, {encrypt, decrypt}};
  }

  // Returns a well-formed key with the digits of `key` under another label. `change` edits them.
  ckks::SerializedKey RewriteKey(
      const ckks::SerializedKey& key, const v1::KeySlice& label,
      const std::function<void(ckks::KeyDigit&)>& change = [](ckks::KeyDigit&) {}) const {
    v1::KeyHeader header;
    header.ParseFromString(key.bytes.substr(0, key.entry.header_size()));
    v1::KeyHeader new_header = header;
    *new_header.mutable_slice() = label;
    new_header.clear_segment_digests();
    ckks::KeyWriter writer = ckks::KeyWriter::Create(context_, new_header).value();
    for (size_t index = 0; index < kLimbCount; ++index) {
      ckks::KeyDigit digit =
          ckks::ReadKeyDigit(*context_, header, key.bytes.substr(key.entry.header_size()), index)
              .value();
      if (index + 1 == kLimbCount) change(digit);
      writer.SetDigit(index, digit);
    }
    return std::move(writer).Finish();
  }

  const ckks::Parameters parameters_ = ckks::Parameters::FromBitSizes(1024, GetParam()).value();
  const std::shared_ptr<const ckks::Context> context_ = ckks::Context::Get(parameters_);
  const ckks::Evaluator evaluator_{context_};
  const SecretKey secret_{context_};
  const v1::GenerationIdentity identity_ = secret_.MakeIdentity("tenant", 1);
  const Slots slots_ = MakeRandomSlots(parameters_.GetSlotCount());
  const v1::KeySlice rotation_ = MakeSlice(v1::KEY_ROLE_ROTATION, parameters_.GetGaloisElement(5));
};

TEST_P(SecretKeyTest, FreshNoiseHasTheModelledVariance) {
  const Slots actual = secret_.Decrypt(EncryptSlots()).value();
  double energy = 0;
  for (size_t index = 0; index < slots_.size(); ++index) {
    energy += std::norm((actual[index] - slots_[index]) * kScale);
  }
  EXPECT_NEAR(energy / slots_.size() / parameters_.GetRingDegree(), 10.5 + 1.0 / 12, 3.5);
}

// At this scale a double cannot hold the sum of a coefficient and its error.
TEST_P(SecretKeyTest, ErrorsSurviveALargeScale) {
  const auto ciphertext = ckks::ParseCiphertext(*context_, *secret_.Encrypt(slots_, 3, 0x1p100));
  ckks::Polynomial errors = ciphertext->polynomials[0].Clone();
  ckks::AddProduct(*context_, ciphertext->polynomials[1], secret_.GetPolynomial(), errors);
  ckks::NegatePolynomial(*context_, errors);
  ckks::AddPolynomial(
      *context_, ckks::Encode(*context_, slots_, {0x1p100, errors.GetBasis()})->polynomial, errors);
  const std::vector<int64_t> values = ckks::GetCenteredCoefficients(*context_, errors, 2);
  EXPECT_EQ(values, ckks::GetCenteredCoefficients(*context_, errors, 0));
  EXPECT_NEAR(std::inner_product(values.begin(), values.end(), values.begin(), 0.0) / values.size(),
              10.5, 3.5);
}

TEST_P(SecretKeyTest, EachEncryptionHasItsOwnMask) {
  EXPECT_NE(EncryptSlots().polynomials[1].GetLimb(0)[0],
            EncryptSlots().polynomials[1].GetLimb(0)[0]);
}

TEST_P(SecretKeyTest, AnotherSecretDecryptsToNoise) {
  EXPECT_GT(GetMaxDistance(SecretKey(context_).Decrypt(EncryptSlots()).value(), slots_), 1e9);
}

TEST_P(SecretKeyTest, KeysOfEachRoleWorkInTheEvaluator) {
  const ckks::Ciphertext input = EncryptSlots();
  Slots rotated = slots_;
  std::rotate(rotated.begin(), rotated.begin() + 5, rotated.end());
  ExpectDecryptsTo(evaluator_.Rotate(input, BindKey(rotation_)).value(), secret_, rotated);

  Slots conjugated = slots_;
  for (std::complex<double>& slot : conjugated) slot = std::conj(slot);
  const auto conjugation = MakeSlice(v1::KEY_ROLE_CONJUGATION, parameters_.GetConjugationElement());
  ExpectDecryptsTo(evaluator_.Conjugate(input, BindKey(conjugation)).value(), secret_, conjugated);

  Slots squared = slots_;
  for (std::complex<double>& slot : squared) slot *= slot;
  const ckks::Ciphertext product = evaluator_.Multiply(input, input).value();
  ExpectDecryptsTo(product.Clone(), secret_, squared);
  const ckks::BoundKey relinearization = BindKey(MakeSlice(v1::KEY_ROLE_RELINEARIZATION));
  ExpectDecryptsTo(evaluator_.Relinearize(product, relinearization).value(), secret_, squared);

  const SecretKey target(context_);
  const ckks::BoundKey switch_key = BindKey(MakeSlice(v1::KEY_ROLE_SWITCH), &target);
  ExpectDecryptsTo(evaluator_.SwitchKey(input, switch_key).value(), target, slots_);
}

TEST_P(SecretKeyTest, HybridKeysWorkOnAnyPrimes) {
  const ckks::KeySwitchShape shape{{{0, 3}, {1}}, {2}};
  const auto bind_key = [&](v1::KeyRole role) {
    return BindKey(ckks::MakeHybridSlice(parameters_, role, 0, shape));
  };
  const std::string bytes = secret_.EncryptSlots(slots_, {shape.GetBasis().data, kScale}).value();
  const ckks::Ciphertext input = ckks::ParseCiphertext(*context_, bytes).value();
  const ckks::Ciphertext cube =
      evaluator_.Multiply(*evaluator_.Multiply(input, input), input).value();
  Slots expected = slots_;
  for (std::complex<double>& slot : expected) slot *= slot * slot;
  ExpectDecryptsTo(evaluator_
                       .RelinearizeCubic(cube, bind_key(v1::KEY_ROLE_RELINEARIZATION),
                                         bind_key(v1::KEY_ROLE_CUBIC_RELINEARIZATION))
                       .value(),
                   secret_, expected);
}

TEST_P(SecretKeyTest, BothCiphersEncryptCompactCoefficients) {
  const std::vector<double> values = {0.5, -0.25, 0.125};
  const SealCipher seal_cipher = MakeSealCipher();
  for (const SlotCipher* cipher :
       std::initializer_list<const SlotCipher*>{&secret_, &seal_cipher}) {
    const std::string bytes =
        cipher->EncryptCoefficients(values, {{0}, kScale, ckks::Compaction{{.end = 3}, 40}})
            .value();
    const std::vector<double> actual =
        cipher->DecryptCoefficients(ckks::ParseCiphertext(*context_, bytes).value()).value();
    for (size_t index = 0; index < values.size(); ++index)
      EXPECT_NEAR(actual[index], values[index], 1e-6);
  }
  const std::string bytes = seal_cipher.EncryptCoefficients(values, {{0, 2}, kScale}).value();
  const ckks::Ciphertext off_chain = ckks::ParseCiphertext(*context_, bytes).value();
  EXPECT_NEAR(secret_.DecryptCoefficients(off_chain).value()[1], values[1], 1e-6);
  EXPECT_THAT(seal_cipher.Decrypt(off_chain), FailsWith(ErrorCode::kInvalidArgument, "no level"));
}

TEST_P(SecretKeyTest, CheckRefusesAMislabelledKey) {
  const ckks::SerializedKey key = GenerateKey(secret_, identity_, rotation_).value();
  EXPECT_THAT(CheckKey(secret_, identity_, RewriteKey(key, rotation_)), IsOk());
  for (const v1::KeySlice& label :
       {MakeSlice(v1::KEY_ROLE_ROTATION, parameters_.GetGaloisElement(-5)),
        MakeSlice(v1::KEY_ROLE_RELINEARIZATION)}) {
    EXPECT_THAT(CheckKey(secret_, identity_, RewriteKey(key, label)),
                FailsWith(ErrorCode::kKeyMismatch, "digit 0"));
  }
}

TEST_P(SecretKeyTest, CheckThroughSealCallbacksRefusesAKeyOfAnotherStep) {
  const SealCipher cipher = MakeSealCipher();
  const ckks::SerializedKey key = GenerateKey(secret_, identity_, rotation_).value();
  EXPECT_THAT(cipher.CheckKey(identity_, key), IsOk());
  const v1::KeySlice label = MakeSlice(v1::KEY_ROLE_ROTATION, parameters_.GetGaloisElement(6));
  EXPECT_THAT(cipher.CheckKey(identity_, RewriteKey(key, label)),
              FailsWith(ErrorCode::kKeyMismatch, "does not work"));
}

TEST_P(SecretKeyTest, CheckRefusesOneWrongResidueInAnyLimb) {
  const ckks::SerializedKey key = GenerateKey(secret_, identity_, rotation_).value();
  for (const size_t limb_index : parameters_.GetChainBasis(kLimbCount, true).GetPrimes()) {
    const auto change_residue = [limb_index](ckks::KeyDigit& digit) {
      digit.b.GetLimb(limb_index)[77] /= 2;
    };
    EXPECT_THAT(CheckKey(secret_, identity_, RewriteKey(key, rotation_, change_residue)),
                FailsWith(ErrorCode::kKeyMismatch, "digit 2"));
  }
}

TEST_P(SecretKeyTest, CheckRefusesAKeyOfAnotherSecretWithTheSameIdentifier) {
  SecretSeed seed = SecretSeed::Generate();
  seed.secret_key_id = secret_.GetId();
  const auto key = GenerateKey(SecretKey(context_, seed), identity_, rotation_).value();
  EXPECT_THAT(CheckKey(secret_, identity_, key), FailsWith(ErrorCode::kKeyMismatch, "digit 0"));
}

TEST_P(SecretKeyTest, GenerationRefusesInconsistentArguments) {
  EXPECT_THAT(GenerateKey(SecretKey(context_), identity_, rotation_),
              FailsWith(ErrorCode::kKeyMismatch, "another secret key"));
  EXPECT_THAT(GenerateKey(secret_, identity_, MakeSlice(v1::KEY_ROLE_SWITCH)),
              FailsWith(ErrorCode::kInvalidArgument, "target"));
}

TEST_P(SecretKeyTest, WholeKeysOmitEqualRotationsAndTheIdentity) {
  const std::vector<int64_t> steps = {1, 513, 0, 512, -511, -1};
  const std::vector<v1::KeySlice> slices = ListWholeKeys(parameters_, steps);
  ASSERT_EQ(slices.size(), 3);
  EXPECT_EQ(slices[0].role(), v1::KEY_ROLE_RELINEARIZATION);
  EXPECT_EQ(slices[1].galois_element(), 3);
  EXPECT_EQ(slices[2].limb_count(), parameters_.GetMaxLimbCount());
}

INSTANTIATE_TEST_SUITE_P(PrimeSizes, SecretKeyTest,
                         testing::Values(std::vector{50, 45, 45, 45, 50},
                                         std::vector{60, 40, 40, 60}));

}  // namespace
}  // namespace keylease::client
