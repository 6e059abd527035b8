// What store nodes and their clients share of store.proto.
#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <string_view>

#include "keylease/v1/store.pb.h"
#include "store/client/object_store.h"

namespace keylease::store {

inline constexpr size_t kReplicaCount = 3;
inline constexpr size_t kQuorumSize = 2;
// Of one write request.
inline constexpr size_t kMaxChangeCount = 1024;
// The most content of a ReadBatchRequest, which has at most kMaxChangeCount objects.
inline constexpr uint64_t kMaxBatchReadBytes = uint64_t{4} << 20;
// How long a replica may hold a deferrable change.
inline constexpr std::chrono::milliseconds kMaxDeferral{50};

absl::Status ValidateObjectName(std::string_view name);
absl::Status ValidateObjectSize(std::string_view name, size_t size);
absl::Status ValidateListLimit(size_t limit);
absl::Status ValidateRange(std::string_view begin, std::string_view end);
// Checks that [offset, offset + length) lies inside an object of `size` bytes.
absl::Status ValidateByteRange(std::string_view name, uint64_t size, uint64_t offset,
                               uint64_t length);

// Selects the replica that clients read first for the start of an object.
inline size_t HashName(std::string_view name) { return std::hash<std::string_view>()(name); }

v1::ObjectReference MakeReference(uint32_t group, const v1::StoredObject& object);
v1::NameRange MakeRange(std::string begin, std::string end);
// Returns the range that holds only `name`.
v1::NameRange MakeRange(std::string_view name);

// Returns the range with a checksum of its bounds. One replica's tombstone deletes the names on
// all, so whoever applies or passes on a tombstone verifies it first.
v1::NameRange MakeTombstone(std::string begin, std::string end);
// Fails with DATA_LOSS if `tombstone` has another checksum than its bounds.
absl::Status VerifyTombstone(const v1::NameRange& tombstone);

// Whether [begin, end) has exactly one tenant's objects, or its inputs.
bool IsTenantRange(std::string_view begin, std::string_view end);
// Whether a sealed group takes `request`, which it does only for the deletion of tenants.
bool IsAllowedAfterSeal(const v1::WriteRequest& request);

// Returns `code` with the message "object NAME `predicate`".
absl::Status MakeObjectError(ErrorCode code, std::string_view name, std::string_view predicate);
absl::Status MakeDeletedError(std::string_view name);
absl::Status MakeNotFoundError(std::string_view name);

}  // namespace keylease::store
