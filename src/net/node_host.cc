#include "net/node_host.h"

#include <fmt/format.h>

#include "net/grpc/handshake_queue.h"
#include "runtime/blocking.h"

namespace keylease {
namespace {

constexpr std::chrono::seconds kStatusTimeout{2};
constexpr std::chrono::seconds kStopTimeout{5};

class NodeHost final : public Node {
 public:
  explicit NodeHost(RuntimeOptions options) : runtime_(AsioRuntime::Create(std::move(options))) {}

  ~NodeHost() override {
    if (!node_) return;
    RunOnLoop(*runtime_, WhenAny(*runtime_, node_->PrepareToStop(), runtime_->Sleep(kStopTimeout)));
    CallOnLoop(*runtime_, [this] {
      runtime_->SetOtherProtocolHandler(nullptr);
      grpc_handshakes_.reset();
    });
    // This waits for the handlers, which need the loop.
    if (grpc_server_) StopServer(*grpc_server_);
    grpc_server_ = nullptr;
    CallOnLoop(*runtime_, [this] { node_ = nullptr; });
  }

  absl::Status Start(const v1::NodeConfig& config, ServerOptions grpc_options,
                     const NodeFactory& create_node) {
    // A pool that cannot start its first thread aborts the process, and a standby would start some
    // only at its takeover.
    for (const Pool pool : {Pool::kCompute, Pool::kHashing, Pool::kDisk}) {
      RunOnLoop(*runtime_, RunOnPool(*runtime_, pool, [] {}));
    }
    // Connections that arrive before the gRPC server exists wait for it.
    CallOnLoop(*runtime_, [this] {
      runtime_->SetOtherProtocolHandler(
          [this](FileDescriptor socket) { early_sockets_.push_back(std::move(socket)); });
    });
    KL_ASSIGN_OR_RETURN(node_, RunOnLoop(*runtime_, create_node(*runtime_)));
    CallOnLoop(*runtime_, [&] {
      node_->RecordConfiguredPeers(config);
      for (const auto& peer : config.peers()) runtime_->PrefetchAddress(peer.address());
    });
    const auto services = CallOnLoop(*runtime_, [this] { return node_->GetGrpcServices(); });
    // A node without gRPC services never starts gRPC's threads.
    if (!services.empty()) {
      KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(config.tls()));
      grpc_options.acceptor = &grpc_acceptor_;
      KL_ASSIGN_OR_RETURN(grpc_server_,
                          tls.StartServer(config.node().address(), services, grpc_options));
    }
    CallOnLoop(*runtime_, [this] {
      auto& queue =
          grpc_handshakes_.emplace(*runtime_, std::bind_front(&NodeHost::PassToGrpc, this));
      runtime_->SetOtherProtocolHandler(std::bind_front(&GrpcHandshakeQueue::AddSocket, &queue));
      for (FileDescriptor& socket : std::exchange(early_sockets_, {}))
        queue.AddSocket(std::move(socket));
    });
    return absl::OkStatus();
  }

  void FillStatus(v1::NodeStatus& status) const override {
    std::packaged_task<v1::NodeStatus()> get_status([this] { return node_->GetStatus(); });
    std::future<v1::NodeStatus> result = get_status.get_future();
    runtime_->Post(std::move(get_status));
    if (result.wait_for(kStatusTimeout) == std::future_status::ready) {
      status = result.get();
    } else {
      ReportProblem(
          status, fmt::format("the event loop has not responded for {} s", kStatusTimeout.count()));
    }
  }

 private:
  void PassToGrpc(FileDescriptor socket) {
    if (!grpc_acceptor_ || !node_->AdmitGrpcConnection(socket.Get())) return;
    ConnectionAcceptor::NewConnectionParameters parameters{.fd = socket.Release()};
    grpc_acceptor_->HandleNewConnection(&parameters);
  }

  std::vector<FileDescriptor> early_sockets_;
  const std::unique_ptr<AsioRuntime> runtime_;
  std::unique_ptr<HostedNode> node_;
  std::unique_ptr<ConnectionAcceptor> grpc_acceptor_;
  std::unique_ptr<grpc::Server> grpc_server_;
  std::optional<GrpcHandshakeQueue> grpc_handshakes_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> HostNode(const v1::NodeConfig& config,
                                               NodeHostOptions options,
                                               const NodeFactory& create_node) {
  KL_ASSIGN_OR_RETURN(options.runtime.credentials, TlsCredentials::Load(config.tls()));
  auto host = std::make_unique<NodeHost>(std::move(options.runtime));
  KL_RETURN_IF_ERROR(host->Start(config, options.grpc, create_node));
  return host;
}

}  // namespace keylease
