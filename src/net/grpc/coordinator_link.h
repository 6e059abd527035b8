// Keeps a gateway or worker attached to the active coordinator of its cell.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "keylease/v1/coordinator.grpc.pb.h"
#include "net/grpc/message_stream.h"
#include "net/grpc/rpc.h"
#include "runtime/interruptible_sleep.h"

namespace keylease {

// Each end of an attach stream sends something in every interval, and closes the stream after
// kMaxSilentIntervals without a message. Counting intervals instead of elapsed time keeps a process
// that was itself paused from closing healthy streams.
inline constexpr std::chrono::milliseconds kHeartbeatInterval{400};
inline constexpr int kMaxSilentIntervals = 25;

// Tries the coordinators in turn until one answers, and starts again when the stream ends. It
// leaves a silent coordinator as soon as another one answers, but not before: detaching cancels
// work, which an overloaded coordinator would have to place again.
//
// Thread-safe. Handlers never run concurrently with each other and must not block.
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
  CoordinatorLink(const TlsContext& tls, const std::vector<Endpoint>& coordinators,
                  AttachMethod method, Handlers handlers)
      : method_(method), handlers_(std::move(handlers)) {
    for (const Endpoint& coordinator : coordinators) {
      stubs_.push_back(v1::Coordinator::NewStub(tls.CreateChannel(coordinator)));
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
  // After this many silent intervals, the other coordinators are asked in each interval.
  static constexpr int kSuspectIntervals = 3;

  std::shared_ptr<Stream> GetAttachedStream() const {
    const std::lock_guard lock(mutex_);
    return attached_ ? stream_ : nullptr;
  }

  void Run(const std::stop_token& stop) {
    size_t index = 0;
    while (!stubs_.empty() && !stop.stop_requested()) {
      if (const std::optional<size_t> leader_index = RunStream(index, stop)) {
        index = *leader_index;
        continue;
      }
      index = (index + 1) % stubs_.size();
      if (index == 0) SleepUnlessStopped(std::chrono::milliseconds(100), stop);
    }
  }

  std::shared_ptr<Stream> OpenStream(size_t index, typename Stream::Handlers handlers) const {
    return Stream::Open(
        [&](grpc::ClientContext* context, Stream* reactor) {
          (stubs_[index]->async()->*method_)(context, reactor);
        },
        std::move(handlers));
  }

  // Returns when the stream has ended, with the coordinator that leads instead, if one is known.
  std::optional<size_t> RunStream(size_t index, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    closed_ = false;
    silent_intervals_ = 0;
    const std::shared_ptr<Stream> stream = stream_ =
        OpenStream(index, {[this](Incoming& message) { HandleMessage(message); },
                           [this](const absl::Status& /*status*/) { HandleClose(); }});
    std::optional<size_t> leader_index;
    while (!leader_index &&
           !changed_.wait_for(lock, stop, kHeartbeatInterval, [this] { return closed_; }) &&
           !stop.stop_requested() && ++silent_intervals_ <= kMaxSilentIntervals) {
      const bool is_suspect = silent_intervals_ > kSuspectIntervals;
      lock.unlock();
      if (!has_sent_.exchange(false)) stream->Send([](Outgoing& /*heartbeat*/) {});
      if (is_suspect) leader_index = FindOtherLeader(index);
      lock.lock();
    }
    lock.unlock();
    stream->Close();
    stream->WaitUntilClosed();
    return leader_index;
  }

  // Only a leader sends a message on a new stream.
  std::optional<size_t> FindOtherLeader(size_t silent_index) const {
    for (size_t index = 0; index < stubs_.size(); ++index) {
      if (index == silent_index) continue;
      std::promise<bool> answer;
      // Handlers do not run concurrently.
      bool has_answer = false;
      const auto set_answer = [&](bool is_leader) {
        if (!std::exchange(has_answer, true)) answer.set_value(is_leader);
      };
      std::future<bool> is_leader = answer.get_future();
      const std::shared_ptr<Stream> probe =
          OpenStream(index, {[&](Incoming& /*message*/) { set_answer(true); },
                             [&](const absl::Status& /*status*/) { set_answer(false); }});
      is_leader.wait_for(2 * kHeartbeatInterval);
      probe->Close();
      probe->WaitUntilClosed();
      if (is_leader.get()) return index;
    }
    return std::nullopt;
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
  std::vector<std::unique_ptr<v1::Coordinator::StubInterface>> stubs_;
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
