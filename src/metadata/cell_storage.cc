#include "metadata/cell_storage.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/metrics.h"
#include "base/status.h"
#include "net/grpc/rpc.h"
#include "runtime/interruptible_sleep.h"

namespace keylease::metadata {
namespace {

using std::chrono::milliseconds;

// A request that reaches a paused member or leader blocks for seconds, so attempts are short. They
// get longer with the request's size, and with each timeout in case the members are only slow.
constexpr milliseconds kFirstAttemptTimeout{400};
constexpr milliseconds kMaxAttemptTimeout{4000};
constexpr size_t kRequestBytesPerMillisecond = 4096;
constexpr milliseconds kRetryDelay{20};

etcd::TxnRequest MakeGuardedRequest(const std::string& leader_key, const std::string& expected,
                                    const std::string& next) {
  etcd::TxnRequest request;
  etcd::Compare& guard = *request.add_compare();
  guard.set_key(leader_key);
  if (expected.empty()) {
    guard.set_version(0);
  } else {
    guard.set_target(etcd::Compare::VALUE);
    guard.set_value(expected);
  }
  etcd::PutRequest& put = *request.add_success()->mutable_request_put();
  put.set_key(leader_key);
  put.set_value(next);
  // With two operations, even an empty transaction exceeds the limit of a sole voter.
  request.add_success()->mutable_request_range()->set_key(leader_key);
  request.add_failure()->mutable_request_range()->set_key(leader_key);
  return request;
}

std::string GetFirstValue(const etcd::RangeResponse& response) {
  return response.kvs().empty() ? std::string() : response.kvs(0).value();
}

}  // namespace

CellStorage::CellStorage(const CampaignConfig& config)
    : cell_name_(config.cell_name),
      cell_prefix_(GetCellPrefix(cell_name_)),
      leader_key_(cell_prefix_ + kLeaderKey),
      members_(config.member_channels.begin(), config.member_channels.end()) {}

template <typename Attempt>
auto CellStorage::Retry(const RetryLimit& limit, size_t request_bytes, Attempt attempt) {
  static prometheus::Counter& failure_counter =
      GetCounter("metadata_failed_requests_total", "etcd requests that failed or timed out.");
  milliseconds timeout =
      kFirstAttemptTimeout + milliseconds(request_bytes / kRequestBytesPerMillisecond);
  // A pause of this process counts as one attempt at most, however long it lasts.
  for (Clock::duration elapsed{};;) {
    const Clock::time_point start_time = Clock::now();
    auto result = attempt(members_[member_index_], timeout);
    if (result.ok()) return result;
    failure_counter.Increment();
    SkipMember();
    elapsed += std::min<Clock::duration>(Clock::now() - start_time, timeout) + kRetryDelay;
    if (elapsed >= limit.timeout || !SleepUnlessStopped(kRetryDelay, limit.stop_token)) {
      return result;
    }
    if (absl::IsDeadlineExceeded(result.status())) {
      timeout = std::min(timeout * 3 / 2, kMaxAttemptTimeout);
    }
  }
}

absl::StatusOr<std::string> CellStorage::ReadValue(const std::string& key) {
  return Retry({}, 0, [&](const EtcdClient& member, milliseconds timeout) {
    return member.ReadValue(key, 2 * timeout);
  });
}

absl::Status CellStorage::Advance(const std::string& expected, const std::string& next,
                                  WriteSet&& writes, const RetryLimit& limit) {
  etcd::TxnRequest request = MakeGuardedRequest(leader_key_, expected, next);
  for (auto& [key, value] : writes) {
    etcd::RequestOp& operation = *request.add_success();
    if (value) {
      operation.mutable_request_put()->set_key(cell_prefix_ + key);
      operation.mutable_request_put()->set_value(*std::move(value));
    } else {
      operation.mutable_request_delete_range()->set_key(cell_prefix_ + key);
    }
  }
  const auto response =
      Retry(limit, request.ByteSizeLong(), [&](const EtcdClient& member, milliseconds timeout) {
        return member.RunTransaction(request, timeout);
      });
  if (!response.ok()) {
    return MakeError(ErrorCode::kUnavailable, "no etcd member confirmed the transaction: " +
                                                  std::string(response.status().message()));
  }
  if (!response->succeeded() && GetFirstValue(response->responses(0).response_range()) != next) {
    return MakeError(ErrorCode::kFailedPrecondition, "another coordinator has taken over the cell");
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> CellStorage::ReadAgreedLeaderRecord() const {
  std::vector<std::string> copies;
  for (size_t count = 0; count < members_.size(); ++count) {
    const EtcdClient& member = members_[(member_index_ + count) % members_.size()];
    auto copy = member.ReadValue(leader_key_, kFirstAttemptTimeout);
    if (copy.ok()) copies.push_back(*std::move(copy));
    if (auto choice = ChooseLeaderRecord(copies)) return *std::move(choice);
  }
  return MakeError(ErrorCode::kUnavailable, "no two etcd members returned the leader record");
}

absl::StatusOr<StoredCell> CellStorage::ReadVerifiedCell(const v1::LeaderRecord& leader) const {
  std::set<uint64_t> expected_checksums;
  if (leader.has_content_checksum()) expected_checksums.insert(leader.content_checksum());
  absl::Status status;
  for (size_t count = 0; count < members_.size(); ++count) {
    absl::StatusOr<StoredCell> cell =
        members_[(member_index_ + count) % members_.size()].ReadCell(cell_name_);
    status.Update(cell.status());
    if (!cell.ok()) continue;
    // A member that was paused can return old data to a linearizable read (etcd issue 20418).
    const auto stored_leader = ParseLeaderRecord(cell->leader_record);
    if (!stored_leader.ok() || stored_leader->session_id() != leader.session_id()) {
      status.Update(MakeError(ErrorCode::kUnavailable, "a member has another leader record"));
      continue;
    }
    if (expected_checksums.contains(cell->content_checksum)) return cell;
    if (!leader.has_content_checksum()) expected_checksums.insert(cell->content_checksum);
  }
  KL_RETURN_IF_ERROR(status);
  return MakeError(ErrorCode::kDataLoss,
                   fmt::format("the records of cell {} are damaged on every metadata node; restore "
                               "a metadata directory",
                               cell_name_));
}

}  // namespace keylease::metadata
