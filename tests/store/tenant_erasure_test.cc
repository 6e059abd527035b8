// What a store's files still hold of a deleted tenant.
#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <thread>

#include "base/digest.h"
#include "base/file_io.h"
#include "store/disk/local_store.h"
#include "store/disk/posix_disk.h"
#include "tenancy/object_names.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

namespace fs = std::filesystem;
using test::WaitUntil;

// Random bytes are not compressed. Only a part is searched, because a log splits long records.
bool HasContentInFiles(const fs::path& directory, std::string_view content) {
  std::error_code ignored;
  for (const auto& entry :
       std::vector<fs::directory_entry>(fs::recursive_directory_iterator(directory, ignored), {})) {
    if (entry.path().filename().string().ends_with("reserve")) continue;
    const std::string bytes = ReadFile(entry.path()).value_or("");
    for (const size_t offset : {100, 500}) {
      if (bytes.find(content.substr(offset, 32)) != std::string::npos) return true;
    }
  }
  return false;
}

// The contents of an object in the index, and of one in a segment.
using Contents = std::array<std::string, 2>;

class TenantErasureTest : public testing::Test {
 protected:
  void StartCluster(const std::string& cluster_id) {
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      group_.GetConfig(slot).set_cluster_id(cluster_id);
    }
    group_.StartAllNodes();
  }
  void StopCluster() {
    for (size_t slot = 0; slot < kReplicaCount; ++slot) group_.StopNode(slot);
  }

  Contents StoreObjects(const std::string& tenant) {
    Contents contents = {GenerateRandomBytes(1000), GenerateRandomBytes(100'000)};
    group_.PutEverywhere(GetCircuitName(tenant, "circuit"), contents[0]);
    group_.PutEverywhere(GetResultPrefix(tenant, "job") + "0", contents[1]);
    return contents;
  }
  void DeletePrefix(const std::string& prefix) {
    ASSERT_EQ(group_.GetClient().DeleteRange(0, prefix, GetPrefixEnd(prefix)), absl::OkStatus());
  }
  static ptrdiff_t CountInFiles(const fs::path& directory, const Contents& contents) {
    return std::ranges::count_if(contents, std::bind_front(HasContentInFiles, directory));
  }

  // Stops the cluster and empties its disks, and keeps that of slot 0 as set-aside data.
  fs::path SetDiskAside(const std::string& name) {
    StopCluster();
    const fs::path directory = group_.GetDataDirectory(0);
    const fs::path set_aside = directory / "set-aside";
    fs::create_directories(set_aside / name);
    for (const auto& entry :
         std::vector<fs::directory_entry>(fs::directory_iterator(directory), {})) {
      if (entry.path() == set_aside) continue;
      fs::rename(entry.path(), set_aside / name / entry.path().filename());
    }
    for (const size_t slot : {1, 2}) fs::remove_all(group_.GetDataDirectory(slot));
    return set_aside / name;
  }

  // The same, as a release that recorded no identity leaves it.
  fs::path SetLegacyDiskAside(const std::string& name) {
    fs::path path = SetDiskAside(name);
    v1::DiskIdentity identity;
    identity.add_legacy_ids(GenerateNonzeroNumber());
    EXPECT_EQ(DataDirectory(CreatePosixDisk(), path).WriteDiskIdentity(identity), absl::OkStatus());
    return path;
  }

  TestGroup group_{kFastBackgroundRepair};
};

// Runs `function` on a thread whose system calls with `call_numbers` fail with `error_number`.
void RunWithFailingCalls(const std::vector<uint32_t>& call_numbers, uint32_t error_number,
                         const std::function<void()>& function) {
  std::vector<sock_filter> filter = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (const uint32_t call_number : call_numbers) {
    filter.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call_number, 0, 1));
    filter.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error_number));
  }
  filter.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  const std::jthread thread([&] {
    const sock_fprog program{static_cast<uint16_t>(filter.size()), filter.data()};
    ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
    function();
  });
}

// One segment with a deleted object between two others.
class SegmentErasureTest : public testing::Test {
 protected:
  SegmentErasureTest() {
    const std::vector<AppendRequest> requests = {{ObjectKind::kResult, kept_content_},
                                                 {ObjectKind::kResult, deleted_content_},
                                                 {ObjectKind::kResult, kept_content_}};
    for (const auto& content : segments_->Append(requests)) {
      extents_.push_back(content.value().extent);
    }
    segments_->Release({extents_[1]});
  }

