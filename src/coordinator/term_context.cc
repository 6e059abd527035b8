#include "coordinator/term_context.h"

#include <sys/resource.h>
#include <unistd.h>

#include "base/status.h"

namespace keylease::coordinator {
namespace {

// Each batch wakes other threads and writes to streams, whatever its size.
constexpr std::chrono::milliseconds kLoadedBatchInterval{1};

// Otherwise the threads that the loop wakes preempt it. Without the privilege, only speed differs.
void RaiseThreadPriority() {
  constexpr int kNiceValue = -10;
  setpriority(PRIO_PROCESS, gettid(), kNiceValue);
}

}  // namespace

TermContext::TermContext(std::string cell_name, metadata::CellSession& session,
                         store::StoreClient& stores, EventLoop::Task after_batch)
    : cell_name_(std::move(cell_name)),
      session_(session),
      stores_(stores),
      loop_(std::make_shared<EventLoop>(std::move(after_batch), kLoadedBatchInterval)) {
  loop_->Post(RaiseThreadPriority);
}

void TermContext::Commit(std::vector<metadata::Mutation> mutations, EventLoop::Task on_durable) {
  if (!on_durable) return session_.Commit(std::move(mutations), nullptr);
  session_.Commit(std::move(mutations),
                  [loop = loop_, task = std::move(on_durable)](const absl::Status& status) mutable {
                    if (status.ok()) loop->Post(std::move(task));
                  });
}

void TermContext::ReplyWhenDurable(Reply reply, v1::TenantResponse response) {
  RunWhenDurable([reply = std::move(reply), response = std::move(response)]() mutable {
    reply(std::move(response));
  });
}

void TermContext::FailWhenDurable(Reply reply, const absl::Status& status) {
  // A request to retry asserts nothing about the state.
  if (IsRetryable(status)) {
    reply(MakeErrorResponse(status));
  } else {
    ReplyWhenDurable(std::move(reply), MakeErrorResponse(status));
  }
}

v1::TenantResponse MakeErrorResponse(const absl::Status& status) {
  v1::TenantResponse response;
  *response.mutable_error() = ToErrorProto(status);
  return response;
}

}  // namespace keylease::coordinator
