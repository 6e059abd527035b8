// Copies of a worker's keys on its own disk, which outlast eviction and a restart.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "ckks/keys/resident_key.h"
#include "plan/keyset.h"
#include "runtime/buffer.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace keylease::worker {

// A file holds a prefix of a key's stored object. Nothing here is trusted or synchronized: the
// reader verifies every byte against the manifest, as it does for a peer's. The files never exceed
// the budget, and the least recently used go first. They bypass the page cache. Not thread-safe.
class KeyDiskCache {
 public:
  // With a budget of 0 it holds nothing, and removes the files of an earlier process.
  KeyDiskCache(Runtime& runtime, std::filesystem::path directory, uint64_t budget_bytes);
  // Reads the directory. Call it before any other method.
  Task<void> Open();

  // Whether a file has all of `slice`, and the disk has not failed recently.
  bool CanRead(const plan::KeyRequirement& slice) const;
  // Returns the bytes of the object from `offset` to the end of `slice`. Requires CanRead.
  Task<absl::StatusOr<Buffer>> Read(plan::KeyRequirement slice, uint64_t offset);

  // Whether Write would add to the cache.
  bool ShouldWrite(const plan::KeyRequirement& slice) const;
  // `lease` keeps `slice` of `resident` in memory. Call it for one key at a time.
  Task<void> Write(plan::KeyRequirement slice, std::shared_ptr<const ckks::ResidentKey> resident,
                   std::shared_ptr<const void> lease);

  std::vector<std::string> ListKeyDigests() const;
  void Remove(const plan::KeyDescriptor& key);
  // Removes the keys for whose tenant and generation `is_retired` holds.
  void RemoveRetired(absl::FunctionRef<bool(const v1::GenerationIdentity&)> is_retired);

 private:
  struct File {
    uint64_t byte_count = 0;
    uint64_t last_use = 0;
  };

  bool IsUsable() const { return runtime_.GetTime() >= resume_time_; }
  bool Contains(const plan::KeyRequirement& slice) const;
  void SuspendUse(const absl::Status& status);
  void RemoveFile(const std::string& name);
  Task<void> UnlinkFile(std::filesystem::path file_path);
  void EvictFiles(uint64_t max_bytes);

  Runtime& runtime_;
  const std::filesystem::path directory_;
  const uint64_t budget_bytes_;
  // By file name.
  std::map<std::string, File> files_;
  uint64_t used_bytes_ = 0;
  uint64_t use_count_ = 0;
  TimePoint resume_time_ = TimePoint::min();
  // Keeps writes and removals in order.
  Semaphore change_lock_{runtime_, 1};
  TaskGroup removals_;
};

}  // namespace keylease::worker
