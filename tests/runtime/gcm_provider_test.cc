#include "runtime/asio/gcm_provider.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>
#include <openssl/ssl.h>

#include <optional>
#include <random>

#include "tests/support/test_authority.h"

namespace keylease {
namespace {

constexpr int kTagSize = 16;
constexpr const char* kAccelerated = "provider=keylease";
constexpr const char* kReference = "provider=default";

struct Message {
  std::string nonce;
  std::string additional_data;
  std::string text;
  std::string tag;
};

uint8_t* GetBytes(std::string& text) { return reinterpret_cast<uint8_t*>(text.data()); }

// One key in one direction, for many messages.
class Cipher {
 public:
  Cipher(const char* name, const char* properties, std::string key, bool is_encrypting)
      : is_encrypting_(is_encrypting) {
    EVP_CIPHER* algorithm = EVP_CIPHER_fetch(nullptr, name, properties);
    EXPECT_EQ(EVP_CipherInit_ex2(Get(), algorithm, GetBytes(key), nullptr, is_encrypting, nullptr),
              1);
    EVP_CIPHER_free(algorithm);
  }

  // Passes the data in pieces of `piece_size`. Returns nothing if the cipher refuses the message.
  std::optional<Message> Process(Message message, size_t piece_size = SIZE_MAX) {
    EVP_CIPHER_CTX_ctrl(Get(), EVP_CTRL_AEAD_SET_IVLEN, std::ssize(message.nonce), nullptr);
    EVP_CipherInit_ex2(Get(), nullptr, nullptr, GetBytes(message.nonce), -1, nullptr);
    if (!is_encrypting_ && !message.tag.empty()) {
      EVP_CIPHER_CTX_ctrl(Get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, message.tag.data());
    }
    int size = 0;
    for (std::string* data : {&message.additional_data, &message.text}) {
      for (size_t offset = 0; offset < data->size(); offset += size) {
        uint8_t* piece = GetBytes(*data) + offset;
        if (EVP_CipherUpdate(Get(), data == &message.text ? piece : nullptr, &size, piece,
                             static_cast<int>(std::min(piece_size, data->size() - offset))) != 1) {
          return std::nullopt;
        }
      }
    }
    if (EVP_CipherFinal_ex(Get(), nullptr, &size) != 1) return std::nullopt;
    if (is_encrypting_) {
      message.tag.resize(kTagSize);
      EVP_CIPHER_CTX_ctrl(Get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, message.tag.data());
    }
    return message;
  }

  EVP_CIPHER_CTX* Get() { return context_.get(); }

 private:
  const bool is_encrypting_;
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{EVP_CIPHER_CTX_new(),
                                                                            EVP_CIPHER_CTX_free};
};

class GcmProviderTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    if (!InstallGcmProvider()) GTEST_SKIP() << "the processor lacks VAES or AVX-512";
  }

  std::string GenerateBytes(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(generator_());
    return bytes;
  }

  std::mt19937 generator_{1};
  const std::string key_ = GenerateBytes(32);
};

TEST_P(GcmProviderTest, IsPreferredToTheDefaultProvider) {
  EVP_CIPHER* algorithm = EVP_CIPHER_fetch(nullptr, GetParam(), nullptr);
  EXPECT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(algorithm)), "keylease");
  EVP_CIPHER_free(algorithm);
}

