#include "metadata/leader_link.h"

#include <algorithm>
#include <chrono>

#include "metadata/member_health.h"

namespace keylease::metadata {
namespace {

using std::chrono::microseconds;

constexpr std::chrono::milliseconds kMaxLeaderRoundTrip{100};
constexpr int kSlowLinkFactor = 8;
constexpr int kCutLinkFactor = 2;

// Zero if it is unknown.
microseconds GetRoundTrip(const v1::MemberState& source, const std::string& destination_name) {
  const auto entry = source.round_trips_us().find(destination_name);
  return microseconds(entry == source.round_trips_us().end() ? 0 : entry->second);
}

// A member with a slow disk would hand the leadership back.
bool CanLead(const v1::MemberState& member) {
  return member.integrity() == v1::MemberState::INTACT &&
         microseconds(member.disk_latency_us()) < kMaxLeaderDiskLatency;
}

}  // namespace

bool ShouldRequestLeadership(const v1::MemberState& follower, const v1::MemberState& other_follower,
                             const std::string& leader_name) {
  const microseconds to_leader =
      std::min(GetRoundTrip(follower, leader_name), GetRoundTrip(other_follower, leader_name));
  const microseconds to_other = GetRoundTrip(follower, other_follower.name());
  return to_leader > kMaxLeaderRoundTrip && to_other > microseconds(0) &&
         to_other * kSlowLinkFactor < to_leader && other_follower.running() && CanLead(follower) &&
         (!CanLead(other_follower) || follower.name() < other_follower.name());
}

bool ShouldLeadCutOffFollower(const v1::MemberState& follower,
                              const v1::MemberState& other_follower,
                              const std::string& leader_name) {
  const microseconds to_leader = GetRoundTrip(other_follower, leader_name);
  const microseconds to_follower = GetRoundTrip(other_follower, follower.name());
  const bool is_far = to_leader > kMaxLeaderRoundTrip && to_follower * kCutLinkFactor < to_leader;
  const bool lacks_entries = other_follower.is_replication_stalled() && CanLead(other_follower) &&
                             to_follower < kMaxLeaderRoundTrip;
  return follower.has_quorum() && !other_follower.has_quorum() &&
         follower.integrity() == v1::MemberState::INTACT && to_follower > microseconds(0) &&
         (is_far || lacks_entries);
}

}  // namespace keylease::metadata
