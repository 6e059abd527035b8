#include "store/client/replica_group.h"

#include <algorithm>
#include <cmath>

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

}  // namespace

Clock::duration HedgeDelay::GetDelay(size_t byte_count) const {
  const double factor = std::clamp(kDelayPerAverageLatency * average_ratio_, 1.0, kMaxDelayFactor);
  return std::chrono::duration_cast<Clock::duration>(factor * GetIdleHedgeDelay(byte_count));
}

void HedgeDelay::RecordLatency(size_t byte_count, Clock::duration latency) {
  const double ratio = std::min(latency / GetIdleHedgeDelay(byte_count), kMaxDelayFactor);
  // A concurrent update may be lost, which an average tolerates.
  average_ratio_ = std::lerp(average_ratio_.load(), ratio, kLatestLatencyWeight);
}

ReplicaGroup::ReplicaGroup(const std::shared_ptr<net::TlsCredentials>& credentials,
                           const v1::StoreGroup& description)
    : description_(description),
      channels_{{{credentials, description.addresses(0), Role::kStore},
                 {credentials, description.addresses(1), Role::kStore},
                 {credentials, description.addresses(2), Role::kStore}}} {}

absl::Status ReplicaGroup::Send(size_t slot, const v1::StoreRequest& request, SharedBytes payload,
                                std::function<void(Reply)> done) {
  return SendRequest(channels_[slot], request, std::move(payload),
                     [this, slot, done = std::move(done)](Reply reply) {
                       is_unavailable_[slot] = !reply.response.is_serving();
                       done(std::move(reply));
                     });
}

void ReplicaGroup::RequestRepair(size_t slot, const std::string& name) {
  v1::StoreRequest request;
  request.set_group(description_.index());
  request.set_slot(slot);
  request.set_repair(name);
  Send(slot, request, nullptr, [](const Reply&) {}).IgnoreError();
}

std::array<size_t, kReplicaCount> ReplicaGroup::RankReplicas(size_t affinity) {
  std::array<size_t, kReplicaCount> slots{};
  std::array<Clock::duration, kReplicaCount> ages{};
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    slots[slot] = (affinity % kReplicaCount + slot) % kReplicaCount;
    ages[slot] = channels_[slot].GetBacklog().oldest_call_age;
  }
  const Clock::duration median_age =
      std::clamp(ages[0], std::min(ages[1], ages[2]), std::max(ages[1], ages[2]));
  std::array<int, kReplicaCount> penalties{};
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    if (ages[slot] > 2 * median_age + kSlowReplicaMargin) penalties[slot] = 1;
    if (!is_unavailable_[slot]) continue;
    penalties[slot] = 2;
    MaybeProbe(slot);
  }
  std::stable_sort(slots.begin(), slots.end(),
                   [&](size_t left, size_t right) { return penalties[left] < penalties[right]; });
  return slots;
}

void ReplicaGroup::MaybeProbe(size_t slot) {
  const Clock::time_point now = Clock::now();
  if (now < next_probe_times_[slot].load()) return;
  next_probe_times_[slot] = now + kProbeInterval;
  v1::StoreRequest request;
  request.set_group(description_.index());
  request.set_slot(slot);
  Send(slot, request, nullptr, [](const Reply&) {}).IgnoreError();
}

}  // namespace keylease::store
