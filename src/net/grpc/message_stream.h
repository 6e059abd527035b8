// The server end of a net::MessageStream, for a role that does not run on the Runtime.
#pragma once

#include <grpcpp/grpcpp.h>
#include <grpcpp/impl/service_type.h>

#include <functional>
#include <memory>
#include <mutex>
#include <utility>

#include "net/frames/message_stream.h"

namespace keylease {

// NodeServer passes the streams of gateways and workers to the one of its services that has this
// type.
class StreamService : public grpc::Service {
 public:
  virtual Task<void> ServeStream(Runtime& runtime, net::Connection connection) = 0;
};

// Thread-safe. Handlers run on the server's loop and must not block. `on_message` may move from its
// argument. `on_close` runs once, last, and then both handlers are destroyed.
template <typename Incoming, typename Outgoing>
class ServerStream : public std::enable_shared_from_this<ServerStream<Incoming, Outgoing>> {
 public:
  struct Handlers {
    std::function<void(Incoming&)> on_message;
    std::function<void(const absl::Status&)> on_close;
  };

  ServerStream(Runtime& runtime, net::Connection connection)
      : runtime_(runtime), stream_(std::in_place, runtime, std::move(connection)) {}

  // Returns the task that serves the stream, which the caller must await. `make_handlers(stream)`
  // gets a shared_ptr to the stream and returns its Handlers.
  template <typename MakeHandlers>
  static Task<void> Accept(Runtime& runtime, net::Connection connection,
                           MakeHandlers make_handlers) {
    const auto stream = std::make_shared<ServerStream>(runtime, std::move(connection));
    return Serve(stream, make_handlers(stream));
  }

  // Calls `append(Outgoing&)` on the next message, under the stream's lock. Returns false without
  // calling it if the stream is closed.
  template <typename Append>
  bool Send(Append&& append) {
    const std::lock_guard lock(mutex_);
    if (!stream_) return false;
    std::forward<Append>(append)(pending_);
    if (std::exchange(has_pending_, true)) return true;
    runtime_.Post([self = this->shared_from_this()] {
      const std::lock_guard flush_lock(self->mutex_);
      self->has_pending_ = false;
      if (self->stream_) self->stream_->GetOutbox().MergeFrom(std::exchange(self->pending_, {}));
    });
    return true;
  }

  // Unsent messages are lost.
  void Close() {
    const std::lock_guard lock(mutex_);
    if (!stream_) return;
    runtime_.Post([self = this->shared_from_this()] {
      if (self->stream_) self->stream_->Close(MakeError(ErrorCode::kCancelled, "closed"));
    });
  }

  // Call it on any thread.
  int GetMissedHeartbeatCount() const { return missed_heartbeat_count_; }

 private:
  static Task<void> Serve(std::shared_ptr<ServerStream> self, Handlers handlers) {
    absl::Status status = MakeError(ErrorCode::kUnavailable, "the server is stopping");
    const absl::Cleanup close = [&] {
      std::unique_lock lock(self->mutex_);
      self->stream_.reset();
      lock.unlock();
      handlers.on_close(status);
    };
    TaskGroup monitor;
    monitor.Spawn(RunPeriodically(self->runtime_, net::kHeartbeatInterval, [&] {
      self->missed_heartbeat_count_ = self->stream_->GetMissedHeartbeatCount();
    }));
    status = co_await self->stream_->Run(handlers.on_message);
  }

  Runtime& runtime_;
  std::atomic<int> missed_heartbeat_count_ = 0;

  // Guards the members below. Only the loop changes `stream_`, and reads it without the lock.
  std::mutex mutex_;
  std::optional<net::MessageStream<Incoming, Outgoing>> stream_;
  Outgoing pending_;
  bool has_pending_ = false;
};

}  // namespace keylease
