// Bounds the time of one compilation by counting its steps, so that the outcome is deterministic.
#pragma once

#include <cstdint>

#include "compiler/frontend/json_fields.h"

namespace keylease::compiler {

// A work unit is one step of an inner loop, about a nanosecond. The passes charge their work, and
// the searches among them stop early once the budget is exhausted. Their results are then invalid.
class WorkBudget {
 public:
  explicit WorkBudget(uint64_t max_work_units) : max_work_units_(max_work_units) {}

  void Charge(uint64_t work_units) { used_work_units_ += work_units; }
  void Reset() { used_work_units_ = 0; }
  uint64_t GetUsedWorkUnits() const { return used_work_units_; }
  bool IsExhausted() const { return used_work_units_ > max_work_units_; }
  absl::Status Check() const {
    if (!IsExhausted()) return absl::OkStatus();
    return MakeCircuitError("compiling it takes more than the limit of {} work units",
                            max_work_units_);
  }

 private:
  const uint64_t max_work_units_;
  uint64_t used_work_units_ = 0;
};

}  // namespace keylease::compiler
