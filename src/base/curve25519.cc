#include "base/curve25519.h"

#include <openssl/err.h>
#include <openssl/evp.h>

#include <cstdint>
#include <stdexcept>

namespace keylease {
namespace {

using KeyHandle = std::shared_ptr<EVP_PKEY>;
using DigestHandle = std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)>;

const uint8_t* GetBytes(std::string_view text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}
uint8_t* GetMutableBytes(std::string& text) { return reinterpret_cast<uint8_t*>(text.data()); }

KeyHandle ImportPrivateKey(int type, std::string_view bytes) {
  KeyHandle key(EVP_PKEY_new_raw_private_key(type, nullptr, GetBytes(bytes), bytes.size()),
                EVP_PKEY_free);
  if (!key) throw std::runtime_error("OpenSSL cannot import a Curve25519 private key");
  return key;
}

// Returns null for a key of another size.
KeyHandle ImportPublicKey(int type, std::string_view bytes) {
  return {EVP_PKEY_new_raw_public_key(type, nullptr, GetBytes(bytes), bytes.size()), EVP_PKEY_free};
}

std::string ExportPublicKey(const KeyHandle& key) {
  std::string bytes(kCurveKeySize, 0);
  size_t size = bytes.size();
  EVP_PKEY_get_raw_public_key(key.get(), GetMutableBytes(bytes), &size);
  return bytes;
}

}  // namespace

SigningKey::SigningKey(std::string_view private_key)
    : key_(ImportPrivateKey(EVP_PKEY_ED25519, private_key)) {}

std::string SigningKey::GetPublicKey() const { return ExportPublicKey(key_); }

std::string SigningKey::SignMessage(std::string_view message) const {
  const DigestHandle context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  std::string signature(kEd25519SignatureSize, 0);
  size_t size = signature.size();
  if (EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key_.get()) != 1 ||
      EVP_DigestSign(context.get(), GetMutableBytes(signature), &size, GetBytes(message),
                     message.size()) != 1) {
    throw std::runtime_error("OpenSSL cannot sign with Ed25519");
  }
  return signature;
}

bool VerifySignature(std::string_view public_key, std::string_view message,
                     std::string_view signature) {
  const KeyHandle key = ImportPublicKey(EVP_PKEY_ED25519, public_key);
  const DigestHandle context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const bool is_valid =
      key && EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
      EVP_DigestVerify(context.get(), GetBytes(signature), signature.size(), GetBytes(message),
                       message.size()) == 1;
  ERR_clear_error();
  return is_valid;
}

ExchangeKey::ExchangeKey(std::string_view private_key)
    : key_(ImportPrivateKey(EVP_PKEY_X25519, private_key)) {}

std::string ExchangeKey::GetPublicKey() const { return ExportPublicKey(key_); }

std::optional<std::string> ExchangeKey::ComputeSharedSecret(std::string_view public_key) const {
  const KeyHandle peer = ImportPublicKey(EVP_PKEY_X25519, public_key);
  const std::unique_ptr<EVP_PKEY_CTX, void (*)(EVP_PKEY_CTX*)> context(
      EVP_PKEY_CTX_new(key_.get(), nullptr), EVP_PKEY_CTX_free);
  std::string secret(kCurveKeySize, 0);
  size_t size = secret.size();
  // OpenSSL refuses a secret of zeros.
  const bool is_valid = peer && EVP_PKEY_derive_init(context.get()) == 1 &&
                        EVP_PKEY_derive_set_peer(context.get(), peer.get()) == 1 &&
                        EVP_PKEY_derive(context.get(), GetMutableBytes(secret), &size) == 1;
  ERR_clear_error();
  return is_valid ? std::optional(secret) : std::nullopt;
}

bool IsValidExchangeKey(std::string_view public_key) {
  // Every private key is a multiple of the cofactor, so any one detects a small order.
  return ExchangeKey(std::string(kCurveKeySize, 1)).ComputeSharedSecret(public_key).has_value();
}

}  // namespace keylease
