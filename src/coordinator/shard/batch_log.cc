#include "coordinator/shard/batch_log.h"

#include <fmt/format.h>

#include "base/format_version.h"
#include "coordinator/shard/wire_fields.h"
#include "keylease/v1/shard.pb.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

using metadata::Mutation;
using Change = v1::JobBatch::Change;

// No tenant starts with a hyphen, so SelectTenantRecords never selects a batch.
constexpr char kBatchPrefix[] = "batches/-";
// Exceeds the delays of the archivals, so that few records are copied. It is below the session's
// `log_retention`, so that no batch becomes an etcd key.
constexpr std::chrono::seconds kBatchLifetime{5};
constexpr size_t kMaxBatchBytes = size_t{512} << 10;
// On a congested link, a transaction must be small.
constexpr size_t kMaxCongestedBatchBytes = size_t{8} << 10;
constexpr size_t kMaxOwnKeyDeletionCount = 512;

std::string FormatBatchKey(uint64_t index) { return fmt::format("{}{:016x}", kBatchPrefix, index); }

}  // namespace

uint64_t BatchLog::JoinBatch() {
  if (std::exchange(is_open_, true)) return batch_index_;
  session_.OpenCommit([this] { return TakeBatch(); });
  return ++batch_index_;
}

void BatchLog::AddChange(const RecordKey& key, int field_number, std::string_view bytes) {
  JoinBatch();
  const size_t key_size = key.GetSize();
  AppendFieldHeader(v1::JobBatch::kChangesFieldNumber,
                    GetFieldSize(key_size) + (field_number != 0 ? GetFieldSize(bytes.size()) : 0),
                    changes_);
  AppendFieldHeader(Change::kKeyFieldNumber, key_size, changes_);
  key.AppendTo(changes_);
  if (field_number == 0) return;
  AppendFieldHeader(field_number, bytes.size(), changes_);
  changes_.append(bytes);
}

void BatchLog::Put(const RecordKey& key, std::string_view value, LogPosition& position) {
  AddChange(key, Change::kValueFieldNumber, value);
  position.batch_index = batch_index_;
}

void BatchLog::Append(const RecordKey& key, std::string_view suffix, LogPosition& position) {
  AddChange(key, Change::kSuffixFieldNumber, suffix);
  if (position.batch_index == 0) position.batch_index = batch_index_;
}

void BatchLog::Delete(const RecordKey& key, const LogPosition& position) {
  JoinBatch();
  if (position.batch_index != 0) AddChange(key, 0, {});
  if (!position.has_own_key) return;
  ReserveBytes(key.GetSize());
  own_key_deletions_.push_back(Mutation::Delete(key.Format()));
}

void BatchLog::EndChange() {
  const size_t max_bytes = session_.IsLinkCongested() ? kMaxCongestedBatchBytes : kMaxBatchBytes;
  if (changes_.size() + reserved_bytes_ >= max_bytes ||
      own_key_deletions_.size() >= kMaxOwnKeyDeletionCount) {
    SealBatch();
  }
}

void BatchLog::SealBatch() {
  if (is_open_) session_.Commit({});
}

metadata::SealedCommit BatchLog::TakeBatch() {
  add_last_changes_();
  is_open_ = false;
  reserved_bytes_ = 0;
  metadata::SealedCommit commit{std::exchange(own_key_deletions_, {}),
                                std::exchange(waiter_count_, 0)};
  if (changes_.empty()) return commit;
  v1::JobBatch version;
  version.set_format_version(kJobBatchVersion);
  version.AppendToString(&changes_);
  commit.mutations.push_back(Mutation::Put(FormatBatchKey(batch_index_), changes_));
  changes_.clear();
  stored_batches_.push_back({batch_index_, runtime_.GetTime() + kBatchLifetime});
  return commit;
}

void BatchLog::Checkpoint(Scope scope, const std::function<void()>& copy_records) {
  const TimePoint limit = scope == Scope::kAllBatches ? TimePoint::max() : runtime_.GetTime();
  const auto is_due = [&](const StoredBatch& batch) { return batch.due_time <= limit; };
  if (scope == Scope::kDueBatches && (stored_batches_.empty() || !is_due(stored_batches_[0]))) {
    return;
  }
  // A copy has the present value, so every change that led to it must precede it.
  SealBatch();
  const auto end = std::ranges::partition_point(stored_batches_, is_due);
  checkpoint_end_ = end == stored_batches_.end() ? batch_index_ + 1 : end->index;
  copy_records();
  // The oldest first: any suffix of the batches gives the same state.
  for (auto batch = stored_batches_.begin(); batch != end; ++batch) {
    session_.Commit({Mutation::Delete(FormatBatchKey(batch->index))});
  }
  stored_batches_.erase(stored_batches_.begin(), end);
}

void BatchLog::CopyRecord(const RecordKey& key, std::string value, LogPosition& position) {
  std::vector<Mutation> mutations;
  mutations.push_back(Mutation::Put(key.Format(), std::move(value)));
  session_.Commit(std::move(mutations));
  position = {.has_own_key = true};
}

absl::StatusOr<std::vector<Mutation>> ExpandBatches(metadata::Snapshot& snapshot) {
  const auto begin = snapshot.lower_bound(kBatchPrefix);
  const auto end = snapshot.lower_bound(GetPrefixEnd(kBatchPrefix));
  const metadata::Snapshot batches(std::make_move_iterator(begin), std::make_move_iterator(end));
  snapshot.erase(begin, end);
  // For each changed record, whether it has a key of its own.
  std::map<std::string, bool> changed_keys;
  for (const auto& [batch_key, bytes] : batches) {
    auto batch = ParseVersioned<v1::JobBatch, kJobBatchVersion>("job batch", bytes);
    KL_RETURN_IF_ERROR(AddContext(batch.status(), batch_key));
    for (Change& change : *batch->mutable_changes()) {
      const auto record = snapshot.find(change.key());
      changed_keys.try_emplace(change.key(), record != snapshot.end());
      if (change.has_value()) {
        snapshot.insert_or_assign(record, change.key(), std::move(*change.mutable_value()));
      } else if (record != snapshot.end() && change.has_suffix()) {
        record->second += change.suffix();
      } else if (record != snapshot.end()) {
        snapshot.erase(record);
      }
    }
  }
  std::vector<Mutation> mutations;
  for (const auto& [key, has_own_key] : changed_keys) {
    if (const auto record = snapshot.find(key); record != snapshot.end()) {
      mutations.push_back(Mutation::Put(key, record->second));
    } else if (has_own_key) {
      mutations.push_back(Mutation::Delete(key));
    }
  }
  for (const auto& [batch_key, bytes] : batches) mutations.push_back(Mutation::Delete(batch_key));
  return mutations;
}

}  // namespace keylease::coordinator
