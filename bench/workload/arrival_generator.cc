// Bursty arrivals with Zipf popularity and a shifting hot set.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "base/status.h"
#include "bench/workload/workload.h"

namespace keylease::bench {
namespace {

constexpr double kMaxJobCount = 5e7;
constexpr size_t kHotTenantCount = 3;

// Maps popularity ranks to tenants over time.
class TenantRanking {
 public:
  TenantRanking(const v1::Scenario& scenario, uint64_t seed)
      : interval_s_(scenario.shift_interval_s()),
        next_shift_s_(scenario.warmup_s() + interval_s_),
        first_movable_rank_(scenario.noisy_tenant_factor() > 1 ? scenario.noisy_tenant_count() : 0),
        fixed_cold_count_(scenario.overload_factor() > 1 ? 1 : 0),
        tenants_(scenario.tenant_count()),
        random_(seed) {
    std::iota(tenants_.begin(), tenants_.end(), 0);
  }

  // `time_s` never decreases.
  uint32_t GetTenant(size_t rank, double time_s) {
    for (; next_shift_s_ <= time_s; next_shift_s_ += interval_s_) ShiftHotSet();
    return tenants_[rank];
  }

 private:
  void ShiftHotSet() {
    if (tenants_.size() <= kHotTenantCount + fixed_cold_count_) return;
    using Ranks = std::uniform_int_distribution<size_t>;
    const size_t hot_rank = Ranks(first_movable_rank_, kHotTenantCount - 1)(random_);
    const size_t cold_rank = Ranks(std::max(kHotTenantCount, tenants_.size() / 2),
                                   tenants_.size() - 1 - fixed_cold_count_)(random_);
    std::swap(tenants_[hot_rank], tenants_[cold_rank]);
  }

