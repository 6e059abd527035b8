// Quorum access to the immutable objects of the store groups.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "keylease/v1/common.pb.h"
#include "runtime/buffer.h"
#include "runtime/runtime.h"

namespace keylease::store {

// A name is non-empty UTF-8 text of at most kMaxNameSize bytes. Names are ordered bytewise.
inline constexpr size_t kMaxNameSize = 1024;
inline constexpr size_t kMaxObjectSize = size_t{512} << 20;
inline constexpr size_t kMaxListLimit = 1000;
// List returns the content of objects of at most this size.
inline constexpr size_t kMaxListedContentSize = size_t{16} << 10;

struct Object {
  v1::ObjectReference reference;
  std::string content;
};

struct ListRequest {
  std::string prefix;
  // Only names greater than this are listed.
  std::string start_after;
  // From 1 to kMaxListLimit.
  size_t limit = kMaxListLimit;
  bool include_content = false;
  // Lists only objects that are as durable as acknowledged ones. Otherwise the listing may have an
  // object that only one replica has, and that a later listing lacks.
  bool requires_two_copies = false;
};

struct ScanResult {
  // The undeleted objects below `end`.
  std::vector<Object> objects;
  std::string end;
  // The deleted ranges [first, second) that overlap the scanned names.
  std::set<std::pair<std::string, std::string>> tombstones;
  // Only for GetRangeDigest.
  std::string range_digest;
  // Only for ScanDecidedNames: the names below `end` of which the replicas have different versions
  // and no majority, each with the error that a read of it gives.
  std::map<std::string, absl::Status> undecided_names;
};

// The names [first, second).
using NameRange = std::pair<std::string, std::string>;

// Returns whether the bytes of a range are correct. It may be called once per replica, one call at
// a time. It may run on a pool, even after a cancellation, so it must own what it uses.
using RangeVerifier = std::function<bool(std::string_view bytes)>;

// A client of all store groups of a cluster. The factory is in quorum_store.h. It must outlive its
// tasks, and is not thread-safe.
//
// Transient failures are retried until a timeout. Every task may fail with UNAVAILABLE (no quorum
// in time, or a group that SetGroups has not named yet), PERMISSION_DENIED (for this role) and
// INVALID_ARGUMENT. A write or a deletion that failed or was cancelled may still take effect. An
// operation on an undecided name fails with UNAVAILABLE, or with DATA_LOSS if only a deletion can
// end that state (abstention.h).
class ObjectStore {
 public:
  // What the latest responses of a group imply.
  struct GroupHealth {
    bool has_quorum = true;
    std::optional<uint64_t> writable_bytes;
    // Two replicas are down or have hung disks, so `writable_bytes` does not show a full group.
    bool is_stalled = false;
  };

  virtual ~ObjectStore() = default;

  Runtime& GetRuntime() const { return runtime_; }

  // Adds or updates `groups`, which must be committed ones. A group is never removed and its epoch
  // never falls, so an outdated list has no effect. No connection is made until a group is used.
  virtual void SetGroups(const std::vector<v1::StoreGroup>& groups) = 0;
  // In ascending order. It omits the groups that have a successor (succession.h). Their indexes
  // remain valid in every operation, and the successor's scans include their names.
  virtual std::vector<uint32_t> GetGroupIndexes() const = 0;
  // Returns the one of GetGroupIndexes that takes the writes to `group`.
  uint32_t ResolveGroup(uint32_t group) const { return GetRoute(group).target; }
  // Succeeds once a quorum of the group's stores refuses writes because it has a successor.
  virtual Task<absl::Status> WaitUntilSealed(uint32_t /*group*/) { co_return absl::OkStatus(); }
  // Returns a group by rendezvous hashing of `name`, passing over those that are full or have no
  // quorum, or 0 if none is known. The result for a name can change, so record it.
  uint32_t ChooseGroup(std::string_view name);
  // Returns how many bytes of inputs, keys and results the groups can still take, by their latest
  // responses, or nothing if no group responds. A stalled group counts as zero.
  std::optional<uint64_t> GetWritableBytes();
  // Whether GetWritableBytes omits a group whose space may return without a deletion.
  bool HasStalledGroup();
  // `group` must be one of GetGroupIndexes.
  virtual GroupHealth GetGroupHealth(uint32_t group) = 0;

