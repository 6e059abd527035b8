// A cell's keys in etcd, reached through whichever member answers.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "metadata/cell_session.h"
#include "metadata/etcd_client.h"

namespace keylease::metadata {

// The final value of each written key, which is relative to the cell's prefix.
// No value means a delete.
using WriteSet = std::map<std::string, std::optional<std::string>>;

// The leader record is passed as its stored bytes, which are empty while it is absent.
// Not thread-safe. Copies are independent and share the connections.
class CellStorage {
 public:
  using Clock = std::chrono::steady_clock;

  // When retries end. At least one attempt is made.
  struct RetryLimit {
    Clock::duration timeout;
    std::stop_token stop_token;
  };

  explicit CellStorage(const CampaignConfig& config);

  // Each makes one attempt.
  absl::StatusOr<std::string> ReadLeaderRecord() { return ReadValue(leader_key_); }
  absl::StatusOr<std::string> ReadRecoveryMarker() { return ReadValue(kRecoveryMarkerKey); }

  // If the leader record is `expected`, replaces it with `next` and applies `writes`, atomically.
  // `next` must differ from every other record ever written. That makes the transaction
  // idempotent: a retry finds `next` if an earlier attempt was applied, and a delayed attempt
  // fails its comparison. Returns FAILED_PRECONDITION if another record is found.
  absl::Status Advance(const std::string& expected, const std::string& next, WriteSet&& writes,
                       const RetryLimit& limit);

  // Reads every member, and returns ChooseLeaderRecord of the responses as soon as there is one.
  absl::StatusOr<std::string> ReadAgreedLeaderRecord() const;
  // Makes the next request go to another member.
  void SkipMember() { member_index_ = (member_index_ + 1) % members_.size(); }

  // Returns the cell from a member whose copy has the content checksum of `leader`, which a
  // takeover has just written. If `leader` has none, two members must have equal copies. Returns
  // DATA_LOSS if no copy qualifies.
  absl::StatusOr<StoredCell> ReadVerifiedCell(const v1::LeaderRecord& leader) const;

 private:
  absl::StatusOr<std::string> ReadValue(const std::string& key);

  // Calls `attempt(member, timeout)` on the members in turn until it succeeds.
  template <typename Attempt>
  auto Retry(const RetryLimit& limit, size_t request_bytes, Attempt attempt);

  std::string cell_name_;
  std::string cell_prefix_;
  std::string leader_key_;
  std::vector<EtcdClient> members_;
  size_t member_index_ = 0;
};

}  // namespace keylease::metadata
