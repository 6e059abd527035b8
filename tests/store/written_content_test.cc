#include <gmock/gmock.h>

#include "base/digest.h"
#include "tests/store_fakes/in_memory_object_store.h"
#include "tests/store_fakes/simulated_group.h"

namespace keylease::store {
namespace {

TEST(WrittenContentTest, AWriteWhoseBytesHaveLostTheirDigestIsNotConfirmed) {
  simulation::Simulator simulator(1);
  InMemoryObjectStore stores(simulator.AddNode("client", Role::kGateway));
  const std::string digest = ComputeDigest("content");
  const auto put = [&](const char* content) {
    return simulator.RunTask(stores.Put(0, "keys/a", Buffer(std::string(content)), digest))
        .status();
  };
  EXPECT_TRUE(IsRetryable(put("cOntent")));
  EXPECT_EQ(put("content"), absl::OkStatus());
  EXPECT_TRUE(IsRetryable(
      simulator.RunTask(stores.PutInAnyGroup("inputs/a", Buffer(std::string("cOntent")), digest))
          .status()));
}

}  // namespace
}  // namespace keylease::store
