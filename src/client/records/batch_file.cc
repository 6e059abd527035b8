// A BATCH file is the magic bytes, a 32-bit format version, a 32-bit part count, and blocks: the
// v1::JobHeader, the v1::LabelBinding, and each v1::JobPart. A block is a 32-bit size, the content
// and a checksum. Integers are little-endian.
//
// A checksum is the SHA-256 of the previous checksum and the content, so it also detects blocks
// that are exchanged or come from another file. The first takes the bytes before it as the previous
// one. Version 1 has no label binding, and its checksums cover only their own content.
#include <fmt/format.h>

#include <cerrno>
#include <fstream>
#include <optional>
#include <sstream>

#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/little_endian.h"
#include "client/records/batch.h"
#include "net/grpc/rpc.h"

namespace keylease::client {
namespace {

constexpr std::string_view kMagic = "KLBATCH\n";

std::string FormatPrefix(uint32_t version, uint32_t part_count) {
  std::string prefix(kMagic);
  AppendField(prefix, version);
  AppendField(prefix, part_count);
  return prefix;
}

std::string ComputeChecksum(std::string_view previous_checksum, std::string_view content) {
  Hasher hasher;
  hasher.Update(previous_checksum);
  hasher.Update(content);
  return hasher.Finish();
}

absl::Status WriteBatch(const Batch& batch,
                        const std::function<absl::Status(std::string_view)>& append) {
  std::string checksum = FormatPrefix(kBatchFileVersion, batch.GetPartCount());
  KL_RETURN_IF_ERROR(append(checksum));
  const auto append_block = [&](const std::string& content) -> absl::Status {
    std::string size_field;
    AppendField<uint32_t>(size_field, content.size());
    checksum = ComputeChecksum(checksum, content);
    KL_RETURN_IF_ERROR(append(size_field));
    KL_RETURN_IF_ERROR(append(content));
    return append(checksum);
  };
  KL_RETURN_IF_ERROR(append_block(batch.GetHeader().SerializeAsString()));
  KL_RETURN_IF_ERROR(append_block(batch.GetLabelBinding().SerializeAsString()));
  return batch.VisitParts(append_block);
}

// Reads and verifies the blocks in sequence.
class BlockReader {
 public:
  // `description` names the stream in error messages.
  BlockReader(std::unique_ptr<std::istream> stream, std::string description)
      : stream_(std::move(stream)), description_(std::move(description)) {}

  absl::Status ReadPrefix() {
    if (ReadBytes(kMagic.size()).value_or("") != kMagic) {
      return MakeFormatError("is not a batch file");
    }
    KL_ASSIGN_OR_RETURN(version_, ReadInteger());
    KL_RETURN_IF_ERROR(CheckFormatVersion("batch file", version_, kBatchFileVersion));
    KL_ASSIGN_OR_RETURN(part_count_, ReadInteger());
    checksum_ = FormatPrefix(version_, part_count_);
    return part_count_ == 0 ? MakeFormatError("is corrupt") : absl::OkStatus();
  }

  uint32_t GetVersion() const { return version_; }
  uint32_t GetPartCount() const { return part_count_; }

  absl::Status ReadMessage(google::protobuf::Message& message) {
    KL_ASSIGN_OR_RETURN(const std::string content, ReadBlock());
    return message.ParseFromString(content) ? absl::OkStatus() : MakeFormatError("is corrupt");
  }

  // The first call starts at the current position, and later ones return to it.
  absl::Status VisitParts(const PartVisitor& visitor) {
    if (first_part_) {
      stream_->clear();
      stream_->seekg(first_part_->offset);
      checksum_ = first_part_->previous_checksum;
    } else {
      first_part_ = {stream_->tellg(), checksum_};
    }
    for (uint32_t part_index = 0; part_index < part_count_; ++part_index) {
      KL_ASSIGN_OR_RETURN(std::string payload, ReadBlock());
      if (part_index + 1 == part_count_ && stream_->peek() != std::istream::traits_type::eof()) {
        return MakeFormatError("has data after its last part");
      }
      KL_RETURN_IF_ERROR(visitor(std::move(payload)));
    }
    return absl::OkStatus();
  }

 private:
  struct Position {
    std::streampos offset;
    std::string previous_checksum;
  };

