// Bounds the time of one compilation by counting its steps, so that the outcome is deterministic.
#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "compiler/frontend/json_fields.h"

namespace keylease::compiler {

// A work unit is one step of an inner loop, about a nanosecond. The passes charge their work, and
// the searches among them stop early once the budget is exhausted. Their results are then invalid.
class WorkBudget {
 public:
  explicit WorkBudget(uint64_t max_work_units) : max_work_units_(max_work_units) {}

  // Once `check` has failed, the budget stays exhausted, also after Reset. It may be null.
  void SetInterruptionCheck(std::function<absl::Status()> check) {
    check_interruption_ = std::move(check);
  }
  // Charge also adds to `counter`, which may be null.
  void SetTotalCounter(uint64_t* counter) { total_counter_ = counter; }
  void Charge(uint64_t work_units) {
    if (total_counter_ != nullptr) *total_counter_ += work_units;
    AddWork(work_units);
  }
  // For a budget with the same total counter.
  void IncludeWork(const WorkBudget& other) { AddWork(other.used_work_units_); }
  void Reset() { used_work_units_ = 0; }
  uint64_t GetUsedWorkUnits() const { return used_work_units_; }
  bool IsExhausted() const { return is_interrupted_ || used_work_units_ > max_work_units_; }
  absl::Status Check() const {
    if (!IsExhausted()) return absl::OkStatus();
    return MakeCircuitError("compiling it takes more than the limit of {} work units",
                            max_work_units_);
  }

 private:
  static constexpr uint64_t kInterruptionCheckPeriod = 10'000'000;

  void AddWork(uint64_t work_units) {
    used_work_units_ += work_units;
    unchecked_work_units_ += work_units;
    if (unchecked_work_units_ < kInterruptionCheckPeriod) return;
    unchecked_work_units_ = 0;
    is_interrupted_ = is_interrupted_ || (check_interruption_ && !check_interruption_().ok());
  }

  const uint64_t max_work_units_;
  uint64_t* total_counter_ = nullptr;
  uint64_t used_work_units_ = 0;
  uint64_t unchecked_work_units_ = 0;
  std::function<absl::Status()> check_interruption_;
  bool is_interrupted_ = false;
};

}  // namespace keylease::compiler
