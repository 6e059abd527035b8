// Scrubbing, and the repair of single objects from the peers.
#pragma once

#include <array>
#include <functional>
#include <set>
#include <string>

#include "store/replica/async_store.h"
#include "store/replica/peer.h"
#include "store/replica/store_options.h"

namespace keylease::store {

// Not thread-safe.
class Repairer {
 public:
  struct GroupView {
    // The store that a candidate replaces is no peer of it, and may have content that both lack.
    bool is_candidate = false;
    std::function<bool()> is_caught_up;
    std::function<Task<bool>()> are_all_slots_in_sync;
  };

  // `store` and `peers` must outlive this.
  Repairer(Runtime& runtime, AsyncStore& store, std::array<Peer, 2>& peers,
           const StoreOptions& options, GroupView group);

  // Fetches the object in the background if it is missing or corrupt here, or if both peers agree
  // on other content. A failed repair is retried.
  void RequestRepair(const std::string& name);
  // A peer has another version. The store lacks objects until it has seen those of both peers, and
  // has taken the one that they share.
  void ReportConflict(const std::string& name);
  // Call it after recording an object without its content.
  void ReportMissingContent();
  // Call it after AsyncStore::MaintainDisk, which may have found lost segments.
  void ReportLostSegments();
  // Call it periodically. `is_reachable` is in the order of `peers`.
  void ReportReachability(std::array<bool, 2> is_reachable);

  // Whether objects are known to be missing or corrupt here.
  bool LacksObjects() const {
    return may_lack_content_ || !store_.GetLostSegments().empty() || !damaged_names_.empty() ||
           HasUncomparedVersions();
  }
  bool HasUncomparedVersions() const { return !uncompared_names_.empty(); }
  // The names of which the three stores have three versions.
  const std::set<std::string>& GetUndecidedNames() const { return undecided_names_; }

 private:
  // Skips a name that is being repaired, and records a failure for a retry.
  Task<absl::Status> RepairOnce(std::string name);
  Task<absl::Status> RepairObject(std::string name);
  // `peer_versions` differ from `local_version` and from each other.
  Task<absl::Status> ChooseAmongThreeVersions(v1::StoredObject local_version,
                                              std::vector<v1::StoredObject> peer_versions);
  Task<absl::Status> ReplaceVersion(v1::StoredObject version);
  Task<absl::Status> CopyObject(Peer& peer, v1::StoredObject object, ConflictPolicy policy);
  void RecordRepair(const std::string& name);
  // These two return DISK_FULL if any repair has failed with it, and otherwise OK.
  Task<absl::Status> RepairNames(std::vector<std::string> names);
  Task<absl::Status> RepairIndividually(std::vector<std::string> names);
  // Fetches the content that is absent here under its recorded digest. Returns the repaired names.
  Task<std::set<std::string>> RepairInBatches(std::vector<std::string> names);
  Task<void> CopyFromPeers(size_t first_peer_index, std::vector<v1::StoredObject> objects,
                           std::set<std::string>& repaired_names);

  Task<void> RunRetries();
  // These two end early if the disk is full.
  Task<absl::Status> RepairLostSegments();
  Task<absl::Status> RepairMissingContent();

  // These two run while `peer` is the only reachable one. They make the names dangling that neither
  // it nor this replica has acknowledged.
  Task<void> RunRefusalChecks(Peer& peer);
  Task<absl::Status> FindRefusedNames(Peer& peer);
  // Whether neither peer has acknowledged the object. False if that is unknown.
  Task<bool> IsRefusedByPeers(std::string name);

  Task<void> RunScrubber();
  Task<absl::Status> ScrubAllObjects();

  Runtime& runtime_;
  AsyncStore& store_;
  std::array<Peer, 2>& peers_;
  const StoreOptions options_;
  const GroupView group_;
  // Bounds the bytes that are being copied.
  Semaphore copy_budget_;

  std::set<std::string> names_in_progress_;
  std::set<std::string> failed_names_;
  // Their content has failed verification here.
  std::set<std::string> damaged_names_;
  // These two are subsets of `failed_names_`, so their repairs are repeated.
  std::set<std::string> uncompared_names_;
  std::set<std::string> undecided_names_;
  // The dangling names that FindRefusedNames has found.
  std::set<std::string> refused_names_;
  Peer* only_reachable_peer_ = nullptr;
  // Whether the index may have objects without content, other than dangling names.
  bool may_lack_content_ = true;
  uint64_t missing_content_report_count_ = 0;
  Condition work_added_;
  TaskGroup tasks_;
  std::optional<TaskGroup> refusal_task_;
};

}  // namespace keylease::store
