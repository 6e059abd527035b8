// What travels between nodes: a small protobuf header, and a payload that is never parsed or copied
// on the way. gRPC would spend several times more CPU time per payload byte.
#pragma once

#include <functional>
#include <string>

#include "runtime/buffer.h"
#include "runtime/task.h"

namespace keylease::net {

inline constexpr size_t kMaxHeaderSize = size_t{64} << 20;
inline constexpr size_t kMaxPayloadSize = size_t{512} << 20;

// A payload that is produced in pieces while it is sent, so that it is never in memory as a whole.
struct PayloadSource {
  size_t size = 0;
  // Returns 1 to `max_size` bytes from `offset`. An error closes the connection, because the
  // frame's size has been sent. The function owns what it reads from.
  std::function<Task<absl::StatusOr<Buffer>>(size_t offset, size_t max_size)> read_piece;
};

struct Message {
  size_t GetPayloadSize() const { return payload.GetSize() + streamed_payload.size; }

  // A serialized protobuf message.
  std::string header;
  Buffer payload;
  // Sent after `payload`. The receiver gets both as its `payload`.
  PayloadSource streamed_payload;
};

}  // namespace keylease::net
