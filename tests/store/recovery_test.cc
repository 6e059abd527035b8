// Stopped, paused, rolled back and corrupt replicas.
#include <fmt/format.h>
#include <rocksdb/db.h>

#include <atomic>
#include <fstream>
#include <random>
#include <thread>

#include "runtime/asio/socket.h"
#include "store/client/quorum_operations.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

namespace fs = std::filesystem;
using std::chrono::milliseconds;
using test::WaitUntil;

class RecoveryTest : public testing::Test {
 protected:
  explicit RecoveryTest(const StoreOptions& options = kNoBackgroundRepair) : group_(options) {}
  void SetUp() override { group_.StartAllNodes(); }

  void SaveDisk(size_t slot) {
    group_.StopNode(slot);
    fs::remove_all(saved_disk_.GetPath());
    fs::copy(group_.GetDataDirectory(slot), saved_disk_.GetPath(), fs::copy_options::recursive);
    group_.StartAllNodes();
  }

  // Leaves the node stopped.
  void RestoreDisk(size_t slot) {
    group_.StopNode(slot);
    fs::remove_all(group_.GetDataDirectory(slot));
    fs::copy(saved_disk_.GetPath(), group_.GetDataDirectory(slot), fs::copy_options::recursive);
  }

  // Stores `content_` as an acknowledged write that slot 2 missed.
  void PutAtFirstTwoReplicas(const std::string& name) {
    ASSERT_EQ(group_.PutAtReplica(0, name, content_), absl::OkStatus());
    ASSERT_EQ(group_.PutAtReplica(1, name, content_), absl::OkStatus());
  }

  bool WaitForCopy(size_t slot, const std::string& name) {
    return WaitUntil([&] { return group_.ReplicaHas(slot, name, content_); });
  }

  TestGroup group_;
  BlockingStore& client_ = group_.GetClient();
  const std::string content_ = GenerateRandomBytes(50'000);
  // Empty until SaveDisk.
  const test::TemporaryDirectory saved_disk_;
};

class BackgroundRepairTest : public RecoveryTest {
 protected:
  BackgroundRepairTest() : RecoveryTest(kFastBackgroundRepair) {}
};

TEST_F(RecoveryTest, RestartedReplicaServesOnlyWithTheMissedChanges) {
  group_.PutEverywhere("deleted", content_);
  group_.StopNode(2);
  ASSERT_EQ(GetOutcome(client_.Put(0, "added", content_)), "OK");
  ASSERT_EQ(client_.Delete(0, "deleted"), absl::OkStatus());
  group_.StartAllNodes();
  EXPECT_TRUE(group_.ReplicaHas(2, "added", content_));
  EXPECT_EQ(GetOutcome(group_.PutAtReplica(2, "deleted", content_)), "DELETED");
}

TEST_F(RecoveryTest, EmptyDiskIsRebuiltFromBothPeers) {
  ASSERT_EQ(group_.PutAtReplica(0, "first", content_), absl::OkStatus());
  ASSERT_EQ(group_.PutAtReplica(2, "second", content_), absl::OkStatus());
  ASSERT_EQ(group_.DeleteAtReplica(2, "third"), absl::OkStatus());
  RestoreDisk(1);
  group_.StartAllNodes();
  EXPECT_TRUE(group_.ReplicaHas(1, "first", content_));
  EXPECT_TRUE(group_.ReplicaHas(1, "second", content_));
  EXPECT_EQ(GetOutcome(group_.PutAtReplica(1, "third", content_)), "DELETED");
}

TEST_F(RecoveryTest, OldDiskDeniesNothingWhileTheOtherCopyIsDown) {
  SaveDisk(1);
  PutAtFirstTwoReplicas("result");
  // Stat would repair slot 2, which must lack the object.
  v1::ObjectReference reference;
  reference.set_name("result");
  reference.set_size(content_.size());
  reference.set_digest(ComputeDigest(content_));
  group_.StopNode(0);
  RestoreDisk(1);
  ASSERT_EQ(group_.StartNode(1), absl::OkStatus());

  const auto client = group_.CreateClient(milliseconds(500));
  EXPECT_EQ(GetOutcome(client->Stat(0, "result")), "UNAVAILABLE");
  EXPECT_EQ(GetOutcome(client->Get(reference)), "UNAVAILABLE");
  EXPECT_EQ(GetOutcome(client->List(0, {})), "UNAVAILABLE");
  EXPECT_EQ(GetOutcome(client->Put(0, "other", "content")), "UNAVAILABLE");
  EXPECT_FALSE(group_.GetStatus(1).serving());

  group_.StartAllNodes();
  EXPECT_TRUE(group_.ReplicaHas(1, "result", content_));
}

TEST_F(RecoveryTest, WholeGroupRestartsWithOneEmptyDisk) {
  PutAtFirstTwoReplicas("result");
  group_.StopNode(1);
  group_.StopNode(2);
  RestoreDisk(0);
  group_.StartAllNodes();
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    EXPECT_TRUE(group_.ReplicaHas(slot, "result", content_));
  }
}

