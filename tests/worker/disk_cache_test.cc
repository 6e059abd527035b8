// Keys on a worker's disk outlast its process, and are verified like any other copy.
#include <gmock/gmock.h>

#include "base/file_io.h"
#include "tests/worker/test_worker.h"

namespace keylease::test {
namespace {

class DiskCacheTest : public WorkerTest {
 protected:
  // Stops the previous worker, and starts one on the same data directory.
  TestWorker& RestartWorker(uint64_t disk_cache_bytes = uint64_t{1} << 30) {
    if (!workers_.empty()) workers_.back()->Stop();
    return StartWorker(
        {.disk_cache_bytes = disk_cache_bytes, .data_directory = directory_.GetPath()});
  }

  // Waits for the work on the disk first.
  std::vector<std::filesystem::path> ListFiles() {
    simulator_.RunFor(std::chrono::seconds(1));
    return {std::filesystem::directory_iterator(directory_.GetPath() / "cached-keys"), {}};
  }

  uint64_t SumFileBytes() {
    uint64_t byte_count = 0;
    for (const auto& path : ListFiles()) byte_count += std::filesystem::file_size(path);
    return byte_count;
  }

  const TemporaryDirectory directory_{};
};

TEST_F(DiskCacheTest, ARestartedWorkerFetchesNoKey) {
  const uint64_t key_bytes = RunJob(RestartWorker(), tenant_).store_key_bytes();
  EXPECT_EQ(SumFileBytes(), key_bytes);
  const v1::TaskTrace trace = RunJob(RestartWorker(), tenant_);
  EXPECT_EQ(trace.store_key_bytes(), 0);
  EXPECT_EQ(trace.disk_key_bytes(), key_bytes);
}

TEST_F(DiskCacheTest, DamagedAndSubstitutedFilesAreReplaced) {
  const uint64_t key_bytes = RunJob(RestartWorker(), tenant_).store_key_bytes();
  const std::vector<std::filesystem::path> paths = ListFiles();
  ASSERT_GE(paths.size(), 3);
  std::string content = ReadFile(paths[0]).value();
  ASSERT_TRUE(WriteFileAtomically(paths[1], content + std::string(key_bytes, 0)).ok());
  content.back() ^= 1;
  ASSERT_TRUE(WriteFileAtomically(paths[0], content).ok());
  std::filesystem::resize_file(paths[2], 10);

  EXPECT_GT(RunJob(RestartWorker(), tenant_).store_key_bytes(), 0);
  EXPECT_EQ(SumFileBytes(), key_bytes);
  EXPECT_EQ(RunJob(RestartWorker(), tenant_).store_key_bytes(), 0);
}

TEST_F(DiskCacheTest, FilesStayWithinTheBudget) {
  const uint64_t key_bytes = RunJob(RestartWorker(), tenant_).store_key_bytes();
  ASSERT_EQ(SumFileBytes(), key_bytes);
  TestWorker& worker = RestartWorker(key_bytes / 2);
  EXPECT_LE(SumFileBytes(), key_bytes / 2);
  RunJob(worker, tenant_);
  EXPECT_THAT(SumFileBytes(), testing::AllOf(testing::Gt(0), testing::Le(key_bytes / 2)));
  RestartWorker(0);
  EXPECT_THAT(ListFiles(), testing::IsEmpty());
}

TEST_F(DiskCacheTest, ARetiredGenerationIsRemovedAfterARestart) {
  RunJob(RestartWorker(), tenant_);
  ASSERT_GT(SumFileBytes(), 0);
  TestWorker& worker = RestartWorker();
  worker.ApplyMinimumGeneration("south", 2);
  EXPECT_GT(SumFileBytes(), 0);
  worker.ApplyMinimumGeneration("north", 2);
  EXPECT_THAT(ListFiles(), testing::IsEmpty());
}

TEST_F(DiskCacheTest, AnUnwritableDirectoryFailsNoJob) {
  ASSERT_TRUE(WriteFileAtomically(directory_.GetPath() / "cached-keys", "not a directory").ok());
  EXPECT_GT(RunJob(RestartWorker(), tenant_).store_key_bytes(), 0);
}

}  // namespace
}  // namespace keylease::test
