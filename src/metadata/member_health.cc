#include "metadata/member_health.h"

#include <algorithm>
#include <utility>

#include "absl/algorithm/container.h"
#include "metadata/etcd_member.h"

namespace keylease::metadata {
namespace {

using Members = std::vector<v1::MemberState>;
using std::chrono::microseconds;

constexpr std::chrono::seconds kVacancyTimeout{5};
constexpr uint32_t kMaxVacancyTimeoutDoublings = 6;
// Less than the timeout of a call, which a cut link reports.
constexpr std::chrono::seconds kMaxRoundTrip{1};
// etcd's election timeout. A quorum that needs a slower disk does not last.
constexpr std::chrono::milliseconds kMaxVoterDiskLatency{500};

bool IsDiskSlow(const v1::MemberState& member, const Members& members) {
  const auto is_much_faster = [&](const v1::MemberState& other) {
    return other.disk_error().empty() &&
           other.disk_latency_us() * kSlowDiskFactor <= member.disk_latency_us();
  };
  return microseconds(member.disk_latency_us()) >= kMaxLeaderDiskLatency &&
         std::ranges::count_if(members, is_much_faster) > member.members().names_size() / 2;
}

bool IsFullyConnected(const Members& members) {
  for (const v1::MemberState& source : members) {
    for (const v1::MemberState& destination : members) {
      if (source.name() == destination.name()) continue;
      const auto entry = source.round_trips_us().find(destination.name());
      if (entry == source.round_trips_us().end() || microseconds(entry->second) > kMaxRoundTrip) {
        return false;
      }
    }
  }
  return true;
}

// Returns null unless the node `name` runs etcd on a disk that takes writes.
const v1::MemberState* FindRunningMember(const std::string& name, const Members& members) {
  const auto member = std::ranges::find(members, name, &v1::MemberState::name);
  return member != members.end() && member->running() && member->disk_error().empty() ? &*member
                                                                                      : nullptr;
}

}  // namespace

bool IsFailingToStart(const v1::MemberState& member) {
  return member.is_directory_suspect() || member.failed_start_count() >= kMaxFailedStartCount;
}

bool IsPeerLinkBlocked(const v1::MemberState& first, const v1::MemberState& second) {
  return absl::c_linear_search(first.blocked_peer_names(), second.name()) ||
         absl::c_linear_search(second.blocked_peer_names(), first.name());
}

bool HasFaultyDisk(const v1::MemberState& member, const Members& members) {
  return !member.disk_error().empty() || IsDiskSlow(member, members);
}

bool ShouldYieldVote(const v1::MemberState& member, const Members& members, size_t voter_count) {
  // A stopped member may need every peer for a restart.
  if (std::ssize(members) < member.members().names_size() || !IsDiskSlow(member, members) ||
      !IsFullyConnected(members)) {
    return false;
  }
  const bool can_serve = microseconds(member.disk_latency_us()) < kMaxVoterDiskLatency;
  size_t other_voter_count = 0;
  bool has_waiting_node = false;
  for (const v1::MemberState& other : members) {
    if (HasFaultyDisk(other, members)) continue;
    // The first check of the database follows the first quorum.
    const bool is_voter = other.integrity() != v1::MemberState::UNCHECKED;
    other_voter_count += is_voter ? 1 : 0;
    const bool has_tried_to_start = other.running() || other.failed_start_count() > 0;
    const bool is_blocked = std::ranges::any_of(members, [&](const v1::MemberState& peer) {
      return peer.name() != member.name() && IsPeerLinkBlocked(other, peer);
    });
    has_waiting_node |= !is_voter && !is_blocked && !(can_serve && has_tried_to_start);
  }
  return has_waiting_node && other_voter_count <= voter_count / 2;
}

bool IsSlowVoterIrreplaceable(const Members& members) {
  if (members.size() != kMinMemberCount) return false;
  for (size_t index = 0; index < members.size(); ++index) {
    if (members[index].running() && IsDiskSlow(members[index], members) &&
        IsPeerLinkBlocked(members[(index + 1) % kMinMemberCount],
                          members[(index + 2) % kMinMemberCount])) {
      return true;
    }
  }
  return false;
}

bool DoesQuorumNeedFaultyVoter(const Members& members) {
  int sound_count = 0;
  int faulty_count = 0;
  for (const v1::MemberState& member : members) {
    if (!member.running()) continue;
    ++(HasFaultyDisk(member, members) ? faulty_count : sound_count);
  }
  // A voter yields only if every member responds.
  return members.size() == kMaxMemberCount && faulty_count > 0 &&
         sound_count <= kMaxMemberCount / 2;
}

bool IsMakingProgress(const v1::MemberState& member) {
  return member.has_quorum() || (member.disk_error().empty() && !IsFailingToStart(member));
}

bool IsJoiningNormally(const std::string& holder_name, const Members& members) {
  const v1::MemberState* const holder = FindRunningMember(holder_name, members);
  return holder != nullptr && !HasFaultyDisk(*holder, members) && holder->failed_start_count() == 0;
}

std::optional<std::chrono::seconds> GetVacancyTimeout(const std::string& holder_name,
                                                      const Members& members) {
  std::optional<uint32_t> failure_count;
  for (const v1::MemberState& member : members) {
    if (member.name() == holder_name || member.running() || HasFaultyDisk(member, members))
      continue;
    failure_count =
        std::min(failure_count.value_or(kMaxVacancyTimeoutDoublings), member.failed_start_count());
  }
  if (!failure_count) return std::nullopt;
  // An expiry is a failed start, so two nodes that are only slow get ever longer turns.
  return kVacancyTimeout * (FindRunningMember(holder_name, members) ? 1 << *failure_count : 1);
}

}  // namespace keylease::metadata
