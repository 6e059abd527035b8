#include "metadata/peer_port_probe.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>

#include "runtime/asio/socket.h"

namespace keylease::metadata {
namespace {

// Allows for one retransmission of a connection request.
constexpr std::chrono::milliseconds kConnectTimeout{1200};

// Returns the `errno` of the connection attempt, or 0.
int WaitForConnection(const FileDescriptor& socket, TimePoint deadline) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
      std::max<Duration>(deadline - std::chrono::steady_clock::now(), {}));
  pollfd entry{.fd = socket.Get(), .events = POLLOUT};
  if (TEMP_FAILURE_RETRY(poll(&entry, 1, static_cast<int>(timeout.count()))) != 1) return ETIMEDOUT;
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(socket.Get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  return error_number;
}

}  // namespace

std::vector<std::string> FindBlockedPeers(const std::vector<v1::NodeDescription>& nodes,
                                          const MemberStates& peer_states) {
  std::vector<absl::StatusOr<FileDescriptor>> sockets;
  sockets.reserve(nodes.size());
  for (const v1::NodeDescription& node : nodes) {
    const absl::StatusOr<std::string> address = LookUpAddress(node.etcd_peer_address());
    // Each further lookup could take seconds too, and a failed one says nothing about the port.
    if (!address.ok()) return {};
    sockets.push_back(StartConnecting(*address));
  }
  const TimePoint deadline = std::chrono::steady_clock::now() + kConnectTimeout;
  std::vector<std::string> names;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const std::string& name = nodes[index].name();
    const auto state = std::ranges::find(peer_states, name, &v1::MemberState::name);
    const bool is_listening =
        state != peer_states.end() && state->integrity() != v1::MemberState::UNCHECKED;
    const int error_number =
        sockets[index].ok() ? WaitForConnection(*sockets[index], deadline) : EHOSTUNREACH;
    if (error_number != 0 && (error_number != ECONNREFUSED || is_listening)) names.push_back(name);
  }
  return names;
}

}  // namespace keylease::metadata
