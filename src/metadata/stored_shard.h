// A shard's keys as one etcd member stores them, and their checksums. Performs no I/O.
//
// etcd's database has no checksums. The leader record therefore has one of its own, and holds the
// sum of the checksums of all other keys, which every transaction updates. That detects an altered
// key or value, a missing key and an outdated value in the copy of a single member.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "etcd/api.pb.h"
#include "keylease/v1/metadata.pb.h"
#include "metadata/mutation.h"

namespace keylease::metadata {

namespace etcd = etcdserverpb;

inline constexpr char kShardRoot[] = "/keylease/cells/";
// These three are relative to a shard's prefix.
inline constexpr char kLeaderKey[] = "leader";
inline constexpr char kRecordPrefix[] = "records/";
inline constexpr char kSegmentPrefix[] = "log/";

// Holds a random value, which a metadata node replaces whenever it restarts etcd from its own log
// alone. That log may lack the latest transactions.
inline constexpr char kRecoveryMarkerKey[] = "/keylease/recovery";

std::string GetShardPrefix(std::string_view shard_name);

// `key` is relative to the shard's prefix.
uint64_t ComputeKeyChecksum(std::string_view key, std::string_view value);

// Sets the format version and the checksum.
std::string EncodeLeaderRecord(v1::LeaderRecord record);
// Empty `bytes`, which stand for an absent key, give epoch 0. Returns DATA_LOSS for damage, and
// FAILED_PRECONDITION for an unknown format version.
absl::StatusOr<v1::LeaderRecord> ParseLeaderRecord(std::string_view bytes);
bool IsWrittenBefore(const v1::LeaderRecord& left, const v1::LeaderRecord& right);

// Given the leader records that different members returned, selects the one that a takeover may
// replace: of two or more, the latest with a valid checksum. Records of format versions without a
// checksum need two equal copies.
std::optional<std::string> ChooseLeaderRecord(const std::vector<std::string>& copies);

struct StoredShard {
  std::string leader_record;
  // By key, without kRecordPrefix or kSegmentPrefix.
  Snapshot records;
  Snapshot segments;
  // The sum of ComputeKeyChecksum over all keys but the leader record.
  uint64_t content_checksum = 0;
};

// Returns the leader record, or DATA_LOSS if a checksum does not match.
absl::StatusOr<v1::LeaderRecord> VerifyShard(const StoredShard& shard);

// Assembles a StoredShard from the pages of one member, all at one revision. If etcd compacts that
// revision meanwhile, the rest is read at a later one, and the result must match its checksum.
class ShardReader {
 public:
  explicit ShardReader(std::string_view shard_name);

  bool IsComplete() const { return is_complete_; }
  const etcd::RangeRequest& GetNextRequest() const { return request_; }
  // Returns the error of `page`, unless a smaller page or a later revision may avoid it.
  absl::Status AddPage(absl::StatusOr<etcd::RangeResponse> page);
  StoredShard TakeShard() { return std::move(shard_); }

 private:
  const std::string prefix_;
  etcd::RangeRequest request_;
  StoredShard shard_;
  bool is_complete_ = false;
  bool has_several_revisions_ = false;
};

}  // namespace keylease::metadata
