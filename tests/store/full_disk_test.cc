// Stores on a small file system that fills up.
#include <fmt/format.h>
#include <sys/mount.h>

#include <fstream>

#include "runtime/await.h"
#include "store/disk/index_batch.h"
#include "store/disk/local_store.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

using test::WaitUntil;

class FullDiskTest : public testing::Test {
 protected:
  void SetUp() override {
    if (mount("tmpfs", disk_.GetPath().c_str(), "tmpfs", 0, "size=128m") != 0) {
      GTEST_SKIP() << "mounting a small file system needs CAP_SYS_ADMIN";
    }
  }
  void TearDown() override { umount2(disk_.GetPath().c_str(), MNT_DETACH); }

  // Takes all free space, as another program might.
  void FillDisk() const {
    std::ofstream filler(filler_path_, std::ios::app);
    while (filler << content_ << std::flush) {
    }
  }

  const test::TemporaryDirectory disk_;
  const std::filesystem::path filler_path_ = disk_.GetPath() / "filler";
  const std::string content_ = GenerateRandomBytes(1'000'000);
};

TEST_F(FullDiskTest, GroupRefusesWritesAndRecoversAfterDeletions) {
  TestGroup group(kFastBackgroundRepair, disk_.GetPath());
  group.StartAllNodes();
  StoreClient& client = group.GetClient();
  const v1::ObjectReference reference = group.PutEverywhere("kept", content_);
  absl::Status status;
  for (int index = 0; status.ok(); ++index) {
    status = client.Put(0, fmt::format("bulk/{}", index), content_).status();
  }
  EXPECT_EQ(GetOutcome(status), "DISK_FULL");

  FillDisk();
  EXPECT_TRUE(client.Get(reference).value() == content_);
  EXPECT_TRUE(WaitUntil([&] { return client.DeleteRange(0, "bulk/", "bulk0").ok(); }));
  EXPECT_TRUE(WaitUntil([&] { return client.Put(0, "new", content_).ok(); }));
  EXPECT_TRUE(client.Get(reference).value() == content_);
}

TEST_F(FullDiskTest, FailedWriteOfAPayloadIsNotAcknowledged) {
  const auto store = LocalStore::Open(DataDirectory(disk_.GetPath() / "store"), 0, 1).value();
  const auto put_payload = [&](const std::string& name) {
    v1::StoredObject object;
    object.set_name(name);
    object.set_size(content_.size());
    object.set_digest(ComputeDigest(content_));
    return AwaitResult<absl::Status>([&](auto done) {
      store->PutPayloadAsync(object, std::make_shared<std::string>(content_), /*expects_read=*/true,
                             done, Urgency::kUrgent);
    });
  };
  // After this write the store does not query the free space for several more.
  ASSERT_EQ(put_payload("first"), absl::OkStatus());
  FillDisk();
  // It succeeds only if the store has just removed its reserve file.
  const absl::Status status = put_payload("second");
  const std::optional<v1::ObjectEntry> entry = store->GetIndex().FindName("second").value().entry;
  EXPECT_EQ(GetOutcome(status), entry ? "OK" : "DISK_FULL");
  EXPECT_EQ(store->GetPayloadCache().Take("second", ComputeDigest(content_)) != nullptr,
            status.ok());
  EXPECT_TRUE(!entry || store->VerifyContent(*entry).ok());

  std::filesystem::remove(filler_path_);
  ASSERT_EQ(put_payload("third"), absl::OkStatus());
  EXPECT_EQ(store->VerifyContent(*store->GetIndex().FindName("third")->entry), absl::OkStatus());
}

// A new limit makes RocksDB write its manifest and an options file.
TEST_F(FullDiskTest, IndexKeepsItsCommitsIfTheLogCannotBeTrimmed) {
  const std::filesystem::path directory = disk_.GetPath() / "index";
  auto index = ObjectIndex::Open(directory, 1).value();
  {
    IndexBatch batch(*index);
    ASSERT_EQ(batch.DeleteRange(MakeRange("name")), absl::OkStatus());
    ASSERT_EQ(batch.Commit(), absl::OkStatus());
  }
  FillDisk();
  EXPECT_THAT(GetOutcome(index->TrimLog(0)), testing::AnyOf("OK", "DISK_FULL"));
  index = nullptr;

  std::filesystem::remove(filler_path_);
  index = ObjectIndex::Open(directory, 2).value();
  EXPECT_TRUE(index->FindName("name")->is_deleted);
}

TEST_F(FullDiskTest, IndexFailsCleanlyAndKeepsItsCommitsWhenReopened) {
  const std::filesystem::path directory = disk_.GetPath() / "index";
  auto index = ObjectIndex::Open(directory, 1).value();
  FillDisk();
  absl::Status status;
  int commit_count = 0;
  for (; status.ok(); commit_count += status.ok() ? 1 : 0) {
    IndexBatch batch(*index);
    ASSERT_EQ(batch.DeleteRange(MakeRange(std::to_string(commit_count))), absl::OkStatus());
    status = batch.Commit();
  }
  EXPECT_EQ(GetOutcome(status), "DISK_FULL");
  index = nullptr;
  for (int attempt = 0; attempt < 3; ++attempt) {
    FillDisk();
    EXPECT_EQ(GetOutcome(ObjectIndex::Open(directory, 2)), "DISK_FULL");
  }

  std::filesystem::remove(filler_path_);
  index = ObjectIndex::Open(directory, 3).value();
  for (int commit_index = 0; commit_index < commit_count; ++commit_index) {
    EXPECT_TRUE(index->FindName(std::to_string(commit_index))->is_deleted);
  }
}

}  // namespace
}  // namespace keylease::store
