// Stores on a small file system that fills up.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/mount.h>

#include <fstream>
#include <map>
#include <set>

#include "base/digest.h"
#include "base/file_io.h"
#include "store/disk/index_batch.h"
#include "store/disk/local_store.h"
#include "store/disk/posix_disk.h"
#include "tenancy/object_names.h"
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
  BlockingStore& client = group.GetClient();
  const v1::ObjectReference reference = group.PutEverywhere("kept", content_);
  absl::Status status;
  for (int index = 0; status.ok(); ++index) {
    status = client.Put(0, fmt::format("cells/{}", index), content_).status();
  }
  EXPECT_EQ(GetOutcome(status), "DISK_FULL");

  FillDisk();
  EXPECT_TRUE(client.Get(reference).value() == content_);
  EXPECT_TRUE(WaitUntil([&] { return client.DeleteRange(0, "cells/", "cells0").ok(); }));
  EXPECT_TRUE(WaitUntil([&] { return client.Put(0, "new", content_).ok(); }));
  EXPECT_TRUE(client.Get(reference).value() == content_);
}

// An arbitrated write reaches its arbiter twice.
TEST_F(FullDiskTest, ARepeatedWriteOfALargeObjectNeedsNoSpace) {
  TestGroup group(kFastBackgroundRepair, disk_.GetPath());
  group.StartAllNodes();
  const std::string content = GenerateRandomBytes(LocalStore::kMinDedicatedSize);
  group.PutEverywhere("large", content);
  std::ofstream filler(filler_path_);
  while (std::filesystem::space(disk_.GetPath()).available > 12'000'000) {
    ASSERT_TRUE(filler << content_ << std::flush);
  }
  EXPECT_EQ(GetOutcome(group.GetClient().Put(0, "large", content).status()), "OK");
  EXPECT_EQ(GetOutcome(group.GetClient().Put(0, "other", content).status()), "DISK_FULL");
}

TEST_F(FullDiskTest, FullStoresRestartAndServeWhatOneOfThemLacks) {
  TestGroup group(kFastBackgroundRepair, disk_.GetPath());
  group.StartAllNodes();
  BlockingStore& client = group.GetClient();
  group.StopNode(2);
  const std::string prefix = GetResultPrefix("tenant", "job");
  const v1::ObjectReference reference = client.Put(0, prefix + "kept", content_).value();
  // One failed write does not show a full disk: it may have timed out, or have competed with the
  // other store's write for the last megabytes.
  int index = 0;
  EXPECT_TRUE(WaitUntil([&] {
    while (client.Put(0, fmt::format("{}{}", prefix, index++), content_).ok()) {
    }
    const v1::NodeStatus status = group.GetStatus(0);
    return status.is_degraded() && status.detail().starts_with("the disk is full");
  }));
  // Records have a reserve of their own.
  EXPECT_EQ(GetOutcome(client.Put(0, GetJobRecordPrefix("tenant") + "job", "record")), "OK");

  for (size_t slot = 0; slot < kReplicaCount; ++slot) group.StopNode(slot);
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    std::filesystem::remove(group.GetDataDirectory(slot) / "reserve");
  }
  FillDisk();
  group.StartAllNodes();
  EXPECT_TRUE(WaitUntil([&] { return group.GetStatus(2).lacks_objects(); }));
  EXPECT_TRUE(client.GetByName(0, reference.name()).value().content == content_);
  ASSERT_EQ(client.DeleteRange(0, prefix, reference.name()), absl::OkStatus());
  EXPECT_TRUE(WaitUntil([&] { return group.ReplicaHas(2, reference.name(), content_); }));
  EXPECT_TRUE(WaitUntil([&] { return !group.GetStatus(2).is_degraded(); }));
}