TEST_F(BackgroundRepairTest, PeersFollowALogThatWasRolledBack) {
  SaveDisk(1);
  for (int index = 0; index < 5; ++index) PutAtFirstTwoReplicas(std::to_string(index));
  ASSERT_EQ(group_.PutAtReplica(1, "before", content_), absl::OkStatus());
  ASSERT_TRUE(WaitForCopy(2, "before"));
  RestoreDisk(1);
  group_.StartAllNodes();
  ASSERT_EQ(group_.PutAtReplica(1, "after", content_), absl::OkStatus());
  EXPECT_TRUE(WaitForCopy(2, "after"));
}

TEST_F(RecoveryTest, OneReplicaThatMissedADeletionIsOutvoted) {
  group_.PutEverywhere("jobs/1", content_);
  ASSERT_EQ(group_.DeleteAtReplica(0, "jobs/1"), absl::OkStatus());
  ASSERT_EQ(group_.DeleteAtReplica(1, "jobs/1"), absl::OkStatus());
  group_.StopNode(0);
  EXPECT_EQ(GetOutcome(client_.GetByName(0, "jobs/1")), "DELETED");
  EXPECT_EQ(GetOutcome(client_.Put(0, "jobs/1", content_)), "DELETED");
  EXPECT_THAT(client_.List(0, {.prefix = "jobs/"}).value(), testing::IsEmpty());
}

TEST_F(RecoveryTest, StatCopiesAnObjectThatOneReachableReplicaLacks) {
  PutAtFirstTwoReplicas("record");
  group_.StopNode(0);
  EXPECT_EQ(client_.List(0, {}).value().size(), 1);
  EXPECT_EQ(GetOutcome(client_.Stat(0, "record")), "OK");
  EXPECT_TRUE(group_.ReplicaHas(2, "record", content_));
}

TEST_F(RecoveryTest, PausedReplicaBlocksNoOperation) {
  const v1::ObjectReference reference = group_.PutEverywhere("key", content_);
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    group_.StopNode(slot);
    {
      // Like a paused process, this socket completes connections and reads nothing.
      const auto listener = ListenOnAddress(group_.GetConfig(slot).node().address());
      ASSERT_EQ(listener.status(), absl::OkStatus());
      // The timeout is shorter than that of a connection, so only hedging can succeed.
      const auto client = group_.CreateClient(milliseconds(4500));
      EXPECT_EQ(GetOutcome(client->Get(reference)), "OK");
      EXPECT_EQ(GetOutcome(client->Stat(0, "key")), "OK");
      EXPECT_EQ(GetOutcome(client->Put(0, std::to_string(slot), content_)), "OK");
    }
    group_.StartAllNodes();
  }
}

