// Scrubbing, and the repair of single objects from the peers.
#pragma once

#include <array>
#include <mutex>
#include <set>
#include <string>
#include <thread>

#include "store/replica/committer.h"
#include "store/replica/peer.h"
#include "store/replica/store_options.h"

namespace keylease::store {

// Thread-safe. `store`, `committer` and `peers` must outlive it.
class Repairer {
 public:
  Repairer(LocalStore& store, Committer& committer, std::array<Peer*, 2> peers,
           const StoreOptions& options);

  // Fetches the object in the background if it is missing or corrupt here, or if both peers agree
  // on other content.
  void RequestRepair(const std::string& name);
  // Repairs the objects in `segments`.
  void ReportLostSegments(const std::set<uint64_t>& segments);

  // Whether objects are known to be missing or corrupt here.
  bool LacksObjects() const { return lacks_objects_; }

 private:
  absl::Status RequestKnownRepairs();
  void RepairRequestedObjects(const std::stop_token& stop);
  absl::Status RepairObject(const std::string& name);
  absl::Status CopyFromAnyPeer(const v1::StoredObject& object, ConflictPolicy policy);
  absl::Status ScrubAllObjects(const std::stop_token& stop);

  LocalStore& store_;
  Committer& committer_;
  const std::array<Peer*, 2> peers_;
  const StoreOptions options_;
  std::atomic<bool> lacks_objects_ = false;

  std::mutex mutex_;
  // Guarded by `mutex_`.
  std::set<std::string> requested_names_;
  std::set<uint64_t> lost_segments_;

  std::jthread repair_thread_;
  std::jthread scrub_thread_;
};

}  // namespace keylease::store
