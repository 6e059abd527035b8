// The AES-128-CTR key stream from which public seeds expand. It sees only public data.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "ckks/ring/context.h"

namespace keylease::ckks {

inline constexpr size_t kCipherBlockBytes = 16;
using CipherBlock = std::array<uint8_t, kCipherBlockBytes>;

// Not thread-safe.
class KeyStream {
 public:
  // The most bytes of one Generate call.
  static constexpr size_t kMaxByteCount = 16384;

  // Uses ipsec-mb with AVX-512 and VAES, and otherwise Libgcrypt. OpenSSL 3.0 has no VAES code for
  // this mode. See journal/decisions/resident-key-storage.md.
  static std::unique_ptr<KeyStream> Create(const CipherBlock& key, InstructionSet instruction_set);
  virtual ~KeyStream() = default;

  // Writes the stream that starts at `counter_block`. Its last 32 bits must not overflow.
  virtual void Generate(const CipherBlock& counter_block, size_t byte_count, uint8_t* output) = 0;
};

}  // namespace keylease::ckks
