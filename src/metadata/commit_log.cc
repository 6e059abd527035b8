#include "metadata/commit_log.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "base/format_version.h"
#include "base/status.h"
#include "keylease/v1/metadata.pb.h"
#include "metadata/compression.h"

namespace keylease::metadata {
namespace {

// One commit of the largest size, with its field tags and lengths.
constexpr size_t kMaxSegmentBytes = kMaxCommitBytes + 32 * kMaxCommitMutationCount;
// A checkpoint can write more than a batch holds, so it catches up. Both are within etcd's limits.
constexpr size_t kMaxWriteCount = kMaxCommitMutationCount / 2;
constexpr size_t kMaxWriteBytes = kMaxCommitBytes + (size_t{1} << 20);
constexpr size_t kMinCopiedRecordCount = 64;
constexpr int kMaxCopyCount = 10;
// Above the size of a full batch.
constexpr size_t kMaxCopiedBytes = size_t{4} << 20;

size_t CountBytes(const WriteSet& writes) {
  size_t byte_count = 0;
  for (const auto& [key, value] : writes) byte_count += value ? value->size() : 0;
  return byte_count;
}

absl::StatusOr<std::string> EncodeSegment(const std::vector<Mutation>& mutations) {
  v1::LogSegment segment;
  segment.set_format_version(kLogSegmentVersion);
  for (const Mutation& mutation : mutations) {
    v1::LogSegment::Mutation& entry = *segment.add_mutations();
    entry.set_key(mutation.key);
    if (mutation.value) entry.set_value(*mutation.value);
  }
  return CompressBytes("log segment", segment.SerializeAsString());
}

absl::StatusOr<std::vector<Mutation>> DecodeSegment(const std::string& frame) {
  KL_ASSIGN_OR_RETURN(const std::string bytes,
                      DecompressBytes("log segment", frame, kMaxSegmentBytes));
  KL_ASSIGN_OR_RETURN(auto segment,
                      ParseVersioned<v1::LogSegment, kLogSegmentVersion>("log segment", bytes));
  std::vector<Mutation> mutations;
  for (v1::LogSegment::Mutation& entry : *segment.mutable_mutations()) {
    Mutation& mutation = mutations.emplace_back(Mutation::Delete(std::move(*entry.mutable_key())));
    if (entry.has_value()) mutation.value = std::move(*entry.mutable_value());
  }
  return mutations;
}

void RemoveSuperseded(std::vector<Mutation>& mutations) {
  absl::flat_hash_set<std::string_view> later_keys;
  later_keys.reserve(mutations.size());
  std::vector<bool> is_superseded(mutations.size());
  for (size_t index = mutations.size(); index-- > 0;) {
    is_superseded[index] = !later_keys.insert(mutations[index].key).second;
  }
  std::vector<Mutation> kept;
  kept.reserve(later_keys.size());
  for (size_t index = 0; index < mutations.size(); ++index) {
    if (!is_superseded[index]) kept.push_back(std::move(mutations[index]));
  }
  mutations = std::move(kept);
}

}  // namespace

absl::StatusOr<Snapshot> CommitLog::Recover(StoredShard shard, Clock::time_point now) {
  Snapshot records = std::move(shard.records);
  for (const auto& [key, value] : records) UpdateChecksum(kRecordPrefix + key, value);
  for (const auto& [name, frame] : shard.segments) {
    UpdateChecksum(kSegmentPrefix + name, frame);
    absl::StatusOr<std::vector<Mutation>> mutations = DecodeSegment(frame);
    if (!mutations.ok()) {
      return MakeError(
          ErrorCode::kDataLoss,
          fmt::format("{}{}: {}", kSegmentPrefix, name, std::string(mutations.status().message())));
    }
    AddSegment(name, *std::move(mutations), now);
  }
  for (const auto& [key, write] : latest_writes_) {
    if (write.value) {
      records.insert_or_assign(key, *write.value);
    } else {
      records.erase(key);
    }
  }
  return records;
}

absl::StatusOr<WriteSet> CommitLog::Append(std::vector<Mutation> mutations, Clock::time_point now) {
  WriteSet writes;
  if (!mutations.empty()) {
    RemoveSuperseded(mutations);
    KL_RETURN_IF_ERROR(WriteSegment(std::move(mutations), now, writes));
  }
  KL_ASSIGN_OR_RETURN(const size_t segment_count, CopyLiveRecords(now, writes));
  AddCheckpoint(segment_count, writes);
  for (const auto& [key, value] : writes) UpdateChecksum(key, value);
  return writes;
}

uint64_t CommitLog::ExpireSegments() {
  for (Segment& segment : segments_) {
    segment.checkpoint_time = Clock::time_point::min();
    segment.copy_count = kMaxCopyCount;
  }
  return next_segment_index_;
}

absl::Status CommitLog::WriteSegment(std::vector<Mutation> mutations, Clock::time_point now,
                                     WriteSet& writes) {
  std::string name = fmt::format("{:016x}-{:016x}", epoch_, next_segment_index_);
  KL_ASSIGN_OR_RETURN(writes[kSegmentPrefix + name], EncodeSegment(mutations));
  AddSegment(std::move(name), std::move(mutations), now);
  return absl::OkStatus();
}

absl::StatusOr<size_t> CommitLog::CopyLiveRecords(Clock::time_point now, WriteSet& writes) {
  size_t byte_count = CountBytes(writes);
  size_t index = 0;
  for (const size_t end = std::min(segments_.size(), kMaxWriteCount / 2);
       index < end && segments_[index].checkpoint_time <= now; ++index) {
    const Segment& segment = segments_[index];
    if (segment.copy_count >= kMaxCopyCount) continue;
    std::vector<std::pair<const std::string, LatestWrite>*> live_records;
    size_t live_bytes = 0;
    for (const std::string& key : segment.keys) {
      const auto latest = latest_writes_.find(key);
      if (latest == latest_writes_.end() || latest->second.segment_index != segment.index ||
          !latest->second.value) {
        continue;
      }
      live_records.push_back(&*latest);
      live_bytes += key.size() + latest->second.value->size();
    }
    if (live_records.size() < kMinCopiedRecordCount ||
        live_bytes > std::min(kMaxCopiedBytes, checkpoint_limit_)) {
      continue;
    }
    byte_count += live_bytes;
    // The next transaction continues here.
    if (byte_count > 2 * kMaxCopiedBytes) break;
    std::vector<Mutation> copies;
    copies.reserve(live_records.size());
    for (auto* record : live_records)
      copies.push_back({record->first, std::move(record->second.value)});
    KL_RETURN_IF_ERROR(WriteSegment(std::move(copies), now, writes));
    segments_.back().copy_count = segment.copy_count + 1;
  }
  return index;
}

void CommitLog::UpdateChecksum(const std::string& stored_key,
                               const std::optional<std::string>& value) {
  if (const auto old = stored_checksums_.extract(stored_key)) content_checksum_ -= old.mapped();
  if (!value) return;
  content_checksum_ += stored_checksums_[stored_key] = ComputeKeyChecksum(stored_key, *value);
}

void CommitLog::AddSegment(std::string name, std::vector<Mutation> mutations,
                           Clock::time_point now) {
  Segment& segment =
      segments_.emplace_back(Segment{std::move(name), next_segment_index_++, now + retention_, {}});
  segment.keys.reserve(mutations.size());
  for (Mutation& mutation : mutations) {
    latest_writes_.insert_or_assign(mutation.key,
                                    LatestWrite{segment.index, std::move(mutation.value)});
    segment.keys.push_back(std::move(mutation.key));
  }
}

void CommitLog::AddCheckpoint(size_t segment_count, WriteSet& writes) {
  const size_t initial_byte_count = CountBytes(writes);
  size_t byte_count = initial_byte_count;
  while (segment_count > 0 && writes.size() < kMaxWriteCount &&
         byte_count - initial_byte_count < checkpoint_limit_) {
    Segment& segment = segments_.front();
    if (segment.keys.empty()) {
      writes[kSegmentPrefix + segment.name] = std::nullopt;
      segments_.pop_front();
      --segment_count;
      continue;
    }
    const std::string& key = segment.keys.back();
    const auto latest = latest_writes_.find(key);
    if (latest != latest_writes_.end() && latest->second.segment_index == segment.index) {
      std::optional<std::string>& value = latest->second.value;
      if (value || stored_checksums_.contains(kRecordPrefix + key)) {
        byte_count += key.size() + (value ? value->size() : 0);
        if (byte_count > kMaxWriteBytes) return;
        writes[kRecordPrefix + key] = std::move(value);
      }
      latest_writes_.erase(latest);
    }
    segment.keys.pop_back();
  }
}

}  // namespace keylease::metadata
