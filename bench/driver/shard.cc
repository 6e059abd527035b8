#include "bench/driver/shard.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::bench {
namespace {

// Each version appends members to some types. Those that a record lacks keep their defaults.
constexpr uint32_t kRecordFormatVersion = 5;

// Each type is stored as an array of its members, because a record has up to millions of jobs.
auto TieMembers(Shard& shard) { return std::tie(shard.index, shard.count); }
auto TieMembers(TaskTotals& totals) {
  return std::tie(totals.task_count, totals.service_s, totals.dispatch_s, totals.queue_s,
                  totals.fetch_s, totals.compute_s, totals.store_s, totals.gateway_queue_s,
                  totals.admission_s, totals.input_store_s, totals.single_run_compute_s,
                  totals.task_share, totals.last_worker);
}
auto TieMembers(JobSizes& sizes) {
  return std::tie(sizes.record_count, sizes.input_byte_count, sizes.result_byte_count);
}
auto TieMembers(JobSample& job) {
  return std::tie(job.tenant_index, job.circuit_index, job.arrival_s, job.submit_s, job.finish_s,
                  job.outcome, job.resubmission_count, job.bound_fraction, job.tasks, job.sizes,
                  job.is_bulk);
}
auto TieMembers(ClusterSample& sample) {
  return std::tie(sample.time_s, sample.fetched_key_bytes, sample.cpu_seconds_by_role,
                  sample.coordinator_epoch, sample.coordinator_busy_seconds,
                  sample.resident_key_bytes, sample.peak_key_budget_fraction,
                  sample.resident_key_bytes_by_tenant, sample.sent_bytes_by_role);
}
auto TieMembers(EventRecord& event) {
  return std::tie(event.time_s, event.name, event.target, event.in_flight_job_count);
}
auto TieMembers(ErrorSummary& summary) { return std::tie(summary.count, summary.first_message); }
auto TieMembers(LatencyTarget& target) {
  return std::tie(target.start_s, target.end_s, target.p99_limit_s, target.first_tenant_index,
                  target.has_limit_per_tenant, target.bulk_limit_s);
}
auto TieMembers(RunRecord& record) {
  return std::tie(record.circuit_names, record.jobs, record.samples, record.events,
                  record.errors_by_code, record.overloaded_count, record.stopped_early);
}
auto TieMembers(ShardRecord& record) {
  return std::tie(record.shard, record.setup, record.target, record.record);
}

template <typename Value>
concept HasMembers = requires(Value& value) { TieMembers(value); };

}  // namespace
}  // namespace keylease::bench

template <keylease::bench::HasMembers Value>
struct nlohmann::adl_serializer<Value> {
  // NOLINTNEXTLINE(readability-identifier-naming)
  static void to_json(ordered_json& json, Value value) {
    json = ordered_json::array();
    std::apply([&](const auto&... members) { (json.emplace_back(members), ...); },
               keylease::bench::TieMembers(value));
  }

  // NOLINTNEXTLINE(readability-identifier-naming)
  static void from_json(const ordered_json& json, Value& value) {
    size_t index = 0;
    const auto read_member = [&]<typename Member>(Member& member) {
      if (index < json.size()) member = json.at(index++).get<Member>();
    };
    std::apply([&](auto&... members) { (read_member(members), ...); },
               keylease::bench::TieMembers(value));
  }
};

namespace keylease::bench {
namespace {

// A tenant's jobs leave its own driver while that has this many more than another.
constexpr size_t kMaxShardImbalance = 20;

bool IsConsistent(const RunRecord& record) {
  const auto has_known_circuit = [&](const JobSample& job) {
    return job.tenant_index < record.circuit_names.size() &&
           job.circuit_index < record.circuit_names[job.tenant_index].size();
  };
  return !record.samples.empty() &&
         std::all_of(record.jobs.begin(), record.jobs.end(), has_known_circuit);
}

// `shards` is sorted by index, and not empty.
absl::Status CheckEachShardOccursOnce(const std::vector<ShardRecord>& shards) {
  const Shard& first = shards[0].shard;
  const auto make_error = [&](size_t index, const std::string& problem) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("shard {}/{} {}", index, first.count, problem));
  };
  size_t expected_index = 0;
  for (const ShardRecord& record : shards) {
    const Shard& shard = record.shard;
    if (shard.count != first.count) {
      return make_error(
          first.index, fmt::format("is of another run than shard {}/{}", shard.index, shard.count));
    }
    if (shard.index < expected_index) return make_error(shard.index, "is given more than once");
    if (shard.index > expected_index) break;
    ++expected_index;
  }
  if (expected_index == first.count && expected_index == shards.size()) return absl::OkStatus();
  return make_error(expected_index,
                    fmt::format("is missing; give the records of all {} drivers", first.count));
}

