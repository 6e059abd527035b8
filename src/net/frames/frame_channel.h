// The client end of request and response frames to one server.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "net/frames/frame_connection.h"
#include "net/identity.h"
#include "runtime/thread_set.h"

namespace keylease::net {

// Connections are made at first use, and more of them while the first ones are busy. Large
// transfers have their own, so that small calls do not wait behind them. Thread-safe.
class FrameChannel {
 public:
  // Receives the response or UNAVAILABLE on a connection's thread, and must not block.
  using ResponseHandler = std::function<void(absl::StatusOr<Frame>)>;

  struct Backlog {
    // The payload bytes of the unanswered requests and their expected responses.
    size_t byte_count = 0;
    Clock::duration oldest_call_age{};
  };

  // Every connection but the first for small calls is closed after `idle_timeout` without a call.
  FrameChannel(std::shared_ptr<TlsCredentials> credentials, Endpoint server,
               Clock::duration idle_timeout = std::chrono::seconds(30));
  // Accepts every node of `server_role`.
  FrameChannel(std::shared_ptr<TlsCredentials> credentials, std::string address, Role server_role)
      : FrameChannel(std::move(credentials), {std::move(address), server_role, ""}) {}
  // Fails the unanswered calls and waits for their handlers.
  ~FrameChannel() { Close(); }

  // Makes the unanswered and all later calls fail.
  void Close();

  // `response_size` is the expected payload size. A call that is unanswered for 5 s, plus 1 s per
  // 4 MiB outstanding, fails its connection. An error means that `handler` will not be called.
  // The server may hold the call for `allowed_delay`, which does not count toward its age.
  absl::Status Call(std::string_view header, SharedBytes payload, size_t response_size,
                    ResponseHandler handler, Clock::duration allowed_delay = {});

  Backlog GetBacklog() const;
  const std::string& GetAddress() const { return server_.address; }

 private:
  static constexpr size_t kLanesPerClass = 4;

  struct PendingCall {
    ResponseHandler handler;
    size_t byte_count;
    Clock::time_point start_time;
    Clock::time_point deadline;
  };
  // One connection and its unanswered calls by identifier.
  struct Lane {
    std::shared_ptr<FrameConnection> connection;
    std::map<uint64_t, PendingCall> calls;
    size_t byte_count = 0;
  };

  // Requires `mutex_`.
  Lane& ChooseLane(size_t byte_count);
  absl::Status RunConnection(Lane& lane, FrameConnection& connection);
  void CompleteCall(Lane& lane, Frame response);
  void FailLane(Lane& lane, const absl::Status& status);

  const std::shared_ptr<TlsCredentials> credentials_;
  const Endpoint server_;
  const Clock::duration idle_timeout_;

  // Guards the members below.
  mutable std::mutex mutex_;
  std::array<Lane, 2 * kLanesPerClass> lanes_;
  uint64_t next_call_id_ = 0;
  // No new connection is made before `reconnect_time_`, because of `last_failure_`.
  Clock::time_point reconnect_time_;
  absl::Status last_failure_;
  bool is_stopped_ = false;

  ThreadSet threads_;
};

}  // namespace keylease::net
