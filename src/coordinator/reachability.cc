#include "coordinator/reachability.h"

#include <algorithm>

#include "runtime/combinators.h"
#include "store/client/disk_identity.h"

namespace keylease::coordinator {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kProbeInterval = milliseconds(500);
constexpr Duration kProbeTimeout = milliseconds(2500);
// Exceeds the interval at which a detached peer tries each coordinator.
constexpr Duration kConnectionLifetime = milliseconds(2500);
// Exceeds the time in which a peer that has just started finds the leader, and in which the leader
// notices that a store group has recovered.
constexpr Duration kMinAdvantageDuration = milliseconds(1200);
// A peer that finds the leader connects to a standby only once. One that does not keeps connecting.
constexpr Duration kMinSeriesDuration = milliseconds(300);
constexpr Duration kInitialHoldDown = seconds(4);
constexpr Duration kMaxHoldDown = seconds(60);
// After this time as a standby, a LinkMeasurement has a sample without load.
constexpr Duration kIdleMeasurementDelay = seconds(5);
constexpr Duration kSaturationRateLifetime = std::chrono::minutes(10);
// Exceeds 3 * kMaxHoldDown, so that the leader takes the lead back without a hold-down.
constexpr Duration kOwnReachabilityLifetime = std::chrono::minutes(10);

bool HasFewerPeers(const v1::Reachability& own, const v1::Reachability& leader) {
  // In each of these cases, the present leader may take the lead back by HasMorePeers.
  return (own.gateway_count() == 0 && leader.gateway_count() > 0) ||
         leader.worker_count() > own.worker_count() ||
         std::ranges::any_of(own.detached_coordinators(), [&](const std::string& name) {
           return std::ranges::count(leader.detached_coordinators(), name) == 0;
         });
}

bool HasFewerStores(const StoreProbe& stores, const v1::Reachability& leader) {
  return std::ranges::any_of(stores.ListUnreachableGroups(), [&](uint32_t group) {
    return std::ranges::count(leader.unreachable_store_groups(), group) == 0;
  });
}

bool HasSlowerLink(Duration network_delay, const v1::Reachability& leader) {
  return network_delay >=
         std::max<Duration>(kMinSlowLinkDelay,
                            kMinLinkAdvantage * milliseconds(leader.link_delay_ms()));
}

// On a congested link, a standby may fail to start a term, which stops the jobs that `leader` runs.
bool ShouldIgnoreWorkers(Duration network_delay, const v1::Reachability& leader) {
  return leader.worker_count() > leader.unusable_worker_count() &&
         network_delay >= kMinCongestedLinkDelay && HasSlowerLink(network_delay, leader);
}

}  // namespace

StoreProbe::StoreProbe(Runtime& runtime, std::unique_ptr<store::ObjectStore> stores)
    : runtime_(runtime), stores_(std::move(stores)) {
  // Probes overlap, so that one that hangs does not hide a recovery.
  tasks_.Spawn(RunPeriodically(runtime, kProbeInterval, [this] {
    for (const auto& [index, group] : groups_) tasks_.Spawn(ProbeGroup(index));
  }));
}

void StoreProbe::AddGroups(const std::vector<v1::StoreGroup>& groups) {
  stores_->SetGroups(groups);
  for (const v1::StoreGroup& group : groups) groups_.try_emplace(group.index(), runtime_.GetTime());
}

bool StoreProbe::IsReachable(uint32_t group) const {
  return groups_.contains(group) && groups_.at(group).has_responded &&
         runtime_.GetTime() - groups_.at(group).response_time < 2 * kProbeInterval;
}

bool StoreProbe::IsUnreachable(uint32_t group) const {
  return groups_.contains(group) &&
         runtime_.GetTime() - groups_.at(group).response_time > kProbeTimeout;
}

std::vector<uint32_t> StoreProbe::ListUnreachableGroups() const {
  std::vector<uint32_t> indexes;
  for (const auto& [index, group] : groups_) {
    if (IsUnreachable(index)) indexes.push_back(index);
  }
  return indexes;
}

Task<void> StoreProbe::ProbeGroup(uint32_t index) {
  const auto response =
      co_await WithTimeout(runtime_, kProbeTimeout, stores_->Stat(index, store::kProbeName));
  if (!IsRetryable(response.status())) groups_.at(index) = {runtime_.GetTime(), true};
}

