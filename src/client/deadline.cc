#include "client/deadline.h"

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace keylease::client {
namespace {

thread_local Deadline thread_deadline = kNoDeadline;

}  // namespace

ScopedDeadline::ScopedDeadline(Deadline deadline) : enclosing_deadline_(thread_deadline) {
  thread_deadline = std::min(deadline, enclosing_deadline_);
}

ScopedDeadline::ScopedDeadline()
    : enclosing_deadline_(std::exchange(thread_deadline, kNoDeadline)) {}

ScopedDeadline::~ScopedDeadline() { thread_deadline = enclosing_deadline_; }

Deadline GetDeadline() { return thread_deadline; }

absl::Status CheckDeadline(Deadline deadline) {
  if (deadline == kNoDeadline || Deadline::clock::now() < deadline) return absl::OkStatus();
  return MakeError(ErrorCode::kDeadlineExceeded, "the call's timeout has expired");
}

}  // namespace keylease::client