TEST_F(RecoveryTest, ReadRepairsCorruptCopies) {
  const v1::ObjectReference reference = group_.PutEverywhere("result", content_);
  CorruptFiles(group_.GetDataDirectory(0) / "segments");
  CorruptFiles(group_.GetDataDirectory(1) / "segments");
  EXPECT_TRUE(client_.Get(reference).value() == content_);
  // A verifier that refuses everything makes the client report each replica.
  EXPECT_EQ(GetOutcome(client_.GetRange(reference, 0, 10, [](auto) { return false; })),
            "DATA_LOSS");
  EXPECT_TRUE(WaitForCopy(0, "result"));
  EXPECT_TRUE(WaitForCopy(1, "result"));
}

TEST_F(RecoveryTest, ObjectThatIsCorruptEverywhereFailsAndBlocksNoCatchUp) {
  const v1::ObjectReference reference = group_.PutEverywhere("result", content_);
  CorruptFiles(group_.GetDataDirectory(0) / "segments");
  CorruptFiles(group_.GetDataDirectory(1) / "segments");
  RestoreDisk(2);
  group_.StartAllNodes();
  EXPECT_EQ(GetOutcome(client_.Get(reference)), "DATA_LOSS");
  ASSERT_EQ(GetOutcome(client_.Put(0, "result", content_)), "OK");
  EXPECT_TRUE(client_.Get(reference).value() == content_);
}

TEST_F(BackgroundRepairTest, ScrubbingRepairsCorruptAndMissingFiles) {
  group_.PutEverywhere("result", content_);
  CorruptFiles(group_.GetDataDirectory(0) / "segments");
  group_.StopNode(1);
  fs::remove_all(group_.GetDataDirectory(1) / "segments");
  group_.StartAllNodes();
  EXPECT_TRUE(WaitForCopy(0, "result"));
  EXPECT_TRUE(WaitForCopy(1, "result"));
}

TEST_F(BackgroundRepairTest, AntiEntropySpreadsObjectsAndTombstones) {
  group_.PutEverywhere("deleted", content_);
  ASSERT_EQ(group_.DeleteAtReplica(0, "deleted"), absl::OkStatus());
  PutAtFirstTwoReplicas("added");
  EXPECT_TRUE(WaitForCopy(2, "added"));
  EXPECT_TRUE(WaitUntil([&] { return !group_.ReplicaHas(2, "deleted", content_); }));
}

TEST_F(RecoveryTest, ShortLivedObjectsAvoidAStoppedReplicaAndReachItLater) {
  ASSERT_EQ(GetOutcome(client_.Put(0, "cells/input", content_)), "OK");
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    group_.StopNode(slot);
    const std::string name = fmt::format("cells/{}", slot);
    EXPECT_TRUE(client_.Get(client_.Put(0, name, content_).value()).value() == content_);
    group_.StartAllNodes();
    EXPECT_TRUE(group_.ReplicaHas(slot, "cells/input", content_));
  }
}

TEST_F(RecoveryTest, AcknowledgedContentReplacesThatOfAFailedWrite) {
  ASSERT_EQ(group_.PutAtReplica(2, "name", "never acknowledged"), absl::OkStatus());
  ASSERT_EQ(GetOutcome(client_.Put(0, "name", content_)), "OK");
  EXPECT_TRUE(client_.GetByName(0, "name").value().content == content_);
  group_.StopNode(2);
  group_.StartAllNodes();
  EXPECT_TRUE(WaitForCopy(2, "name"));
}

TEST_F(RecoveryTest, CorruptIndexIsRebuilt) {
  group_.PutEverywhere("result", content_);
  group_.StopNode(0);
  CorruptFiles(group_.GetDataDirectory(0) / "index");
  group_.StartAllNodes();
  EXPECT_TRUE(group_.ReplicaHas(0, "result", content_));
}

