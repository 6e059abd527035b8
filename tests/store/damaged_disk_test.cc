// Files that are removed, replaced or corrupted, under running and stopped stores.
#include <fmt/format.h>

#include <fstream>
#include <random>

#include "store/disk/data_directory.h"
#include "store/disk/posix_disk.h"
#include "tenancy/object_names.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

namespace fs = std::filesystem;
using test::WaitUntil;

std::vector<fs::path> ListFiles(const fs::path& directory) {
  std::vector<fs::path> paths;
  for (const auto& entry : fs::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file() && entry.file_size() > 0) paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  return paths;
}

class DamagedDiskTest : public testing::Test {
 protected:
  // Leaves objects and a tombstone both in the index's tables and in its write-ahead log.
  void SetUp() override {
    for (const char* job : {"flushed", "logged"}) {
      StopAllNodes();
      group_.StartAllNodes();
      for (const size_t size : {100, 50'000}) {
        AddObject(fmt::format("{}{}", GetResultPrefix("tenant", job), size), size);
        AddObject(fmt::format("objects/{}/{}", job, size), size);
      }
      deleted_names_.push_back(fmt::format("deleted/{}", job));
      group_.PutEverywhere(deleted_names_.back(), "content");
      for (size_t slot = 0; slot < kReplicaCount; ++slot) {
        ASSERT_EQ(group_.DeleteAtReplica(slot, deleted_names_.back()), absl::OkStatus());
      }
    }
    // Empties the payload caches, so that later reads use the disks.
    for (size_t slot = 0; slot < kReplicaCount; ++slot) ASSERT_TRUE(HasAllObjects(slot));
  }

  void AddObject(const std::string& name, size_t size) {
    group_.PutEverywhere(name, contents_[name] = GenerateRandomBytes(size));
  }

  void StopAllNodes() {
    for (size_t slot = 0; slot < kReplicaCount; ++slot) group_.StopNode(slot);
  }

  bool HasAllObjects(size_t slot) {
    return std::ranges::all_of(contents_, [&](const auto& object) {
      return group_.ReplicaHas(slot, object.first, object.second);
    });
  }

  void ExpectCompleteReplica(size_t slot) {
    ASSERT_TRUE(WaitUntil([&] { return HasAllObjects(slot); })) << "slot " << slot;
    for (const std::string& name : deleted_names_) {
      EXPECT_EQ(GetOutcome(group_.PutAtReplica(slot, name, "content")), "DELETED");
    }
  }

  void ExpectCompleteGroupAfterRestart() {
    StopAllNodes();
    group_.StartAllNodes();
    for (size_t slot = 0; slot < kReplicaCount; ++slot) ExpectCompleteReplica(slot);
  }

  fs::path GetPath(size_t slot, const char* name) { return group_.GetDataDirectory(slot) / name; }

  TestGroup group_{kNoBackgroundRepair};
  std::map<std::string, std::string> contents_;
  std::vector<std::string> deleted_names_;
};

TEST_F(DamagedDiskTest, RemovedOpenSegmentsAreRestoredWithoutARead) {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    fs::remove_all(GetPath(slot, "segments"));
    ASSERT_TRUE(WaitUntil([&] {
      return fs::exists(GetPath(slot, "segments")) &&
             GetAllocatedBytes(GetPath(slot, "segments")) >= size_t{4} * 50'000;
    }));
    ExpectCompleteReplica(slot);
  }
  ExpectCompleteGroupAfterRestart();
}

TEST_F(DamagedDiskTest, WriteToASegmentThatWasReplacedByACopyIsNotAcknowledged) {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    for (const fs::path& path : ListFiles(GetPath(slot, "segments"))) {
      fs::copy_file(path, GetPath(slot, "copy"));
      fs::rename(GetPath(slot, "copy"), path);
    }
  }
  for (const std::string& name : {GetResultPrefix("tenant", "new") + "0", std::string("new")}) {
    contents_[name] = GenerateRandomBytes(50'000);
    ASSERT_EQ(GetOutcome(group_.GetClient().Put(0, name, contents_[name])), "OK");
  }
  ExpectCompleteGroupAfterRestart();
}

TEST_F(DamagedDiskTest, RemovedOpenIndexFilesAreRestored) {
  size_t slot = 0;
  for (const std::string pattern : {".log", ".sst", "MANIFEST", "CURRENT", ""}) {
    slot = (slot + 1) % kReplicaCount;
    const uint64_t incarnation = group_.GetIncarnation(slot);
    for (const fs::path& path : ListFiles(GetPath(slot, "index"))) {
      if (path.filename().string().find(pattern) != std::string::npos) fs::remove(path);
    }
    ASSERT_TRUE(WaitUntil([&] {
      return group_.GetIncarnation(slot) != incarnation && group_.GetStatus(slot).serving();
    })) << pattern;
    AddObject("after" + pattern, 100);
  }
  ExpectCompleteGroupAfterRestart();
}

TEST_F(DamagedDiskTest, CorruptIndexKeepsObjectsThatNoPeerHas) {
  StopAllNodes();
  for (const fs::path& path : ListFiles(GetPath(0, "index"))) {
    if (path.filename().string().starts_with("MANIFEST")) FlipBit(path, 100);
  }
  fs::remove_all(group_.GetDataDirectory(1));
  fs::remove_all(group_.GetDataDirectory(2));
  ExpectCompleteGroupAfterRestart();
}

