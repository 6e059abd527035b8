// The measurements of one run. Times are seconds from the start of the schedule.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"

namespace keylease::bench {

inline constexpr double kInfinity = std::numeric_limits<double>::infinity();

// Receives a label and a completed and total count. An error stops the benchmark. Thread-safe.
using ProgressReporter = std::function<absl::Status(std::string_view, uint64_t, uint64_t)>;

// A job is refused by backpressure or a budget, and wrong if its result fails the client's checks
// or differs from the cleartext reference by more than the stated bound.
enum class JobOutcome { kVerified, kWrong, kFailed, kRefused };

// Sums over a job's tasks.
struct TaskTotals {
  uint32_t task_count = 0;
  // From acceptance to the outcome, and to the first dispatch.
  float service_s = 0;
  float dispatch_s = 0;
  float queue_s = 0;
  float fetch_s = 0;
  float compute_s = 0;
  float store_s = 0;
  // Before acceptance, as in v1::GatewayTrace.
  float gateway_queue_s = 0;
  float admission_s = 0;
  float input_store_s = 0;
  // The part of `compute_s` in tasks that ran once.
  float single_run_compute_s = 0;
  // 1/n if it was one of n merged jobs, and otherwise 1.
  float task_share = 1;
  std::string last_worker;
};

// What a verified job carried. The byte counts are those of its parts, without their framing.
struct JobSizes {
  uint64_t record_count = 0;
  uint64_t input_byte_count = 0;
  uint64_t result_byte_count = 0;
};

struct JobSample {
  uint32_t tenant_index = 0;
  uint32_t circuit_index = 0;
  double arrival_s = 0;
  // When the driver first submitted the job, and when the result arrived.
  double submit_s = 0;
  double finish_s = kInfinity;
  JobOutcome outcome = JobOutcome::kRefused;
  uint32_t resubmission_count = 0;
  // The largest error as a fraction of its bound.
  float bound_fraction = 0;
  TaskTotals tasks;
  JobSizes sizes;
  // As in Event.
  bool is_bulk = false;

  double GetLatency() const {
    return outcome == JobOutcome::kVerified ? finish_s - arrival_s : kInfinity;
  }
};

// Counters are totals since the first sample, across restarts of nodes.
struct ClusterSample {
  double time_s = 0;
  uint64_t fetched_key_bytes = 0;
  // Also has the entry "driver".
  std::map<std::string, double> cpu_seconds_by_role;
  // Of the leader's event loop, which starts from zero in each epoch.
  uint64_t coordinator_epoch = 0;
  double coordinator_busy_seconds = 0;
  uint64_t resident_key_bytes = 0;
  // The highest of any worker since it started.
  double peak_key_budget_fraction = 0;
  std::map<std::string, uint64_t> resident_key_bytes_by_tenant;
  std::map<std::string, uint64_t> sent_bytes_by_role;
};

// A fault or a new generation.
struct EventRecord {
  double time_s = 0;
  std::string name;
  // The node or the tenant.
  std::string target;
  // For a new generation, the accepted and unfinished jobs of the tenant when it was requested.
  uint64_t in_flight_job_count = 0;
};

struct ErrorSummary {
  uint64_t count = 0;
  std::string first_message;
};

struct RunRecord {
  // By tenant, then circuit.
  std::vector<std::vector<std::string>> circuit_names;
  std::vector<JobSample> jobs;
  std::vector<ClusterSample> samples;
  std::vector<EventRecord> events;
  std::map<std::string, ErrorSummary> errors_by_code;
  // Attempts that the service answered with OVERLOADED.
  uint64_t overloaded_count = 0;
  // Whether the schedule was cut short, by a stall or because it could no longer meet the limit.
  bool stopped_early = false;
};

// Which jobs count, and the latency that they must meet.
struct LatencyTarget {
  // The measured period, by arrival time.
  double start_s = 0;
  double end_s = 0;
  double p99_limit_s = kInfinity;
  // Tenants with lower indexes are noisy, and exempt from the limit.
  uint32_t first_tenant_index = 0;
  bool has_limit_per_tenant = false;
  // Each bulk job must meet this instead.
  double bulk_limit_s = 0;

  double GetLimit(bool is_bulk) const { return is_bulk ? bulk_limit_s : p99_limit_s; }
  bool Covers(double arrival_s, uint32_t tenant_index) const {
    return arrival_s >= start_s && tenant_index >= first_tenant_index;
  }
};

}  // namespace keylease::bench
