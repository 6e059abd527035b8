#include "bench/driver/run_report.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "bench/driver/time_breakdown.h"

namespace keylease::bench {
namespace {

// How long after an event its effect on latency is measured.
constexpr double kEventWindowSeconds = 10;

using Jobs = std::vector<const JobSample*>;

template <typename Predicate>
Jobs SelectJobs(const Jobs& jobs, Predicate predicate) {
  Jobs selected;
  std::copy_if(jobs.begin(), jobs.end(), std::back_inserter(selected),
               [&](const JobSample* job) { return predicate(*job); });
  return selected;
}

Jobs SelectArrivals(const Jobs& jobs, double start_s, double end_s) {
  return SelectJobs(jobs, [&](const JobSample& job) {
    return job.arrival_s >= start_s && job.arrival_s < end_s;
  });
}

Jobs SelectOutcome(const Jobs& jobs, JobOutcome outcome) {
  return SelectJobs(jobs, [&](const JobSample& job) { return job.outcome == outcome; });
}

template <typename Getter>
std::vector<double> CollectValues(const Jobs& jobs, Getter get_value) {
  std::vector<double> values;
  values.reserve(jobs.size());
  for (const JobSample* job : jobs) values.push_back(std::invoke(get_value, *job));
  return values;
}

double Sum(const std::vector<double>& values) { return std::reduce(values.begin(), values.end()); }

double ComputeLatency(const Jobs& jobs, double fraction) {
  return ComputePercentile(CollectValues(jobs, &JobSample::GetLatency), fraction);
}

// A backlog grows if the median latency of the last fifth of the period exceeds that of the first
// by a quarter of the limit.
bool HasGrowingBacklog(const Jobs& jobs, const LatencyTarget& target) {
  const double fifth_s = (target.end_s - target.start_s) / 5;
  return ComputeLatency(SelectArrivals(jobs, target.end_s - fifth_s, kInfinity), 0.5) >
         ComputeLatency(SelectArrivals(jobs, 0, target.start_s + fifth_s), 0.5) +
             target.p99_limit_s / 4;
}

// The longest time within the measured period in which no job finished.
double ComputeLongestGap(const Jobs& verified, const LatencyTarget& target) {
  std::vector<double> times = CollectValues(verified, [&](const JobSample& job) {
    return std::clamp(job.finish_s, target.start_s, std::max(target.start_s, target.end_s));
  });
  times.insert(times.end(), {target.start_s, target.end_s});
  std::ranges::sort(times);
  std::adjacent_difference(times.begin(), times.end(), times.begin());
  return *std::max_element(times.begin() + 1, times.end());
}

Json DescribeTaskMeans(const Jobs& verified) {
  const auto compute_mean = [&](auto field) {
    return Sum(CollectValues(verified, [&](const JobSample& job) { return job.tasks.*field; })) /
           std::max<size_t>(1, verified.size());
  };
  return {{"task_count", compute_mean(&TaskTotals::task_count)},
          {"gateway_queue_s", compute_mean(&TaskTotals::gateway_queue_s)},
          {"admission_s", compute_mean(&TaskTotals::admission_s)},
          {"input_store_s", compute_mean(&TaskTotals::input_store_s)},
          {"service_s", compute_mean(&TaskTotals::service_s)},
          {"dispatch_s", compute_mean(&TaskTotals::dispatch_s)},
          {"queue_s", compute_mean(&TaskTotals::queue_s)},
          {"fetch_s", compute_mean(&TaskTotals::fetch_s)},
          {"compute_s", compute_mean(&TaskTotals::compute_s)},
          {"store_s", compute_mean(&TaskTotals::store_s)}};
}

// The share of the arithmetic that ran only once. Half of any other task's time counts.
double ComputeLinearCheckFraction(const Jobs& verified) {
  double total_s = 0;
  double single_run_s = 0;
  for (const JobSample* job : verified) {
    total_s += job->tasks.compute_s;
    single_run_s += job->tasks.single_run_compute_s;
  }
  return single_run_s > 0 ? 2 * single_run_s / (total_s + single_run_s) : 0;
}

// A job of several tasks counts as one.
double ComputeJobsPerTask(const Jobs& verified) {
  const double task_count =
      Sum(CollectValues(verified, [](const JobSample& job) { return job.tasks.task_share; }));
  return task_count > 0 ? verified.size() / task_count : 0;
}

Json DescribeSizeMeans(const Jobs& verified) {
  const auto compute_mean = [&](auto field) {
    return Sum(CollectValues(verified, [&](const JobSample& job) { return job.sizes.*field; })) /
           std::max<size_t>(1, verified.size());
  };
  return {{"records_per_job", compute_mean(&JobSizes::record_count)},
          {"input_bytes_per_job", compute_mean(&JobSizes::input_byte_count)},
          {"result_bytes_per_job", compute_mean(&JobSizes::result_byte_count)}};
}

Json DescribeCircuits(const Jobs& jobs, const RunRecord& record) {
  std::map<std::string, Jobs> jobs_by_circuit;
  for (const JobSample* job : jobs) {
    const std::string& name = record.circuit_names[job->tenant_index][job->circuit_index];
    jobs_by_circuit[job->is_bulk ? name + " (bulk)" : name].push_back(job);
  }
  Json circuits = Json::object();
  for (const auto& [name, selected] : jobs_by_circuit) {
    const Jobs verified = SelectOutcome(selected, JobOutcome::kVerified);
    circuits[name] = {{"job_count", selected.size()},
                      {"p50_s", ComputeLatency(selected, 0.5)},
                      {"p99_s", ComputeLatency(selected, 0.99)},
                      {"linear_check_fraction", ComputeLinearCheckFraction(verified)},
                      {"jobs_per_task", ComputeJobsPerTask(verified)},
                      {"mean", DescribeTaskMeans(verified)}};
    circuits[name].update(DescribeSizeMeans(verified));
  }
  return circuits;
}

// By index, for the tenants that have jobs.
Json DescribeTenants(const Jobs& jobs) {
  std::map<uint32_t, Jobs> jobs_by_tenant;
  for (const JobSample* job : jobs) jobs_by_tenant[job->tenant_index].push_back(job);
  Json tenants = Json::array();
  for (const auto& [index, selected] : jobs_by_tenant) {
    tenants.push_back({{"index", index},
                       {"job_count", selected.size()},
                       {"p50_s", ComputeLatency(selected, 0.5)},
                       {"p99_s", ComputeLatency(selected, 0.99)}});
  }
  return tenants;
}

// Adds the figures of the further limits that `target` has, and returns whether those are met.
bool AddFurtherLimits(const Jobs& measured, const Jobs& bulk_jobs, const LatencyTarget& target,
                      Json& report) {
  bool are_met = true;
  if (target.has_limit_per_tenant) {
    const Json tenants = DescribeTenants(measured);
    double worst_p99_s = 0;
    for (const Json& tenant : tenants) {
      worst_p99_s = std::max(worst_p99_s, tenant["p99_s"].get<double>());
    }
    report.update({{"worst_tenant_p99_s", worst_p99_s}, {"tenants", tenants}});
    are_met = worst_p99_s <= target.p99_limit_s;
  }
  if (target.bulk_limit_s > 0) {
    const double max_latency_s = ComputeLatency(bulk_jobs, 1);
    report.update({{"bulk_job_count", bulk_jobs.size()},
                   {"max_bulk_latency_s", max_latency_s},
                   {"bulk_limit_s", target.bulk_limit_s}});
    are_met &= max_latency_s <= target.bulk_limit_s;
  }
  return are_met;
}

// Divides what the cluster did after the warm-up by the jobs that finished in the same period.
void AddResourceUse(const RunRecord& record, const Jobs& verified, const LatencyTarget& target,
                    Json& report) {
  const ClusterSample* first = &record.samples.front();
  double peak_fraction = 0;
  for (const ClusterSample& sample : record.samples) {
    if (sample.time_s <= target.start_s) first = &sample;
    peak_fraction = std::max(peak_fraction, sample.peak_key_budget_fraction);
  }
  const ClusterSample& last = record.samples.back();
  const double job_count = std::max<size_t>(1, SelectJobs(verified, [&](const JobSample& job) {
                                                 return job.finish_s >= first->time_s;
                                               }).size());
  report["key_bytes_per_job"] = (last.fetched_key_bytes - first->fetched_key_bytes) / job_count;
  report["peak_key_budget_fraction"] = peak_fraction;
  std::map<std::string, double> initial_seconds = first->cpu_seconds_by_role;
  double server_seconds = 0;
  for (const auto& [role, total_seconds] : last.cpu_seconds_by_role) {
    const double seconds = (total_seconds - initial_seconds[role]) / job_count;
    report["core_seconds_per_job_by_role"][role] = seconds;
    if (role != "driver") server_seconds += seconds;
  }
  report["core_seconds_per_job"] = server_seconds;
  report["sent_bytes_per_job_by_role"] = Json::object();
  std::map<std::string, uint64_t> initial_bytes = first->sent_bytes_by_role;
  for (const auto& [role, byte_count] : last.sent_bytes_by_role) {
    report["sent_bytes_per_job_by_role"][role] = (byte_count - initial_bytes[role]) / job_count;
  }
  if (last.coordinator_epoch == first->coordinator_epoch && last.time_s > first->time_s) {
    report["coordinator_busy_fraction"] =
        (last.coordinator_busy_seconds - first->coordinator_busy_seconds) /
        (last.time_s - first->time_s);
  }
}

Json DescribeEvents(const std::vector<EventRecord>& events, const Jobs& jobs) {
  Json described = Json::array();
  for (const EventRecord& event : events) {
    const Jobs after = SelectArrivals(jobs, event.time_s, event.time_s + kEventWindowSeconds);
    described.push_back({{"time_s", event.time_s},
                         {"event", event.name},
                         {"target", event.target},
                         {"in_flight_job_count", event.in_flight_job_count},
                         {"p99_after_s", ComputeLatency(after, 0.99)}});
  }
  return described;
}

// One entry per interval between cluster samples, with the jobs that arrived in it.
Json DescribeTimeSeries(const std::vector<ClusterSample>& samples, const Jobs& jobs) {
  std::vector<Jobs> intervals(samples.size());
  std::vector<size_t> completed_counts(samples.size());
  const auto find_interval = [&](double time_s) {
    return std::partition_point(
               samples.begin(), samples.end() - 1,
               [&](const ClusterSample& sample) { return sample.time_s <= time_s; }) -
           samples.begin();
  };
  for (const JobSample* job : jobs) {
    intervals[find_interval(job->arrival_s)].push_back(job);
    if (job->outcome == JobOutcome::kVerified) ++completed_counts[find_interval(job->finish_s)];
  }
  Json series = Json::array();
  for (size_t i = 1; i < samples.size(); ++i) {
    series.push_back(
        {{"time_s", samples[i].time_s},
         {"job_count", intervals[i].size()},
         {"completed_count", completed_counts[i]},
         {"p50_s", ComputeLatency(intervals[i], 0.5)},
         {"p99_s", ComputeLatency(intervals[i], 0.99)},
         {"fetched_key_bytes", samples[i].fetched_key_bytes - samples[i - 1].fetched_key_bytes},
         {"resident_key_bytes", samples[i].resident_key_bytes},
         {"resident_key_bytes_by_tenant", samples[i].resident_key_bytes_by_tenant}});
  }
  return series;
}

}  // namespace

double ComputePercentile(std::vector<double> values, double fraction) {
  if (values.empty()) return 0;
  const size_t rank = std::max(1.0, std::ceil(fraction * values.size() - 1e-9));
  std::nth_element(values.begin(), values.begin() + rank - 1, values.end());
  return values[rank - 1];
}

Json BuildRunReport(const RunRecord& record, const LatencyTarget& target) {
  Jobs all;
  for (const JobSample& job : record.jobs) all.push_back(&job);
  const Jobs verified = SelectOutcome(all, JobOutcome::kVerified);
  const Jobs covered = SelectJobs(
      all, [&](const JobSample& job) { return target.Covers(job.arrival_s, job.tenant_index); });
  const Jobs measured = SelectJobs(covered, std::not_fn(&JobSample::is_bulk));
  const Jobs verified_mix = SelectJobs(verified, std::not_fn(&JobSample::is_bulk));
  const Jobs measured_verified = SelectArrivals(verified_mix, target.start_s, kInfinity);
  const double end_s = std::max(
      target.end_s, ComputePercentile(CollectValues(verified_mix, &JobSample::finish_s), 1));
  const size_t wrong_count = SelectOutcome(all, JobOutcome::kWrong).size();
  const double p99_s = ComputeLatency(measured, 0.99);

  Json report = {
      {"jobs_per_minute", 60 * measured_verified.size() / std::max(1e-3, end_s - target.start_s)},
      {"p50_s", ComputeLatency(measured, 0.5)},
      {"p99_s", p99_s},
      {"max_latency_s", ComputeLatency(measured, 1)},
      {"meets_limit", !measured.empty() && wrong_count == 0 && !record.stopped_early &&
                          p99_s <= target.p99_limit_s && !HasGrowingBacklog(measured, target)},
      {"stopped_early", record.stopped_early},
      {"submitted_count", all.size()},
      {"verified_count", verified.size()},
      {"wrong_count", wrong_count},
      {"failed_count", SelectOutcome(all, JobOutcome::kFailed).size()},
      {"refused_count", SelectOutcome(all, JobOutcome::kRefused).size()},
      {"resubmitted_count",
       static_cast<uint64_t>(Sum(CollectValues(all, &JobSample::resubmission_count)))},
      {"overloaded_count", record.overloaded_count},
      {"max_bound_fraction", ComputePercentile(CollectValues(all, &JobSample::bound_fraction), 1)},
      {"driver_lag_p99_s",
       ComputePercentile(
           CollectValues(all, [](const JobSample& job) { return job.submit_s - job.arrival_s; }),
           0.99)}};
  if (!AddFurtherLimits(measured, SelectJobs(covered, std::mem_fn(&JobSample::is_bulk)), target,
                        report)) {
    report["meets_limit"] = false;
  }
  report["longest_gap_s"] = ComputeLongestGap(verified, target);
  report["jobs_per_task"] = ComputeJobsPerTask(measured_verified);
  report["linear_check_fraction"] = ComputeLinearCheckFraction(measured_verified);
  report.update(DescribeSizeMeans(measured_verified));
  AddResourceUse(record, verified, target, report);
  report["errors"] = Json::object();
  for (const auto& [code, summary] : record.errors_by_code) {
    report["errors"][code] = {{"count", summary.count}, {"first_message", summary.first_message}};
  }
  report["circuits"] = DescribeCircuits(covered, record);
  report.update(BuildTimeBreakdown(SelectOutcome(measured, JobOutcome::kVerified), record, target));
  report["events"] = DescribeEvents(record.events, measured);
  report["time_series"] =
      DescribeTimeSeries(record.samples, SelectJobs(all, std::not_fn(&JobSample::is_bulk)));
  return report;
}

}  // namespace keylease::bench
