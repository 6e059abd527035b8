#include "store/replica/peer_follower.h"

#include <fmt/format.h>

#include "base/logging.h"
#include "base/metrics.h"
#include "runtime/combinators.h"
#include "store/client/abstention.h"
#include "store/client/membership.h"
#include "store/client/object_kind.h"
#include "store/replica/batch_copy.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

constexpr std::chrono::milliseconds kCatchUpInterval{25};
constexpr uint64_t kMaxCopyBytes = uint64_t{128} << 20;
constexpr uint64_t kMinCopyCostBytes = uint64_t{128} << 10;
// A comparison applies up to this many pages at once, and reads as many meanwhile.
constexpr size_t kMaxPageCount = 16;
constexpr size_t kMaxConcurrentSelectionCount = 128;

prometheus::Counter& GetCopiedBytesCounter() {
  static prometheus::Counter& counter =
      GetCounter("store_copied_bytes_total", "Content bytes fetched by catch-up and anti-entropy");
  return counter;
}

// What a page has and the local index lacks.
struct PageDifference {
  std::vector<Change> tombstones;
  std::vector<v1::StoredObject> objects;
  // These have other content here.
  std::vector<std::string> conflicting_names;
};

absl::StatusOr<PageDifference> ComparePage(const ObjectIndex& index, const v1::StorePage& page) {
  const RecentChanges& recent_changes = index.GetRecentChanges();
  PageDifference difference;
  for (const v1::NameRange& tombstone : page.tombstones()) {
    KL_RETURN_IF_ERROR(VerifyTombstone(tombstone));
    if (recent_changes.Contains(tombstone)) continue;
    KL_ASSIGN_OR_RETURN(const bool is_known, index.IsRangeDeleted(tombstone));
    if (!is_known) difference.tombstones.emplace_back(tombstone);
  }
  for (const v1::StoredObject& object : page.objects()) {
    if (recent_changes.Contains(object)) continue;
    KL_ASSIGN_OR_RETURN(const NameState local, index.FindName(object.name()));
    if (local.entry && local.entry->digest() != object.digest()) {
      difference.conflicting_names.push_back(object.name());
    } else if (!local.entry && !local.is_deleted) {
      difference.objects.push_back(object);
    }
  }
  return difference;
}

}  // namespace

PeerFollower::PeerFollower(Context& context, Peer& peer, Peer& other_peer)
    : context_(context),
      peer_(peer),
      other_peer_(other_peer),
      progress_{.is_caught_up = context.assignment.copied_slots[peer.GetSlot()]} {
  task_.Spawn(RunRounds());
}

Task<void> PeerFollower::RunRounds() {
  // After a failure of the index, this replica is reopened.
  const auto cursor = co_await context_.store.Call(
      [slot = GetPeerSlot()](LocalStore& store) { return store.GetIndex().GetPeerCursor(slot); });
  progress_.cursor = cursor.value_or(v1::LogPosition());
  while (true) {
    const absl::Status status = co_await RunRound();
    if (!status.ok() && progress_.last_error.ok() && progress_.is_caught_up) {
      LogEvent(LogLevel::kWarning, "anti_entropy_failed", {{"error", status}});
    }
    // A page that has changed in memory must be read again.
    if (HasErrorCode(status, ErrorCode::kDataLoss)) comparison_.reset();
    progress_.last_error = status;
    co_await context_.runtime.Sleep(context_.IsCaughtUp() ? context_.options.anti_entropy_interval
                                                          : kCatchUpInterval);
  }
}