// Only shard 0 samples the cluster. The samples of the others have their driver's CPU time.
void AddShard(const RunRecord& shard, RunRecord& merged) {
  merged.jobs.insert(merged.jobs.end(), shard.jobs.begin(), shard.jobs.end());
  auto sample = shard.samples.begin();
  for (ClusterSample& total : merged.samples) {
    while (sample + 1 != shard.samples.end() && sample->time_s < total.time_s) ++sample;
    for (const auto& [role, seconds] : sample->cpu_seconds_by_role) {
      total.cpu_seconds_by_role[role] += seconds;
    }
  }
  for (const auto& [code, summary] : shard.errors_by_code) {
    const auto [entry, is_new] = merged.errors_by_code.try_emplace(code, summary);
    if (!is_new) entry->second.count += summary.count;
  }
  merged.overloaded_count += shard.overloaded_count;
  merged.stopped_early |= shard.stopped_early;
}

}  // namespace

std::vector<Event> SelectShardEvents(const std::vector<Event>& events, const Shard& shard) {
  std::set<uint32_t> rotating_tenants;
  for (const Event& event : events) {
    if (event.kind == EventKind::kRotateKeys) rotating_tenants.insert(event.tenant_index);
  }
  std::vector<size_t> event_counts(shard.count);
  std::vector<Event> selected;
  for (const Event& event : events) {
    size_t index = 0;
    if (event.kind == EventKind::kJob && !rotating_tenants.contains(event.tenant_index)) {
      const auto least_loaded = std::ranges::min_element(event_counts);
      index = event.tenant_index % shard.count;
      if (event_counts[index] - *least_loaded > kMaxShardImbalance) {
        index = least_loaded - event_counts.begin();
      }
    }
    ++event_counts[index];
    if (index == shard.index) selected.push_back(event);
  }
  return selected;
}

absl::Status WriteShardRecord(const ShardRecord& record, const std::filesystem::path& path) {
  std::string bytes;
  Json::to_cbor({{"format_version", kRecordFormatVersion}, {"shard", record}}, bytes);
  return WriteFileAtomically(path, bytes);
}

absl::StatusOr<ShardRecord> ReadShardRecord(const std::filesystem::path& path) {
  KL_ASSIGN_OR_RETURN(const std::string bytes, ReadFile(path));
  std::string problem = "it has no sample, or a job of an unknown circuit";
  try {
    const Json json = Json::from_cbor(bytes);
    KL_RETURN_IF_ERROR(
        CheckFormatVersion("run record", json.at("format_version"), kRecordFormatVersion));
    auto record = json.at("shard").get<ShardRecord>();
    if (record.setup.is_object() && IsConsistent(record.record)) return record;
  } catch (const Json::exception& error) {
    problem = error.what();
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("{} is not a file of `bench run --record`: {}",
                               QuoteText(path.string()), problem));
}

absl::StatusOr<ShardRecord> MergeShardRecords(std::vector<ShardRecord> shards) {
  std::sort(shards.begin(), shards.end(), [](const ShardRecord& left, const ShardRecord& right) {
    return left.shard.index < right.shard.index;
  });
  KL_RETURN_IF_ERROR(CheckEachShardOccursOnce(shards));
  for (size_t index = 0; index < shards.size(); ++index) {
    const ShardRecord& shard = shards[index];
    if (shard.setup != shards[0].setup ||
        shard.record.circuit_names != shards[0].record.circuit_names) {
      return MakeError(ErrorCode::kInvalidArgument,
                       fmt::format("shard {} is of another run than shard 0: {}", index,
                                   Json::diff(shards[0].setup, shard.setup).dump()));
    }
    if (index > 0) AddShard(shard.record, shards[0].record);
  }
  shards[0].shard = {};
  shards[0].setup["driver_count"] = shards.size();
  return std::move(shards[0]);
}

Json BuildShardReport(const ShardRecord& record) {
  Json report = record.setup;
  if (record.shard.count > 1) {
    report["shard"] = fmt::format("{}/{}", record.shard.index, record.shard.count);
  }
  report.update(BuildRunReport(record.record, record.target));
  return report;
}

}  // namespace keylease::bench