void HandoverPolicy::RecordConnection(const Identity& peer, TimePoint now) {
  ConnectionSeries& series =
      connections_.try_emplace({peer.role, peer.name}, now, now).first->second;
  if (now - series.last_time > kConnectionLifetime) series.first_time = now;
  series.last_time = now;
}

void HandoverPolicy::RecordContact(const Identity& peer, TimePoint now) {
  if (peer.role != Role::kGateway && peer.role != Role::kWorker) return;
  const auto [key, is_new] = contacted_peers_.emplace(peer.role, peer.name);
  if (!is_new || !giving_way_reachability_) return;
  TimePoint& hold_down_end = contact_hold_down_ends_.try_emplace(*key, now).first->second;
  if (now < hold_down_end) return;
  hold_down_end = now + kOwnReachabilityLifetime;
  giving_way_reachability_.reset();
}

void HandoverPolicy::RecordOwnReachability(const v1::Reachability& reachability, TimePoint now) {
  // A later lack of a large worker then does not show that the candidates were too small.
  if (own_reachability_ && !own_reachability_->lacks_large_worker() && has_current_reachability_ &&
      reachability.worker_count() < own_reachability_->worker_count()) {
    candidate_workers_.clear();
  }
  if (reachability.gateway_count() > reachability.unusable_gateway_count()) {
    candidate_gateways_.clear();
  }
  has_current_reachability_ = true;
  own_reachability_ = reachability;
  if (slow_leader_reachability_ && !HasFewerPeers(reachability, *slow_leader_reachability_)) {
    slow_leader_reachability_.reset();
  }
  if (reachability.faster_standbys().empty()) return;
  peer_saturation_rate_ = reachability.peak_sent_bytes_per_second();
  peer_saturation_time_ = now;
}

void HandoverPolicy::RecordTermEnd(const std::set<std::string>& lost_worker_names) {
  // The attempt has succeeded. With fewer workers, the predecessor takes over for its link only
  // once.
  if (has_current_reachability_ && !own_reachability_->lacks_large_worker() &&
      own_reachability_->worker_count() > predecessor_worker_count_) {
    candidate_workers_.clear();
  }
  // The lack of a large worker does not show that a lost one was too small.
  std::erase_if(candidate_workers_,
                [&](const auto& name) { return lost_worker_names.contains(name); });
}

void HandoverPolicy::RecordGivingWay(const std::optional<LinkMeasurement>& link, TimePoint now) {
  saturation_rate_.reset();
  if (link && link->network_delay >= kMinSlowLinkDelay)
    saturation_rate_ = link->sent_bytes_per_second;
  // A term that began with the leader's late commit can confirm an earlier failed attempt.
  const bool repeats_failure =
      giving_way_reachability_ && !HasFewerPeers(*giving_way_reachability_, *own_reachability_);
  giving_way_reachability_ = (slow_leader_reachability_ || repeats_failure) && !saturation_rate_
                                 ? own_reachability_
                                 : std::nullopt;
  // Peers that reached this node only before a cut must count as absent, so that its repair shows.
  if (giving_way_reachability_) {
    std::erase_if(contacted_peers_, [this](const auto& peer) {
      return (peer.first == Role::kGateway ? giving_way_reachability_->gateway_count()
                                           : giving_way_reachability_->worker_count()) == 0;
    });
  }
  // The term has not ended the lack of a large worker, or has ended because of a slow link.
  if (saturation_rate_ || (own_reachability_ && (own_reachability_->lacks_large_worker() ||
                                                 !own_reachability_->faster_standbys().empty()))) {
    for (const std::string& name : candidate_workers_) {
      candidate_hold_down_ends_[name] = now + kOwnReachabilityLifetime;
    }
  }
  candidate_workers_.clear();
  if (own_reachability_ && own_reachability_->unusable_gateway_count() > 0) {
    for (const std::string& name : candidate_gateways_) {
      candidate_hold_down_ends_[name] = now + kOwnReachabilityLifetime;
    }
  }
  candidate_gateways_.clear();
  has_current_reachability_ = false;
  const bool is_repeated = last_giving_way_time_ && now - *last_giving_way_time_ < 3 * kMaxHoldDown;
  hold_down_ =
      is_repeated ? std::clamp(2 * hold_down_, kInitialHoldDown, kMaxHoldDown) : Duration();
  last_giving_way_time_ = now;
}

