// What a benchmark or simulation runs: tenants with circuits, and a schedule of events.
#pragma once

#include <array>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/scenario.pb.h"
#include "net/identity.h"

namespace keylease::bench {

// Jobs merge only if their batches differ, because a batch has its own slots.
inline constexpr size_t kMixBatchCount = 20;

struct WorkloadCircuit {
  std::string name;
  std::string json;
  // Of the kMixBatchCount batches that the mix's jobs submit in turn. Empty for a few of any size.
  std::vector<uint32_t> mix_record_counts;
  // The `record_count` of each generated event that runs it.
  std::set<uint32_t> event_record_counts = {0};
  // Whether every tenant has this very circuit.
  bool is_shared = false;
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
  // For kJob, and for the extra jobs of kRotateKeys. A `record_count` of zero stands for any count
  // from one record to a full batch, or for one of WorkloadCircuit::mix_record_counts.
  uint32_t circuit_index = 0;
  uint32_t record_count = 0;
  // The number of earlier jobs of the mix with the same tenant and circuit.
  uint32_t sequence_number = 0;
  // Whether it belongs to v1::BulkTraffic.
  bool is_bulk = false;
  // For kRotateKeys, as in v1::ScenarioEvent.
  uint32_t in_flight_job_count = 0;
};

// Returns an event with `kind` and `role` set. `name` is "job" or as in v1::ScenarioEvent.
absl::StatusOr<Event> ParseEventName(std::string_view name);
std::string GetEventName(const Event& event);

// Sorts by time, keeping the order of simultaneous events.
void SortEvents(std::vector<Event>& events);

// The shares in the order of the fields of `mix`.
inline constexpr size_t kMixCircuitCount = 9;
std::array<double, kMixCircuitCount> GetCircuitShares(const v1::CircuitMix& mix);

// The index of the circuit among those of a tenant that has it. `traffic` must have been validated.
uint32_t GetBulkCircuitIndex(const v1::CircuitMix& mix, const v1::BulkTraffic& traffic);

// The number of leading tenants that offer more than their share, and are exempt from the limit.
uint32_t CountNoisyTenants(const v1::Scenario& scenario);

// Each tenant gets one circuit for each positive share of the mix, with its own shape and weights,
// and then the ReLU network if it has such bulk traffic.
std::vector<WorkloadTenant> GenerateTenants(const v1::Scenario& scenario, uint64_t seed);

// Returns the warm-up and the measured period at the scenario's `jobs_per_minute`, in order of
// time. The hot-set shifts depend on `seed` only. `scenario` must have been validated. Fails if
// the schedule would exceed 50 million jobs.
absl::StatusOr<std::vector<Event>> GenerateEvents(const v1::Scenario& scenario, uint64_t seed);

}  // namespace keylease::bench
