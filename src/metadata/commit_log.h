// Maps a shard's mutations to etcd keys, so that a short-lived record costs etcd no operation.
#pragma once

#include <chrono>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "metadata/mutation.h"
#include "metadata/stored_shard.h"

namespace keylease::metadata {

// A batch of mutations is stored as one compressed segment under kSegmentPrefix. After `retention`,
// a checkpoint writes the mutations that no later segment supersedes under kRecordPrefix and
// deletes the segment. The shard's state is its records with its segments applied in key order.
//
// etcd's cost is per key. So if many of a due segment's records are still live, as when archival
// lags under load, they are copied to a new segment instead, up to ten times.
//
// It does no I/O, and assumes that every returned WriteSet is applied atomically and in order.
class CommitLog {
 public:
  using Clock = std::chrono::steady_clock;

  // `epoch` must exceed that of every stored segment.
  CommitLog(uint64_t epoch, Clock::duration retention) : epoch_(epoch), retention_(retention) {}

  // Adopts `shard` and returns its state. Returns DATA_LOSS if a segment cannot be decoded.
  absl::StatusOr<Snapshot> Recover(StoredShard shard, Clock::time_point now);

  // Returns the writes that store `mutations`, which may be empty, and any checkpoint that is due.
  absl::StatusOr<WriteSet> Append(std::vector<Mutation> mutations, Clock::time_point now);

  // Each later checkpoint ends once it has written `byte_count` bytes of records.
  void SetCheckpointLimit(size_t byte_count) { checkpoint_limit_ = byte_count; }

  // Makes the checkpoint of every present segment due. Returns the argument for IsCheckpointed.
  uint64_t ExpireSegments();
  bool IsCheckpointed(uint64_t end_index) const {
    return segments_.empty() || segments_.front().index >= end_index;
  }

  // The content checksum of the shard once every returned WriteSet has been applied.
  uint64_t GetContentChecksum() const { return content_checksum_; }

 private:
  struct Segment {
    std::string name;
    uint64_t index;
    Clock::time_point checkpoint_time;
    // The keys that the checkpoint has yet to visit.
    std::vector<std::string> keys;
    // How often its records have been copied from an earlier segment.
    int copy_count = 0;
  };

  struct LatestWrite {
    uint64_t segment_index;
    std::optional<std::string> value;
  };

  void AddSegment(std::string name, std::vector<Mutation> mutations, Clock::time_point now);
  absl::Status WriteSegment(std::vector<Mutation> mutations, Clock::time_point now,
                            WriteSet& writes);
  // Returns the number of leading segments that the checkpoint may visit.
  absl::StatusOr<size_t> CopyLiveRecords(Clock::time_point now, WriteSet& writes);
  void UpdateChecksum(const std::string& stored_key, const std::optional<std::string>& value);
  void AddCheckpoint(size_t segment_count, WriteSet& writes);

  uint64_t epoch_;
  Clock::duration retention_;
  size_t checkpoint_limit_ = SIZE_MAX;
  uint64_t next_segment_index_ = 0;
  std::deque<Segment> segments_;
  // The keys whose last mutation no checkpoint has visited.
  absl::flat_hash_map<std::string, LatestWrite> latest_writes_;
  // Of every record and segment in etcd, by its key with kRecordPrefix or kSegmentPrefix.
  absl::flat_hash_map<std::string, uint64_t> stored_checksums_;
  uint64_t content_checksum_ = 0;
};

}  // namespace keylease::metadata
