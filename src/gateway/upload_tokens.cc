#include "gateway/upload_tokens.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <stdexcept>
#include <string>

#include "base/digest.h"

namespace keylease::gateway {
namespace {

std::string ComputeSignature(std::string_view key, const v1::ObjectReference& object) {
  const std::string text = fmt::format("{} {} {} {}", object.group(), object.size(),
                                       EncodeHex(object.digest()), object.name());
  std::string signature(kDigestSize, '\0');
  if (HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
           reinterpret_cast<const unsigned char*>(text.data()), text.size(),
           reinterpret_cast<unsigned char*>(signature.data()), nullptr) == nullptr) {
    throw std::runtime_error("OpenSSL cannot compute HMAC-SHA-256");
  }
  return signature;
}

}  // namespace

v1::ObjectReference SignUploadToken(std::string_view key, v1::ObjectReference object) {
  object.set_signature(ComputeSignature(key, object));
  return object;
}

bool IsUploadTokenAuthentic(std::string_view key, const v1::ObjectReference& upload_token) {
  const std::string expected = ComputeSignature(key, upload_token);
  return upload_token.signature().size() == expected.size() &&
         CRYPTO_memcmp(upload_token.signature().data(), expected.data(), expected.size()) == 0;
}

}  // namespace keylease::gateway
