// The expected values are those of RFC 9180, appendix A.2.1.
#include "client/studies/hpke.h"

#include <gtest/gtest.h>

#include "absl/strings/escaping.h"
#include "base/digest.h"
#include "base/status.h"
#include "client/studies/delivery.h"

namespace keylease::studies {
namespace {

constexpr char kInfo[] = "Ode on a Grecian Urn";
constexpr char kPlaintext[] = "Beauty is truth, truth beauty";

ExchangeKey MakeRecipientKey() {
  return DeriveExchangeKey(
      absl::HexStringToBytes("1ac01f181fdf9f352797655161c58b75c656a6cc2716dcb66372da835542e1df"));
}

TEST(HpkeTest, MatchesTheTestVectorsOfTheRfc) {
  const ExchangeKey key = MakeRecipientKey();
  EXPECT_EQ(EncodeHex(key.GetPublicKey()),
            "4310ee97d88cc1f088a5576c77ab0cf5c3ac797f3d95139c6c84b5429c59662a");
  const std::string ephemeral_seed =
      absl::HexStringToBytes("909a9b35d3dc4713a5e72a4da274b55d3d3821a37e5d099e74a647db583a904b");
  const HpkeContext sender =
      HpkeContext::SetUpSender(key.GetPublicKey(), kInfo, ephemeral_seed).value();
  EXPECT_EQ(EncodeHex(sender.GetEncapsulatedKey()),
            "1afa08d3dec047a643885163f1180476fa7ddb54c6a8029ea33f95796bf2ac4a");
  const std::string ciphertext = sender.SealPlaintext("Count-0", kPlaintext);
  EXPECT_EQ(EncodeHex(ciphertext),
            "1c5250d8034ec2b784ba2cfd69dbdb8af406cfe3ff938e131f0def8c8b60b4db"
            "21993c62ce81883d2dd1b51a28");
  const HpkeContext recipient =
      HpkeContext::SetUpRecipient(key, kInfo, sender.GetEncapsulatedKey()).value();
  EXPECT_EQ(recipient.OpenCiphertext("Count-0", ciphertext).value(), kPlaintext);
  EXPECT_FALSE(recipient.OpenCiphertext("Count-1", ciphertext).ok());
  for (const HpkeContext* context : {&sender, &recipient}) {
    EXPECT_EQ(EncodeHex(context->ExportSecret("")),
              "4bbd6243b8bb54cec311fac9df81841b6fd61f56538a775e7c80a9f40160606e");
    EXPECT_EQ(EncodeHex(context->ExportSecret(std::string(1, 0))),
              "8c1df14732580e5501b00f82b10a1647b40713191b7c1240ac80e2b68808ba69");
    EXPECT_EQ(EncodeHex(context->ExportSecret("TestContext")),
              "5acb09211139c43b3090489a9da433e8a30ee7188ba8b0a9a1ccf0c229283e53");
  }
}

TEST(HpkeTest, RefusesKeysOfSmallOrderOrAnotherSize) {
  const std::string one = '\1' + std::string(kCurveKeySize - 1, 0);
  for (const std::string& key : {std::string(kCurveKeySize, 0), one, std::string("short")}) {
    EXPECT_FALSE(IsValidExchangeKey(key));
    EXPECT_FALSE(HpkeContext::SetUpSender(key, kInfo, one).ok());
    EXPECT_FALSE(HpkeContext::SetUpRecipient(MakeRecipientKey(), kInfo, key).ok());
  }
}

class DeliveryTest : public ::testing::Test {
 protected:
  DeliveryTest() {
    content_.set_rows("y\n1\n");
    file_ = SealDelivery(sender_, recipient_.MakeIdentity("recipient"), content_).value();
  }

  const MemberKeys sender_{client::SecretSeed::Generate()};
  const MemberKeys recipient_{client::SecretSeed::Generate()};
  const MemberKeys other_{client::SecretSeed::Generate()};
  const v1::MemberIdentity sender_identity_ = sender_.MakeIdentity("sender");
  v1::Delivery::Content content_;
  std::string file_;
};

TEST_F(DeliveryTest, OpensOnlyUnchangedForItsRecipientAndSender) {
  EXPECT_EQ(OpenDelivery(recipient_, sender_identity_, file_).value().rows(), content_.rows());
  EXPECT_FALSE(OpenDelivery(other_, sender_identity_, file_).ok());
  EXPECT_FALSE(OpenDelivery(recipient_, other_.MakeIdentity("sender"), file_).ok());
  for (size_t index = 0; index < file_.size(); ++index) {
    std::string changed = file_;
    changed[index] ^= 0x10;
    EXPECT_FALSE(OpenDelivery(recipient_, sender_identity_, changed).ok()) << index;
    EXPECT_FALSE(OpenDelivery(recipient_, sender_identity_, file_.substr(0, index)).ok()) << index;
  }
}

TEST_F(DeliveryTest, ARecipientCannotForwardItUnderTheSendersName) {
  constexpr char kDeliveryInfo[] = "keylease delivery 1";
  v1::Delivery delivery;
  ASSERT_TRUE(delivery.ParseFromString(file_));
  const std::string plaintext =
      OpenBytes(recipient_.exchange_key, kDeliveryInfo, delivery.content()).value();
  *delivery.mutable_content() =
      SealBytes(other_.exchange_key.GetPublicKey(), kDeliveryInfo, "seed", plaintext).value();
  EXPECT_EQ(OpenDelivery(other_, sender_identity_, delivery.SerializeAsString()).status().message(),
            "sender has not signed the delivery for this recipient");
}

}  // namespace
}  // namespace keylease::studies
