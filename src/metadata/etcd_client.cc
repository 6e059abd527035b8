#include "metadata/etcd_client.h"

#include "net/grpc/rpc.h"
#include "net/grpc/unary_call.h"

namespace keylease::metadata {
namespace {

constexpr std::chrono::milliseconds kMembershipTimeout{2000};
constexpr std::chrono::milliseconds kBulkReadTimeout{5000};

etcd::MemberIdRequest MakeMemberRequest(uint64_t member_id) {
  etcd::MemberIdRequest request;
  request.set_id(member_id);
  return request;
}

}  // namespace

EtcdClient::EtcdClient(const std::shared_ptr<grpc::Channel>& channel)
    : channel_(channel),
      key_value_stub_(etcd::KV::NewStub(channel)),
      cluster_stub_(etcd::Cluster::NewStub(channel)),
      maintenance_stub_(etcd::Maintenance::NewStub(channel)) {}

absl::StatusOr<std::string> EtcdClient::ReadValue(const std::string& key, Timeout timeout) const {
  etcd::RangeRequest request;
  request.set_key(key);
  KL_ASSIGN_OR_RETURN(const etcd::RangeResponse response, ReadRange(request, timeout));
  return response.kvs().empty() ? std::string() : response.kvs(0).value();
}

absl::StatusOr<int64_t> EtcdClient::ReadRevision(Timeout timeout) const {
  etcd::RangeRequest request;
  request.set_key(kCellRoot);
  KL_ASSIGN_OR_RETURN(const etcd::RangeResponse response, ReadRange(request, timeout));
  return response.header().revision();
}

absl::StatusOr<StoredCell> EtcdClient::ReadCell(const std::string& cell_name) const {
  CellReader reader(cell_name);
  while (!reader.IsComplete()) {
    KL_RETURN_IF_ERROR(reader.AddPage(ReadRange(reader.GetNextRequest(), kBulkReadTimeout)));
  }
  return reader.TakeCell();
}

absl::StatusOr<etcd::RangeResponse> EtcdClient::ReadRange(const etcd::RangeRequest& request,
                                                          Timeout timeout) const {
  return CallUnary(*key_value_stub_, &etcd::KV::Stub::Range, request, timeout);
}

absl::StatusOr<etcd::TxnResponse> EtcdClient::RunTransaction(const etcd::TxnRequest& request,
                                                             Timeout timeout) const {
  return CallUnary(*key_value_stub_, &etcd::KV::Stub::Txn, request, timeout);
}

absl::StatusOr<etcd::StatusResponse> EtcdClient::GetStatus() const {
  return CallUnary(*maintenance_stub_, &etcd::Maintenance::Stub::Status, {}, kMembershipTimeout);
}

absl::StatusOr<etcd::MemberListResponse> EtcdClient::ListMembers() const {
  return CallUnary(*cluster_stub_, &etcd::Cluster::Stub::MemberList, {}, kMembershipTimeout);
}

absl::StatusOr<uint32_t> EtcdClient::ComputeHash(int64_t revision) const {
  etcd::HashRequest request;
  request.set_revision(revision);
  KL_ASSIGN_OR_RETURN(
      const etcd::HashResponse response,
      CallUnary(*maintenance_stub_, &etcd::Maintenance::Stub::HashKV, request, kBulkReadTimeout));
  return response.hash();
}

absl::StatusOr<etcd::MemberAddResponse> EtcdClient::AddLearner(const std::string& peer_url) const {
  etcd::MemberAddRequest request;
  request.add_peer_urls(peer_url);
  request.set_is_learner(true);
  return CallUnary(*cluster_stub_, &etcd::Cluster::Stub::MemberAdd, request, kMembershipTimeout);
}

absl::Status EtcdClient::PromoteLearner(uint64_t member_id) const {
  return CallUnary(*cluster_stub_, &etcd::Cluster::Stub::MemberPromote,
                   MakeMemberRequest(member_id), kMembershipTimeout)
      .status();
}

absl::Status EtcdClient::RemoveMember(uint64_t member_id) const {
  return CallUnary(*cluster_stub_, &etcd::Cluster::Stub::MemberRemove, MakeMemberRequest(member_id),
                   kMembershipTimeout)
      .status();
}

absl::Status EtcdClient::TransferLeadership(uint64_t member_id) const {
  return CallUnary(*maintenance_stub_, &etcd::Maintenance::Stub::MoveLeader,
                   MakeMemberRequest(member_id), kMembershipTimeout)
      .status();
}

}  // namespace keylease::metadata
