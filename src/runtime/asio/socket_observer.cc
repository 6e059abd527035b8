#include "runtime/asio/socket_observer.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>

#include "absl/strings/str_replace.h"
#include "base/file_descriptor.h"

namespace keylease {
namespace {

std::string FormatHost(int family, const void* host) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(family, host, text.data(), text.size());
  return family == AF_INET ? text.data() : fmt::format("[{}]", text.data());
}

std::string FormatAddress(const sockaddr_storage& address) {
  if (address.ss_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address);
    return fmt::format("{}:{}", FormatHost(AF_INET, &ipv4.sin_addr), ntohs(ipv4.sin_port));
  }
  constexpr size_t kMappedIpv4Offset = 12;
  const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address);
  const std::string host = IN6_IS_ADDR_V4MAPPED(&ipv6.sin6_addr)
                               ? FormatHost(AF_INET, &ipv6.sin6_addr.s6_addr[kMappedIpv4Offset])
                               : FormatHost(AF_INET6, &ipv6.sin6_addr);
  return fmt::format("{}:{}", host, ntohs(ipv6.sin6_port));
}

}  // namespace

std::optional<SocketObserver> SocketObserver::Create(int descriptor) {
  sockaddr_storage address{};
  socklen_t address_size = sizeof(address);
  struct stat file{};
  if (getpeername(descriptor, reinterpret_cast<sockaddr*>(&address), &address_size) != 0 ||
      fstat(descriptor, &file) != 0) {
    return std::nullopt;
  }
  SocketObserver observer;
  observer.descriptor_ = descriptor;
  observer.device_ = file.st_dev;
  observer.inode_ = file.st_ino;
  observer.peer_address_ = FormatAddress(address);
  return observer;
}

bool SocketObserver::IsSameSocket(int descriptor) const {
  struct stat file{};
  return fstat(descriptor, &file) == 0 && file.st_dev == device_ && file.st_ino == inode_;
}

std::optional<SocketObserver::Traffic> SocketObserver::ReadTraffic() const {
  tcp_info counters{};
  socklen_t size = sizeof(counters);
  getsockopt(descriptor_, IPPROTO_TCP, TCP_INFO, &counters, &size);
  // The number never returns to this socket, so the check covers the earlier call too.
  if (!IsSameSocket(descriptor_)) return std::nullopt;
  return Traffic{counters.tcpi_bytes_received, counters.tcpi_bytes_acked,
                 counters.tcpi_notsent_bytes > 0};
}

bool SocketObserver::HasUnreadBytes() const {
  int byte_count = 0;
  return ioctl(descriptor_, FIONREAD, &byte_count) == 0 && byte_count > 0 &&
         IsSameSocket(descriptor_);
}

void SocketObserver::ShutDown() const {
  // Closing a copy of another file would release the process's locks on it.
  if (!IsSameSocket(descriptor_)) return;
  // The owner cannot close the copy between the check and its use. Without a free descriptor, that
  // race is preferable to a connection that stays open.
  const FileDescriptor copy(fcntl(descriptor_, F_DUPFD_CLOEXEC, 0));
  const int descriptor = copy.IsOpen() ? copy.Get() : descriptor_;
  if (IsSameSocket(descriptor)) shutdown(descriptor, SHUT_RDWR);
}

std::string ConvertGrpcPeerAddress(std::string_view peer_uri) {
  std::string address(peer_uri.substr(peer_uri.find(':') + 1));
  if (peer_uri.starts_with("ipv4:")) return address;
  absl::StrReplaceAll({{"%5B", "["}, {"%5D", "]"}}, &address);
  // A link-local address has a zone.
  if (const size_t zone_index = address.find('%'); zone_index != std::string::npos) {
    address.erase(zone_index, address.rfind(']') - zone_index);
  }
  return address;
}

}  // namespace keylease
