#include "gateway/held_inputs.h"

#include <gtest/gtest.h>

#include "base/digest.h"
#include "net/frames/server.h"
#include "net/node.h"
#include "tests/simulation/simulator/simulator.h"

namespace keylease::gateway {
namespace {

using std::chrono::seconds;

// Its result is the input with a suffix.
Task<void> RunWorker(Runtime& runtime) {
  const auto respond = [](const Identity& /*peer*/, net::Message request) -> Task<net::Message> {
    co_return net::Message{.payload = Buffer(std::string(request.payload.GetView()) + "-result")};
  };
  const net::Server server(runtime, runtime.Listen("worker:1").value(),
                           {.allowed_roles = {Role::kGateway}, .handle_request = respond});
  co_await WaitUntilCancelled();
}

v1::NodeConfig MakeConfig() {
  v1::NodeConfig config;
  v1::NodeDescription& coordinator = *config.add_peers();
  coordinator.set_cell(kMainShard);
  coordinator.set_role("coordinator");
  coordinator.set_address("coordinator:1");
  return config;
}

class HeldInputsTest : public testing::Test {
 protected:
  HeldInputsTest() { simulator_.StartNode("worker", Role::kWorker, RunWorker); }

  void PlaceInput() {
    v1::Placement placement;
    placement.set_ticket(entry_.GetTicket());
    placement.set_worker_name("worker");
    placement.set_worker_address("worker:1");
    inputs_.HandlePlacement(placement);
  }

  std::string TakeResult(const std::string& committed_content) {
    v1::ObjectReference result;
    result.set_digest(ComputeDigest(committed_content));
    return std::string(simulator_.RunTask(entry_.TakeResult(result)).GetView());
  }

  simulation::Simulator simulator_{1};
  Runtime& runtime_ = simulator_.AddNode("gateway", Role::kGateway);
  CoordinatorClient coordinator_{runtime_, MakeConfig(), [](const auto& /*message*/) {}};
  TenantLimits limits_{runtime_, nullptr};
  HeldInputs inputs_{runtime_, coordinator_, limits_};
  HeldInputs::Entry entry_{inputs_, {Role::kTenant, "north", "1"}, "job", Buffer("input")};
};

TEST_F(HeldInputsTest, ReturnsAWorkersResultOnlyIfItIsTheCommittedOne) {
  PlaceInput();
  EXPECT_EQ(TakeResult("input-result"), "input-result");
  PlaceInput();
  EXPECT_EQ(TakeResult("the result of another attempt"), "");
}

TEST_F(HeldInputsTest, OnlyAWorkerThatStillGetsTasksAfterItsFailureSuspendsHeldInputs) {
  simulator_.CrashNode("worker", simulation::Simulator::Crash::kProcess);
  for (const bool expects_suspension : {false, true}) {
    PlaceInput();
    PlaceInput();
    simulator_.RunFor(seconds(3));
    EXPECT_NE(inputs_.CanReachWorkers(), expects_suspension);
  }
  simulator_.RunFor(seconds(30));
  EXPECT_TRUE(inputs_.CanReachWorkers());
}

}  // namespace
}  // namespace keylease::gateway
