#include "client/keys/ward_config.h"

#include <gtest/gtest.h>

#include <functional>
#include <vector>

namespace keylease::client {
namespace {

TEST(WardConfig, TheSignatureCoversEveryFieldOfAPublicKey) {
  const SecretSeed signing_seed = SecretSeed::Generate();
  const v1::WardConfig config = DeriveWardConfig(signing_seed);
  v1::PublicKey key;
  SignPublicKey(signing_seed, key);
  EXPECT_TRUE(HasValidSignature(config, key));
  const std::vector<std::function<void(v1::PublicKey&)>> changes = {
      [](auto& changed) { changed.set_format_version(2); },
      [](auto& changed) { changed.mutable_identity()->set_tenant("x"); },
      [](auto& changed) { changed.mutable_identity()->set_generation(1); },
      [](auto& changed) { changed.mutable_identity()->set_secret_key_id("x"); },
      [](auto& changed) { changed.mutable_identity()->set_parameters_digest("x"); },
      [](auto& changed) { changed.set_ring_digest("x"); },
      [](auto& changed) { changed.set_ciphertext("x"); },
      [](auto& changed) { changed.clear_signature(); },
      [](auto& changed) { SignPublicKey(SecretSeed::Generate(), changed); }};
  for (size_t index = 0; index < changes.size(); ++index) {
    v1::PublicKey changed = key;
    changes[index](changed);
    EXPECT_FALSE(HasValidSignature(config, changed)) << index;
  }
}

}  // namespace
}  // namespace keylease::client
