// One incarnation of a store: its data, its background work and its request handlers.
#pragma once

#include <array>
#include <memory>

#include "store/replica/payload_cache.h"
#include "store/replica/peer_follower.h"
#include "store/replica/repairer.h"

namespace keylease::store {

struct ReplicaConfig {
  v1::StoreGroup group;
  size_t slot = 0;
  std::set<std::string> member_names;
  std::filesystem::path data_directory;
  std::shared_ptr<net::TlsCredentials> credentials;
  StoreOptions options;
};

// A replica cannot know whether its disk is old, and a write may be on either peer, so it serves
// only after it has caught up with both. Until then it applies writes and answers requests, but
// marks its responses so that they count toward no quorum. Thread-safe.
class Replica {
 public:
  using Responder = std::function<void(const v1::StoreResponse&, StreamedPayload payload)>;

  // `is_index_corrupt` is as for LocalStore::Open.
  static absl::StatusOr<std::shared_ptr<Replica>> Open(const ReplicaConfig& config,
                                                       bool is_index_corrupt);
  Replica(const ReplicaConfig& config, uint64_t incarnation, std::unique_ptr<LocalStore> store);
  ~Replica();

  // Blocks for disk reads and writes, but not for a commit.
  void HandleRequest(const v1::StoreRequest& request, std::string payload, Responder respond);

  void FillStatus(v1::NodeStatus& status) const;
  // One thread calls it periodically. After an error the replica must be reopened.
  absl::Status MaintainDisk();

 private:
  // Returns why the replica does not serve, or OK.
  absl::Status CheckServing() const;
  bool IsServing() const { return followers_[0].IsCaughtUp() && followers_[1].IsCaughtUp(); }
  v1::StoreResponse MakeResponse(const absl::Status& status, bool is_serving) const;
  absl::Status ValidateRequest(const v1::StoreRequest& request, size_t payload_size) const;
  void PutObject(const v1::StoredObject& object, std::string content,
                 Committer::StatusCallback done, Urgency urgency);
  void HandleRead(const v1::ReadObjectRequest& request, bool is_serving, Responder respond);
  // `payload` is the object's content, or null to read it from the disk.
  absl::StatusOr<StreamedPayload> ReadObject(const v1::ReadObjectRequest& request,
                                             const SharedBytes& payload);
  absl::StatusOr<v1::StorePage> ScanObjects(const v1::ScanRequest& request);

  const std::unique_ptr<LocalStore> store_;
  PayloadCache payloads_;
  std::atomic<bool> is_full_ = false;
  std::atomic<bool> has_quarantine_ = false;
  // When the running call of MaintainDisk started.
  std::atomic<Clock::time_point> maintenance_start_time_ = Clock::time_point::max();
  Committer committer_;
  std::array<Peer, 2> peers_;
  Repairer repairer_;
  PeerFollower::Context follower_context_;
  std::array<PeerFollower, 2> followers_;
};

}  // namespace keylease::store
