#include "metadata/shard_session.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/logging.h"
#include "base/metrics.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace keylease::metadata {
namespace {

// A batch stays within these unless its first commit alone exceeds them.
constexpr size_t kBatchMutationCount = kMaxCommitMutationCount;
constexpr size_t kBatchBytes = size_t{3} << 20;
// Of a batch before its compression, and of a checkpoint.
constexpr size_t kCongestedBatchBytes = size_t{16} << 10;
constexpr size_t kCongestedCheckpointBytes = size_t{2} << 10;
// Most of the members' CPU time is per transaction, not per record. So transactions that
// many callers share are spaced out, while that of a lone caller is followed by the next at once.
constexpr Duration kIntervalPerWaiter = std::chrono::milliseconds(1);
constexpr Duration kMaxBatchInterval = std::chrono::milliseconds(20);

Task<absl::Status> ConfirmLeadership(ShardSession& session) {
  co_await session.WaitUntilDurable();
  co_return absl::OkStatus();
}

}  // namespace

ShardSession::ShardSession(Runtime& runtime, const SessionOptions& options, ShardStorage storage,
                           v1::LeaderRecord record)
    : runtime_(runtime),
      options_(options),
      storage_(std::move(storage)),
      record_(std::move(record)) {
  writer_.Spawn(RunWriter());
}

Task<absl::Status> ShardSession::LoadSnapshot() {
  KL_CO_ASSIGN_OR_RETURN(StoredShard shard, co_await storage_.ReadVerifiedShard(record_));
  // The recovery of a long log must not delay the heartbeat.
  const auto log = std::make_shared<CommitLog>(GetEpoch(), options_.log_retention);
  KL_CO_ASSIGN_OR_RETURN(snapshot_, co_await RunOnPool(runtime_, Pool::kHashing,
                                                       [log, shard = std::move(shard),
                                                        now = runtime_.GetTime()]() mutable {
                                                         return log->Recover(std::move(shard), now);
                                                       }));
  log_ = std::move(*log);
  co_return co_await WhenAny(runtime_, ConfirmLeadership(*this), WaitUntilEnded());
}

Task<Snapshot> ShardSession::ReadSnapshot() {
  co_await WaitUntilDurable();
  const uint64_t min_sequence = durable_sequence_;
  absl::StatusOr<StoredShard> shard = co_await RetryUntil(
      runtime_, runtime_.GetTime() + options_.commit_timeout, {},
      [&] { return storage_.ReadShardSince(record_.session_id(), min_sequence); });
  absl::StatusOr<Snapshot> snapshot = co_await RunOnPool(
      runtime_, Pool::kHashing,
      [shard = std::move(shard), epoch = GetEpoch()]() mutable -> absl::StatusOr<Snapshot> {
        KL_RETURN_IF_ERROR(shard.status());
        return CommitLog(epoch, {}).Recover(*std::move(shard), {});
      });
  if (snapshot.ok()) co_return *std::move(snapshot);
  Close(snapshot.status());
  co_await WaitUntilCancelled();
  co_return Snapshot();
}

void ShardSession::Commit(std::vector<Mutation> mutations) {
  QueueEntry* const open_entry = std::exchange(open_entry_, nullptr);
  if (open_entry != nullptr) {
    SealedCommit sealed = std::exchange(seal_, nullptr)();
    open_entry->other_waiter_count = sealed.waiter_count;
    std::ranges::move(mutations, std::back_inserter(sealed.mutations));
    mutations = std::move(sealed.mutations);
  }
  size_t byte_count = 0;
  for (const Mutation& mutation : mutations) {
    byte_count += mutation.key.size() + (mutation.value ? mutation.value->size() : 0);
  }
  if (mutations.size() > kMaxCommitMutationCount || byte_count > kMaxCommitBytes) {
    Close(MakeError(
        ErrorCode::kLimitExceeded,
        fmt::format("a commit of {} mutations and {} bytes exceeds the limits of {} and {}",
                    mutations.size(), byte_count, kMaxCommitMutationCount, kMaxCommitBytes)));
  }
  if (!close_reason_.ok()) return;
  QueueEntry& entry = open_entry != nullptr ? *open_entry : queue_.emplace_back();
  entry.mutations = std::move(mutations);
  entry.byte_count = byte_count;
}

void ShardSession::OpenCommit(CommitSealer seal) {
  open_entry_ = &queue_.emplace_back();
  seal_ = std::move(seal);
}

Task<void> ShardSession::WaitUntilDurable() {
  Future<> durable(runtime_);
  if (close_reason_.ok()) {
    queue_.push_back({.waiter = durable.GetPromise()});
    if (++queued_waiter_count_ == 1) batch_due_.NotifyAll();
  }
  co_await durable;
}

Task<void> ShardSession::WaitUntilCheckpointed() {
  co_await WaitUntilDurable();
  for (const uint64_t end_index = log_->ExpireSegments(); !log_->IsCheckpointed(end_index);) {
    co_await WaitUntilDurable();
  }
  // The transaction with the last writes may be in flight.
  co_await WaitUntilDurable();
}

