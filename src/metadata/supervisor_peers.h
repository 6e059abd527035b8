// The other two metadata nodes, as one supervisor sees them.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "keylease/v1/metadata.grpc.pb.h"
#include "metadata/etcd_client.h"

namespace keylease::metadata {

using MemberStates = std::vector<v1::MemberState>;

inline bool HasQuorum(const v1::MemberState& member) { return member.has_quorum(); }
bool IsIntactLeader(const v1::MemberState& member);

// Not thread-safe.
class SupervisorPeers {
 public:
  SupervisorPeers(Runtime& runtime, const TlsContext& tls, const v1::NodeConfig& config);

  size_t GetCount() const { return peers_.size(); }
  // Returns the states of the peers that respond, in the order of the configuration.
  Task<MemberStates> FetchStates();
  // Returns the etcd members of the peers whose state satisfies `predicate`.
  std::vector<EtcdClient*> SelectMembers(const MemberStates& states,
                                         bool (*predicate)(const v1::MemberState&));

 private:
  struct Peer {
    Peer(Runtime& runtime, const TlsContext& tls, const v1::NodeDescription& node);

    std::string name;
    std::unique_ptr<v1::Supervisor::Stub> supervisor;
    EtcdClient etcd;
  };

  Runtime& runtime_;
  std::list<Peer> peers_;
  net::UnaryCaller caller_;
};

}  // namespace keylease::metadata
