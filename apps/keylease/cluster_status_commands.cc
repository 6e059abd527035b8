// `keylease cluster status` and `keylease cluster top`.

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <set>
#include <thread>

#include "apps/common/text_format.h"
#include "apps/keylease/cluster_options.h"
#include "apps/keylease/cluster_views.h"
#include "apps/keylease/commands.h"
#include "apps/keylease/credential_commands.h"
#include "base/byte_size.h"
#include "base/status.h"
#include "client/audit_reader.h"
#include "deployment/cluster_client.h"
#include "deployment/upgrade.h"
#include "tenancy/tenant_id.h"

namespace keylease::cli {
namespace {

using deployment::ClusterClient;
using deployment::NodeReport;
using deployment::NodeState;
using Clock = std::chrono::steady_clock;

constexpr int kListedTenantsPerWorker = 4;

struct StatusOptions {
  std::string directory;
};

struct TopOptions {
  std::string directory;
  double interval_s = 1;
  bool print_once = false;
};

Json DescribeNodeAsJson(const deployment::ClusterDirectory& directory, const NodeReport& report) {
  const v1::NodeDescription& node = report.description;
  const v1::NodeStatus& status = report.status;
  Json json = {{"name", node.name()},
               {"role", node.role()},
               {"pid", status.pid() == 0 ? Json() : Json(status.pid())},
               {"state", GetNodeStateName(report.state)},
               {"data_directory", directory.GetDataDirectory(node.name()).string()},
               {"address", node.address()},
               {"metrics_address", node.metrics_address()}};
  const Role role = *ParseRole(node.role());
  if (role == Role::kCoordinator || role == Role::kMetadata) json["leader"] = status.leader();
  if (role == Role::kCoordinator) json["shard"] = node.cell();
  if (role == Role::kStore) json["store_group"] = node.store_group();
  if (role == Role::kStore || role == Role::kMetadata) json["spare"] = status.is_spare();
  if (role == Role::kWorker) {
    json["resident_key_bytes"] = status.resident_key_bytes();
    json["peak_key_bytes"] = status.peak_key_bytes();
    json["key_budget_bytes"] = node.key_budget_bytes();
  }
  if (const v1::CredentialStatus& files = status.credentials(); status.has_credentials()) {
    json["certificate_serial"] = files.serial();
    json["certificate_expires_at"] = FormatUnixMilliseconds(files.expiry_unix_s() * 1000);
    json["authority_expires_at"] = FormatUnixMilliseconds(files.authority_expiry_unix_s() * 1000);
  }
  if (report.state != NodeState::kServing || !status.detail().empty())
    json["detail"] = status.detail();
  return json;
}

std::string SummarizeNode(const NodeReport& report) {
  const v1::NodeStatus& status = report.status;
  if (report.state != NodeState::kServing || !status.detail().empty()) return status.detail();
  const Role role = *ParseRole(report.description.role());
  if (role == Role::kCoordinator) return status.leader() ? "leader" : "standby";
  if (role == Role::kMetadata && status.is_spare()) return "spare";
  if (role == Role::kMetadata) return status.leader() ? "leader" : "follower";
  if (role == Role::kStore) {
    return fmt::format("group {}{}", report.description.store_group(),
                       status.is_spare() ? ", spare" : "");
  }
  if (role != Role::kWorker) return "";
  return fmt::format("keys {} of {}, peak {}", FormatByteSize(status.resident_key_bytes()),
                     FormatByteSize(report.description.key_budget_bytes()),
                     FormatByteSize(status.peak_key_bytes()));
}

std::string DescribePendingUpgrade(const deployment::ClusterVersions& versions) {
  const auto later_count = std::ranges::count_if(versions.hellos, [&](const auto& entry) {
    return entry.second.newest_version() > versions.cluster_version;
  });
  if (versions.cluster_version == 0 || later_count == 0) return "";
  return fmt::format(
      "The cluster has version {}, and {} of {} responding nodes support a later one. Once all do, "
      "run `keylease cluster upgrade`.\n",
      versions.cluster_version, later_count, versions.hellos.size());
}

// Two views of the shard, from which rates are computed.
struct ShardInterval {
  v1::GetShardResponse before;
  v1::GetShardResponse after;
  double seconds;