Task<absl::Status> PeerFollower::RunRound() {
  v1::StoreRequest request;
  const v1::StoreGroup& group = context_.assignment.group;
  if (group.epoch() > 0) *request.mutable_membership() = group;
  const bool were_both_current =
      context_.IsCaughtUp() || context_.current_peer_count == kQuorumSize;
  const bool were_both_copied = context_.copied_slots.size() == kQuorumSize;
  const uint64_t copy_attempt = context_.copy_attempt;
  const SlotSet in_sync_slots = context_.in_sync_slots;
  const TimePoint start_time = context_.runtime.GetTime();
  // Only these sequential calls set the incarnation, so a delayed message cannot restore an old
  // one.
  const absl::StatusOr<v1::StoreResponse> description = co_await peer_.Call(std::move(request));
  progress_.is_peer_serving = description.ok() && description->is_serving();
  if (description.ok() && !description->is_disk_stalled()) {
    progress_.failed_since.reset();
  } else if (!progress_.failed_since) {
    progress_.failed_since = start_time;
  }
  if (!description.ok()) {
    progress_.unreachable_since = progress_.unreachable_since.value_or(start_time);
    co_return description.status();
  }
  progress_.unreachable_since.reset();
  const v1::StoreResponse& response = *description;
  const int local_slot = static_cast<int>(context_.assignment.slot);
  const uint64_t incarnation = response.incarnations(static_cast<int>(GetPeerSlot()));
  if (std::exchange(progress_.peer_incarnation, incarnation) != incarnation) {
    observed_heads_.clear();
    catch_up_head_.reset();
    sufficient_head_.reset();
    comparison_.reset();
    if (!context_.IsCaughtUp() && context_.copied_slots.erase(GetPeerSlot()) > 0) {
      progress_.is_caught_up = false;
      context_.confirmed_slots.clear();
      ++context_.copy_attempt;
    }
  }
  if (local_slot < response.applied_sequences_size()) {
    progress_.sequence_applied_by_peer = response.applied_sequences(local_slot);
  }
  if (!context_.IsCaughtUp() && were_both_copied && copy_attempt == context_.copy_attempt) {
    KL_CO_RETURN_IF_ERROR(CheckPeerEpoch(response));
    context_.confirmed_slots.insert(GetPeerSlot());
  }
  if (!context_.IsCaughtUp() && IsSufficientSource(response, in_sync_slots)) {
    progress_.was_peer_rebuilding |= response.is_rebuilding();
    if (!sufficient_head_) {
      sufficient_head_ = response.log_head();
      ClearCatchUpError();
    }
    KL_CO_RETURN_IF_ERROR(co_await FollowLog(*sufficient_head_));
    progress_.is_caught_up = true;
    context_.has_copied_sufficient_peer = true;
    LogEvent(LogLevel::kInfo, "store_caught_up_with_one_peer", {{"slot", GetPeerSlot()}});
  }
  // A promotion waits for this, because a write may be only on one survivor and the lost store.
  if (progress_.is_caught_up && group.has_candidate() && !progress_.has_copied_in_epoch &&
      response.is_serving() && CheckPeerEpoch(response).ok()) {
    KL_CO_RETURN_IF_ERROR(co_await FollowLog(response.log_head()));
    progress_.has_copied_in_epoch = true;
  }
  if (progress_.is_caught_up) {
    const std::optional<v1::LogPosition> head = TakeDelayedHead(response.log_head());
    co_return head ? co_await FollowLog(*head) : absl::OkStatus();
  }
  progress_.was_peer_rebuilding |= response.is_rebuilding();
  KL_CO_RETURN_IF_ERROR(CheckCatchUpSource(response, were_both_current));
  // A round that follows an error keeps the head, so that later writes cannot prolong the catch-up.
  if (!catch_up_head_) {
    catch_up_head_ = response.log_head();
    ClearCatchUpError();
  }
  KL_CO_RETURN_IF_ERROR(co_await FollowLog(*catch_up_head_));
  progress_.is_caught_up = true;
  context_.copied_slots.insert(GetPeerSlot());
  co_return absl::OkStatus();
}

absl::Status PeerFollower::CheckPeerEpoch(const v1::StoreResponse& response) const {
  const uint64_t epoch = context_.assignment.group.epoch();
  if (response.epoch() == epoch) return absl::OkStatus();
  return MakeError(
      ErrorCode::kUnavailable,
      fmt::format("the peer is at epoch {}, and this store at {}", response.epoch(), epoch));
}

bool PeerFollower::IsSufficientSource(const v1::StoreResponse& response,
                                      SlotSet in_sync_slots) const {
  // A promotion requires a copy of both peers.
  if (IsFenced(context_.assignment.group, context_.assignment.slot)) return false;
  // Two bad disks are beyond the assumptions, but the third may have everything.
  if (context_.store.HasLostData() && response.is_rebuilding()) return false;
  return in_sync_slots[GetPeerSlot()] &&
         (response.is_serving() || in_sync_slots[context_.assignment.slot]) &&
         CheckPeerEpoch(response).ok() && KnowsThisProcess(response);
}

// What the peer commits after its log head is acknowledged with the present incarnation, so a
// client does not count it together with an acknowledgment of an earlier process in this slot.
bool PeerFollower::KnowsThisProcess(const v1::StoreResponse& response) const {
  return response.incarnations(static_cast<int>(context_.assignment.slot)) ==
         context_.store.GetIndex().GetLogHead().incarnation();
}

