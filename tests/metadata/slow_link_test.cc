// A metadata node whose link is slow or cut.
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <deque>
#include <thread>

#include "base/file_io.h"
#include "metadata/leader_link.h"
#include "net/node.h"
#include "runtime/asio/socket.h"
#include "tests/metadata/metadata_fixture.h"
#include "tests/support/wait_until.h"

namespace keylease::metadata {
namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;
using testing::ElementsAre;
using testing::Key;

// Forwards the connections to `address`. Unlike test::TcpRelay, it adds a latency in each direction
// without limiting the rate.
class DelayingRelay {
 public:
  DelayingRelay(const std::string& address, std::string server_address)
      : server_address_(std::move(server_address)), listener_(ListenOnAddress(address).value()) {}

  // It also applies to the bytes in flight.
  void SetDelay(milliseconds delay) { delay_ = delay; }

 private:
  static bool WaitUntilReady(int socket, int16_t events) {
    pollfd request{.fd = socket, .events = events};
    return poll(&request, 1, /*timeout=*/5) == 1;
  }

  void AcceptConnections(const std::stop_token& stop) {
    std::list<FileDescriptor> sockets;
    std::list<std::jthread> forwarders;
    while (!stop.stop_requested()) {
      if (!WaitUntilReady(listener_.Get(), POLLIN)) continue;
      FileDescriptor client(accept4(listener_.Get(), {}, {}, SOCK_CLOEXEC | SOCK_NONBLOCK));
      absl::StatusOr<FileDescriptor> server = StartConnecting(server_address_);
      if (!client.IsOpen() || !server.ok()) continue;
      const auto forward = std::bind_front(&DelayingRelay::ForwardBytes, this);
      forwarders.emplace_back(forward, client.Get(), server->Get());
      forwarders.emplace_back(forward, server->Get(), client.Get());
      sockets.push_back(std::move(client));
      sockets.push_back(*std::move(server));
    }
  }

  void ForwardBytes(const std::stop_token& stop, int source, int destination) const {
    std::deque<std::pair<Clock::time_point, std::string>> chunks;
    std::array<char, 16384> buffer;
    // The end of the stream is an empty chunk, so it is delayed too.
    for (bool is_open = true; !stop.stop_requested() && (is_open || !chunks.empty());) {
      if (WaitUntilReady(is_open ? source : -1, POLLIN)) {
        const ssize_t size = recv(source, buffer.data(), buffer.size(), 0);
        is_open = size > 0;
        chunks.emplace_back(Clock::now(), std::string(buffer.data(), is_open ? size : 0));
      }
      while (!chunks.empty() && Clock::now() >= chunks.front().first + delay_.load() &&
             WaitUntilReady(destination, POLLOUT)) {
        std::string& bytes = chunks.front().second;
        const ssize_t size = send(destination, bytes.data(), bytes.size(), MSG_NOSIGNAL);
        if (size < 0 || bytes.erase(0, size).empty()) chunks.pop_front();
      }
    }
    shutdown(destination, SHUT_RDWR);
  }

  const std::string server_address_;
  const FileDescriptor listener_;
  std::atomic<milliseconds> delay_;
  std::jthread acceptor_{std::bind_front(&DelayingRelay::AcceptConnections, this)};
};

class SlowLinkTest : public MetadataFixture {
 protected:
  static constexpr char kNode[] = "metadata-0";

  // Makes the node listen on another loopback address, behind relays at its own.
  SlowLinkTest() {
    KillMembers({kNode});
    const std::filesystem::path path = cluster_.GetDirectory().GetConfigPath(kNode);
    v1::NodeConfig config;
    test::ThrowIfError(ReadProtoJson(path, config));
    const std::string listen_address = test::PickLoopbackAddress();
    config.set_listen_address(listen_address);
    test::ThrowIfError(WriteFileAtomically(path, FormatProtoJson(config)));
    const v1::NodeDescription& node = config.node();
    for (const std::string& address :
         {node.address(), node.etcd_client_address(), node.etcd_peer_address()}) {
      // The kernel ends the etcd of a killed supervisor asynchronously.
      EXPECT_TRUE(test::WaitUntil([&] { return ListenOnAddress(address).ok(); }));
      relays_.emplace_back(address, GetBindAddress(config, address));
    }
    StartMembers({kNode});
    WaitUntilServing(members_);
    WriteRecord("base");
  }

  bool IsLeader(const std::string& name) const {
    const auto status = Await(clients_by_name_.at(name)->GetStatus());
    return status.ok() && status->leader() == status->header().member_id();
  }

  void MakeLeader(const std::string& name) const {
    const uint64_t id = Await(clients_by_name_.at(name)->GetStatus()).value().header().member_id();
    ASSERT_TRUE(test::WaitUntil([&] {
      for (const auto& [other_name, client] : clients_by_name_) {
        if (IsLeader(other_name)) Await(client->TransferLeadership(id)).IgnoreError();
      }
      return IsLeader(name);
    }));
  }

  bool HasLogged(const std::string& name, const std::string& text) const {
    return ReadFile(cluster_.GetDirectory().GetLogPath(name))->find(text) != std::string::npos;
  }

