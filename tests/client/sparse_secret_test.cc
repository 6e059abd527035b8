#include "ckks/keys/sparse_secret.h"

#include <gtest/gtest.h>

#include "ckks/bootstrap/bootstrap_settings.h"
#include "ckks/evaluator/evaluator.h"
#include "ckks/keys/key_summation.h"
#include "ckks/ring/catalog.h"
#include "client/keys/key_generator.h"
#include "plan/plan.h"
#include "tests/client/test_support.h"

namespace keylease::client {
namespace {

absl::StatusOr<ckks::SerializedKey> GenerateInRing(const ckks::Parameters& ring,
                                                   const v1::KeySlice& slice) {
  const SecretKey secret(ckks::Context::Get(ring));
  return GenerateKey(secret, secret.MakeIdentity("hospital", 1), slice);
}

TEST(SparseSecretTest, RefusesAKeyToItOnAnyOtherShape) {
  const ckks::Parameters& pool = ckks::GetBootstrapPool();
  const SecretKey secret(ckks::Context::Get(pool));
  const v1::GenerationIdentity identity = secret.MakeIdentity("hospital", 1);
  EXPECT_THAT(GenerateKey(secret, identity, ckks::MakeToSparseSlice(pool)), IsOk());
  const ckks::KeySwitchShape shapes[] = {{{ckks::PrimeSet{0}}, {1, 2}},
                                         {{{0}, {2}}, {1}},
                                         {{ckks::PrimeSet{2}}, {3}},
                                         {{ckks::PrimeSet::MakePrefix(20)}, {20}}};
  for (const ckks::KeySwitchShape& shape : shapes) {
    EXPECT_THAT(GenerateKey(secret, identity,
                            ckks::MakeHybridSlice(pool, v1::KEY_ROLE_TO_SPARSE, 0, shape)),
                FailsWith(ErrorCode::kInvalidArgument, "sparse secret is secure only"));
  }
  EXPECT_THAT(GenerateKey(secret, identity, plan::MakeKeySlice(v1::KEY_ROLE_TO_SPARSE, 0, 1)),
              FailsWith(ErrorCode::kInvalidArgument, "must be a hybrid key"));
}

TEST(SparseSecretTest, RefusesWideFirstPrimes) {
  const ckks::Parameters ring =
      ckks::Parameters::FromBitSizes(ckks::kSparseSecretRingDegree, {60, 60, 60}).value();
  EXPECT_THAT(GenerateInRing(ring, ckks::MakeToSparseSlice(ring)),
              FailsWith(ErrorCode::kInvalidArgument, "modulus of 120 bits"));
}

TEST(SparseSecretTest, RefusesBothRolesInEverySmallerSecureRing) {
  for (const ckks::BuiltInSet& set : ckks::GetBuiltInSets()) {
    const ckks::Parameters ring = ckks::Parameters::FromName(set.name).value();
    if (!ring.IsSecure() || set.ring_degree == ckks::kSparseSecretRingDegree) continue;
    for (const v1::KeySlice& slice :
         {ckks::MakeToSparseSlice(ring),
          ckks::MakeHybridSlice(ring, v1::KEY_ROLE_FROM_SPARSE, 3, {{ckks::PrimeSet{0}}, {1}})}) {
      EXPECT_THAT(GenerateInRing(ring, slice), FailsWith(ErrorCode::kInvalidArgument, "insecure"))
          << set.name;
    }
  }
}

// A secret that stays in SEAL has only sums of its chain keys.
TEST(SparseSecretTest, NoChainKeyGivesEitherRole) {
  const ckks::Parameters ring = ckks::MakeBootstrapRing(256).value();
  for (const v1::KeySlice& slice :
       {ckks::MakeToSparseSlice(ring),
        ckks::MakeHybridSlice(ring, v1::KEY_ROLE_FROM_SPARSE, 3, {{ckks::PrimeSet{0}}, {1}})}) {
    EXPECT_THAT(ckks::ValidateKeySlice(ring, ckks::GetChainSlice(ring, slice)),
                FailsWith(ErrorCode::kInvalidArgument, "must be a hybrid key"));
  }
}

// A keyset may be extended by another process, so both keys must come from the seed alone.
TEST(SparseSecretTest, KeysFromOneSeedSwitchToItAndBack) {
  const auto context = ckks::Context::Get(ckks::MakeBootstrapRing(256).value());
  const ckks::Parameters& ring = context->GetParameters();
  const SecretSeed seed = SecretSeed::Generate();
  const SecretKey secret(context, seed);
  const v1::GenerationIdentity identity = secret.MakeIdentity("hospital", 1);
  SecretSeed other_seed = SecretSeed::Generate();
  other_seed.secret_key_id = seed.secret_key_id;
  const auto bind_key = [&](const v1::KeySlice& slice) {
    const ckks::SerializedKey key = GenerateKey(SecretKey(context, seed), identity, slice).value();
    EXPECT_THAT(CheckKey(secret, identity, key), IsOk());
    EXPECT_THAT(CheckKey(SecretKey(context, other_seed), identity, key),
                FailsWith(ErrorCode::kKeyMismatch, "does not match"));
    const auto resident = ckks::ResidentKey::Load(context, identity, key.entry, key.bytes).value();
    v1::KeySlice ordinary = slice;
    ordinary.set_role(slice.galois_element() == 0 ? v1::KEY_ROLE_RELINEARIZATION
                                                  : v1::KEY_ROLE_ROTATION);
    EXPECT_THAT(resident->Bind(identity, key.entry.key_digest(), ordinary),
                FailsWith(ErrorCode::kKeyMismatch, "sparse key"));
    return resident->Bind(identity, key.entry.key_digest(), slice).value();
  };
  const ckks::Evaluator evaluator(context);
  Slots slots = MakeRandomSlots(ring.GetSlotCount());
  ckks::Ciphertext value =
      ckks::ParseCiphertext(*context, secret.Encrypt(slots, 1, 0x1p40).value()).value();
  value = evaluator.SwitchKey(value, bind_key(ckks::MakeToSparseSlice(ring))).value();
  evaluator.ModDownInPlace(value);
  EXPECT_GT(GetMaxDistance(secret.Decrypt(value).value(), slots), 100);
  const ckks::BoundKey key = bind_key(
      ckks::MakeHybridSlice(ring, v1::KEY_ROLE_FROM_SPARSE, 3, {{ckks::PrimeSet{0}}, {1}}));
  const ckks::RotationTerm term{&key};
  value = std::move(evaluator.SumRotations(value, {&term, 1}).value().front());
  evaluator.ModDownInPlace(value);
  std::ranges::rotate(slots, slots.begin() + 1);
  EXPECT_LT(GetMaxDistance(secret.Decrypt(value).value(), slots), 1e-6);
}

}  // namespace
}  // namespace keylease::client
