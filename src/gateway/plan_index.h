// Remembers which stored plan a compilation gave.
#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

#include "keylease/v1/common.pb.h"

namespace keylease::gateway {

// A key names every input of the compiler. Thread-safe.
class PlanIndex {
 public:
  std::optional<v1::ObjectReference> FindPlan(const std::string& key) const {
    const std::lock_guard lock(mutex_);
    const auto plan = plans_.find(key);
    return plan == plans_.end() ? std::nullopt : std::optional(plan->second);
  }

  void AddPlan(const std::string& key, const v1::ObjectReference& plan) {
    const std::lock_guard lock(mutex_);
    if (plans_.size() >= kMaxPlanCount) plans_.clear();
    plans_[key] = plan;
  }

 private:
  static constexpr size_t kMaxPlanCount = 50'000;

  mutable std::mutex mutex_;
  std::unordered_map<std::string, v1::ObjectReference> plans_;
};

}  // namespace keylease::gateway
