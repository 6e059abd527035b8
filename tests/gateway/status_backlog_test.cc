// The requests that one tenant's status calls can queue at a coordinator that does not respond.
#include <gtest/gtest.h>

#include <map>

#include "base/identifiers.h"
#include "gateway/job_handlers.h"
#include "net/frames/server.h"
#include "net/node.h"
#include "runtime/combinators.h"
#include "tests/gateway/test_config.h"
#include "tests/simulation/simulator/simulator.h"
#include "tests/store_fakes/in_memory_object_store.h"

namespace keylease::gateway {
namespace {

class StatusBacklogTest : public testing::Test {
 protected:
  StatusBacklogTest() {
    simulator_.StartNode("coordinator", Role::kCoordinator,
                         std::bind_front(&StatusBacklogTest::RunCoordinator, this));
  }

  // Starts `count` concurrent calls, and returns how many of them reach the coordinator.
  template <typename Handler, typename Request>
  int CountForwardedCalls(const std::string& tenant, int count, Handler handle,
                          const Request& request) {
    for (int index = 0; index < count; ++index) calls_.Spawn(RunCall(tenant, handle, request));
    simulator_.RunFor(std::chrono::milliseconds(300));
    return request_counts_[tenant];
  }

  const std::string job_id_ = std::string(kJobIdSize, '2');
  // The coordinator responds only that it needs the stores for this job.
  const std::string archived_job_id_ = std::string(kJobIdSize, '3');

 private:
  template <typename Handler, typename Request>
  Task<void> RunCall(std::string tenant, Handler handle, Request request) {
    Call call(backend_, {Role::kTenant, std::move(tenant), "1"});
    co_await IgnoreResult(handle(call, std::move(request)));
  }

  Task<void> CountRequests(Runtime& runtime, net::Connection connection) {
    net::MessageStream<v1::GatewayToCoordinator, v1::CoordinatorToGateway> stream(
        runtime, std::move(connection));
    stream.GetOutbox().set_epoch(1);
    co_await IgnoreResult(stream.Run([&](const v1::GatewayToCoordinator& message) {
      for (const v1::TenantRequest& request : message.requests()) {
        const auto& deleted_ids = request.delete_recent_jobs().job_ids();
        if ((request.read_job().skips_stores() &&
             request.read_job().job_id() == archived_job_id_) ||
            (!deleted_ids.empty() && deleted_ids[0] == archived_job_id_)) {
          v1::TenantResponse& response = *stream.GetOutbox().add_responses();
          response.set_id(request.id());
          response.add_remaining_job_ids(archived_job_id_);
        } else {
          ++request_counts_[request.tenant()];
        }
      }
    }));
  }

  Task<void> RunCoordinator(Runtime& runtime) {
    const net::Server server(runtime, runtime.Listen("coordinator").value(),
                             {.allowed_roles = {Role::kGateway},
                              .handle_stream = std::bind_front(&StatusBacklogTest::CountRequests,
                                                               this, std::ref(runtime))});
    co_await WaitUntilCancelled();
  }

  std::map<std::string, int> request_counts_;
  simulation::Simulator simulator_{1};
  Runtime& runtime_ = simulator_.AddNode("gateway", Role::kGateway);
  Backend backend_{runtime_, MakeGatewayConfig(),
                   std::make_unique<store::InMemoryObjectStore>(runtime_)};
  TaskGroup calls_;
};

TEST_F(StatusBacklogTest, ListingsWaitInTheGatewayAndAnotherTenantPassesThem) {
  EXPECT_EQ(CountForwardedCalls("north", 100, ListJobs, v1::ListJobsRequest()), 4);
  EXPECT_EQ(CountForwardedCalls("south", 1, ListJobs, v1::ListJobsRequest()), 1);
}

TEST_F(StatusBacklogTest, StatusReadsWaitInTheGatewayAndAnotherTenantPassesThem) {
  v1::GetJobRequest request;
  request.set_job_id(job_id_);
  EXPECT_EQ(CountForwardedCalls("north", 1000, GetJob, request), 128);
  EXPECT_EQ(CountForwardedCalls("south", 1, GetJob, request), 1);
}

// A listing may wait for stores, but the status of an open job needs only the coordinator.
TEST_F(StatusBacklogTest, WaitingListingsDoNotDelayTheStatusReadsOfTheirTenant) {
  const int listing_count = CountForwardedCalls("north", 8, ListJobs, v1::ListJobsRequest());
  v1::GetJobRequest request;
  request.set_job_id(job_id_);
  EXPECT_EQ(CountForwardedCalls("north", 100, GetJob, request) - listing_count, 100);
}

TEST_F(StatusBacklogTest, ReadsOfArchivedJobsDoNotDelayThoseOfRecentJobs) {
  v1::GetJobRequest request;
  request.set_job_id(archived_job_id_);
  EXPECT_EQ(CountForwardedCalls("north", 1000, GetJob, request), 128);
  request.set_job_id(job_id_);
  EXPECT_EQ(CountForwardedCalls("north", 100, GetJob, request), 228);
}

TEST_F(StatusBacklogTest, DeletionsWaitInTheGatewayAndAnotherTenantPassesThem) {
  v1::DeleteJobsRequest request;
  request.add_job_ids(job_id_);
  EXPECT_EQ(CountForwardedCalls("north", 1000, DeleteJobs, request), 512);
  EXPECT_EQ(CountForwardedCalls("south", 1, DeleteJobs, request), 1);
}

TEST_F(StatusBacklogTest, DeletionsOfArchivedJobsDoNotDelayThoseOfRecentJobs) {
  v1::DeleteJobsRequest request;
  request.add_job_ids(archived_job_id_);
  EXPECT_EQ(CountForwardedCalls("north", 1000, DeleteJobs, request), 512);
  request.set_job_ids(0, job_id_);
  EXPECT_EQ(CountForwardedCalls("north", 100, DeleteJobs, request), 612);
}

}  // namespace
}  // namespace keylease::gateway
