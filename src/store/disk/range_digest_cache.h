// The digests of the name ranges that backups compare.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "absl/synchronization/mutex.h"
#include "keylease/v1/store.pb.h"

namespace keylease::store {

// With it, a repeated backup makes the store read only the ranges that have changed. It is empty
// after a restart. See journal/decisions/repeated-backups.md. Thread-safe.
class RangeDigestCache {
 public:
  // A backup has two ranges per 1,000 jobs, and each takes about 300 bytes here.
  static constexpr size_t kMaxRangeCount = size_t{1} << 16;

  // Calls `compute` unless `range` is unchanged since an earlier call.
  absl::StatusOr<std::string> GetDigest(const v1::NameRange& range,
                                        absl::FunctionRef<absl::StatusOr<std::string>()> compute);
  // Call it once `changes` are visible in the index.
  void Invalidate(const v1::LogEntry& changes);

 private:
  struct Entry {
    std::string begin;
    // A computation fills this after it has left the lock, so an erased entry discards its result.
    std::shared_ptr<std::optional<std::string>> digest;
  };

  void EraseOverlapping(const std::string& begin, const std::string& end)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  absl::Mutex mutex_;
  // By their ends. The ranges are disjoint.
  std::map<std::string, Entry> entries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace keylease::store
