// Remembers which stored plan, or which refusal, a compilation gave.
#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

#include "absl/status/statusor.h"
#include "keylease/v1/common.pb.h"

namespace keylease::gateway {

// A key names every input of the compiler. Thread-safe.
class PlanIndex {
 public:
  using Outcome = absl::StatusOr<v1::ObjectReference>;

  std::optional<Outcome> FindPlan(const std::string& key) const {
    const std::lock_guard lock(mutex_);
    const auto plan = plans_.find(key);
    return plan == plans_.end() ? std::nullopt : std::optional<Outcome>(plan->second);
  }

  void AddPlan(const std::string& key, const Outcome& plan) {
    const std::lock_guard lock(mutex_);
    if (plans_.size() >= kMaxPlanCount) plans_.clear();
    plans_[key] = plan;
  }

 private:
  static constexpr size_t kMaxPlanCount = 50'000;

  mutable std::mutex mutex_;
  std::unordered_map<std::string, Outcome> plans_;
};

}  // namespace keylease::gateway
