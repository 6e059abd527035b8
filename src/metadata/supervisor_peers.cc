#include "metadata/supervisor_peers.h"

#include "net/node.h"

namespace keylease::metadata {
namespace {

constexpr std::chrono::milliseconds kRequestTimeout{1500};

}  // namespace

bool IsIntactLeader(const v1::MemberState& member) {
  return member.has_quorum() && member.is_leader() && member.integrity() == v1::MemberState::INTACT;
}

SupervisorPeers::Peer::Peer(Runtime& runtime, const TlsContext& tls,
                            const v1::NodeDescription& node)
    : name(node.name()),
      supervisor(v1::Supervisor::NewStub(tls.CreateChannel(GetEndpoint(node)))),
      etcd(runtime, tls, node) {}

SupervisorPeers::SupervisorPeers(Runtime& runtime, const TlsContext& tls,
                                 const v1::NodeConfig& config)
    : runtime_(runtime), caller_(runtime) {
  for (const v1::NodeDescription& node : GetPeers(config, Role::kMetadata)) {
    if (node.name() != config.node().name()) peers_.emplace_back(runtime, tls, node);
  }
}

Task<MemberStates> SupervisorPeers::FetchStates() {
  std::vector<Task<absl::StatusOr<v1::MemberState>>> calls;
  for (const Peer& peer : peers_) {
    calls.push_back(CallMethod(caller_, peer.supervisor->async(),
                               &v1::Supervisor::StubInterface::async_interface::GetMemberState, {},
                               kRequestTimeout));
  }
  MemberStates states;
  for (absl::StatusOr<v1::MemberState>& state : co_await WhenAll(runtime_, std::move(calls))) {
    if (state.ok()) states.push_back(*std::move(state));
  }
  co_return states;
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
