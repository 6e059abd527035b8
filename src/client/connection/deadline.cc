#include "client/connection/deadline.h"

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace keylease::client {
namespace {

thread_local CallContext thread_context;

}  // namespace

absl::Status CallContext::Check() const {
  if (stop_token.stop_requested())
    return MakeError(ErrorCode::kCancelled, "the call was cancelled");
  if (deadline == kNoDeadline || Deadline::clock::now() < deadline) return absl::OkStatus();
  return MakeError(ErrorCode::kDeadlineExceeded, "the call's timeout has expired");
}

const CallContext& GetCallContext() { return thread_context; }

ScopedCallContext::ScopedCallContext(CallContext context)
    : enclosing_context_(std::exchange(thread_context, std::move(context))) {}

ScopedCallContext::~ScopedCallContext() { thread_context = std::move(enclosing_context_); }

ScopedDeadline::ScopedDeadline(Deadline deadline)
    : ScopedCallContext({std::min(deadline, thread_context.deadline), thread_context.stop_token,
                         thread_context.keeps_jobs_on_stop}) {}

}  // namespace keylease::client
