// The key-value calls of one etcd member. EtcdClient implements them, and so does a simulation's
// model.
#pragma once

#include <memory>
#include <vector>

#include "metadata/stored_shard.h"
#include "runtime/runtime.h"

namespace keylease::metadata {

// Three or five nodes run etcd. Spares are further nodes.
inline constexpr int kMinMemberCount = 3;
inline constexpr int kMaxMemberCount = 5;

// How many members may be unreachable while others restart. A write is on a majority, and those of
// its copies that a restart reads must outnumber the one disk that may be old.
inline constexpr int GetMaxAbsentCount(int member_count) { return member_count / 2 - 1; }

// No such key exists, so its deletion passes through the log and changes nothing.
inline constexpr char kCommitProbeKey[] = "/keylease/commit-probe";

// Each method makes one attempt. After an error or a cancellation, a transaction may still be
// applied at any later time.
class EtcdMember {
 public:
  virtual ~EtcdMember() = default;

  // Linearizable.
  virtual Task<absl::StatusOr<etcd::RangeResponse>> ReadRange(etcd::RangeRequest request,
                                                              Duration timeout) = 0;
  virtual Task<absl::StatusOr<etcd::TxnResponse>> RunTransaction(etcd::TxnRequest request,
                                                                 Duration timeout) = 0;

  // An absent key gives an empty value.
  Task<absl::StatusOr<std::string>> ReadValue(std::string key, Duration timeout);
  Task<absl::StatusOr<StoredShard>> ReadShard(std::string shard_name);
};

// Adds the calls that change the cluster's membership.
class EtcdAdministrator : public EtcdMember {
 public:
  // The member's own view, which may be out of date.
  virtual Task<absl::StatusOr<etcd::MemberListResponse>> ListMembers() = 0;
  // Fails if another member has `peer_url`, or if there is a learner already.
  virtual Task<absl::StatusOr<etcd::MemberAddResponse>> AddLearner(std::string peer_url) = 0;
  // Returns NOT_FOUND if it is no member.
  virtual Task<absl::Status> RemoveMember(uint64_t member_id) = 0;
};

// Returns a transaction that succeeds if `key` has the value `expected`, or is absent and
// `expected` is empty.
etcd::TxnRequest MakeGuardedTransaction(std::string key, std::string expected);
void AddPut(std::string key, std::string value, etcd::TxnRequest& request);

using EtcdMembers = std::vector<std::shared_ptr<EtcdMember>>;

}  // namespace keylease::metadata
