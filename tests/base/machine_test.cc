#include "base/machine.h"

#include <gtest/gtest.h>

#include <fstream>

namespace keylease {
namespace {

class MemoryLimitTest : public testing::Test {
 protected:
  ~MemoryLimitTest() override { std::filesystem::remove_all(root_); }

  void WriteFile(const std::string& path, const std::string& content) const {
    std::filesystem::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << content << "\n";
  }

  const std::filesystem::path root_ =
      std::filesystem::temp_directory_path() / ("keylease-machine-" + std::to_string(getpid()));
};

TEST_F(MemoryLimitTest, IsTheLeastOfTheProcessGroupAndItsAncestors) {
  WriteFile("proc/self/cgroup", "0::/user.slice/session.scope");
  WriteFile("sys/fs/cgroup/memory.max", "3000");
  WriteFile("sys/fs/cgroup/user.slice/memory.max", "2000");
  WriteFile("sys/fs/cgroup/user.slice/session.scope/memory.max", "max");
  WriteFile("sys/fs/cgroup/other.slice/memory.max", "1000");
  EXPECT_EQ(GetMemoryLimitBytes(root_), 2000);
}

TEST_F(MemoryLimitTest, ReadsVersionOneInAContainerThatSeesOnlyItsOwnGroup) {
  WriteFile("proc/self/cgroup", "5:cpu:/\n4:memory:/docker/container");
  WriteFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "4000");
  EXPECT_EQ(GetMemoryLimitBytes(root_), 4000);
}

}  // namespace
}  // namespace keylease
