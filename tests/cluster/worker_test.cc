// The threads of a worker process.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>

#include "base/file_io.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

// By name.
std::map<std::string, size_t> CountThreads(uint32_t pid) {
  std::map<std::string, size_t> counts;
  for (const auto& thread :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid))) {
    const std::string name = ReadFile(thread.path() / "comm").value_or("\n");
    ++counts[name.substr(0, name.size() - 1)];
  }
  return counts;
}

TEST(WorkerTest, SpreadsConcurrentJobsOverABoundedNumberOfThreads) {
  deployment::LocalClusterOptions options{.worker_count = 3, .worker_thread_count = 3};
  (*options.settings.mutable_tuning())["worker.min_parallel_ring_degree"] = "256";
  const TestCluster cluster(options);
  std::deque<TestTenant> tenants;
  for (const char* name : {"north", "south", "east"}) tenants.emplace_back(cluster, name);
  std::vector<std::pair<TestTenant*, TestBatch>> jobs;
  for (size_t index = 0; index < 60; ++index) {
    TestTenant& tenant = tenants[index % tenants.size()];
    jobs.emplace_back(&tenant, tenant.EncryptRecords(1 + 7 * index));
  }
  for (const auto& [tenant, batch] : jobs) {
    ASSERT_EQ(tenant->GetJobs().Submit(batch.ciphertexts).status(), absl::OkStatus());
  }
  for (const auto& [tenant, batch] : jobs) EXPECT_EQ(tenant->VerifyResult(batch), absl::OkStatus());

  for (const deployment::NodeReport& worker :
       cluster.GetClient().GetNodeReports(cluster.GetDirectory().GetNodes(Role::kWorker))) {
    std::map<std::string, size_t> counts = CountThreads(worker.status.pid());
    EXPECT_LE(counts["compute"], 3);
    EXPECT_EQ(counts["loop"], 1);
    EXPECT_LE(counts["hashing"] + counts["disk"], 3);
  }
}

}  // namespace
}  // namespace keylease::test
