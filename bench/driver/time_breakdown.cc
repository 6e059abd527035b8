#include "bench/driver/time_breakdown.h"

#include <algorithm>
#include <array>
#include <numeric>

namespace keylease::bench {
namespace {

using Jobs = std::span<const JobSample* const>;

// `other` is the rest of the latency: the client, its link, storing the result and the commit.
constexpr std::array kPhaseNames = {"driver",   "gateway_queue", "admission", "input_store",
                                    "dispatch", "queue",         "fetch",     "compute",
                                    "store",    "other"};
constexpr size_t kMaxSourceCount = 3;

std::array<double, kPhaseNames.size()> GetPhaseSeconds(const JobSample& job) {
  const TaskTotals& tasks = job.tasks;
  std::array<double, kPhaseNames.size()> seconds = {
      job.submit_s - job.arrival_s, tasks.gateway_queue_s, tasks.admission_s, tasks.input_store_s,
      tasks.dispatch_s, tasks.queue_s, tasks.fetch_s,
      // A merged job waits for its whole task.
      tasks.compute_s / tasks.task_share, tasks.store_s};
  // The times of concurrent tasks can exceed the latency.
  seconds.back() = std::max(0.0, job.GetLatency() - std::reduce(seconds.begin(), seconds.end()));
  return seconds;
}

// `jobs` is sorted by latency. The result has at least one job, unless `jobs` is empty.
Jobs SelectRanks(Jobs jobs, double first_fraction, double last_fraction) {
  if (jobs.empty()) return jobs;
  const size_t first_index = first_fraction * jobs.size();
  return jobs.subspan(first_index,
                      std::max<size_t>(last_fraction * jobs.size(), first_index + 1) - first_index);
}

double ComputePhaseMean(Jobs jobs, size_t phase_index) {
  double sum_s = 0;
  for (const JobSample* job : jobs) sum_s += GetPhaseSeconds(*job)[phase_index];
  return sum_s / std::max<size_t>(1, jobs.size());
}

Json DescribeDistribution(const std::vector<double>& values) {
  return {{"min", ComputePercentile(values, 0)},
          {"p50", ComputePercentile(values, 0.5)},
          {"p90", ComputePercentile(values, 0.9)},
          {"max", ComputePercentile(values, 1)}};
}

// Returns the most frequent names among `slowest`, with their fractions of those and of all jobs.
template <typename NameGetter>
Json DescribeSources(Jobs slowest, Jobs jobs, NameGetter get_name) {
  std::map<std::string, size_t> slow_counts;
  std::map<std::string, size_t> total_counts;
  for (const JobSample* job : slowest) ++slow_counts[get_name(*job)];
  for (const JobSample* job : jobs) ++total_counts[get_name(*job)];
  std::vector<std::pair<std::string, size_t>> ranked(slow_counts.begin(), slow_counts.end());
  std::ranges::stable_sort(ranked, std::greater(), &std::pair<std::string, size_t>::second);
  ranked.resize(std::min(ranked.size(), kMaxSourceCount));
  Json sources = Json::object();
  for (const auto& [name, count] : ranked) {
    sources[name] = {{"fraction", static_cast<double>(count) / slowest.size()},
                     {"fraction_of_all", static_cast<double>(total_counts[name]) / jobs.size()}};
  }
  return sources;
}

Json DescribeWorkers(Jobs jobs, const LatencyTarget& target) {
  struct WorkerTotals {
    double compute_s = 0;
    double last_finish_s = 0;
  };
  std::map<std::string, WorkerTotals> workers;
  for (const JobSample* job : jobs) {
    WorkerTotals& worker = workers[job->tasks.last_worker];
    worker.compute_s += job->tasks.compute_s;
    worker.last_finish_s = std::max(worker.last_finish_s, job->finish_s);
  }
  std::vector<double> thread_counts;
  std::vector<double> finish_times;
  for (const auto& [name, worker] : workers) {
    thread_counts.push_back(worker.compute_s /
                            (std::max(worker.last_finish_s, target.end_s) - target.start_s));
    finish_times.push_back(worker.last_finish_s - target.start_s);
  }
  return {{"computing_thread_count", DescribeDistribution(thread_counts)},
          {"last_result_s", DescribeDistribution(finish_times)}};
}

}  // namespace

Json BuildTimeBreakdown(Jobs jobs, const RunRecord& record, const LatencyTarget& target) {
  std::vector<const JobSample*> sorted(jobs.begin(), jobs.end());
  std::ranges::sort(sorted, {}, &JobSample::GetLatency);
  const Jobs typical = SelectRanks(sorted, 0.45, 0.55);
  const Jobs slowest = SelectRanks(sorted, 0.99, 1);
  Json breakdown;
  for (size_t index = 0; index < kPhaseNames.size(); ++index) {
    breakdown["phases"][kPhaseNames[index]] = {{"typical_s", ComputePhaseMean(typical, index)},
                                               {"mean_s", ComputePhaseMean(sorted, index)},
                                               {"slowest_s", ComputePhaseMean(slowest, index)}};
  }
  breakdown["slowest_jobs"] = {
      {"by_worker", DescribeSources(slowest, sorted,
                                    [](const JobSample& job) { return job.tasks.last_worker; })},
      {"by_tenant",
       DescribeSources(slowest, sorted,
                       [](const JobSample& job) { return std::to_string(job.tenant_index); })},
      {"by_circuit", DescribeSources(slowest, sorted, [&](const JobSample& job) {
         return record.circuit_names[job.tenant_index][job.circuit_index];
       })}};
  breakdown["workers"] = DescribeWorkers(sorted, target);
  return breakdown;
}

}  // namespace keylease::bench
