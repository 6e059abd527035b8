// The intermediate values that finished tasks have left for later ones.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>

#include "keylease/v1/peer.pb.h"
#include "worker/memory/lease.h"
#include "worker/peer_client.h"

namespace keylease::worker {

// By value index.
using KeptValues = std::map<uint32_t, SerializedValue>;

// Values stay in the workspace until a task needs the memory, and then move to files. So they never
// block their own consumers, and a sum over more parts than fit in memory still completes. The
// files are a cache: they are not synchronized, and a restart deletes them. Not thread-safe.
class ValueStore {
 public:
  ValueStore(Runtime& runtime, std::filesystem::path spill_directory);

  // `lease` covers `values` in the workspace.
  void Keep(uint64_t task_id, const v1::GenerationIdentity& identity, KeptValues values,
            Lease lease);

  // Starts to move one task's values to files, which then releases their lease. Does nothing during
  // another spill, or if no values are in memory.
  void MaybeStartSpill();

  // Of the values that are in memory.
  uint64_t GetResidentBytes() const;

  // `handler` gets the identifier of each task whose values a spill has lost.
  void SetLossHandler(std::function<void(uint64_t)> handler) { on_loss_ = std::move(handler); }
  // Whether the latest spill has failed, within the last few minutes.
  bool HasFailedRecently() const;

  void Drop(uint64_t task_id);
  void DropIf(const std::function<bool(const v1::GenerationIdentity&)>& predicate);

  // Returns NOT_FOUND for an unknown or lost value. The reader verifies the digest.
  Task<absl::StatusOr<SerializedValue>> Read(v1::ReadValueRequest request);

 private:
  struct TaskValues {
    v1::GenerationIdentity identity;
    // The bytes are empty and the lease is null once they have been spilled.
    KeptValues values;
    Lease lease;
  };

  Task<void> SpillValues(uint64_t task_id);
  void RemoveFiles(std::filesystem::path directory);
  std::filesystem::path GetTaskDirectory(uint64_t task_id) const;

  Runtime& runtime_;
  const std::filesystem::path spill_directory_;
  std::map<uint64_t, TaskValues> tasks_;
  std::function<void(uint64_t)> on_loss_;
  bool is_spilling_ = false;
  std::optional<TimePoint> failure_time_;
  TaskGroup spills_;
};

}  // namespace keylease::worker