std::map<Role, size_t> HandoverPolicy::CountPeers(const v1::Reachability& leader,
                                                  TimePoint start_time,
                                                  Duration min_series_duration) const {
  std::map<Role, size_t> peer_counts;
  for (const auto& [peer, series] : connections_) {
    const auto& [role, name] = peer;
    if (series.last_time < start_time || series.last_time - series.first_time < min_series_duration)
      continue;
    if (role != Role::kCoordinator ||
        std::ranges::count(leader.detached_coordinators(), name) > 0) {
      ++peer_counts[role];
    }
  }
  return peer_counts;
}

bool HandoverPolicy::HasDetachedWorker(TimePoint now) const {
  return CountPeers({}, now - kConnectionLifetime, kMinSeriesDuration).contains(Role::kWorker);
}

bool HandoverPolicy::HasMorePeers(const v1::Reachability& leader, const OwnLinks& links,
                                  TimePoint start_time, Duration min_series_duration) const {
  std::map<Role, size_t> peer_counts = CountPeers(leader, start_time, min_series_duration);
  if (ShouldIgnoreWorkers(links.network_delay, leader)) peer_counts.erase(Role::kWorker);
  // Clients avoid a detached gateway, so one is enough. Capacity follows the number of workers.
  return (leader.gateway_count() == 0 && peer_counts[Role::kGateway] > 0) ||
         peer_counts[Role::kWorker] > leader.worker_count() || peer_counts[Role::kCoordinator] > 0;
}

bool HandoverPolicy::MayHaveMoreUsablePeers(const v1::Reachability& leader, const OwnLinks& links,
                                            TimePoint start_time) const {
  if (HasFewerStores(links.stores, leader)) return false;
  const bool has_reached_no_worker = giving_way_reachability_ &&
                                     giving_way_reachability_->worker_count() == 0 &&
                                     leader.worker_count() > 0;
  if (leader.unusable_gateway_count() == leader.gateway_count() && !has_reached_no_worker &&
      !ListCandidates(Role::kGateway, start_time).empty()) {
    return true;
  }
  if (ShouldIgnoreWorkers(links.network_delay, leader)) return false;
  const size_t worker_count = CountPeers(leader, start_time, kMinSeriesDuration)[Role::kWorker];
  const size_t usable_count = leader.worker_count() - leader.unusable_worker_count();
  // A leader that runs some jobs is not interrupted again after a failed attempt.
  if (usable_count > 0 && HasReachedFewerPeers(leader)) return false;
  if (worker_count > usable_count) return true;
  // On a slower link, this node may fail to start a term, or lose it by HasFasterStoreLink.
  return leader.lacks_large_worker() && !HasSlowerLink(links.network_delay, leader) &&
         !ListCandidates(Role::kWorker, start_time).empty();
}

std::vector<std::string> HandoverPolicy::ListCandidates(Role candidate_role,
                                                        TimePoint start_time) const {
  std::vector<std::string> names;
  for (const auto& [peer, series] : connections_) {
    const auto& [role, name] = peer;
    if (role == candidate_role && series.last_time >= start_time &&
        series.last_time - series.first_time >= kMinSeriesDuration &&
        !candidate_hold_down_ends_.contains(name)) {
      names.push_back(name);
    }
  }
  return names;
}

bool HandoverPolicy::HasReachedFewerPeers(const v1::Reachability& leader) const {
  return giving_way_reachability_ && HasFewerPeers(*giving_way_reachability_, leader);
}

bool HandoverPolicy::HasFasterLink(const v1::Reachability& leader, const OwnLinks& links) const {
  if (!links.link || HasReachedFewerPeers(leader) || HasFewerStores(links.stores, leader)) {
    return false;
  }
  return HasFasterStoreLink(leader, *links.link) ||
         HasFasterPeerLink(leader, *links.link, links.node_name);
}

bool HandoverPolicy::HasFasterStoreLink(const v1::Reachability& leader,
                                        const LinkMeasurement& link) const {
  const Duration leader_delay = milliseconds(leader.link_delay_ms());
  if (leader_delay < kMinSlowLinkDelay ||
      kMinLinkAdvantage * link.max_round_trip_time > leader_delay) {
    return false;
  }
  // Traffic that saturates the leader's link would saturate an equal one too.
  const double own_rate = saturation_rate_ ? static_cast<double>(*saturation_rate_)
                                           : kEchoBytes / ToSeconds(link.min_round_trip_time);
  return own_rate >= kMinLinkAdvantage * static_cast<double>(leader.sent_bytes_per_second());
}

