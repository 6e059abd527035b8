// Reads the plans and manifests that jobs name.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "coordinator/shard/noise_usage.h"
#include "coordinator/shard/shard_context.h"
#include "keylease/v1/keys.pb.h"
#include "keylease/v1/plan.pb.h"
#include "runtime/lru_cache.h"
#include "runtime/synchronization.h"

namespace keylease::coordinator {

template <typename Message>
struct StoredMessage {
  v1::ObjectReference reference;
  std::shared_ptr<const Message> message;
};

struct CircuitVersion {
  std::string name;
  std::string digest;
};

struct JobDefinition {
  std::shared_ptr<const NoiseCharges> GetNoiseCharges(uint64_t record_count) const;

  // Without the instructions and the values of constants, which only workers need.
  StoredMessage<v1::Plan> plan;
  StoredMessage<v1::Manifest> manifest;
  // Its jobs share it, and keep it after the plan has been evicted.
  std::shared_ptr<const CircuitVersion> circuit;
  // A cache, by record count.
  mutable absl::flat_hash_map<uint64_t, std::shared_ptr<const NoiseCharges>> noise_charges;
};
using JobDefinitionPointer = std::shared_ptr<const JobDefinition>;

// Its memory is bounded by its caches and by the number of objects that it parses at once. Of a
// reference, only the group, name and digest are used.
class DefinitionLoader {
 public:
  explicit DefinitionLoader(const ShardContext& context);

  // Returns null unless the definition is in the cache.
  JobDefinitionPointer FindDefinition(const std::string& plan_digest,
                                      const std::string& manifest_digest) {
    return definitions_.Find(lookup_key_.assign(plan_digest).append(manifest_digest));
  }
  // Searches `plan_groups` instead of the plan's group. Fails with PLAN_MISMATCH if there is no
  // such plan, and if the manifest's keys do not cover it.
  Task<absl::StatusOr<JobDefinitionPointer>> LoadDefinition(std::string tenant,
                                                            v1::ObjectReference plan,
                                                            store::GroupList plan_groups,
                                                            v1::ObjectReference manifest);
  Task<absl::StatusOr<StoredMessage<v1::Manifest>>> LoadManifest(std::string tenant,
                                                                 v1::ObjectReference reference);

 private:
  // By object name, which contains the digest.
  template <typename Message>
  using Cache = LruCache<std::string, StoredMessage<Message>>;
  using DefinitionCache = LruCache<std::string, JobDefinition>;

  Task<absl::StatusOr<DefinitionCache::Entry>> ReadDefinition(std::string tenant,
                                                              v1::ObjectReference plan,
                                                              store::GroupList plan_groups,
                                                              v1::ObjectReference manifest);
  template <typename Message>
  Task<absl::StatusOr<typename Cache<Message>::Entry>> ReadMessage(std::string tenant,
                                                                   v1::ObjectReference reference,
                                                                   store::GroupList groups);

  const ShardContext& context_;
  Semaphore read_permits_;
  // By tenant. With one read each, a tenant's large plans delay no other tenant's.
  std::map<std::string, Semaphore> tenant_read_permits_;
  Cache<v1::Plan> plans_;
  Cache<v1::Manifest> manifests_;
  // By the digests of the plan and the manifest.
  DefinitionCache definitions_;
  std::string lookup_key_;
};

}  // namespace keylease::coordinator
