// A commit on a real disk succeeds only if the kernel has synchronized its files. The simulated
// disk checks the order of writes and synchronizations, but not that the system call is made.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <thread>

#include "base/digest.h"
#include "store/disk/local_store.h"
#include "store/disk/posix_disk.h"
#include "tenancy/object_names.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

namespace fs = std::filesystem;

enum class FailingFiles { kIndexLog, kAllButIndexLog };

// Makes the calling thread's `fdatasync` fail with EIO. Returns false if the kernel forbids that.
bool InjectSynchronizationFailure(FailingFiles files, uint32_t index_log_descriptor) {
  constexpr uint32_t kFailure = SECCOMP_RET_ERRNO | EIO;
  const bool is_log_failing = files == FailingFiles::kIndexLog;
  std::array<sock_filter, 7> instructions = {{
      {BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)},
      {BPF_JMP | BPF_JEQ | BPF_K, 1, 0, SYS_fdatasync},
      {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW},
      {BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, args)},
      {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, index_log_descriptor},
      {BPF_RET | BPF_K, 0, 0, is_log_failing ? kFailure : SECCOMP_RET_ALLOW},
      {BPF_RET | BPF_K, 0, 0, is_log_failing ? SECCOMP_RET_ALLOW : kFailure},
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

ObjectWrite MakeWrite(const std::string& name, size_t size) {
  const std::string content(size, 'c');
  ObjectWrite write{.content = Buffer(content)};
  write.object.set_name(name);
  write.object.set_size(size);
  write.object.set_digest(ComputeDigest(content));
  return write;
}

class SynchronizationTest : public testing::Test {
 protected:
  static constexpr size_t kInlineSize = 100;
  static constexpr size_t kSegmentContentSize = 50'000;

  std::string Commit(Change change) const {
    return GetOutcome(store_->Commit({&change, 1}).front());
  }

  // Calls `function` on a thread on which `files` cannot be synchronized.
  void RunWithFailure(FailingFiles files, const std::function<void()>& function) const {
    const uint32_t descriptor = FindIndexLogDescriptor();
    std::jthread([&] {
      if (!InjectSynchronizationFailure(files, descriptor)) GTEST_SKIP() << "seccomp is forbidden";
      function();
    }).join();
  }

  uint32_t FindIndexLogDescriptor() const {
    const fs::path index_path = fs::canonical(store_->GetDirectory().GetIndexPath());
    for (const fs::directory_entry& entry : fs::directory_iterator("/proc/self/fd")) {
      std::error_code ignored;
      const fs::path path = fs::read_symlink(entry, ignored);
      if (path.parent_path() == index_path && path.extension() == ".log") {
        return std::stoul(entry.path().filename());
      }
    }
    throw std::runtime_error(index_path.string() + " has no open log");
  }

  const test::TemporaryDirectory directory_;
  const std::unique_ptr<LocalStore> store_ =
      LocalStore::Open(DataDirectory(CreatePosixDisk(), directory_.GetPath()), 0, 1).value();
};

TEST_F(SynchronizationTest, ContentIsCommittedOnlyOnceItsSegmentIsSynchronized) {
  // Inputs and results use direct I/O, and other objects the page cache.
  for (const std::string& prefix : {GetInputPrefix("tenant", "1", "job"),
                                    GetResultPrefix("tenant", "job"), std::string("other/")}) {
    SCOPED_TRACE(prefix);
    ASSERT_EQ(Commit(MakeWrite(prefix + "first", kSegmentContentSize)), "OK");
    RunWithFailure(FailingFiles::kAllButIndexLog, [&] {
      EXPECT_EQ(Commit(MakeWrite(prefix + "second", kSegmentContentSize)), "IO_ERROR");
      EXPECT_EQ(Commit(MakeWrite(prefix + "inline", kInlineSize)), "OK");
      EXPECT_FALSE(store_->GetIndex().FindName(prefix + "second").value().entry.has_value());
    });
  }
}

TEST_F(SynchronizationTest, ADedicatedSegmentIsSynchronized) {
  RunWithFailure(FailingFiles::kAllButIndexLog, [&] {
    const ObjectWrite write = MakeWrite("large", LocalStore::kMinDedicatedSize);
    EXPECT_EQ(GetOutcome(store_->WriteDedicatedSegment(write)), "IO_ERROR");
  });
}

TEST_F(SynchronizationTest, AnObjectIsCommittedOnlyOnceTheIndexIsSynchronized) {
  RunWithFailure(FailingFiles::kIndexLog,
                 [&] { EXPECT_EQ(Commit(MakeWrite("inline", kInlineSize)), "IO_ERROR"); });
}

TEST_F(SynchronizationTest, ADeletionIsCommittedOnlyOnceTheIndexIsSynchronized) {
  RunWithFailure(FailingFiles::kIndexLog,
                 [&] { EXPECT_EQ(Commit(MakeRange("deleted")), "IO_ERROR"); });
}

}  // namespace
}  // namespace keylease::store
