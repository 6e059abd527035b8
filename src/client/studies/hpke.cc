#include "client/studies/hpke.h"

#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>

#include <array>
#include <memory>
#include <stdexcept>

#include "base/status.h"

namespace keylease::studies {
namespace {

using namespace std::string_view_literals;
using CipherHandle = std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)>;

constexpr std::string_view kKemSuite = "KEM\x00\x20"sv;
constexpr std::string_view kSuite = "HPKE\x00\x20\x00\x01\x00\x03"sv;
constexpr char kBaseMode = 0;
constexpr size_t kSecretSize = 32;
constexpr size_t kNonceSize = 12;
constexpr int kTagSize = 16;

const uint8_t* GetBytes(std::string_view text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

// `parameter` names `value`: the salt of an extraction, or the info of an expansion.
std::string RunHkdf(int mode, std::string key, const char* parameter, std::string value,
                    size_t size) {
  static EVP_KDF* const kHkdf = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_HKDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, void (*)(EVP_KDF_CTX*)> context(EVP_KDF_CTX_new(kHkdf),
                                                                     EVP_KDF_CTX_free);
  std::string digest_name = "SHA256";
  const std::array parameters = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, key.data(), key.size()),
      OSSL_PARAM_construct_octet_string(parameter, value.data(), value.size()),
      OSSL_PARAM_construct_end()};
  std::string output(size, 0);
  if (!context || EVP_KDF_derive(context.get(), reinterpret_cast<uint8_t*>(output.data()), size,
                                 parameters.data()) != 1) {
    throw std::runtime_error("OpenSSL cannot compute HKDF-SHA256");
  }
  return output;
}

std::string ExtractLabeled(std::string_view suite, std::string_view salt, std::string_view label,
                           std::string_view input) {
  return RunHkdf(EVP_KDF_HKDF_MODE_EXTRACT_ONLY, fmt::format("HPKE-v1{}{}{}", suite, label, input),
                 OSSL_KDF_PARAM_SALT,
                 salt.empty() ? std::string(kSecretSize, 0) : std::string(salt), kSecretSize);
}

// Requires size < 256.
std::string ExpandLabeled(std::string_view suite, std::string key, std::string_view label,
                          std::string_view info, size_t size) {
  return RunHkdf(
      EVP_KDF_HKDF_MODE_EXPAND_ONLY, std::move(key), OSSL_KDF_PARAM_INFO,
      fmt::format("{}{}HPKE-v1{}{}{}", '\0', static_cast<char>(size), suite, label, info), size);
}

// Returns the cipher after it has written the first `input.size()` bytes of `output`.
CipherHandle RunCipher(bool is_encryption, const std::string& secret,
                       std::string_view schedule_context, std::string_view associated_data,
                       std::string_view input, std::string& output) {
  const std::string key = ExpandLabeled(kSuite, secret, "key", schedule_context, kSecretSize);
  const std::string nonce =
      ExpandLabeled(kSuite, secret, "base_nonce", schedule_context, kNonceSize);
  CipherHandle cipher(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  const auto update = [&](char* target, std::string_view bytes) {
    int size = 0;
    return bytes.empty() ||
           EVP_CipherUpdate(cipher.get(), reinterpret_cast<uint8_t*>(target), &size,
                            GetBytes(bytes), static_cast<int>(bytes.size())) == 1;
  };
  if (EVP_CipherInit_ex(cipher.get(), EVP_chacha20_poly1305(), nullptr, GetBytes(key),
                        GetBytes(nonce), is_encryption ? 1 : 0) != 1 ||
      !update(nullptr, associated_data) || !update(output.data(), input)) {
    throw std::runtime_error("OpenSSL cannot run ChaCha20-Poly1305");
  }
  return cipher;
}

bool FinishCipher(const CipherHandle& cipher) {
  uint8_t unused = 0;
  int size = 0;
  const bool is_valid = EVP_CipherFinal_ex(cipher.get(), &unused, &size) == 1;
  ERR_clear_error();
  return is_valid;
}

absl::Status MakeKeyError() {
  return MakeError(ErrorCode::kVerificationFailed, "an X25519 public key is invalid");
}

}  // namespace

ExchangeKey DeriveExchangeKey(std::string_view seed) {
  return ExchangeKey(ExpandLabeled(kKemSuite, ExtractLabeled(kKemSuite, "", "dkp_prk", seed), "sk",
                                   "", kCurveKeySize));
}

