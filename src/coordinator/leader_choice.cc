#include "coordinator/leader_choice.h"

#include <algorithm>
#include <array>

#include "net/frames/heartbeat_sender.h"

namespace keylease::coordinator {
namespace {

using std::chrono::microseconds;
using Link = v1::Reachability::Link;

// A handover interrupts the running jobs, so smaller differences than these do not count.
constexpr double kWorkerCountRatio = 2;
constexpr double kWorkerSizeRatio = 1.1;
constexpr int kFasterLinkRatio = 4;
// Less than kFasterLinkRatio, so that a ratio near one threshold never reaches the other.
constexpr int kSlowerLinkRatio = 2;

// A stopped peer has then left the standby's count too, and the leader has published a new one.
constexpr Duration kMinAdvantageDuration = kHeartbeatLifetime + std::chrono::milliseconds(200);
constexpr Duration kInitialBackoff = std::chrono::seconds(4);
constexpr Duration kMaxUrgentBackoff = std::chrono::minutes(1);
constexpr Duration kMaxBackoff = std::chrono::minutes(10);
// A request that comes this much later than the backoff permits starts a new series.
constexpr Duration kBackoffResetDelay = std::chrono::minutes(2);

enum class Verdict { kWorse, kSimilar, kBetter };

Verdict CompareAmounts(double standby, double leader, double ratio = 1) {
  if (standby > ratio * leader) return Verdict::kBetter;
  return leader > ratio * standby ? Verdict::kWorse : Verdict::kSimilar;
}

Verdict CompareFlags(bool standby, bool leader) {
  return CompareAmounts(standby ? 1 : 0, leader ? 1 : 0);
}

// If a store group is down, no worker is usable, but the others still serve.
double CountServingWorkers(const v1::Reachability& node) {
  return node.workers().usable_count() > 0 ? node.workers().usable_count() : node.workers().count();
}

// On a congested link, a standby may fail to start a term.
bool IsCongested(const v1::Reachability& standby, const v1::Reachability& leader) {
  if (standby.store_link().sample_count() == 0) return leader.store_link().sample_count() > 0;
  return microseconds(standby.store_link().min_delay_us()) >=
         std::max<Duration>(kMinCongestedLinkDelay,
                            microseconds(kFasterLinkRatio * leader.store_link().min_delay_us()));
}

// Traffic that saturates the leader's link would saturate an equal one too.
bool CanCarryTraffic(const Link& link, const v1::Reachability& standby,
                     const v1::Reachability& leader) {
  uint64_t rate =
      net::kEchoBytes * std::micro::den / std::max<uint64_t>(link.min_round_trip_us(), 1);
  if (standby.has_saturation_bytes_per_second()) {
    rate = std::min(rate, standby.saturation_bytes_per_second());
  }
  return rate >= kFasterLinkRatio * leader.peak_sent_bytes_per_second();
}

// The leader's best samples meet the standby's worst ones. A standby must be faster toward one role
// and slower toward none.
Verdict CompareLinks(const v1::Reachability& standby, const v1::Reachability& leader) {
  using Accessor = const Link& (v1::Reachability::*)() const;
  Verdict verdict = Verdict::kSimilar;
  for (const Accessor get_link : {&v1::Reachability::store_link, &v1::Reachability::gateway_link,
                                  &v1::Reachability::worker_link}) {
    const Link& own = (standby.*get_link)();
    const Link& other = (leader.*get_link)();
    if (other.sample_count() == 0) continue;
    const Duration own_time = microseconds(own.max_round_trip_us());
    if (own.sample_count() == 0 ||
        own_time >=
            std::max<Duration>(kMinSlowLinkDelay,
                               kSlowerLinkRatio * microseconds(other.min_round_trip_us()))) {
      return Verdict::kWorse;
    }
    if (microseconds(other.min_delay_us()) >=
            std::max(kMinSlowLinkDelay, kFasterLinkRatio * own_time) &&
        CanCarryTraffic(own, standby, leader)) {
      verdict = Verdict::kBetter;
    }
  }
  return verdict;
}

}  // namespace

std::optional<Advantage> FindAdvantage(const v1::Reachability& standby,
                                       const v1::Reachability& leader) {
  const auto urgent = [](std::string_view name) { return Advantage{name, true}; };
  const auto criteria = std::to_array<std::pair<Advantage, Verdict>>({
      // Clients avoid a detached gateway, so one is enough.
      {urgent("gateway"),
       CompareFlags(standby.gateways().count() > 0, leader.gateways().count() > 0)},
      {urgent("scheduler"), CompareFlags(!standby.lacks_scheduler(), !leader.lacks_scheduler())},
      {urgent("worker"), CompareFlags(standby.workers().count() > 0, leader.workers().count() > 0)},
      {urgent("store_groups"), CompareAmounts(leader.unreachable_store_groups_size(),
                                              standby.unreachable_store_groups_size())},
      {urgent("usable_gateway"),
       CompareFlags(standby.gateways().usable_count() > 0, leader.gateways().usable_count() > 0)},
      {urgent("usable_worker"),
       CompareFlags(standby.workers().usable_count() > 0, leader.workers().usable_count() > 0)},
      {urgent("shards"), CompareAmounts(standby.shard_count(), leader.shard_count())},
      {{"generation_log"},
       CompareFlags(!standby.lacks_generation_log(), !leader.lacks_generation_log())},
      {{"largest_worker"},
       CompareAmounts(static_cast<double>(standby.largest_worker_bytes()),
                      static_cast<double>(leader.largest_worker_bytes()), kWorkerSizeRatio)},
      {{"congestion"}, IsCongested(standby, leader) ? Verdict::kWorse : Verdict::kSimilar},
      {{"worker_count"},
       CompareAmounts(CountServingWorkers(standby), CountServingWorkers(leader),
                      kWorkerCountRatio)},
      {{"links"}, CompareLinks(standby, leader)},
  });
  for (const auto& [advantage, verdict] : criteria) {
    if (verdict == Verdict::kBetter) return advantage;
    if (verdict == Verdict::kWorse) break;
  }
  return std::nullopt;
}

bool HandoverTimer::ShouldRequestHandover(uint64_t leader_epoch,
                                          const std::optional<Advantage>& advantage,
                                          TimePoint now) {
  if (std::exchange(observed_epoch_, leader_epoch) != leader_epoch || !advantage) {
    advantage_start_time_.reset();
    return false;
  }
  if (!advantage_start_time_) advantage_start_time_ = now;
  if (now - *advantage_start_time_ < kMinAdvantageDuration) return false;
  if (requested_epoch_ == leader_epoch) return true;
  const Duration backoff = advantage->is_urgent ? std::min(backoff_, kMaxUrgentBackoff) : backoff_;
  if (request_time_ && now - *request_time_ < backoff) return false;
  const bool is_repeated = request_time_ && now - *request_time_ < backoff + kBackoffResetDelay;
  backoff_ = is_repeated ? std::min(2 * backoff, kMaxBackoff) : kInitialBackoff;
  request_time_ = now;
  requested_epoch_ = leader_epoch;
  return true;
}

}  // namespace keylease::coordinator
