// Decides when a linear check is built. The capacity simulator uses it too.
#pragma once

#include <algorithm>
#include <cstdint>

namespace keylease::worker {

// A build costs about two runs, and each later task saves more than one.
class CheckUseCounter {
 public:
  // A check is built at this use. The count doubles when a check is evicted before it has been used
  // as often.
  static constexpr uint32_t kMinUseCount = 3;

  void RecordUses(uint32_t count) { use_count_ = std::min(use_count_ + count, kMaxUseCount); }
  bool IsBuildDue() const { return use_count_ >= required_use_count_; }

  void RecordBuild() { use_count_ = 0; }
  void RecordEviction() {
    required_use_count_ = use_count_ < kMinUseCount
                              ? std::min(required_use_count_, kMaxUseCount / 2) * 2
                              : kMinUseCount;
    use_count_ = 0;
  }
  void RequestBuild() { use_count_ = std::min(required_use_count_, kMaxUseCount); }
  void DisableBuilds() { required_use_count_ = UINT32_MAX; }

 private:
  static constexpr uint32_t kMaxUseCount = 1024;

  // Since the last build or eviction.
  uint32_t use_count_ = 0;
  uint32_t required_use_count_ = kMinUseCount;
};

}  // namespace keylease::worker