HpkeContext::HpkeContext(std::string_view shared_point, std::string encapsulated_key,
                         std::string_view recipient_key, std::string_view info)
    : encapsulated_key_(std::move(encapsulated_key)) {
  const std::string shared_secret =
      ExpandLabeled(kKemSuite, ExtractLabeled(kKemSuite, "", "eae_prk", shared_point),
                    "shared_secret", encapsulated_key_ + std::string(recipient_key), kSecretSize);
  secret_ = ExtractLabeled(kSuite, shared_secret, "secret", "");
  schedule_context_ = kBaseMode + ExtractLabeled(kSuite, "", "psk_id_hash", "") +
                      ExtractLabeled(kSuite, "", "info_hash", info);
}

absl::StatusOr<HpkeContext> HpkeContext::SetUpSender(std::string_view recipient_key,
                                                     std::string_view info,
                                                     std::string_view ephemeral_seed) {
  const ExchangeKey ephemeral = DeriveExchangeKey(ephemeral_seed);
  const std::optional<std::string> shared_point = ephemeral.ComputeSharedSecret(recipient_key);
  if (!shared_point) return MakeKeyError();
  return HpkeContext(*shared_point, ephemeral.GetPublicKey(), recipient_key, info);
}

absl::StatusOr<HpkeContext> HpkeContext::SetUpRecipient(const ExchangeKey& key,
                                                        std::string_view info,
                                                        std::string_view encapsulated_key) {
  const std::optional<std::string> shared_point = key.ComputeSharedSecret(encapsulated_key);
  if (!shared_point) return MakeKeyError();
  return HpkeContext(*shared_point, std::string(encapsulated_key), key.GetPublicKey(), info);
}

std::string HpkeContext::SealPlaintext(std::string_view associated_data,
                                       std::string_view plaintext) const {
  std::string ciphertext(plaintext.size() + kTagSize, 0);
  const CipherHandle cipher = RunCipher(/*is_encryption=*/true, secret_, schedule_context_,
                                        associated_data, plaintext, ciphertext);
  if (!FinishCipher(cipher) || EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize,
                                                   &ciphertext[plaintext.size()]) != 1) {
    throw std::runtime_error("OpenSSL cannot compute a Poly1305 tag");
  }
  return ciphertext;
}

absl::StatusOr<std::string> HpkeContext::OpenCiphertext(std::string_view associated_data,
                                                        std::string_view ciphertext) const {
  if (ciphertext.size() >= kTagSize) {
    std::string plaintext(ciphertext.size() - kTagSize, 0);
    std::string tag(ciphertext.substr(plaintext.size()));
    const CipherHandle cipher =
        RunCipher(/*is_encryption=*/false, secret_, schedule_context_, associated_data,
                  ciphertext.substr(0, plaintext.size()), plaintext);
    if (EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag.data()) == 1 &&
        FinishCipher(cipher)) {
      return plaintext;
    }
  }
  return MakeError(ErrorCode::kVerificationFailed, "a ciphertext is corrupt or for another key");
}

std::string HpkeContext::ExportSecret(std::string_view exporter_context) const {
  return ExpandLabeled(kSuite,
                       ExpandLabeled(kSuite, secret_, "exp", schedule_context_, kSecretSize), "sec",
                       exporter_context, kSecretSize);
}

absl::StatusOr<v1::SealedBytes> SealBytes(std::string_view recipient_key, std::string_view info,
                                          std::string_view ephemeral_seed,
                                          std::string_view plaintext) {
  KL_ASSIGN_OR_RETURN(const HpkeContext context,
                      HpkeContext::SetUpSender(recipient_key, info, ephemeral_seed));
  v1::SealedBytes sealed;
  sealed.set_encapsulated_key(context.GetEncapsulatedKey());
  sealed.set_ciphertext(context.SealPlaintext("", plaintext));
  return sealed;
}

absl::StatusOr<std::string> OpenBytes(const ExchangeKey& key, std::string_view info,
                                      const v1::SealedBytes& sealed) {
  KL_ASSIGN_OR_RETURN(const HpkeContext context,
                      HpkeContext::SetUpRecipient(key, info, sealed.encapsulated_key()));
  return context.OpenCiphertext("", sealed.ciphertext());
}

}  // namespace keylease::studies
