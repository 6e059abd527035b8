#include "store/client/replica_group.h"

#include <algorithm>
#include <cmath>

#include "runtime/combinators.h"
#include "store/client/membership.h"

namespace keylease::store {
namespace {

constexpr std::chrono::milliseconds kProbeInterval{500};
// A replica is slow if its oldest call is this much older than twice the median replica's.
constexpr std::chrono::milliseconds kSlowReplicaMargin{20};
constexpr double kDelayPerAverageLatency = 4;
constexpr double kMaxDelayFactor = 16;
constexpr int kLagPerHedgeDelay = 4;
constexpr std::chrono::milliseconds kMaxLag{500};
constexpr double kLatestLatencyWeight = 0.125;

std::chrono::duration<double> GetIdleHedgeDelay(size_t byte_count) {
  constexpr double kExpectedBytesPerSecond = 64e6;
  return std::chrono::milliseconds(25) +
         std::chrono::duration<double>(static_cast<double>(byte_count) / kExpectedBytesPerSecond);
}

template <typename Value>
Value GetMedian(std::array<Value, kReplicaCount> values) {
  std::ranges::sort(values);
  return values[1];
}

}  // namespace

Duration HedgeDelay::GetDelay(size_t byte_count) const {
  const double factor = std::clamp(kDelayPerAverageLatency * average_ratio_, 1.0, kMaxDelayFactor);
  return std::chrono::duration_cast<Duration>(factor * GetIdleHedgeDelay(byte_count));
}

Duration HedgeDelay::GetMaxLag() const {
  return std::min<Duration>(kLagPerHedgeDelay * GetDelay(0), kMaxLag);
}

void HedgeDelay::RecordLatency(size_t byte_count, Duration latency) {
  const double ratio = std::min(latency / GetIdleHedgeDelay(byte_count), kMaxDelayFactor);
  average_ratio_ = std::lerp(average_ratio_, ratio, kLatestLatencyWeight);
}

ReplicaGroup::ReplicaGroup(Runtime& runtime, const v1::StoreGroup& description)
    : runtime_(runtime), description_(description) {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    replicas_[slot].channel = std::make_shared<ReplicaChannel>(runtime, description, slot);
  }
}

void ReplicaGroup::UpdateDescription(v1::StoreGroup description) {
  const uint64_t known_epoch = description_.restore_epoch();
  if (description.restore_epoch() == 0) description.set_restore_epoch(known_epoch);
  description_.set_restore_epoch(description.restore_epoch());
  // The memberships of the other side of a restore have unrelated epochs.
  const bool is_later = (known_epoch != 0 && description.restore_epoch() != known_epoch) ||
                        std::pair(description.epoch(), description.node_names_size()) >
                            std::pair(description_.epoch(), description_.node_names_size());
  if (!IsValidGroup(description) || !is_later) return;
  for (int slot = 0; slot < description.node_names_size(); ++slot) {
    if (FindHeldSlot(description_, description.node_names(slot)) == slot) continue;
    replicas_[slot] = {std::make_shared<ReplicaChannel>(runtime_, description, slot)};
  }
  description_ = std::move(description);
}

void ReplicaGroup::Send(size_t slot, v1::StoreRequest& request, Buffer payload,
                        ReplyHandler handle_reply, TaskGroup* owner) {
  const std::shared_ptr<ReplicaChannel> channel = replicas_[slot].channel;
  request.set_epoch(description_.epoch());
  request.set_restore_epoch(description_.restore_epoch());
  TaskGroup& calls = owner != nullptr ? *owner : calls_;
  // A probe does not show that the replica's disk is fast.
  const bool is_write = request.has_write();
  const TimePoint timely_deadline = is_write || request.has_scan()
                                        ? runtime_.GetTime() +
                                              GetHedgeDelay(request).GetDelay(payload.GetSize()) +
                                              (request.is_deferrable() ? kMaxDeferral : Duration())
                                        : TimePoint::min();
  calls.Spawn(ForwardResult(channel->Call(request, std::move(payload)),
                            [this, channel, is_write, timely_deadline,
                             handle_reply = std::move(handle_reply)](Reply reply) {
                              RecordReply(*channel, reply);
                              if (reply.status.ok() && runtime_.GetTime() <= timely_deadline) {
                                replicas_[reply.slot].lag_start_times[is_write].reset();
                              }
                              handle_reply(std::move(reply));
                            }));
}

