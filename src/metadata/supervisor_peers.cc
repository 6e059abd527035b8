#include "metadata/supervisor_peers.h"

#include <fmt/format.h>

#include "base/file_io.h"
#include "base/logging.h"
#include "metadata/roster.h"
#include "net/node.h"

namespace keylease::metadata {
namespace {

constexpr std::chrono::milliseconds kRequestTimeout{1500};

v1::MemberNames ReadNames(const std::filesystem::path& path, const v1::NodeConfig& config) {
  const absl::StatusOr<v1::Roster> stored = ParseRoster(ReadFile(path).value_or(""));
  if (stored.ok()) return stored->members();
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
      supervisor(v1::Supervisor::NewStub(tls.CreateChannel(GetEndpoint(node)))),
      etcd(runtime, tls, node),
      response_time(runtime.GetTime()) {}

SupervisorPeers::SupervisorPeers(Runtime& runtime, const TlsContext& tls,
                                 const v1::NodeConfig& config)
    : runtime_(runtime),
      own_name_(config.node().name()),
      names_path_(std::filesystem::path(config.data_directory()) / "member-names"),
      names_(ReadNames(names_path_, config)),
      caller_(runtime) {
  for (const v1::NodeDescription& node : GetPeers(config, Role::kMetadata)) {
    if (node.name() != own_name_) peers_.emplace_back(runtime, tls, node);
  }
}

bool SupervisorPeers::IsSpare() const { return !FindSlot(names_, own_name_); }

size_t SupervisorPeers::GetCount() const { return kMemberCount - (IsSpare() ? 0 : 1); }

Task<absl::Status> SupervisorPeers::StoreNames(v1::MemberNames names) {
  if (names.SerializeAsString() == names_.SerializeAsString()) co_return absl::OkStatus();
  v1::Roster stored;
  *stored.mutable_members() = names;
  KL_CO_RETURN_IF_ERROR(co_await RunOnPool(runtime_, Pool::kDisk, [path = names_path_, stored] {
    return WriteFileAtomically(path, EncodeRoster(stored), kPrivateFileMode);
  }));
  names_ = std::move(names);
  for (Peer& peer : peers_) peer.response_time = runtime_.GetTime();
  LogEvent(LogLevel::kWarning, "members_changed",
           {{"names", fmt::format("{}", fmt::join(names_.names(), ", "))}});
  co_return absl::OkStatus();
}

Task<absl::StatusOr<v1::MemberState>> SupervisorPeers::FetchState(Peer& peer) {
  absl::StatusOr<v1::MemberState> state = co_await CallMethod(
      caller_, peer.supervisor->async(),
      &v1::Supervisor::StubInterface::async_interface::GetMemberState, {}, kRequestTimeout);
  if (state.ok()) peer.response_time = runtime_.GetTime();
  co_return state;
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

Task<MemberStates> SupervisorPeers::FetchStatesAndNames() {
  MemberStates states = co_await FetchStates();
  // A node that does not respond may have been replaced, which perhaps only the spare knows.
  MemberStates witnesses =
      states.size() < GetCount() ? co_await FetchStates(/*holds_slot=*/false) : MemberStates();
  witnesses.insert(witnesses.end(), states.begin(), states.end());
  v1::MemberNames latest = names_;
  for (const v1::MemberState& witness : witnesses) {
    if (witness.members().epoch() > latest.epoch()) latest = witness.members();
  }
  if (latest.epoch() == names_.epoch()) co_return states;
  // The states of the wrong nodes must decide nothing.
  co_return (co_await StoreNames(std::move(latest))).ok() ? co_await FetchStates() : MemberStates();
}

std::vector<std::string> SupervisorPeers::ListUnresponsiveNames(Duration timeout) const {
  std::vector<std::string> names;
  for (const Peer& peer : peers_) {
    if (FindSlot(names_, peer.name) && runtime_.GetTime() - peer.response_time > timeout) {
      names.push_back(peer.name);
    }
  }
  return names;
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
