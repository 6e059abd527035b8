// The identity of hybrid keys, and the rings of a generation.

#include <set>

#include "base/digest.h"
#include "ckks/keys/key_summation.h"
#include "ckks/ring/catalog.h"
#include "tests/ckks/test_scheme.h"

namespace keylease::ckks::test {
namespace {

class KeyIdTest : public testing::Test {
 protected:
  v1::KeySlice MakeHybrid(const KeySwitchShape& shape) const {
    return MakeHybridSlice(parameters_, v1::KEY_ROLE_ROTATION, 3, shape);
  }

  const std::shared_ptr<const Context> context_ = Context::FromName("model-256").value();
  const Parameters& parameters_ = context_->GetParameters();
  TestScheme scheme_{context_};
  const KeySwitchShape shape_{{{0, 1}, {2}}, {3, 4}};
  const v1::KeySlice slice_ = MakeHybrid(shape_);
};

TEST_F(KeyIdTest, KeysThatDifferInRingDigitsOrSpecialPrimesAreDistinct) {
  const SerializedKey key = scheme_.GenerateKey(slice_);
  const auto resident =
      ResidentKey::Load(context_, scheme_.GetIdentity(), key.entry, key.bytes).value();
  v1::Manifest manifest;
  *manifest.add_keys() = key.entry;
  EXPECT_TRUE(Covers(slice_, MakeHybrid({{{2}, {0, 1}}, {3, 4}})));
  std::set<KeyId> ids = {GetKeyId(slice_)};
  for (const v1::KeySlice& other :
       {MakeHybrid({{{0}, {1, 2}}, {3, 4}}), MakeHybrid({{{0, 1}, {2}}, {3, 5}}),
        MakeHybrid({{{0, 1}}, {3, 4}}),
        MakeHybridSlice(GetCatalog()[2], v1::KEY_ROLE_ROTATION, 3, shape_),
        scheme_.MakeRotationSlice(1, 1)}) {
    EXPECT_TRUE(ids.insert(GetKeyId(other)).second);
    EXPECT_FALSE(Covers(slice_, other) || Covers(other, slice_));
    EXPECT_TRUE(FailsWith(FindKey(manifest, other).status(), ErrorCode::kMissingKey));
    EXPECT_TRUE(
        FailsWith(resident->Bind(scheme_.GetIdentity(), key.entry.key_digest(), other).status(),
                  ErrorCode::kKeyMismatch));
    v1::ManifestEntry mislabelled = key.entry;
    *mislabelled.mutable_slice() = other;
    EXPECT_TRUE(FailsWith(
        ResidentKey::Load(context_, scheme_.GetIdentity(), mislabelled, key.bytes).status(),
        ErrorCode::kKeyMismatch));
  }
}

TEST_F(KeyIdTest, RefusesInvalidShapes) {
  std::vector<v1::KeySlice> slices(7, slice_);
  slices[0].set_limb_count(2);
  slices[1].mutable_shape()->mutable_digits()->SwapElements(0, 1);
  slices[2].mutable_shape()->add_digits(0);
  slices[3].mutable_shape()->clear_digits();
  slices[4].mutable_shape()->clear_parameters_digest();
  slices[5].set_galois_element(4);
  slices[6].set_galois_element(513);
  for (const KeySwitchShape& shape :
       {KeySwitchShape{{{0, 1}, {1, 2}}, {3}}, KeySwitchShape{{{0}}, {0}},
        KeySwitchShape{{{0}}, {17}}, KeySwitchShape{{{63}}, {}}}) {
    slices.push_back(MakeHybrid(shape));
  }
  for (const v1::KeySlice& slice : slices) {
    EXPECT_FALSE(ValidateKeySlice(parameters_, slice).ok()) << DescribeKeySlice(slice);
  }
}

TEST_F(KeyIdTest, OneOperationRefusesKeysAndInputsOfAnotherShape) {
  const BoundKey keys[] = {
      scheme_.BindKey(scheme_.GenerateKey(slice_)),
      scheme_.BindKey(scheme_.GenerateKey(MakeHybrid({{{0, 1}, {2}}, {3, 5}})))};
  const Evaluator evaluator(context_);
  const Ciphertext input = scheme_.Encrypt({}, 0x1p40, 3);
  const RotationTerm terms[] = {{&keys[0]}, {&keys[1]}};
  EXPECT_TRUE(FailsWith(evaluator.SumRotations(input, terms).status(), ErrorCode::kKeyMismatch));
  Ciphertext first = evaluator.Rotate(input, keys[0]).value();
  EXPECT_TRUE(FailsWith(evaluator.Rotate(first, keys[1]).status(), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(FailsWith(evaluator.AddInPlace(first, evaluator.Rotate(input, keys[1]).value()),
                        ErrorCode::kInvalidArgument));
}

TEST_F(KeyIdTest, SummationRefusesWhatTheChainKeyLacks) {
  const SerializedKey chain_key = scheme_.GenerateKey(scheme_.MakeRotationSlice(1, 4));
  const auto sum = [&](const KeySwitchShape& shape) {
    return SumChainKey(context_, scheme_.GetIdentity(), chain_key, MakeHybrid(shape)).status();
  };
  EXPECT_EQ(sum({{{0, 1}}, {3, 16}}), absl::OkStatus());
  EXPECT_TRUE(FailsWith(sum(shape_), ErrorCode::kMissingKey));
  EXPECT_TRUE(FailsWith(sum({{{0, 16}}, {2, 3}}), ErrorCode::kInvalidArgument));
}

TEST(CatalogTest, PoolsAreWithinTheGuidelinesOf2024) {
  const std::pair<size_t, double> limits[] = {
      {4096, 106}, {8192, 214}, {16384, 430}, {32768, 868}, {65536, 1747}};
  const std::map<size_t, double> limit_by_degree(std::begin(limits), std::end(limits));
  std::set<size_t> degrees;
  for (const Parameters& pool : GetCatalog()) {
    EXPECT_LE(pool.GetModulusBits(pool.GetPool()), limit_by_degree.at(pool.GetRingDegree()));
    EXPECT_TRUE(Parameters::FromProto(pool.ToProto()).value().IsCatalogPool());
    degrees.insert(pool.GetRingDegree());
  }
  EXPECT_EQ(degrees.size(), limit_by_degree.size());
}

// Stored keys, plans and ciphertexts name their pool by its digest. Pools can only be added.
TEST(CatalogTest, PoolsAreStable) {
  Hasher hasher;
  for (const size_t degree : {4096, 8192, 16384, 32768, 65536}) {
    hasher.Update(Parameters::FromName("pool-" + std::to_string(degree)).value().GetDigest());
  }
  hasher.Update(ParameterChoice().GetDigest());
  EXPECT_EQ(EncodeHex(hasher.Finish()),
            "c4c0e6c6b4cc00cf1e437cbd047b88db89bc2cab957a3330f1abd681f793b620");
}

TEST(ParameterChoiceTest, AutoHasHybridKeysInCatalogPoolsOnly) {
  const ParameterChoice choice = ParameterChoice::FromName("auto").value();
  EXPECT_EQ(ParameterChoice::FromProto(choice.ToProto()).value(), choice);
  const Parameters small = Parameters::FromName("small").value();
  EXPECT_EQ(ParameterChoice::FromProto(small.ToProto()).value().GetDigest(), small.GetDigest());
  v1::GenerationIdentity identity;
  identity.set_parameters_digest(choice.GetDigest());
  const v1::KeySlice chain_slice = MakeSlice(v1::KEY_ROLE_ROTATION, 1, 3);
  for (const Parameters& ring : {small, GetCatalog().front()}) {
    const v1::KeySlice slice = MakeHybridSlice(ring, v1::KEY_ROLE_ROTATION, 3, {{{0}}, {1}});
    EXPECT_EQ(choice.GetKeyRing(slice).ok(), ring.IsCatalogPool());
    EXPECT_EQ(IsKeyRingOf(identity, slice, ring), ring.IsCatalogPool());
    EXPECT_FALSE(IsKeyRingOf(identity, slice, GetCatalog().back()));
    EXPECT_FALSE(IsKeyRingOf(identity, chain_slice, ring));
    EXPECT_EQ(ParameterChoice(small).GetKeyRing(slice).ok(), ring == small);
  }
  EXPECT_FALSE(choice.GetKeyRing(chain_slice).ok());
}

}  // namespace
}  // namespace keylease::ckks::test
