// Inputs and results, which bypass the page cache and have a cache of their own.
#include <fmt/format.h>

#include <latch>

#include "store/disk/posix_disk.h"
#include "store/replica/payload_cache.h"
#include "tenancy/object_names.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

class PayloadTest : public testing::Test {
 protected:
  void SetUp() override { group_.StartAllNodes(); }

  TestGroup group_{kNoBackgroundRepair};
  BlockingStore& client_ = group_.GetClient();
  const std::string name_ = GetResultPrefix("tenant", "job") + "0";
  const std::string content_ = GenerateRandomBytes(50'000);
};

TEST_F(PayloadTest, ConcurrentWritesOfEverySizeSurviveARestart) {
  constexpr std::array kSizes = {0,       2048,          2049, 4096,    4097,
                                 300'000, 70'000,        8192, 2 << 20, (2 << 20) + 1,
                                 70'001,  (8 << 20) - 1, 5000, 8 << 20};
  // Their sum exceeds the bytes that may wait for a commit, and one segment.
  constexpr size_t kObjectCount = 10 * kSizes.size();
  const std::string bytes = GenerateRandomBytes(9 << 20);
  const auto get_content = [&](size_t index) {
    return bytes.substr(index, kSizes[index % kSizes.size()]);
  };
  std::vector<v1::ObjectReference> references(kObjectCount);
  std::latch remaining(kObjectCount);
  const auto client = group_.CreateClient(std::chrono::minutes(2));
  for (size_t index = 0; index < kObjectCount; ++index) {
    const std::string name = fmt::format("{}{}", index % 3 == 0 ? name_ : kInputRoot, index);
    client->Start([name, content = Buffer(get_content(index))](
                      ObjectStore& store) { return store.Put(0, name, content); },
                  [&, index](const absl::StatusOr<v1::ObjectReference>& reference) {
                    EXPECT_EQ(GetOutcome(reference), "OK");
                    references[index] = reference.value_or(v1::ObjectReference());
                    remaining.count_down();
                  });
  }
  remaining.wait();
  for (size_t slot = 0; slot < kReplicaCount; ++slot) group_.StopNode(slot);
  group_.StartAllNodes();
  for (size_t index = 0; index < kObjectCount; ++index) {
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      EXPECT_TRUE(group_.ReplicaHas(slot, references[index].name(), get_content(index))) << index;
    }
  }
}

TEST_F(PayloadTest, OnlyTheFirstReadComesFromMemory) {
  const v1::ObjectReference reference = group_.PutEverywhere(name_, content_);
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    CorruptFiles(group_.GetDataDirectory(slot) / "segments");
  }
  EXPECT_TRUE(group_.ReplicaHas(HashName(name_) % kReplicaCount, name_, content_));
  EXPECT_EQ(GetOutcome(client_.Get(reference)), "DATA_LOSS");
}

TEST_F(PayloadTest, APrefixFromMemoryDoesNotPassForTheObject) {
  v1::ObjectReference reference = group_.PutEverywhere(name_, content_);
  reference.set_size(content_.size() - 1);
  EXPECT_EQ(GetOutcome(client_.Get(reference)), "DATA_LOSS");
}

TEST_F(PayloadTest, DeletedAndRefusedContentIsNotReturned) {
  const v1::ObjectReference reference = group_.PutEverywhere(name_, content_);
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    EXPECT_EQ(GetOutcome(group_.PutAtReplica(slot, name_, content_ + "x")), "ALREADY_EXISTS");
    EXPECT_FALSE(group_.ReplicaHas(slot, name_, content_ + "x"));
    ASSERT_EQ(group_.DeleteAtReplica(slot, name_), absl::OkStatus());
  }
  EXPECT_EQ(GetOutcome(client_.Get(reference)), "DELETED");
}

TEST_F(PayloadTest, DeferredWritesCommitWithoutAnUrgentOne) {
  const auto client =
      std::make_unique<BlockingStore>(group_.GetAuthority().IssueFiles(Role::kCoordinator, "node"),
                                      QuorumOptions{.is_background = true});
  client->SetGroups(GetStoreGroups(group_.GetConfig(0)));
  ASSERT_EQ(GetOutcome(client->Put(0, name_, content_)), "OK");
  EXPECT_EQ(GetOutcome(client_.Stat(0, name_)), "OK");
  ASSERT_EQ(GetOutcome(client->Delete(0, name_)), "OK");
  EXPECT_EQ(GetOutcome(client_.Stat(0, name_)), "DELETED");
}

TEST(DirectIoTest, UsesThePageCacheForAnAlignmentThatTheDeviceRefuses) {
  const test::TemporaryDirectory directory;
  const auto disk = CreatePosixDisk();
  const auto writer = disk->OpenFile(directory.GetPath() / "file", OpenMode::kCreateNew).value();
  writer->EnableDirectIo();
  ASSERT_EQ(writer->Write(1, "abc"), absl::OkStatus());
  const auto reader = disk->OpenFile(directory.GetPath() / "file", OpenMode::kRead).value();
  reader->EnableDirectIo();
  std::string bytes(3, '\0');
  ASSERT_EQ(reader->Read(1, bytes, bytes.size()), absl::OkStatus());
  EXPECT_EQ(bytes, "abc");
  EXPECT_EQ(GetOutcome(reader->Read(2, bytes, bytes.size())), "IO_ERROR");
}

TEST(PayloadCacheTest, DropsEntriesBySizeByAgeAndByName) {
  PayloadCache cache(12);
  const TimePoint now;
  const auto insert = [&](const char* name, size_t size) {
    v1::StoredObject object;
    object.set_name(name);
    object.set_digest("digest");
    cache.Insert(object, Buffer(std::string(size, *name)), now);
  };
  for (const char* name : {"a", "b", "b", "c", "d"}) insert(name, 4);
  insert("large", 13);
  EXPECT_FALSE(cache.Take("large", "digest"));
  EXPECT_FALSE(cache.Take("a", "digest"));
  EXPECT_FALSE(cache.Take("b", "other"));
  cache.RemoveExpired(now);
  cache.RemoveRange(MakeRange("bb", "d"));
  EXPECT_FALSE(cache.Take("c", "digest"));
  EXPECT_EQ(cache.Take("b", "digest").value().GetView(), "bbbb");
  EXPECT_FALSE(cache.Take("b", "digest"));
  cache.RemoveExpired(now + std::chrono::hours(1));
  EXPECT_FALSE(cache.Take("d", "digest"));
}

}  // namespace
}  // namespace keylease::store
