#include "metadata/stored_shard.h"

#include <endian.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <tuple>

#include "absl/algorithm/container.h"
#include "base/digest.h"
#include "base/status.h"
#include "net/grpc/rpc.h"
#include "tenancy/object_names.h"

namespace keylease::metadata {
namespace {

// etcd limits a page by records only, and a page above kMaxMessageBytes cannot be received. The
// smallest page fits even with records of the largest size.
constexpr int64_t kMinPageRecordCount = kMaxMessageBytes / kMaxCommitBytes / 2;
constexpr int64_t kMaxPageRecordCount = 8192;
constexpr size_t kTypicalPageBytes = size_t{4} << 20;

}  // namespace

std::string GetShardPrefix(std::string_view shard_name) {
  return fmt::format("{}{}/", kShardRoot, shard_name);
}

uint64_t ComputeKeyChecksum(std::string_view key, std::string_view value) {
  Hasher hasher;
  hasher.Update(fmt::format("{}:{}", key.size(), key));
  hasher.Update(value);
  uint64_t checksum = 0;
  std::memcpy(&checksum, hasher.Finish().data(), sizeof(checksum));
  return le64toh(checksum);
}

bool IsWrittenBefore(const v1::LeaderRecord& left, const v1::LeaderRecord& right) {
  return std::tuple(left.epoch(), left.sequence(), left.resigned()) <
         std::tuple(right.epoch(), right.sequence(), right.resigned());
}

std::optional<std::string> ChooseLeaderRecord(const std::vector<std::string>& copies) {
  if (copies.size() < 2) return std::nullopt;
  std::optional<std::string> choice;
  v1::LeaderRecord latest;
  for (const std::string& copy : copies) {
    const absl::StatusOr<v1::LeaderRecord> record = ParseLeaderRecord(copy);
    if (record.ok() && record->has_checksum() && IsWrittenBefore(latest, *record)) {
      choice = copy;
      latest = *record;
    } else if (!choice && absl::c_count(copies, copy) >= 2) {
      choice = copy;
    }
  }
  return choice;
}

absl::StatusOr<v1::LeaderRecord> VerifyShard(const StoredShard& shard) {
  KL_ASSIGN_OR_RETURN(v1::LeaderRecord leader, ParseLeaderRecord(shard.leader_record));
  const bool has_checksum = leader.has_content_checksum() || shard.leader_record.empty();
  if (!has_checksum || leader.content_checksum() == shard.content_checksum) return leader;
  return MakeError(ErrorCode::kDataLoss,
                   fmt::format("{} records and {} log segments have the checksum {:016x} instead "
                               "of {:016x}",
                               shard.records.size(), shard.segments.size(), shard.content_checksum,
                               leader.content_checksum()));
}

ShardReader::ShardReader(std::string_view shard_name) : prefix_(GetShardPrefix(shard_name)) {
  request_.set_key(prefix_);
  request_.set_range_end(GetPrefixEnd(prefix_));
  request_.set_limit(kMaxPageRecordCount);
}

absl::Status ShardReader::AddPage(absl::StatusOr<etcd::RangeResponse> page) {
  if (!page.ok()) {
    if (request_.limit() == kMinPageRecordCount) {
      if (request_.revision() == 0) return page.status();
      request_.clear_revision();
      has_several_revisions_ = true;
    }
    request_.set_limit(kMinPageRecordCount);
    return absl::OkStatus();
  }
  if (page->ByteSizeLong() < kTypicalPageBytes) {
    request_.set_limit(std::min(4 * request_.limit(), kMaxPageRecordCount));
  }
  if (request_.revision() == 0) request_.set_revision(page->header().revision());
  for (etcd::KeyValue& entry : *page->mutable_kvs()) {
    // etcd selects keys by its index in memory, but returns them from the database.
    if (!entry.key().starts_with(prefix_) || entry.key() < request_.key()) {
      return MakeError(ErrorCode::kDataLoss, "etcd returned a key outside the requested range");
    }
    request_.set_key(entry.key() + '\0');
    const std::string key = entry.key().substr(prefix_.size());
    if (key == kLeaderKey) {
      shard_.leader_record = entry.value();
      continue;
    }
    shard_.content_checksum += ComputeKeyChecksum(key, entry.value());
    Snapshot& entries = key.starts_with(kSegmentPrefix) ? shard_.segments : shard_.records;
    entries.emplace_hint(entries.end(), key.substr(key.find('/') + 1),
                         std::move(*entry.mutable_value()));
  }
  is_complete_ = !page->more();
  if (!is_complete_ || !has_several_revisions_) return absl::OkStatus();
  // A mismatch is no evidence of damage here.
  const absl::StatusOr<v1::LeaderRecord> leader = VerifyShard(shard_);
  if (leader.ok() && leader->has_content_checksum()) return absl::OkStatus();
  return MakeError(ErrorCode::kUnavailable,
                   fmt::format("{} changed during a read that outlasted its revision", prefix_));
}

}  // namespace keylease::metadata
