#include "metadata/cell_storage.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/metrics.h"
#include "base/object_names.h"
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
// etcd limits a page by records only, and a page above kMaxMessageBytes cannot be received. The
// smallest page fits even with records of the largest size.
constexpr int64_t kMinPageRecordCount = kMaxMessageBytes / kMaxCommitBytes / 2;
constexpr int64_t kMaxPageRecordCount = 8192;
constexpr size_t kTypicalPageBytes = size_t{4} << 20;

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
    : cell_prefix_(fmt::format("/keylease/cells/{}/", config.cell_name)),
      leader_key_(cell_prefix_ + "leader"),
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
    member_index_ = (member_index_ + 1) % members_.size();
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
  etcd::RangeRequest request;
  request.set_key(key);
  KL_ASSIGN_OR_RETURN(const etcd::RangeResponse response,
                      Retry({}, 0, [&](const EtcdClient& member, milliseconds timeout) {
                        return member.ReadRange(request, 2 * timeout);
                      }));
  return GetFirstValue(response);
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
  written_revision_ = response->header().revision();
  return absl::OkStatus();
}

absl::StatusOr<Snapshot> CellStorage::ReadPrefix(const std::string& prefix,
                                                 const RetryLimit& limit) {
  const std::string full_prefix = cell_prefix_ + prefix;
  etcd::RangeRequest request;
  request.set_key(full_prefix);
  request.set_range_end(GetPrefixEnd(full_prefix));
  request.set_limit(kMaxPageRecordCount);
  const auto read_page = [&](const EtcdClient& member,
                             milliseconds timeout) -> absl::StatusOr<etcd::RangeResponse> {
    absl::StatusOr<etcd::RangeResponse> result = member.ReadRange(request, timeout);
    if (!result.ok()) request.set_limit(kMinPageRecordCount);
    KL_ASSIGN_OR_RETURN(etcd::RangeResponse page, std::move(result));
    if (page.ByteSizeLong() < kTypicalPageBytes) {
      request.set_limit(std::min(4 * request.limit(), kMaxPageRecordCount));
    }
    // A member that was paused can answer a linearizable read with old data (etcd issue 20418).
    if (page.header().revision() < written_revision_) {
      return MakeError(ErrorCode::kUnavailable,
                       fmt::format("etcd answered at revision {}, before the written revision {}",
                                   page.header().revision(), written_revision_));
    }
    return page;
  };
  Snapshot snapshot;
  for (bool has_more = true; has_more;) {
    KL_ASSIGN_OR_RETURN(etcd::RangeResponse page, Retry(limit, kTypicalPageBytes, read_page));
    for (etcd::KeyValue& record : *page.mutable_kvs()) {
      snapshot.emplace_hint(snapshot.end(), record.key().substr(full_prefix.size()),
                            std::move(*record.mutable_value()));
    }
    has_more = page.more();
    if (has_more) request.set_key(page.kvs().rbegin()->key() + '\0');
  }
  return snapshot;
}

}  // namespace keylease::metadata
