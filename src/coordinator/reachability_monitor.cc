#include "coordinator/reachability_monitor.h"

#include <algorithm>

#include "coordinator/leader_choice.h"
#include "net/node.h"
#include "runtime/combinators.h"

namespace keylease::coordinator {
namespace {

using std::chrono::seconds;

constexpr Duration kRateInterval = seconds(4);
// These cover the samples of every link.
constexpr size_t kRateCount = 4;
// After this time as a standby, every link has a sample without load.
constexpr Duration kIdleMeasurementDelay = seconds(15);
constexpr Duration kSaturationRateLifetime = std::chrono::minutes(10);

}  // namespace

ReachabilityMonitor::ReachabilityMonitor(Runtime& runtime, const v1::NodeConfig& config,
                                         std::unique_ptr<store::ObjectStore> stores,
                                         std::function<uint64_t()> get_sent_bytes)
    : runtime_(runtime),
      get_sent_bytes_(std::move(get_sent_bytes)),
      store_probe_(runtime, std::move(stores)),
      link_probe_(runtime, config) {
  store_probe_.AddGroups(GetStoreGroups(config));
  if (!get_sent_bytes_) return;
  SampleSentRate();
  task_.Spawn(RunPeriodically(runtime, kRateInterval, [this] { SampleSentRate(); }));
}

void ReachabilityMonitor::SampleSentRate() {
  if (sent_totals_.size() > kRateCount) sent_totals_.pop_front();
  sent_totals_.emplace_back(runtime_.GetTime(), get_sent_bytes_());
  peak_sent_rate_ = 0;
  for (size_t index = 1; index < sent_totals_.size(); ++index) {
    const auto& [start_time, start_bytes] = sent_totals_[index - 1];
    const auto& [end_time, end_bytes] = sent_totals_[index];
    const double rate = static_cast<double>(end_bytes - start_bytes) /
                        ToSeconds(std::max(end_time - start_time, kRateInterval));
    peak_sent_rate_ = std::max(peak_sent_rate_, static_cast<uint64_t>(rate));
  }
}

v1::Reachability ReachabilityMonitor::Measure(const v1::Reachability& scope, bool is_leader) {
  v1::Reachability reachability;
  *reachability.mutable_store_groups() = scope.store_groups();
  *reachability.mutable_draining_workers() = scope.draining_workers();
  for (const uint32_t group : scope.store_groups()) {
    // While the probe is undecided, as for an unknown group, the result is that of `scope`.
    if (std::ranges::count(scope.unreachable_store_groups(), group) > 0
            ? !store_probe_.IsReachable(group)
            : store_probe_.IsUnreachable(group)) {
      reachability.add_unreachable_store_groups(group);
    }
  }
  peers_.FillReachability(reachability);
  *reachability.mutable_store_link() = link_probe_.GetMeasurement();
  reachability.set_peak_sent_bytes_per_second(peak_sent_rate_);
  UpdateSaturationRate(reachability, is_leader);
  if (saturation_rate_) reachability.set_saturation_bytes_per_second(*saturation_rate_);
  return reachability;
}

void ReachabilityMonitor::UpdateSaturationRate(const v1::Reachability& reachability,
                                               bool is_leader) {
  const bool is_slow =
      std::chrono::microseconds(std::max(
          {reachability.store_link().min_delay_us(), reachability.gateway_link().min_delay_us(),
           reachability.worker_link().min_delay_us()})) >= kMinSlowLinkDelay;
  const TimePoint now = runtime_.GetTime();
  if (is_leader && is_slow) {
    saturation_rate_ = peak_sent_rate_;
    saturation_time_ = now;
  }
  // A link that is slow without load was not saturated, and the echo requests will show its repair.
  if (now - saturation_time_ > (is_slow ? kIdleMeasurementDelay : kSaturationRateLifetime)) {
    saturation_rate_.reset();
  }
}

}  // namespace keylease::coordinator
