// Pseudorandom words that a secret key and a public label determine.
#pragma once

#include <openssl/types.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace keylease::client {

// AES-256-CTR under the HMAC-SHA-256 of the label. Not thread-safe.
class PseudorandomStream {
 public:
  PseudorandomStream(std::span<const std::byte> key, std::string_view label);
  // Overwrites `words` with the next ones.
  void FillWords(std::span<uint64_t> words);

 private:
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher_;
};

}  // namespace keylease::client
