#include "store/replica/peer_follower.h"

#include <condition_variable>

#include "base/logging.h"
#include "base/metrics.h"
#include "base/object_names.h"
#include "runtime/await.h"
#include "runtime/periodic_thread.h"

namespace keylease::store {
namespace {

constexpr std::chrono::milliseconds kCatchUpInterval{25};
constexpr uint64_t kMaxInFlightBytes = uint64_t{32} << 20;

// Bounds the bytes of the asynchronous calls in progress, and collects their first error.
class CallWindow {
 public:
  ~CallWindow() { WaitForAll().IgnoreError(); }

  // Waits for space and returns the callback of a new call.
  Committer::StatusCallback AddCall(uint64_t byte_count) {
    std::unique_lock lock(mutex_);
    call_ended_.wait(lock, [this] { return byte_count_ < kMaxInFlightBytes; });
    byte_count_ += byte_count + 1;
    return [this, byte_count](const absl::Status& status) {
      const std::lock_guard callback_lock(mutex_);
      status_.Update(status);
      byte_count_ -= byte_count + 1;
      call_ended_.notify_one();
    };
  }

  absl::Status GetFirstError() {
    const std::lock_guard lock(mutex_);
    return status_;
  }

  absl::Status WaitForAll() {
    std::unique_lock lock(mutex_);
    call_ended_.wait(lock, [this] { return byte_count_ == 0; });
    return status_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable call_ended_;
  // Each call counts one more byte, so that this is zero only without calls.
  uint64_t byte_count_ = 0;
  absl::Status status_;
};

}  // namespace

PeerFollower::PeerFollower(Context& context, Peer& peer)
    : context_(context), peer_(peer), thread_(StartPeriodicThread([this](const std::stop_token&) {
        const absl::Status status = RunRound();
        const std::lock_guard lock(mutex_);
        if (!status.ok() && last_error_.ok() && is_caught_up_) {
          LogEvent(LogLevel::kWarning, "anti_entropy_failed", {{"error", status}});
        }
        last_error_ = status;
        return is_caught_up_ ? context_.options.anti_entropy_interval : kCatchUpInterval;
      })) {}

absl::Status PeerFollower::GetLastError() const {
  const std::lock_guard lock(mutex_);
  return last_error_;
}

absl::Status PeerFollower::RunRound() {
  // Only these sequential calls set the incarnation, so a delayed message cannot restore an old
  // one.
  KL_ASSIGN_OR_RETURN(const v1::StoreResponse response, peer_.Call({}));
  const uint64_t incarnation = response.incarnations(static_cast<int>(peer_.GetSlot()));
  if (peer_incarnation_.exchange(incarnation) != incarnation) observed_heads_.clear();
  if (response.applied_sequences_size() == kReplicaCount) {
    context_.applied_sequences[peer_.GetSlot()] =
        response.applied_sequences(static_cast<int>(context_.slot));
  }
  if (is_caught_up_) {
    const std::optional<v1::LogPosition> head = TakeDelayedHead(response.log_head());
    return head ? FollowLog(*head) : absl::OkStatus();
  }
  if (response.is_rebuilding()) context_.has_rebuilt_peer = true;
  // What the peer commits after this head is acknowledged with the present incarnation, so a client
  // does not count it together with an acknowledgment of an earlier process in this slot.
  if (response.incarnations(static_cast<int>(context_.slot)) != context_.incarnation) {
    return MakeError(ErrorCode::kUnavailable, "a peer has not yet connected to this process");
  }
  KL_RETURN_IF_ERROR(FollowLog(response.log_head()));
  is_caught_up_ = true;
  return absl::OkStatus();
}

std::optional<v1::LogPosition> PeerFollower::TakeDelayedHead(const v1::LogPosition& head) {
  const Clock::time_point now = Clock::now();
  observed_heads_.emplace_back(now + context_.options.anti_entropy_delay, head);
  std::optional<v1::LogPosition> delayed_head;
  for (; !observed_heads_.empty() && observed_heads_.front().first <= now;
       observed_heads_.pop_front()) {
    delayed_head = observed_heads_.front().second;
  }
  return delayed_head;
}

absl::Status PeerFollower::FollowLog(const v1::LogPosition& head) {
  KL_ASSIGN_OR_RETURN(v1::LogPosition cursor,
                      context_.store.GetIndex().GetPeerCursor(peer_.GetSlot()));
  while (cursor.incarnation() != head.incarnation() || cursor.sequence() < head.sequence()) {
    v1::StoreRequest request;
    *request.mutable_read_log()->mutable_after() = cursor;
    request.mutable_read_log()->set_last_sequence(head.sequence());
    const absl::StatusOr<v1::StorePage> page = RequestPage(std::move(request));
    if (HasErrorCode(page.status(), ErrorCode::kFailedPrecondition)) return CompareAllNames(head);
    KL_RETURN_IF_ERROR(page.status());
    KL_RETURN_IF_ERROR(ApplyPage(*page));
    cursor = page->last_position();
    KL_RETURN_IF_ERROR(SaveCursor(cursor));
  }
  return absl::OkStatus();
}

absl::Status PeerFollower::CompareAllNames(const v1::LogPosition& head) {
  v1::StoreRequest request;
  request.mutable_scan()->set_limit(kMaxListLimit);
  v1::NameRange& range = *request.mutable_scan()->mutable_range();
  range.set_end(GetPrefixEnd(""));
  while (range.begin() < range.end()) {
    KL_ASSIGN_OR_RETURN(const v1::StorePage page, RequestPage(request));
    KL_RETURN_IF_ERROR(ApplyPage(page));
    range.set_begin(page.end());
  }
  return SaveCursor(head);
}

absl::StatusOr<v1::StorePage> PeerFollower::RequestPage(v1::StoreRequest request) {
  KL_ASSIGN_OR_RETURN(v1::StoreResponse response, peer_.Call(std::move(request)));
  if (response.incarnations(static_cast<int>(peer_.GetSlot())) != peer_incarnation_) {
    return MakeError(ErrorCode::kUnavailable, "a peer restarted while its changes were read");
  }
  return std::move(*response.mutable_page());
}

absl::Status PeerFollower::ApplyPage(const v1::StorePage& page) {
  const RecentChanges& recent_changes = context_.store.GetIndex().GetRecentChanges();
  CallWindow window;
  for (const v1::NameRange& tombstone : page.tombstones()) {
    if (recent_changes.Contains(tombstone)) continue;
    KL_ASSIGN_OR_RETURN(const bool is_known, context_.store.GetIndex().IsRangeDeleted(tombstone));
    if (!is_known) context_.committer.CommitAsync(tombstone, window.AddCall(0));
  }
  KL_RETURN_IF_ERROR(window.WaitForAll());

  const std::lock_guard lock(context_.copy_mutex);
  for (const v1::StoredObject& object : page.objects()) {
    if (recent_changes.Contains(object)) continue;
    KL_ASSIGN_OR_RETURN(const NameState local, context_.store.GetIndex().FindName(object.name()));
    if (local.entry) {
      if (local.entry->digest() != object.digest()) context_.repairer.RequestRepair(object.name());
    } else if (!local.is_deleted) {
      KL_RETURN_IF_ERROR(window.GetFirstError());
      CopyObjectAsync(object, window.AddCall(object.size()));
    }
  }
  return window.WaitForAll();
}

void PeerFollower::CopyObjectAsync(const v1::StoredObject& object, Committer::StatusCallback done) {
  static prometheus::Counter& copied_bytes =
      GetCounter("store_copied_bytes_total", "Content bytes fetched by catch-up and anti-entropy");
  const auto store_object = [this, object, done](SharedBytes content) {
    const bool has_content = content != nullptr;
    context_.committer.CommitAsync(
        ObjectWrite{object, std::move(content)},
        [this, name = object.name(), has_content, done](const absl::Status& status) {
          const bool is_conflict = HasErrorCode(status, ErrorCode::kAlreadyExists);
          if (!has_content || is_conflict) context_.repairer.RequestRepair(name);
          done(is_conflict || HasErrorCode(status, ErrorCode::kDeleted) ? absl::OkStatus()
                                                                        : status);
        });
  };
  // Neither a full disk nor a corrupt copy stops catch-up, and the name must not appear unused.
  if (!context_.store.CheckFreeSpace(object).ok()) return store_object(nullptr);
  peer_.FetchAsync(object, [this, object, store_object,
                            done = std::move(done)](absl::StatusOr<std::string> content) {
    if (HasErrorCode(content.status(), ErrorCode::kDeleted)) {
      return context_.committer.CommitAsync(MakeRange(object.name()), done);
    }
    // The peer has replaced the content, and a later log entry says so.
    if (HasErrorCode(content.status(), ErrorCode::kNotFound)) return done(absl::OkStatus());
    if (HasErrorCode(content.status(), ErrorCode::kDataLoss)) return store_object(nullptr);
    if (!content.ok()) return done(content.status());
    copied_bytes.Increment(static_cast<double>(content->size()));
    store_object(std::make_shared<std::string>(*std::move(content)));
  });
}

absl::Status PeerFollower::SaveCursor(const v1::LogPosition& position) {
  return AwaitResult<absl::Status>([&](auto done) {
    context_.committer.CommitAsync(PeerCursor{peer_.GetSlot(), position}, done);
  });
}

}  // namespace keylease::store
