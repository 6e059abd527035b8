// SHA-256 digests and hexadecimal text.
#pragma once

#include <openssl/types.h>

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

namespace keylease {

// Digests are held as strings of this many raw bytes, as in protobuf `bytes` fields.
inline constexpr size_t kDigestSize = 32;

// Incremental SHA-256. Not thread-safe.
class Hasher {
 public:
  Hasher();
  void Update(std::string_view bytes);
  // Returns the digest. The hasher must not be used afterwards.
  std::string Finish();

 private:
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_;
};

std::string ComputeDigest(std::string_view bytes);

std::string EncodeHex(std::string_view bytes);

}  // namespace keylease
