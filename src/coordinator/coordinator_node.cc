#include "coordinator/coordinator_node.h"

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/logging.h"
#include "base/metrics.h"
#include "coordinator/services.h"
#include "coordinator/takeover.h"
#include "coordinator/term_holder.h"
#include "metadata/cell_session.h"
#include "store/client/quorum_client.h"

namespace keylease::coordinator {
namespace {

// Long enough for a standby to take over from a coordinator that cannot start its term.
constexpr std::chrono::seconds kFailureBackoff{5};
constexpr std::chrono::seconds kRetryBackoff{1};

class CoordinatorNode final : public Node {
 public:
  explicit CoordinatorNode(v1::NodeConfig config) : config_(std::move(config)) {}

  absl::Status Start() {
    // Refuses a misspelled policy now instead of at the election.
    KL_RETURN_IF_ERROR(CreateScheduler(config_.settings(), 1).status());
    KL_ASSIGN_OR_RETURN(const TlsContext tls, TlsContext::Load(config_.tls()));
    KL_ASSIGN_OR_RETURN(stores_, store::CreateStoreClient(config_.tls(), {.is_background = true}));
    metadata::CampaignConfig campaign{.cell_name = config_.node().cell(),
                                      .node_name = config_.node().name()};
    for (const v1::NodeDescription& member : GetPeers(config_, Role::kMetadata)) {
      campaign.member_channels.push_back(
          tls.CreateChannel(member.etcd_client_address(), Role::kMetadata));
    }
    KL_ASSIGN_OR_RETURN(
        server_,
        NodeServer::Start(config_, tls, *this, {attach_service_.get(), operator_service_.get()}));
    thread_ = std::jthread([this, campaign](const std::stop_token& stop) { Run(campaign, stop); });
    return absl::OkStatus();
  }

  void FillStatus(v1::NodeStatus& status) const override {
    status.set_leader(terms_.VisitTerm([](Term& /*term*/) {}).ok());
    const std::lock_guard lock(mutex_);
    status.set_serving(failure_.ok());
    status.set_detail(std::string(failure_.message()));
  }

 private:
  void Run(metadata::CampaignConfig campaign, const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const absl::Status status = RunTerm(campaign, stop);
      std::unique_lock lock(mutex_);
      is_session_lost_ = false;
      if (status.ok() || stop.stop_requested()) continue;
      LogEvent(LogLevel::kError, "term_failed", {{"error", status}});
      failure_ = status;
      changed_.wait_for(lock, stop, IsRetryable(status) ? kRetryBackoff : kFailureBackoff,
                        [] { return false; });
      failure_ = absl::OkStatus();
    }
  }

  absl::Status RunTerm(metadata::CampaignConfig& campaign, const std::stop_token& stop) {
    static auto& is_leader = GetGauge("coordinator_leader", "1 while this coordinator is active");
    const auto on_lost = [this](const absl::Status& reason) {
      LogEvent(LogLevel::kWarning, "term_lost", {{"error", reason}});
      const std::lock_guard lock(mutex_);
      is_session_lost_ = true;
      changed_.notify_all();
    };
    KL_ASSIGN_OR_RETURN(const auto session, metadata::Campaign(campaign, on_lost, stop));
    KL_ASSIGN_OR_RETURN(CellRecords records,
                        TakeOverCell(config_, *session, *stores_, campaign.min_epoch));
    KL_ASSIGN_OR_RETURN(auto term,
                        Term::Start(config_, *session, *stores_, caches_, std::move(records)));
    terms_.ReplaceTerm(std::move(term));
    is_leader.Set(1);
    LogEvent(LogLevel::kInfo, "term_started", {{"epoch", session->GetEpoch()}});
    {
      std::unique_lock lock(mutex_);
      changed_.wait(lock, stop, [this] { return is_session_lost_; });
    }
    terms_.ReplaceTerm(nullptr);
    is_leader.Set(0);
    return absl::OkStatus();
  }

  const v1::NodeConfig config_;
  ObjectCaches caches_;
  std::unique_ptr<store::StoreClient> stores_;
  TermHolder terms_;
  const std::unique_ptr<grpc::Service> attach_service_ = CreateAttachService(terms_);
  const std::unique_ptr<grpc::Service> operator_service_ = CreateOperatorService(terms_);

  // Guards the two members below.
  mutable std::mutex mutex_;
  bool is_session_lost_ = false;
  absl::Status failure_;
  std::condition_variable_any changed_;

  std::jthread thread_;
  std::unique_ptr<NodeServer> server_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> StartCoordinator(const v1::NodeConfig& config) {
  auto node = std::make_unique<CoordinatorNode>(config);
  KL_RETURN_IF_ERROR(node->Start());
  return node;
}

}  // namespace keylease::coordinator
