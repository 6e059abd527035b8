// One-way protobuf messages in both directions of a long-lived connection, with heartbeats.
#pragma once

#include <google/protobuf/message.h>

#include <functional>

#include "net/frames/connection.h"
#include "runtime/failure_detector.h"

namespace keylease::net {

// Each end sends something in every interval, and closes the stream after kMaxMissedHeartbeatCount
// intervals in which nothing arrived.
inline constexpr std::chrono::milliseconds kHeartbeatInterval{400};
inline constexpr int kMaxMissedHeartbeatCount = 25;

// Makes the client's MessageStream::Run return FAILED_PRECONDITION with `reason`. `connection`
// comes from Server::Options::handle_stream.
Task<void> RefuseStream(Runtime& runtime, Connection connection, std::string reason);

// The part of MessageStream that does not depend on the message types.
class MessageStreamBase {
 public:
  const Identity& GetPeer() const { return connection_.peer; }
  // Only at the server's end.
  uint64_t GetPeerInstanceId() const { return connection_.peer_instance_id; }
  // For an owner that suspects its peer earlier than the stream does.
  int GetMissedHeartbeatCount() const { return detector_.GetMissedIntervalCount(); }
  bool HasUnsentOutput() const { return has_output_ || writer_.GetUnsentBytes() > 0; }

  // Between these two, Run only watches for the end of the connection, and the server does not know
  // that it is for a stream. Only at the client's end. DeferStart must precede Run.
  void DeferStart() { is_deferred_ = true; }
  void Start();
  bool IsDeferred() const { return is_deferred_; }

  // Makes Run return `reason`, which is not OK. No further message is handled, and unsent ones are
  // lost. A handler may call it.
  void Close(absl::Status reason);

 protected:
  using Proto = google::protobuf::Message;

  MessageStreamBase(Runtime& runtime, Connection connection);

  void ScheduleOutput();
  Task<absl::Status> Exchange(Proto& inbox, Proto& outbox, std::function<void()> handle_inbox);

 private:
  Task<absl::Status> ReadMessages(Proto& inbox, std::function<void()> handle_inbox);
  Task<absl::Status> SerializeMessages(Proto& outbox);
  Task<absl::Status> ExchangeHeartbeats();
  Task<absl::Status> WaitForClose();

  Runtime& runtime_;
  const Connection connection_;
  FrameWriter writer_{runtime_};
  FailureDetector detector_{runtime_, kHeartbeatInterval};
  bool is_deferred_ = false;
  bool has_output_ = false;
  // Whether a message was sent in the current interval.
  bool has_sent_ = false;
  absl::Status close_reason_;
  Condition output_scheduled_{runtime_};
  Condition closed_{runtime_};
  Condition started_{runtime_};
};

// What is added to the outbox in one iteration of the loop, or during a write, travels as one
// message. A message above the size limit travels as several, whose merge is the original. An empty
// message is not delivered. Not thread-safe.
template <typename Incoming, typename Outgoing>
class MessageStream final : public MessageStreamBase {
 public:
  // `connection` comes from Connect or from Server::Options::handle_stream.
  MessageStream(Runtime& runtime, Connection connection)
      : MessageStreamBase(runtime, std::move(connection)) {}

  // Returns the next message to be sent. Do not keep the reference across a co_await.
  Outgoing& GetOutbox() {
    ScheduleOutput();
    return outbox_;
  }

  // Calls `handle_message`, which may move from its argument, for each received message. Returns
  // the error that ended the stream. Call it once.
  Task<absl::Status> Run(std::function<void(Incoming&)> handle_message) {
    return Exchange(inbox_, outbox_,
                    [this, handle = std::move(handle_message)] { handle(inbox_); });
  }

 private:
  Incoming inbox_;
  Outgoing outbox_;
};

}  // namespace keylease::net