  void ReclaimSpace() {
    for (int count = 0; count < 3; ++count) {
      ASSERT_EQ(segments_->ReclaimReleasedSpace(), absl::OkStatus());
    }
  }
  void ExpectOnlyDeletedContentErased() const {
    EXPECT_FALSE(HasContentInFiles(segment_path_, deleted_content_));
    for (const size_t index : {0, 2}) {
      EXPECT_EQ(segments_->HashExtent(extents_[index]).value(), ComputeDigest(kept_content_));
    }
    EXPECT_EQ(segments_->GetErasureError(), absl::OkStatus());
  }

  const std::string kept_content_ = GenerateRandomBytes(5000);
  const std::string deleted_content_ = GenerateRandomBytes(3'000'000);
  const test::TemporaryDirectory directory_;
  const fs::path segment_path_ = directory_.GetPath() / "segments";
  const std::shared_ptr<Disk> disk_ = CreatePosixDisk();
  const std::unique_ptr<ObjectIndex> index_ =
      ObjectIndex::Open(*disk_, directory_.GetPath() / "index", 1).value();
  const std::unique_ptr<SegmentFiles> segments_ =
      SegmentFiles::Open(*disk_, segment_path_, *index_, 1).value();
  std::vector<Extent> extents_;
};

TEST_F(SegmentErasureTest, ContentIsOverwrittenWhereNoHoleCanBePunched) {
  RunWithFailingCalls({SYS_fallocate}, EOPNOTSUPP, [&] { ReclaimSpace(); });
  ExpectOnlyDeletedContentErased();
}

TEST_F(SegmentErasureTest, AFailedErasureIsReportedAndRepeated) {
  RunWithFailingCalls({SYS_fallocate, SYS_pwrite64}, EIO, [&] { ReclaimSpace(); });
  ASSERT_TRUE(HasContentInFiles(segment_path_, deleted_content_));
  EXPECT_EQ(GetOutcome(segments_->GetErasureError()), "IO_ERROR");
  ReclaimSpace();
  ExpectOnlyDeletedContentErased();
}

TEST_F(TenantErasureTest, KnownIssueAQuarantineKeepsADeletedTenantUntilItIsRemoved) {
  StartCluster("cluster");
  const Contents contents = StoreObjects("north");
  StopCluster();
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    fs::remove_all(group_.GetDataDirectory(slot) / "index");
  }
  StartCluster("cluster");
  const fs::path directory = group_.GetDataDirectory(0);
  ASSERT_TRUE(WaitUntil([&] { return fs::exists(directory / "quarantine"); }));
  DeletePrefix(GetTenantPrefix("north"));
  ASSERT_TRUE(WaitUntil([&] {
    const v1::NodeStatus status = group_.GetStatus(0);
    return status.is_degraded() && status.detail().find("deleted tenants") != std::string::npos;
  }));
  // Nothing tells whose content this is.
  EXPECT_TRUE(HasContentInFiles(directory, contents[1]));
  fs::remove_all(directory / "quarantine");
  EXPECT_TRUE(WaitUntil([&] {
    return CountInFiles(directory, contents) == 0 && !group_.GetStatus(0).is_degraded();
  }));
}

TEST_F(TenantErasureTest, SmallObjectsLeaveTheFilesOfTheIndex) {
  StartCluster("cluster");
  const Contents in_tables = StoreObjects("north");
  // A restart flushes the index.
  StopCluster();
  StartCluster("cluster");
  const Contents in_logs = StoreObjects("south");
  const Contents kept = StoreObjects("north-east");
  for (const Contents& contents : {in_tables, in_logs}) {
    ASSERT_EQ(CountInFiles(group_.GetDataDirectory(0), contents), 2);
  }
  group_.StopNode(2);
  for (const char* tenant : {"north", "south"}) DeletePrefix(GetTenantPrefix(tenant));
  group_.StartAllNodes();
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    const fs::path directory = group_.GetDataDirectory(slot);
    ASSERT_TRUE(WaitUntil([&] {
      return CountInFiles(directory, in_tables) + CountInFiles(directory, in_logs) == 0;
    })) << "slot "
        << slot;
    EXPECT_TRUE(group_.ReplicaHas(slot, GetCircuitName("north-east", "circuit"), kept[0]));
  }
}