absl::Status PeerFollower::CheckCatchUpSource(const v1::StoreResponse& response,
                                              bool were_both_current) {
  const Assignment& assignment = context_.assignment;
  KL_RETURN_IF_ERROR(CheckPeerEpoch(response));
  if (!std::exchange(is_peer_current_, true)) ++context_.current_peer_count;
  // A peer that loses its disk learns the epoch from the other one. Until both have stored it, one
  // could return to an earlier epoch, in which it catches up and acknowledges without this store.
  if (assignment.group.epoch() > 0 && !were_both_current) {
    return MakeError(ErrorCode::kUnavailable, "the other peer is not known to be at this epoch");
  }
  if (assignment.is_candidate) {
    return response.is_serving() ? absl::OkStatus()
                                 : MakeError(ErrorCode::kUnavailable, "the peer does not serve");
  }
  if (KnowsThisProcess(response)) return absl::OkStatus();
  return MakeError(ErrorCode::kUnavailable, "the peer has not yet connected to this process");
}

void PeerFollower::Expedite(const v1::LogPosition& position) {
  if (position.incarnation() == 0 || position.incarnation() != progress_.peer_incarnation) return;
  std::erase_if(observed_heads_,
                [&](const auto& head) { return head.second.sequence() <= position.sequence(); });
  observed_heads_.emplace_front(TimePoint::min(), position);
}

std::optional<v1::LogPosition> PeerFollower::TakeDelayedHead(const v1::LogPosition& head) {
  const TimePoint now = context_.runtime.GetTime();
  observed_heads_.emplace_back(now + context_.options.anti_entropy_delay, head);
  std::optional<v1::LogPosition> delayed_head;
  for (; !observed_heads_.empty() && observed_heads_.front().first <= now;
       observed_heads_.pop_front()) {
    delayed_head = observed_heads_.front().second;
  }
  return delayed_head;
}

