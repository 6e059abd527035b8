// A TLS connection that carries frames in both directions.
//
// It exists because gRPC spends several times more CPU per payload byte (journal/data-path.md).
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>

#include "net/frames/message.h"
#include "net/frames/tls_session.h"

namespace keylease::net {

using Clock = std::chrono::steady_clock;
// Immutable bytes that several connections can send without a copy. May be null.
using SharedBytes = std::shared_ptr<const std::string>;

// On the wire: the call identifier (8 bytes), the sizes of the header and the payload (4 bytes
// each), all little-endian, then the header and the payload.
struct Frame {
  uint64_t call_id = 0;
  // A serialized protobuf message.
  std::string header;
  std::string payload;
};

// A payload that is produced in pieces while it is sent, so that it is never in memory as a whole.
struct StreamedPayload {
  size_t size = 0;
  // Fills `piece` with the bytes from `offset`.
  std::function<void(size_t offset, std::span<char> piece)> read_piece;
};

// One thread drives the connection with Handshake and then Run. The other methods are thread-safe.
class FrameConnection {
 public:
  using FrameHandler = std::function<void(Frame)>;

  FrameConnection();

  // Sends the frame unless the connection has ended. The caller bounds what is outstanding.
  void Send(uint64_t call_id, std::string_view header, SharedBytes payload);
  void SendStreamed(uint64_t call_id, std::string_view header, StreamedPayload payload);

  // Makes Handshake or Run fail at `deadline`, which should be at least 4 s away.
  void SetDeadline(Clock::time_point deadline) { deadline_ = deadline; }

  // Makes Handshake or Run fail.
  void Close();

  absl::Status Handshake(TlsSession& session);

  // Calls `handle_frame` for each received frame, and returns the error that ended the connection.
  // Reading pauses while more than `max_unsent_bytes` wait to be sent.
  absl::Status Run(TlsSession& session, size_t max_unsent_bytes, const FrameHandler& handle_frame);

 private:
  // Small frames are appended to one `prefix`, so that they share TLS records.
  struct OutputBlock {
    size_t GetPayloadSize() const { return payload ? payload->size() : streamed_payload.size; }

    std::string prefix;
    // At most one of these is set.
    SharedBytes payload;
    StreamedPayload streamed_payload;
  };
  struct FrameSizes {
    uint64_t call_id;
    uint32_t header_size;
    uint32_t payload_size;
  };

  // `block` holds the payload and no prefix.
  void QueueFrame(uint64_t call_id, std::string_view header, OutputBlock block);
  // Writes on the calling thread if the connection's thread is idle, which saves waking it. Returns
  // whether everything was written.
  bool TryWriteDirectly();
  // Returns whether there were any. Requires `mutex_`.
  bool TakeQueuedBlocks();
  // Waits for the socket, a Send or the deadline, and receives ciphertext if `may_read`.
  absl::Status WaitForEvent(TlsSession& session, bool may_read, bool may_block);
  absl::Status WriteOutput(TlsSession& session);
  // Returns at most `capacity` bytes to encrypt, from `output_offset_` of `block`.
  std::string_view GetNextOutput(const OutputBlock& block, size_t capacity);
  // Returns whether a frame is complete in `input_`.
  absl::StatusOr<bool> ReadFrame(TlsSession& session);

  const FileDescriptor wake_event_;
  std::atomic<Clock::time_point> deadline_ = Clock::time_point::max();
  std::atomic<size_t> unsent_bytes_ = 0;

  // Guards the next three members.
  std::mutex mutex_;
  std::deque<OutputBlock> queued_blocks_;
  bool is_closed_ = false;
  // Whether the connection's thread needs `wake_event_` to notice a Send.
  bool is_waiting_ = false;

  // Guards the members below. The connection's thread holds it except while it waits, and takes it
  // before `mutex_`.
  std::mutex session_mutex_;
  // Set during Run.
  TlsSession* running_session_ = nullptr;
  Clock::time_point next_direct_write_time_;
  std::deque<OutputBlock> output_blocks_;
  size_t output_offset_ = 0;
  std::string streamed_piece_;
  FrameSizes input_sizes_{};
  size_t input_offset_ = 0;
  Frame input_;
};

}  // namespace keylease::net