void ReplicaGroup::RecordReply(const ReplicaChannel& channel, const Reply& reply) {
  if (reply.response.has_membership()) {
    v1::StoreGroup membership = reply.response.membership();
    // Only etcd tells which disks are current.
    membership.clear_restore_epoch();
    UpdateDescription(std::move(membership));
  }
  ReplicaState& replica = replicas_[reply.slot];
  if (replica.channel.get() != &channel) return;
  replica.is_unavailable = !reply.response.is_serving();
  replica.last_acknowledgment = GetAcknowledgment(reply.slot, reply.response);
  if (reply.response.has_writable_bytes()) replica.writable_bytes = reply.response.writable_bytes();
  replica.is_disk_stalled = reply.response.is_disk_stalled();
  if (!replica.is_unavailable) replica.next_probe_time = runtime_.GetTime() + kProbeInterval;
}

std::array<size_t, kReplicaCount> ReplicaGroup::RankReplicas(size_t affinity) {
  std::array<size_t, kReplicaCount> slots{};
  std::array<Duration, kReplicaCount> ages{};
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    slots[slot] = (affinity % kReplicaCount + slot) % kReplicaCount;
    ages[slot] = replicas_[slot].channel->GetBacklog().oldest_call_age;
    if (replicas_[slot].is_unavailable) MaybeProbe(slot);
  }
  const Duration slow_age = 2 * GetMedian(ages) + kSlowReplicaMargin;
  std::ranges::stable_sort(slots, {}, [&](size_t slot) {
    return std::pair(replicas_[slot].is_unavailable, ages[slot] > slow_age);
  });
  return slots;
}

bool ReplicaGroup::IsExcluded(size_t slot) const {
  const auto& first = replicas_[(slot + 1) % kReplicaCount].last_acknowledgment;
  const auto& second = replicas_[(slot + 2) % kReplicaCount].last_acknowledgment;
  return first && second && MayOmitThirdSlot(*first, *second);
}

void ReplicaGroup::ReportLag(size_t slot, const v1::StoreRequest& request) {
  std::optional<TimePoint>& start_time = replicas_[slot].lag_start_times[request.has_write()];
  if (!start_time) start_time = runtime_.GetTime();
}

bool ReplicaGroup::IsLagging(size_t slot, const v1::StoreRequest& request) {
  const std::optional<TimePoint>& start_time = replicas_[slot].lag_start_times[request.has_write()];
  return replicas_[slot].is_unavailable ||
         (start_time && runtime_.GetTime() - *start_time >= GetHedgeDelay(request).GetMaxLag());
}

bool ReplicaGroup::HasQuorum() {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) MaybeProbe(slot);
  return std::ranges::count(replicas_, false, &ReplicaState::is_unavailable) >=
         static_cast<ptrdiff_t>(kQuorumSize);
}

std::optional<uint64_t> ReplicaGroup::GetWritableBytes() {
  std::array<std::optional<uint64_t>, kReplicaCount> byte_counts;
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    MaybeProbe(slot);
    if (!replicas_[slot].is_unavailable) byte_counts[slot] = replicas_[slot].writable_bytes;
  }
  return GetMedian(byte_counts);
}

bool ReplicaGroup::IsStalled() const {
  const auto has_reported_space = [](const ReplicaState& replica) {
    return !replica.is_unavailable && !replica.is_disk_stalled && replica.writable_bytes;
  };
  return std::cmp_less(std::ranges::count_if(replicas_, has_reported_space), kQuorumSize);
}

void ReplicaGroup::MaybeProbe(size_t slot) {
  const TimePoint now = runtime_.GetTime();
  if (now < replicas_[slot].next_probe_time) return;
  replicas_[slot].next_probe_time = now + kProbeInterval;
  v1::StoreRequest request;
  Send(slot, request, {}, [](const Reply& /*reply*/) {});
}

}  // namespace keylease::store
