// ObjectStore for threads other than an event loop: with callbacks, or blocking.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "store/client/object_store.h"

namespace keylease::store {

// A client of all store groups of a cluster. Thread-safe. The factory is in quorum_client.h.
//
// Each asynchronous method calls `done` exactly once, within a bounded time: on an internal
// thread, or on the calling thread before it returns. `done` must not block, call a blocking
// method or destroy the client. The destructor fails the pending operations with CANCELLED and
// waits for their callbacks. Transient failures are retried until the timeout.
//
// Every method may fail with UNAVAILABLE (no quorum in time, or a group that SetGroups has not
// named yet; a write may still take effect) and INVALID_ARGUMENT.
class StoreClient {
 public:
  template <typename Result>
  using Callback = std::function<void(absl::StatusOr<Result>)>;
  using StatusCallback = std::function<void(absl::Status)>;

  virtual ~StoreClient() = default;

  // Adds or updates `groups`. No connection is made until a group is used.
  virtual void SetGroups(const std::vector<v1::StoreGroup>& groups) = 0;

  // Returns the indexes of the known groups in ascending order.
  virtual std::vector<uint32_t> GetGroupIndexes() const = 0;

  // Succeeds once 2 of 3 replicas have synchronized `content` to disk. Repeating it with equal
  // content succeeds. Fails with ALREADY_EXISTS if the name has other content, DELETED if the name
  // has a tombstone, DISK_FULL, and LIMIT_EXCEEDED above kMaxObjectSize. The digest is computed on
  // the calling thread. Returns the reference that `done` gets if the write succeeds.
  virtual v1::ObjectReference PutAsync(uint32_t group, std::string name, std::string content,
                                       Callback<v1::ObjectReference> done) = 0;

  virtual void PutInAnyGroupAsync(std::string name, std::string content,
                                  Callback<v1::ObjectReference> done);

  // Returns the content from one replica, verified against `reference.digest`.
  // Fails with DELETED, with NOT_FOUND, or with DATA_LOSS if
  // no replica has content with that digest. A replica that missed a deletion may still return the
  // content.
  virtual void GetAsync(const v1::ObjectReference& reference, Callback<std::string> done) = 0;

  // Repeats GetAsync for up to 2 s while it fails with NOT_FOUND.
  virtual void AwaitAsync(const v1::ObjectReference& reference, Callback<std::string> done) = 0;

  // Like GetAsync for bytes [offset, offset + length), which only `verify` checks. If it returns
  // false, that replica is told to scrub the object and another replica is read. Concurrent calls
  // use several replicas and connections; ranges of 1 to 8 MiB are the most efficient.
  virtual void GetRangeAsync(const v1::ObjectReference& reference, uint64_t offset, uint64_t length,
                             RangeVerifier verify, Callback<std::string> done) = 0;

  // Reads a quorum, so it observes every Put and deletion that has succeeded. Fails with DELETED,
  // or with NOT_FOUND if two caught-up replicas have neither the object nor a tombstone.
  virtual void StatAsync(uint32_t group, std::string name, Callback<v1::ObjectReference> done) = 0;

  // StatAsync and the verified content.
  virtual void GetByNameAsync(uint32_t group, std::string name, Callback<Object> done) = 0;

  // Returns the undeleted objects of a quorum in name order. Fewer than `request.limit` objects
  // means that there are no more.
  virtual void ListAsync(uint32_t group, ListRequest request,
                         Callback<std::vector<Object>> done) = 0;

  // Lists the first names of [begin, end) as ListAsync does, without content. The result ends
  // early where a replica has more than `limit` objects or a few thousand tombstones.
  virtual void ScanAsync(uint32_t group, std::string begin, std::string end, size_t limit,
                         Callback<ScanResult> done) = 0;

  // Permanently deletes the names in [begin, end) and refuses later writes to them. Idempotent.
  // Adjacent and overlapping ranges are coalesced, and replace the tombstones inside them.
  virtual void DeleteRangeAsync(uint32_t group, std::string begin, std::string end,
                                StatusCallback done) = 0;

  // Permanently deletes `name`, whether or not it was written. Idempotent.
  void DeleteAsync(uint32_t group, std::string name, StatusCallback done);

  // Returns a known group by rendezvous hashing of `name`, or 0 if none is known. The result for a
  // name can change when a group is added, so record it.
  uint32_t ChooseGroup(std::string_view name) const;

  // Blocking forms of the methods above.
  absl::StatusOr<v1::ObjectReference> Put(uint32_t group, std::string name, std::string content);
  absl::StatusOr<std::string> Get(const v1::ObjectReference& reference);
  absl::StatusOr<std::string> GetRange(const v1::ObjectReference& reference, uint64_t offset,
                                       uint64_t length, RangeVerifier verify);
  absl::StatusOr<v1::ObjectReference> Stat(uint32_t group, std::string name);
  absl::StatusOr<Object> GetByName(uint32_t group, std::string name);
  absl::StatusOr<std::vector<Object>> List(uint32_t group, ListRequest request);
  absl::Status DeleteRange(uint32_t group, std::string begin, std::string end);
  absl::Status Delete(uint32_t group, std::string name);
};

}  // namespace keylease::store
