// An authenticated connection, and the frames on it.
//
// A frame is the call identifier (8 bytes), the sizes of the header and of the payload (4 bytes
// each), all little-endian, then the header and the payload.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "keylease/v1/hello.pb.h"
#include "net/frames/message.h"
#include "net/identity.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace keylease::net {

// A first frame with this identifier turns the connection into a MessageStream.
inline constexpr uint64_t kStreamCallId = UINT64_MAX;
// A frame with this identifier requests, or returns, a v1::NodeStatus.
inline constexpr uint64_t kStatusCallId = UINT64_MAX - 1;
// A server sends such a frame in each kProgressInterval in which a part of a request arrives. Its
// header is the request's call identifier in decimal.
inline constexpr uint64_t kProgressCallId = UINT64_MAX - 2;
inline constexpr std::chrono::seconds kProgressInterval{1};
// Of the first frame in each direction (hello.h).
inline constexpr uint64_t kHelloCallId = UINT64_MAX - 3;
// Of the only frame of a server that refuses a MessageStream. Its header is the reason.
inline constexpr uint64_t kRefusalCallId = UINT64_MAX - 4;

struct Connection {
  std::unique_ptr<Stream> stream;
  Identity peer;
  uint64_t peer_expiry_unix_ms = 0;
  std::vector<uint64_t> peer_revocation_ids;
  // Only at the server's end. See Runtime::GetInstanceId.
  uint64_t peer_instance_id = 0;
};

inline constexpr std::chrono::seconds kConnectTimeout{5};

// Fails with UNAVAILABLE after kConnectTimeout, or if the address reaches another node than
// `server` names. No frame is sent before that check. The first read fails if the server's release
// is incompatible.
Task<absl::StatusOr<Connection>> Connect(Runtime& runtime, Endpoint server);
// Returns the hello of the process that the address reaches now, even an incompatible one. Any role
// may call it. Has no timeout.
Task<absl::StatusOr<v1::Hello>> FetchHello(Runtime& runtime, Endpoint server);
// Completes the handshake of an accepted stream, within a few seconds. Returns CANCELLED after it
// has served FetchHello.
Task<absl::StatusOr<Connection>> AuthenticateClient(Runtime& runtime,
                                                    std::unique_ptr<Stream> stream);
// Returns UNAVAILABLE once the peer's certificate has expired. A new connection presents the
// renewed one.
Task<absl::Status> WaitForExpiry(Runtime& runtime, const Connection& connection);

struct TaggedMessage {
  uint64_t call_id = 0;
  Message message;
};

struct FrameSizes {
  uint64_t call_id;
  uint32_t header_size;
  uint32_t payload_size;
};

struct ProgressObserver {
  Runtime& runtime;
  // Called after each piece of a frame but the last. On a slow link, a piece has 16 KiB.
  std::function<void(uint64_t call_id)> handle_progress;
};

Task<absl::StatusOr<TaggedMessage>> ReadFrame(Stream& stream,
                                              const ProgressObserver* observer = nullptr);
// The two steps of ReadFrame.
Task<absl::StatusOr<FrameSizes>> ReadFrameSizes(Stream& stream);
Task<absl::StatusOr<TaggedMessage>> ReadFrameBody(Stream& stream, FrameSizes sizes,
                                                  const ProgressObserver* observer = nullptr);

// For a stream without a FrameWriter.
Task<absl::Status> WriteFrame(Stream& stream, uint64_t call_id, std::string header);

// Queues frames and writes them in order. Small frames that are queued during one iteration of the
// loop, or during a write, share one write, so batching needs no timer and delays nothing.
class FrameWriter {
 public:
  explicit FrameWriter(Executor& executor) : queued_(executor), written_(executor) {}

  // The caller bounds what is unsent.
  void Send(uint64_t call_id, Message message);
  // Removes the frame if it is still queued, and returns whether it was. Requires that the
  // identifiers of the queued frames ascend.
  bool Withdraw(uint64_t call_id);

  size_t GetUnsentBytes() const { return unsent_bytes_; }
  Task<void> WaitUntilUnsentAtMost(size_t byte_count);

  // Returns only with an error, after which the writer cannot be used again.
  Task<absl::Status> Run(Stream& stream);

 private:
  Task<absl::Status> WriteBatch(Stream& stream);

  std::deque<TaggedMessage> frames_;
  size_t unsent_bytes_ = 0;
  Condition queued_;
  Condition written_;
};

}  // namespace keylease::net
