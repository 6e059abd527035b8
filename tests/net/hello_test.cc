#include "net/frames/hello.h"

#include <gmock/gmock.h>

#include "base/cluster_version.h"
#include "tests/net/echo_server.h"
#include "tests/simulation/simulator/simulator.h"

namespace keylease::net {
namespace {

using testing::HasSubstr;

v1::Hello MakeHello(uint32_t min_peer_version, uint32_t newest_version, uint32_t cluster_version) {
  v1::Hello hello;
  hello.set_min_peer_version(min_peer_version);
  hello.set_newest_version(newest_version);
  hello.set_cluster_version(cluster_version);
  return hello;
}

// Sends a request as a program of another release would.
Task<absl::Status> CallWithHello(Runtime& runtime, std::string hello) {
  KL_CO_ASSIGN_OR_RETURN(const auto stream, co_await runtime.Connect("store-0"));
  KL_CO_RETURN_IF_ERROR((co_await stream->Authenticate()).status());
  KL_CO_RETURN_IF_ERROR(co_await WriteFrame(*stream, kHelloCallId, std::move(hello)));
  KL_CO_RETURN_IF_ERROR(co_await WriteFrame(*stream, 0, "request"));
  KL_CO_RETURN_IF_ERROR((co_await ReadHello(*stream)).status());
  co_return (co_await ReadFrame(*stream)).status();
}

class HelloTest : public testing::Test {
 protected:
  HelloTest() {
    simulator_.StartNode("store-0", Role::kStore, [this](Runtime& runtime) {
      server_ = &runtime;
      return RunEchoServer(runtime, "store-0", request_count_);
    });
    simulator_.RunFor(std::chrono::seconds(1));
  }
  absl::Status Call(const v1::Hello& hello) {
    return simulator_.RunTask(CallWithHello(client_, hello.SerializeAsString()));
  }

  const uint32_t version_ = GetSupportedVersions().newest_version;
  const uint32_t min_peer_version_ = GetSupportedVersions().min_peer_version;
  const Endpoint endpoint_{"store-0", Role::kStore, "store-0"};
  int request_count_ = 0;
  Runtime* server_ = nullptr;
  simulation::Simulator simulator_{1};
  Runtime& client_ = simulator_.AddNode("worker", Role::kWorker);
};

TEST_F(HelloTest, ServesTheNextReleaseUntilItsVersionIsCommitted) {
  EXPECT_EQ(Call(MakeHello(version_, version_ + 1, version_)), absl::OkStatus());
  EXPECT_FALSE(Call(MakeHello(version_, version_ + 1, version_ + 1)).ok());
  EXPECT_EQ(request_count_, 1);
  EXPECT_EQ(server_->GetClusterVersion(), version_);
}

TEST_F(HelloTest, RefusesAReleaseThatIsTooOldOrTooNew) {
  EXPECT_FALSE(Call(MakeHello(min_peer_version_ - 1, min_peer_version_ - 1, 0)).ok());
  EXPECT_FALSE(Call(MakeHello(version_ + 1, version_ + 2, 0)).ok());
  EXPECT_EQ(request_count_, 0);
}

TEST_F(HelloTest, RefusesAMalformedOrLongHello) {
  for (const std::string& bytes : {std::string("\xff"), std::string(2000, '\x08')}) {
    EXPECT_FALSE(simulator_.RunTask(CallWithHello(client_, bytes)).ok());
  }
  EXPECT_EQ(request_count_, 0);
}

TEST_F(HelloTest, AClientThatIsTooOldGetsTheReason) {
  server_->RaiseClusterVersion(version_ + 1);
  Channel channel(client_, endpoint_);
  EXPECT_THAT(simulator_.RunTask(channel.Call({"request"})).status().ToString(),
              HasSubstr("this program supports at most cluster version"));
  EXPECT_EQ(request_count_, 0);
}

TEST_F(HelloTest, EachEndLearnsTheClusterVersion) {
  client_.RaiseClusterVersion(version_);
  Channel channel(client_, endpoint_);
  ASSERT_TRUE(simulator_.RunTask(channel.Call({"request"})).ok());
  EXPECT_EQ(server_->GetClusterVersion(), version_);

  Runtime& other_client = simulator_.AddNode("other-worker", Role::kWorker);
  Channel other_channel(other_client, endpoint_);
  ASSERT_TRUE(simulator_.RunTask(other_channel.Call({"request"})).ok());
  EXPECT_EQ(other_client.GetClusterVersion(), version_);
}

TEST_F(HelloTest, ATenantDoesNotRaiseTheClusterVersion) {
  Runtime& tenant = simulator_.AddNode("hospital", Role::kTenant);
  tenant.RaiseClusterVersion(version_);
  ASSERT_TRUE(simulator_.RunTask(FetchHello(tenant, endpoint_)).ok());
  EXPECT_EQ(server_->GetClusterVersion(), 0);
}

TEST_F(HelloTest, AProbeIdentifiesTheProcess) {
  const v1::Hello hello = simulator_.RunTask(FetchHello(client_, endpoint_)).value();
  EXPECT_EQ(hello.instance_id(), server_->GetInstanceId());
  EXPECT_NE(hello.instance_id(), client_.GetInstanceId());
  EXPECT_EQ(hello.newest_version(), version_);
}

}  // namespace
}  // namespace keylease::net