TEST_F(RecoveryTest, ACorruptTableAtTheUpgradeIsRepairedInPlace) {
  for (const std::string table : {"cursors", "log", "extents", "default"}) {
    SCOPED_TRACE(table);
    const fs::path directory = group_.GetDataDirectory(0);
    group_.PutEverywhere(table, content_);
    // The first restart records cursors, and the second moves them into a table file.
    for (int count = 0; count < 2; ++count) {
      group_.StopNode(0);
      group_.StartAllNodes();
    }
    group_.StopNode(0);
    for (const size_t slot : {1, 2}) {
      ASSERT_EQ(group_.PutAtReplica(slot, table + "-missed", content_), absl::OkStatus());
    }
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      if (slot != 0) group_.StopNode(slot);
      for (const char* name : {"history", "history-copy"}) {
        fs::remove(group_.GetDataDirectory(slot) / name);
      }
    }
    size_t corrupt_file_count = 0;
    for (const auto& file : fs::directory_iterator(directory / "index")) {
      if (file.path().extension() != ".sst") continue;
      std::fstream stream(file.path(), std::ios::in | std::ios::out | std::ios::binary);
      const std::string bytes(std::istreambuf_iterator<char>(stream), {});
      // The table's properties have the name of its column family.
      if (bytes.find("name" + table) == std::string::npos) continue;
      stream.seekp(10).put(static_cast<char>(bytes[10] ^ 4));
      ++corrupt_file_count;
    }
    ASSERT_GT(corrupt_file_count, 0);
    group_.StartAllNodes();
    ASSERT_FALSE(fs::exists(directory / "set-aside"));
    EXPECT_TRUE(WaitForCopy(0, table));
  }
}

TEST_F(RecoveryTest, AnIndexThatLacksFilesAtTheUpgradeIsRepairedInPlace) {
  for (const std::string pattern : {"CURRENT", "MANIFEST", ".log", ".sst"}) {
    SCOPED_TRACE(pattern);
    const fs::path directory = group_.GetDataDirectory(0);
    group_.PutEverywhere(pattern, content_);
    // The first restart records cursors, and the second moves them into a table file.
    for (int count = 0; count < 2; ++count) {
      group_.StopNode(0);
      group_.StartAllNodes();
    }
    group_.StopNode(0);
    for (const size_t slot : {1, 2}) {
      ASSERT_EQ(group_.PutAtReplica(slot, pattern + "-missed", content_), absl::OkStatus());
    }
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      if (slot != 0) group_.StopNode(slot);
      for (const char* name : {"history", "history-copy"}) {
        fs::remove(group_.GetDataDirectory(slot) / name);
      }
    }
    const std::vector<fs::path> files(fs::directory_iterator(directory / "index"), {});
    const auto file = std::ranges::find_if(files, [&](const fs::path& path) {
      return path.filename().string().find(pattern) != std::string::npos;
    });
    ASSERT_NE(file, files.end());
    fs::remove(*file);
    group_.StartAllNodes();
    ASSERT_FALSE(fs::exists(directory / "set-aside"));
    EXPECT_TRUE(WaitForCopy(0, pattern));
  }
}

TEST_F(RecoveryTest, IndexThatLacksFilesIsRebuilt) {
  for (const std::string pattern : {"CURRENT", "MANIFEST", ".log", ".sst"}) {
    group_.PutEverywhere(pattern, content_);
    // A restart moves the write-ahead log into table files.
    group_.StopNode(0);
    group_.StartAllNodes();
    group_.StopNode(0);
    for (const auto& file : fs::directory_iterator(group_.GetDataDirectory(0) / "index")) {
      if (file.path().filename().string().find(pattern) != std::string::npos) fs::remove(file);
    }
    group_.StartAllNodes();
    EXPECT_TRUE(group_.ReplicaHas(0, pattern, content_)) << pattern;
  }
}

TEST_F(RecoveryTest, DirectoryThatIsEmptiedWhileRunningIsRebuilt) {
  group_.PutEverywhere("result", content_);
  const uint64_t incarnation = group_.GetIncarnation(0);
  fs::rename(group_.GetDataDirectory(0), saved_disk_.GetPath());
  // Until the store is reopened, it reads the content from the files that it has open.
  ASSERT_TRUE(WaitUntil([&] { return group_.GetIncarnation(0) != incarnation; }));
  // A write of the previous incarnation may leave a file without an identity, which is set aside.
  EXPECT_TRUE(WaitUntil([&] {
    group_.PollAsCoordinator(0);
    return group_.ReplicaHas(0, "result", content_);
  }));
}

