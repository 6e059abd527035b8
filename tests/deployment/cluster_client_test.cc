// The operator's calls, against coordinators that the test serves itself.
#include "deployment/cluster_client.h"

#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "absl/synchronization/notification.h"
#include "deployment/topology/local_topology.h"
#include "tests/support/test_authority.h"

namespace keylease::deployment {
namespace {

// Responds to GetShard with what `handle_call` returns.
class FakeCoordinator final : public v1::Operator::Service {
 public:
  FakeCoordinator(const ClusterDirectory& directory, const std::string& name,
                  std::function<grpc::Status()> handle_call)
      : handle_call_(std::move(handle_call)) {
    v1::TlsFiles files;
    files.set_authority_certificate(files_.GetPath() / "authority.pem");
    files.set_identity(files_.GetPath() / "identity.pem");
    EXPECT_TRUE(directory.IssueIdentity({Role::kCoordinator, name}, files).ok());
    server_ = TlsContext::Load(files)
                  .value()
                  .StartServer(directory.FindNode(name).value().address(), {this})
                  .value();
  }

  grpc::Status GetShard(grpc::ServerContext* /*context*/, const v1::GetShardRequest* request,
                        v1::GetShardResponse* /*response*/) override {
    last_flush_id = request->flush_id();
    return handle_call_();
  }

  mutable std::atomic<uint64_t> last_flush_id = 0;

 private:
  const test::TemporaryDirectory files_;
  const std::function<grpc::Status()> handle_call_;
  std::unique_ptr<grpc::Server> server_;
};

TEST(ClusterClientTest, ConcurrentCallsEachMoveOnFromAStandby) {
  const test::TemporaryDirectory root;
  const ClusterDirectory directory =
      ClusterDirectory::Configure(root.GetPath() / "cluster", ApplyLocalOptions({}, {}).value())
          .value();
  // Both calls are at the standby at once, and the second fails after the first has left.
  absl::Notification second_has_arrived;
  absl::Notification first_has_left;
  std::atomic<int> standby_call_count = 0;
  std::atomic<int> leader_call_count = 0;
  const FakeCoordinator standby(directory, "coordinator-0", [&] {
    const int call_number = ++standby_call_count;
    if (call_number == 2) second_has_arrived.Notify();
    (call_number == 1 ? second_has_arrived : first_has_left)
        .WaitForNotificationWithTimeout(absl::Seconds(30));
    return grpc::Status(grpc::StatusCode::UNAVAILABLE, "this coordinator is a standby");
  });
  const FakeCoordinator leader(directory, "coordinator-1", [&] {
    if (++leader_call_count == 1) first_has_left.Notify();
    return grpc::Status::OK;
  });

  const std::unique_ptr<ClusterClient> client = ClusterClient::Open(directory.GetPath()).value();
  const auto call = [&] { EXPECT_EQ(client->GetShard().status(), absl::OkStatus()); };
  std::thread other_caller(call);
  call();
  other_caller.join();
  EXPECT_EQ(standby_call_count, 2);
}

TEST(ClusterClientTest, OnlyTheRepetitionsOfAFlushShareItsIdentifier) {
  const test::TemporaryDirectory root;
  const ClusterDirectory directory =
      ClusterDirectory::Configure(root.GetPath() / "cluster", ApplyLocalOptions({}, {}).value())
          .value();
  const FakeCoordinator standby(directory, "coordinator-0", [] {
    return grpc::Status(grpc::StatusCode::UNAVAILABLE, "this coordinator is a standby");
  });
  const FakeCoordinator leader(directory, "coordinator-1", [] { return grpc::Status::OK; });

  const std::unique_ptr<ClusterClient> client = ClusterClient::Open(directory.GetPath()).value();
  ASSERT_EQ(client->FlushToStores().status(), absl::OkStatus());
  const uint64_t first_id = leader.last_flush_id;
  EXPECT_NE(first_id, 0);
  EXPECT_EQ(standby.last_flush_id, first_id);
  ASSERT_EQ(client->FlushToStores().status(), absl::OkStatus());
  EXPECT_NE(leader.last_flush_id, first_id);
}

}  // namespace
}  // namespace keylease::deployment