  // A total restarts from zero when its worker reattaches.
  double GetRate(uint64_t total_before, uint64_t total_after) const {
    return static_cast<double>(total_after - std::min(total_before, total_after)) / seconds;
  }
};

// Adds the rate and the latency of the jobs that finished in `interval`.
void AppendJobs(const ShardInterval& interval, CommandOutput& output) {
  std::map<double, int64_t> counts_by_duration;
  for (const v1::DurationBucket& bucket : interval.after.job_durations()) {
    counts_by_duration[bucket.max_duration_s()] += static_cast<int64_t>(bucket.job_count());
  }
  for (const v1::DurationBucket& bucket : interval.before.job_durations()) {
    counts_by_duration[bucket.max_duration_s()] -= static_cast<int64_t>(bucket.job_count());
  }
  // The counts restart from zero at a takeover.
  std::map<double, double> durations_by_rank;
  double job_count = 0;
  for (const auto& [duration_s, count] : counts_by_duration) {
    if (count > 0) durations_by_rank[job_count += static_cast<double>(count)] = duration_s;
  }
  output.json["jobs_per_minute"] = 60 * job_count / interval.seconds;
  output.json["p50_s"] = output.json["p99_s"] = nullptr;
  if (durations_by_rank.empty()) return;
  const double p50_s = durations_by_rank.lower_bound(0.5 * job_count)->second;
  const double p99_s = durations_by_rank.lower_bound(0.99 * job_count)->second;
  output.json.update({{"p50_s", p50_s}, {"p99_s", p99_s}});
  output.text += fmt::format("{:.0f} jobs a minute; from acceptance, p50 {:.3f} s, p99 {:.3f} s\n",
                             60 * job_count / interval.seconds, p50_s, p99_s);
}

// Adds how far the tasks of `interval` were merged, and which fraction ran once under a check.
void AppendMergingAndChecks(const ShardInterval& interval, CommandOutput& output) {
  const v1::PoolSnapshot& before = interval.before.pool();
  const v1::PoolSnapshot& after = interval.after.pool();
  const double task_rate =
      interval.GetRate(before.dispatched_task_count(), after.dispatched_task_count());
  const double added_job_rate =
      interval.GetRate(before.merged_job_count(), after.merged_job_count()) -
      interval.GetRate(before.merged_task_count(), after.merged_task_count());
  double finished_rate = 0;
  double checked_rate = 0;
  for (const v1::WorkerSnapshot& worker : after.workers()) {
    const auto earlier =
        std::ranges::find(before.workers(), worker.name(), &v1::WorkerSnapshot::name);
    if (earlier == before.workers().end()) continue;
    finished_rate += interval.GetRate(earlier->finished_task_count(), worker.finished_task_count());
    checked_rate += interval.GetRate(earlier->checked_task_count(), worker.checked_task_count());
  }
  output.json["jobs_per_task"] = output.json["linear_check_fraction"] = nullptr;
  if (task_rate == 0 || finished_rate == 0) return;
  const double jobs_per_task = 1 + std::max(0.0, added_job_rate) / task_rate;
  const double check_fraction = std::min(1.0, checked_rate / finished_rate);
  output.json.update({{"jobs_per_task", jobs_per_task}, {"linear_check_fraction", check_fraction}});
  output.text += fmt::format("{:.1f} jobs per task; {:.0f}% ran once, under a linear check\n",
                             jobs_per_task, 100 * check_fraction);
}

std::string FormatByteRate(double bytes_per_second) {
  return FormatByteSize(static_cast<uint64_t>(bytes_per_second)) + "/s";
}

std::string SummarizeResidency(const v1::WorkerSnapshot& worker) {
  std::vector<std::string> entries;
  for (int index = 0; index < std::min(worker.tenants_size(), kListedTenantsPerWorker); ++index) {
    entries.push_back(GetNameOfTenant(worker.tenants(index).tenant()) + " " +
                      FormatByteSize(worker.tenants(index).key_bytes()));
  }
  if (worker.tenants_size() > kListedTenantsPerWorker) {
    entries.push_back(fmt::format("{} more", worker.tenants_size() - kListedTenantsPerWorker));
  }
  return fmt::format("{}", fmt::join(entries, ", "));
}

void AppendWorkers(const ShardInterval& interval, CommandOutput& output) {
  std::map<std::string, v1::WorkerSnapshot> earlier_workers;
  for (const auto& worker : interval.before.pool().workers())
    earlier_workers[worker.name()] = worker;
  Json& workers = output.json["workers"] = Json::array();
  std::vector<TableRow> rows = {{"WORKER", "BUSY", "TASKS", "KEYS", "LEASED", "BUDGET",
                                 "FROM STORES", "FROM PEERS", "RESIDENT KEYS"}};
  for (const v1::WorkerSnapshot& worker : interval.after.pool().workers()) {
    const v1::WorkerSnapshot& earlier =
        earlier_workers.emplace(worker.name(), worker).first->second;
    const v1::WorkerUsage& usage = worker.usage();
    const double busy_fraction =
        std::min(1.0, interval.GetRate(earlier.compute_us(), worker.compute_us()) / 1e6 /
                          std::max(1U, worker.thread_count()));
    const double store_rate =
        interval.GetRate(earlier.usage().total_store_key_bytes(), usage.total_store_key_bytes());
    const double peer_rate =
        interval.GetRate(earlier.usage().total_peer_key_bytes(), usage.total_peer_key_bytes());
    Json tenants = Json::array();
    for (const v1::TenantResidency& tenant : worker.tenants()) {
      Json rings = Json::array();
      for (const v1::RingResidency& ring : tenant.rings()) {
        rings.push_back({{"ring_degree", ring.ring_degree()},
                         {"key_bytes", ring.key_bytes()},
                         {"key_count", ring.key_count()}});
      }
      tenants.push_back({{"name", GetNameOfTenant(tenant.tenant())},
                         {"key_bytes", tenant.key_bytes()},
                         {"key_count", tenant.key_count()},
                         {"rings", rings}});
    }
    workers.push_back({{"name", worker.name()},
                       {"draining", worker.draining()},
                       {"on_probation", usage.is_on_probation()},
                       {"busy_fraction", busy_fraction},
                       {"task_count", worker.task_count()},
                       {"finished_task_count", worker.finished_task_count()},
                       {"resident_key_bytes", usage.resident_key_bytes()},
                       {"leased_key_bytes", usage.leased_key_bytes()},
                       {"key_budget_bytes", worker.key_budget_bytes()},
                       {"store_key_bytes_per_s", store_rate},
                       {"peer_key_bytes_per_s", peer_rate},
                       {"tenants", tenants}});
    rows.push_back({worker.name() + (worker.draining() ? " (draining)" : "") +
                        (usage.is_on_probation() ? " (on probation)" : ""),
                    fmt::format("{:.0f}%", 100 * busy_fraction),
                    std::to_string(worker.task_count()), FormatByteSize(usage.resident_key_bytes()),
                    FormatByteSize(usage.leased_key_bytes()),
                    FormatByteSize(worker.key_budget_bytes()), FormatByteRate(store_rate),
                    FormatByteRate(peer_rate), SummarizeResidency(worker)});
  }
  output.text += "\n" + FormatTable(rows);
}

// Lists the tenants that have open jobs or resident keys.
void AppendTenants(const v1::PoolSnapshot& pool, CommandOutput& output) {
  struct TenantTotals {
    v1::TenantSnapshot queue;
    uint64_t key_bytes = 0;
    size_t worker_count = 0;
    std::map<uint32_t, uint64_t> key_bytes_by_ring_degree;
  };
  std::map<std::string, TenantTotals> totals_by_id;
  for (const v1::TenantSnapshot& tenant : pool.tenants()) {
    if (tenant.open_job_count() > 0) totals_by_id[tenant.tenant()].queue = tenant;
  }
  for (const v1::WorkerSnapshot& worker : pool.workers()) {
    for (const v1::TenantResidency& tenant : worker.tenants()) {
      TenantTotals& totals = totals_by_id[tenant.tenant()];
      totals.key_bytes += tenant.key_bytes();
      ++totals.worker_count;
      for (const v1::RingResidency& ring : tenant.rings()) {
        totals.key_bytes_by_ring_degree[ring.ring_degree()] += ring.key_bytes();
      }
    }
  }
  Json& tenants = output.json["tenants"] = Json::array();
  std::vector<TableRow> rows = {
      {"TENANT", "OPEN JOBS", "OPEN WORK", "QUEUED TASKS", "KEYS", "ON WORKERS", "KEYS BY RING"}};
  for (const auto& [tenant_id, totals] : totals_by_id) {
    const std::string name = GetNameOfTenant(tenant_id);
    const double open_work_s = static_cast<double>(totals.queue.open_work_us()) / 1e6;
    tenants.push_back({{"name", name},
                       {"open_job_count", totals.queue.open_job_count()},
                       {"open_work_s", open_work_s},
                       {"queued_task_count", totals.queue.queued_task_count()},
                       {"resident_key_bytes", totals.key_bytes},
                       {"worker_count", totals.worker_count}});
    std::vector<std::string> rings;
    rings.reserve(totals.key_bytes_by_ring_degree.size());
    for (const auto& [ring_degree, key_bytes] : totals.key_bytes_by_ring_degree) {
      rings.push_back(fmt::format("N={}: {}", ring_degree, FormatByteSize(key_bytes)));
    }
    rows.push_back(
        {name, std::to_string(totals.queue.open_job_count()), fmt::format("{:.1f} s", open_work_s),
         std::to_string(totals.queue.queued_task_count()), FormatByteSize(totals.key_bytes),
         std::to_string(totals.worker_count), fmt::format("{}", fmt::join(rings, ", "))});
  }
  if (!totals_by_id.empty()) output.text += "\n" + FormatTable(rows);
}

void AppendStudies(const v1::GetShardResponse& shard, CommandOutput& output) {
  std::set<std::string_view> active_tenants;
  for (const v1::TenantRecord& tenant : shard.tenants()) active_tenants.insert(tenant.name());
  std::vector<v1::StudyActivity> activities(shard.studies().begin(), shard.studies().end());
  std::ranges::stable_sort(activities, std::greater(), &v1::StudyActivity::last_action_unix_ms);
  Json& studies = output.json["studies"] = Json::array();
  std::vector<TableRow> rows = {
      {"CONSORTIUM", "STUDY", "CONTRIBUTIONS", "APPROVALS", "LAST STEP", "AT"}};
  for (const v1::StudyActivity& study : activities) {
    if (!active_tenants.contains(study.tenant())) continue;
    const std::string consortium = GetNameOfTenant(study.tenant());
    const std::string action = client::GetActionName(study.last_action());
    const std::string time = FormatUnixMilliseconds(study.last_action_unix_ms());
    studies.push_back({{"consortium", consortium},
                       {"name", study.study_name()},
                       {"contribution_count", study.contribution_count()},
                       {"approval_count", study.approval_count()},
                       {"last_action", action},
                       {"last_action_at", time}});
    rows.push_back({consortium, study.study_name(), std::to_string(study.contribution_count()),
                    std::to_string(study.approval_count()), action, time});
  }
  if (!studies.empty()) output.text += "\n" + FormatTable(rows);
}

CommandResult RunStatus(const StatusOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(options.directory));
  return DescribeNodes(*cluster);
}

CommandResult RunTop(const TopOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto cluster, ClusterClient::Open(options.directory));
  while (true) {
    KL_ASSIGN_OR_RETURN(CommandOutput output, SampleShard(*cluster, options.interval_s));
    if (options.print_once || isatty(STDOUT_FILENO) == 0) return output;
    // The escape sequences move the cursor home and clear the screen.
    fmt::print("\033[H\033[J{}", output.text);
    std::fflush(stdout);
  }
}

}  // namespace

