#include "metadata/etcd_member.h"

#include "etcd/api.grpc.pb.h"
#include "net/grpc/adapters.h"
#include "net/node.h"

namespace keylease::metadata {
namespace {

class GrpcEtcdMember final : public EtcdMember {
 public:
  GrpcEtcdMember(Runtime& runtime, const std::shared_ptr<grpc::Channel>& channel)
      : stub_(etcd::KV::NewStub(channel)), caller_(runtime) {}

  Task<absl::StatusOr<etcd::RangeResponse>> ReadRange(etcd::RangeRequest request,
                                                      Duration timeout) override {
    return caller_.Call<etcd::RangeResponse>(
        std::move(request), timeout,
        [this](auto... arguments) { stub_->async()->Range(std::move(arguments)...); });
  }

  Task<absl::StatusOr<etcd::TxnResponse>> RunTransaction(etcd::TxnRequest request,
                                                         Duration timeout) override {
    return caller_.Call<etcd::TxnResponse>(std::move(request), timeout, [this](auto... arguments) {
      stub_->async()->Txn(std::move(arguments)...);
    });
  }

 private:
  const std::unique_ptr<etcd::KV::Stub> stub_;
  net::UnaryCaller caller_;
};

}  // namespace

absl::StatusOr<EtcdMembers> ConnectToEtcd(Runtime& runtime, const v1::NodeConfig& config) {
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(config.tls()));
  EtcdMembers members;
  for (const v1::NodeDescription& node : GetPeers(config, Role::kMetadata)) {
    members.push_back(
        std::make_shared<GrpcEtcdMember>(runtime, tls.CreateChannel(GetEtcdEndpoint(node))));
  }
  if (members.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "the configuration names no metadata node");
  }
  return members;
}

}  // namespace keylease::metadata
