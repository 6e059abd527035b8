// The client end of requests and responses to one server.
#pragma once

#include <array>
#include <memory>

#include "net/frames/message.h"
#include "net/identity.h"
#include "runtime/backoff.h"

namespace keylease::net {

struct CallOptions {
  // The expected size of the response's payload.
  size_t response_size = 0;
  // How long the server may hold the call on purpose. It does not count toward the call's age.
  Duration allowed_delay{};
};

// Connections are made at first use, and more of them while the first ones are busy. Large
// transfers have their own, so that small calls do not wait behind them. After a timeout, none is
// made for a time that doubles up to 4 s, until the server responds. Not thread-safe.
class Channel {
 public:
  // Of the calls that were sent and have no response yet, cancelled ones included.
  struct Backlog {
    // The payload bytes of the requests and of their expected responses.
    size_t byte_count = 0;
    Duration oldest_call_age{};
    // When a call that was older than a second last made progress: a part of its request reached
    // the server, or a part of its response arrived.
    TimePoint progress_time = TimePoint::min();
  };

  static constexpr std::chrono::seconds kCallTimeout{5};
  static constexpr Backoff::Options kTimeoutBackoff{std::chrono::milliseconds(250),
                                                    std::chrono::seconds(4)};

  Channel(Runtime& runtime, Endpoint server);
  // The calls that have started fail with UNAVAILABLE.
  ~Channel();

  // Every error is UNAVAILABLE, and the server may or may not have handled the request. A call
  // without a response for 5 s, plus 1 s per 4 MiB of backlog, fails with its connection. On a
  // slow link it continues until 5 s pass without progress, or all calls of the connection are
  // cancelled. Cancellation withdraws a request that has not been written yet.
  Task<absl::StatusOr<Message>> Call(Message request, CallOptions options = {});

  Backlog GetBacklog() const;
  const Endpoint& GetServer() const { return server_; }

 private:
  class Session;
  static constexpr size_t kSessionsPerSizeClass = 4;

  std::shared_ptr<Session>& ChooseSession(size_t byte_count);
  void RecordTimeout(absl::Status error, TimePoint session_start_time);
  void RecordResponse();

  Runtime& runtime_;
  const Endpoint server_;
  Backoff timeout_backoff_;
  // Until then, a call that needs a new connection fails with `timeout_error_`.
  TimePoint next_connection_time_ = TimePoint::min();
  absl::Status timeout_error_;
  // Those for small calls, then those for large ones. Each may be null or have ended.
  std::array<std::shared_ptr<Session>, 2 * kSessionsPerSizeClass> sessions_;
};

}  // namespace keylease::net
