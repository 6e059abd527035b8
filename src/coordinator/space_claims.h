// Divides the stores' free space between the shards, which all admit jobs for it.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "coordinator/shard_client.h"
#include "coordinator/shard_registry.h"
#include "runtime/synchronization.h"
#include "store/client/object_store.h"

namespace keylease::coordinator {

// A shard may reserve an equal share of the space that no other shard claims, which needs no
// message. To reserve more, it claims the space: every other shard must commit the claim, and
// respond with what it has reserved or is claiming itself. Of two concurrent claims, at least one
// therefore sees the other. A claim is repeated for as long as the shard exceeds its share. It ends
// only by a message from that shard or with its removal, since the jobs outlast an outage. Not
// thread-safe.
class SpaceClaims {
 public:
  // What the admission of a job would reserve.
  struct Request {
    // By the shard's other unfinished jobs.
    uint64_t shard_bytes = 0;
    uint64_t job_bytes = 0;
    // Must stay free besides.
    uint64_t margin_bytes = 0;
  };

  // `get_reserved_bytes` returns the present `shard_bytes`.
  SpaceClaims(Runtime& runtime, ShardRegistry& registry, store::ObjectStore& stores,
              ShardClient& other_shards, std::string shard_name,
              std::function<uint64_t()> get_reserved_bytes);

  // Whether `request` is within the shard's share of `writable_bytes`, or within a recent claim.
  bool HasSpace(const Request& request, uint64_t writable_bytes) const;
  // Whether ClaimSpace may change that.
  bool CanClaimSpace(const Request& request, uint64_t writable_bytes) const;
  Task<void> ClaimSpace(Request request);
  // Serves ShardRequest.claim_space. Queues a commit, and returns the bytes that this shard uses.
  uint64_t RecordClaim(const v1::ShardRequest::SpaceClaim& claim);

 private:
  struct Claim {
    uint64_t GetBytes(TimePoint now) const { return now < end_time ? byte_count : 0; }

    uint64_t byte_count = 0;
    TimePoint end_time = TimePoint::min();
  };

  uint64_t CountShards() const { return other_shards_.GetShardNames().size() + 1; }
  uint64_t SumOtherClaims() const;
  // A stale claim still counts, and its shard is asked for its usage.
  bool HasStaleClaim(const std::string& shard) const;
  uint64_t GetUsedBytes() const;
  // Returns each other shard's response.
  Task<std::vector<absl::StatusOr<v1::ShardResponse>>> SendClaim(uint64_t byte_count);
  Task<void> RepeatClaims();

  Runtime& runtime_;
  // Has the other shards' claims.
  ShardRegistry& registry_;
  store::ObjectStore& stores_;
  ShardClient& other_shards_;
  const std::string shard_name_;
  const std::function<uint64_t()> get_reserved_bytes_;
  // By shard, when its claim becomes stale. That of an earlier term is stale at once.
  std::map<std::string, TimePoint> stale_times_;
  Claim granted_claim_;
  // Of the call of ClaimSpace in progress.
  uint64_t pending_bytes_ = 0;
  // Whether another shard may have a claim of this one.
  bool has_sent_claim_ = false;
  // Keeps the claims in order.
  Semaphore send_lock_{runtime_, 1};
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
