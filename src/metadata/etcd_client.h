// Calls to one etcd member.
#pragma once

#include <grpcpp/channel.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "etcd/api.grpc.pb.h"
#include "metadata/stored_cell.h"

namespace keylease::metadata {

// Each method makes one attempt. After an error, a write may still be applied at any later time.
// Thread-safe and cheap to copy.
class EtcdClient {
 public:
  using Timeout = std::chrono::milliseconds;

  explicit EtcdClient(const std::shared_ptr<grpc::Channel>& channel);

  const std::shared_ptr<grpc::Channel>& GetChannel() const { return channel_; }

  // These reads are linearizable. An absent key gives an empty value.
  absl::StatusOr<std::string> ReadValue(const std::string& key, Timeout timeout) const;
  absl::StatusOr<int64_t> ReadRevision(Timeout timeout) const;
  absl::StatusOr<StoredCell> ReadCell(const std::string& cell_name) const;
  absl::StatusOr<etcd::RangeResponse> ReadRange(const etcd::RangeRequest& request,
                                                Timeout timeout) const;
  absl::StatusOr<etcd::TxnResponse> RunTransaction(const etcd::TxnRequest& request,
                                                   Timeout timeout) const;

  // The member's own view, which may be out of date.
  absl::StatusOr<etcd::StatusResponse> GetStatus() const;
  absl::StatusOr<etcd::MemberListResponse> ListMembers() const;
  // Healthy members return equal hashes, unless one has compacted more revisions.
  absl::StatusOr<uint32_t> ComputeHash(int64_t revision) const;

  // Fails if another member has `peer_url`, or if there is a learner already.
  absl::StatusOr<etcd::MemberAddResponse> AddLearner(const std::string& peer_url) const;
  absl::Status PromoteLearner(uint64_t member_id) const;
  absl::Status RemoveMember(uint64_t member_id) const;
  // Only the leader accepts this.
  absl::Status TransferLeadership(uint64_t member_id) const;

 private:
  std::shared_ptr<grpc::Channel> channel_;
  std::shared_ptr<etcd::KV::Stub> key_value_stub_;
  std::shared_ptr<etcd::Cluster::Stub> cluster_stub_;
  std::shared_ptr<etcd::Maintenance::Stub> maintenance_stub_;
};

}  // namespace keylease::metadata
