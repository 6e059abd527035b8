#include "metadata/etcd_session.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "base/logging.h"
#include "base/metrics.h"
#include "base/status.h"

namespace keylease::metadata {
namespace {

// A batch stays within these unless its first commit alone exceeds them.
constexpr size_t kBatchMutationCount = 2048;
constexpr size_t kBatchBytes = size_t{1} << 20;
// Most of the members' CPU time is per transaction, not per record. So transactions that
// many callers share are spaced out, while that of a lone caller is followed by the next at once.
constexpr std::chrono::milliseconds kIntervalPerCommit{1};
constexpr std::chrono::milliseconds kMaxBatchInterval{20};

}  // namespace

EtcdSession::EtcdSession(const CampaignConfig& config, CellStorage storage, v1::LeaderRecord record)
    : config_(config),
      epoch_(record.epoch()),
      recovery_marker_(record.recovery_marker()),
      storage_(std::move(storage)),
      record_(std::move(record)),
      callback_thread_([this](const std::stop_token& stop) { RunCallbacks(stop); }),
      writer_thread_([this](const std::stop_token& stop) { RunWriter(stop); }) {}

EtcdSession::~EtcdSession() {
  // The writer queues the last callbacks, so it must end first.
  writer_thread_ = {};
  callback_thread_ = {};
}

absl::Status EtcdSession::LoadSnapshot(absl::StatusOr<StoredCell> cell, StatusCallback on_lost) {
  KL_RETURN_IF_ERROR(cell.status());
  // The recovery of a long log must not delay the heartbeat.
  CommitLog log(epoch_, config_.log_retention);
  KL_ASSIGN_OR_RETURN(Snapshot snapshot, log.Recover(*std::move(cell), CommitLog::Clock::now()));
  {
    const std::lock_guard lock(log_mutex_);
    log_ = std::move(log);
  }
  const auto confirmation = std::make_shared<std::promise<void>>();
  Commit({}, [confirmation](const absl::Status& /*status*/) { confirmation->set_value(); });
  confirmation->get_future().wait();
  const std::lock_guard lock(mutex_);
  snapshot_ = std::move(snapshot);
  on_lost_ = std::move(on_lost);
  return status_;
}

Snapshot EtcdSession::TakeSnapshot() {
  const std::lock_guard lock(mutex_);
  return std::exchange(snapshot_, {});
}

void EtcdSession::Commit(std::vector<Mutation> mutations, StatusCallback done) {
  size_t byte_count = 0;
  for (const Mutation& mutation : mutations) {
    byte_count += mutation.key.size() + (mutation.value ? mutation.value->size() : 0);
  }
  const bool is_awaited = done != nullptr;
  std::unique_lock lock(mutex_);
  if (!status_.ok()) return QueueCallback(std::move(done));
  commits_.push_back({std::move(mutations), byte_count, std::move(done)});
  if (!is_awaited || std::exchange(is_batch_due_, true)) return;
  lock.unlock();
  commit_queued_.notify_one();
}

void EtcdSession::QueueCallback(StatusCallback callback) {
  if (!callback) return;
  callbacks_.emplace_back(std::move(callback), status_);
  callback_queued_.notify_one();
}

void EtcdSession::RunCallbacks(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (callback_queued_.wait(lock, stop_token, [this] { return !callbacks_.empty(); })) {
    auto callbacks = std::exchange(callbacks_, {});
    lock.unlock();
    for (const auto& [callback, status] : callbacks) callback(status);
    callbacks.clear();
    lock.lock();
  }
}

void EtcdSession::RunWriter(const std::stop_token& stop_token) {
  absl::Status status;
  while (status.ok()) {
    std::vector<PendingCommit> batch = TakeBatch(stop_token);
    const CellStorage::Clock::time_point next_batch_time =
        CellStorage::Clock::now() + UpdateBatchInterval(batch);
    const bool is_closing = stop_token.stop_requested();
    status = is_closing ? absl::CancelledError("it was closed") : WriteBatch(batch, stop_token);
    if (is_closing) Resign();

    std::unique_lock lock(mutex_);
    if (!status.ok()) {
      status_ =
          MakeError(ErrorCode::kUnavailable, fmt::format("the session of epoch {} has ended: {}",
                                                         epoch_, std::string(status.message())));
      if (!stop_token.stop_requested()) QueueCallback(std::move(on_lost_));
      std::move(commits_.begin(), commits_.end(), std::back_inserter(batch));
      commits_.clear();
    }
    for (PendingCommit& commit : batch) QueueCallback(std::move(commit.done));
    const bool is_full = commits_.size() >= kBatchMutationCount / 4;
    lock.unlock();
    if (!is_full) std::this_thread::sleep_until(next_batch_time);
  }
  LogEvent(LogLevel::kInfo, "cell_session_ended", {{"epoch", epoch_}, {"reason", status}});
}

std::vector<EtcdSession::PendingCommit> EtcdSession::TakeBatch(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  commit_queued_.wait_for(lock, stop_token, config_.heartbeat_interval,
                          [this] { return is_batch_due_; });
  std::vector<PendingCommit> batch;
  size_t mutation_count = 0;
  size_t byte_count = 0;
  for (; !commits_.empty(); commits_.pop_front()) {
    mutation_count += commits_.front().mutations.size();
    byte_count += commits_.front().byte_count;
    if (!batch.empty() && (mutation_count > kBatchMutationCount || byte_count > kBatchBytes)) break;
    batch.push_back(std::move(commits_.front()));
  }
  is_batch_due_ = !commits_.empty();
  return batch;
}

CellStorage::Clock::duration EtcdSession::UpdateBatchInterval(
    const std::vector<PendingCommit>& batch) {
  const size_t awaited_count =
      std::count_if(batch.begin(), batch.end(),
                    [](const PendingCommit& commit) { return commit.done != nullptr; });
  // One large batch alone, such as a client's list of deletions, is no sign of load.
  const size_t sustained_count =
      std::min(awaited_count, std::exchange(last_awaited_count_, awaited_count));
  return std::min<CellStorage::Clock::duration>(sustained_count * kIntervalPerCommit,
                                                kMaxBatchInterval);
}

absl::Status EtcdSession::WriteBatch(std::vector<PendingCommit>& batch,
                                     const std::stop_token& stop_token) {
  static prometheus::Counter& record_counter =
      GetCounter("metadata_written_records_total", "Records put into or deleted from etcd.");
  static prometheus::Histogram& duration_histogram = GetDurationHistogram(
      "metadata_transaction_seconds", "Duration of etcd transactions, retries included.");
  std::vector<Mutation> mutations;
  for (PendingCommit& commit : batch) {
    if (commit.mutations.size() > kMaxCommitMutationCount || commit.byte_count > kMaxCommitBytes) {
      return MakeError(
          ErrorCode::kLimitExceeded,
          fmt::format("a commit of {} mutations and {} bytes exceeds the limits of {} and {}",
                      commit.mutations.size(), commit.byte_count, kMaxCommitMutationCount,
                      kMaxCommitBytes));
    }
    std::move(commit.mutations.begin(), commit.mutations.end(), std::back_inserter(mutations));
  }
  const size_t record_count = mutations.size();
  const CellStorage::Clock::time_point start_time = CellStorage::Clock::now();
  const std::string expected = EncodeLeaderRecord(record_);
  WriteSet writes;
  if (const std::lock_guard lock(log_mutex_); log_) {
    KL_ASSIGN_OR_RETURN(writes, log_->Append(std::move(mutations), start_time));
    record_.set_content_checksum(log_->GetContentChecksum());
  }
  record_.set_sequence(record_.sequence() + 1);
  KL_RETURN_IF_ERROR(storage_.Advance(expected, EncodeLeaderRecord(record_), std::move(writes),
                                      {config_.commit_timeout, stop_token}));
  record_counter.Increment(static_cast<double>(record_count));
  duration_histogram.Observe(
      std::chrono::duration<double>(CellStorage::Clock::now() - start_time).count());
  return absl::OkStatus();
}

void EtcdSession::Resign() {
  const std::string expected = EncodeLeaderRecord(record_);
  record_.set_resigned(true);
  // If this fails, a standby takes over after its timeout instead.
  storage_.Advance(expected, EncodeLeaderRecord(record_), {}, {}).IgnoreError();
}

}  // namespace keylease::metadata
