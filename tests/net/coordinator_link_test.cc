#include "net/frames/coordinator_link.h"

#include <gmock/gmock.h>

#include "keylease/v1/coordinator.pb.h"
#include "net/frames/server.h"
#include "tests/simulation/simulator/simulator.h"

namespace keylease::net {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;
using ServerEnd = MessageStream<v1::GatewayToCoordinator, v1::CoordinatorToGateway>;

// Coordinator "N" sends the epoch N + 1 if it is in `active_indexes_`, and otherwise disconnects.
class CoordinatorLinkTest : public testing::Test {
 protected:
  CoordinatorLinkTest() {
    for (const int index : {0, 1}) {
      simulator_.StartNode(
          std::to_string(index), Role::kCoordinator,
          [this, index](Runtime& runtime) { return RunCoordinator(runtime, index); });
    }
  }

  Task<void> RunCoordinator(Runtime& runtime, int index) {
    const Server server(
        runtime, runtime.Listen(std::to_string(index)).value(),
        {.allowed_roles = {Role::kGateway}, .handle_stream = [&](Connection connection) {
           return ServeStream(runtime, index, std::move(connection));
         }});
    co_await WaitUntilCancelled();
  }

  Task<void> ServeStream(Runtime& runtime, int index, Connection connection) {
    if (!active_indexes_.contains(index)) co_return;
    ServerEnd stream(runtime, std::move(connection));
    stream.GetOutbox().set_epoch(index + 1);
    co_await IgnoreResult(stream.Run([this](v1::GatewayToCoordinator& message) {
      ++message_count_;
      for (const auto& request : message.requests()) request_ids_.push_back(request.id());
    }));
  }

  std::set<int> active_indexes_ = {1};
  int message_count_ = 0;
  std::vector<uint64_t> request_ids_;
  // The received epochs, and zero for each detachment.
  std::vector<uint64_t> events_;
  simulation::Simulator simulator_{1};
  CoordinatorLink<v1::CoordinatorToGateway, v1::GatewayToCoordinator> link_{
      simulator_.AddNode("gateway", Role::kGateway),
      {{"0", Role::kCoordinator, "0"}, {"1", Role::kCoordinator, "1"}},
      {[] {}, [this](auto& message) { events_.push_back(message.epoch()); },
       [this] { events_.push_back(0); }}};
};

TEST_F(CoordinatorLinkTest, StaysAttachedWhileIdleAndBatchesWhatIsSentTogether) {
  EXPECT_EQ(link_.GetOutbox(), nullptr);
  simulator_.RunFor(seconds(60));
  for (const int id : {1, 2, 3}) link_.GetOutbox()->add_requests()->set_id(id);
  simulator_.RunFor(seconds(1));
  EXPECT_THAT(events_, ElementsAre(2));
  EXPECT_THAT(request_ids_, ElementsAre(1, 2, 3));
  EXPECT_EQ(message_count_, 1);
}

TEST_F(CoordinatorLinkTest, StaysAttachedWhileALargeMessageCrossesASlowLink) {
  simulator_.RunFor(seconds(5));
  simulator_.SetLink("gateway", "1", {.bytes_per_second = 50'000});
  for (uint64_t id = 0; id < 200'000; ++id) link_.GetOutbox()->add_requests()->set_id(id);
  simulator_.RunFor(seconds(60));
  EXPECT_THAT(events_, ElementsAre(2));
  EXPECT_EQ(request_ids_.size(), 200'000);
}

Task<void> CountAndIgnoreConnections(Runtime& runtime, std::string address, int& count) {
  const std::unique_ptr<Listener> listener = runtime.Listen(address).value();
  for (std::vector<std::unique_ptr<Stream>> streams;; ++count) {
    streams.push_back((co_await listener->Accept()).value());
  }
}

// Each abandoned connection costs a busy coordinator a handshake, times the number of workers.
TEST_F(CoordinatorLinkTest, ConnectsRarelyToCoordinatorsThatAreTooBusyToRespond) {
  int connection_count = 0;
  for (const std::string name : {"0", "1"}) {
    simulator_.CrashNode(name, simulation::Simulator::Crash::kProcess);
    simulator_.StartNode(name, Role::kCoordinator, [&, name](Runtime& runtime) {
      return CountAndIgnoreConnections(runtime, name, connection_count);
    });
  }
  simulator_.RunFor(seconds(60));
  connection_count = 0;
  simulator_.RunFor(seconds(100));
  EXPECT_THAT(connection_count, testing::AllOf(testing::Gt(5), testing::Lt(40)));
  // The streams refer to the count.
  for (const char* name : {"0", "1"}) simulator_.CrashNode(name);
}

TEST_F(CoordinatorLinkTest, BurstAboveTheMessageLimitArrivesInOrder) {
  simulator_.RunFor(seconds(1));
  for (const int id : {1, 2, 3}) {
    v1::TenantRequest& request = *link_.GetOutbox()->add_requests();
    request.set_id(id);
    request.mutable_tenant()->assign(kMaxHeaderSize / 3 + 1, 't');
  }
  simulator_.RunFor(seconds(2));
  EXPECT_THAT(request_ids_, ElementsAre(1, 2, 3));
}

TEST_F(CoordinatorLinkTest, LeavesAPausedCoordinatorOnlyForAnActiveOne) {
  simulator_.RunFor(seconds(1));
  simulator_.PauseNode("1");
  simulator_.RunFor(seconds(5));
  EXPECT_THAT(events_, ElementsAre(2));
  active_indexes_.insert(0);
  simulator_.RunFor(seconds(1));
  EXPECT_THAT(events_, ElementsAre(2, 0, 1));
}

TEST_F(CoordinatorLinkTest, IgnoresAFormerLeaderThatRespondsLate) {
  simulator_.RunFor(seconds(1));
  active_indexes_.insert(0);
  simulator_.SetLink("0", "gateway", {.is_blocked = true});
  simulator_.PauseNode("1");
  simulator_.RunFor(seconds(3));
  simulator_.ResumeNode("1");
  simulator_.RunFor(seconds(1));
  simulator_.RepairNetwork();
  simulator_.RunFor(seconds(10));
  EXPECT_THAT(events_, ElementsAre(2));
}

TEST_F(CoordinatorLinkTest, DetachesAfterTheLimitOfMissedHeartbeatsAndReturns) {
  simulator_.RunFor(seconds(1));
  simulator_.SetLink("1", "gateway", {.is_blocked = true});
  simulator_.RunFor(seconds(12));
  EXPECT_FALSE(link_.IsAttached());
  simulator_.RepairNetwork();
  simulator_.RunFor(seconds(2));
  EXPECT_THAT(events_, ElementsAre(2, 0, 2));
}

}  // namespace
}  // namespace keylease::net
