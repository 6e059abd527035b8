// Lets every coordinator of a shard measure its link to this node, as the leader does, and
// learns which of them are standbys.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "keylease/v1/heartbeat.pb.h"
#include "net/frames/channel.h"
#include "runtime/synchronization.h"

namespace keylease::net {

// The size of an echo request and of its response.
inline constexpr size_t kEchoBytes = size_t{64} << 10;
// The headers of the two requests to a coordinator. Each response has a v1::HeartbeatResponse as
// its header. A heartbeat's payload is a v1::Heartbeat, and an echo request's payload is returned.
inline constexpr char kHeartbeatHeader[] = "heartbeat";
inline constexpr char kEchoHeader[] = "echo";

// Not thread-safe.
class HeartbeatSender {
 public:
  struct Handlers {
    // May be null.
    std::function<v1::Heartbeat()> describe_node;
    // The index of the coordinator that has a responsive stream from this node. That shows that the
    // node is alive, so it gets fewer heartbeats.
    std::function<std::optional<size_t>()> get_attached_index;
    // A heartbeat has ended, which may change IsStandby.
    std::function<void()> on_result;
  };

  // No handler runs in the constructor.
  HeartbeatSender(Runtime& runtime, const std::vector<Endpoint>& coordinators, Handlers handlers);

  // A connection to this coordinator has succeeded. After a timeout, a node that is not attached
  // waits for that, because more handshakes would delay a new leader that is busy with them.
  void RecordConnection(size_t index);
  // The stream to this coordinator has ended. Sends the next heartbeats now.
  void RecordDetachment(size_t index);

  // Whether the coordinator has just said so. It is also assumed briefly after the construction and
  // after RecordDetachment, until a heartbeat ends.
  bool IsStandby(size_t index) const {
    return runtime_.GetTime() < targets_[index].standby_end_time;
  }
  // The largest number of workers that a coordinator reports, or 0.
  uint32_t GetWorkerCount() const;

 private:
  struct Target {
    Target(Runtime& runtime, const Endpoint& coordinator) : channel(runtime, coordinator) {}

    Channel channel;
    TimePoint standby_end_time;
    uint32_t worker_count = 0;
    bool has_timed_out = false;
    bool is_measuring = false;
    std::optional<v1::Heartbeat::Echo> unsent_echo;
  };

  Task<void> SendHeartbeats(Target& target, size_t index);
  Task<void> RunEcho(Target& target);

  Runtime& runtime_;
  const Handlers handlers_;
  std::deque<Target> targets_;
  Condition detached_{runtime_};
  TaskGroup tasks_;
};

}  // namespace keylease::net
