#include "tests/faults/client/byte_search.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

namespace keylease::faults {
namespace {

TEST(ByteSearchTest, AnEndedProcessHasNoSearchedBytes) {
  const ByteSearch search({{.label = "sample", .bytes = "0123456789abcdef"}});
  const pid_t pid = fork();
  ASSERT_GE(pid, 0);
  if (pid == 0) _exit(0);
  siginfo_t exit_info{};
  ASSERT_EQ(waitid(P_PID, pid, &exit_info, WEXITED | WNOWAIT), 0);
  EXPECT_EQ(search.SearchProcess(pid).searched_bytes, 0) << "zombie process";
  ASSERT_EQ(waitpid(pid, nullptr, 0), pid);
  EXPECT_EQ(search.SearchProcess(pid).searched_bytes, 0) << "reaped process";
}

}  // namespace
}  // namespace keylease::faults
