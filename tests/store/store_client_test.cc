// The contract of ObjectStore, on a group without faults.
#include <fmt/format.h>
#include <rapidcheck.h>

#include <latch>

#include "tests/store_fakes/in_memory_object_store.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

using std::chrono::milliseconds;

class StoreClientTest : public testing::Test {
 protected:
  void SetUp() override { group_.StartAllNodes(); }

  TestGroup group_{kFastBackgroundRepair};
  BlockingStore& client_ = group_.GetClient();
};

std::vector<std::string> ListNames(BlockingStore& client, const ListRequest& request) {
  std::vector<std::string> names;
  const std::vector<Object> objects = client.List(0, request).value();
  names.reserve(objects.size());
  for (const Object& object : objects) names.push_back(object.reference.name());
  return names;
}

TEST_F(StoreClientTest, ReturnsObjectsOfEverySizeClass) {
  for (const size_t size : {0, 1, 2048, 2049, 16384, 16385, 300'000, 9'000'000}) {
    const std::string name = fmt::format("objects/{}", size);
    const std::string content = GenerateRandomBytes(size);
    const v1::ObjectReference reference = client_.Put(0, name, content).value();
    EXPECT_EQ(reference.digest(), ComputeDigest(content));
    EXPECT_TRUE(client_.Get(reference).value() == content) << size;
    EXPECT_TRUE(client_.GetByName(0, name).value().content == content) << size;
    EXPECT_EQ(client_.Stat(0, name).value().size(), size);
  }
}

TEST_F(StoreClientTest, ReturnsRanges) {
  const std::string content = GenerateRandomBytes(100'000);
  const v1::ObjectReference reference = client_.Put(0, "key", content).value();
  const auto accept = [](std::string_view) { return true; };
  EXPECT_EQ(client_.GetRange(reference, 99'990, 10, accept).value(), content.substr(99'990));
  EXPECT_EQ(GetOutcome(client_.GetRange(reference, 99'990, 11, accept)), "INVALID_ARGUMENT");
  EXPECT_EQ(GetOutcome(client_.GetRange(reference, UINT64_MAX, 2, accept)), "INVALID_ARGUMENT");
}

TEST_F(StoreClientTest, RefusesOtherContentUnderAName) {
  const v1::ObjectReference reference = group_.PutEverywhere("name", "first");
  EXPECT_EQ(GetOutcome(client_.Put(0, "name", "first")), "OK");
  EXPECT_EQ(GetOutcome(client_.Put(0, "name", "second")), "ALREADY_EXISTS");
  EXPECT_EQ(client_.Get(reference).value(), "first");
}

TEST_F(StoreClientTest, RefusesInvalidArguments) {
  EXPECT_EQ(GetOutcome(client_.Put(0, "", "content")), "INVALID_ARGUMENT");
  EXPECT_EQ(GetOutcome(client_.Stat(0, std::string(kMaxNameSize + 1, 'a'))), "INVALID_ARGUMENT");
  EXPECT_EQ(GetOutcome(client_.List(0, {.limit = 0})), "INVALID_ARGUMENT");
  EXPECT_EQ(GetOutcome(client_.DeleteRange(0, "a", std::string(2000, 'b'))), "INVALID_ARGUMENT");
  EXPECT_EQ(GetOutcome(client_.Stat(7, "name")), "UNAVAILABLE");
}

TEST_F(StoreClientTest, ListsPastManyTombstones) {
  constexpr size_t kTombstoneCount = 10'000;
  std::latch remaining(kTombstoneCount);
  for (size_t index = 0; index < kTombstoneCount; ++index) {
    client_.Start(
        [index](ObjectStore& store) { return store.Delete(0, fmt::format("jobs/{:05}", index)); },
        [&](const absl::Status& status) {
          EXPECT_EQ(status, absl::OkStatus());
          remaining.count_down();
        });
  }
  remaining.wait();
  ASSERT_EQ(GetOutcome(client_.Put(0, "jobs/last", "record")), "OK");
  const auto objects = client_.List(0, {.prefix = "jobs/", .include_content = true}).value();
  ASSERT_EQ(objects.size(), 1);
  EXPECT_EQ(objects[0].content, "record");
}

// Each case uses its own prefix, because deletions are permanent.
TEST_F(StoreClientTest, MatchesTheInMemoryStoreOnRandomOperations) {
  size_t case_index = 0;
  EXPECT_TRUE(rc::check([&] {
    const std::string prefix = fmt::format("{}/", case_index++);
    const auto draw_name = [&] {
      return fmt::format("{}{:02}", prefix, *rc::gen::resize(100, rc::gen::inRange(0, 12)));
    };
    BlockingStore model(
        [](Runtime& runtime) { return std::make_unique<InMemoryObjectStore>(runtime); });
    for (int step = 0; step < 16; ++step) {
      const std::string name = draw_name();
      switch (*rc::gen::element(0, 0, 0, 1, 2)) {
        case 0:
          RC_ASSERT(GetOutcome(client_.Put(0, name, name)) == GetOutcome(model.Put(0, name, name)));
          break;
        case 1:
          RC_ASSERT(client_.Delete(0, name) == model.Delete(0, name));
          break;
        default:
          const std::string end = draw_name();
          RC_ASSERT(client_.DeleteRange(0, name, end) == model.DeleteRange(0, name, end));
      }
      const std::string probe = draw_name();
      RC_ASSERT(GetOutcome(client_.Stat(0, probe)) == GetOutcome(model.Stat(0, probe)));
      const ListRequest request{prefix, draw_name(), *rc::gen::inRange<size_t>(1, 5)};
      RC_ASSERT(ListNames(client_, request) == ListNames(model, request));
    }
  }));
}

TEST_F(StoreClientTest, ReturnsTheSpaceOfDeletedObjects) {
  const std::string content = GenerateRandomBytes(200'000);
  for (int index = 10; index < 50; ++index)
    group_.PutEverywhere(fmt::format("a/{}", index), content);
  group_.PutEverywhere("a/20-large", GenerateRandomBytes(9'000'000));
  ASSERT_EQ(client_.DeleteRange(0, "a/11", "a/49"), absl::OkStatus());
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    EXPECT_TRUE(test::WaitUntil([&] {
      return GetAllocatedBytes(group_.GetDataDirectory(slot) / "segments") < 3 * content.size();
    }));
    EXPECT_TRUE(group_.ReplicaHas(slot, "a/10", content));
    EXPECT_TRUE(group_.ReplicaHas(slot, "a/49", content));
  }
}

TEST_F(StoreClientTest, RefusesTenantCertificates) {
  const v1::ObjectReference reference = client_.Put(0, "result", "content").value();
  const auto tenant = group_.CreateClient(milliseconds(300), Role::kTenant);
  EXPECT_EQ(GetOutcome(tenant->Get(reference)), "UNAVAILABLE");
  EXPECT_EQ(GetOutcome(tenant->Delete(0, "result")), "UNAVAILABLE");
  EXPECT_EQ(GetOutcome(client_.Stat(0, "result")), "OK");
}

TEST_F(StoreClientTest, RefusesCertificatesOfAnotherAuthority) {
  const test::TestAuthority other_authority;
  v1::TlsFiles files = group_.GetConfig(0).tls();
  files.set_identity(other_authority.IssueFiles(Role::kGateway, "gateway").identity());
  const auto client = std::make_unique<BlockingStore>(files, QuorumOptions{milliseconds(300)});
  client->SetGroups(GetStoreGroups(group_.GetConfig(0)));
  EXPECT_EQ(GetOutcome(client->Put(0, "name", "content")), "UNAVAILABLE");
  EXPECT_EQ(GetOutcome(client_.Stat(0, "name")), "NOT_FOUND");
}

}  // namespace
}  // namespace keylease::store
