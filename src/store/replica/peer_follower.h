// Catch-up and anti-entropy: applies one peer's objects and tombstones to the local store.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <mutex>
#include <thread>

#include "store/disk/local_store.h"
#include "store/replica/peer.h"
#include "store/replica/repairer.h"

namespace keylease::store {

// It reads the peer's change log from a cursor that is stored with the local data, so an old disk
// has an old cursor. If the log does not continue from the cursor, it compares every name.
// Thread-safe.
class PeerFollower {
 public:
  // Shared by a replica's two followers, which it must outlive.
  struct Context {
    LocalStore& store;
    Committer& committer;
    Repairer& repairer;
    size_t slot;
    uint64_t incarnation;
    StoreOptions options;
    // Held while objects are copied, so that both followers do not fetch the same ones.
    std::mutex copy_mutex;
    // By slot: how far each peer last said it had applied this replica's log, or 0.
    std::array<std::atomic<uint64_t>, kReplicaCount> applied_sequences{};
    std::atomic<bool> has_rebuilt_peer = false;
  };

  PeerFollower(Context& context, Peer& peer);

  // Whether everything that the peer acknowledged before it knew this incarnation is stored here.
  bool IsCaughtUp() const { return is_caught_up_; }
  // Returns the latest incarnation heard from the peer, or 0.
  uint64_t GetPeerIncarnation() const { return peer_incarnation_; }
  // Returns why the last round failed, or OK.
  absl::Status GetLastError() const;

 private:
  absl::Status RunRound();
  // Returns the newest observed head that is older than the anti-entropy delay, if any.
  std::optional<v1::LogPosition> TakeDelayedHead(const v1::LogPosition& head);
  absl::Status FollowLog(const v1::LogPosition& head);
  absl::Status CompareAllNames(const v1::LogPosition& head);
  absl::StatusOr<v1::StorePage> RequestPage(v1::StoreRequest request);
  absl::Status ApplyPage(const v1::StorePage& page);
  void CopyObjectAsync(const v1::StoredObject& object, Committer::StatusCallback done);
  absl::Status SaveCursor(const v1::LogPosition& position);

  Context& context_;
  Peer& peer_;
  std::atomic<bool> is_caught_up_ = false;
  std::atomic<uint64_t> peer_incarnation_ = 0;
  // Only for `thread_`.
  std::deque<std::pair<Clock::time_point, v1::LogPosition>> observed_heads_;

  mutable std::mutex mutex_;
  // Guarded by `mutex_`.
  absl::Status last_error_;

  std::jthread thread_;
};

}  // namespace keylease::store
