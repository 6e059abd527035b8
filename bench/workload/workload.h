// What a benchmark or simulation runs: tenants with circuits, and a schedule of events.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/scenario.pb.h"
#include "net/identity.h"

namespace keylease::bench {

struct WorkloadCircuit {
  std::string name;
  std::string json;
};

struct WorkloadTenant {
  std::string name;
  std::vector<WorkloadCircuit> circuits;
};

enum class EventKind { kJob, kRotateKeys, kKill, kPause };

struct Event {
  double time_s = 0;
  EventKind kind = EventKind::kJob;
  // For kKill and kPause.
  Role role = Role::kWorker;
  // For kJob and kRotateKeys.
  uint32_t tenant_index = 0;
  // For kJob. A `record_count` of zero stands for any count from one record to a full batch.
  uint32_t circuit_index = 0;
  uint32_t record_count = 0;
  // For kRotateKeys, as in v1::ScenarioEvent.
  uint32_t in_flight_job_count = 0;
};

// Returns an event with `kind` and `role` set. `name` is "job" or as in v1::ScenarioEvent.
absl::StatusOr<Event> ParseEventName(std::string_view name);
std::string GetEventName(const Event& event);

// Sorts by time, keeping the order of simultaneous events.
void SortEvents(std::vector<Event>& events);

// The shares in the order of the fields of `mix`.
std::array<double, 4> GetCircuitShares(const v1::CircuitMix& mix);

// The number of leading tenants that offer more than their share, and are exempt from the limit.
uint32_t CountNoisyTenants(const v1::Scenario& scenario);

// Each tenant gets one circuit for each positive share of the mix, with its own shape and weights.
std::vector<WorkloadTenant> GenerateTenants(const v1::Scenario& scenario, uint64_t seed);

// Returns the warm-up and the measured period at the scenario's `jobs_per_minute`, in order of
// time. The hot-set shifts depend on `seed` only. `scenario` must have been validated. Fails if
// the schedule would exceed 50 million jobs.
absl::StatusOr<std::vector<Event>> GenerateEvents(const v1::Scenario& scenario, uint64_t seed);

}  // namespace keylease::bench
