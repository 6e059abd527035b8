// The stored form of a leader record. stored_shard.h has the declarations.

#include "base/format_version.h"
#include "base/status.h"
#include "metadata/stored_shard.h"

namespace keylease::metadata {
namespace {

// Version 2 added the log segments, and version 3 the checksums. Version 4 added the cluster
// version, which an older coordinator would not obey.
constexpr uint32_t kLeaderRecordVersion = 4;
constexpr uint32_t kFirstVersionWithChecksum = 3;

// The checksum is the last field, and covers the bytes before its value.
uint64_t ComputeLeaderChecksum(std::string_view bytes) {
  return ComputeKeyChecksum(kLeaderKey, bytes.substr(0, bytes.size() - sizeof(uint64_t)));
}

}  // namespace

std::string EncodeLeaderRecord(v1::LeaderRecord record) {
  record.set_format_version(kLeaderRecordVersion);
  record.set_checksum(0);
  record.set_checksum(ComputeLeaderChecksum(record.SerializeAsString()));
  return record.SerializeAsString();
}

absl::StatusOr<v1::LeaderRecord> ParseLeaderRecord(std::string_view bytes) {
  v1::LeaderRecord record;
  if (bytes.empty()) return record;
  const bool is_parsed = record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  const bool is_intact = record.has_checksum()
                             ? record.checksum() == ComputeLeaderChecksum(bytes)
                             : record.format_version() < kFirstVersionWithChecksum;
  if (!is_parsed || !is_intact) {
    return MakeError(ErrorCode::kDataLoss, "the leader record does not match its checksum");
  }
  KL_RETURN_IF_ERROR(
      CheckFormatVersion("leader record", record.format_version(), kLeaderRecordVersion));
  return record;
}

}  // namespace keylease::metadata
