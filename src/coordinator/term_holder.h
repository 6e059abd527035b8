// Gives gRPC's threads access to the present term.
#pragma once

#include <memory>
#include <mutex>
#include <utility>

#include "coordinator/term.h"

namespace keylease::coordinator {

// Thread-safe.
class TermHolder {
 public:
  // Calls `visit(Term&)` while the term cannot end. Returns UNAVAILABLE on a standby.
  template <typename Visit>
  absl::Status VisitTerm(Visit visit) const {
    const std::lock_guard lock(mutex_);
    if (!term_) return MakeError(ErrorCode::kUnavailable, "this coordinator is a standby");
    visit(*term_);
    return absl::OkStatus();
  }

  // Ends the present term, if there is one. `term` may be null.
  void ReplaceTerm(std::unique_ptr<Term> term) {
    const std::lock_guard lock(mutex_);
    term_ = std::move(term);
  }

 private:
  mutable std::mutex mutex_;
  std::unique_ptr<Term> term_;
};

}  // namespace keylease::coordinator