TEST_F(RecoveryTest, RefusesADirectoryOfAnotherVersionOrGroup) {
  group_.StopNode(0);
  for (const char* identity :
       {R"({"format_version": 2})", R"({"added_field": 1, "format_version": 2})",
        R"({"format_version": 1, "group": 4})"}) {
    std::ofstream(group_.GetDataDirectory(0) / "replica.json") << identity;
    EXPECT_EQ(GetOutcome(group_.StartNode(0)), "FAILED_PRECONDITION");
  }
}

TEST_F(RecoveryTest, AnIndexWithAnUnknownColumnFamilyIsNotErased) {
  group_.PutEverywhere("result", content_);
  group_.StopNode(0);
  const fs::path index_path = group_.GetDataDirectory(0) / "index";
  rocksdb::DBOptions options;
  std::vector<std::string> names;
  ASSERT_EQ(rocksdb::DB::ListColumnFamilies(options, index_path, &names).ToString(), "OK");
  std::vector<rocksdb::ColumnFamilyDescriptor> descriptors = {{"added_table", {}}};
  for (const std::string& name : names) descriptors.push_back({name, {}});
  options.create_missing_column_families = true;
  std::vector<rocksdb::ColumnFamilyHandle*> tables;
  rocksdb::DB* database = nullptr;
  ASSERT_EQ(rocksdb::DB::Open(options, index_path, descriptors, &tables, &database).ToString(),
            "OK");
  for (const rocksdb::ColumnFamilyHandle* table : tables) delete table;
  delete database;

  EXPECT_EQ(GetOutcome(group_.StartNode(0)), "IO_ERROR");
  EXPECT_FALSE(fs::is_empty(group_.GetDataDirectory(0) / "segments"));
}

TEST_F(BackgroundRepairTest, KeepsAcknowledgedChangesWhileDisksAreReplacedUnderLoad) {
  // Odd indexes are deleted again.
  std::atomic<size_t> acknowledged_count = 0;
  const std::string content = content_.substr(0, 3000);
  std::jthread writer([&](const std::stop_token& stop) {
    for (size_t index = 0; !stop.stop_requested(); acknowledged_count = ++index) {
      ASSERT_EQ(client_.Put(0, std::to_string(index), content).status(), absl::OkStatus());
      if (index % 2 == 0) continue;
      ASSERT_EQ(client_.Delete(0, std::to_string(index)), absl::OkStatus());
    }
  });
  std::mt19937 random(1);
  for (int round = 0; round < 9; ++round) {
    const size_t slot = random() % kReplicaCount;
    if (round % 3 != 0) SaveDisk(slot);
    const size_t target_count = acknowledged_count + 10;
    ASSERT_TRUE(WaitUntil([&] { return acknowledged_count >= target_count; }));
    RestoreDisk(slot);
    if (round % 3 == 0) fs::remove_all(group_.GetDataDirectory(slot));
    group_.StartAllNodes();
  }
  writer = {};
  for (size_t index = 0; index < acknowledged_count; ++index) {
    ASSERT_EQ(GetOutcome(client_.GetByName(0, std::to_string(index))),
              index % 2 == 0 ? "OK" : "DELETED");
  }
}

TEST(AcknowledgmentTest, DoesNotCountOnceTheOtherReplicaKnowsOfARestart) {
  const auto make_acknowledgment = [](size_t slot, std::initializer_list<uint64_t> incarnations) {
    v1::StoreResponse response;
    response.set_is_serving(true);
    response.mutable_incarnations()->Add(incarnations.begin(), incarnations.end());
    return GetAcknowledgment(slot, response).value();
  };
  const Acknowledgment first = make_acknowledgment(0, {1, 2, 3});
  EXPECT_TRUE(AreConsistent(first, make_acknowledgment(1, {1, 2, 9})));
  EXPECT_FALSE(AreConsistent(first, make_acknowledgment(1, {9, 2, 3})));
  EXPECT_FALSE(AreConsistent(first, make_acknowledgment(1, {1, 9, 3})));
}

}  // namespace
}  // namespace keylease::store
