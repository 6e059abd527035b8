// A backup succeeds although the keys that it is copying are deleted.
#include <fcntl.h>
#include <sys/stat.h>

#include <future>

#include "absl/algorithm/container.h"
#include "base/identifiers.h"
#include "store/client/object_kind.h"
#include "tests/cluster/backup_fixture.h"

namespace keylease::test {
namespace {

class BackupDuringRotationTest : public BackupFixture {
 protected:
  // Returns the digest of a key that has a content file in `backup_`.
  std::string FindKeyDigest() const {
    const auto directory = deployment::BackupDirectory::OpenForReading(backup_).value();
    const v1::BackupIndex index = directory.ReadIndex().value();
    for (const std::string& page_digest : index.page_digests()) {
      const v1::BackupPage page = directory.ReadPage(page_digest).value();
      const auto key = absl::c_find_if(page.objects(), [](const v1::StoredObject& object) {
        return store::GetObjectKind(object.name()) == store::ObjectKind::kKey &&
               object.content().empty();
      });
      if (key != page.objects().end()) return key->digest();
    }
    throw std::runtime_error("the backup has no key");
  }
};

TEST_F(BackupDuringRotationTest, KeysThatAreDeletedAfterTheirScanAreNotLost) {
  // Its keys are too large for a backup's pages.
  TestTenant tenant(cluster_, "south", kRiskCircuit, "model-2048");
  const TestBatch batch = RunJob(tenant);
  ThrowIfError(BackUpTo(backup_));
  // Between its scan and its read of that key, the next backup blocks on a FIFO.
  const std::string name = EncodeHex(FindKeyDigest());
  const std::filesystem::path fifo = other_backup_ / "content" / name.substr(0, 2) / name;
  ThrowIfError(deployment::BackupDirectory::OpenForWriting(other_backup_).status());
  std::filesystem::create_directories(fifo.parent_path());
  ASSERT_EQ(mkfifo(fifo.c_str(), S_IRWXU), 0);
  auto backup = std::async(std::launch::async, [&] { return BackUpTo(other_backup_); });
  {
    const FileDescriptor writer(open(fifo.c_str(), O_WRONLY | O_CLOEXEC));
    ASSERT_TRUE(writer.IsOpen());
    std::filesystem::remove(fifo);
    ThrowIfError(tenant.GenerateKeys());
    ASSERT_TRUE(WaitUntil([&] {
      const v1::GetShardResponse shard = cluster_.GetClient().GetShard().value();
      return absl::c_all_of(shard.tenants(), [](const v1::TenantRecord& record) {
        return record.collectable_secret_key_ids().empty();
      });
    }));
  }
  ASSERT_EQ(backup.get(), absl::OkStatus());
  LoseAllDisks();
  ThrowIfError(RestoreFrom(other_backup_));
  EXPECT_EQ(tenant.VerifyResult(batch), absl::OkStatus());
  RunJob(tenant);
}

}  // namespace
}  // namespace keylease::test