  // Succeeds once 2 of 3 replicas have synchronized `content` to disk. Repeating it with equal
  // content succeeds. Fails with ALREADY_EXISTS if the name has other content, DELETED if the name
  // has a tombstone, DISK_FULL, and LIMIT_EXCEEDED above kMaxObjectSize. A caller that has the
  // SHA-256 of `content` passes it as `digest`.
  Task<absl::StatusOr<v1::ObjectReference>> Put(uint32_t group, std::string name, Buffer content,
                                                std::string digest = {});
  // Put for an input, a key or a result. It tries the groups in the order of ChooseGroup, and fails
  // with DISK_FULL only if all are full. Inputs and results also pass over a congested or slow
  // group. One that leaves a slow group during its write gets a longer name (redirected_name.h).
  Task<absl::StatusOr<v1::ObjectReference>> PutInAnyGroup(std::string name, Buffer content,
                                                          std::string digest = {});

  // Returns the content from one replica, verified against `reference.digest`. Fails with DELETED,
  // with NOT_FOUND, or with DATA_LOSS if no replica has content with that digest. A replica that
  // missed a deletion may still return the content.
  Task<absl::StatusOr<Buffer>> Get(v1::ObjectReference reference);
  // Like Get for bytes [offset, offset + length), which only `verify` checks. If it returns false,
  // that replica is told to scrub the object and another replica is read. Concurrent calls use
  // several replicas and connections; ranges of 1 to 8 MiB are the most efficient.
  Task<absl::StatusOr<Buffer>> GetRange(v1::ObjectReference reference, uint64_t offset,
                                        uint64_t length, RangeVerifier verify);

  // Reads a quorum, so it observes every Put and deletion that has succeeded. Fails with DELETED,
  // or with NOT_FOUND if two caught-up replicas have neither the object nor a tombstone.
  Task<absl::StatusOr<v1::ObjectReference>> Stat(uint32_t group, std::string name);
  // Like Stat, but succeeds only if two replicas have the content. A full one has only the name.
  Task<absl::StatusOr<v1::ObjectReference>> StatReplicated(uint32_t group, std::string name);
  // Stat and the verified content.
  Task<absl::StatusOr<Object>> GetByName(uint32_t group, std::string name);
  // Returns the undeleted objects of a quorum in name order. Fewer than `request.limit` objects
  // means that there are no more.
  Task<absl::StatusOr<std::vector<Object>>> List(uint32_t group, ListRequest request);
  // Lists the first names of [begin, end) as List does. The result ends early
  // where a replica has more than `limit` objects or a few thousand tombstones.
  Task<absl::StatusOr<ScanResult>> Scan(uint32_t group, std::string begin, std::string end,
                                        size_t limit, bool include_content = false,
                                        bool requires_two_copies = false);
  // Scan with the greatest limit, which reports undecided names instead of failing at them.
  Task<absl::StatusOr<ScanResult>> ScanDecidedNames(uint32_t group, std::string begin,
                                                    std::string end, bool include_content);
  // Returns ComputeRangeDigest of [begin, end) if two replicas agree on it, and otherwise, or for
  // more than about 100,000 objects, the empty string.
  Task<absl::StatusOr<std::string>> GetRangeDigest(uint32_t group, std::string begin,
                                                   std::string end);

  // Permanently deletes the names in [begin, end) and refuses later writes to them. Idempotent.
  // Adjacent and overlapping ranges are coalesced, and replace the tombstones inside them.
  Task<absl::Status> DeleteRange(uint32_t group, std::string begin, std::string end);
  // DeleteRange for each of `ranges`, in few requests. Returns their outcomes in the same order.
  Task<std::vector<absl::Status>> DeleteRanges(uint32_t group, std::vector<NameRange> ranges);
  // Permanently deletes `name`, whether or not it was written. Idempotent.
  Task<absl::Status> Delete(uint32_t group, std::string name);

