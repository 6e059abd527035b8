// What store nodes and their clients share of store.proto.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "keylease/v1/store.pb.h"
#include "net/frames/frame_channel.h"
#include "store/client/store_client.h"

namespace keylease::store {

using net::Clock;
using net::SharedBytes;
using net::StreamedPayload;

inline constexpr size_t kReplicaCount = 3;
inline constexpr size_t kQuorumSize = 2;
// How long a replica may hold a deferrable change.
inline constexpr std::chrono::milliseconds kMaxDeferral{50};

// The outcome of one request to one replica.
struct Reply {
  // The transport's failure or `response.error`.
  absl::Status status;
  // Empty after a failure of the transport.
  v1::StoreResponse response;
  std::string payload;
};

// Calls `done` on a connection's thread, unless it returns an error.
absl::Status SendRequest(net::FrameChannel& channel, const v1::StoreRequest& request,
                         SharedBytes payload, std::function<void(Reply)> done);

absl::Status ValidateObjectName(std::string_view name);
absl::Status ValidateObjectSize(std::string_view name, size_t size);
absl::Status ValidateListLimit(size_t limit);
absl::Status ValidateRange(const v1::NameRange& range);
// Checks that [offset, offset + length) lies inside an object of `size` bytes.
absl::Status ValidateByteRange(std::string_view name, uint64_t size, uint64_t offset,
                               uint64_t length);

// Selects the replica that clients ask first for the start of an object.
inline size_t HashName(std::string_view name) { return std::hash<std::string_view>()(name); }

// Requires [offset, offset + length) to lie inside `bytes`.
StreamedPayload StreamBytes(SharedBytes bytes, uint64_t offset, uint64_t length);

v1::ObjectReference MakeReference(uint32_t group, const v1::StoredObject& object);
v1::NameRange MakeRange(std::string begin, std::string end);
// Returns the range that holds only `name`.
v1::NameRange MakeRange(std::string_view name);

// Returns `code` with the message "object NAME `predicate`".
absl::Status MakeObjectError(ErrorCode code, std::string_view name, std::string_view predicate);
absl::Status MakeDeletedError(std::string_view name);
absl::Status MakeNotFoundError(std::string_view name);

}  // namespace keylease::store
