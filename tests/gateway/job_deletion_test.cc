// The outcome of a deletion of several jobs, with a scripted coordinator.
#include <gmock/gmock.h>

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

// A job identifier's first digit selects the outcome of its deletion: 0 is unknown, and 1 fails.
Task<void> ServeDeletions(Runtime& runtime, net::Connection connection) {
  net::MessageStream<v1::GatewayToCoordinator, v1::CoordinatorToGateway> stream(
      runtime, std::move(connection));
  stream.GetOutbox().set_epoch(1);
  co_await IgnoreResult(stream.Run([&](const v1::GatewayToCoordinator& message) {
    for (const v1::TenantRequest& request : message.requests()) {
      v1::TenantResponse& response = *stream.GetOutbox().add_responses();
      response.set_id(request.id());
      *response.mutable_remaining_job_ids() = request.delete_recent_jobs().job_ids();
      if (request.delete_job().starts_with('0')) {
        *response.mutable_error() = ToErrorProto(MakeError(ErrorCode::kNotFound, "unknown"));
      } else if (request.delete_job().starts_with('1')) {
        *response.mutable_error() = ToErrorProto(MakeError(ErrorCode::kUnavailable, "no quorum"));
      }
    }
  }));
}

Task<void> RunCoordinator(Runtime& runtime) {
  const net::Server server(runtime, runtime.Listen("coordinator").value(),
                           {.allowed_roles = {Role::kGateway},
                            .handle_stream = std::bind_front(ServeDeletions, std::ref(runtime))});
  co_await WaitUntilCancelled();
}

TEST(JobDeletionTest, AnUnknownJobDoesNotHideAFailedDeletion) {
  simulation::Simulator simulator(1);
  simulator.StartNode("coordinator", Role::kCoordinator, RunCoordinator);
  Runtime& runtime = simulator.AddNode("gateway", Role::kGateway);
  Backend backend(runtime, MakeGatewayConfig(),
                  std::make_unique<store::InMemoryObjectStore>(runtime));
  const auto delete_jobs = [&](std::string_view digits) {
    v1::DeleteJobsRequest request;
    for (const char digit : digits) request.add_job_ids(std::string(kJobIdSize, digit));
    Call call(backend, {Role::kTenant, "north", "1"});
    return simulator.RunTask(DeleteJobs(call, request)).status();
  };
  EXPECT_EQ(delete_jobs("23"), absl::OkStatus());
  EXPECT_EQ(GetErrorCode(delete_jobs("02")), ErrorCode::kNotFound);
  EXPECT_EQ(GetErrorCode(delete_jobs("01")), ErrorCode::kUnavailable);
  EXPECT_EQ(GetErrorCode(delete_jobs("10")), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace keylease::gateway
