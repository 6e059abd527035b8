// A shard's keys in etcd, reached through whichever member responds.
#pragma once

#include <string>

#include "metadata/etcd_member.h"
#include "metadata/mutation.h"
#include "metadata/stored_shard.h"

namespace keylease::metadata {

// The leader record is passed as its stored bytes, which are empty while it is absent. Copies are
// independent and share the connections. Not thread-safe.
class ShardStorage {
 public:
  ShardStorage(Runtime& runtime, EtcdMembers members, std::string shard_name);

  // Each tries the members in turn, with overlapping attempts, for less than a second.
  Task<absl::StatusOr<std::string>> ReadLeaderRecord() { return ReadValue(leader_key_); }
  Task<absl::StatusOr<std::string>> ReadRecoveryMarker() { return ReadValue(kRecoveryMarkerKey); }
  // Makes the next CompareAndSwap of the leader of `epoch` report the request.
  Task<absl::Status> RequestHandover(uint64_t epoch);

  // Makes the next request go to another member.
  void SkipMember() { member_index_ = (member_index_ + 1) % members_.size(); }

  // Delays the retries of transactions, which would take bandwidth from the first attempt.
  void SetLinkCongested(bool is_congested) { is_link_congested_ = is_congested; }
  bool IsLinkCongested() const { return is_link_congested_; }

  // Reads every member, and returns ChooseLeaderRecord of the responses as soon as there is one.
  Task<absl::StatusOr<std::string>> ReadAgreedLeaderRecord() const;

  // If the leader record is `expected`, replaces it with `next` and applies `writes`, atomically.
  // `next` must differ from every other record ever written. That makes the transaction
  // idempotent: a retry finds `next` if an earlier attempt was applied, and a delayed attempt
  // fails its comparison. Retries for `timeout`, and makes at least one attempt.
  //
  // Returns the epoch of the last RequestHandover, or 0. Fails with FAILED_PRECONDITION if another
  // leader record is found.
  Task<absl::StatusOr<uint64_t>> CompareAndSwap(std::string expected, std::string next,
                                                WriteSet writes, Duration timeout);

  // Returns the shard from a member whose copy has the content checksum of `leader`, which a
  // takeover has just written. If `leader` has none, two members must have equal copies. Returns
  // DATA_LOSS if no copy qualifies.
  Task<absl::StatusOr<StoredShard>> ReadVerifiedShard(v1::LeaderRecord leader) const;
  // Returns an intact copy that holds the session's transactions up to `min_sequence` at least, or
  // UNAVAILABLE. The session may write meanwhile.
  Task<absl::StatusOr<StoredShard>> ReadShardSince(std::string session_id,
                                                   uint64_t min_sequence) const;

 private:
  Task<absl::StatusOr<std::string>> ReadValue(std::string key);
  Task<absl::StatusOr<etcd::TxnResponse>> RetryTransaction(etcd::TxnRequest request,
                                                           Duration timeout);
  void RecordFailure();

  Runtime* runtime_;
  EtcdMembers members_;
  std::string shard_name_;
  std::string shard_prefix_;
  std::string leader_key_;
  std::string handover_key_;
  size_t member_index_ = 0;
  bool is_link_congested_ = false;
};

}  // namespace keylease::metadata