CommandResult DescribeNodes(const ClusterClient& cluster) {
  Json nodes = Json::array();
  std::vector<TableRow> rows = {{"NAME", "STATE", "PID", "ADDRESS", "DETAIL"}};
  std::string warnings;
  auto pending_versions =
      std::async(std::launch::async, deployment::ReadClusterVersions, std::cref(cluster));
  const std::vector<NodeReport> reports = cluster.GetNodeReports();
  const deployment::ClusterVersions versions = pending_versions.get();
  for (const NodeReport& report : reports) {
    if (report.status.has_credentials()) {
      const v1::CredentialStatus& files = report.status.credentials();
      const std::string& name = report.description.name();
      warnings += WarnOfExpiry("The certificate of " + name, files.expiry_unix_s()) +
                  WarnOfExpiry("The authority of " + name, files.authority_expiry_unix_s());
    }
    nodes.push_back(DescribeNodeAsJson(cluster.GetDirectory(), report));
    if (const auto hello = versions.hellos.find(report.description.name());
        hello != versions.hellos.end()) {
      nodes.back()["newest_cluster_version"] = hello->second.newest_version();
      if (hello->second.newest_version() < versions.cluster_version) {
        warnings += fmt::format("{} is refused, because its release lacks cluster version {}.\n",
                                hello->first, versions.cluster_version);
      }
    }
    rows.push_back({report.description.name(), std::string(GetNodeStateName(report.state)),
                    report.status.pid() == 0 ? "-" : std::to_string(report.status.pid()),
                    report.description.address(), SummarizeNode(report)});
  }
  const Json version = versions.cluster_version == 0 ? Json() : Json(versions.cluster_version);
  return CommandOutput{{{"nodes", nodes}, {"cluster_version", version}},
                       FormatTable(rows) + warnings + DescribePendingUpgrade(versions)};
}

