#include "client/keys/ward_config.h"

#include <algorithm>
#include <string>

#include "base/curve25519.h"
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

constexpr std::string_view kFileName = "ward.json";
constexpr size_t kKeySize = sizeof(SecretSeed::bytes);

ckks::SecretArray<uint64_t> DeriveKeyWords(const SecretSeed& seed, std::string_view purpose) {
  ckks::SecretArray<uint64_t> words(kKeySize / sizeof(uint64_t));
  PseudorandomStream(std::as_bytes(std::span(seed.bytes)), purpose)
      .FillWords({words.begin(), words.end()});
  return words;
}

SigningKey DeriveSigningKey(const SecretSeed& seed) {
  const ckks::SecretArray<uint64_t> words = DeriveKeyWords(seed, "keylease signing key 1");
  return SigningKey({reinterpret_cast<const char*>(words.data()), kKeySize});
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
  config.set_verification_key(DeriveSigningKey(signing_seed).GetPublicKey());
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
  const SigningKey signing_key = DeriveSigningKey(signing_seed);
  key.set_verification_key(signing_key.GetPublicKey());
  key.set_signature(signing_key.SignMessage(MakeSignedMessage(key)));
}

bool HasValidSignature(const v1::WardConfig& config, const v1::PublicKey& key) {
  return VerifySignature(config.verification_key(), MakeSignedMessage(key), key.signature());
}

}  // namespace keylease::client
