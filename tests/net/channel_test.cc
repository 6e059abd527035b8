// Channel and Server on the simulator. tls_transport_test.cc has them on real sockets.
#include "net/frames/channel.h"

#include <gmock/gmock.h>

#include "tests/net/echo_server.h"
#include "tests/simulation/simulator/simulator.h"

namespace keylease::net {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;

class ChannelTest : public testing::Test {
 protected:
  ChannelTest() { StartServer("store-0"); }

  void StartServer(const std::string& name) {
    simulator_.StartNode(name, Role::kStore, [this, name](Runtime& runtime) {
      return RunEchoServer(runtime, name, request_count_);
    });
  }
  absl::StatusOr<Message> Call(std::string header, size_t payload_size = 0) {
    return simulator_.RunTask(
        channel_.Call({std::move(header), Buffer(std::string(payload_size, 'p'))}));
  }

  int request_count_ = 0;
  simulation::Simulator simulator_{1};
  Runtime& runtime_ = simulator_.AddNode("worker", Role::kWorker);
  Channel channel_{runtime_, {"store-0", Role::kStore, "store-0"}};
};

TEST_F(ChannelTest, MatchesConcurrentResponsesOfEverySize) {
  EXPECT_EQ(simulator_.RunTask(EchoEverySize(runtime_, channel_)), absl::OkStatus());
}

TEST_F(ChannelTest, IdleConnectionsDelayNoOtherClient) {
  std::vector<std::unique_ptr<Stream>> idle_streams(1000);
  for (auto& stream : idle_streams)
    stream = simulator_.RunTask(runtime_.Connect("store-0")).value();
  const TimePoint start_time = runtime_.GetTime();
  EXPECT_EQ(Call("request").status(), absl::OkStatus());
  EXPECT_LT(runtime_.GetTime() - start_time, seconds(1));
}

TEST_F(ChannelTest, SendsNothingToAnotherNodeOfTheRole) {
  StartServer("store-1");
  simulator_.RedirectAddress("store-0", "store-1");
  EXPECT_THAT(Call("request").status().ToString(), HasSubstr("but reached store store-1"));
  simulator_.RunFor(seconds(1));
  EXPECT_EQ(request_count_, 0);
}

TEST_F(ChannelTest, RefusesAClientOfAnotherRole) {
  for (const Role role : {Role::kTenant, Role::kOperator}) {
    Channel channel(simulator_.AddNode(std::string(GetRoleName(role)), role), channel_.GetServer());
    EXPECT_FALSE(simulator_.RunTask(channel.Call({"request"})).ok());
  }
  EXPECT_EQ(request_count_, 0);
}

TEST_F(ChannelTest, OnlyAnOperatorGetsTheStatus) {
  Runtime& tool = simulator_.AddNode("root", Role::kOperator);
  EXPECT_EQ(simulator_.RunTask(FetchNodeStatus(tool, channel_.GetServer())).value().name(), "echo");
  EXPECT_FALSE(simulator_.RunTask(FetchNodeStatus(runtime_, channel_.GetServer())).ok());
}

TEST_F(ChannelTest, ReconnectsToARestartedServer) {
  using Crash = simulation::Simulator::Crash;
  for (const Crash crash : {Crash::kProcess, Crash::kPowerLoss}) {
    ASSERT_TRUE(Call("first").ok());
    simulator_.CrashNode("store-0", crash);
    EXPECT_TRUE(HasErrorCode(Call("second").status(), ErrorCode::kUnavailable));
    StartServer("store-0");
    simulator_.RunFor(seconds(1));
    EXPECT_TRUE(Call("third").ok());
  }
}

TEST_F(ChannelTest, FailsTheCallsToAPausedServer) {
  ASSERT_TRUE(Call("first").ok());
  simulator_.PauseNode("store-0");
  EXPECT_THAT(Call("second").status().ToString(), HasSubstr("no response within 5.0 s"));
  EXPECT_EQ(channel_.GetBacklog().byte_count, 0);
}

TEST_F(ChannelTest, ConnectsLessOftenWhileCallsTimeOutAndAtOnceAfterAResponse) {
  const auto count_timeouts = [&](Duration duration) {
    int count = 0;
    for (const TimePoint end_time = runtime_.GetTime() + duration; runtime_.GetTime() < end_time;) {
      const TimePoint start_time = runtime_.GetTime();
      EXPECT_FALSE(Call("hold").ok());
      count += runtime_.GetTime() - start_time >= Channel::kCallTimeout ? 1 : 0;
      simulator_.RunFor(std::chrono::milliseconds(20));
    }
    return count;
  };
  count_timeouts(seconds(30));
  // Without a backoff, it would be 20.
  EXPECT_THAT(count_timeouts(seconds(100)), testing::AllOf(testing::Ge(11), testing::Le(15)));
  simulator_.RunFor(seconds(4));
  ASSERT_TRUE(Call("first").ok());
  EXPECT_FALSE(Call("hold").ok());
  simulator_.RunFor(std::chrono::milliseconds(300));
  EXPECT_TRUE(Call("second").ok());
}

TEST_F(ChannelTest, ATransferOnASlowLinkTakesAsLongAsItNeeds) {
  for (const bool is_request_slow : {true, false}) {
    simulator_.SetLink("worker", "store-0", {.bytes_per_second = is_request_slow ? 50'000U : 0});
    simulator_.SetLink("store-0", "worker", {.bytes_per_second = is_request_slow ? 0 : 50'000U});
    EXPECT_EQ(Call("large payload", 3'000'000).status(), absl::OkStatus());
    EXPECT_EQ(Call(std::string(1'000'000, 'h')).status(), absl::OkStatus());
    std::vector<Task<absl::Status>> calls;
    while (calls.size() < 200) {
      calls.push_back(CheckEcho(channel_, "small", Buffer(std::string(5000, 'p'))));
    }
    EXPECT_EQ(simulator_.RunTask(WhenAllSucceed(runtime_, std::move(calls))), absl::OkStatus());
  }
}

TEST_F(ChannelTest, ASlowTransferFailsFiveSecondsAfterItsLastProgress) {
  simulator_.SetLink("worker", "store-0", {.bytes_per_second = 100'000});
  std::optional<absl::Status> status;
  TaskGroup calls;
  calls.Spawn(ForwardResult(CheckEcho(channel_, "large", Buffer(std::string(4'000'000, 'p'))),
                            [&](absl::Status result) { status = std::move(result); }));
  simulator_.RunFor(seconds(20));
  ASSERT_EQ(status, std::nullopt);
  simulator_.PauseNode("store-0");
  simulator_.RunFor(std::chrono::milliseconds(5010));
  ASSERT_TRUE(status.has_value());
  EXPECT_THAT(status->ToString(), HasSubstr("no response"));
}

TEST_F(ChannelTest, LaterSlowCallsDoNotHideOneWithoutAResponse) {
  simulator_.SetLink("store-0", "worker", {.bytes_per_second = 100'000});
  TaskGroup calls;
  calls.Spawn(IgnoreResult(channel_.Call({"hold"})));
  const TimePoint start_time = runtime_.GetTime();
  for (int index = 0; index < 20 && Call("slow", 200'000).ok();) ++index;
  EXPECT_LT(runtime_.GetTime() - start_time, seconds(12));
}

TEST_F(ChannelTest, ASlowTransferThatNoCallerAwaitsEnds) {
  simulator_.SetLink("store-0", "worker", {.bytes_per_second = 100'000});
  const Message request{"large", Buffer(std::string(4'000'000, 'p'))};
  EXPECT_FALSE(simulator_.RunTask(WithTimeout(runtime_, seconds(10), channel_.Call(request))).ok());
  simulator_.RunFor(seconds(2));
  EXPECT_EQ(channel_.GetBacklog().byte_count, 0);
}

TEST_F(ChannelTest, WithdrawsACancelledRequestThatIsStillQueued) {
  simulator_.PauseNode("store-0");
  EXPECT_FALSE(
      simulator_.RunTask(WithTimeout(runtime_, seconds(1), channel_.Call({"first"}))).ok());
  simulator_.ResumeNode("store-0");
  EXPECT_TRUE(Call("second").ok());
  EXPECT_EQ(request_count_, 1);
}

TEST_F(ChannelTest, ServerStopsReadingWhileItsRequestsAreUnfinished) {
  TaskGroup calls;
  for (int index = 0; index < 5000; ++index) calls.Spawn(IgnoreResult(channel_.Call({"hold"})));
  simulator_.RunFor(seconds(2));
  EXPECT_EQ(request_count_, 4096);
}

TEST_F(ChannelTest, BacklogAgeExcludesTheAllowedDelay) {
  TaskGroup calls;
  calls.Spawn(
      IgnoreResult(channel_.Call({"hold"}, {.response_size = 7, .allowed_delay = seconds(1)})));
  simulator_.RunFor(seconds(3));
  EXPECT_EQ(channel_.GetBacklog().oldest_call_age, seconds(2));
  EXPECT_EQ(channel_.GetBacklog().byte_count, 7);
}

TEST_F(ChannelTest, ConnectionEndsWithEitherCertificate) {
  for (const std::string name : {"worker", "store-0"}) {
    Channel channel(runtime_, channel_.GetServer());
    simulator_.SetCertificateExpiry(name, runtime_.GetUnixMilliseconds() + 100'000);
    ASSERT_TRUE(simulator_.RunTask(channel.Call({"valid"})).ok());
    simulator_.RunFor(seconds(101));
    EXPECT_FALSE(simulator_.RunTask(channel.Call({"expired"})).ok());
    simulator_.SetCertificateExpiry(name, UINT64_MAX);
    simulator_.RunFor(seconds(1));
    EXPECT_TRUE(simulator_.RunTask(channel.Call({"renewed"})).ok());
  }
  EXPECT_EQ(request_count_, 4);
}

TEST_F(ChannelTest, RefusesAHeaderAboveTheLimit) {
  EXPECT_THAT(Call(std::string(kMaxHeaderSize + 1, 'h')).status().ToString(), HasSubstr("limits"));
}

}  // namespace
}  // namespace keylease::net
