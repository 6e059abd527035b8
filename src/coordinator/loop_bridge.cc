#include "coordinator/loop_bridge.h"

namespace keylease::coordinator {

std::pair<BridgeEnd::Pointer, BridgeEnd::Pointer> BridgeEnd::Connect(Executor& first,
                                                                     Executor& second) {
  const auto first_end = std::make_shared<BridgeEnd>(first);
  const auto second_end = std::make_shared<BridgeEnd>(second);
  first_end->peer_ = second_end;
  second_end->peer_ = first_end;
  return {first_end, second_end};
}

void BridgeEnd::Send(Callback callback) {
  if (!peer_) return;
  if (outbox_.empty()) executor_.Post([self = shared_from_this()] { self->Flush(); });
  outbox_.push_back(std::move(callback));
}

void BridgeEnd::Flush() {
  if (!peer_) return;
  peer_->executor_.Post([receiver = peer_, batch = std::exchange(outbox_, {})]() mutable {
    for (Callback& callback : batch) {
      if (receiver->peer_) callback();
    }
  });
}

void BridgeEnd::Close() {
  peer_ = nullptr;
  outbox_.clear();
  tasks_.CancelTasks();
}

}  // namespace keylease::coordinator