TEST_F(TenantErasureTest, OnlyATenantOfTheSameClusterLeavesSetAsideData) {
  StartCluster("other");
  const Contents of_other_cluster = StoreObjects("north");
  const fs::path other_path = SetDiskAside("000000");
  StartCluster("");
  const Contents of_unknown_cluster = StoreObjects("north");
  const fs::path unknown_path = SetLegacyDiskAside("000001");
  StartCluster("cluster");
  const Contents deleted = StoreObjects("north");
  const Contents kept = StoreObjects("south");
  const fs::path own_path = SetDiskAside("000002");
  // As a deletion leaves it if the store stops before it has freed the space.
  const fs::path unused_segment = own_path / "segments/0000000000000001.segment";
  ASSERT_EQ(WriteFileAtomically(unused_segment, deleted[1]), absl::OkStatus());
  ASSERT_EQ(CountInFiles(own_path, deleted), 2);

  StartCluster("cluster");
  // The merging of tombstones also covers the jobs that a restore has lost.
  DeletePrefix(GetTenantResultPrefix("south"));
  DeletePrefix(GetTenantPrefix("north"));
  ASSERT_TRUE(WaitUntil([&] { return CountInFiles(own_path, deleted) == 0; }));
  StopCluster();
  EXPECT_EQ(CountInFiles(other_path, of_other_cluster), 2);
  EXPECT_EQ(CountInFiles(unknown_path, of_unknown_cluster), 2);
  const auto store = LocalStore::Open(DataDirectory(CreatePosixDisk(), own_path), 0, 1).value();
  const NameState state = store->GetIndex().FindName(GetResultPrefix("south", "job") + "0").value();
  const v1::ObjectEntry entry = state.entry.value_or(v1::ObjectEntry());
  EXPECT_EQ(entry.digest(), ComputeDigest(kept[1]));
  EXPECT_EQ(store->VerifyContent(entry), absl::OkStatus());
}

TEST_F(TenantErasureTest, ASharedObjectIdentifiesAClusterWithoutAnIdentifier) {
  const std::string job_name = GetJobRecordPrefix("north") + "job";
  const auto store_records = [&](const std::string& job) {
    group_.PutEverywhere(GetPlanName("north", "plan"), "the same in each cluster");
    group_.PutEverywhere(job_name, job);
  };
  StartCluster("");
  store_records("of another cluster");
  const Contents of_other_cluster = StoreObjects("north");
  const fs::path other_path = SetLegacyDiskAside("000000");
  StartCluster("");
  store_records("restored");
  const Contents of_north = StoreObjects("north");
  const Contents of_south = StoreObjects("south");
  const Contents of_west = StoreObjects("west");
  const fs::path own_path = SetLegacyDiskAside("000001");

  StartCluster("");
  store_records("restored");
  DeletePrefix(GetTenantPrefix("south"));
  ASSERT_TRUE(WaitUntil([&] { return CountInFiles(own_path, of_south) == 0; }));
  // The proof outlasts the shared object and the process.
  DeletePrefix(GetTenantPrefix("north"));
  StopCluster();
  StartCluster("");
  DeletePrefix(GetTenantPrefix("west"));
  ASSERT_TRUE(WaitUntil(
      [&] { return CountInFiles(own_path, of_north) + CountInFiles(own_path, of_west) == 0; }));
  EXPECT_THAT(group_.ClaimDirectory(0), testing::ElementsAre("000000"));
  StopCluster();
  EXPECT_EQ(CountInFiles(other_path, of_other_cluster), 2);
}

TEST_F(TenantErasureTest, ATenantLeavesSetAsideDataThatNothingIdentifiesOnceItIsClaimed) {
  StartCluster("");
  const Contents set_aside = StoreObjects("north");
  const fs::path set_aside_path = SetLegacyDiskAside("000000");
  StartCluster("");
  const Contents current = StoreObjects("north");
  DeletePrefix(GetTenantPrefix("north"));
  ASSERT_TRUE(WaitUntil([&] { return CountInFiles(group_.GetDataDirectory(0), current) == 0; }));
  EXPECT_THAT(group_.ClaimDirectory(0), testing::ElementsAre("000000"));
  ASSERT_EQ(CountInFiles(set_aside_path, set_aside), 2);
  EXPECT_THAT(group_.ClaimDirectory(0, "000000"), testing::IsEmpty());
  EXPECT_TRUE(WaitUntil([&] { return CountInFiles(set_aside_path, set_aside) == 0; }));
  EXPECT_THAT(group_.ClaimDirectory(0, "000000"), testing::IsEmpty());
}

TEST_F(TenantErasureTest, AStampedDiskOfAClusterWithoutAnIdentifierNeedsNoClaim) {
  StartCluster("");
  const Contents set_aside = StoreObjects("north");
  const fs::path set_aside_path = SetDiskAside("000000");
  StartCluster("");
  EXPECT_THAT(group_.ClaimDirectory(0), testing::IsEmpty());
  DeletePrefix(GetTenantPrefix("north"));
  EXPECT_TRUE(WaitUntil([&] { return CountInFiles(set_aside_path, set_aside) == 0; }));
}

}  // namespace
}  // namespace keylease::store
