#include "metadata/shard_storage.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "absl/strings/numbers.h"
#include "base/metrics.h"
#include "runtime/combinators.h"
#include "runtime/synchronization.h"

namespace keylease::metadata {
namespace {

using std::chrono::milliseconds;

// A request that reaches a paused member or leader blocks for seconds, so attempts are short. They
// get longer with the request's size, and with each timeout in case the members are only slow.
constexpr Duration kFirstAttemptTimeout = milliseconds(400);
constexpr Duration kMaxAttemptTimeout = milliseconds(4000);
constexpr Duration kCongestedAttemptTimeout = milliseconds(2000);
constexpr Duration kReadTimeout = milliseconds(800);
constexpr Duration kReadHedgeDelay = milliseconds(200);
constexpr size_t kRequestBytesPerMillisecond = 4096;
constexpr Duration kRetryDelay = milliseconds(20);

std::string GetFirstValue(const etcd::RangeResponse& response) {
  return response.kvs().empty() ? std::string() : response.kvs(0).value();
}

}  // namespace

ShardStorage::ShardStorage(Runtime& runtime, EtcdMembers members, std::string shard_name)
    : runtime_(&runtime),
      members_(std::move(members)),
      shard_name_(std::move(shard_name)),
      shard_prefix_(GetShardPrefix(shard_name_)),
      leader_key_(shard_prefix_ + kLeaderKey),
      // Outside the shard's prefix, because a standby writes it and no checksum covers it.
      handover_key_(fmt::format("{}{}:handover", kShardRoot, shard_name_)) {}

void ShardStorage::RecordFailure() {
  static prometheus::Counter& failure_counter =
      GetCounter("metadata_failed_requests_total", "etcd requests that failed or timed out.");
  failure_counter.Increment();
  SkipMember();
}

Task<absl::StatusOr<std::string>> ShardStorage::ReadValue(std::string key) {
  const TimePoint deadline = runtime_->GetTime() + kReadTimeout;
  absl::StatusOr<std::string> value = MakeTimeoutError(kReadTimeout);
  Condition attempt_finished(*runtime_);
  size_t finished_count = 0;
  TaskGroup attempts;
  for (size_t started_count = 0; finished_count < members_.size();) {
    const Duration timeout = deadline - runtime_->GetTime();
    if (timeout <= Duration::zero()) break;
    const size_t previous_count = finished_count;
    if (started_count < members_.size()) {
      const size_t index = (member_index_ + started_count++) % members_.size();
      attempts.Spawn(ForwardResult(members_[index]->ReadValue(key, timeout), [&, index](auto read) {
        ++finished_count;
        if (value.ok()) return;
        value = std::move(read);
        if (value.ok()) member_index_ = index;
        attempt_finished.NotifyAll();
      }));
    }
    if (finished_count == previous_count) {
      co_await WhenAny(*runtime_, attempt_finished.Wait(),
                       runtime_->Sleep(std::min(timeout, kReadHedgeDelay)));
    }
    if (value.ok()) co_return value;
  }
  RecordFailure();
  co_return value;
}

Task<absl::Status> ShardStorage::RequestHandover(uint64_t epoch) {
  etcd::TxnRequest request;
  AddPut(handover_key_, std::to_string(epoch), request);
  co_return (co_await RetryTransaction(std::move(request), {})).status();
}

Task<absl::StatusOr<std::string>> ShardStorage::ReadAgreedLeaderRecord() const {
  AsyncQueue<absl::StatusOr<std::string>> responses(*runtime_);
  TaskGroup reads;
  for (const auto& member : members_) {
    reads.Spawn(ForwardResult(member->ReadValue(leader_key_, kMaxAttemptTimeout),
                              [&](auto response) { responses.Push(std::move(response)); }));
  }
  std::vector<std::string> copies;
  for (size_t count = 0; count < members_.size(); ++count) {
    absl::StatusOr<std::string> response = co_await responses.Pop();
    if (response.ok()) copies.push_back(*std::move(response));
    if (auto choice = ChooseLeaderRecord(copies)) co_return *std::move(choice);
  }
  co_return MakeError(ErrorCode::kUnavailable, "no two etcd members returned the leader record");
}

Task<absl::StatusOr<etcd::TxnResponse>> ShardStorage::RetryTransaction(etcd::TxnRequest request,
                                                                       Duration timeout) {
  Duration attempt_timeout =
      kFirstAttemptTimeout + milliseconds(request.ByteSizeLong() / kRequestBytesPerMillisecond);
  if (is_link_congested_) attempt_timeout = std::max(attempt_timeout, kCongestedAttemptTimeout);
  std::optional<etcd::TxnResponse> first_response;
  std::optional<Promise<absl::Status>> latest_attempt;
  int timeout_count = 0;
  TaskGroup attempts;
  // A pause of this process counts as one attempt at most, however long it lasts.
  for (Duration elapsed{};;) {
    const TimePoint start_time = runtime_->GetTime();
    Future<absl::Status> finished(*runtime_);
    latest_attempt = finished.GetPromise();
    // An attempt stays open beside the next ones, because a slow link delays those as much.
    Duration call_timeout = std::max(attempt_timeout, timeout - elapsed);
    attempts.Spawn(ForwardResult(members_[member_index_]->RunTransaction(request, call_timeout),
                                 [&, index = member_index_, promise = finished.GetPromise()](
                                     absl::StatusOr<etcd::TxnResponse> response) {
                                   promise.SetValue(response.status());
                                   if (!response.ok() || first_response) return;
                                   first_response = *std::move(response);
                                   // The member of a later attempt may be lost.
                                   member_index_ = index;
                                   latest_attempt->SetValue(absl::OkStatus());
                                 }));
    const absl::Status status =
        co_await WithTimeout(*runtime_, attempt_timeout, AwaitFuture(std::move(finished)));
    if (first_response) co_return *std::move(first_response);
    RecordFailure();
    elapsed += std::min(runtime_->GetTime() - start_time, attempt_timeout) + kRetryDelay;
    if (elapsed >= timeout) {
      co_return MakeError(ErrorCode::kUnavailable, "no etcd member confirmed the transaction: " +
                                                       std::string(status.message()));
    }
    // While etcd elects a leader, each member times out once without being slow.
    if (absl::IsDeadlineExceeded(status) &&
        (++timeout_count >= kMinMemberCount || is_link_congested_)) {
      attempt_timeout = std::min(attempt_timeout * 3 / 2, kMaxAttemptTimeout);
    }
    co_await runtime_->Sleep(kRetryDelay);
    if (first_response) co_return *std::move(first_response);
  }
}

Task<absl::StatusOr<uint64_t>> ShardStorage::CompareAndSwap(std::string expected, std::string next,
                                                            WriteSet writes, Duration timeout) {
  etcd::TxnRequest request = MakeGuardedTransaction(leader_key_, std::move(expected));
  request.add_failure()->mutable_request_range()->set_key(leader_key_);
  // With these two operations, every transaction exceeds the limit of a sole voter.
  request.add_success()->mutable_request_range()->set_key(handover_key_);
  AddPut(leader_key_, next, request);
  for (auto& [key, value] : writes) {
    if (value) {
      AddPut(shard_prefix_ + key, *std::move(value), request);
    } else {
      request.add_success()->mutable_request_delete_range()->set_key(shard_prefix_ + key);
    }
  }
  KL_CO_ASSIGN_OR_RETURN(const etcd::TxnResponse response,
                         co_await RetryTransaction(std::move(request), timeout));
  const std::string value = GetFirstValue(response.responses(0).response_range());
  if (!response.succeeded() && value != next) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "another coordinator has taken over the shard");
  }
  uint64_t handover_epoch = 0;
  co_return response.succeeded() && absl::SimpleAtoi(value, &handover_epoch) ? handover_epoch : 0;
}

