#include "metadata/supervisor_peers.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/file_io.h"
#include "base/history.h"
#include "base/logging.h"
#include "metadata/etcd_process.h"
#include "metadata/member_health.h"
#include "metadata/member_history.h"
#include "metadata/roster.h"
#include "metadata/write_ahead_log.h"
#include "net/frames/connection.h"
#include "net/frames/hello.h"
#include "net/node.h"
#include "runtime/combinators.h"

namespace keylease::metadata {
namespace {

constexpr std::chrono::milliseconds kRequestTimeout{1500};
constexpr std::chrono::seconds kLogReadTimeout{30};
constexpr std::chrono::seconds kIdentificationTimeout{5};
// Each check costs the witness a handshake.
constexpr std::chrono::seconds kAddressCheckInterval{2};
constexpr size_t kRoundTripSampleCount = 6;

v1::MemberNames GetTopologyNames(const v1::NodeConfig& config) {
  v1::MemberNames names;
  for (const v1::NodeDescription& node : GetPeers(config, Role::kMetadata)) {
    if (!node.is_spare()) names.add_names(node.name());
  }
  return names;
}

}  // namespace

bool IsIntactLeader(const v1::MemberState& member) {
  return member.has_quorum() && member.is_leader() && member.integrity() == v1::MemberState::INTACT;
}

SupervisorPeers::Peer::Peer(Runtime& runtime, const TlsContext& tls,
                            const v1::NodeDescription& node)
    : name(node.name()),
      endpoint(GetEndpoint(node)),
      supervisor(v1::Supervisor::NewStub(tls.CreateChannel(endpoint))),
      etcd(runtime, tls, node),
      response_time(runtime.GetTime()),
      progress_time(response_time) {}

SupervisorPeers::SupervisorPeers(Runtime& runtime, const TlsContext& tls,
                                 const v1::NodeConfig& config, DiskProbe& disk)
    : runtime_(runtime),
      disk_(disk),
      own_name_(config.node().name()),
      own_address_(config.node().address()),
      cluster_id_(config.cluster_id()),
      names_path_(std::filesystem::path(config.data_directory()) / "member-names"),
      etcd_directory_(GetEtcdDirectory(config)),
      topology_names_(GetTopologyNames(config)),
      etcd_cluster_id_(ReadLogClusterId(etcd_directory_)),
      caller_(runtime) {
  for (const v1::NodeDescription& node : GetPeers(config, Role::kMetadata)) {
    if (node.name() != own_name_) peers_.emplace_back(runtime, tls, node);
  }
  SetStoredNames(ReadFile(names_path_));
}

void SupervisorPeers::SetStoredNames(const absl::StatusOr<std::string>& content) {
  names_error_ = absl::IsNotFound(content.status()) ? absl::OkStatus() : content.status();
  const absl::StatusOr<v1::Roster> stored = ParseRoster(content.value_or(""));
  names_ = stored.ok() ? stored->members() : topology_names_;
  if (IsOfOtherCluster(names_.history(), cluster_id_)) {
    *names_.mutable_names() = topology_names_.names();
    names_.clear_epoch();
  }
}

bool SupervisorPeers::IsSpare() const { return !FindSlot(names_, own_name_); }

std::optional<v1::History> SupervisorPeers::GetHistory() const {
  if (!names_error_.ok()) return std::nullopt;
  return GetMemberHistory(names_, etcd_cluster_id_);
}

size_t SupervisorPeers::GetCount() const { return names_.names_size() - (IsSpare() ? 0 : 1); }

size_t SupervisorPeers::GetRequiredCount() const {
  return GetCount() - GetMaxAbsentCount(names_.names_size());
}

Task<absl::Status> SupervisorPeers::StoreNames(v1::MemberNames names) {
  if (names.SerializeAsString() == names_.SerializeAsString()) co_return absl::OkStatus();
  v1::Roster stored;
  *stored.mutable_members() = names;
  KL_CO_RETURN_IF_ERROR(co_await disk_.RunWrite([path = names_path_, stored] {
    return WriteFileAtomically(path, EncodeRoster(stored), kPrivateFileMode);
  }));
  const bool has_same_members = std::ranges::equal(names.names(), names_.names());
  names_ = std::move(names);
  names_error_ = absl::OkStatus();
  if (has_same_members) co_return absl::OkStatus();
  for (Peer& peer : peers_) peer.response_time = peer.progress_time = runtime_.GetTime();
  LogEvent(LogLevel::kWarning, "members_changed",
           {{"names", fmt::format("{}", fmt::join(names_.names(), ", "))}});
  co_return absl::OkStatus();
}

Task<absl::StatusOr<v1::MemberState>> SupervisorPeers::FetchState(Peer& peer) {
  const TimePoint start_time = runtime_.GetTime();
  absl::StatusOr<v1::MemberState> state = co_await CallMethod(
      caller_, peer.supervisor->async(),
      &v1::Supervisor::StubInterface::async_interface::GetMemberState, {}, kRequestTimeout);
  if (state.ok()) peer.response_time = runtime_.GetTime();
  if (state.ok() && IsMakingProgress(*state)) peer.progress_time = peer.response_time;
  peer.round_trips.push_back(state.ok() ? runtime_.GetTime() - start_time : kRequestTimeout);
  if (peer.round_trips.size() > kRoundTripSampleCount) peer.round_trips.pop_front();
  co_return state;
}

void SupervisorPeers::DescribeRoundTrips(v1::MemberState& state) const {
  for (const Peer& peer : peers_) {
    if (peer.round_trips.size() < kRoundTripSampleCount) continue;
    (*state.mutable_round_trips_us())[peer.name] =
        std::ranges::min(peer.round_trips) / std::chrono::microseconds(1);
  }
}

EtcdClient* SupervisorPeers::FindMember(const std::string& name) {
  const auto peer = std::ranges::find(peers_, name, &Peer::name);
  return peer == peers_.end() ? nullptr : &peer->etcd;
}

Task<absl::StatusOr<v1::LogEntries>> SupervisorPeers::FetchLogEntries(
    std::string name, v1::ReadLogEntriesRequest request) {
  const auto peer = std::ranges::find(peers_, name, &Peer::name);
  if (peer == peers_.end()) co_return MakeError(ErrorCode::kNotFound, name + " is not a peer");
  co_return co_await CallMethod(caller_, peer->supervisor->async(),
                                &v1::Supervisor::StubInterface::async_interface::ReadLogEntries,
                                std::move(request), kLogReadTimeout);
}

Task<absl::StatusOr<uint64_t>> SupervisorPeers::IdentifyPeer(std::string name) {
  const auto peer = std::ranges::find(peers_, name, &Peer::name);
  if (peer == peers_.end()) co_return MakeError(ErrorCode::kNotFound, name + " is not a peer");
  KL_CO_ASSIGN_OR_RETURN(const v1::Hello hello,
                         co_await WithTimeout(runtime_, kIdentificationTimeout,
                                              net::FetchHello(runtime_, peer->endpoint)));
  co_return hello.instance_id();
}

Task<absl::Status> SupervisorPeers::ConfirmOwnAddress(std::string witness_name) {
  if (runtime_.GetTime() < address_expiry_time_) co_return address_status_;
  const auto witness = std::ranges::find(peers_, witness_name, &Peer::name);
  if (witness == peers_.end()) {
    co_return MakeError(ErrorCode::kNotFound, witness_name + " is not a peer");
  }
  v1::IdentifyPeerRequest request;
  request.set_name(own_name_);
  const absl::StatusOr<v1::IdentifyPeerResponse> response =
      co_await CallMethod(caller_, witness->supervisor->async(),
                          &v1::Supervisor::StubInterface::async_interface::IdentifyPeer,
                          std::move(request), kIdentificationTimeout + kRequestTimeout);
  KL_CO_RETURN_IF_ERROR(AddContext(
      response.status(), fmt::format("{} does not reach {}", witness_name, own_address_)));
  address_status_ = response->instance_id() == runtime_.GetInstanceId()
                        ? absl::OkStatus()
                        : net::MakeReplacementError(own_name_, own_address_);
  address_expiry_time_ = runtime_.GetTime() + kAddressCheckInterval;
  co_return address_status_;
}

Task<MemberStates> SupervisorPeers::FetchStates(bool holds_slot) {
  std::vector<Task<absl::StatusOr<v1::MemberState>>> calls;
  for (Peer& peer : peers_) {
    if (FindSlot(names_, peer.name).has_value() == holds_slot) calls.push_back(FetchState(peer));
  }
  MemberStates states;
  for (absl::StatusOr<v1::MemberState>& state : co_await WhenAll(runtime_, std::move(calls))) {
    if (state.ok()) states.push_back(*std::move(state));
  }
  co_return states;
}

Task<absl::StatusOr<v1::MemberState>> SupervisorPeers::FetchPeerState(std::string name) {
  const auto peer = std::ranges::find(peers_, name, &Peer::name);
  if (peer == peers_.end()) co_return MakeError(ErrorCode::kNotFound, name + " is not a peer");
  co_return co_await FetchState(*peer);
}

Task<MemberStates> SupervisorPeers::FetchStatesWithRelay() {
  MemberStates states = co_await FetchStates();
  is_relaying_ = false;
  if (GetCount() != 2 || states.size() != 1 || states.front().has_quorum()) co_return states;
  const auto relay = std::ranges::find(peers_, states.front().name(), &Peer::name);
  if (relay == peers_.end()) co_return states;
  v1::GetMemberStateRequest request;
  for (const std::string& name : names_.names()) {
    if (name != own_name_ && name != relay->name) request.set_peer_name(name);
  }
  absl::StatusOr<v1::MemberState> state = co_await CallMethod(
      caller_, relay->supervisor->async(),
      &v1::Supervisor::StubInterface::async_interface::GetMemberState, request, kRequestTimeout);
  is_relaying_ = state.ok() && state->name() == request.peer_name() && !state->has_quorum();
  if (is_relaying_) states.push_back(*std::move(state));
  co_return states;
}

Task<MemberStates> SupervisorPeers::FetchStatesAndNames(bool is_stopped) {
  if (is_stopped) {
    const absl::StatusOr<uint64_t> id = co_await disk_.RunRead([directory = etcd_directory_] {
      return absl::StatusOr<uint64_t>(ReadLogClusterId(directory));
    });
    etcd_cluster_id_ = id.value_or(etcd_cluster_id_);
  }
  MemberStates states = co_await FetchStatesWithRelay();
  const size_t agreeing_count = std::ranges::count_if(states, [&](const v1::MemberState& state) {
    return IsSameHistory(state.history(), GetHistory().value_or(v1::History()));
  });
  // A node that does not respond may have been replaced, which perhaps only the spare knows. The
  // spare may also hold a slot in the current history, and not in that of this disk.
  MemberStates witnesses =
      states.size() < GetCount() || (agreeing_count == 0 && std::ranges::none_of(states, HasQuorum))
          ? co_await FetchStates(/*holds_slot=*/false)
          : MemberStates();
  witnesses.insert(witnesses.end(), states.begin(), states.end());
  // Beside a quorum the file is replaced instead, since each read of a bad sector may stall the
  // disk.
  if (!names_error_.ok() && std::ranges::none_of(witnesses, HasQuorum)) {
    const auto content = co_await disk_.RunRead([path = names_path_] { return ReadFile(path); });
    // A device may need longer than the timeout to report its error.
    if (content.ok() || absl::IsNotFound(content.status())) SetStoredNames(content);
    co_return MemberStates();
  }
  const std::string previous_names = names_.SerializeAsString();
  const absl::StatusOr<v1::MemberNames> names =
      co_await FollowHistory(std::move(witnesses), is_stopped);
  // The states of the wrong nodes must decide nothing.
  if (!names.ok() || !(co_await StoreNames(*names)).ok()) co_return MemberStates();
  co_return names_.SerializeAsString() == previous_names ? states : co_await FetchStates();
}

Task<absl::StatusOr<v1::MemberNames>> SupervisorPeers::FollowHistory(MemberStates witnesses,
                                                                     bool is_stopped) {
  std::optional<v1::History> history = GetHistory();
  MemberStates members = witnesses;
  members.emplace_back().set_name(own_name_);
  *members.back().mutable_members() = names_;
  if (history) *members.back().mutable_history() = *history;
  const absl::StatusOr<std::optional<v1::History>> found = FindCurrentHistory(members, cluster_id_);
  // The restart reports a conflict.
  if (!found.ok()) co_return names_;
  const std::optional<v1::History>& current = *found;
  if (current && history && IsSameHistory(*current, *history)) {
    confirmed_etcd_cluster_id_ = etcd_cluster_id_;
  } else if (current) {
    if (!is_stopped) co_return names_;
    // After an upgrade, the first two members to start give their common history its number.
    const bool is_upgraded = !names_.has_history() &&
                             confirmed_etcd_cluster_id_ == etcd_cluster_id_ &&
                             std::ranges::any_of(witnesses, [&](const v1::MemberState& witness) {
                               return IsSameHistory(witness.history(), *current) &&
                                      witness.members().etcd_cluster_id() == etcd_cluster_id_;
                             });
    if (history && !is_upgraded) KL_CO_RETURN_IF_ERROR(co_await SetDataAside());
    history = current;
  }

  v1::MemberNames latest = names_;
  for (const v1::MemberState& witness : witnesses) {
    v1::MemberNames names = witness.members();
    if (history) {
      // A spare of an earlier release has neither a log nor a history.
      const bool is_same = witness.has_history() ? IsSameHistory(witness.history(), *history)
                                                 : !names_.has_history();
      if (!is_same || (names.has_history() && !IsSameHistory(names.history(), *history))) continue;
    } else {
      if (IsOfOtherCluster(names.history(), cluster_id_)) continue;
      // One node's history must not become that of two.
      names.clear_history();
      names.clear_etcd_cluster_id();
    }
    if (std::pair(names.has_history(), names.epoch()) >
        std::pair(latest.has_history(), latest.epoch())) {
      latest = std::move(names);
    }
  }
  co_return latest;
}

Task<absl::Status> SupervisorPeers::SetDataAside() {
  // If the names outlast a crash, they are of the other history, and are removed at the next start.
  KL_CO_RETURN_IF_ERROR(
      co_await disk_.RunWrite(std::bind_front(SetEtcdDirectoryAside, etcd_directory_)));
  etcd_cluster_id_ = 0;
  co_return co_await StoreNames(topology_names_);
}

std::vector<std::string> SupervisorPeers::ListUnresponsiveNames(Duration timeout) const {
  std::vector<std::string> names;
  for (const Peer& peer : peers_) {
    if (FindSlot(names_, peer.name) && runtime_.GetTime() - peer.progress_time > timeout) {
      names.push_back(peer.name);
    }
  }
  return names;
}

void SupervisorPeers::RestartProgressTimers() {
  for (Peer& peer : peers_) peer.progress_time = peer.response_time;
}

std::vector<EtcdClient*> SupervisorPeers::SelectMembers(const MemberStates& states,
                                                        bool (*predicate)(const v1::MemberState&)) {
  std::vector<EtcdClient*> members;
  for (Peer& peer : peers_) {
    for (const v1::MemberState& state : states) {
      if (state.name() == peer.name && predicate(state)) members.push_back(&peer.etcd);
    }
  }
  return members;
}

}  // namespace keylease::metadata
