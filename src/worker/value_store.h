// The intermediate values that finished tasks have left for later ones.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "keylease/v1/peer.pb.h"
#include "worker/workspace.h"

namespace keylease::worker {

// By value index.
using KeptValues = std::map<uint32_t, SerializedValue>;

// Values stay in the workspace until a task needs the memory, and then move to files. So they never
// block their own consumers, and a sum over more parts than fit in memory still completes. The
// files are a cache: they are not synchronized, and a restart deletes them.
//
// Read is thread-safe. The other methods are for the strand.
class ValueStore {
 public:
  ValueStore(Workspace& workspace, std::filesystem::path spill_directory);

  // Takes over `lease_id`, the workspace lease that covers `values`.
  void Keep(uint64_t task_id, const v1::GenerationIdentity& identity, KeptValues values,
            LeaseId lease_id);

  // Frees the memory of one task's values. Returns false if none are in memory.
  bool SpillOne();

  void Drop(uint64_t task_id);
  void DropIf(const std::function<bool(const v1::GenerationIdentity&)>& predicate);

  // Returns NOT_FOUND for an unknown or lost value. The reader verifies the digest.
  absl::StatusOr<SerializedValue> Read(const v1::ReadValueRequest& request) const;

 private:
  struct TaskValues {
    v1::GenerationIdentity identity;
    // The bytes are null once they have been spilled.
    KeptValues values;
    // Absent once the values have been spilled.
    std::optional<LeaseId> lease_id;
  };

  std::optional<SerializedValue> FindValue(const v1::ReadValueRequest& request) const;
  std::filesystem::path GetSpillPath(uint64_t task_id, uint32_t value_index) const;

  Workspace& workspace_;
  const std::filesystem::path spill_directory_;
  // The strand is the only writer, so it reads without the lock.
  mutable std::mutex mutex_;
  std::map<uint64_t, TaskValues> tasks_;
};

}  // namespace keylease::worker