TEST_F(FullDiskTest, CopiesOfRecordsMayUseTheReserve) {
  const auto store =
      LocalStore::Open(DataDirectory(CreatePosixDisk(), disk_.GetPath()), 0, 1).value();
  const auto commit = [&](const std::string& name, size_t size) {
    const std::string content = content_.substr(0, size);
    Change change = ObjectWrite{.content = Buffer(content)};
    v1::StoredObject& object = std::get<ObjectWrite>(change).object;
    object.set_name(name);
    object.set_size(size);
    object.set_digest(ComputeDigest(content));
    KL_RETURN_IF_ERROR(store->Commit({&change, 1}).front());
    return store->VerifyContent(
        store->GetIndex().FindName(name).value().entry.value_or(v1::ObjectEntry()));
  };
  const std::string prefix(kRecordCopyRoot);
  FillDisk();
  // This frees a part of the reserve file, which the other program then takes too.
  ASSERT_TRUE(store->MaintainDisk({}).ok());
  EXPECT_EQ(GetOutcome(commit(GetJobRecordPrefix("tenant") + "job", 600)), "DISK_FULL");
  EXPECT_EQ(GetOutcome(commit(prefix + "large", 500'000)), "OK");
  FillDisk();
  EXPECT_EQ(GetOutcome(commit(prefix + "small", 600)), "OK");
  EXPECT_EQ(GetOutcome(commit(prefix + "medium", 50'000)), "OK");
}

TEST(RepeatedWriteTest, ARepeatedWriteTakesNoSpaceUnlessItRepairsTheContent) {
  const test::TemporaryDirectory disk;
  const DataDirectory directory(CreatePosixDisk(), disk.GetPath());
  const auto store = LocalStore::Open(directory, 0, 1).value();
  const std::string content = GenerateRandomBytes(10 * kBlockSize);
  ObjectWrite write{.content = Buffer(content)};
  write.object.set_name("object");
  write.object.set_size(content.size());
  write.object.set_digest(ComputeDigest(content));
  const auto commit_twice = [&] {
    std::vector<Change> changes(2, write);
    EXPECT_THAT(store->Commit(changes), testing::Each(absl::OkStatus()));
    EXPECT_EQ(
        store->VerifyContent(store->GetIndex().FindEntry("object")->value_or(v1::ObjectEntry())),
        absl::OkStatus());
  };
  commit_twice();
  commit_twice();
  const std::filesystem::path segment =
      *std::filesystem::directory_iterator(directory.GetSegmentPath());
  EXPECT_EQ(file_size(segment), content.size());

  std::fstream(segment) << "corrupt bytes";
  commit_twice();
  EXPECT_EQ(file_size(segment), 2 * content.size());
}

TEST_F(FullDiskTest, StoreDeletesAndRestartsWhileAnotherProgramTakesEveryFreedByte) {
  const DataDirectory directory(CreatePosixDisk(), disk_.GetPath());
  int deletion_count = 0;
  for (uint64_t incarnation = 1; incarnation <= 6; ++incarnation) {
    const auto store = LocalStore::Open(directory, 0, incarnation);
    ASSERT_EQ(store.status(), absl::OkStatus()) << "incarnation " << incarnation;
    for (int round = 0; round < 3; ++round) {
      ASSERT_EQ((*store)->MaintainDisk({}).status(), absl::OkStatus());
      FillDisk();
    }
    for (int count = 0; count < 200; ++count) {
      Change change = MakeRange(std::to_string(deletion_count++));
      ASSERT_EQ((*store)->Commit({&change, 1}).front(), absl::OkStatus()) << deletion_count;
    }
    EXPECT_TRUE((*store)->GetIndex().FindName("0").value().is_deleted);
  }
}

TEST_F(FullDiskTest, KnownIssueDeletionsEndWhileAnotherProgramTakesEveryFreedByte) {
  const auto store = LocalStore::Open({CreatePosixDisk(), disk_.GetPath()}, 0, 1).value();
  absl::Status status;
  // The names alone exceed what a store allocates ahead.
  for (int count = 0; count < 30'000 && status.ok(); ++count) {
    if (count % 100 == 0) {
      status = store->MaintainDisk({}).status();
      FillDisk();
    }
    Change change = MakeRange(fmt::format("{:0400}", count));
    status.Update(store->Commit({&change, 1}).front());
  }
  const bool has_deleted_all = status.ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_deleted_all), "has_deleted_all");
}

TEST_F(FullDiskTest, StoreRecordsMembershipsWhileAnotherProgramTakesEveryFreedByte) {
  const DataDirectory directory(CreatePosixDisk(), disk_.GetPath());
  v1::StoreGroup membership;
  for (uint64_t incarnation = 1; incarnation <= 6; ++incarnation) {
    const auto store = LocalStore::Open(directory, 0, incarnation);
    ASSERT_EQ(store.status(), absl::OkStatus()) << "incarnation " << incarnation;
    for (int round = 0; round < 3; ++round) {
      ASSERT_EQ((*store)->MaintainDisk({}).status(), absl::OkStatus());
      FillDisk();
    }
    membership.set_epoch(incarnation);
    ASSERT_EQ(directory.WriteMembership(membership), absl::OkStatus()) << incarnation;
    FillDisk();
    EXPECT_EQ(directory.ReadMembership().value().value_or(v1::StoreGroup()).epoch(), incarnation);
  }
}

TEST_F(FullDiskTest, IndexPostponesItsFlushUntilThereIsSpace) {
  constexpr int kMarginCount = 100;
  const DataDirectory directory(CreatePosixDisk(), disk_.GetPath());
  auto store = LocalStore::Open(directory, 0, 1).value();
  int deletion_count = 0;
  const auto delete_names = [&](int count) {
    absl::Status status;
    for (int index = 0; index < count && status.ok(); ++index) {
      // Long names fill the write buffer sooner.
      Change change = MakeRange(fmt::format("{:0400}", deletion_count++));
      status = store->Commit({&change, 1}).front();
    }
    return status;
  };
  const auto list_logs = [&] {
    std::set<std::filesystem::path> paths;
    for (const auto& entry : std::filesystem::directory_iterator(disk_.GetPath() / "index")) {
      if (entry.path().extension() == ".log") paths.insert(entry.path());
    }
    return paths;
  };
  // A flush starts a new write-ahead log, and then removes the previous one.
  for (const auto first_logs = list_logs(); list_logs() == first_logs;) {
    ASSERT_EQ(delete_names(1), absl::OkStatus());
  }
  const int deletions_per_flush = deletion_count;
  ASSERT_TRUE(WaitUntil([&] { return list_logs().size() == 1; }));
  ASSERT_EQ(delete_names(deletions_per_flush - kMarginCount), absl::OkStatus());
  for (uint64_t incarnation = 2; incarnation <= 3; ++incarnation) {
    for (int round = 0; round < 3; ++round) {
      ASSERT_EQ(store->MaintainDisk({}).status(), absl::OkStatus());
      FillDisk();
    }
    ASSERT_EQ(delete_names(2 * kMarginCount), absl::OkStatus());
    store = nullptr;
    auto reopened = LocalStore::Open(directory, 0, incarnation);
    ASSERT_EQ(reopened.status(), absl::OkStatus());
    store = *std::move(reopened);
    EXPECT_TRUE(store->GetIndex().FindName(fmt::format("{:0400}", deletion_count - 1))->is_deleted);
  }

  const std::filesystem::path oldest_log = *list_logs().begin();
  std::filesystem::remove(filler_path_);
  ASSERT_EQ(delete_names(kMarginCount), absl::OkStatus());
  EXPECT_TRUE(WaitUntil([&] { return !std::filesystem::exists(oldest_log); }));
}

class FullDiskPurgeTest : public FullDiskTest {
 protected:
  // Stores `count` incompressible objects in the index, and returns a part of the first.
  std::string WriteSmallObjects(const std::string& tenant, int count) {
    std::vector<Change> changes;
    for (int index = 0; index < count; ++index) {
      ObjectWrite write{.content = Buffer(GenerateRandomBytes(1000))};
      write.object.set_name(GetCircuitName(tenant, std::to_string(index)));
      write.object.set_size(write.content->GetSize());
      write.object.set_digest(ComputeDigest(write.content->GetView()));
      changes.emplace_back(std::move(write));
    }
    EXPECT_THAT(store_->Commit(changes), testing::Each(absl::OkStatus()));
    return std::string(std::get<ObjectWrite>(changes[0]).content->GetView().substr(500, 16));
  }

  void MaintainAndFillDisk() {
    for (int round = 0; round < 3; ++round) {
      ASSERT_EQ(store_->MaintainDisk({}).status(), absl::OkStatus());
      FillDisk();
    }
  }

  void DeleteAndPurgeTenant(const std::string& tenant) {
    Change deletion = MakeRange(GetTenantPrefix(tenant), GetPrefixEnd(GetTenantPrefix(tenant)));
    ASSERT_EQ(store_->Commit({&deletion, 1}).front(), absl::OkStatus());
    FillDisk();
    ASSERT_EQ(store_->PurgeTenants({tenant}), absl::OkStatus());
  }

  bool IsOnDisk(const std::string& content) const {
    return std::ranges::any_of(
        std::filesystem::recursive_directory_iterator(disk_.GetPath()), [&](const auto& file) {
          return file.path() != filler_path_ &&
                 ReadFile(file.path()).value_or("").find(content) != std::string::npos;
        });
  }

  void OpenStore(uint64_t incarnation) {
    store_ = nullptr;
    store_ =
        LocalStore::Open(DataDirectory(CreatePosixDisk(), disk_.GetPath()), 0, incarnation).value();
  }

  std::unique_ptr<LocalStore> store_;
};

TEST_F(FullDiskPurgeTest, ADeletedTenantsSmallObjectsLeaveAFullIndex) {
  OpenStore(1);
  const std::string content = WriteSmallObjects("north", 1);
  MaintainAndFillDisk();
  ASSERT_TRUE(IsOnDisk(content));
  DeleteAndPurgeTenant("north");
  EXPECT_FALSE(IsOnDisk(content));
}

TEST_F(FullDiskPurgeTest, SeveralTenantsLeaveALargeIndexWhoseDiskStaysFull) {
  OpenStore(1);
  // The first purge moves these rows to a table file, and the later ones stay in the write-ahead
  // log.
  const std::string kept_content = WriteSmallObjects("kept", 8000);
  std::map<std::string, std::string> contents = {{"east", WriteSmallObjects("east", 500)},
                                                 {"west", WriteSmallObjects("west", 500)}};
  ASSERT_EQ(store_->PurgeTenants({"absent"}), absl::OkStatus());
  OpenStore(2);
  WriteSmallObjects("later", 4000);
  contents["north"] = WriteSmallObjects("north", 500);
  for (const auto& [tenant, content] : contents) {
    SCOPED_TRACE(tenant);
    MaintainAndFillDisk();
    ASSERT_TRUE(IsOnDisk(content));
    DeleteAndPurgeTenant(tenant);
    EXPECT_FALSE(IsOnDisk(content));
  }
  EXPECT_TRUE(IsOnDisk(kept_content));
  EXPECT_EQ(store_->GetIndex().VerifyChecksums(), absl::OkStatus());
}

TEST_F(FullDiskPurgeTest, ADeletedTenantLeavesASetAsideIndex) {
  v1::DiskIdentity identity;
  identity.set_cluster_id("cluster");
  identity.set_restore_epoch(1);
  OpenStore(1);
  ASSERT_EQ(store_->RecordIdentity(identity), absl::OkStatus());
  const std::string content = WriteSmallObjects("north", 500);
  ASSERT_EQ(store_->MaintainDisk({}).status(), absl::OkStatus());
  ASSERT_EQ(store_->GetDirectory().StartSettingDataAside(), absl::OkStatus());
  OpenStore(2);
  identity.set_restore_epoch(2);
  ASSERT_EQ(store_->RecordIdentity(identity), absl::OkStatus());
  MaintainAndFillDisk();
  ASSERT_TRUE(IsOnDisk(content));
  DeleteAndPurgeTenant("north");
  EXPECT_FALSE(IsOnDisk(content));
}

TEST_F(FullDiskTest, FailedWriteOfASegmentIsReportedAndLaterOnesSucceed) {
  const auto disk = CreatePosixDisk();
  const auto index = ObjectIndex::Open(*disk, disk_.GetPath() / "index", 1).value();
  const auto segments = SegmentFiles::Open(*disk, disk_.GetPath() / "segments", *index, 1).value();
  const std::array<AppendRequest, 1> requests = {{{ObjectKind::kResult, content_}}};
  ASSERT_EQ(GetOutcome(segments->Append(requests).front()), "OK");
  FillDisk();
  EXPECT_EQ(GetOutcome(segments->Append(requests).front()), "DISK_FULL");
  std::filesystem::remove(filler_path_);
  const Extent extent = segments->Append(requests).front().value().extent;
  EXPECT_EQ(segments->HashExtent(extent).value(), ComputeDigest(content_));
}

// A new limit makes RocksDB write its manifest and an options file.
TEST_F(FullDiskTest, IndexKeepsItsCommitsIfTheLogCannotBeTrimmed) {
  const std::filesystem::path directory = disk_.GetPath() / "index";
  auto index = ObjectIndex::Open(*CreatePosixDisk(), directory, 1).value();
  {
    IndexBatch batch(*index);
    ASSERT_EQ(batch.DeleteRange(MakeRange("name")), absl::OkStatus());
    ASSERT_EQ(batch.Commit(), absl::OkStatus());
  }
  FillDisk();
  EXPECT_THAT(GetOutcome(index->TrimLog(0)), testing::AnyOf("OK", "DISK_FULL"));
  index = nullptr;

  std::filesystem::remove(filler_path_);
  index = ObjectIndex::Open(*CreatePosixDisk(), directory, 2).value();
  EXPECT_TRUE(index->FindName("name")->is_deleted);
}

TEST_F(FullDiskTest, IndexFailsCleanlyAndKeepsItsCommitsWhenReopened) {
  const std::filesystem::path directory = disk_.GetPath() / "index";
  auto index = ObjectIndex::Open(*CreatePosixDisk(), directory, 1).value();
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
    EXPECT_EQ(GetOutcome(ObjectIndex::Open(*CreatePosixDisk(), directory, 2)), "DISK_FULL");
  }

  std::filesystem::remove(filler_path_);
  index = ObjectIndex::Open(*CreatePosixDisk(), directory, 3).value();
  for (int commit_index = 0; commit_index < commit_count; ++commit_index) {
    EXPECT_TRUE(index->FindName(std::to_string(commit_index))->is_deleted);
  }
}

}  // namespace
}  // namespace keylease::store
