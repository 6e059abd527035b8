// A payload that changes in a store's memory, where no checksum of the disk covers it.
#include <gmock/gmock.h>

#include "base/digest.h"
#include "base/object_names.h"
#include "store/client/quorum_store.h"
#include "tests/store_fakes/simulated_group.h"

namespace keylease::simulation {
namespace {

TEST(CorruptPayloadTest, AReaderGetsAnErrorInsteadOfOtherContent) {
  Simulator simulator(1);
  store::SimulatedGroup group(simulator, 0);
  ASSERT_TRUE(group.RunUntilServing());
  const auto stores = store::CreateQuorumStore(simulator.AddNode("worker-0", Role::kWorker));
  stores->SetGroups({group.GetDescription()});
  const std::string content(50'000, 'a');
  std::string corrupt_content = content;
  corrupt_content[7] ^= 1;
  // A store keeps the digest that it is given.
  const v1::ObjectReference object =
      simulator
          .RunTask(stores->PutInAnyGroup(GetResultPrefix("north", "job") + "0",
                                         Buffer(corrupt_content), ComputeDigest(content)))
          .value();
  EXPECT_FALSE(simulator.RunTask(stores->Get(object)).ok());
}

}  // namespace
}  // namespace keylease::simulation
