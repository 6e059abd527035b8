#include "gateway/grpc/connection_limiter.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <thread>

#include "base/file_descriptor.h"
#include "net/grpc/rpc.h"
#include "tests/simulation/simulator/simulator.h"

namespace keylease::gateway {
namespace {

// Both ends of a blocking TCP connection.
struct SocketPair {
  SocketPair() {
    const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t address_size = sizeof(address);
    EXPECT_EQ(bind(listener.Get(), generic_address, address_size), 0);
    EXPECT_EQ(listen(listener.Get(), 1), 0);
    EXPECT_EQ(getsockname(listener.Get(), generic_address, &address_size), 0);
    EXPECT_EQ(connect(client.Get(), generic_address, address_size), 0);
    server = FileDescriptor(accept(listener.Get(), nullptr, nullptr));
    peer_address = SocketObserver::Create(server.Get()).value().GetPeerAddress();
  }

  bool IsOpen() const { return send(server.Get(), "x", 1, MSG_NOSIGNAL) == 1; }
  void Upload(size_t mebibyte_count) const {
    std::string buffer(size_t{1} << 20, 'x');
    const std::jthread sender([&, content = buffer] {
      for (size_t index = 0; index < mebibyte_count; ++index) {
        EXPECT_EQ(send(client.Get(), content.data(), content.size(), 0), content.size());
      }
    });
    for (size_t index = 0; index < mebibyte_count; ++index) {
      EXPECT_EQ(recv(server.Get(), buffer.data(), buffer.size(), MSG_WAITALL), buffer.size());
    }
  }

  const FileDescriptor client{socket(AF_INET, SOCK_STREAM, 0)};
  FileDescriptor server;
  std::string peer_address;
};

TEST(ConnectionLimiterTest, TheOldestUploadContinuesAtTheLimitOfBufferedBytes) {
  simulation::Simulator simulator(1);
  ConnectionLimiter limiter(simulator.AddNode("gateway", Role::kGateway),
                            std::chrono::seconds(600));
  const std::array<SocketPair, 11> connections;
  std::vector<std::unique_ptr<ConnectionLimiter::OpenCall>> calls;
  // The oldest has received the most, and the last exceeds the limit of 1024 MiB.
  for (const SocketPair& connection : connections) {
    ASSERT_TRUE(limiter.AdmitConnection(connection.server.Get()));
    limiter.AnnounceCall(connection.peer_address);
    calls.emplace_back(
        new auto(limiter.BeginCall(connection.peer_address, std::to_string(calls.size()))));
    connection.Upload(101 - calls.size());
    simulator.RunFor(std::chrono::milliseconds(200));
  }
  EXPECT_TRUE(connections.front().IsOpen());
  EXPECT_EQ(std::ranges::count(connections, false, &SocketPair::IsOpen), 1);
}

TEST(ConnectionLimiterTest, CountsTheCallsThatWaitForTheLoop) {
  const SocketPair connection;
  simulation::Simulator simulator(1);
  ConnectionLimiter limiter(simulator.AddNode("gateway", Role::kGateway),
                            std::chrono::seconds(600));
  ASSERT_TRUE(limiter.AdmitConnection(connection.server.Get()));
  for (const auto& [added_call_count, is_open] :
       {std::pair(2 * kMaxConcurrentCallCount, true), std::pair(1, false)}) {
    for (int index = 0; index < added_call_count; ++index)
      limiter.AnnounceCall(connection.peer_address);
    simulator.RunFor(std::chrono::seconds(1));
    EXPECT_EQ(connection.IsOpen(), is_open);
  }
}

}  // namespace
}  // namespace keylease::gateway