  const double interval_s_;
  double next_shift_s_;
  const size_t first_movable_rank_;
  const size_t fixed_cold_count_;
  std::vector<uint32_t> tenants_;
  std::mt19937_64 random_;
};

// Returns the jobs per second of each popularity rank.
std::vector<double> GetRankRates(const v1::Scenario& scenario) {
  std::vector<double> rates(scenario.tenant_count());
  for (size_t rank = 0; rank < rates.size(); ++rank) {
    rates[rank] = std::pow(rank + 1, -scenario.zipf_exponent());
  }
  const double scale = scenario.jobs_per_minute() / 60 / std::reduce(rates.begin(), rates.end());
  for (double& rate : rates) rate *= scale;
  if (scenario.noisy_tenant_factor() > 1) {
    std::fill_n(rates.begin(), std::min<size_t>(scenario.noisy_tenant_count(), rates.size()),
                rates[0] * scenario.noisy_tenant_factor());
  }
  return rates;
}

absl::StatusOr<std::vector<Event>> ConvertScenarioEvents(const v1::Scenario& scenario,
                                                         uint32_t mix_circuit_count,
                                                         uint64_t seed) {
  std::vector<Event> events;
  for (const v1::ScenarioEvent& source : scenario.events()) {
    KL_ASSIGN_OR_RETURN(Event event, ParseEventName(source.event()));
    event.time_s = scenario.warmup_s() + source.time_s();
    event.tenant_index = TenantRanking(scenario, seed).GetTenant(0, event.time_s);
    // The last circuit is the slowest.
    event.circuit_index = mix_circuit_count - 1;
    event.in_flight_job_count = source.in_flight_job_count();
    if (source.time_s() < scenario.duration_s()) events.push_back(event);
  }
  return events;
}

// Each kind's first job comes after a quarter of its interval.
void AddBulkJobs(const v1::Scenario& scenario, std::vector<Event>& events) {
  const double end_s = scenario.warmup_s() + scenario.duration_s();
  for (const v1::BulkTraffic& traffic : scenario.bulk_traffic()) {
    const double interval_s = 60 * traffic.period_job_count() / scenario.jobs_per_minute();
    const uint32_t owner_count = (scenario.tenant_count() - 1) / traffic.tenant_stride() + 1;
    for (uint32_t index = 0; (index + 0.25) * interval_s < end_s; ++index) {
      events.push_back({.time_s = (index + 0.25) * interval_s,
                        .tenant_index = index % owner_count * traffic.tenant_stride(),
                        .circuit_index = GetBulkCircuitIndex(scenario.mix(), traffic),
                        .record_count = traffic.record_count(),
                        .is_bulk = true});
    }
  }
}

}  // namespace

absl::StatusOr<std::vector<Event>> GenerateEvents(const v1::Scenario& scenario, uint64_t seed) {
  const std::vector<double> rates = GetRankRates(scenario);
  const double jobs_per_second = std::reduce(rates.begin(), rates.end());
  const double end_s = scenario.warmup_s() + scenario.duration_s();
  const double extra_factor = std::max(0.0, scenario.overload_factor() - 1);
  const double overload_s = std::min(scenario.overload_s(), scenario.duration_s());
  const double job_count = jobs_per_second * (end_s + extra_factor * overload_s);
  if (job_count > kMaxJobCount) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("the run has {:.0f} jobs, but the limit is {:.0f}; lower the rate "
                                 "or the duration",
                                 job_count, kMaxJobCount));
  }
  std::vector<double> shares;
  for (const double share : GetCircuitShares(scenario.mix())) {
    if (share > 0) shares.push_back(share);
  }
  // The complement keeps this stream apart from those of the ranking and the circuits.
  std::mt19937_64 random(~seed);
  std::discrete_distribution<uint32_t> draw_circuit(shares.begin(), shares.end());
  std::discrete_distribution<size_t> draw_rank(rates.begin(), rates.end());
  std::exponential_distribution draw_job_gap(1 / scenario.mean_burst_gap_s());
  std::bernoulli_distribution draw_burst_end(1 / scenario.mean_burst_job_count());

  KL_ASSIGN_OR_RETURN(std::vector<Event> events,
                      ConvertScenarioEvents(scenario, shares.size(), seed));
  for (uint32_t i = 0; i < scenario.initial_job_count() * scenario.tenant_count(); ++i) {
    events.push_back(
        {.tenant_index = i % scenario.tenant_count(), .circuit_index = draw_circuit(random)});
  }
  // Adds bursts at `factor` times the rates of the first `rank_count` ranks.
  const auto add_bursts = [&](double begin_s, double stop_s, double factor, size_t rank_count) {
    std::exponential_distribution draw_burst_gap(factor * jobs_per_second /
                                                 scenario.mean_burst_job_count());
    TenantRanking ranking(scenario, seed);
    for (double burst_s = begin_s + draw_burst_gap(random); burst_s < stop_s;
         burst_s += draw_burst_gap(random)) {
      const size_t rank = draw_rank(random);
      if (rank >= rank_count) continue;
      const uint32_t tenant = ranking.GetTenant(rank, burst_s);
      for (double job_s = burst_s; job_s < stop_s; job_s += draw_job_gap(random)) {
        events.push_back(
            {.time_s = job_s, .tenant_index = tenant, .circuit_index = draw_circuit(random)});
        if (draw_burst_end(random)) break;
      }
    }
  };
  add_bursts(0, end_s, 1, rates.size());
  if (extra_factor > 0) {
    add_bursts(scenario.warmup_s(), scenario.warmup_s() + overload_s, extra_factor,
               rates.size() - 1);
  }
  AddBulkJobs(scenario, events);
  SortEvents(events);
  std::vector<uint32_t> job_counts(scenario.tenant_count() * shares.size());
  for (Event& event : events) {
    if (event.kind != EventKind::kJob || event.is_bulk) continue;
    event.sequence_number = job_counts[event.tenant_index * shares.size() + event.circuit_index]++;
  }
  return events;
}

}  // namespace keylease::bench