TEST_P(GcmProviderTest, MatchesOpenSslForEverySizeAndSplit) {
  Cipher reference(GetParam(), kReference, key_, true);
  Cipher encryptor(GetParam(), kAccelerated, key_, true);
  Cipher decryptor(GetParam(), kAccelerated, key_, false);
  for (size_t index = 0; index < 2000; ++index) {
    // The last messages have a nonce size that only the default provider handles.
    const Message plain{GenerateBytes(index < 1990 ? 12 : 16), GenerateBytes(index % 40),
                        GenerateBytes(index < 1700 ? index : generator_() % 17'000)};
    const size_t piece_size = index % 2 == 0 ? SIZE_MAX : 1 + generator_() % 900;
    const Message expected = reference.Process(plain).value();
    const Message encrypted = encryptor.Process(plain, piece_size).value();
    ASSERT_TRUE(encrypted.text == expected.text && encrypted.tag == expected.tag) << index;
    ASSERT_TRUE(decryptor.Process(expected, piece_size).value().text == plain.text) << index;
  }
}

TEST_P(GcmProviderTest, RefusesEveryChangedByteAndAMissingTag) {
  const Message encrypted = Cipher(GetParam(), kReference, key_, true)
                                .Process({GenerateBytes(12), GenerateBytes(5), GenerateBytes(900)})
                                .value();
  Cipher decryptor(GetParam(), kAccelerated, key_, false);
  EXPECT_FALSE(decryptor.Process({encrypted.nonce, encrypted.additional_data, encrypted.text}));
  for (const auto field :
       {&Message::nonce, &Message::additional_data, &Message::text, &Message::tag}) {
    for (size_t index = 0; index < (encrypted.*field).size(); ++index) {
      Message changed = encrypted;
      (changed.*field)[index] ^= 1;
      EXPECT_FALSE(decryptor.Process(changed)) << index;
    }
  }
  EXPECT_TRUE(decryptor.Process(encrypted));
}

TEST_P(GcmProviderTest, RefusesASecondMessageWithoutANewNonce) {
  Cipher encryptor(GetParam(), kAccelerated, key_, true);
  std::string text = GenerateBytes(64);
  ASSERT_TRUE(encryptor.Process({GenerateBytes(12), "", text}));
  int size = 0;
  EXPECT_NE(EVP_CipherUpdate(encryptor.Get(), GetBytes(text), &size, GetBytes(text), 64), 1);
}

// A tenant's own gRPC client may use either version.
TEST_P(GcmProviderTest, InteroperatesWithOpenSslUnderBothTlsVersions) {
  const test::TestAuthority authority;
  const std::string identity = authority.IssueFiles(Role::kGateway, "node").identity();
  const std::string key_bits = std::string(GetParam()).substr(4, 3);
  const char* suite = key_bits == "128" ? "TLS_AES_128_GCM_SHA256" : "TLS_AES_256_GCM_SHA384";
  for (const int version : {TLS1_2_VERSION, TLS1_3_VERSION}) {
    const auto create_session = [&](const char* properties, BIO* link) {
      const std::shared_ptr<SSL_CTX> context(SSL_CTX_new_ex(nullptr, properties, TLS_method()),
                                             SSL_CTX_free);
      SSL_CTX_use_certificate_chain_file(context.get(), identity.c_str());
      SSL_CTX_use_PrivateKey_file(context.get(), identity.c_str(), SSL_FILETYPE_PEM);
      SSL_CTX_set_max_proto_version(context.get(), version);
      SSL_CTX_set_cipher_list(context.get(), ("AES" + key_bits + "+AESGCM").c_str());
      SSL_CTX_set_ciphersuites(context.get(), suite);
      std::shared_ptr<SSL> session(SSL_new(context.get()), SSL_free);
      SSL_set_bio(session.get(), link, link);
      return session;
    };
    std::array<BIO*, 2> links{};
    BIO_new_bio_pair(&links[0], 0, &links[1], 0);
    const std::array sessions = {create_session(nullptr, links[0]),
                                 create_session(kReference, links[1])};
    for (int round = 0; round < 4; ++round) {
      SSL_connect(sessions[1].get());
      SSL_accept(sessions[0].get());
    }
    EXPECT_EQ(SSL_version(sessions[0].get()), version);
    for (const size_t sender : {0, 1, 0, 1}) {
      const std::string sent = GenerateBytes(5000);
      std::string received(sent.size(), '\0');
      ASSERT_EQ(SSL_write(sessions[sender].get(), sent.data(), 5000), 5000);
      ASSERT_EQ(SSL_read(sessions[1 - sender].get(), received.data(), 5000), 5000);
      EXPECT_TRUE(received == sent);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(KeySizes, GcmProviderTest, testing::Values("AES-128-GCM", "AES-256-GCM"));

}  // namespace
}  // namespace keylease
