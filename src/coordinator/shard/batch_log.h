// Stores the short-lived records of jobs, audit events and usage as one mutation per commit.
#pragma once

#include <deque>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/metadata_link.h"
#include "coordinator/shard/records.h"
#include "runtime/runtime.h"

namespace keylease::coordinator {

// A batch is one etcd record with changes of other records. A shard's state is its other records
// with its batches applied in key order. A few seconds later a checkpoint deletes the batch, after
// it has given each record that still depends on it a key of its own. Each record's owner keeps its
// LogPosition, so a change costs no lookup and no allocation.
//
// The open batch is sealed when a transaction starts, or by any other commit, which joins it. So
// the changes that are made between two suspensions or calls of EndChange are atomic, and all
// changes keep their order. A record that is changed here must not be changed by another commit.
class BatchLog {
 public:
  enum class Scope { kDueBatches, kAllBatches };

  // `add_last_changes` is called before each seal. The shard must have no batch; see ExpandBatches.
  BatchLog(Runtime& runtime, MetadataLink& session, std::function<void()> add_last_changes)
      : runtime_(runtime), session_(session), add_last_changes_(std::move(add_last_changes)) {}
  BatchLog(const BatchLog&) = delete;

  // Opens a batch if none is open, and returns its index. Indexes increase from 1.
  uint64_t JoinBatch();
  // Counts toward SealedCommit::waiter_count of the open batch.
  void CountWaiter() { ++waiter_count_; }

  void Put(const RecordKey& key, std::string_view value, LogPosition& position);
  // Appending `suffix` twice must mean the same as once.
  void Append(const RecordKey& key, std::string_view suffix, LogPosition& position);
  void Delete(const RecordKey& key, const LogPosition& position);
  // For the bytes that `add_last_changes` is going to add.
  void ReserveBytes(size_t byte_count) { reserved_bytes_ += byte_count; }
  // Seals the batch if it is full. Call it between changes that need not be atomic together.
  void EndChange();
  // Call it before the destructor, since the session refers to an open batch.
  void SealBatch();

  // Deletes the batches of `scope`. First, `copy_records` must call CopyRecord for every record
  // whose position IsExpiring.
  void Checkpoint(Scope scope, const std::function<void()>& copy_records);
  bool IsExpiring(const LogPosition& position) const {
    return position.batch_index != 0 && position.batch_index < checkpoint_end_;
  }
  void CopyRecord(const RecordKey& key, std::string value, LogPosition& position);

 private:
  struct StoredBatch {
    uint64_t index;
    TimePoint due_time;
  };

  // `field_number` is that of the operation in v1::JobBatch::Change, or 0 for a deletion.
  void AddChange(const RecordKey& key, int field_number, std::string_view bytes);
  metadata::SealedCommit TakeBatch();

  Runtime& runtime_;
  MetadataLink& session_;
  const std::function<void()> add_last_changes_;
  // Of the open batch, or else of the last one.
  uint64_t batch_index_ = 0;
  bool is_open_ = false;
  // These four belong to the open batch. `changes_` is a serialized v1::JobBatch without a version.
  std::string changes_;
  std::vector<metadata::Mutation> own_key_deletions_;
  size_t reserved_bytes_ = 0;
  size_t waiter_count_ = 0;
  std::deque<StoredBatch> stored_batches_;
  // The checkpoint in progress deletes the batches with a lower index.
  uint64_t checkpoint_end_ = 0;
};

// Applies the batches of `snapshot` to its other records, and removes them. Returns the mutations
// that do the same in etcd. Every prefix of them leaves the shard's state unchanged.
absl::StatusOr<std::vector<metadata::Mutation>> ExpandBatches(metadata::Snapshot& snapshot);

}  // namespace keylease::coordinator
