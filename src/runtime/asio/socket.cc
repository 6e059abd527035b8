#include "runtime/asio/socket.h"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <memory>
#include <system_error>

#include "base/metrics.h"
#include "base/status.h"

namespace keylease {
namespace {

constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 5;

using AddressList = std::unique_ptr<addrinfo, void (*)(addrinfo*)>;

absl::StatusOr<AddressList> ResolveAddress(const std::string& address, int flags = 0) {
  const size_t colon_index = address.rfind(':');
  std::string host = address.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | flags, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int result = getaddrinfo(host.c_str(), address.c_str() + (colon_index + 1), &hints, &list);
  if (result == 0) return AddressList(list, freeaddrinfo);
  return MakeError(ErrorCode::kUnavailable,
                   fmt::format("cannot resolve {}: {}", address, gai_strerror(result)));
}

// IPv4 is preferred, so that a server and its clients agree on a host name that has addresses of
// both families.
const addrinfo* ChooseAddress(const AddressList& list) {
  const addrinfo* chosen = list.get();
  while (chosen != nullptr && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  return chosen != nullptr ? chosen : list.get();
}

// Calls `attach(socket, resolved_address)` on a new socket.
template <typename Attach>
absl::StatusOr<FileDescriptor> OpenSocket(const std::string& address, std::string_view verb,
                                          const Attach& attach) {
  KL_ASSIGN_OR_RETURN(const AddressList list, ResolveAddress(address));
  const addrinfo* const chosen = ChooseAddress(list);
  FileDescriptor descriptor(
      socket(chosen->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (descriptor.IsOpen() && attach(descriptor.Get(), *chosen)) return descriptor;
  const int error_number = errno;
  return MakeSocketError(fmt::format("{} {}", verb, address), error_number);
}

void SetOption(int socket_descriptor, int level, int name, int value) {
  setsockopt(socket_descriptor, level, name, &value, sizeof(value));
}

}  // namespace

absl::Status MakeSocketError(std::string_view action, int error_number) {
  return MakeError(
      ErrorCode::kUnavailable,
      fmt::format("cannot {}: {}", action, std::generic_category().message(error_number)));
}

absl::StatusOr<FileDescriptor> ListenOnAddress(const std::string& address) {
  return OpenSocket(address, "listen on", [](int descriptor, const addrinfo& resolved) {
    SetOption(descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
    return bind(descriptor, resolved.ai_addr, resolved.ai_addrlen) == 0 &&
           listen(descriptor, SOMAXCONN) == 0;
  });
}

bool HasNumericHost(const std::string& address) {
  return ResolveAddress(address, AI_NUMERICHOST).ok();
}

absl::StatusOr<std::vector<std::string>> LookUpAddresses(const std::string& address) {
  KL_ASSIGN_OR_RETURN(const AddressList list, ResolveAddress(address));
  const int family = ChooseAddress(list)->ai_family;
  const std::string port_suffix = address.substr(address.rfind(':'));
  std::vector<std::string> addresses;
  for (const addrinfo* entry = list.get(); entry != nullptr; entry = entry->ai_next) {
    if (entry->ai_family != family) continue;
    std::array<char, NI_MAXHOST> host{};
    getnameinfo(entry->ai_addr, entry->ai_addrlen, host.data(), host.size(), nullptr, 0,
                NI_NUMERICHOST);
    addresses.push_back(family == AF_INET ? host.data() + port_suffix
                                          : fmt::format("[{}]{}", host.data(), port_suffix));
  }
  return addresses;
}

absl::StatusOr<std::string> LookUpAddress(const std::string& address) {
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> addresses, LookUpAddresses(address));
  return addresses.front();
}

absl::StatusOr<FileDescriptor> StartConnecting(const std::string& address) {
  return OpenSocket(address, "connect to", [](int descriptor, const addrinfo& resolved) {
    ConfigureConnection(descriptor);
    return connect(descriptor, resolved.ai_addr, resolved.ai_addrlen) == 0 || errno == EINPROGRESS;
  });
}

absl::Status CheckConnectError(int socket_descriptor) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(socket_descriptor, SOL_SOCKET, SO_ERROR, &error_number, &size);
  return error_number == 0 ? absl::OkStatus() : MakeSocketError("connect", error_number);
}

absl::Status CheckClientIsConnected(int socket_descriptor) {
  static auto& abandoned_count = GetCounter(
      "abandoned_handshakes_total", "Handshakes that were skipped because the client had left");
  pollfd entry{.fd = socket_descriptor, .events = POLLRDHUP};
  if (poll(&entry, 1, 0) != 1) return absl::OkStatus();
  abandoned_count.Increment();
  return MakeError(ErrorCode::kUnavailable, "the client closed the connection");
}

void ConfigureConnection(int socket_descriptor) {
  SetOption(socket_descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(socket_descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(socket_descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  SetOption(socket_descriptor, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
}

}  // namespace keylease
