// Finds a leader that has etcd but cannot reach the nodes that it needs, or has a slow link.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/link_probe.h"
#include "keylease/v1/metadata.pb.h"
#include "net/identity.h"
#include "runtime/runtime.h"
#include "store/client/object_store.h"

namespace keylease::coordinator {

// Reads a quorum of every store group twice a second. Not thread-safe.
class StoreProbe {
 public:
  // `stores` serves nothing else, so that the load of this node does not delay a probe.
  StoreProbe(Runtime& runtime, std::unique_ptr<store::ObjectStore> stores);

  void AddGroups(const std::vector<v1::StoreGroup>& groups);
  // Neither holds for an unknown group, or for a few seconds after a group's last response.
  bool IsReachable(uint32_t group) const;
  bool IsUnreachable(uint32_t group) const;
  std::vector<uint32_t> ListUnreachableGroups() const;

 private:
  struct Group {
    TimePoint response_time;
    bool has_responded = false;
  };

  Task<void> ProbeGroup(uint32_t index);

  Runtime& runtime_;
  const std::unique_ptr<store::ObjectStore> stores_;
  std::map<uint32_t, Group> groups_;
  TaskGroup tasks_;
};

// A standby's decision to request the lead. A leader that lacks workers is not at fault if they are
// stopped, and a takeover would only interrupt it. So the standby needs evidence that it would do
// better: gateways, workers and other shards connect to it only while they cannot reach the leader.
// Reads no clock.
class HandoverPolicy {
 public:
  // What the standby reaches through connections of its own.
  struct OwnLinks {
    const StoreProbe& stores;
    // For how long the present link to the scheduler has existed. Empty without a responsive one.
    std::optional<Duration> scheduler_link_age;
    // Empty while this node lacks the scheduler or its generation log, so that a faster link never
    // costs those.
    std::optional<LinkMeasurement> link;
    std::string_view node_name;
    // LinkProbe::EstimateNetworkDelay. It can only prevent a request for the lead.
    Duration network_delay{};
  };

  void RecordConnection(const Identity& peer, TimePoint now);
  // Call it for every connection and echo request, also as a leader. A gateway or worker that was
  // absent from a failed attempt to lead permits the next attempt.
  void RecordContact(const Identity& peer, TimePoint now);
  void RecordOwnReachability(const v1::Reachability& reachability, TimePoint now);
  // If each coordinator lacks other nodes, the lead alternates, at growing intervals.
  // `link` is this node's at the end of its term.
  void RecordGivingWay(const std::optional<LinkMeasurement>& link, TimePoint now);
  // Call it when a term ends for any reason, before RecordGivingWay. `lost_worker_names` are those
  // of the workers that attached in the term and are no longer responsive.
  void RecordTermEnd(const std::set<std::string>& lost_worker_names);

  // Whether a worker keeps connecting to this node.
  bool HasDetachedWorker(TimePoint now) const;

  // Call it with each poll of the leader record.
  bool ShouldRequestHandover(const v1::LeaderRecord& leader, const OwnLinks& links, TimePoint now);

 private:
  struct ConnectionSeries {
    TimePoint first_time;
    TimePoint last_time;
  };

  // Counts only the peers that have connected since `start_time`, in a series that has lasted for
  // `min_series_duration`.
  std::map<Role, size_t> CountPeers(const v1::Reachability& leader, TimePoint start_time,
                                    Duration min_series_duration) const;
  bool HasMorePeers(const v1::Reachability& leader, const OwnLinks& links, TimePoint start_time,
                    Duration min_series_duration) const;
  // This node cannot tell whether the peers that connect to it are more usable than the leader's.
  bool MayHaveMoreUsablePeers(const v1::Reachability& leader, const OwnLinks& links,
                              TimePoint start_time) const;
  // Those that have connected since `start_time` and are not in `candidate_hold_down_ends_`.
  std::vector<std::string> ListCandidates(Role candidate_role, TimePoint start_time) const;
  bool HasReachedFewerPeers(const v1::Reachability& leader) const;
  bool HasFasterLink(const v1::Reachability& leader, const OwnLinks& links) const;
  bool HasFasterStoreLink(const v1::Reachability& leader, const LinkMeasurement& link) const;
  bool HasFasterPeerLink(const v1::Reachability& leader, const LinkMeasurement& store_link,
                         std::string_view node_name) const;
  bool HasAdvantage(const v1::Reachability& leader, const OwnLinks& links,
                    TimePoint start_time) const;

  std::map<std::pair<Role, std::string>, ConnectionSeries> connections_;
  // Since when this node has reached more than the leader of `observed_epoch_`.
  std::optional<TimePoint> advantage_start_time_;
  uint64_t observed_epoch_ = 0;
  std::optional<TimePoint> last_giving_way_time_;
  Duration hold_down_{};
  // The bytes per second at which this node's link was saturated when it last gave way. An idle
  // link can look faster, because a rate limit permits bursts.
  std::optional<uint64_t> saturation_rate_;
  // The same for its link to gateways or workers, when it last published a faster standby.
  std::optional<uint64_t> peer_saturation_rate_;
  TimePoint peer_saturation_time_;
  // The latest that this node has published as a leader.
  std::optional<v1::Reachability> own_reachability_;
  // Of the leader that this node has asked to give way for its link or for usable peers, until this
  // node has reached as many peers in its own term.
  std::optional<v1::Reachability> slow_leader_reachability_;
  // `own_reachability_` when it last gave way, if it never reached those peers and its link was not
  // slow. A standby has no other way to learn that other nodes cannot reach it.
  std::optional<v1::Reachability> giving_way_reachability_;
  // Those that have reached this node since `slow_leader_reachability_` was last set.
  std::set<std::pair<Role, std::string>> contacted_peers_;
  // Until when a peer permits no further attempt. It may be too slow to attach in any short term.
  std::map<std::pair<Role, std::string>, TimePoint> contact_hold_down_ends_;
  // The workers that were connecting to this node when it last requested the lead.
  std::vector<std::string> candidate_workers_;
  // The leader's `worker_count` at that request.
  uint32_t predecessor_worker_count_ = 0;
  // The gateways that were connecting at that request, until this node has led with a usable one.
  std::vector<std::string> candidate_gateways_;
  // Whether `own_reachability_` has been recorded since this node last gave way.
  bool has_current_reachability_ = false;
  // Until when a peer is no reason to replace a leader that lacks a large worker or a usable
  // gateway, by name.
  std::map<std::string, TimePoint> candidate_hold_down_ends_;
};

}  // namespace keylease::coordinator
