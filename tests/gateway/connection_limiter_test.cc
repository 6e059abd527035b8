#include "gateway/grpc/connection_limiter.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include "base/file_descriptor.h"
#include "net/grpc/rpc.h"
#include "tests/simulation/simulator/simulator.h"

namespace keylease::gateway {
namespace {

TEST(ConnectionLimiterTest, CountsTheCallsThatWaitForTheLoop) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  const FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_size = sizeof(address);
  ASSERT_EQ(bind(listener.Get(), generic_address, address_size), 0);
  ASSERT_EQ(listen(listener.Get(), 1), 0);
  ASSERT_EQ(getsockname(listener.Get(), generic_address, &address_size), 0);
  ASSERT_EQ(connect(client.Get(), generic_address, address_size), 0);
  const FileDescriptor server(accept(listener.Get(), nullptr, nullptr));
  const std::string peer_address = SocketObserver::Create(server.Get()).value().GetPeerAddress();

  simulation::Simulator simulator(1);
  ConnectionLimiter limiter(simulator.AddNode("gateway", Role::kGateway),
                            std::chrono::seconds(600));
  ASSERT_TRUE(limiter.AdmitConnection(server.Get()));
  for (const auto& [added_call_count, is_open] :
       {std::pair(2 * kMaxConcurrentCallCount, true), std::pair(1, false)}) {
    for (int index = 0; index < added_call_count; ++index) limiter.AnnounceCall(peer_address);
    simulator.RunFor(std::chrono::seconds(1));
    EXPECT_EQ(send(server.Get(), "x", 1, MSG_NOSIGNAL) == 1, is_open);
  }
}

}  // namespace
}  // namespace keylease::gateway
