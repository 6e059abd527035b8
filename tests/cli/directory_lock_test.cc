// Commands that find the cluster directory locked.
#include "deployment/directory_lock.h"

#include <fcntl.h>

#include <future>

#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"
#include "tests/support/wait_until.h"

namespace keylease::cli {
namespace {

class DirectoryLockTest : public CommandTest {
 protected:
  DirectoryLockTest() { std::filesystem::create_directory_symlink(path_, GetPath("c")); }

  void ExpectLockTimeout(const std::string& command) const {
    EXPECT_EQ(RunShell(fmt::format("timeout 30 keylease cluster {} --timeout 1 2>&1 | "
                                   "grep -q 'still holds the lock'",
                                   command)),
              0)
        << command;
  }

  const test::TestCluster cluster_{{.worker_count = 1}};
  const std::filesystem::path path_ = cluster_.GetDirectory().GetPath();
};

TEST_F(DirectoryLockTest, TheTimeoutLimitsTheWait) {
  {
    const FileDescriptor lock = deployment::LockClusterDirectory(path_).value();
    for (const char* command : {"up c", "init c", "replace-store c store-0"}) {
      ExpectLockTimeout(command);
    }
  }
  // As another `cluster up` holds it.
  const FileDescriptor directory(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  test::ThrowIfError(
      deployment::WaitForLock(directory, path_, deployment::LockMode::kExclusive, std::nullopt));
  ExpectLockTimeout("up c");
}

TEST_F(DirectoryLockTest, ABackupMayBeOnNfs) {
  EXPECT_EQ(RunShell("export LD_PRELOAD='" + test::GetProgramDirectory().string() +
                     "/libnfs_shim.so' "
                     "ASAN_OPTIONS=\"$ASAN_OPTIONS:verify_asan_link_order=0\" && "
                     "keylease cluster backup c --output backup && "
                     "keylease cluster backup c --output backup && "
                     "keylease cluster expire-backup backup --keep 1 && "
                     "keylease cluster verify-backup backup"),
            0);
}

TEST_F(DirectoryLockTest, ARestoreWaitsForTheLock) {
  RunJson("cluster backup c --output backup");
  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  std::filesystem::remove_all(path_ / "data");
  std::future<int> exit_code;
  {
    const FileDescriptor lock =
        deployment::LockClusterDirectory(path_, deployment::LockMode::kShared).value();
    exit_code = std::async(std::launch::async,
                           [&] { return RunShell("keylease cluster restore c --input backup"); });
    EXPECT_TRUE(test::WaitUntil([&] {
      return exit_code.wait_for(std::chrono::seconds(0)) == std::future_status::ready ||
             RunShell("grep -q -- \"-> FLOCK .*:$(stat -c %i c/lock) \" /proc/locks") == 0;
    }));
    EXPECT_FALSE(std::filesystem::exists(path_ / "data"));
  }
  EXPECT_EQ(exit_code.get(), 0);
}

}  // namespace
}  // namespace keylease::cli