  absl::Status MakeFormatError(std::string_view problem) const {
    return MakeError(
        ErrorCode::kInvalidInput,
        fmt::format("{} {}; create the batch with `keylease encrypt`", description_, problem));
  }

  absl::StatusOr<std::string> ReadBytes(size_t byte_count) {
    std::string bytes(byte_count, '\0');
    if (!stream_->read(bytes.data(), byte_count)) return MakeFormatError("is truncated");
    return bytes;
  }

  absl::StatusOr<uint32_t> ReadInteger() {
    KL_ASSIGN_OR_RETURN(const std::string bytes, ReadBytes(sizeof(uint32_t)));
    return LoadField<uint32_t>(bytes);
  }

  absl::StatusOr<std::string> ReadBlock() {
    KL_ASSIGN_OR_RETURN(const uint32_t size, ReadInteger());
    if (size > kMaxMessageBytes) {
      return MakeFormatError(
          fmt::format("has a block of {} bytes, above the limit of {}", size, kMaxMessageBytes));
    }
    KL_ASSIGN_OR_RETURN(std::string content, ReadBytes(size));
    KL_ASSIGN_OR_RETURN(const std::string stored_checksum, ReadBytes(kDigestSize));
    checksum_ = ComputeChecksum(version_ == 1 ? "" : checksum_, content);
    if (stored_checksum != checksum_) return MakeFormatError("is corrupt");
    return content;
  }

  // Stays open, so that replacing the file cannot put other parts under its header.
  std::unique_ptr<std::istream> stream_;
  std::string description_;
  uint32_t version_ = 0;
  uint32_t part_count_ = 0;
  std::string checksum_;
  std::optional<Position> first_part_;
};

class BatchFile final : public Batch {
 public:
  static absl::StatusOr<std::unique_ptr<Batch>> Open(BlockReader reader) {
    KL_RETURN_IF_ERROR(reader.ReadPrefix());
    v1::JobHeader header;
    v1::LabelBinding binding;
    KL_RETURN_IF_ERROR(reader.ReadMessage(header));
    if (reader.GetVersion() > 1) KL_RETURN_IF_ERROR(reader.ReadMessage(binding));
    auto batch = std::make_unique<BatchFile>(std::move(header), std::move(reader));
    batch->SetLabels(std::move(binding), nullptr);
    return batch;
  }

  BatchFile(v1::JobHeader header, BlockReader reader)
      : Batch(std::move(header)), reader_(std::move(reader)) {}

  uint32_t GetPartCount() const override { return reader_.GetPartCount(); }
  absl::Status VisitParts(const PartVisitor& visitor) const override {
    return reader_.VisitParts(visitor);
  }

 private:
  mutable BlockReader reader_;
};

}  // namespace

absl::Status AppendBatch(const Batch& batch, OutputFile& file) {
  return WriteBatch(batch, [&file](std::string_view bytes) { return file.Append(bytes); });
}

absl::Status WriteBatchFile(const Batch& batch, const std::filesystem::path& path) {
  KL_ASSIGN_OR_RETURN(const auto file, AtomicFile::Create(path, kSharedFileMode));
  KL_RETURN_IF_ERROR(AppendBatch(batch, *file));
  return file->Commit();
}

absl::StatusOr<std::unique_ptr<Batch>> OpenBatchFile(const std::filesystem::path& path) {
  auto stream = std::make_unique<std::ifstream>(path, std::ios::binary);
  if (!*stream) return MakeFileError("open", path, errno);
  return BatchFile::Open({std::move(stream), QuoteText(path.string())});
}

absl::StatusOr<std::string> SerializeBatch(const Batch& batch) {
  std::string content;
  KL_RETURN_IF_ERROR(WriteBatch(batch, [&content](std::string_view bytes) {
    content += bytes;
    return absl::OkStatus();
  }));
  return content;
}

absl::StatusOr<MemoryBatch> ParseBatch(std::string content) {
  KL_ASSIGN_OR_RETURN(const auto batch,
                      BatchFile::Open({std::make_unique<std::istringstream>(std::move(content)),
                                       "the serialized batch"}));
  return MemoryBatch::Load(*batch);
}

}  // namespace keylease::client