 protected:
  struct ScanOptions {
    std::string begin;
    std::string end;
    size_t limit = 1;
    bool include_content = false;
    // An object that only one of two reachable replicas has is first copied to the other, so that
    // every later read sees it too.
    bool requires_two_copies = false;
    // A replica that has a name without its content counts as lacking the object.
    bool omit_missing_content = false;
    bool is_digest_only = false;
    // As ListRequest::requires_two_copies.
    bool requires_acknowledgment = false;
    bool reports_undecided_names = false;
  };

  // Where the names of a group are.
  struct Route {
    bool operator==(const Route&) const = default;

    uint32_t target = 0;
    // The groups that are being merged into `target`.
    std::vector<uint32_t> sources;
  };

  explicit ObjectStore(Runtime& runtime) : runtime_(runtime) {}

  virtual Route GetRoute(uint32_t group) const { return {group}; }
  // The public methods validate their arguments and call these, for the groups of the route.
  virtual Task<absl::Status> WriteObject(v1::ObjectReference reference, Buffer content) = 0;
  virtual Task<absl::StatusOr<Buffer>> ReadBytes(v1::ObjectReference reference, uint64_t offset,
                                                 uint64_t length, RangeVerifier verify) = 0;
  virtual Task<absl::StatusOr<ScanResult>> ScanNames(uint32_t group, ScanOptions options) = 0;
  virtual Task<absl::Status> DeleteNames(uint32_t group, std::string begin, std::string end) = 0;
  // For at most kMaxChangeCount ranges. By default, it calls DeleteNames for each.
  virtual Task<std::vector<absl::Status>> DeleteNameRanges(uint32_t group,
                                                           std::vector<NameRange> ranges);

 private:
  // These follow the route, and start again if a response has changed it.
  Task<absl::Status> RouteWrite(v1::ObjectReference reference, Buffer content);
  Task<absl::StatusOr<Buffer>> RouteRead(v1::ObjectReference reference, uint64_t offset,
                                         uint64_t length, RangeVerifier verify);
  Task<absl::StatusOr<ScanResult>> RouteScan(uint32_t group, ScanOptions options);
  Task<absl::Status> RouteDeletion(uint32_t group, std::string begin, std::string end);
  // `ranges` must not be empty.
  Task<std::vector<absl::Status>> RouteDeletions(uint32_t group, std::vector<NameRange> ranges);
  Task<absl::Status> WaitUntilSourcesSealed(Route route);
  // Has no effect for a range that is not a whole tenant's.
  Task<absl::Status> DeleteTenantFromSources(Route route, NameRange range);
  // Writes the object, which a source of its route has, to the target.
  Task<absl::Status> CopyToTarget(v1::ObjectReference reference);
  // Also fails as a write to one of the sources would.
  Task<absl::Status> PrepareRedirectedWrite(Route route, v1::ObjectReference reference);

  // Returns the groups in the order in which to try them for an object of `size` bytes.
  std::vector<uint32_t> RankGroups(std::string_view name, size_t size);
  // Returns the most unfinished writes with which one of `groups` is not congested.
  size_t GetCongestionLimit(const std::vector<uint32_t>& groups);
  Task<absl::StatusOr<v1::ObjectReference>> PutInGroups(std::vector<uint32_t> groups,
                                                        std::string name, Buffer content,
                                                        std::string digest);
  Task<absl::StatusOr<Object>> FindName(uint32_t group, std::string name, ScanOptions options);

  Runtime& runtime_;
  // The unfinished writes of this client.
  std::map<uint32_t, size_t> write_counts_by_group_;
  // By group: until when it ranks last after a failed write, and after a failed or slow one.
  std::map<uint32_t, TimePoint> failure_end_times_;
  std::map<uint32_t, TimePoint> slowness_end_times_;
};

// Returns the union of several groups' scans that end at `end`, or the first error. Of equal names,
// it has the last group's object, and a tombstone in any group hides them.
absl::StatusOr<ScanResult> MergeScans(std::vector<absl::StatusOr<ScanResult>> pages,
                                      std::string end);

// Returns the error of the first undecided name.
absl::Status CheckAllDecided(const ScanResult& result);

// Returns the least name greater than `name`.
std::string GetNameSuccessor(std::string_view name);

}  // namespace keylease::store
