#include "scheduler/tuning.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "absl/strings/numbers.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::scheduler {
namespace {

using Setter = std::function<absl::Status(const std::string& text)>;

// Returns the value for `name`, or an error that lists the valid names.
template <typename Value>
absl::StatusOr<Value> FindByName(const std::map<std::string, Value>& values,
                                 const std::string& name) {
  if (const auto found = values.find(name); found != values.end()) return found->second;
  std::vector<std::string> names;
  names.reserve(values.size());
  for (const auto& entry : values) names.push_back(entry.first);
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("{} is not one of {}", QuoteText(name), fmt::join(names, ", ")));
}

template <typename Value>
Setter MakeChoiceSetter(Value& member, std::map<std::string, Value> choices) {
  return [&member, choices = std::move(choices)](const std::string& text) -> absl::Status {
    KL_ASSIGN_OR_RETURN(member, FindByName(choices, text));
    return absl::OkStatus();
  };
}

Setter MakeSetter(bool& member) { return MakeChoiceSetter(member, {{"on", true}, {"off", false}}); }

Setter MakeSetter(double& member) {
  return [&member](const std::string& text) {
    constexpr double kMaxValue = 1e6;
    if (absl::SimpleAtod(text, &member) && member > 0 && member <= kMaxValue) {
      return absl::OkStatus();
    }
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("{} is not a number above 0 and at most {}", QuoteText(text), kMaxValue));
  };
}

std::map<std::string, Setter> MakeSetters(Tuning& tuning) {
  return {
      {"late_binding", MakeSetter(tuning.late_binding)},
      {"eviction_cost", MakeSetter(tuning.eviction_cost)},
      {"replication", MakeSetter(tuning.replication)},
      {"prefetch", MakeSetter(tuning.prefetch)},
      {"stage_splitting", MakeSetter(tuning.stage_splitting)},
      {"batching", MakeSetter(tuning.batching)},
      {"check_cost", MakeSetter(tuning.check_cost)},
      {"merging", MakeSetter(tuning.merging)},
      {"miss_batching", MakeSetter(tuning.miss_batching)},
      {"fair_queueing", MakeSetter(tuning.fair_queueing)},
      {"short_tasks_first", MakeSetter(tuning.short_tasks_first)},
      {"hedging", MakeSetter(tuning.hedging)},
      {"key_source",
       MakeChoiceSetter(tuning.key_source, {{"least-loaded", KeySourceChoice::kLeastLoaded},
                                            {"store", KeySourceChoice::kStore}})},
      {"oversized", MakeChoiceSetter(tuning.oversized, {{"split", OversizedJobMode::kSplit},
                                                        {"stream", OversizedJobMode::kStream}})},
      {"gateway.forward_inputs", MakeSetter(tuning.forwards_inputs)},
      {"fetch_s_per_gb", MakeSetter(tuning.fetch_s_per_gb)},
      {"lookahead_s", MakeSetter(tuning.lookahead_s)},
      {"group_budget_fraction", MakeSetter(tuning.group_budget_fraction)},
      {"eviction_horizon_s", MakeSetter(tuning.eviction_horizon_s)},
      {"replication_threshold", MakeSetter(tuning.replication_threshold)},
      {"batch_yield_factor", MakeSetter(tuning.batch_yield_factor)},
      {"miss_delay_factor", MakeSetter(tuning.miss_delay_factor)},
      {"hedge_delay_s", MakeSetter(tuning.hedge_delay_s)},
      {"max_backlog_s", MakeSetter(tuning.max_backlog_s)},
      {"hash_load_factor", MakeSetter(tuning.hash_load_factor)},
      {"hash_min_backlog_s", MakeSetter(tuning.hash_min_backlog_s)},
      {"holder_overflow_factor", MakeSetter(tuning.holder_overflow_factor)},
      {"pinned_worker_factor", MakeSetter(tuning.pinned_worker_factor)},
  };
}

}  // namespace

Tuning GetDefaultTuning(std::string_view policy) {
  if (policy.empty() || policy == "schedule") return {};
  Tuning tuning{.late_binding = false,
                .prefetch = false,
                .stage_splitting = false,
                .oversized = OversizedJobMode::kStream};
  if (policy == "bounded-hash") {
    tuning.key_source = KeySourceChoice::kStore;
    tuning.hash_load_factor = 2.5;
  }
  return tuning;
}

absl::Status ApplyTuningOverrides(const std::map<std::string, std::string>& overrides,
                                  Tuning& tuning) {
  const std::map<std::string, Setter> setters = MakeSetters(tuning);
  for (const auto& [name, text] : overrides) {
    if (name == "worker.key_storage") {
      KL_ASSIGN_OR_RETURN(tuning.key_storage, ckks::ParseKeyStorage(text));
    }
    if (name.starts_with("worker.")) continue;
    const absl::StatusOr<Setter> setter = FindByName(setters, name);
    if (!setter.ok()) return AddContext(setter.status(), "tuning name");
    if (const absl::Status status = (*setter)(text); !status.ok()) {
      return AddContext(status, fmt::format("tuning value for {}", name));
    }
  }
  return absl::OkStatus();
}

}  // namespace keylease::scheduler
