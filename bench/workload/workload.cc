#include "bench/workload/workload.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::bench {

absl::StatusOr<Event> ParseEventName(std::string_view name) {
  // Processes on one machine share a network, so a partition is a pause: the peers see the same.
  if (name == "partition") return Event{.kind = EventKind::kPause, .role = Role::kCoordinator};
  for (const EventKind kind :
       {EventKind::kJob, EventKind::kRotateKeys, EventKind::kKill, EventKind::kPause}) {
    for (const Role role :
         {Role::kWorker, Role::kStore, Role::kGateway, Role::kCoordinator, Role::kMetadata}) {
      const Event event{.kind = kind, .role = role};
      if (GetEventName(event) == name) return event;
    }
  }
  return MakeError(
      ErrorCode::kInvalidArgument,
      fmt::format("event {} is not job, rotate_keys, partition, kill_ROLE or "
                  "pause_ROLE with ROLE worker, store, gateway, coordinator or metadata",
                  QuoteText(name)));
}

std::string GetEventName(const Event& event) {
  if (event.kind == EventKind::kJob) return "job";
  if (event.kind == EventKind::kRotateKeys) return "rotate_keys";
  return fmt::format("{}_{}", event.kind == EventKind::kKill ? "kill" : "pause",
                     GetRoleName(event.role));
}

void SortEvents(std::vector<Event>& events) {
  std::stable_sort(events.begin(), events.end(), [](const Event& left, const Event& right) {
    return left.time_s < right.time_s;
  });
}

uint32_t CountNoisyTenants(const v1::Scenario& scenario) {
  if (scenario.overload_factor() > 1) return scenario.tenant_count() - 1;
  return scenario.noisy_tenant_factor() > 1 ? scenario.noisy_tenant_count() : 0;
}

std::array<double, kMixCircuitCount> GetCircuitShares(const v1::CircuitMix& mix) {
  return {mix.risk_score(),   mix.matrix_product(), mix.rolling_sum(),
          mix.deep_network(), mix.logistic(),       mix.framingham(),
          mix.news2(),        mix.ckd_epi(),        mix.boosting()};
}

uint32_t GetBulkCircuitIndex(const v1::CircuitMix& mix, const v1::BulkTraffic& traffic) {
  const uint32_t mix_circuit_count =
      std::ranges::count_if(GetCircuitShares(mix), [](double share) { return share > 0; });
  return traffic.circuit() == "boosting" ? mix_circuit_count - 1 : mix_circuit_count;
}

}  // namespace keylease::bench
