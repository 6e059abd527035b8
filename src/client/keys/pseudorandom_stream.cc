#include "client/keys/pseudorandom_stream.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "absl/cleanup/cleanup.h"

namespace keylease::client {

PseudorandomStream::PseudorandomStream(std::span<const std::byte> key, std::string_view label)
    : cipher_(EVP_CIPHER_CTX_new(), &EVP_CIPHER_CTX_free) {
  std::array<unsigned char, 32> stream_key{};
  const absl::Cleanup cleanser = [&] { OPENSSL_cleanse(stream_key.data(), stream_key.size()); };
  const std::array<unsigned char, 16> counter{};
  if (!HMAC(EVP_sha256(), key.data(), key.size(),
            reinterpret_cast<const unsigned char*>(label.data()), label.size(), stream_key.data(),
            nullptr) ||
      !cipher_ ||
      !EVP_EncryptInit_ex(cipher_.get(), EVP_aes_256_ctr(), nullptr, stream_key.data(),
                          counter.data())) {
    throw std::runtime_error("OpenSSL cannot derive a key stream with HMAC and AES-256-CTR");
  }
}

void PseudorandomStream::FillWords(std::span<uint64_t> words) {
  std::fill(words.begin(), words.end(), 0);
  auto* bytes = reinterpret_cast<unsigned char*>(words.data());
  int byte_count = words.size_bytes();
  if (!EVP_EncryptUpdate(cipher_.get(), bytes, &byte_count, bytes, byte_count)) {
    throw std::runtime_error("OpenSSL cannot continue a key stream of AES-256-CTR");
  }
}

}  // namespace keylease::client
