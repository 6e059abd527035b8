// The other metadata nodes as one supervisor sees them, and which of them hold a slot.
#pragma once

#include <deque>
#include <filesystem>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "keylease/v1/metadata.grpc.pb.h"
#include "metadata/disk_probe.h"
#include "metadata/etcd_client.h"

namespace keylease::metadata {

using MemberStates = std::vector<v1::MemberState>;

inline absl::Status MakeWaitingStatus(std::string_view reason) {
  return MakeError(ErrorCode::kUnavailable, reason);
}

inline bool HasQuorum(const v1::MemberState& member) { return member.has_quorum(); }
bool IsIntactLeader(const v1::MemberState& member);

// Not thread-safe.
class SupervisorPeers {
 public:
  // Reads the stored names. If the file is missing or corrupt, they are those of the topology.
  SupervisorPeers(Runtime& runtime, const TlsContext& tls, const v1::NodeConfig& config,
                  DiskProbe& disk);

  // The last names that this node has stored.
  const v1::MemberNames& GetNames() const { return names_; }
  // Why the stored names cannot be read, if so. They may be the only ones that name a spare, so the
  // node then has no history, and stores names only from a cluster that has a quorum.
  const absl::Status& GetNamesError() const { return names_error_; }
  bool IsSpare() const;
  // Synchronizes `names`, which must have been committed, to a file outside etcd's directory.
  Task<absl::Status> StoreNames(v1::MemberNames names);

  // Of this node's disk. Absent if that is empty.
  std::optional<v1::History> GetHistory() const;
  // Leaves the disk empty. etcd must be stopped.
  Task<absl::Status> SetDataAside();
  // That of the running etcd, or 0 before a new one has created its log.
  void SetEtcdClusterId(uint64_t id) { etcd_cluster_id_ = id; }
  uint64_t GetEtcdClusterId() const { return etcd_cluster_id_; }

  // The number of other nodes that hold a slot.
  size_t GetCount() const;
  // How many of them a restart or a replacement needs.
  size_t GetRequiredCount() const;
  // Returns the states of those of them that respond, in the order of the configuration.
  Task<MemberStates> FetchStates() { return FetchStates(/*holds_slot=*/true); }
  // FetchStates. If there is no quorum and one of two peers responds, that one relays the other's
  // state, which comes last. Two members that are cut off from each other can so restart with it.
  Task<MemberStates> FetchStatesWithRelay();
  // Whether the last call of that returned a relayed state.
  bool IsRelaying() const { return is_relaying_; }
  Task<absl::StatusOr<v1::MemberState>> FetchPeerState(std::string name);
  // FetchStatesWithRelay, after storing the latest names that any node of this history knows.
  Task<MemberStates> FetchStatesAndNames() { return FetchStatesAndNames(/*is_stopped=*/false); }
  // FetchStatesAndNames, while etcd is stopped. It first sets a log of another history aside, and
  // gives an empty disk the current history.
  Task<MemberStates> FetchStatesAndHistory() { return FetchStatesAndNames(/*is_stopped=*/true); }
  Task<absl::StatusOr<v1::LogEntries>> FetchLogEntries(std::string name,
                                                       v1::ReadLogEntriesRequest request);
  // Returns the instance identifier of the process that the address of the peer `name` reaches.
  Task<absl::StatusOr<uint64_t>> IdentifyPeer(std::string name);
  // Fails unless the peer `witness_name` reaches this process at this node's address. A host that
  // has been replaced still reaches its peers, but its host name leads to the replacement.
  Task<absl::Status> ConfirmOwnAddress(std::string witness_name);
  // The holders of a slot in which FetchStates has seen no progress for `timeout`.
  std::vector<std::string> ListUnresponsiveNames(Duration timeout) const;
  // Gives the peers that respond a new timeout. Without a quorum, none of them can make progress.
  void RestartProgressTimers();
  // Sets `round_trips_us`.
  void DescribeRoundTrips(v1::MemberState& state) const;
  // Returns null unless `name` is a peer.
  EtcdClient* FindMember(const std::string& name);
  // Returns the etcd members of the peers whose state satisfies `predicate`.
  std::vector<EtcdClient*> SelectMembers(const MemberStates& states,
                                         bool (*predicate)(const v1::MemberState&));

 private:
  struct Peer {
    Peer(Runtime& runtime, const TlsContext& tls, const v1::NodeDescription& node);

    std::string name;
    Endpoint endpoint;
    std::unique_ptr<v1::Supervisor::Stub> supervisor;
    EtcdClient etcd;
    TimePoint response_time;
    // Of the last response that showed progress.
    TimePoint progress_time;
    // Of the latest calls of FetchState.
    std::deque<Duration> round_trips;
  };

  void SetStoredNames(const absl::StatusOr<std::string>& content);
  Task<MemberStates> FetchStates(bool holds_slot);
  Task<MemberStates> FetchStatesAndNames(bool is_stopped);
  // Returns the names that this node should store, after it has set its data aside if necessary.
  Task<absl::StatusOr<v1::MemberNames>> FollowHistory(MemberStates witnesses, bool is_stopped);
  Task<absl::StatusOr<v1::MemberState>> FetchState(Peer& peer);

  Runtime& runtime_;
  DiskProbe& disk_;
  const std::string own_name_;
  const std::string own_address_;
  const std::string cluster_id_;
  const std::filesystem::path names_path_;
  const std::filesystem::path etcd_directory_;
  const v1::MemberNames topology_names_;
  v1::MemberNames names_;
  absl::Status names_error_;
  // Of the log, or 0.
  uint64_t etcd_cluster_id_;
  // The etcd cluster in which this process has seen its log be current, or 0.
  uint64_t confirmed_etcd_cluster_id_ = 0;
  // The last conclusive result of ConfirmOwnAddress, which holds until the expiry.
  absl::Status address_status_;
  TimePoint address_expiry_time_ = TimePoint::min();
  bool is_relaying_ = false;
  std::list<Peer> peers_;
  net::UnaryCaller caller_;
};

}  // namespace keylease::metadata
