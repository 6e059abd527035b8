// The gRPC client of one etcd member.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "etcd/api.grpc.pb.h"
#include "keylease/v1/node.pb.h"
#include "metadata/etcd_member.h"
#include "net/grpc/adapters.h"

namespace keylease::metadata {

// Awaits `method` of `stub`, the result of a generated stub's async().
template <typename Stub, typename Request, typename Response>
Task<absl::StatusOr<Response>> CallMethod(net::UnaryCaller& caller,
                                          std::type_identity_t<Stub>* stub,
                                          void (Stub::*method)(grpc::ClientContext*, const Request*,
                                                               Response*,
                                                               std::function<void(grpc::Status)>),
                                          std::type_identity_t<Request> request, Duration timeout) {
  return caller.Call<Response>(std::move(request), timeout, [stub, method](auto... arguments) {
    (stub->*method)(std::move(arguments)...);
  });
}

// Each method makes one attempt. Not thread-safe.
class EtcdClient final : public EtcdAdministrator {
 public:
  using KeyValueCalls = etcd::KV::StubInterface::async_interface;
  using ClusterCalls = etcd::Cluster::StubInterface::async_interface;
  using MaintenanceCalls = etcd::Maintenance::StubInterface::async_interface;
  using AuthCalls = etcd::Auth::StubInterface::async_interface;

  static constexpr Duration kDefaultTimeout = std::chrono::seconds(2);

  // `node` is the metadata node that runs the member.
  EtcdClient(Runtime& runtime, const TlsContext& tls, const v1::NodeDescription& node);

  // Otherwise the first call resolves the member's host name and connects.
  void StartConnecting() { channel_->GetState(/*try_to_connect=*/true); }

  // `method` belongs to one of the four types above.
  template <typename Stub, typename Request, typename Response>
  Task<absl::StatusOr<Response>> Call(void (Stub::*method)(grpc::ClientContext*, const Request*,
                                                           Response*,
                                                           std::function<void(grpc::Status)>),
                                      std::type_identity_t<Request> request = {},
                                      Duration timeout = kDefaultTimeout) {
    return CallMethod(caller_, std::get<Stub*>(calls_), method, std::move(request), timeout);
  }

  Task<absl::StatusOr<etcd::RangeResponse>> ReadRange(etcd::RangeRequest request,
                                                      Duration timeout) override;
  Task<absl::StatusOr<etcd::TxnResponse>> RunTransaction(etcd::TxnRequest request,
                                                         Duration timeout) override;
  // Linearizable.
  Task<absl::StatusOr<int64_t>> ReadRevision(Duration timeout);

  // The member's own view, which may be out of date.
  Task<absl::StatusOr<etcd::StatusResponse>> GetStatus() { return Call(&MaintenanceCalls::Status); }
  Task<absl::StatusOr<etcd::MemberListResponse>> ListMembers() override {
    return Call(&ClusterCalls::MemberList);
  }
  // Healthy members return equal hashes, unless one has compacted more revisions.
  Task<absl::StatusOr<uint32_t>> ComputeHash(int64_t revision);

  Task<absl::StatusOr<etcd::MemberAddResponse>> AddLearner(std::string peer_url) override;
  Task<absl::Status> RemoveMember(uint64_t member_id) override;
  // Only the leader accepts these two.
  Task<absl::Status> PromoteLearner(uint64_t member_id);
  Task<absl::Status> TransferLeadership(uint64_t member_id);

 private:
  const std::shared_ptr<grpc::Channel> channel_;
  const std::unique_ptr<etcd::KV::Stub> key_value_stub_ = etcd::KV::NewStub(channel_);
  const std::unique_ptr<etcd::Cluster::Stub> cluster_stub_ = etcd::Cluster::NewStub(channel_);
  const std::unique_ptr<etcd::Maintenance::Stub> maintenance_stub_ =
      etcd::Maintenance::NewStub(channel_);
  const std::unique_ptr<etcd::Auth::Stub> auth_stub_ = etcd::Auth::NewStub(channel_);
  const std::tuple<KeyValueCalls*, ClusterCalls*, MaintenanceCalls*, AuthCalls*> calls_{
      key_value_stub_->async(), cluster_stub_->async(), maintenance_stub_->async(),
      auth_stub_->async()};
  net::UnaryCaller caller_;
};

// Returns clients of the metadata nodes among the peers of `config`.
absl::StatusOr<EtcdMembers> ConnectToEtcd(Runtime& runtime, const v1::NodeConfig& config);

}  // namespace keylease::metadata