void ShardSession::Close(absl::Status reason) {
  close_reason_.Update(std::move(reason));
  batch_due_.NotifyAll();
}

Task<absl::Status> ShardSession::WaitUntilEnded() {
  while (!has_ended_) co_await ended_.Wait();
  co_return close_reason_;
}

Task<void> ShardSession::RunWriter() {
  absl::Status status;
  while (status.ok()) {
    if (queued_waiter_count_ == 0 && queue_.size() < kBatchMutationCount && close_reason_.ok()) {
      co_await WhenAny(runtime_, batch_due_.Wait(), runtime_.Sleep(options_.heartbeat_interval));
    }
    if (open_entry_ != nullptr) Commit({});
    if (!close_reason_.ok()) break;
    Batch batch = TakeBatch();
    const TimePoint next_batch_time =
        runtime_.GetTime() + UpdateBatchInterval(batch.waiters.size() + batch.other_waiter_count);
    status = co_await WriteBatch(std::move(batch.mutations));
    if (!status.ok()) break;
    for (const Promise<>& waiter : batch.waiters) waiter.SetValue();
    const Duration delay = next_batch_time - runtime_.GetTime();
    if (delay > Duration::zero() && queue_.size() < kBatchMutationCount / 2) {
      co_await runtime_.Sleep(delay);
    }
  }
  close_reason_.Update(status);
  if (status.ok()) {
    const std::string expected = EncodeLeaderRecord(record_);
    record_.set_resigned(true);
    // If this fails, a standby takes over after its timeout instead.
    co_await IgnoreResult(storage_.CompareAndSwap(expected, EncodeLeaderRecord(record_), {}, {}));
  }
  LogEvent(LogLevel::kInfo, "cell_session_ended",
           {{"epoch", GetEpoch()}, {"reason", close_reason_}});
  has_ended_ = true;
  ended_.NotifyAll();
}

ShardSession::Batch ShardSession::TakeBatch() {
  const size_t max_byte_count = storage_.IsLinkCongested() ? kCongestedBatchBytes : kBatchBytes;
  Batch batch;
  for (size_t byte_count = 0; !queue_.empty(); queue_.pop_front()) {
    QueueEntry& entry = queue_.front();
    byte_count += entry.byte_count;
    const bool is_full = batch.mutations.size() + entry.mutations.size() > kBatchMutationCount ||
                         byte_count > max_byte_count;
    if (is_full && !batch.mutations.empty() && !entry.waiter) break;
    std::ranges::move(entry.mutations, std::back_inserter(batch.mutations));
    batch.other_waiter_count += entry.other_waiter_count;
    if (entry.waiter) batch.waiters.push_back(*std::move(entry.waiter));
  }
  queued_waiter_count_ -= batch.waiters.size();
  return batch;
}

Duration ShardSession::UpdateBatchInterval(size_t waiter_count) {
  // One large batch alone, such as a client's list of deletions, is no sign of load.
  const size_t sustained_count =
      std::min(waiter_count, std::exchange(last_waiter_count_, waiter_count));
  // One job has up to two waiters at each of its commits.
  constexpr size_t kIdleWaiterCount = 2;
  if (sustained_count <= kIdleWaiterCount) return {};
  return std::min<Duration>(sustained_count * kIntervalPerWaiter, kMaxBatchInterval);
}

Task<absl::Status> ShardSession::WriteBatch(std::vector<Mutation> mutations) {
  static prometheus::Counter& record_counter =
      GetCounter("metadata_written_records_total", "Records put into or deleted from etcd.");
  static prometheus::Histogram& duration_histogram = GetDurationHistogram(
      "metadata_transaction_seconds", "Duration of etcd transactions, retries included.");
  const size_t record_count = mutations.size();
  const TimePoint start_time = runtime_.GetTime();
  std::string expected = EncodeLeaderRecord(record_);
  WriteSet writes;
  if (log_) {
    log_->SetCheckpointLimit(storage_.IsLinkCongested() ? kCongestedCheckpointBytes : SIZE_MAX);
    KL_CO_ASSIGN_OR_RETURN(writes, log_->Append(std::move(mutations), start_time));
    record_.set_content_checksum(log_->GetContentChecksum());
  }
  record_.set_sequence(record_.sequence() + 1);
  record_.set_cluster_version(runtime_.GetClusterVersion());
  if (reachability_) *record_.mutable_reachability() = *reachability_;
  KL_CO_ASSIGN_OR_RETURN(
      const uint64_t handover_epoch,
      co_await storage_.CompareAndSwap(std::move(expected), EncodeLeaderRecord(record_),
                                       std::move(writes), options_.commit_timeout));
  durable_sequence_ = record_.sequence();
  record_counter.Increment(static_cast<double>(record_count));
  duration_histogram.Observe(ToSeconds(runtime_.GetTime() - start_time));
  // A request follows a published reachability, so an older one is from before a restore.
  if (handover_epoch == GetEpoch() && reachability_) {
    Close(MakeError(ErrorCode::kCancelled, "a standby reaches nodes that this leader does not"));
  }
  co_return absl::OkStatus();
}

}  // namespace keylease::metadata
