// Compares a leader's links to gateways and workers with those of its standbys.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/peer_set.h"
#include "keylease/v1/coordinator.pb.h"
#include "keylease/v1/metadata.pb.h"
#include "keylease/v1/node.pb.h"

namespace keylease::coordinator {

// A few peers of each role measure their links to all coordinators of the shard, so a peer that is
// itself slow favors none. Every leader selects the same peers, so two coordinators cannot both
// find a majority for the other. Not thread-safe.
class LinkComparison {
 public:
  static constexpr std::chrono::seconds kSampleInterval{4};

  // `get_sent_bytes` may be null.
  LinkComparison(Runtime& runtime, const v1::NodeConfig& config,
                 std::function<uint64_t()> get_sent_bytes);

  // Call it before the requests of each kSampleInterval. If `is_congested`, only one of them is
  // sent, each in turn.
  void BeginInterval(bool is_congested);
  // Call it for each role once in each kSampleInterval.
  template <typename Incoming, typename Outgoing>
  void RequestReports(Role role, PeerSet<Incoming, Outgoing>& peers) {
    if (standby_names_.empty()) return;
    std::set<std::string> names;
    for (const auto& peer : peers.GetPeers()) names.insert(peer.GetName());
    SelectPeers(role, names);
    for (auto& peer : peers.GetPeers()) {
      if (samples_.at(role).contains(peer.GetName()) && AdmitRequest()) {
        peer.stream.GetOutbox().set_requests_link_report(true);
      }
    }
  }
  // Requests a report of one more peer, each in turn. Its echo requests show a standby that a cut
  // link has been repaired.
  template <typename Incoming, typename Outgoing>
  void RequestExtraReport(PeerSet<Incoming, Outgoing>& peers) {
    auto& candidates = peers.GetPeers();
    if (standby_names_.empty() || candidates.empty() || !AdmitRequest()) return;
    std::next(candidates.begin(), extra_report_count_++ % candidates.size())
        ->stream.GetOutbox()
        .set_requests_link_report(true);
  }
  // `is_overloaded` describes this node's loop, which would explain its delay.
  void RecordReport(const Identity& peer, const v1::LinkReport& report, bool is_overloaded);
  // Sets `faster_standbys`, `slower_standbys` and `peak_sent_bytes_per_second`.
  void FillReachability(v1::Reachability& reachability) const;

 private:
  enum class Verdict { kSlower, kSimilar, kFaster };
  struct StandbySample {
    Verdict verdict = Verdict::kSlower;
    Duration round_trip_time = Duration::max();
  };
  struct Sample {
    TimePoint time;
    // In the order of `standby_names_`.
    std::vector<StandbySample> standbys;
  };
  // Each flag holds if it does in all samples of most selected peers of a role.
  struct RoleSummary {
    bool is_faster = false;
    bool is_slower = false;
    bool is_never_slower = false;
    // The longest among the peers that have found the standby faster, of each one's shortest.
    Duration round_trip_time{};
  };
  // By the name of a selected peer, the oldest first.
  using RoleSamples = std::map<std::string, std::deque<Sample>>;

  bool AdmitRequest();
  void SelectPeers(Role role, const std::set<std::string>& names);
  RoleSummary SummarizeRole(const RoleSamples& peers, size_t standby_index) const;
  Task<void> MeasureSentRates(std::function<uint64_t()> get_sent_bytes);

  Runtime& runtime_;
  const std::string own_name_;
  std::vector<std::string> standby_names_;
  std::map<Role, RoleSamples> samples_;
  size_t extra_report_count_ = 0;
  // Of this interval: the calls of AdmitRequest, and on a congested link the one that succeeds.
  size_t request_count_ = 0;
  std::optional<size_t> admitted_request_index_;
  // In bytes per second, for the intervals that the samples cover. The oldest first.
  std::deque<uint64_t> sent_rates_;
  TaskGroup task_;
};

}  // namespace keylease::coordinator
