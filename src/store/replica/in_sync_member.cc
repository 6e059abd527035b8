#include "store/replica/in_sync_member.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/logging.h"
#include "base/metrics.h"
#include "store/client/membership.h"

namespace keylease::store {
namespace {

// That of every slot of a group without a record.
constexpr uint64_t kPermanentPermit = 2;
// The clients that requested a permit together share one grant.
constexpr std::chrono::milliseconds kMinGrantInterval{200};
// In anti-entropy intervals.
constexpr int kIdlePollIntervals = 10;
constexpr int kCheckpointIntervals = 2;
// A grant between the end of the catch-up and the next poll invalidates the checkpoint.
constexpr std::chrono::milliseconds kCatchUpPollInterval{10};

}  // namespace

InSyncMember::InSyncMember(PeerFollower::Context& context, std::array<Peer, 2>& peers,
                           const std::array<PeerFollower, 2>& followers, InSyncClient& client)
    : context_(context), client_(client) {
  for (const PeerFollower& follower : followers)
    slots_[follower.GetPeerSlot()].follower = &follower;
  tasks_.Spawn(ReadInSyncSlotsUntilCaughtUp());
  if (IsFenced(context.assignment.group, context.assignment.slot)) return;
  for (Peer& peer : peers) tasks_.Spawn(RunInclusions(peer));
  tasks_.Spawn(RunCheckpoints());
}

Task<absl::StatusOr<v1::InSyncRecord>> InSyncMember::Call(v1::InSyncRequest request) {
  static prometheus::Gauge& in_sync_count =
      GetGauge("store_in_sync_replicas",
               "Stores of the group that have every acknowledged write, as last read");
  request.set_membership_epoch(context_.assignment.group.epoch());
  absl::StatusOr<v1::InSyncRecord> record = co_await client_.Call(std::move(request));
  last_call_status_ = record.status();
  if (!record.ok()) co_return record;
  has_recorded_epoch_ = true;
  in_sync_count.Set(static_cast<double>(
      std::ranges::count(record->slots(), 0, &v1::InSyncRecord::Slot::exclusion_id)));
  co_return record;
}

Task<void> InSyncMember::ReadInSyncSlotsUntilCaughtUp() {
  v1::InSyncRequest request;
  request.set_confirmation(true);
  // Every write of this epoch then needs both peers, so one that was in sync still has them all.
  const bool is_fenced = IsFenced(context_.assignment.group, context_.assignment.slot);
  while (true) {
    // Two running peers notice a restart within this time, and etcd is then not needed.
    co_await context_.runtime.Sleep(context_.options.anti_entropy_interval * 5 / 4);
    if (context_.IsCaughtUp()) co_return;
    context_.knows_in_sync_slots |= !client_.HasRecord();
    if (!client_.HasRecord()) continue;
    const absl::StatusOr<v1::InSyncRecord> record = co_await Call(request);
    context_.knows_in_sync_slots |= record.ok();
    for (int slot = 0; record.ok() && slot < record->slots_size(); ++slot) {
      const v1::InSyncRecord::Slot& entry = record->slots(slot);
      context_.in_sync_slots[slot] =
          entry.exclusion_id() == 0 || (is_fenced && entry.was_in_sync());
    }
  }
}

Task<bool> InSyncMember::AreAllSlotsInSync() {
  if (!context_.IsCaughtUp() || !client_.HasRecord() || context_.assignment.group.has_candidate()) {
    co_return false;
  }
  v1::InSyncRequest request;
  request.set_confirmation(true);
  const absl::StatusOr<v1::InSyncRecord> record = co_await Call(std::move(request));
  co_return record.ok() &&
      std::cmp_equal(std::ranges::count(record->slots(), 0, &v1::InSyncRecord::Slot::exclusion_id),
                     kReplicaCount);
}

uint64_t InSyncMember::GetPermit(size_t slot) const {
  if (!client_.HasRecord()) return kPermanentPermit;
  const SlotState& state = slots_[slot];
  return state.peer_incarnation == state.follower->GetProgress().peer_incarnation ? state.permit
                                                                                  : 0;
}

void InSyncMember::RequestPermit(size_t slot) {
  PostponeInclusion(slot);
  const SlotState& state = slots_[slot];
  if (client_.HasRecord() && !state.is_grant_pending &&
      (context_.runtime.GetTime() >= state.next_grant_time ||
       (GetPermit(slot) == 0 && state.grant_error.ok()))) {
    tasks_.Spawn(ObtainPermit(slot));
  }
}

absl::Status InSyncMember::GetPermitError(size_t slot) const {
  if (GetPermit(slot) != 0) return absl::OkStatus();
  const absl::Status& error = slots_[slot].grant_error;
  return MakeError(ErrorCode::kUnavailable,
                   fmt::format("the metadata nodes have not excluded slot {}{}{}", slot,
                               error.ok() ? "" : ": ", std::string(error.message())));
}

void InSyncMember::PostponeInclusion(size_t slot) {
  slots_[slot].earliest_inclusion_time =
      context_.runtime.GetTime() + context_.options.inclusion_delay;
}

Task<void> InSyncMember::ObtainPermit(size_t slot) {
  static prometheus::Counter& exclusion_count = GetCounter(
      "store_exclusions_total", "Times that this store began to omit a peer from writes");
  SlotState& state = slots_[slot];
  state.is_grant_pending = true;
  ++state.grant_count;
  const uint64_t peer_incarnation = state.follower->GetProgress().peer_incarnation;
  v1::InSyncRequest request;
  request.set_excluded_slot(slot);
  const absl::StatusOr<v1::InSyncRecord> record = co_await Call(std::move(request));
  state.is_grant_pending = false;
  state.grant_error = record.status();
  state.next_grant_time = context_.runtime.GetTime() + kMinGrantInterval;
  PostponeInclusion(slot);
  if (!record.ok()) co_return;
  const uint64_t permit = record->slots(static_cast<int>(slot)).exclusion_id();
  state.peer_incarnation = peer_incarnation;
  if (std::exchange(state.permit, permit) == permit) co_return;
  exclusion_count.Increment();
  LogEvent(LogLevel::kWarning, "store_peer_excluded", {{"slot", slot}});
}

Task<void> InSyncMember::RunInclusions(Peer& peer) {
  Runtime& runtime = context_.runtime;
  const Duration interval = context_.options.anti_entropy_interval;
  for (TimePoint next_poll_time = TimePoint::min();; co_await runtime.Sleep(interval)) {
    if (!context_.IsCaughtUp() || !client_.HasRecord()) continue;
    // Without a permit here, only a peer's unanswered request can have excluded the slot.
    if (slots_[peer.GetSlot()].permit == 0 && runtime.GetTime() < next_poll_time) continue;
    const bool is_in_sync = co_await TryInclusion(peer);
    next_poll_time = runtime.GetTime() + (is_in_sync ? kIdlePollIntervals * interval : Duration());
  }
}

Task<bool> InSyncMember::TryInclusion(Peer& peer) {
  const size_t slot = peer.GetSlot();
  SlotState& state = slots_[slot];
  // A pending grant may precede the record that is read, and would restore the permit.
  if (state.is_grant_pending) co_return false;
  const uint64_t grant_count = state.grant_count;
  const auto may_continue = [&] {
    return state.grant_count == grant_count &&
           context_.runtime.GetTime() >= state.earliest_inclusion_time;
  };
  absl::StatusOr<v1::InSyncRecord> record = co_await Call({});
  if (!record.ok() || state.grant_count != grant_count) co_return false;
  const v1::InSyncRecord::Slot entry = record->slots(static_cast<int>(slot));
  if (entry.exclusion_id() == 0) {
    state.permit = 0;
    co_return true;
  }
  if (!may_continue()) co_return false;
  std::optional<v1::LogPosition> position = co_await FetchAppliedPosition(peer, {});
  if (!position || !may_continue()) co_return false;

  // Every copy that a permit of this store has covered is now in the log up to `head`.
  state.permit = 0;
  const v1::LogPosition head = context_.store.GetIndex().GetLogHead();
  while (position->incarnation() != head.incarnation() || position->sequence() < head.sequence()) {
    co_await context_.runtime.Sleep(context_.options.anti_entropy_interval / 4);
    position = co_await FetchAppliedPosition(peer, head);
    if (!position || !may_continue()) co_return false;
  }
  v1::InSyncRequest request;
  request.mutable_inclusion()->set_slot(slot);
  request.mutable_inclusion()->set_grant_id(entry.grant_id());
  record = co_await Call(std::move(request));
  if (!record.ok() || record->slots(static_cast<int>(slot)).exclusion_id() != 0) co_return false;
  LogEvent(LogLevel::kInfo, "store_peer_included", {{"slot", slot}});
  co_return true;
}

Task<std::optional<v1::LogPosition>> InSyncMember::FetchAppliedPosition(
    Peer& peer, v1::LogPosition awaited_position) {
  v1::StoreRequest request;
  *request.mutable_awaited_position() = std::move(awaited_position);
  const absl::StatusOr<v1::StoreResponse> response = co_await peer.Call(std::move(request));
  if (!response.ok() || !response->is_serving() || response->lacks_objects() ||
      response->writable_bytes() == 0 || response->epoch() != context_.assignment.group.epoch() ||
      response->applied_sequences_size() != kReplicaCount ||
      response->applied_incarnations_size() != kReplicaCount) {
    co_return std::nullopt;
  }
  const int local_slot = static_cast<int>(context_.assignment.slot);
  v1::LogPosition position;
  position.set_sequence(response->applied_sequences(local_slot));
  position.set_incarnation(response->applied_incarnations(local_slot));
  co_return position;
}

uint64_t InSyncMember::CombinePeerGrants(const v1::InSyncRecord& record) const {
  uint64_t grants = 0;
  for (int slot = 0; slot < record.slots_size(); ++slot) {
    if (slots_[slot].follower != nullptr) grants ^= record.slots(slot).grant_id();
  }
  return grants;
}

Task<void> InSyncMember::RunCheckpoints() {
  if (!context_.assignment.starts_caught_up && client_.HasRecord()) {
    is_checkpoint_pending_ = true;
    co_await InheritRefusalBounds();
    is_checkpoint_pending_ = false;
  }
  for (int interval_count = 1;;) {
    co_await context_.runtime.Sleep(interval_count * context_.options.anti_entropy_interval);
    interval_count = co_await UpdateCheckpoint() ? kCheckpointIntervals : 1;
  }
}

// The cursor has the inherited sequence, and the grants in the field of its incarnation.
Task<void> InSyncMember::InheritRefusalBounds() {
  const absl::StatusOr<v1::LogPosition> checkpoint = co_await context_.store.Call(
      [](LocalStore& store) { return store.GetIndex().GetPeerCursor(kCheckpointCursor); });
  if (!checkpoint.ok() || checkpoint->incarnation() == 0) co_return;
  // Until then, an earlier process in this slot can still acknowledge a write.
  while (!context_.IsCaughtUp()) co_await context_.runtime.Sleep(kCatchUpPollInterval);
  v1::InSyncRequest request;
  request.set_confirmation(true);
  absl::StatusOr<v1::InSyncRecord> record = co_await Call(request);
  while (!record.ok()) {
    co_await context_.runtime.Sleep(context_.options.anti_entropy_interval);
    record = co_await Call(request);
  }
  if (CombinePeerGrants(*record) != checkpoint->incarnation()) co_return;
  context_.store.GetRefusalBounds().inherited_sequence = checkpoint->sequence();
  // The repairer examines its names again.
  context_.repairer.ReportMissingContent();
}

Task<bool> InSyncMember::UpdateCheckpoint() {
  const RefusalBounds bounds = context_.store.GetRefusalBounds();
  // A permit is in use while a peer is unreachable. A pending grant may precede the record that is
  // read, and would restore the permit.
  const auto needs_permit = [](const SlotState& state) {
    return state.is_grant_pending ||
           (state.follower != nullptr && state.follower->GetProgress().unreachable_since);
  };
  if (!(is_disk_full_ || context_.repairer.LacksObjects()) || !client_.HasRecord() ||
      !(bounds.inherited_sequence || bounds.catch_up_position) ||
      std::ranges::any_of(slots_, needs_permit)) {
    co_return false;
  }
  const std::array<SlotState, kReplicaCount> previous_slots = slots_;
  const absl::StatusOr<v1::InSyncRecord> record = co_await Call({});
  if (!record.ok() || !std::ranges::equal(slots_, previous_slots, {}, &SlotState::grant_count,
                                          &SlotState::grant_count)) {
    co_return false;
  }
  v1::LogPosition checkpoint;
  checkpoint.set_incarnation(CombinePeerGrants(*record));
  if (checkpoint.incarnation() == checkpoint_grants_) co_return true;
  checkpoint.set_sequence(bounds.inherited_sequence ? *bounds.inherited_sequence
                                                    : bounds.catch_up_position->sequence());
  // Every copy that these permits have covered precedes the checkpoint on the disk.
  for (SlotState& state : slots_) state.permit = 0;
  const absl::Status status =
      co_await context_.store.Commit(PeerCursor{kCheckpointCursor, checkpoint}, Urgency::kUrgent);
  if (status.ok()) checkpoint_grants_ = checkpoint.incarnation();
  co_return true;
}

}  // namespace keylease::store
