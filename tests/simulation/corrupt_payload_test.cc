// A payload that changes in a store's memory, where no checksum of the disk covers it.
#include <gmock/gmock.h>

#include "base/digest.h"
#include "store/client/quorum_store.h"
#include "tenancy/object_names.h"
#include "tests/store_fakes/simulated_group.h"

namespace keylease::simulation {
namespace {

TEST(CorruptPayloadTest, AReaderGetsAnErrorInsteadOfOtherContent) {
  Simulator simulator(1);
  store::SimulatedGroup group(simulator, 0);
  ASSERT_TRUE(group.RunUntilServing());
  const auto writer = store::CreateQuorumStore(simulator.AddNode("worker-0", Role::kWorker));
  const auto reader = store::CreateQuorumStore(simulator.AddNode("gateway-0", Role::kGateway));
  writer->SetGroups({group.GetDescription()});
  reader->SetGroups({group.GetDescription()});
  const std::string content(50'000, 'a');
  // A store keeps the digest that it is given.
  const auto write_and_read = [&](const std::string& job_id, const std::string& stored) {
    const auto object = simulator.RunTask(writer->PutInAnyGroup(
        GetResultPrefix("north", job_id) + "0", Buffer(stored), ComputeDigest(content)));
    return simulator.RunTask(reader->Get(object.value())).status();
  };
  EXPECT_EQ(write_and_read("intact", content), absl::OkStatus());
  EXPECT_NE(write_and_read("corrupt", "b" + content.substr(1)), absl::OkStatus());
}

}  // namespace
}  // namespace keylease::simulation