bool HandoverPolicy::HasFasterPeerLink(const v1::Reachability& leader,
                                       const LinkMeasurement& store_link,
                                       std::string_view node_name) const {
  const auto own = std::ranges::find(leader.faster_standbys(), node_name,
                                     &v1::Reachability::FasterStandby::name);
  if (own == leader.faster_standbys().end()) return false;
  // The leader could otherwise take the lead back by HasFasterStoreLink.
  if (store_link.network_delay >=
      std::max<Duration>(kMinSlowLinkDelay, 2 * milliseconds(leader.link_delay_ms()))) {
    return false;
  }
  const uint64_t echo_rate =
      kEchoBytes * std::micro::den / std::max<uint64_t>(own->round_trip_time_us(), 1);
  return std::min({echo_rate, saturation_rate_.value_or(UINT64_MAX),
                   peer_saturation_rate_.value_or(UINT64_MAX)}) >=
         kMinLinkAdvantage * leader.peak_sent_bytes_per_second();
}

bool HandoverPolicy::HasAdvantage(const v1::Reachability& leader, const OwnLinks& links,
                                  TimePoint start_time) const {
  return HasMorePeers(leader, links, start_time, {}) || HasFasterLink(leader, links) ||
         MayHaveMoreUsablePeers(leader, links, start_time) ||
         (leader.lacks_scheduler() && links.scheduler_link_age) ||
         std::ranges::any_of(leader.unreachable_store_groups(),
                             [&](uint32_t group) { return links.stores.IsReachable(group); });
}

bool HandoverPolicy::ShouldRequestHandover(const v1::LeaderRecord& leader, const OwnLinks& links,
                                           TimePoint now) {
  // Echo requests that are slow without any load will also show when the link has been repaired.
  const bool is_slow_while_idle = saturation_rate_ && links.link &&
                                  links.link->network_delay >= kMinSlowLinkDelay &&
                                  now - *last_giving_way_time_ > kIdleMeasurementDelay;
  if (is_slow_while_idle ||
      (saturation_rate_ && now - *last_giving_way_time_ > kSaturationRateLifetime)) {
    saturation_rate_.reset();
  }
  if (peer_saturation_rate_ &&
      (now - peer_saturation_time_ > kSaturationRateLifetime ||
       std::ranges::count(leader.reachability().slower_standbys(), links.node_name) > 0)) {
    peer_saturation_rate_.reset();
  }
  if (giving_way_reachability_ && now - *last_giving_way_time_ > kOwnReachabilityLifetime) {
    giving_way_reachability_.reset();
  }
  std::erase_if(candidate_hold_down_ends_,
                [now](const auto& entry) { return entry.second <= now; });
  if (observed_epoch_ != leader.epoch() && leader.node_name() != links.node_name) {
    slow_leader_reachability_.reset();
  }
  if (std::exchange(observed_epoch_, leader.epoch()) != leader.epoch() ||
      !leader.has_reachability() ||
      !HasAdvantage(leader.reachability(), links, now - kConnectionLifetime)) {
    advantage_start_time_.reset();
    return false;
  }
  if (!advantage_start_time_) advantage_start_time_ = now;
  if (last_giving_way_time_ && now - *last_giving_way_time_ < hold_down_) return false;
  // The peers that connected earlier may have stopped, which would also explain the leader's count.
  if (now - *advantage_start_time_ >= kMinAdvantageDuration) {
    if (HasFasterLink(leader.reachability(), links) ||
        (MayHaveMoreUsablePeers(leader.reachability(), links, *advantage_start_time_) &&
         !HasMorePeers(leader.reachability(), links, *advantage_start_time_, {}))) {
      slow_leader_reachability_ = leader.reachability();
      contacted_peers_.clear();
      candidate_workers_ = ListCandidates(Role::kWorker, *advantage_start_time_);
      predecessor_worker_count_ = leader.reachability().worker_count();
      candidate_gateways_ = ListCandidates(Role::kGateway, *advantage_start_time_);
    }
    return HasAdvantage(leader.reachability(), links, *advantage_start_time_);
  }
  // Neither of these can be explained by a node that has just started, or by a new scheduler.
  return HasMorePeers(leader.reachability(), links, *advantage_start_time_, kMinSeriesDuration) ||
         (leader.reachability().lacks_scheduler() &&
          links.scheduler_link_age > kConnectionLifetime);
}

}  // namespace keylease::coordinator
