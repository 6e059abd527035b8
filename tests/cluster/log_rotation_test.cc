#include "apps/keyleased/log_rotation.h"

#include <gtest/gtest.h>

#include "base/file_io.h"
#include "tests/cluster/test_tenant.h"
#include "tests/support/wait_until.h"

namespace keylease::test {
namespace {

TEST(LogRotationTest, AFullLogIsRenamedAndOnlyTheNewestFilesAreKept) {
  const TestCluster cluster;
  const std::string path = cluster.GetDirectory().GetLogPath("worker-0");
  for (int round = 0; round <= daemon::kRotatedLogFileCount; ++round) {
    std::filesystem::resize_file(path, daemon::kMaxLogFileSize);
    ASSERT_TRUE(WaitUntil([&] {
      std::error_code error;
      return std::filesystem::file_size(path, error) < daemon::kMaxLogFileSize;
    }));
  }
  ThrowIfError(cluster.GetProcesses().StopNodes({"worker-0"}));
  EXPECT_THAT(ReadFile(path).value(), testing::HasSubstr("node_stopping"));
  EXPECT_GE(std::filesystem::file_size(path + ".3"), daemon::kMaxLogFileSize);
  EXPECT_FALSE(std::filesystem::exists(path + ".4"));
}

}  // namespace
}  // namespace keylease::test
