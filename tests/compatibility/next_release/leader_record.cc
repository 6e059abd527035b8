// A format change as a release must make it: both versions are read, and the new one is written
// only under the new cluster version. Version 5 stores the complement of the epoch.

#include "base/cluster_version.h"
#include "base/format_version.h"
#include "base/status.h"
#include "metadata/stored_shard.h"

namespace keylease::metadata {
namespace {

constexpr uint32_t kPreviousVersion = 4;
constexpr uint32_t kNewVersion = 5;

uint64_t ComputeLeaderChecksum(std::string_view bytes) {
  return ComputeKeyChecksum(kLeaderKey, bytes.substr(0, bytes.size() - sizeof(uint64_t)));
}

}  // namespace

std::string EncodeLeaderRecord(v1::LeaderRecord record) {
  const bool is_new = record.cluster_version() >= GetSupportedVersions().newest_version;
  record.set_format_version(is_new ? kNewVersion : kPreviousVersion);
  if (is_new) record.set_epoch(~record.epoch());
  record.set_checksum(0);
  record.set_checksum(ComputeLeaderChecksum(record.SerializeAsString()));
  return record.SerializeAsString();
}

absl::StatusOr<v1::LeaderRecord> ParseLeaderRecord(std::string_view bytes) {
  v1::LeaderRecord record;
  if (bytes.empty()) return record;
  if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      !record.has_checksum() || record.checksum() != ComputeLeaderChecksum(bytes)) {
    return MakeError(ErrorCode::kDataLoss, "the leader record does not match its checksum");
  }
  KL_RETURN_IF_ERROR(CheckFormatVersion("leader record", record.format_version(), kNewVersion));
  if (record.format_version() == kNewVersion) record.set_epoch(~record.epoch());
  return record;
}

}  // namespace keylease::metadata