CommandResult SampleShard(const ClusterClient& cluster, double interval_s) {
  ShardInterval interval;
  KL_ASSIGN_OR_RETURN(interval.before, cluster.GetShard());
  const Clock::time_point start_time = Clock::now();
  std::this_thread::sleep_for(std::chrono::duration<double>(interval_s));
  KL_ASSIGN_OR_RETURN(interval.after, cluster.GetShard());
  interval.seconds = std::chrono::duration<double>(Clock::now() - start_time).count();

  const v1::GetShardResponse& shard = interval.after;
  const double task_rate = interval.GetRate(interval.before.pool().dispatched_task_count(),
                                            shard.pool().dispatched_task_count());
  const auto store_group_count =
      std::ranges::count(shard.record().store_groups(), false, &v1::StoreGroup::is_merged);
  CommandOutput output{
      {{"coordinator", shard.coordinator()},
       {"epoch", shard.epoch()},
       {"policy", shard.pool().policy()},
       {"gateway_count", shard.gateway_count()},
       {"store_group_count", store_group_count},
       {"open_job_count", shard.open_job_count()},
       {"tasks_per_s", task_rate},
       {"retried_task_count", shard.pool().retried_task_count()}},
      fmt::format("{}, epoch {}, policy {}; gateways: {}, store groups: {}, open jobs: {}, "
                  "tasks: {:.0f}/s, retried: {}\n",
                  shard.coordinator(), shard.epoch(), shard.pool().policy(), shard.gateway_count(),
                  store_group_count, shard.open_job_count(), task_rate,
                  shard.pool().retried_task_count())};
  AppendJobs(interval, output);
  AppendMergingAndChecks(interval, output);
  AppendWorkers(interval, output);
  AppendTenants(shard.pool(), output);
  AppendStudies(shard, output);
  return output;
}

void RegisterClusterStatusCommands(CommandRegistry& registry) {
  const auto status =
      registry.AddCommand("cluster", "status", "Show every node's state", RunStatus);
  AddDirectoryArgument(status.app, status.options.directory);

  const auto top = registry.AddCommand(
      "cluster", "top", "Show which tenants' keys are on which worker, queues and key traffic",
      RunTop);
  AddDirectoryArgument(top.app, top.options.directory);
  top.app.add_option("--interval", top.options.interval_s, "Seconds over which rates are measured")
      ->check(CLI::Range(0.1, 3600.0))
      ->capture_default_str();
  top.app.add_flag("--once", top.options.print_once, "Print once instead of refreshing a terminal");
  top.app.callback([top] { top.options.print_once |= top.app.count("--json") > 0; });
}

}  // namespace keylease::cli
