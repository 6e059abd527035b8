#include "metadata/etcd_client.h"

#include "net/node.h"

namespace keylease::metadata {
namespace {

constexpr std::chrono::seconds kHashTimeout{5};

etcd::MemberIdRequest MakeMemberRequest(uint64_t member_id) {
  etcd::MemberIdRequest request;
  request.set_id(member_id);
  return request;
}

}  // namespace

EtcdClient::EtcdClient(Runtime& runtime, const TlsContext& tls, const v1::NodeDescription& node)
    : channel_(tls.CreateChannel(GetEtcdEndpoint(node))), caller_(runtime) {}

Task<absl::StatusOr<etcd::RangeResponse>> EtcdClient::ReadRange(etcd::RangeRequest request,
                                                                Duration timeout) {
  return Call(&KeyValueCalls::Range, std::move(request), timeout);
}

Task<absl::StatusOr<etcd::TxnResponse>> EtcdClient::RunTransaction(etcd::TxnRequest request,
                                                                   Duration timeout) {
  return Call(&KeyValueCalls::Txn, std::move(request), timeout);
}

Task<absl::StatusOr<int64_t>> EtcdClient::ReadRevision(Duration timeout) {
  etcd::RangeRequest request;
  request.set_key(kShardRoot);
  KL_CO_ASSIGN_OR_RETURN(const auto response, co_await ReadRange(std::move(request), timeout));
  co_return response.header().revision();
}

Task<absl::StatusOr<uint32_t>> EtcdClient::ComputeHash(int64_t revision) {
  etcd::HashRequest request;
  request.set_revision(revision);
  KL_CO_ASSIGN_OR_RETURN(const auto response,
                         co_await Call(&MaintenanceCalls::HashKV, request, kHashTimeout));
  co_return response.hash();
}

Task<absl::StatusOr<etcd::MemberAddResponse>> EtcdClient::AddLearner(std::string peer_url) {
  etcd::MemberAddRequest request;
  request.add_peer_urls(std::move(peer_url));
  request.set_is_learner(true);
  return Call(&ClusterCalls::MemberAdd, std::move(request));
}

Task<absl::Status> EtcdClient::RemoveMember(uint64_t member_id) {
  co_return (co_await Call(&ClusterCalls::MemberRemove, MakeMemberRequest(member_id))).status();
}

Task<absl::Status> EtcdClient::PromoteLearner(uint64_t member_id) {
  co_return (co_await Call(&ClusterCalls::MemberPromote, MakeMemberRequest(member_id))).status();
}

Task<absl::Status> EtcdClient::TransferLeadership(uint64_t member_id) {
  co_return (co_await Call(&MaintenanceCalls::MoveLeader, MakeMemberRequest(member_id))).status();
}

absl::StatusOr<EtcdMembers> ConnectToEtcd(Runtime& runtime, const v1::NodeConfig& config) {
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(config.tls()));
  EtcdMembers members;
  for (const v1::NodeDescription& node : GetPeers(config, Role::kMetadata)) {
    const auto member = std::make_shared<EtcdClient>(runtime, tls, node);
    // A takeover needs members that a standby has not polled, perhaps while no name server
    // responds.
    member->StartConnecting();
    members.push_back(member);
  }
  if (members.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "the configuration names no metadata node");
  }
  return members;
}

}  // namespace keylease::metadata
