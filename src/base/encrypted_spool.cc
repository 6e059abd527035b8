#include "base/encrypted_spool.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <memory>

#include "base/crc32c.h"
#include "base/file_io.h"
#include "base/status.h"

namespace keylease {
namespace {

constexpr size_t kTagBytes = 16;
constexpr size_t kStoredBlockBytes = EncryptedSpool::kBlockBytes + kTagBytes;
constexpr char kFileDescription[] = "a temporary file in $TMPDIR";

enum class Direction { kDecrypt = 0, kEncrypt = 1 };

// Transforms `block`, which ends with its tag, in place. The block's index is the nonce. Returns
// false if the tag does not match.
bool TransformBlock(Direction direction, const unsigned char* key, uint64_t block_index,
                    std::string& block) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  std::array<unsigned char, 12> nonce{};
  std::memcpy(nonce.data(), &block_index, sizeof block_index);
  auto* data = reinterpret_cast<unsigned char*>(block.data());
  unsigned char* tag = data + EncryptedSpool::kBlockBytes;
  const auto transfer_tag = [&](int operation) {
    return EVP_CIPHER_CTX_ctrl(context.get(), operation, kTagBytes, tag) == 1;
  };
  int size = 0;
  return context &&
         EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, key, nonce.data(),
                           static_cast<int>(direction)) == 1 &&
         EVP_CipherUpdate(context.get(), data, &size, data, EncryptedSpool::kBlockBytes) == 1 &&
         (direction == Direction::kEncrypt || transfer_tag(EVP_CTRL_AEAD_SET_TAG)) &&
         EVP_CipherFinal_ex(context.get(), tag, &size) == 1 &&
         (direction == Direction::kDecrypt || transfer_tag(EVP_CTRL_AEAD_GET_TAG));
}

}  // namespace

EncryptedSpool::EncryptedSpool() {
  if (RAND_priv_bytes(key_.data(), key_.size()) != 1) std::abort();
}

EncryptedSpool::~EncryptedSpool() { OPENSSL_cleanse(key_.data(), key_.size()); }

absl::Status EncryptedSpool::Append(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    if (last_block_.size() == kBlockBytes) KL_RETURN_IF_ERROR(StoreLastBlock());
    const size_t size = std::min(bytes.size(), kBlockBytes - last_block_.size());
    const std::string_view piece(reinterpret_cast<const char*>(bytes.data()), size);
    last_block_checksum_ = ExtendCrc32c(last_block_checksum_, piece);
    last_block_.append(piece);
    bytes = bytes.subspan(size);
  }
  return absl::OkStatus();
}

absl::Status EncryptedSpool::VerifyLastBlock(std::string_view block) const {
  if (ExtendCrc32c(0, block) == last_block_checksum_) return absl::OkStatus();
  return MakeError(ErrorCode::kDataLoss,
                   "buffered records or labels have changed in memory; test the host's memory");
}

absl::Status EncryptedSpool::StoreLastBlock() {
  if (!file_.IsOpen()) {
    KL_ASSIGN_OR_RETURN(file_, CreateTemporaryFile());
  }
  KL_RETURN_IF_ERROR(VerifyLastBlock(last_block_));
  last_block_.resize(kStoredBlockBytes);
  // The index advances after a failure too, so that no nonce is used twice.
  absl::Status status =
      TransformBlock(Direction::kEncrypt, key_.data(), stored_block_count_++, last_block_)
          ? WriteBytes(file_.Get(), last_block_, kFileDescription)
          : MakeError(ErrorCode::kInternal, "AES-GCM failed");
  last_block_.clear();
  last_block_checksum_ = 0;
  return status;
}

absl::Status EncryptedSpool::LoadBlock(uint64_t block_index, std::string& block) const {
  if (block_index == stored_block_count_) {
    block = last_block_;
    return VerifyLastBlock(block);
  }
  block.resize(kStoredBlockBytes);
  const ssize_t byte_count = TEMP_FAILURE_RETRY(
      pread(file_.Get(), block.data(), block.size(), block_index * kStoredBlockBytes));
  if (byte_count < 0) return MakeFileError("read", kFileDescription, errno);
  if (byte_count != std::ssize(block) ||
      !TransformBlock(Direction::kDecrypt, key_.data(), block_index, block)) {
    return MakeError(ErrorCode::kDataLoss, std::string(kFileDescription) + " is corrupt");
  }
  return absl::OkStatus();
}

absl::Status EncryptedSpool::Reader::Read(std::span<std::byte> bytes) {
  if (bytes.size() > GetRemainingBytes()) {
    return MakeError(ErrorCode::kDataLoss, std::string(kFileDescription) + " ends early");
  }
  while (!bytes.empty()) {
    const size_t block_offset = offset_ % kBlockBytes;
    if (block_offset == 0) KL_RETURN_IF_ERROR(spool_->LoadBlock(offset_ / kBlockBytes, block_));
    const size_t size = std::min(bytes.size(), kBlockBytes - block_offset);
    std::memcpy(bytes.data(), block_.data() + block_offset, size);
    bytes = bytes.subspan(size);
    offset_ += size;
  }
  return absl::OkStatus();
}

}  // namespace keylease
