// Scrubbing, and the repair of single objects from the peers.
#pragma once

#include <array>
#include <mutex>
#include <set>
#include <string>
#include <thread>

#include "store/disk/local_store.h"
#include "store/disk/store_options.h"
#include "store/replica/peer.h"

namespace keylease::store {

// Thread-safe. `store` and `peers` must outlive it.
class Repairer {
 public:
  Repairer(LocalStore& store, std::array<Peer*, 2> peers, const StoreOptions& options);

  // Fetches the object in the background if it is missing or corrupt here, or if both peers agree
  // on other content.
  void RequestRepair(const std::string& name);

 private:
  void RepairRequestedObjects(const std::stop_token& stop);
  absl::Status RepairObject(const std::string& name);
  absl::Status CopyFromAnyPeer(const v1::StoredObject& object, ConflictPolicy policy);
  absl::Status ScrubAllObjects(const std::stop_token& stop, bool is_throttled);

  LocalStore& store_;
  const std::array<Peer*, 2> peers_;
  const StoreOptions options_;
  // Only for `scrub_thread_`.
  bool is_first_pass_ = true;

  std::mutex mutex_;
  // Guarded by `mutex_`.
  std::set<std::string> requested_names_;

  std::jthread repair_thread_;
  std::jthread scrub_thread_;
};

}  // namespace keylease::store
