#include "tests/support/tcp_relay.h"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <array>
#include <chrono>
#include <stdexcept>

#include "tests/support/test_authority.h"

namespace keylease::test {
namespace {

// Returns a socket on which `function`, bind or connect, has succeeded, or else -1.
int OpenSocket(const std::string& address, int (*function)(int, const sockaddr*, socklen_t)) {
  const size_t colon = address.find(':');
  sockaddr_in parsed{.sin_family = AF_INET,
                     .sin_port = htons(std::stoi(address.substr(colon + 1)))};
  inet_pton(AF_INET, address.substr(0, colon).c_str(), &parsed.sin_addr);
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (function(descriptor, reinterpret_cast<sockaddr*>(&parsed), sizeof parsed) == 0) {
    return descriptor;
  }
  close(descriptor);
  return -1;
}

}  // namespace

TcpRelay::TcpRelay(const std::string& server_address, size_t bytes_per_second)
    : server_address_(server_address),
      bytes_per_second_(bytes_per_second),
      address_(PickLoopbackAddress()) {
  if (listen(sockets_.emplace_back(OpenSocket(address_, bind)).Get(), SOMAXCONN) != 0) {
    throw std::runtime_error("cannot listen at " + address_);
  }
  acceptor_ = std::jthread([this](const std::stop_token& stop) { AcceptConnections(stop); });
}

void TcpRelay::AcceptConnections(const std::stop_token& stop) {
  const int listener = sockets_.front().Get();
  const std::stop_callback interrupt(stop, [&] { shutdown(listener, SHUT_RDWR); });
  for (int client = 0; (client = accept4(listener, nullptr, nullptr, SOCK_CLOEXEC)) >= 0;) {
    sockets_.emplace_back(client);
    const int server = sockets_.emplace_back(OpenSocket(server_address_, connect)).Get();
    const size_t index = connection_count_++;
    const auto forward = std::bind_front(&TcpRelay::ForwardBytes, this);
    forwarders_.emplace_back(forward, index, client, server);
    forwarders_.emplace_back(forward, index, server, client);
  }
}

void TcpRelay::ForwardBytes(const std::stop_token& stop, size_t connection_index, int source,
                            int destination) const {
  const std::stop_callback interrupt(stop, [&] {
    shutdown(source, SHUT_RDWR);
    shutdown(destination, SHUT_RDWR);
  });
  std::array<char, 16384> buffer;
  for (ssize_t size = 0; (size = recv(source, buffer.data(), buffer.size(), 0)) > 0;) {
    if (connection_index < dropped_count_) continue;
    if (send(destination, buffer.data(), size, MSG_NOSIGNAL) != size) break;
    if (bytes_per_second_ > 0) {
      std::this_thread::sleep_for(std::chrono::duration<double>(1.0 * size / bytes_per_second_));
    }
  }
  if (connection_index >= dropped_count_) shutdown(destination, SHUT_RDWR);
}

}  // namespace keylease::test
