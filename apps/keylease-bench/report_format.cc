#include "apps/keylease-bench/report_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "apps/common/text_format.h"
#include "base/byte_size.h"
#include "base/status.h"
#include "bench/driver/run_report.h"

namespace keylease::cli {
namespace {

std::string FormatLatency(const Json& seconds) {
  return std::isinf(seconds.get<double>()) ? "infinite" : FormatDuration(seconds);
}

std::string FormatRate(const Json& rate) { return fmt::format("{:.0f}", rate.get<double>()); }

std::string FormatCounts(const Json& report) {
  std::vector<std::string> counts;
  for (const std::string name : {"submitted", "verified", "wrong", "failed", "refused"}) {
    counts.push_back(fmt::format("{} {}", report[name + "_count"].get<uint64_t>(), name));
  }
  return fmt::format("{}{}", fmt::join(counts, ", "),
                     report["stopped_early"] ? " (stopped early, cancelling the open jobs)" : "");
}

std::string FormatByRole(const Json& values_by_role, auto format_value) {
  std::vector<std::string> entries;
  for (const auto& entry : values_by_role.items()) {
    entries.push_back(fmt::format("{} {}", entry.key(), format_value(entry.value())));
  }
  return fmt::format("{}", fmt::join(entries, ", "));
}

std::string FormatCircuitTable(const Json& report) {
  std::vector<TableRow> rows = {{"CIRCUIT", "JOBS", "P50", "P99", "TASKS", "GATEWAY QUEUE", "INPUT",
                                 "SERVICE", "DISPATCH", "QUEUE", "FETCH", "COMPUTE", "STORE"}};
  for (const auto& entry : report["circuits"].items()) {
    const Json& circuit = entry.value();
    TableRow row = {entry.key(), circuit["job_count"].dump(), FormatLatency(circuit["p50_s"]),
                    FormatLatency(circuit["p99_s"]),
                    fmt::format("{:.1f}", circuit["mean"]["task_count"].get<double>())};
    for (const char* field : {"gateway_queue_s", "input_store_s", "service_s", "dispatch_s",
                              "queue_s", "fetch_s", "compute_s", "store_s"}) {
      row.push_back(FormatDuration(circuit["mean"][field]));
    }
    rows.push_back(std::move(row));
  }
  return FormatTable(rows);
}

std::string FormatReport(const Json& report) {
  std::vector<TableRow> rows = {
      {"Setting",
       fmt::format("{} under {}: {} tenants at {}, {} {} workers with {} for keys",
                   report["scenario"].get<std::string>(), report["policy"].get<std::string>(),
                   report["tenant_count"].dump(), report["parameters"].get<std::string>(),
                   report["worker_count"].dump(), report["workers_pinned"] ? "pinned" : "unpinned",
                   FormatByteSize(report["key_budget_bytes"]))},
      {"Jobs a minute", FormatRate(report["jobs_per_minute"])},
      {"Latency",
       fmt::format("p50 {}, p99 {}; the limit of {} is {}", FormatLatency(report["p50_s"]),
                   FormatLatency(report["p99_s"]), FormatLatency(report["p99_limit_s"]),
                   report["meets_limit"] ? "met" : "not met")},
      {"Jobs", FormatCounts(report)},
      {"Mean job",
       fmt::format("{:.0f} records, {} in, {} out", report["records_per_job"].get<double>(),
                   FormatByteSize(report["input_bytes_per_job"]),
                   FormatByteSize(report["result_bytes_per_job"]))},
      {"Keys", fmt::format("{} moved per job; at most {:.1f}% of a budget resident",
                           FormatByteSize(report["key_bytes_per_job"]),
                           100 * report["peak_key_budget_fraction"].get<double>())},
      {"CPU per job", FormatByRole(report["core_seconds_per_job_by_role"], FormatDuration)},
      {"Sent per job", FormatByRole(report["sent_bytes_per_job_by_role"], FormatByteSize)}};
  if (report.contains("worst_tenant_p99_s")) {
    rows.push_back({"Worst tenant", "p99 " + FormatLatency(report["worst_tenant_p99_s"])});
  }
  if (report.contains("bulk_job_count")) {
    rows.push_back({"Bulk jobs", fmt::format("the slowest of {} took {}; the limit is {}",
                                             report["bulk_job_count"].dump(),
                                             FormatLatency(report["max_bulk_latency_s"]),
                                             FormatLatency(report["bulk_limit_s"]))});
  }
  for (const Json& event : report["events"]) {
    rows.push_back(
        {event["event"],
         fmt::format("{} at {:.1f} s; p99 {} in the next 10 s", event["target"].get<std::string>(),
                     event["time_s"].get<double>(), FormatLatency(event["p99_after_s"]))});
  }
  for (const auto& entry : report["errors"].items()) {
    rows.push_back({entry.key(), fmt::format("{} times: {}", entry.value()["count"].dump(),
                                             entry.value()["first_message"].get<std::string>())});
  }
  return FormatTable(rows) + "\n" + FormatCircuitTable(report);
}

Json SummarizeField(const std::vector<const Json*>& reports, const char* field) {
  std::vector<double> values;
  values.reserve(reports.size());
  for (const Json* report : reports) values.push_back((*report)[field]);
  return {{"median", bench::ComputePercentile(values, 0.5)},
          {"min", bench::ComputePercentile(values, 0)},
          {"max", bench::ComputePercentile(values, 1)}};
}

// One entry per policy and, unless the rate was searched for, per offered rate.
Json SummarizeReports(const std::vector<Json>& reports) {
  struct Group {
    Json key;
    std::vector<const Json*> members;
  };
  std::vector<Group> groups;
  for (const Json& report : reports) {
    Json key = {{"policy", report["policy"]}};
    if (report.contains("offered_jobs_per_minute") && !report.contains("max_rate")) {
      key["offered_jobs_per_minute"] = report["offered_jobs_per_minute"];
    }
    auto group = std::find_if(groups.begin(), groups.end(),
                              [&](const auto& candidate) { return candidate.key == key; });
    if (group == groups.end()) group = groups.insert(group, Group{key});
    group->members.push_back(&report);
  }
  Json summary = Json::array();
  for (const auto& [key, members] : groups) {
    Json& entry = summary.emplace_back(key);
    entry["run_count"] = members.size();
    for (const char* field :
         {"jobs_per_minute", "p99_s", "key_bytes_per_job", "core_seconds_per_job"}) {
      entry[field] = SummarizeField(members, field);
    }
  }
  return summary;
}

std::string FormatSummary(const Json& summary) {
  const auto format_range = [](const Json& range, auto format) {
    return fmt::format("{} ({} to {})", format(range["median"]), format(range["min"]),
                       format(range["max"]));
  };
  std::vector<TableRow> rows = {
      {"POLICY", "RUNS", "JOBS A MINUTE", "P99", "KEY BYTES PER JOB", "CPU PER JOB"}};
  for (const Json& entry : summary) {
    rows.push_back({entry["policy"], entry["run_count"].dump(),
                    format_range(entry["jobs_per_minute"], FormatRate),
                    format_range(entry["p99_s"], FormatLatency),
                    FormatByteSize(entry["key_bytes_per_job"]["median"]),
                    FormatDuration(entry["core_seconds_per_job"]["median"])});
  }
  return FormatTable(rows);
}

}  // namespace

std::string FormatRunLine(const Json& report) {
  return fmt::format("{}{}: p50 {}, p99 {}, {} of keys per job, {}; limit {}\n",
                     report["policy"].get<std::string>(),
                     report.contains("offered_jobs_per_minute")
                         ? " at " + FormatRate(report["offered_jobs_per_minute"])
                         : "",
                     FormatLatency(report["p50_s"]), FormatLatency(report["p99_s"]),
                     FormatByteSize(report["key_bytes_per_job"]), FormatCounts(report),
                     report["meets_limit"] ? "met" : "not met");
}

CommandOutput FormatReports(const std::vector<Json>& reports) {
  CommandOutput output;
  if (reports.size() == 1) {
    output.json = reports[0];
    output.text = FormatReport(reports[0]);
  } else {
    output.json = {{"summary", SummarizeReports(reports)}, {"runs", reports}};
    output.text = FormatSummary(output.json["summary"]);
  }
  const Json& last = reports.back();
  if (last["wrong_count"] > 0) {
    output.error =
        MakeError(ErrorCode::kVerificationFailed,
                  fmt::format("{} results were wrong; the report's `errors` has the first",
                              last["wrong_count"].dump()));
  }
  return output;
}

}  // namespace keylease::cli
