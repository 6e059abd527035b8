// A BATCH file is the magic bytes, a 32-bit format version, a 32-bit part count, a block with the
// v1::JobHeader, and one block per v1::JobPart. A block is a 32-bit size, the content and its
// SHA-256 digest. Integers are little-endian.
#include <fmt/format.h>

#include <cerrno>
#include <fstream>

#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/batch.h"
#include "client/little_endian.h"
#include "net/grpc/rpc.h"

namespace keylease::client {
namespace {

constexpr std::string_view kMagic = "KLBATCH\n";

absl::Status AppendBlock(AtomicFile& file, std::string_view content) {
  std::string size_field;
  AppendField<uint32_t>(size_field, content.size());
  KL_RETURN_IF_ERROR(file.Append(size_field));
  KL_RETURN_IF_ERROR(file.Append(content));
  return file.Append(ComputeDigest(content));
}

class BatchFile final : public Batch {
 public:
  absl::Status Open(const std::filesystem::path& path) {
    path_ = path;
    stream_.open(path, std::ios::binary);
    if (!stream_) return MakeFileError("open", path, errno);
    if (ReadBytes(kMagic.size()).value_or("") != kMagic) {
      return MakeFormatError("is not a batch file");
    }
    KL_ASSIGN_OR_RETURN(const uint32_t version, ReadInteger());
    KL_RETURN_IF_ERROR(CheckFormatVersion("batch file", version, kBatchFileVersion));
    KL_ASSIGN_OR_RETURN(part_count_, ReadInteger());
    KL_ASSIGN_OR_RETURN(const std::string header, ReadBlock());
    if (!header_.ParseFromString(header) || part_count_ == 0) return MakeFormatError("is corrupt");
    first_part_offset_ = stream_.tellg();
    return absl::OkStatus();
  }

  const v1::JobHeader& GetHeader() const override { return header_; }
  uint32_t GetPartCount() const override { return part_count_; }

  absl::Status VisitParts(const PartVisitor& visitor) const override {
    stream_.clear();
    stream_.seekg(first_part_offset_);
    for (uint32_t part_index = 0; part_index < part_count_; ++part_index) {
      KL_ASSIGN_OR_RETURN(std::string payload, ReadBlock());
      if (part_index + 1 == part_count_ && stream_.peek() != std::ifstream::traits_type::eof()) {
        return MakeFormatError("has data after its last part");
      }
      KL_RETURN_IF_ERROR(visitor(std::move(payload)));
    }
    return absl::OkStatus();
  }

 private:
  absl::Status MakeFormatError(std::string_view problem) const {
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("{} {}; create the batch with `keylease encrypt`",
                                 QuoteText(path_.string()), problem));
  }

  absl::StatusOr<std::string> ReadBytes(size_t byte_count) const {
    std::string bytes(byte_count, '\0');
    if (!stream_.read(bytes.data(), byte_count)) return MakeFormatError("is truncated");
    return bytes;
  }

  absl::StatusOr<uint32_t> ReadInteger() const {
    KL_ASSIGN_OR_RETURN(const std::string bytes, ReadBytes(sizeof(uint32_t)));
    return LoadField<uint32_t>(bytes);
  }

  absl::StatusOr<std::string> ReadBlock() const {
    KL_ASSIGN_OR_RETURN(const uint32_t size, ReadInteger());
    if (size > kMaxMessageBytes) {
      return MakeFormatError(
          fmt::format("has a block of {} bytes, above the limit of {}", size, kMaxMessageBytes));
    }
    KL_ASSIGN_OR_RETURN(std::string content, ReadBytes(size));
    KL_ASSIGN_OR_RETURN(const std::string digest, ReadBytes(kDigestSize));
    if (digest != ComputeDigest(content)) return MakeFormatError("is corrupt");
    return content;
  }

  std::filesystem::path path_;
  // Stays open, so that replacing the file cannot put other parts under this header.
  mutable std::ifstream stream_;
  v1::JobHeader header_;
  uint32_t part_count_ = 0;
  std::streampos first_part_offset_;
};

}  // namespace

absl::Status WriteBatchFile(const Batch& batch, const std::filesystem::path& path) {
  KL_ASSIGN_OR_RETURN(const auto file, AtomicFile::Create(path, kSharedFileMode));
  std::string prefix(kMagic);
  AppendField(prefix, kBatchFileVersion);
  AppendField(prefix, batch.GetPartCount());
  KL_RETURN_IF_ERROR(file->Append(prefix));
  KL_RETURN_IF_ERROR(AppendBlock(*file, batch.GetHeader().SerializeAsString()));
  KL_RETURN_IF_ERROR(batch.VisitParts(
      [&file](const std::string& payload) { return AppendBlock(*file, payload); }));
  return file->Commit();
}

absl::StatusOr<std::unique_ptr<Batch>> OpenBatchFile(const std::filesystem::path& path) {
  auto file = std::make_unique<BatchFile>();
  KL_RETURN_IF_ERROR(file->Open(path));
  return file;
}

}  // namespace keylease::client
