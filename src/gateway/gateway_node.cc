#include "gateway/gateway_node.h"

#include "base/machine.h"
#include "gateway/grpc/gateway_service.h"
#include "net/frames/server.h"
#include "net/node_host.h"
#include "store/client/quorum_store.h"

namespace keylease::gateway {
namespace {

// For requests that have arrived in part. ConnectionLimiter normally acts long before gRPC does.
constexpr size_t kMaxBufferedBytes = size_t{2} << 30;
// A client opens more connections for a burst or a key upload, and never closes them itself.
constexpr std::chrono::seconds kIdleConnectionTimeout{60};
constexpr size_t kMaxHashingThreadCount = 8;
// It names the running release even after an upgrade has replaced the file.
constexpr char kOwnProgramPath[] = "/proc/self/exe";
// Forwarding a smaller input saves few bytes for its delay.
constexpr size_t kMinForwardedInputSize = size_t{128} << 10;

// "gateway.forward_inputs" halves the bytes that a gateway sends for a stored input. It is off
// because the stores then send those bytes. Turn it on where the gateways' links are the limit; see
// journal/decisions/input-forwarding.md.
store::QuorumOptions GetStoreOptions(const v1::NodeConfig& config) {
  const auto& tuning = config.settings().tuning();
  const auto forwarding = tuning.find("gateway.forward_inputs");
  if (forwarding == tuning.end() || forwarding->second != "on") return {};
  return {.min_forwarded_size = kMinForwardedInputSize};
}

class GatewayNode final : public HostedNode {
 public:
  GatewayNode(Runtime& runtime, const v1::NodeConfig& config, std::unique_ptr<Listener> listener)
      : HostedNode(config.node()),
        backend_(runtime, config, store::CreateQuorumStore(runtime, GetStoreOptions(config)),
                 kOwnProgramPath),
        connections_(runtime, GetTransferTimeout(config.settings())),
        service_(CreateGatewayService(backend_, connections_)),
        server_(runtime, std::move(listener),
                {.get_status = [this] { return GetStatus(); },
                 .get_max_handshake_count = ConnectionLimiter::GetMaxHandshakeCount}) {}

  void FillStatus(v1::NodeStatus& status) const override {
    if (!backend_.HasCoordinator()) ReportProblem(status, "no active coordinator");
    if (const absl::Status stores = backend_.CheckStores(); !stores.ok()) {
      ReportProblem(status, std::string(stores.message()));
    }
  }

  std::vector<grpc::Service*> GetGrpcServices() override { return {service_.get()}; }
  bool AdmitGrpcConnection(int socket) override { return connections_.AdmitConnection(socket); }

 private:
  Backend backend_;
  ConnectionLimiter connections_;
  const std::unique_ptr<grpc::Service> service_;
  net::Server server_;
};

Task<absl::StatusOr<std::unique_ptr<HostedNode>>> CreateGateway(v1::NodeConfig config,
                                                                Runtime& runtime) {
  KL_CO_ASSIGN_OR_RETURN(auto listener,
                         runtime.Listen(GetBindAddress(config, config.node().address())));
  co_return std::make_unique<GatewayNode>(runtime, config, std::move(listener));
}

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> StartGateway(const v1::NodeConfig& config) {
  const NodeHostOptions options{
      // Each thread waits for one compiler process, and a stored plan takes two.
      .runtime = {.compute_thread_count = 2 * kMaxCompilationCount,
                  .hashing_thread_count =
                      std::clamp<size_t>(GetAllowedCpus().size(), 2, kMaxHashingThreadCount)},
      .grpc = {.max_buffered_bytes = kMaxBufferedBytes,
               .idle_timeout = kIdleConnectionTimeout,
               .keepalive_timeout = kTenantKeepaliveTimeout}};
  return HostNode(config, options, std::bind_front(CreateGateway, config));
}

}  // namespace keylease::gateway
