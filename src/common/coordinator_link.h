// Keeps a gateway or worker attached to the active coordinator of its cell.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "common/message_stream.h"
#include "common/rpc.h"
#include "keylease/v1/coordinator.grpc.pb.h"

namespace keylease {

// Each end of an attach stream sends something at least this often...
inline constexpr std::chrono::milliseconds kHeartbeatInterval{400};
// ...and closes the stream after this many intervals without a message. Counting intervals instead
// of elapsed time keeps a process that was itself paused from closing healthy streams.
inline constexpr int kMaxSilentIntervals = 5;

// Tries the coordinators in turn until one answers, and starts again when the stream ends or is
// silent. Thread-safe. Handlers never run concurrently with each other and must not block.
template <typename Incoming, typename Outgoing>
class CoordinatorLink {
 public:
  using Stream = ClientStream<Incoming, Outgoing>;
  using AttachMethod = void (v1::Coordinator::StubInterface::async_interface::*)(
      grpc::ClientContext*, grpc::ClientBidiReactor<Outgoing, Incoming>*);

  struct Handlers {
    // A coordinator has sent its first message, which `on_message` gets next. Send works from now
    // on, and a worker sends its hello here.
    std::function<void()> on_attach;
    std::function<void(Incoming&)> on_message;
    // Follows each `on_attach`. What was sent may or may not have arrived.
    std::function<void()> on_detach;
  };

  // `method` is &v1::Coordinator::StubInterface::async_interface::AttachWorker or AttachGateway.
  CoordinatorLink(const TlsContext& tls, const std::vector<std::string>& addresses,
                  AttachMethod method, Handlers handlers)
      : method_(method), handlers_(std::move(handlers)) {
    for (const std::string& address : addresses) {
      candidates_.push_back(
          {v1::Coordinator::NewStub(tls.CreateChannel(address, Role::kCoordinator))});
    }
  }

  ~CoordinatorLink() { Stop(); }

  void Start() {
    thread_ = std::jthread([this](const std::stop_token& stop) { Run(stop); });
  }

  // No handler runs after this returns.
  void Stop() { thread_ = {}; }

  bool IsAttached() const { return GetAttachedStream() != nullptr; }

  // As MessageStream::Send. Returns false while no coordinator is attached.
  template <typename Append>
  bool Send(Append&& append) {
    const std::shared_ptr<Stream> stream = GetAttachedStream();
    has_sent_ = true;
    return stream && stream->Send(std::forward<Append>(append));
  }

 private:
  using Clock = std::chrono::steady_clock;

  struct Candidate {
    std::unique_ptr<v1::Coordinator::StubInterface> stub;
    // A silent coordinator is skipped until its successor has had time to take over.
    Clock::time_point skip_until;
  };

  std::shared_ptr<Stream> GetAttachedStream() const {
    const std::lock_guard lock(mutex_);
    return attached_ ? stream_ : nullptr;
  }

  void Run(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      for (Candidate& candidate : candidates_) {
        if (!stop.stop_requested() && candidate.skip_until <= Clock::now()) {
          RunStream(candidate, stop);
        }
      }
      std::unique_lock lock(mutex_);
      changed_.wait_for(lock, stop, std::chrono::milliseconds(100), [] { return false; });
    }
  }

  void RunStream(Candidate& candidate, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    closed_ = false;
    silent_intervals_ = 0;
    const std::shared_ptr<Stream> stream = Stream::Open(
        [&](grpc::ClientContext* context, Stream* reactor) {
          (candidate.stub->async()->*method_)(context, reactor);
        },
        {[this](Incoming& message) { HandleMessage(message); },
         [this](const absl::Status& /*status*/) { HandleClose(); }});
    stream_ = stream;
    while (!changed_.wait_for(lock, stop, kHeartbeatInterval, [this] { return closed_; }) &&
           !stop.stop_requested()) {
      if (++silent_intervals_ > kMaxSilentIntervals) {
        candidate.skip_until = Clock::now() + kHeartbeatInterval * kMaxSilentIntervals;
        break;
      }
      lock.unlock();
      if (!has_sent_.exchange(false)) stream->Send([](Outgoing& /*heartbeat*/) {});
      lock.lock();
    }
    lock.unlock();
    stream->Close();
    stream->WaitUntilClosed();
  }

  void HandleMessage(Incoming& message) {
    std::unique_lock lock(mutex_);
    silent_intervals_ = 0;
    const bool was_attached = std::exchange(attached_, true);
    lock.unlock();
    if (!was_attached) handlers_.on_attach();
    handlers_.on_message(message);
  }

  void HandleClose() {
    std::unique_lock lock(mutex_);
    const bool was_attached = std::exchange(attached_, false);
    closed_ = true;
    changed_.notify_all();
    lock.unlock();
    if (was_attached) handlers_.on_detach();
  }

  const AttachMethod method_;
  const Handlers handlers_;
  std::vector<Candidate> candidates_;
  std::atomic<bool> has_sent_ = false;

  // Guards the members below.
  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::shared_ptr<Stream> stream_;
  bool attached_ = false;
  bool closed_ = false;
  int silent_intervals_ = 0;

  std::jthread thread_;
};

}  // namespace keylease
