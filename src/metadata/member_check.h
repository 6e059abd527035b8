// Finds damage in the database of a running etcd member.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "metadata/supervisor_peers.h"

namespace keylease::metadata {

// The checksums of stored_shard.h decide without a majority, so they also work while two members
// have the same damage. The comparison of etcd's own hashes covers the rest of the database. One
// object serves one execution of etcd. Not thread-safe.
class MemberCheck {
 public:
  MemberCheck(Runtime& runtime, const v1::NodeConfig& config, EtcdClient& member,
              SupervisorPeers& peers);

  // Repeats the check if it is due, which is every few seconds.
  Task<void> MaybeRun();
  // OK if the database is intact, DATA_LOSS if it is damaged, and another error until a check has
  // finished.
  const absl::Status& GetStatus() const { return status_; }
  v1::MemberState::Integrity GetIntegrity() const;

 private:
  using Members = std::vector<EtcdClient*>;

  Task<absl::Status> CheckDatabase();
  Task<absl::Status> CheckShard(const std::string& shard_name, const Members& peers);
  // Whether both peers have one hash of the database, and this member has another.
  Task<bool> IsHashInMinority(const Members& peers);

  Runtime& runtime_;
  const std::string node_name_;
  std::set<std::string> shard_names_;
  EtcdClient& member_;
  SupervisorPeers& peers_;
  absl::Status status_ = absl::UnavailableError("the database has not been checked yet");
  TimePoint next_check_time_;
  int minority_count_ = 0;
};

}  // namespace keylease::metadata
