#include "metadata/peer_port_probe.h"

#include <algorithm>
#include <chrono>

#include "runtime/asio/port_probe.h"

namespace keylease::metadata {
namespace {

// Allows for one retransmission of a connection request.
constexpr std::chrono::milliseconds kConnectTimeout{1200};

}  // namespace

std::vector<std::string> FindBlockedPeers(const std::vector<v1::NodeDescription>& nodes,
                                          const MemberStates& peer_states) {
  std::vector<std::string> addresses;
  addresses.reserve(nodes.size());
  for (const v1::NodeDescription& node : nodes) addresses.push_back(node.etcd_peer_address());
  const absl::StatusOr<std::vector<PortState>> ports = ProbePorts(addresses, kConnectTimeout);
  // A failed lookup says nothing about the ports.
  if (!ports.ok()) return {};
  std::vector<std::string> names;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const std::string& name = nodes[index].name();
    const auto state = std::ranges::find(peer_states, name, &v1::MemberState::name);
    const bool is_listening =
        state != peer_states.end() && state->integrity() != v1::MemberState::UNCHECKED;
    const PortState port = (*ports)[index];
    if (port == PortState::kUnreachable || (port == PortState::kRefused && is_listening)) {
      names.push_back(name);
    }
  }
  return names;
}

}  // namespace keylease::metadata
