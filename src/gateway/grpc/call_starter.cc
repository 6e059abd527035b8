#include "gateway/grpc/call_starter.h"

#include <vector>

namespace keylease::gateway {

void CallStarter::AddCall(Task<void> call) {
  {
    const absl::MutexLock lock(&mutex_);
    waiting_calls_.push_back(std::move(call));
    if (waiting_calls_.size() > 1) return;
  }
  runtime_.Post([this] { StartCalls(); });
}

void CallStarter::StartCalls() {
  std::vector<Task<void>> calls;
  bool has_more_calls = false;
  {
    const absl::MutexLock lock(&mutex_);
    for (; !waiting_calls_.empty() && calls.size() < kStartsPerIteration;
         waiting_calls_.pop_front()) {
      calls.push_back(std::move(waiting_calls_.front()));
    }
    has_more_calls = !waiting_calls_.empty();
  }
  for (Task<void>& call : calls) calls_.Spawn(std::move(call));
  if (has_more_calls) runtime_.Post([this] { StartCalls(); });
}

}  // namespace keylease::gateway
