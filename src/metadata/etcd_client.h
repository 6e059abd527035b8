// Calls to one etcd member.
#pragma once

#include <grpcpp/channel.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "etcd/api.grpc.pb.h"

namespace keylease::metadata {

namespace etcd = etcdserverpb;

// Each method makes one attempt. After an error, a write may still be applied at any later time.
// Thread-safe and cheap to copy.
class EtcdClient {
 public:
  using Timeout = std::chrono::milliseconds;

  explicit EtcdClient(const std::shared_ptr<grpc::Channel>& channel);

  // Linearizable.
  absl::StatusOr<etcd::RangeResponse> ReadRange(const etcd::RangeRequest& request,
                                                Timeout timeout) const;
  absl::StatusOr<etcd::TxnResponse> RunTransaction(const etcd::TxnRequest& request,
                                                   Timeout timeout) const;

  // The member's own view, which may be out of date.
  absl::StatusOr<etcd::StatusResponse> GetStatus() const;
  absl::StatusOr<etcd::MemberListResponse> ListMembers() const;

  // Fails if another member has `peer_url`, or if there is a learner already.
  absl::StatusOr<etcd::MemberAddResponse> AddLearner(const std::string& peer_url) const;
  absl::Status PromoteLearner(uint64_t member_id) const;
  absl::Status RemoveMember(uint64_t member_id) const;

 private:
  std::shared_ptr<etcd::KV::Stub> key_value_stub_;
  std::shared_ptr<etcd::Cluster::Stub> cluster_stub_;
  std::shared_ptr<etcd::Maintenance::Stub> maintenance_stub_;
};

}  // namespace keylease::metadata
