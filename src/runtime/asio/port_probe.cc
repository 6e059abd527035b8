#include "runtime/asio/port_probe.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>

#include "base/status.h"
#include "runtime/asio/socket.h"

namespace keylease {
namespace {

using Clock = std::chrono::steady_clock;

PortState WaitForConnection(const FileDescriptor& socket, Clock::time_point deadline) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  const int timeout_ms = static_cast<int>(std::max<int64_t>(timeout.count(), 0));
  pollfd entry{.fd = socket.Get(), .events = POLLOUT};
  if (TEMP_FAILURE_RETRY(poll(&entry, 1, timeout_ms)) != 1) return PortState::kUnreachable;
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(socket.Get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number == 0) return PortState::kOpen;
  return error_number == ECONNREFUSED ? PortState::kRefused : PortState::kUnreachable;
}

}  // namespace

absl::StatusOr<std::vector<PortState>> ProbePorts(const std::vector<std::string>& addresses,
                                                  std::chrono::milliseconds timeout) {
  std::vector<absl::StatusOr<FileDescriptor>> sockets;
  sockets.reserve(addresses.size());
  for (const std::string& address : addresses) {
    KL_ASSIGN_OR_RETURN(const std::string numeric_address, LookUpAddress(address));
    sockets.push_back(StartConnecting(numeric_address));
  }
  const Clock::time_point deadline = Clock::now() + timeout;
  std::vector<PortState> states;
  states.reserve(sockets.size());
  for (const absl::StatusOr<FileDescriptor>& socket : sockets) {
    states.push_back(socket.ok() ? WaitForConnection(*socket, deadline) : PortState::kUnreachable);
  }
  return states;
}

}  // namespace keylease
