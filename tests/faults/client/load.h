// Background traffic, directed steps and the final audit, against any running cluster.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "deployment/cluster_client.h"
#include "tests/faults/client/light_traffic.h"
#include "tests/faults/client/recorded_tenant.h"

namespace keylease::faults {

struct LoadOptions {
  std::filesystem::path cluster_directory;
  // Receives history.jsonl and the tenants' home directories, homes/NAME.
  std::filesystem::path output_directory;
  uint64_t seed = 1;
  // An upper limit: a client thread has one job in flight.
  double jobs_per_second = 100;
};

// kNone starts no new job, but still regenerates keys and submits batches again. kIdle does
// neither.
enum class TrafficLevel { kIdle, kNone, kLight, kFull };

// Thread-safe. The tenants `tenant-N`, `auto-N` and `sharing` carry the background traffic.
// LightTraffic uses `merging-N`, and only directed steps use the other tenants.
class Load {
 public:
  // Creates the tenants and starts the background traffic.
  explicit Load(LoadOptions options);

  // Returns once the jobs are accepted or refused.
  void SubmitJobs(const std::string& tenant_name, const std::string& circuit_name, size_t job_count,
                  BatchOptions options);
  // Must return before SubmitBurst, which sends its jobs at once. GetAcceptedCount omits them.
  void EncryptBurst(const std::string& tenant_name, const std::string& circuit_name,
                    size_t job_count);
  void SubmitBurst(const std::string& tenant_name);
  void WaitForJobs(const std::string& tenant_name);
  // Reads each job that has no known outcome once, without waiting for one.
  void ReadOpenJobs(const std::string& tenant_name);
  void ReadJobs(const std::string& tenant_name);
  // Reads every job, also one with a known outcome, until the answer is final.
  void RereadOutcomes(const std::string& tenant_name);
  void DeleteJobs(const std::string& tenant_name);
  // Submits the retained batches of the light traffic again, and reads all its jobs.
  void RereadLightTraffic();
  // After the acknowledgment, reads the older jobs and submits a stale and a mixed batch.
  void RegenerateKeys(const std::string& tenant_name, bool immediate);
  RecordedTenant& GetTenant(const std::string& tenant_name) { return *tenants_.at(tenant_name); }
  // Jobs in flight continue.
  void SetTrafficLevel(TrafficLevel level) { traffic_level_ = level; }
  // Counts the light traffic's jobs only while there is no other traffic, and never those of
  // `auto-N` or `sharing`.
  uint64_t GetAcceptedCount() const { return accepted_count_; }

  // Stops the traffic, waits until every job is archived, submits the retained batches again, reads
  // and lists every job, and runs one new job of every circuit.
  void AuditJobs();
  // After AuditJobs and a restore: generates keys, reads every job, and runs each circuit again.
  void AuditRestoredJobs();

 private:
  void CreateTenants();
  Random MakeRandom() { return Random(options_.seed << 32 | ++random_count_); }
  RecordedTenant& DrawTenant(Random& random);
  RecordedTenant& DrawAutoTenant(Random& random);
  void RunClient(const std::stop_token& stop);
  void RunLightClient(const std::stop_token& stop);
  void RunAutoClient(const std::stop_token& stop);
  // Submits several small jobs of one circuit at once, so that they merge.
  void RunBurstClient(const std::stop_token& stop);
  void RunJob(Random& random);
  // Submits, and at random retries, cancels, reads and deletes. Returns whether the job was
  // accepted.
  bool RunSubmission(RecordedTenant& tenant, const Submission& submission, Random& random);
  void RetryRetainedBatch(Random& random);
  void RunRegenerations(const std::stop_token& stop,
                        const std::function<RecordedTenant&(Random&)>& draw_tenant,
                        double mean_interval_s);
  void WaitUntilArchived();
  // Submits one new job of every circuit, and reads all jobs of the tenant.
  void AuditTenant(RecordedTenant& tenant, Random& random);
  // Records what the stores and the workers hold of each tenant, deleted or not.
  void RecordTenantStorage();

  const LoadOptions options_;
  const std::unique_ptr<deployment::ClusterClient> cluster_;
  History history_;
  std::map<std::string, std::unique_ptr<RecordedTenant>> tenants_;
  std::atomic<uint64_t> random_count_ = 0;
  std::atomic<uint64_t> accepted_count_ = 0;
  std::atomic<TrafficLevel> traffic_level_ = TrafficLevel::kFull;
  std::unique_ptr<LightTraffic> light_traffic_;
  std::vector<Submission> burst_;

  std::mutex mutex_;
  // A sample of the batches, for later retries. Guarded by mutex_.
  std::vector<Submission> retained_submissions_;

  std::vector<std::jthread> traffic_threads_;
};

}  // namespace keylease::faults
