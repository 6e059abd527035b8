#include "coordinator/link_comparison.h"

#include <algorithm>

#include "coordinator/link_probe.h"
#include "net/node.h"

namespace keylease::coordinator {
namespace {

using std::chrono::microseconds;

constexpr size_t kPeersPerRole = 3;
constexpr size_t kSampleCount = 3;
// Requests and reports wait behind the jobs on a slow link.
constexpr Duration kLatestSampleLifetime = std::chrono::seconds(30);
// Less than kMinLinkAdvantage, so that a ratio near one threshold never reaches the other.
constexpr int kMinLinkDisadvantage = 2;

}  // namespace

LinkComparison::LinkComparison(Runtime& runtime, const v1::NodeConfig& config,
                               std::function<uint64_t()> get_sent_bytes)
    : runtime_(runtime), own_name_(config.node().name()) {
  for (const Endpoint& coordinator : GetCoordinatorEndpoints(config, config.node().cell())) {
    if (coordinator.node_name != own_name_) standby_names_.push_back(coordinator.node_name);
  }
  if (get_sent_bytes) task_.Spawn(MeasureSentRates(std::move(get_sent_bytes)));
}

Task<void> LinkComparison::MeasureSentRates(std::function<uint64_t()> get_sent_bytes) {
  while (true) {
    const TimePoint start_time = runtime_.GetTime();
    const uint64_t start_bytes = get_sent_bytes();
    co_await runtime_.Sleep(kSampleInterval);
    sent_rates_.push_back(
        static_cast<uint64_t>(static_cast<double>(get_sent_bytes() - start_bytes) /
                              ToSeconds(runtime_.GetTime() - start_time)));
    if (sent_rates_.size() > kSampleCount + 1) sent_rates_.pop_front();
  }
}

void LinkComparison::BeginInterval(bool is_congested) {
  const size_t next_index = admitted_request_index_ ? *admitted_request_index_ + 1 : 0;
  admitted_request_index_.reset();
  if (is_congested) admitted_request_index_ = next_index < request_count_ ? next_index : 0;
  request_count_ = 0;
}

bool LinkComparison::AdmitRequest() {
  const size_t index = request_count_++;
  return admitted_request_index_.value_or(index) == index;
}

void LinkComparison::SelectPeers(Role role, const std::set<std::string>& names) {
  // Nodes with consecutive names often share a rack, so the order is that of a hash.
  std::set<std::pair<size_t, std::string_view>> ordered_names;
  for (const std::string& name : names) ordered_names.emplace(std::hash<std::string>()(name), name);
  RoleSamples previous = std::exchange(samples_[role], {});
  for (const auto& [hash, name] : ordered_names) {
    if (samples_[role].size() == kPeersPerRole) break;
    samples_[role].emplace(name, std::move(previous[std::string(name)]));
  }
}

void LinkComparison::RecordReport(const Identity& peer, const v1::LinkReport& report,
                                  bool is_overloaded) {
  const auto find_link = [&](const std::string& name) {
    return std::ranges::find(report.links(), name, &v1::LinkReport::Link::coordinator);
  };
  if (!samples_[peer.role].contains(peer.name)) return;
  const auto own_link = find_link(own_name_);
  if (own_link == report.links().end()) return;
  const microseconds own_delay(is_overloaded ? 0 : own_link->network_delay_us());
  std::deque<Sample>& samples = samples_[peer.role][peer.name];
  if (samples.size() == kSampleCount) samples.pop_front();
  samples.push_back({.time = runtime_.GetTime()});
  for (const std::string& name : standby_names_) {
    StandbySample& standby = samples.back().standbys.emplace_back();
    const auto link = find_link(name);
    if (link == report.links().end()) continue;
    standby.round_trip_time = microseconds(link->round_trip_time_us());
    if (own_delay >= std::max(kMinSlowLinkDelay, kMinLinkAdvantage * standby.round_trip_time)) {
      standby.verdict = Verdict::kFaster;
    } else if (standby.round_trip_time < kMinSlowLinkDelay ||
               link->round_trip_time_us() < kMinLinkDisadvantage * own_link->round_trip_time_us()) {
      standby.verdict = Verdict::kSimilar;
    }
  }
}

LinkComparison::RoleSummary LinkComparison::SummarizeRole(const RoleSamples& peers,
                                                          size_t standby_index) const {
  RoleSummary summary;
  size_t faster_count = 0;
  size_t slower_count = 0;
  size_t never_slower_count = 0;
  for (const auto& [name, samples] : peers) {
    if (samples.size() < kSampleCount ||
        runtime_.GetTime() - samples.back().time > kLatestSampleLifetime) {
      continue;
    }
    std::map<Verdict, size_t> verdict_counts;
    Duration min_round_trip_time = Duration::max();
    for (const Sample& sample : samples) {
      const StandbySample& standby = sample.standbys[standby_index];
      ++verdict_counts[standby.verdict];
      min_round_trip_time = std::min(min_round_trip_time, standby.round_trip_time);
    }
    if (verdict_counts[Verdict::kSlower] == kSampleCount) ++slower_count;
    if (verdict_counts[Verdict::kSlower] == 0) ++never_slower_count;
    if (verdict_counts[Verdict::kFaster] == kSampleCount) {
      ++faster_count;
      summary.round_trip_time = std::max(summary.round_trip_time, min_round_trip_time);
    }
  }
  summary.is_faster = 2 * faster_count > peers.size();
  summary.is_slower = 2 * slower_count > peers.size();
  summary.is_never_slower = 2 * never_slower_count > peers.size();
  return summary;
}

void LinkComparison::FillReachability(v1::Reachability& reachability) const {
  for (size_t index = 0; index < standby_names_.size(); ++index) {
    RoleSummary total{.is_never_slower = true};
    for (const auto& [role, peers] : samples_) {
      if (peers.empty()) continue;
      const RoleSummary summary = SummarizeRole(peers, index);
      total.is_slower |= summary.is_slower;
      total.is_never_slower &= summary.is_never_slower;
      if (!summary.is_faster) continue;
      total.is_faster = true;
      total.round_trip_time = std::max(total.round_trip_time, summary.round_trip_time);
    }
    if (total.is_slower) reachability.add_slower_standbys(standby_names_[index]);
    if (!total.is_faster || !total.is_never_slower) continue;
    v1::Reachability::FasterStandby& standby = *reachability.add_faster_standbys();
    standby.set_name(standby_names_[index]);
    standby.set_round_trip_time_us(total.round_trip_time / microseconds(1));
  }
  if (reachability.faster_standbys_size() > 0 && !sent_rates_.empty()) {
    reachability.set_peak_sent_bytes_per_second(std::ranges::max(sent_rates_));
  }
}

}  // namespace keylease::coordinator
