#include "store/client/replica_group.h"

#include <algorithm>
#include <cmath>

#include "runtime/combinators.h"

namespace keylease::store {
namespace {

constexpr std::chrono::milliseconds kProbeInterval{500};
// A replica is slow if its oldest call is this much older than twice the median replica's.
constexpr std::chrono::milliseconds kSlowReplicaMargin{20};
constexpr double kDelayPerAverageLatency = 4;
constexpr double kMaxDelayFactor = 16;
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

void HedgeDelay::RecordLatency(size_t byte_count, Duration latency) {
  const double ratio = std::min(latency / GetIdleHedgeDelay(byte_count), kMaxDelayFactor);
  average_ratio_ = std::lerp(average_ratio_, ratio, kLatestLatencyWeight);
}

ReplicaGroup::ReplicaGroup(Runtime& runtime, const v1::StoreGroup& description)
    : runtime_(runtime),
      description_(description),
      replicas_{
          {{{runtime, description, 0}}, {{runtime, description, 1}}, {{runtime, description, 2}}}} {
}

void ReplicaGroup::Send(size_t slot, v1::StoreRequest& request, Buffer payload,
                        ReplyHandler handle_reply) {
  ReplicaState& replica = replicas_[slot];
  calls_.Spawn(ForwardResult(replica.channel.Call(request, std::move(payload)),
                             [this, &replica, handle_reply = std::move(handle_reply)](Reply reply) {
                               replica.is_unavailable = !reply.response.is_serving();
                               if (reply.response.has_writable_bytes()) {
                                 replica.writable_bytes = reply.response.writable_bytes();
                               }
                               if (!replica.is_unavailable)
                                 replica.next_probe_time = runtime_.GetTime() + kProbeInterval;
                               handle_reply(std::move(reply));
                             }));
}

std::array<size_t, kReplicaCount> ReplicaGroup::RankReplicas(size_t affinity) {
  std::array<size_t, kReplicaCount> slots{};
  std::array<Duration, kReplicaCount> ages{};
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    slots[slot] = (affinity % kReplicaCount + slot) % kReplicaCount;
    ages[slot] = replicas_[slot].channel.GetBacklog().oldest_call_age;
    if (replicas_[slot].is_unavailable) MaybeProbe(slot);
  }
  const Duration slow_age = 2 * GetMedian(ages) + kSlowReplicaMargin;
  std::ranges::stable_sort(slots, {}, [&](size_t slot) {
    return std::pair(replicas_[slot].is_unavailable, ages[slot] > slow_age);
  });
  return slots;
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

void ReplicaGroup::MaybeProbe(size_t slot) {
  const TimePoint now = runtime_.GetTime();
  if (now < replicas_[slot].next_probe_time) return;
  replicas_[slot].next_probe_time = now + kProbeInterval;
  v1::StoreRequest request;
  Send(slot, request, {}, [](const Reply& /*reply*/) {});
}

}  // namespace keylease::store
