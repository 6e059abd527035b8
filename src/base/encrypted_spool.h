// Temporary storage for cleartext that may not fit in memory and must not reach a disk.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/file_descriptor.h"

namespace keylease {

// A byte sequence that is appended to and then read any number of times. The last block stays in
// memory. The others go to an unnamed temporary file, under AES-GCM with a key that exists only in
// this object. Not thread-safe.
class EncryptedSpool {
 public:
  static constexpr size_t kBlockBytes = 1 << 20;

  // Reads a spool from its start. The spool must outlive it and must not grow meanwhile.
  class Reader {
   public:
    explicit Reader(const EncryptedSpool& spool) : spool_(&spool) {}

    uint64_t GetRemainingBytes() const { return spool_->GetSize() - offset_; }
    // Fills `bytes`. Fails with DATA_LOSS if the file was altered or too few bytes remain.
    absl::Status Read(std::span<std::byte> bytes);

   private:
    const EncryptedSpool* spool_;
    uint64_t offset_ = 0;
    std::string block_;
  };

  EncryptedSpool();
  EncryptedSpool(const EncryptedSpool&) = delete;
  EncryptedSpool& operator=(const EncryptedSpool&) = delete;
  ~EncryptedSpool();

  absl::Status Append(std::span<const std::byte> bytes);
  uint64_t GetSize() const { return stored_block_count_ * kBlockBytes + last_block_.size(); }

 private:
  absl::Status VerifyLastBlock(std::string_view block) const;
  absl::Status StoreLastBlock();
  absl::Status LoadBlock(uint64_t block_index, std::string& block) const;

  std::array<unsigned char, 32> key_{};
  FileDescriptor file_;
  uint64_t stored_block_count_ = 0;
  std::string last_block_;
  // Of the bytes that were appended to it, because no tag protects them from a flipped bit.
  uint32_t last_block_checksum_ = 0;
};

}  // namespace keylease