Task<absl::Status> PeerFollower::FollowLog(v1::LogPosition head) {
  const v1::LogPosition& cursor = progress_.cursor;
  while (cursor.incarnation() != head.incarnation() || cursor.sequence() < head.sequence()) {
    v1::StoreRequest request;
    *request.mutable_read_log()->mutable_after() = cursor;
    request.mutable_read_log()->set_last_sequence(head.sequence());
    absl::StatusOr<v1::StorePage> page = co_await RequestPage(std::move(request));
    if (HasErrorCode(page.status(), ErrorCode::kFailedPrecondition)) {
      // A resumed comparison may end before `head`.
      KL_CO_RETURN_IF_ERROR(co_await CompareAllNames(head));
      continue;
    }
    KL_CO_RETURN_IF_ERROR(page.status());
    comparison_.reset();
    const v1::LogPosition position = page->last_position();
    KL_CO_RETURN_IF_ERROR(co_await ApplyPage(*std::move(page)));
    KL_CO_RETURN_IF_ERROR(co_await SaveCursor(position));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> PeerFollower::CompareAllNames(v1::LogPosition head) {
  if (!comparison_) comparison_ = NameComparison{.head = std::move(head)};
  NameComparison& comparison = *comparison_;
  while (!comparison.IsRead() || !comparison.pages.empty()) {
    std::vector<Task<absl::Status>> steps;
    const size_t page_count = std::min(comparison.pages.size(), kMaxPageCount);
    if (page_count > 0) steps.push_back(ApplyScannedPages(page_count));
    // The count doubles, so that copying starts after the first page.
    steps.push_back(ScanPages(std::clamp<size_t>(2 * page_count, 1, kMaxPageCount)));
    for (const absl::Status& status : co_await WhenAll(context_.runtime, std::move(steps))) {
      KL_CO_RETURN_IF_ERROR(status);
    }
  }
  KL_CO_RETURN_IF_ERROR(co_await SaveCursor(comparison.head));
  comparison_.reset();
  co_return absl::OkStatus();
}

bool PeerFollower::NameComparison::IsRead() const { return next_name >= GetPrefixEnd(""); }

Task<absl::Status> PeerFollower::ScanPages(size_t page_count) {
  NameComparison& comparison = *comparison_;
  for (; page_count > 0 && !comparison.IsRead() && comparison.pages.size() < 2 * kMaxPageCount;
       --page_count) {
    v1::StoreRequest request;
    request.mutable_scan()->set_limit(kMaxListLimit);
    *request.mutable_scan()->mutable_range() = MakeRange(comparison.next_name, GetPrefixEnd(""));
    KL_CO_ASSIGN_OR_RETURN(v1::StorePage page, co_await RequestPage(std::move(request)));
    comparison.next_name = page.end();
    comparison.pages.push_back(std::move(page));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> PeerFollower::ApplyScannedPages(size_t page_count) {
  std::deque<v1::StorePage>& pages = comparison_->pages;
  v1::StorePage merged_page;
  for (size_t index = 0; index < page_count; ++index) merged_page.MergeFrom(pages[index]);
  KL_CO_RETURN_IF_ERROR(co_await ApplyPage(std::move(merged_page)));
  pages.erase(pages.begin(), pages.begin() + static_cast<ptrdiff_t>(page_count));
  co_return absl::OkStatus();
}

Task<absl::StatusOr<v1::StorePage>> PeerFollower::RequestPage(v1::StoreRequest request) {
  KL_CO_ASSIGN_OR_RETURN(v1::StoreResponse response, co_await peer_.Call(std::move(request)));
  progress_.is_peer_serving = response.is_serving();
  if (response.incarnations(static_cast<int>(GetPeerSlot())) != progress_.peer_incarnation) {
    co_return MakeError(ErrorCode::kUnavailable, "a peer restarted while its changes were read");
  }
  co_return std::move(*response.mutable_page());
}

Task<absl::Status> PeerFollower::ApplyPage(v1::StorePage page) {
  const Semaphore::Permit lock = co_await context_.copy_lock.Acquire();
  const auto compare = [page = std::make_shared<v1::StorePage>(std::move(page))](
                           LocalStore& store) { return ComparePage(store.GetIndex(), *page); };
  KL_CO_ASSIGN_OR_RETURN(PageDifference difference, co_await context_.store.Call(compare));
  if (!difference.tombstones.empty()) {
    KL_CO_RETURN_IF_ERROR(co_await CommitTombstones(std::move(difference.tombstones)));
    KL_CO_ASSIGN_OR_RETURN(difference, co_await context_.store.Call(compare));
  }
  for (const std::string& name : difference.conflicting_names)
    context_.repairer.ReportConflict(name);
  if (!context_.IsCaughtUp()) KL_CO_RETURN_IF_ERROR(co_await SelectVersions(difference.objects));
  KL_CO_RETURN_IF_ERROR(co_await CopyObjects(std::move(difference.objects)));
  ClearCatchUpError();
  co_return absl::OkStatus();
}

Task<absl::Status> PeerFollower::SelectVersions(std::vector<v1::StoredObject>& objects) {
  std::vector<Task<absl::Status>> selections;
  for (v1::StoredObject& object : objects) {
    if (HasSeveralWriters(GetObjectKind(object.name())))
      selections.push_back(SelectVersion(object));
  }
  KL_CO_RETURN_IF_ERROR(co_await WhenAllSucceed(context_.runtime, std::move(selections),
                                                kMaxConcurrentSelectionCount));
  std::erase_if(objects, [](const v1::StoredObject& object) { return object.name().empty(); });
  co_return absl::OkStatus();
}

// A slot that is in sync has every acknowledged version, and a name without content is none.
Task<absl::Status> PeerFollower::SelectVersion(v1::StoredObject& object) {
  if (!IsAbstention(object)) {
    KL_CO_ASSIGN_OR_RETURN(const std::optional<v1::StoredObject> other,
                           co_await WhenAny(context_.runtime, WaitUntilPeerIsInSync(),
                                            other_peer_.FindVersion(object.name())));
    if (!other || other->digest() == object.digest() || other->lacks_content()) {
      co_return absl::OkStatus();
    }
    if (!context_.knows_in_sync_slots) {
      co_return MakeObjectError(
          ErrorCode::kUnavailable, object.name(),
          "differs between the peers, and the in-sync record is not read yet");
    }
    if (context_.in_sync_slots[GetPeerSlot()]) co_return absl::OkStatus();
    if (!IsAbstention(*other) &&
        (object.lacks_content() || context_.in_sync_slots[other_peer_.GetSlot()])) {
      object.Clear();
      co_return co_await CopyObject(other_peer_, *other);
    }
  }
  std::string content = GetAbstentionContent(context_.assignment.slot);
  v1::StoredObject abstention;
  abstention.set_name(std::exchange(object, {}).name());
  abstention.set_size(content.size());
  abstention.set_digest(ComputeDigest(content));
  const absl::Status status = co_await context_.store.Commit(
      ObjectWrite{abstention, Buffer(std::move(content))}, Urgency::kUrgent);
  if (status.ok()) context_.repairer.ReportConflict(abstention.name());
  co_return HasErrorCode(status, ErrorCode::kDeleted) ? absl::OkStatus() : status;
}

Task<absl::StatusOr<std::optional<v1::StoredObject>>> PeerFollower::WaitUntilPeerIsInSync() {
  while (!context_.in_sync_slots[GetPeerSlot()]) co_await context_.runtime.Sleep(kCatchUpInterval);
  co_return std::nullopt;
}

Task<absl::Status> PeerFollower::CommitTombstones(std::vector<Change> tombstones) {
  // This bounds a commit's duration and its log entry.
  constexpr size_t kMaxCommitChangeCount = 4096;
  for (std::span<Change> rest = tombstones; !rest.empty();) {
    const std::span<Change> changes = rest.first(std::min(rest.size(), kMaxCommitChangeCount));
    rest = rest.subspan(changes.size());
    for (const absl::Status& status :
         co_await context_.store.Commit({changes.begin(), changes.end()}, Urgency::kUrgent)) {
      KL_CO_RETURN_IF_ERROR(status);
    }
  }
  co_return absl::OkStatus();
}

Task<absl::Status> PeerFollower::CopyObjects(std::vector<v1::StoredObject> objects) {
  const BatchCopyOutcome batches =
      co_await CopyInBatches(context_.runtime, context_.store, peer_, objects,
                             context_.IsCaughtUp(), [this] { ClearCatchUpError(); });
  GetCopiedBytesCounter().Increment(static_cast<double>(batches.byte_count));
  KL_CO_RETURN_IF_ERROR(batches.peer_status);
  CopyWindow window{Semaphore(context_.runtime, kMaxCopyBytes)};
  std::vector<Task<void>> copies;
  for (size_t index = 0; index < objects.size(); ++index) {
    if (batches.is_copied[index]) continue;
    copies.push_back(CopyInWindow(std::move(objects[index]), window));
  }
  // No copy is cancelled, because it must report what it has committed.
  co_await WhenAll(context_.runtime, std::move(copies));
  co_return window.first_error;
}

Task<void> PeerFollower::CopyInWindow(v1::StoredObject object, CopyWindow& window) {
  const Semaphore::Permit permit =
      co_await window.budget.Acquire(std::max(object.size(), kMinCopyCostBytes));
  if (window.first_error.ok())
    window.first_error.Update(co_await CopyObject(peer_, std::move(object)));
}

Task<absl::Status> PeerFollower::CopyObject(Peer& source, v1::StoredObject object) {
  AsyncStore& store = context_.store;
  absl::Status status =
      co_await store.Call([object](LocalStore& local) { return local.CheckFreeSpace(object); });
  if (status.ok()) {
    absl::StatusOr<Buffer> content = co_await source.FetchContent(object);
    status = content.status();
    // The peer has replaced the content, and a later log entry records that.
    if (HasErrorCode(status, ErrorCode::kNotFound)) co_return absl::OkStatus();
    if (HasErrorCode(status, ErrorCode::kDeleted)) {
      co_return co_await store.Commit(MakeRange(object.name()), Urgency::kUrgent);
    }
    if (status.ok()) {
      ClearCatchUpError();
      GetCopiedBytesCounter().Increment(static_cast<double>(object.size()));
      status = co_await store.Commit(ObjectWrite{object, *std::move(content)}, Urgency::kUrgent);
    }
  }
  // Neither a full disk nor a corrupt copy stops catch-up, and the name must not appear unused.
  if (HasErrorCode(status, ErrorCode::kDiskFull) || HasErrorCode(status, ErrorCode::kDataLoss)) {
    status = co_await store.Commit(ObjectWrite{object}, Urgency::kUrgent);
    context_.repairer.ReportMissingContent();
  }
  if (HasErrorCode(status, ErrorCode::kAlreadyExists)) {
    context_.repairer.ReportConflict(object.name());
    co_return absl::OkStatus();
  }
  co_return HasErrorCode(status, ErrorCode::kDeleted) ? absl::OkStatus() : status;
}

Task<absl::Status> PeerFollower::SaveCursor(v1::LogPosition position) {
  // The next process must find these conflicts again.
  if (!context_.repairer.HasUncomparedVersions()) {
    KL_CO_RETURN_IF_ERROR(
        co_await context_.store.Commit(PeerCursor{GetPeerSlot(), position}, Urgency::kUrgent));
  }
  progress_.cursor = std::move(position);
  co_return absl::OkStatus();
}

// One round of a catch-up can take hours.
void PeerFollower::ClearCatchUpError() {
  if (!progress_.is_caught_up) progress_.last_error = absl::OkStatus();
}

}  // namespace keylease::store
