#include "net/hosted_node.h"

#include <unistd.h>

#include <ctime>

#include "net/credential_monitor.h"
#include "net/peer_key.h"
#include "runtime/sent_bytes.h"

namespace keylease {

v1::NodeStatus HostedNode::GetStatus() const {
  v1::NodeStatus status;
  status.set_name(description_.name());
  status.set_role(description_.role());
  status.set_pid(getpid());
  status.set_cpu_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  status.set_sent_bytes(static_cast<uint64_t>(GetSentBytesCounter().Value()));
  *status.mutable_credentials() = CredentialMonitor::GetAppliedStatus();
  status.mutable_configured_peer_names()->Assign(configured_peer_names_.begin(),
                                                 configured_peer_names_.end());
  status.set_serving(true);
  FillStatus(status);
  return status;
}

void HostedNode::RecordConfiguredPeers(const v1::NodeConfig& config) {
  for (const v1::NodeDescription& peer : config.peers()) {
    if (peer.is_spare() || peer.role() == GetRoleName(Role::kCoordinator)) {
      configured_peer_names_.push_back(peer.name());
      configured_peer_names_.push_back(FormatPeerKey(peer));
    }
  }
}

void ReportProblem(v1::NodeStatus& status, std::string_view reason) {
  status.set_serving(false);
  status.mutable_detail()->append(status.detail().empty() ? "" : "; ").append(reason);
}

}  // namespace keylease
