// Which metadata nodes can work, judged by the states that they publish.
//
// A node that responds but cannot write neither votes nor claims a slot. Its log is still compared
// and copied, since it may be the only one with a confirmed write.
#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "keylease/v1/metadata.pb.h"
#include "runtime/runtime.h"

namespace keylease::metadata {

// A disk is slow if it takes longer than this, and many times as long as the others.
inline constexpr std::chrono::milliseconds kMaxLeaderDiskLatency{150};
inline constexpr int kSlowDiskFactor = 8;
// A node whose disk is faulty counts as having failed this often.
inline constexpr uint32_t kMaxFailedStartCount = 3;

// Measures for how long a condition has held at every check.
class ConditionTimer {
 public:
  bool HasLasted(bool condition, Duration duration, TimePoint now) {
    start_time_ = condition ? std::optional(start_time_.value_or(now)) : std::nullopt;
    return start_time_ && now - *start_time_ >= duration;
  }

 private:
  std::optional<TimePoint> start_time_;
};

// Whether the member's etcd has failed to start several times in a row.
bool IsFailingToStart(const v1::MemberState& member);

// Whether either member cannot reach the other's etcd peer port.
bool IsPeerLinkBlocked(const v1::MemberState& first, const v1::MemberState& second);

// In these functions, `members` are the holders of a slot that respond, and include `member`.

// Whether the disk takes no writes, or is slow compared with those of a majority.
bool HasFaultyDisk(const v1::MemberState& member, const std::vector<v1::MemberState>& members);

// Whether `member`, one of `voter_count` voters, should stop so that the others restart without it.
// That holds if every commit waits for its slow or hung disk, and a healthy node waits to vote
// and reaches the others' etcd.
// While it can still serve, it yields only to a node that has not got as far as a start.
bool ShouldYieldVote(const v1::MemberState& member, const std::vector<v1::MemberState>& members,
                     size_t voter_count);

// Whether one of three members runs on a slow disk, and the other two do not reach each other. That
// explains a missing quorum, and no restart could do better.
bool IsSlowVoterIrreplaceable(const std::vector<v1::MemberState>& members);

// Whether a quorum of five members depends on a voter with a faulty disk. A stopped voter that then
// rejoins gives up its vote, which a restart without that disk may need.
bool DoesQuorumNeedFaultyVoter(const std::vector<v1::MemberState>& members);

// Whether the node serves or may be about to. Otherwise the timeout for a spare runs.
bool IsMakingProgress(const v1::MemberState& member);

// Whether `holder_name` is filling its vacancy, and no earlier attempt has failed.
bool IsJoiningNormally(const std::string& holder_name, const std::vector<v1::MemberState>& members);

// How long the vacancy of `holder_name` may last while it is not joining normally. Absent unless a
// healthy node waits for it to end.
std::optional<std::chrono::seconds> GetVacancyTimeout(const std::string& holder_name,
                                                      const std::vector<v1::MemberState>& members);

}  // namespace keylease::metadata
