// A net::CoordinatorLink on a loop of its own, for a role that does not run on the Runtime.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "keylease/v1/coordinator.pb.h"
#include "net/frames/coordinator_link.h"
#include "net/grpc/rpc.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"

namespace keylease {

// Thread-safe. Handlers run on the link's thread and must not block.
template <typename Incoming, typename Outgoing>
class CoordinatorLink {
 public:
  using Handlers = typename net::CoordinatorLink<Incoming, Outgoing>::Handlers;

  CoordinatorLink(const TlsContext& tls, std::vector<Endpoint> coordinators, Handlers handlers)
      : coordinators_(std::move(coordinators)),
        handlers_(std::move(handlers)),
        runtime_(AsioRuntime::Create({tls.GetFrameCredentials()})) {}

  ~CoordinatorLink() { Stop(); }

  void Start() {
    runtime_->Post([this] {
      link_.emplace(
          *runtime_, coordinators_,
          Handlers{[this] { HandleAttach(); }, handlers_.on_message, [this] { HandleDetach(); }});
    });
  }

  // No handler runs after this returns.
  void Stop() {
    CallOnLoop(*runtime_, [this] {
      link_.reset();
      if (IsAttached()) HandleDetach();
    });
  }

  bool IsAttached() const {
    const std::lock_guard lock(mutex_);
    return is_attached_;
  }

  // Calls `append(Outgoing&)` on the next message, under the link's lock. Returns false without
  // calling it while no coordinator is attached.
  template <typename Append>
  bool Send(Append&& append) {
    const std::lock_guard lock(mutex_);
    if (!is_attached_) return false;
    std::forward<Append>(append)(pending_);
    if (!std::exchange(has_pending_, true)) runtime_->Post([this] { Flush(); });
    return true;
  }

 private:
  void Flush() {
    const std::lock_guard lock(mutex_);
    has_pending_ = false;
    if (is_attached_) link_->GetOutbox()->MergeFrom(std::exchange(pending_, {}));
  }

  void HandleAttach() {
    SetAttached(true);
    handlers_.on_attach();
  }

  void HandleDetach() {
    SetAttached(false);
    handlers_.on_detach();
  }

  void SetAttached(bool is_attached) {
    const std::lock_guard lock(mutex_);
    is_attached_ = is_attached;
    pending_.Clear();
  }

  const std::vector<Endpoint> coordinators_;
  const Handlers handlers_;

  // Guards the next three members.
  mutable std::mutex mutex_;
  bool is_attached_ = false;
  Outgoing pending_;
  bool has_pending_ = false;

  std::optional<net::CoordinatorLink<Incoming, Outgoing>> link_;
  const std::unique_ptr<AsioRuntime> runtime_;
};

}  // namespace keylease