TEST_F(DamagedDiskTest, ContentWithoutAnIndexIsQuarantinedIfAPeerHasLostDataToo) {
  StopAllNodes();
  const uint64_t content_bytes = GetAllocatedBytes(GetPath(0, "segments"));
  for (size_t slot = 0; slot < kReplicaCount; ++slot) fs::remove_all(GetPath(slot, "index"));
  group_.StartAllNodes();
  ASSERT_TRUE(WaitUntil(
      [&] { return group_.GetStatus(0).detail().find("quarantine") != std::string::npos; }));
  // The maintenance that removes this file would have removed the inherited ones first.
  group_.PutEverywhere("large", GenerateRandomBytes(9'000'000));
  ASSERT_EQ(group_.DeleteAtReplica(0, "large"), absl::OkStatus());
  ASSERT_TRUE(WaitUntil([&] { return GetAllocatedBytes(GetPath(0, "segments")) < 9'000'000; }));
  EXPECT_GE(GetAllocatedBytes(GetPath(0, "segments")), content_bytes);

  fs::remove_all(GetPath(0, "quarantine"));
  EXPECT_TRUE(WaitUntil([&] { return GetAllocatedBytes(GetPath(0, "segments")) == 0; }));
}

TEST_F(DamagedDiskTest, AnIndexWithALastingReadErrorIsSalvaged) {
  group_.StopNode(0);
  for (const fs::path& path : ListFiles(GetPath(0, "index"))) {
    if (path.extension() != ".log" && !path.filename().string().starts_with("MANIFEST")) continue;
    // A directory can be opened like the file, and every read of it fails.
    fs::remove(path);
    fs::create_directories(path / "entry");
  }
  group_.StartAllNodes();
  ExpectCompleteReplica(0);
}

TEST_F(DamagedDiskTest, DamagedIndexIsRemovedOnceIntactPeersHaveBeenCopied) {
  group_.StopNode(0);
  const std::vector<fs::path> old_segments = ListFiles(GetPath(0, "segments"));
  fs::remove_all(GetPath(0, "index"));
  group_.StartAllNodes();
  EXPECT_TRUE(WaitUntil([&] {
    return !fs::exists(GetPath(0, "damaged")) &&
           std::ranges::none_of(old_segments, [](const auto& path) { return fs::exists(path); });
  }));
  ExpectCompleteReplica(0);
}

TEST_F(DamagedDiskTest, OneFlippedBitInAnyFileIsRepaired) {
  const test::TemporaryDirectory intact;
  group_.StopNode(0);
  fs::remove(GetPath(0, "reserve"));
  fs::remove(GetPath(0, "startup-reserve"));
  fs::copy(group_.GetDataDirectory(0), intact.GetPath(), fs::copy_options::recursive);
  std::mt19937_64 random(1);
  for (const fs::path& path : ListFiles(intact.GetPath())) {
    for (int repetition = 0; repetition < 2; ++repetition) {
      const uint64_t bit_index = random() % (8 * fs::file_size(path));
      SCOPED_TRACE(fmt::format("bit {} of {}", bit_index, path.string()));
      group_.StopNode(0);
      fs::remove_all(group_.GetDataDirectory(0));
      fs::copy(intact.GetPath(), group_.GetDataDirectory(0), fs::copy_options::recursive);
      FlipBit(group_.GetDataDirectory(0) / path.lexically_relative(intact.GetPath()), bit_index);
      ASSERT_NO_FATAL_FAILURE(group_.StartAllNodes());
      ExpectCompleteReplica(0);
    }
  }
}

TEST_F(DamagedDiskTest, ReaderRejectsAPayloadThatIsCorruptInAStoresMemory) {
  const std::string name = GetResultPrefix("tenant", "job") + "0";
  const std::string content = GenerateRandomBytes(50'000);
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    std::string stored = content;
    if (slot == HashName(name) % kReplicaCount) stored[7] ^= 1;
    ASSERT_EQ(group_.PutAtReplica(slot, name, stored, ComputeDigest(content)), absl::OkStatus());
  }
  EXPECT_TRUE(group_.GetClient().GetByName(0, name).value().content == content);
  contents_[name] = content;
  ExpectCompleteReplica(HashName(name) % kReplicaCount);
}

TEST(IdentityFileTest, EveryFlippedBitIsRepaired) {
  const test::TemporaryDirectory root;
  const DataDirectory directory(CreatePosixDisk(), root.GetPath());
  ASSERT_EQ(directory.Prepare(1), absl::OkStatus());
  const fs::path path = root.GetPath() / "replica.json";
  const std::string content = ReadFile(path).value();
  for (size_t bit_index = 0; bit_index < 8 * content.size(); ++bit_index) {
    FlipBit(path, bit_index);
    ASSERT_EQ(directory.Prepare(1), absl::OkStatus()) << bit_index;
    ASSERT_EQ(ReadFile(path).value(), content);
  }
  EXPECT_EQ(GetOutcome(directory.Prepare(3)), "FAILED_PRECONDITION");
}

}  // namespace
}  // namespace keylease::store
