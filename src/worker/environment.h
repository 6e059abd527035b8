// What the components of a worker share.
#pragma once

#include "keylease/v1/worker.pb.h"
#include "store/client/store_client.h"
#include "worker/memory/lease_cache.h"
#include "worker/peer_client.h"
#include "worker/strand.h"
#include "worker/thread_pool.h"
#include "worker/worker_options.h"

namespace keylease::worker {

using LeaseId = LeaseCache::LeaseId;

// The rank of prefetches, which every task precedes.
inline constexpr uint64_t kLastRank = UINT64_MAX;

// All control state belongs to the strand: a component that takes an Environment is for use on
// the strand only, unless it says otherwise. Other threads post their results to the strand.
struct Environment {
  const WorkerOptions& options;
  Strand& strand;
  store::StoreClient& stores;
  PeerClient& peers;
  // These threads never wait for I/O.
  ThreadPool& compute_threads;
  // Each pool runs blocking transfers. They are separate so that keys never delay values.
  ThreadPool& key_threads;
  ThreadPool& value_threads;
  // Sent to the coordinator after each batch of events.
  v1::WorkerReport& report;
};

inline constexpr size_t kKeyThreadCount = 4;
inline constexpr size_t kValueThreadCount = 4;

}  // namespace keylease::worker
