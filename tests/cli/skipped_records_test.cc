#include <spawn.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <array>
#include <fstream>

#include "build_paths.h"
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"

namespace keylease::cli {
namespace {

constexpr int kRowsPerValidRecord = 1000;

class SkippedRecordsTest : public CommandTest {
 protected:
  // Runs "score" on `row_count` rows, of which few are valid, and returns the peak resident bytes.
  int64_t MeasurePeakBytes(const std::filesystem::path& home, int row_count) {
    std::ofstream file(GetPath("in.csv"));
    file << "a,b\n";
    for (int row = 0; row < row_count; ++row)
      file << (row % kRowsPerValidRecord == 0 ? "1,2\n" : "1,\n");
    file.close();
    std::string command = fmt::format(
        "cd '{}' && KEYLEASE_HOME='{}' '{}/keylease' run score --input in.csv --output out.csv "
        "--on-invalid skip --json >summary.json",
        GetPath("").string(), home.string(), KEYLEASE_PROGRAM_DIRECTORY);
    std::string shell = "/bin/sh";
    std::string option = "-c";
    const std::array<char*, 4> arguments = {shell.data(), option.data(), command.data(), nullptr};
    pid_t pid = 0;
    EXPECT_EQ(posix_spawn(&pid, shell.c_str(), nullptr, nullptr, arguments.data(), environ), 0);
    int status = -1;
    rusage usage{};
    EXPECT_EQ(TEMP_FAILURE_RETRY(wait4(pid, &status, 0, &usage)), pid);
    EXPECT_EQ(status, 0);
    return usage.ru_maxrss * 1024;
  }

  test::TestCluster cluster_;
};

TEST_F(SkippedRecordsTest, MemoryDoesNotGrowWithTheSkippedRecords) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  GTEST_SKIP() << "a sanitizer's own memory grows";
#endif
  const std::filesystem::path home = cluster_.CreateTenant("hospital");
  SetHome(home);
  WriteText("score.json", kScoreCircuit);
  RunJson("circuit register score.json");
  RunJson("keys generate");
  constexpr int kRowCount = 1'000'000;
  const int64_t small_peak_bytes = MeasurePeakBytes(home, kRowCount / 10);
  EXPECT_LT(MeasurePeakBytes(home, kRowCount) - small_peak_bytes, 40 << 20);

  // The saved skipped rows span many blocks.
  const std::string output = ReadText("out.csv");
  const std::string job_id = nlohmann::json::parse(ReadText("summary.json"))["job_id"];
  RunJson(fmt::format("job result {} --output again.csv", job_id));
  EXPECT_TRUE(ReadText("again.csv") == output);
  std::ifstream lines(GetPath("out.csv"));
  int row = -1;
  for (std::string line; std::getline(lines, line); ++row) {
    ASSERT_EQ(line == "\"\"", row >= 0 && row % kRowsPerValidRecord != 0) << row;
  }
  EXPECT_EQ(row, kRowCount);
}

}  // namespace
}  // namespace keylease::cli
