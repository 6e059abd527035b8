#include "metadata/member_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/logging.h"
#include "base/metrics.h"
#include "metadata/roster.h"
#include "net/node.h"

namespace keylease::metadata {
namespace {

// A check reads the whole database, so a large one is checked less often.
constexpr Duration kMinInterval = std::chrono::seconds(5);
constexpr Duration kMaxInterval = std::chrono::seconds(60);
constexpr int kIntervalPerDuration = 50;
constexpr std::chrono::milliseconds kPeerTimeout{1000};
// A compaction between the three requests makes the hashes differ once.
constexpr int kMaxMinorityCount = 2;

}  // namespace

MemberCheck::MemberCheck(Runtime& runtime, const v1::NodeConfig& config, EtcdClient& member,
                         SupervisorPeers& peers)
    : runtime_(runtime), node_name_(config.node().name()), member_(member), peers_(peers) {
  for (const v1::NodeDescription& node : GetPeers(config, Role::kCoordinator)) {
    shard_names_.insert(node.cell());
  }
}

v1::MemberState::Integrity MemberCheck::GetIntegrity() const {
  if (status_.ok()) return v1::MemberState::INTACT;
  return HasErrorCode(status_, ErrorCode::kDataLoss) ? v1::MemberState::DAMAGED
                                                     : v1::MemberState::UNCHECKED;
}

Task<void> MemberCheck::MaybeRun() {
  static prometheus::Counter& damage_counter =
      GetCounter("metadata_damaged_total", "Times that this member's database was found damaged.");
  const v1::MemberState::Integrity previous = GetIntegrity();
  const TimePoint start_time = runtime_.GetTime();
  if (previous != v1::MemberState::UNCHECKED && start_time < next_check_time_) co_return;
  const absl::Status status = co_await CheckDatabase();
  const Duration interval = kIntervalPerDuration * (runtime_.GetTime() - start_time);
  next_check_time_ = runtime_.GetTime() + std::clamp(interval, kMinInterval, kMaxInterval);
  if (!HasErrorCode(status, ErrorCode::kDataLoss)) {
    // A check that could not finish does not overturn an earlier result.
    if (status.ok() || previous == v1::MemberState::UNCHECKED) status_ = status;
    co_return;
  }
  status_ = AddContext(status, fmt::format("the database of {} is damaged", node_name_));
  if (previous == v1::MemberState::DAMAGED) co_return;
  damage_counter.Increment();
  LogEvent(LogLevel::kError, "member_damaged", {{"error", status_}});
}

Task<absl::Status> MemberCheck::CheckDatabase() {
  const Members peers = peers_.SelectMembers(co_await peers_.FetchStates(), HasQuorum);
  for (const std::string& shard_name : shard_names_) {
    KL_CO_RETURN_IF_ERROR(co_await CheckShard(shard_name, peers));
  }
  KL_CO_ASSIGN_OR_RETURN(const std::string roster,
                         co_await member_.ReadValue(kRosterKey, kPeerTimeout));
  if (!roster.empty()) KL_CO_RETURN_IF_ERROR(ParseRoster(roster).status());
  minority_count_ = co_await IsHashInMinority(peers) ? minority_count_ + 1 : 0;
  if (minority_count_ < kMaxMinorityCount) co_return absl::OkStatus();
  co_return MakeError(ErrorCode::kDataLoss, "its hash differs from that of two other members");
}

Task<absl::Status> MemberCheck::CheckShard(const std::string& shard_name, const Members& peers) {
  // Read before the member's own record, which therefore cannot be older.
  v1::LeaderRecord latest;
  for (EtcdClient* peer : peers) {
    const auto bytes =
        co_await peer->ReadValue(GetShardPrefix(shard_name) + kLeaderKey, kPeerTimeout);
    const auto record = ParseLeaderRecord(bytes.value_or(""));
    if (record.ok() && record->has_checksum() && IsWrittenBefore(latest, *record)) latest = *record;
  }
  KL_CO_ASSIGN_OR_RETURN(const StoredShard shard, co_await member_.ReadShard(shard_name));
  KL_CO_ASSIGN_OR_RETURN(const v1::LeaderRecord leader, VerifyShard(shard));
  if (IsWrittenBefore(leader, latest)) {
    co_return MakeError(
        ErrorCode::kDataLoss,
        fmt::format("it has transaction {} of epoch {}, but another member has {} of epoch {}",
                    leader.sequence(), leader.epoch(), latest.sequence(), latest.epoch()));
  }
  if (leader.has_content_checksum() || shard.leader_record.empty()) co_return absl::OkStatus();

  // No coordinator has added checksums to this shard yet, so only an equal copy verifies it.
  for (EtcdClient* peer : peers) {
    KL_CO_ASSIGN_OR_RETURN(const StoredShard copy, co_await peer->ReadShard(shard_name));
    if (copy.content_checksum == shard.content_checksum) co_return absl::OkStatus();
  }
  if (peers.empty()) co_return absl::OkStatus();
  co_return MakeError(peers.size() == 1 ? ErrorCode::kFailedPrecondition : ErrorCode::kDataLoss,
                      "its records have no checksum and differ from those of every running member");
}

Task<bool> MemberCheck::IsHashInMinority(const Members& peers) {
  if (peers.size() < 2) co_return false;
  const auto first_revision = co_await peers[0]->ReadRevision(kPeerTimeout);
  const auto second_revision = co_await peers[1]->ReadRevision(kPeerTimeout);
  // The member's linearizable read waits until it has applied both revisions.
  if (!first_revision.ok() || !second_revision.ok() ||
      !(co_await member_.ReadRevision(kPeerTimeout)).ok()) {
    co_return false;
  }
  const int64_t revision = std::min(*first_revision, *second_revision);
  const auto first = co_await peers[0]->ComputeHash(revision);
  const auto own = co_await member_.ComputeHash(revision);
  const auto second = co_await peers[1]->ComputeHash(revision);
  if (!first.ok() || !second.ok() || *first != *second) co_return false;
  co_return own.ok() ? *own != *first : !IsRetryable(own.status());
}

}  // namespace keylease::metadata
