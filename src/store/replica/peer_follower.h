// Catch-up and anti-entropy: applies one peer's objects and tombstones to the local store.
#pragma once

#include <deque>
#include <set>

#include "store/client/acknowledgment.h"
#include "store/replica/async_store.h"
#include "store/replica/peer.h"
#include "store/replica/repairer.h"

namespace keylease::store {

// A store's part in one membership of its group.
struct Assignment {
  v1::StoreGroup group;
  size_t slot = 0;
  // The store copies from the two other slots, and does not hold its own yet.
  bool is_candidate = false;
  // Whether its catch-up in an earlier epoch still counts.
  bool starts_caught_up = false;
  // The peers that it had copied then.
  SlotSet copied_slots;
  v1::DiskIdentity identity;
};

// It reads the peer's change log from a cursor that is stored with the local data, so an old disk
// has an old cursor. If the log does not continue from the cursor, it compares every name. Not
// thread-safe.
class PeerFollower {
 public:
  // Shared by a replica's two followers, which it must outlive.
  struct Context {
    Runtime& runtime;
    AsyncStore& store;
    Repairer& repairer;
    Assignment assignment;
    StoreOptions options;
    // Held while objects are copied, so that both followers do not fetch the same ones.
    Semaphore copy_lock{runtime, 1};
    // How many of the followers have seen their peer at the assignment's epoch.
    size_t current_peer_count = 0;
    // The slots whose present process has been copied, and those of them that were still at the
    // epoch when polled after both copies. Two peers that each return to an earlier epoch with a
    // bad disk, one after the other, therefore do not complete a catch-up.
    std::set<size_t> copied_slots;
    std::set<size_t> confirmed_slots;
    // Rises when a copy becomes void.
    uint64_t copy_attempt = 0;
    // As etcd had them at some time during this assignment. For a fenced slot, also those that
    // were in sync when the previous epoch ended.
    SlotSet in_sync_slots;
    // Whether `in_sync_slots` has been read, or this store has no record to read.
    bool knows_in_sync_slots = false;
    // Whether one peer has been copied that makes the other one unnecessary.
    bool has_copied_sufficient_peer = false;

    bool IsCaughtUp() const {
      return assignment.starts_caught_up || has_copied_sufficient_peer ||
             confirmed_slots.size() == kQuorumSize;
    }
  };

  struct Progress {
    // Whether everything that the peer acknowledged before it knew this incarnation is stored here.
    bool is_caught_up = false;
    // Whether everything that the peer had at some time when it served in this epoch is stored
    // here.
    bool has_copied_in_epoch = false;
    // Whether the peer was rebuilding at some time during the catch-up.
    bool was_peer_rebuilding = false;
    // The latest that the peer has reported, or 0.
    uint64_t peer_incarnation = 0;
    // How far the peer has applied this replica's log, or 0.
    uint64_t sequence_applied_by_peer = 0;
    // How far this replica has applied the peer's log.
    v1::LogPosition cursor;
    // Since when no call has reached the peer.
    std::optional<TimePoint> unreachable_since;
    // By its latest description or page.
    bool is_peer_serving = false;
    // Since when every call has failed or has found the peer's disk stalled.
    std::optional<TimePoint> failed_since;
    // Why the last round failed. OK if it succeeded, or if the catch-up has progressed since.
    absl::Status last_error;
  };

  PeerFollower(Context& context, Peer& peer, Peer& other_peer);

  const Progress& GetProgress() const { return progress_; }
  // Skips the anti-entropy delay up to `position`, if that is in the log of the peer's process.
  void Expedite(const v1::LogPosition& position);
  size_t GetPeerSlot() const { return peer_.GetSlot(); }

 private:
  // Bounds the bytes of a page's concurrent copies. None starts after an error.
  struct CopyWindow {
    Semaphore budget;
    absl::Status first_error;
  };

  // An unfinished comparison of all names, which the next round resumes after an error.
  struct NameComparison {
    // The peer's log head before the first page was read.
    v1::LogPosition head;
    // All smaller names have been applied, or are in `pages`.
    std::string next_name;
    // These are kept after an error, because reading them again would add later writes.
    std::deque<v1::StorePage> pages;

    bool IsRead() const;
  };

  Task<void> RunRounds();
  Task<absl::Status> RunRound();
  absl::Status CheckPeerEpoch(const v1::StoreResponse& response) const;
  // Whether this disk and the peer's, up to the log head of `response`, have every acknowledged
  // write even if one of them is old. `in_sync_slots` are from before the request.
  bool IsSufficientSource(const v1::StoreResponse& response, SlotSet in_sync_slots) const;
  bool KnowsThisProcess(const v1::StoreResponse& response) const;
  // Fails unless a catch-up may end at the log head of `response`.
  absl::Status CheckCatchUpSource(const v1::StoreResponse& response, bool were_both_current);
  // Returns the newest observed head that is older than the anti-entropy delay, if any.
  std::optional<v1::LogPosition> TakeDelayedHead(const v1::LogPosition& head);
  Task<absl::Status> FollowLog(v1::LogPosition head);
  Task<absl::Status> CompareAllNames(v1::LogPosition head);
  // These two add pages to `comparison_`, and apply and remove its first ones.
  Task<absl::Status> ScanPages(size_t page_count);
  Task<absl::Status> ApplyScannedPages(size_t page_count);
  Task<absl::StatusOr<v1::StorePage>> RequestPage(v1::StoreRequest request);
  Task<absl::Status> ApplyPage(v1::StorePage page);
  Task<absl::Status> CommitTombstones(std::vector<Change> tombstones);
  Task<absl::Status> CopyObjects(std::vector<v1::StoredObject> objects);
  Task<void> CopyInWindow(v1::StoredObject object, CopyWindow& window);
  Task<absl::Status> CopyObject(Peer& source, v1::StoredObject object);
  // These three are for the names with several writers during a catch-up, when this store must not
  // take another version than an earlier process in its slot has acknowledged. The first leaves in
  // `objects` those that may be copied from the peer, and stores a version of the others.
  Task<absl::Status> SelectVersions(std::vector<v1::StoredObject>& objects);
  // Clears `object` unless it may be copied.
  Task<absl::Status> SelectVersion(v1::StoredObject& object);
  // Returns nothing if the other peer's version does not matter.
  Task<absl::StatusOr<std::optional<v1::StoredObject>>> WaitUntilPeerIsInSync();
  Task<absl::Status> SaveCursor(v1::LogPosition position);
  void ClearCatchUpError();

  Context& context_;
  Peer& peer_;
  Peer& other_peer_;
  Progress progress_;
  bool is_peer_current_ = false;
  // These four are valid only for `progress_.peer_incarnation`.
  std::deque<std::pair<TimePoint, v1::LogPosition>> observed_heads_;
  std::optional<v1::LogPosition> catch_up_head_;
  std::optional<v1::LogPosition> sufficient_head_;
  std::optional<NameComparison> comparison_;
  TaskGroup task_;
};

}  // namespace keylease::store
