#include "gateway/gateway_node.h"

#include "base/object_names.h"
#include "gateway/backend.h"
#include "gateway/gateway_service.h"
#include "store/client/quorum_client.h"

namespace keylease::gateway {
namespace {

// For requests that have arrived in part. The call quota cannot know their sizes yet.
constexpr size_t kMaxBufferedBytes = size_t{2} << 30;
// A client opens more connections for a burst or a key upload, and never closes them itself.
constexpr std::chrono::seconds kIdleConnectionTimeout{60};

class GatewayNode final : public Node {
 public:
  GatewayNode(const v1::NodeConfig& config, const TlsContext& tls,
              std::unique_ptr<store::StoreClient> stores)
      : backend_(std::make_unique<Backend>(config, tls, std::move(stores))),
        service_(CreateGatewayService(*backend_)) {}

  // The server waits for its calls, and some of them for a coordinator.
  ~GatewayNode() override { backend_->GetCells().Stop(); }

  absl::Status Start(const v1::NodeConfig& config, const TlsContext& tls) {
    KL_ASSIGN_OR_RETURN(server_, NodeServer::Start(config, tls, *this, {service_.get()},
                                                   {.max_buffered_bytes = kMaxBufferedBytes,
                                                    .idle_timeout = kIdleConnectionTimeout,
                                                    .keepalive_timeout = kTenantKeepaliveTimeout}));
    return absl::OkStatus();
  }

  void FillStatus(v1::NodeStatus& status) const override {
    status.set_serving(backend_->GetCells().IsAttached());
    if (!status.serving()) status.set_detail("no active coordinator");
  }

 private:
  const std::unique_ptr<Backend> backend_;
  const std::unique_ptr<grpc::Service> service_;
  std::unique_ptr<NodeServer> server_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> StartGateway(const v1::NodeConfig& config) {
  KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(config.tls()));
  KL_ASSIGN_OR_RETURN(auto stores, store::CreateStoreClient(config.tls()));
  auto node = std::make_unique<GatewayNode>(config, tls, std::move(stores));
  KL_RETURN_IF_ERROR(node->Start(config, tls));
  return node;
}

}  // namespace keylease::gateway
