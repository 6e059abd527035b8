// Bidirectional gRPC streams that batch what is sent while a write is in progress.
#pragma once

#include <grpcpp/grpcpp.h>
#include <grpcpp/support/client_callback.h>
#include <grpcpp/support/server_callback.h>

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>

#include "net/grpc/message_splitter.h"
#include "net/grpc/rpc.h"

namespace keylease {

// One end of a stream. Thread-safe. It keeps itself alive until the call has ended.
//
// Handlers run on gRPC's threads and must not block. `on_message` runs for one message at a time
// and may move from it. `on_close` runs once, last, and then both handlers are destroyed.
template <typename Incoming, typename Outgoing>
class MessageStream {
 public:
  struct Handlers {
    std::function<void(Incoming&)> on_message;
    std::function<void(const absl::Status&)> on_close;
  };

  virtual ~MessageStream() = default;

  // Calls `append(Outgoing&)` on the next message to be written, under the stream's lock. Returns
  // false without calling it if the stream is closed. The caller bounds what is outstanding.
  template <typename Append>
  bool Send(Append&& append) {
    {
      const std::lock_guard lock(mutex_);
      if (closed_) return false;
      std::forward<Append>(append)(pending_);
      has_pending_ = std::exchange(writing_, true);
      if (has_pending_) return true;
      in_flight_.Swap(&pending_);
    }
    WriteInFlight();
    return true;
  }

  // Cancels the call. Unwritten messages are lost.
  void Close() {
    const std::lock_guard lock(mutex_);
    if (!done_) CancelCall();
  }

  // Returns once `on_close` has returned. Not for use in a handler.
  void WaitUntilClosed() {
    std::unique_lock lock(mutex_);
    handlers_released_signal_.wait(lock, [this] { return handlers_released_; });
  }

 protected:
  virtual void StartReading(Incoming* message) = 0;
  virtual void StartWriting(const Outgoing* message) = 0;
  virtual void CancelCall() = 0;
  // Called once, when no read or write will start any more.
  virtual void EndCall() = 0;

  void Begin(std::shared_ptr<MessageStream> self, Handlers handlers) {
    self_ = std::move(self);
    handlers_ = std::move(handlers);
    StartReading(&incoming_);
  }

  void HandleReadDone(bool ok) {
    if (ok) {
      handlers_.on_message(incoming_);
      StartReading(&incoming_);
      return;
    }
    std::unique_lock lock(mutex_);
    closed_ = true;
    reading_ = false;
    const bool is_idle = !writing_;
    lock.unlock();
    if (is_idle) EndCall();
  }

  void HandleWriteDone(bool ok) {
    // Unlike Clear, this frees the buffers of large payloads.
    in_flight_ = Outgoing();
    std::unique_lock lock(mutex_);
    if (!ok) closed_ = true;
    writing_ = !closed_ && (has_remainder_ || std::exchange(has_pending_, false));
    if (writing_) in_flight_.Swap(has_remainder_ ? &remainder_ : &pending_);
    const bool has_next_message = writing_;
    const bool is_idle = !writing_ && !reading_;
    lock.unlock();
    if (has_next_message) WriteInFlight();
    if (is_idle) EndCall();
  }

  void HandleDone(const absl::Status& status) {
    const std::shared_ptr<MessageStream> self = std::move(self_);
    {
      const std::lock_guard lock(mutex_);
      done_ = true;
    }
    handlers_.on_close(status);
    handlers_ = {};
    const std::lock_guard lock(mutex_);
    handlers_released_ = true;
    handlers_released_signal_.notify_all();
  }

 private:
  // The receiver would close the stream at a message above kMaxMessageBytes.
  void WriteInFlight() {
    has_remainder_ = SplitMessage(in_flight_, kMaxMessageBytes / 4, remainder_);
    StartWriting(&in_flight_);
  }

  std::shared_ptr<MessageStream> self_;
  Handlers handlers_;
  Incoming incoming_;
  Outgoing in_flight_;
  // What was split off `in_flight_`. It is written next.
  Outgoing remainder_;
  bool has_remainder_ = false;

  // Guards the members below.
  std::mutex mutex_;
  std::condition_variable handlers_released_signal_;
  Outgoing pending_;
  bool has_pending_ = false;
  bool reading_ = true;
  bool writing_ = false;
  bool closed_ = false;
  bool done_ = false;
  bool handlers_released_ = false;
};

template <typename Incoming, typename Outgoing>
class ClientStream final : public MessageStream<Incoming, Outgoing>,
                           public grpc::ClientBidiReactor<Outgoing, Incoming> {
 public:
  // `start_call(context, reactor)` calls the stub's method: stub->async()->Name(context, reactor).
  template <typename StartCall>
  static std::shared_ptr<ClientStream> Open(
      StartCall start_call, typename MessageStream<Incoming, Outgoing>::Handlers handlers) {
    auto stream = std::make_shared<ClientStream>();
    start_call(&stream->context_, stream.get());
    stream->AddHold();
    stream->Begin(stream, std::move(handlers));
    stream->StartCall();
    return stream;
  }

 private:
  void StartReading(Incoming* message) override { this->StartRead(message); }
  void StartWriting(const Outgoing* message) override { this->StartWrite(message); }
  void CancelCall() override { context_.TryCancel(); }
  void EndCall() override { this->RemoveHold(); }
  void OnReadDone(bool ok) override { this->HandleReadDone(ok); }
  void OnWriteDone(bool ok) override { this->HandleWriteDone(ok); }
  void OnDone(const grpc::Status& status) override { this->HandleDone(FromGrpcStatus(status)); }

  grpc::ClientContext context_;
};

template <typename Incoming, typename Outgoing>
class ServerStream final : public MessageStream<Incoming, Outgoing>,
                           public grpc::ServerBidiReactor<Incoming, Outgoing> {
 public:
  using Reactor = grpc::ServerBidiReactor<Incoming, Outgoing>;

  // Returns the reactor for a callback method. `make_handlers(stream)` gets a shared_ptr to the
  // stream and returns its Handlers.
  template <typename MakeHandlers>
  static Reactor* Accept(grpc::CallbackServerContext* context, MakeHandlers make_handlers) {
    auto stream = std::make_shared<ServerStream>();
    stream->context_ = context;
    stream->Begin(stream, make_handlers(stream));
    return stream.get();
  }

  // Returns a reactor that ends the call with `status`.
  static Reactor* Reject(const absl::Status& status) {
    struct Rejection final : Reactor {
      void OnDone() override { delete this; }
    };
    auto* reactor = new Rejection;
    reactor->Finish(ToGrpcStatus(status));
    return reactor;
  }

 private:
  void StartReading(Incoming* message) override { this->StartRead(message); }
  void StartWriting(const Outgoing* message) override { this->StartWrite(message); }
  void CancelCall() override { context_->TryCancel(); }
  void EndCall() override { this->Finish(grpc::Status::OK); }
  void OnReadDone(bool ok) override { this->HandleReadDone(ok); }
  void OnWriteDone(bool ok) override { this->HandleWriteDone(ok); }
  void OnDone() override { this->HandleDone(absl::OkStatus()); }

  grpc::CallbackServerContext* context_ = nullptr;
};

}  // namespace keylease