Task<absl::StatusOr<StoredShard>> ShardStorage::ReadShardSince(std::string session_id,
                                                               uint64_t min_sequence) const {
  for (size_t count = 0; count < members_.size(); ++count) {
    absl::StatusOr<StoredShard> shard =
        co_await members_[(member_index_ + count) % members_.size()]->ReadShard(shard_name_);
    const absl::StatusOr<v1::LeaderRecord> leader =
        shard.ok() ? VerifyShard(*shard) : shard.status();
    if (leader.ok() && leader->session_id() == session_id && leader->sequence() >= min_sequence) {
      co_return shard;
    }
  }
  co_return MakeError(
      ErrorCode::kUnavailable,
      fmt::format("no etcd member returned the current records of shard {}", shard_name_));
}

Task<absl::StatusOr<StoredShard>> ShardStorage::ReadVerifiedShard(v1::LeaderRecord leader) const {
  std::set<uint64_t> expected_checksums;
  if (leader.has_content_checksum()) expected_checksums.insert(leader.content_checksum());
  absl::Status status;
  int damaged_count = 0;
  for (size_t count = 0; count < members_.size(); ++count) {
    absl::StatusOr<StoredShard> shard =
        co_await members_[(member_index_ + count) % members_.size()]->ReadShard(shard_name_);
    status.Update(shard.status());
    if (!shard.ok()) continue;
    // A member that was paused can return old data to a linearizable read (etcd issue 20418).
    const auto stored_leader = ParseLeaderRecord(shard->leader_record);
    if (!stored_leader.ok() || stored_leader->session_id() != leader.session_id()) {
      status.Update(MakeError(ErrorCode::kUnavailable, "a member has another leader record"));
      continue;
    }
    if (expected_checksums.contains(shard->content_checksum)) co_return shard;
    if (!leader.has_content_checksum()) expected_checksums.insert(shard->content_checksum);
    ++damaged_count;
  }
  // A spare runs no etcd, so its error says nothing.
  if (damaged_count < kMinMemberCount) KL_CO_RETURN_IF_ERROR(status);
  co_return MakeError(ErrorCode::kDataLoss,
                      fmt::format("the records of shard {} are damaged on every metadata node; "
                                  "restore a metadata directory",
                                  shard_name_));
}

}  // namespace keylease::metadata
