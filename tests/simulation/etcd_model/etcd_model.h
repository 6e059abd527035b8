// A model of a three-member etcd cluster, on which the real election and session run.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "metadata/etcd_member.h"
#include "tests/simulation/simulator/simulator.h"

namespace keylease::simulation {

// All members share one linearizable map. A request takes effect at some time after it was sent,
// even if its caller has timed out or crashed. Declare the model after the simulator, and crash the
// nodes that use it before it is destroyed.
class EtcdModel {
 public:
  using Keys = std::map<std::string, std::string>;

  // Adds a node to the simulator.
  explicit EtcdModel(Simulator& simulator, const std::string& node_name = "etcd");

  // Returns the three members, as seen by the node `client_name`, whose runtime is `runtime`.
  metadata::EtcdMembers Connect(Runtime& runtime, const std::string& client_name);

  // Without a quorum, every request times out and none takes effect.
  void SetQuorum(bool has_quorum) { has_quorum_ = has_quorum; }
  void SetReachable(const std::string& client_name, bool is_reachable);
  // Delays each request of the client, and each response to it.
  void SetLatency(const std::string& client_name, Duration latency) {
    latencies_[client_name] = latency;
  }
  // This share of the requests is delayed by up to 5 s, and the same share loses its response.
  void SetFaultPercent(uint64_t percent) { fault_percent_ = percent; }

  // From now on this member, and no other, omits a key of each shard that is read from it.
  void DamageMember(size_t index) { damaged_index_ = index; }

  // From now on this member gets no request.
  void CutOffMember(size_t index) { cut_off_index_ = index; }

  const Keys& GetKeys() const { return keys_; }
  uint64_t GetTransactionCount() const { return transaction_count_; }
  // Replaces the content, as a restore of every member's directory does.
  void Restore(Keys keys) { keys_ = std::move(keys); }
  // As `keylease cluster recover-metadata` does.
  void ReplaceRecoveryMarker();

 private:
  class Member;

  template <typename Response, typename Request>
  Task<void> ServeRequest(std::string client_name, Request request,
                          Promise<absl::StatusOr<Response>> promise);
  metadata::etcd::RangeResponse Apply(const metadata::etcd::RangeRequest& request) const;
  metadata::etcd::TxnResponse Apply(const metadata::etcd::TxnRequest& request);

  Simulator& simulator_;
  Runtime& runtime_;
  Keys keys_;
  bool has_quorum_ = true;
  std::set<std::string> unreachable_clients_;
  std::map<std::string, Duration> latencies_;
  uint64_t fault_percent_ = 0;
  std::optional<size_t> damaged_index_;
  std::optional<size_t> cut_off_index_;
  uint64_t transaction_count_ = 0;
  TaskGroup requests_;
};

}  // namespace keylease::simulation