  // The last is that of etcd's peer port.
  std::list<DelayingRelay> relays_;
  const std::map<std::string, EtcdClient*> clients_by_name_ = [this] {
    std::map<std::string, EtcdClient*> clients;
    for (const std::string& name : members_)
      clients[name] = &ConnectToMember(name, Role::kMetadata);
    return clients;
  }();
};

TEST_F(SlowLinkTest, ALeaderBehindALinkWithLatencyIsReplaced) {
  MakeLeader(kNode);
  for (DelayingRelay& relay : relays_) relay.SetDelay(milliseconds(200));
  EXPECT_TRUE(test::WaitUntil([&] { return IsLeader("metadata-1") || IsLeader("metadata-2"); }));
  WriteRecord("later");
}

TEST_F(SlowLinkTest, AVoterThatWasCutOffOutlastsTheLossOfTheLeader) {
  MakeLeader("metadata-1");
  relays_.back().SetDelay(std::chrono::hours(1));
  ASSERT_TRUE(test::WaitUntil([&] {
    return HasLogged(kNode, "etcd_stall_tolerated") || HasLogged(kNode, "not reached a quorum");
  }));
  KillMembers({"metadata-1"});
  relays_.back().SetDelay(milliseconds(0));
  WaitUntilServing({kNode, "metadata-2"});
  EXPECT_THAT(ReadShard(), ElementsAre(Key("base")));
}

v1::MemberState MakeFollower(const std::string& name, uint64_t leader_round_trip_ms) {
  v1::MemberState member;
  member.set_name(name);
  member.set_running(true);
  member.set_integrity(v1::MemberState::INTACT);
  member.mutable_round_trips_us()->insert(
      {{"a", 1000}, {"b", 1000}, {"leader", 1000 * leader_round_trip_ms}});
  return member;
}

TEST(LeaderLinkTest, OneFollowerAsksAndOnlyIfBothAreFarFromTheLeader) {
  v1::MemberState first = MakeFollower("a", 400);
  EXPECT_TRUE(ShouldRequestLeadership(first, MakeFollower("b", 400), "leader"));
  EXPECT_FALSE(ShouldRequestLeadership(MakeFollower("b", 400), first, "leader"));
  EXPECT_FALSE(ShouldRequestLeadership(first, MakeFollower("b", 1), "leader"));
  first.set_disk_latency_us(1'000'000);
  EXPECT_FALSE(ShouldRequestLeadership(first, MakeFollower("b", 400), "leader"));
  EXPECT_TRUE(ShouldRequestLeadership(MakeFollower("b", 400), first, "leader"));
}

TEST(LeaderLinkTest, OnlyTheMemberThatReachesBothOthersLeadsACutOffFollower) {
  v1::MemberState connected = MakeFollower("a", 1);
  connected.set_has_quorum(true);
  v1::MemberState cut_off = MakeFollower("b", 1500);
  EXPECT_TRUE(ShouldLeadCutOffFollower(connected, cut_off, "leader"));
  EXPECT_FALSE(ShouldLeadCutOffFollower(cut_off, connected, "leader"));
  // The cause of a missing quorum is not the link to the leader.
  EXPECT_FALSE(ShouldLeadCutOffFollower(connected, MakeFollower("b", 1), "leader"));
  v1::MemberState stalled = MakeFollower("b", 1);
  stalled.set_is_replication_stalled(true);
  EXPECT_TRUE(ShouldLeadCutOffFollower(connected, stalled, "leader"));
  stalled.set_disk_latency_us(1'000'000);
  EXPECT_FALSE(ShouldLeadCutOffFollower(connected, stalled, "leader"));

  // After the transfer, neither rule returns the leadership from "a".
  v1::MemberState former_leader = connected;
  former_leader.set_name("leader");
  (*former_leader.mutable_round_trips_us())["b"] = 1'500'000;
  EXPECT_FALSE(ShouldLeadCutOffFollower(former_leader, cut_off, "a"));
  EXPECT_FALSE(ShouldRequestLeadership(former_leader, cut_off, "a"));
  EXPECT_FALSE(ShouldRequestLeadership(cut_off, former_leader, "a"));

  v1::MemberState isolated = cut_off;
  (*isolated.mutable_round_trips_us())["a"] = 1'500'000;
  EXPECT_FALSE(ShouldLeadCutOffFollower(connected, isolated, "leader"));
  v1::MemberState damaged = connected;
  damaged.set_integrity(v1::MemberState::DAMAGED);
  EXPECT_FALSE(ShouldLeadCutOffFollower(damaged, cut_off, "leader"));
  v1::MemberState slow = connected;
  slow.set_disk_latency_us(1'000'000);
  // No other leader would permit a takeover.
  EXPECT_TRUE(ShouldLeadCutOffFollower(slow, cut_off, "leader"));
  cut_off.set_has_quorum(true);
  EXPECT_FALSE(ShouldLeadCutOffFollower(connected, cut_off, "leader"));
}

}  // namespace
}  // namespace keylease::metadata
