#include "bench/workload/scenario.h"

#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>

#include <filesystem>
#include <map>

#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "bench/workload/workload.h"
#include "migration/retired_tuning.h"

namespace keylease::bench {
namespace {

const std::map<std::string, std::string>& GetBuiltInScenarios() {
  static const std::map<std::string, std::string> kScenarios = {
#include "built_in_scenarios.inc"
  };
  return kScenarios;
}

absl::StatusOr<v1::Scenario> ReadScenario(const std::string& name_or_path) {
  v1::Scenario scenario;
  std::error_code error;
  if (const auto entry = GetBuiltInScenarios().find(name_or_path);
      entry != GetBuiltInScenarios().end()) {
    const auto status = google::protobuf::util::JsonStringToMessage(entry->second, &scenario);
    if (!status.ok()) return MakeError(ErrorCode::kInternal, status.ToString());
  } else if (std::filesystem::exists(name_or_path, error)) {
    KL_RETURN_IF_ERROR(ReadProtoJson(name_or_path, scenario));
  } else {
    return MakeError(ErrorCode::kNotFound,
                     fmt::format("scenario {} is neither a file nor one of: {}",
                                 QuoteText(name_or_path), fmt::join(ListScenarioNames(), ", ")));
  }
  KL_RETURN_IF_ERROR(CheckFormatVersion("scenario", scenario.format_version(), kScenarioVersion));
  migration::RemoveRetiredTuning(*scenario.mutable_tuning());
  if (scenario.name().empty()) scenario.set_name(name_or_path);
  return scenario;
}

absl::Status ValidateScenario(const v1::Scenario& scenario) {
  absl::Status status;
  const auto check_range = [&](std::string_view field, double value, double min, double max) {
    if (value >= min && value <= max) return;
    status.Update(MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("scenario field {} is {}, but must be from {} to {}", field, value, min, max)));
  };
  constexpr double kDaySeconds = 86400;
  check_range("tenant_count", scenario.tenant_count(), 1, 10000);
  check_range("worker_count", scenario.worker_count(), 1, 2000);
  check_range("worker_core_count", scenario.worker_core_count(), 1, 256);
  check_range("jobs_per_minute", scenario.jobs_per_minute(), 1, 1e7);
  check_range("max_rate_fraction", scenario.max_rate_fraction(), 0, 10);
  check_range("warmup_s", scenario.warmup_s(), 0, kDaySeconds);
  check_range("duration_s", scenario.duration_s(), 0.1, kDaySeconds);
  check_range("p99_limit_s", scenario.p99_limit_s(), 0.001, 3600);
  check_range("zipf_exponent", scenario.zipf_exponent(), 0, 10);
  check_range("shift_interval_s", scenario.shift_interval_s(), 0.1, kDaySeconds);
  check_range("mean_burst_job_count", scenario.mean_burst_job_count(), 1, 1000);
  check_range("mean_burst_gap_s", scenario.mean_burst_gap_s(), 1e-6, 60);
  check_range("initial_job_count", scenario.initial_job_count(), 0, 1000);
  check_range("noisy_tenant_count", scenario.noisy_tenant_count(), 1, 2);
  check_range("noisy_tenant_factor", scenario.noisy_tenant_factor(), 0, 1000);
  check_range("overload_factor", scenario.overload_factor(), 0, 1000);
  check_range("overload_s", scenario.overload_s(), 0, kDaySeconds);
  // At most one of these is set.
  check_range("key_budget_*",
              scenario.key_budget_bytes() + scenario.key_budget_whole_keys() +
                  scenario.key_budget_pool_fraction() + scenario.key_budget_job_fraction() +
                  scenario.key_demand_factor(),
              0.001, 1e13);
  double share_sum = 0;
  for (const double share : GetCircuitShares(scenario.mix())) {
    check_range("mix.*", share, 0, 1e6);
    share_sum += share;
  }
  check_range("mix, in total,", share_sum, 0.001, 1e7);
  check_range("single_record_share", scenario.single_record_share(), 0, 1);
  if (scenario.has_key_demand_factor() || !scenario.bulk_traffic().empty() ||
      scenario.max_record_count() > 0) {
    check_range("max_record_count", scenario.max_record_count(), 2, 1e6);
  }
  for (const v1::BulkTraffic& traffic : scenario.bulk_traffic()) {
    check_range("bulk_limit_s", scenario.bulk_limit_s(), 0.001, 3600);
    check_range("bulk_traffic.record_count", traffic.record_count(), 1, 1e6);
    check_range("bulk_traffic.period_job_count", traffic.period_job_count(), 10, 1e9);
    check_range("bulk_traffic.tenant_stride", traffic.tenant_stride(), 1, 10000);
    if (traffic.circuit() == "boosting") {
      check_range("mix.boosting", scenario.mix().boosting(), 1e-6, 1e6);
    } else if (traffic.circuit() != "relu_network") {
      status.Update(MakeError(
          ErrorCode::kInvalidArgument,
          fmt::format("scenario field bulk_traffic.circuit is {}, but must be boosting or "
                      "relu_network",
                      QuoteText(traffic.circuit()))));
    }
  }
  for (const v1::ScenarioEvent& event : scenario.events()) {
    check_range("events.time_s", event.time_s(), 0, kDaySeconds);
    check_range("events.in_flight_job_count", event.in_flight_job_count(), 0, 10000);
    status.Update(ParseEventName(event.event()).status());
  }
  return status;
}

}  // namespace

std::vector<std::string> ListScenarioNames() {
  std::vector<std::string> names;
  for (const auto& [name, json] : GetBuiltInScenarios()) names.push_back(name);
  return names;
}

absl::StatusOr<v1::Scenario> LoadScenario(const std::string& name_or_path,
                                          const v1::Scenario& overrides) {
  KL_ASSIGN_OR_RETURN(const v1::Scenario selected, ReadScenario(name_or_path));
  if (!selected.base().empty() && !GetBuiltInScenarios().contains(selected.base())) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("scenario field base is {}, but must be one of: {}",
                                 QuoteText(selected.base()), fmt::join(ListScenarioNames(), ", ")));
  }
  KL_ASSIGN_OR_RETURN(v1::Scenario scenario, selected.base().empty()
                                                 ? ReadScenario("scarce")
                                                 : LoadScenario(selected.base()));
  scenario.clear_description();
  if (selected.has_mix()) scenario.clear_mix();
  if (!selected.events().empty()) scenario.clear_events();
  if (!selected.bulk_traffic().empty()) scenario.clear_bulk_traffic();
  scenario.MergeFrom(selected);
  scenario.MergeFrom(overrides);
  KL_RETURN_IF_ERROR(ValidateScenario(scenario));
  return scenario;
}

}  // namespace keylease::bench
