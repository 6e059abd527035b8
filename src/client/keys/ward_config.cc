#include "client/keys/ward_config.h"

#include <openssl/err.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <memory>
#include <stdexcept>
#include <string>

#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "ckks/evaluator/public_key_format.h"
#include "ckks/ring/secret_memory.h"
#include "client/keys/pseudorandom_stream.h"
#include "client/little_endian.h"
#include "tenancy/generation_identity.h"

namespace keylease::client {
namespace {

using KeyHandle = std::unique_ptr<EVP_PKEY, void (*)(EVP_PKEY*)>;
using DigestHandle = std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)>;

constexpr std::string_view kFileName = "ward.json";
constexpr size_t kKeySize = sizeof(SecretSeed::bytes);

uint8_t* GetBytes(std::string& text) { return reinterpret_cast<uint8_t*>(text.data()); }

ckks::SecretArray<uint64_t> DeriveKeyWords(const SecretSeed& seed, std::string_view purpose) {
  ckks::SecretArray<uint64_t> words(kKeySize / sizeof(uint64_t));
  PseudorandomStream(std::as_bytes(std::span(seed.bytes)), purpose)
      .FillWords({words.begin(), words.end()});
  return words;
}

KeyHandle DeriveSigningKey(const SecretSeed& seed) {
  const ckks::SecretArray<uint64_t> words = DeriveKeyWords(seed, "keylease signing key 1");
  KeyHandle key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr,
                                             reinterpret_cast<uint8_t*>(words.data()), kKeySize),
                EVP_PKEY_free);
  if (!key) throw std::runtime_error("OpenSSL cannot create an Ed25519 key");
  return key;
}

std::string GetVerificationKey(const KeyHandle& signing_key) {
  std::string bytes(ckks::kVerificationKeySize, 0);
  size_t size = bytes.size();
  EVP_PKEY_get_raw_public_key(signing_key.get(), GetBytes(bytes), &size);
  return bytes;
}

// Protobuf's serialization is not canonical, so the message lists the fields itself.
std::string MakeSignedMessage(const v1::PublicKey& key) {
  std::string message = "keylease public key";
  AppendField(message, key.format_version());
  AppendField(message, key.identity().generation());
  for (const std::string* field :
       {&key.identity().tenant(), &key.identity().secret_key_id(),
        &key.identity().parameters_digest(), &key.ring_digest(), &key.ciphertext()}) {
    message += ComputeDigest(*field);
  }
  return message;
}

}  // namespace

v1::WardConfig DeriveWardConfig(const SecretSeed& signing_seed) {
  v1::WardConfig config;
  config.set_format_version(kWardConfigVersion);
  config.set_verification_key(GetVerificationKey(DeriveSigningKey(signing_seed)));
  config.set_label_key(DeriveKeyWords(signing_seed, "keylease ward label key 1").data(), kKeySize);
  config.set_label_key_id(signing_seed.secret_key_id);
  return config;
}

absl::StatusOr<v1::WardConfig> ReadWardConfig(const std::filesystem::path& home_directory) {
  const std::filesystem::path path = home_directory / kFileName;
  v1::WardConfig config;
  KL_RETURN_IF_ERROR(ReadProtoJson(path, config));
  KL_RETURN_IF_ERROR(
      CheckFormatVersion(QuoteText(path.string()), config.format_version(), kWardConfigVersion));
  if (config.verification_key().size() == ckks::kVerificationKeySize &&
      config.label_key().size() == kKeySize && config.label_key_id().size() == kSecretKeyIdSize) {
    return config;
  }
  return MakeError(ErrorCode::kDataLoss,
                   QuoteText(path.string()) + " is corrupt; repeat `keylease keys create-ward`");
}

absl::Status WriteWardConfig(const std::filesystem::path& home_directory,
                             const v1::WardConfig& config) {
  const std::string json = FormatProtoJson(config);
  if (ReadFile(home_directory / kFileName).value_or("") == json) return absl::OkStatus();
  return WriteFileAtomically(home_directory / kFileName, json, kPrivateFileMode);
}

SecretSeed GetLabelKey(const v1::WardConfig& config) {
  SecretSeed key{.secret_key_id = config.label_key_id()};
  std::ranges::copy(config.label_key(), key.bytes.begin());
  return key;
}

void SignPublicKey(const SecretSeed& signing_seed, v1::PublicKey& key) {
  const KeyHandle signing_key = DeriveSigningKey(signing_seed);
  const DigestHandle context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  std::string message = MakeSignedMessage(key);
  std::string signature(ckks::kSignatureSize, 0);
  size_t size = signature.size();
  if (EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, signing_key.get()) != 1 ||
      EVP_DigestSign(context.get(), GetBytes(signature), &size, GetBytes(message),
                     message.size()) != 1) {
    throw std::runtime_error("OpenSSL cannot sign with Ed25519");
  }
  key.set_verification_key(GetVerificationKey(signing_key));
  key.set_signature(std::move(signature));
}

bool HasValidSignature(const v1::WardConfig& config, const v1::PublicKey& key) {
  std::string key_bytes = config.verification_key();
  std::string signature = key.signature();
  std::string message = MakeSignedMessage(key);
  const KeyHandle verification_key(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, GetBytes(key_bytes), key_bytes.size()),
      EVP_PKEY_free);
  const DigestHandle context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const bool is_valid =
      verification_key &&
      EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, verification_key.get()) == 1 &&
      EVP_DigestVerify(context.get(), GetBytes(signature), signature.size(), GetBytes(message),
                       message.size()) == 1;
  ERR_clear_error();
  return is_valid;
}

}  // namespace keylease::client
