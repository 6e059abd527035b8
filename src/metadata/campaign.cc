// The election of a cell's leader. It uses neither etcd leases nor watches, and timing affects
// only who leads: the compare-and-swap of the leader record fences every earlier session.

#include <algorithm>

#include "base/identifiers.h"
#include "base/logging.h"
#include "base/status.h"
#include "metadata/cell_session.h"
#include "metadata/etcd_session.h"
#include "runtime/interruptible_sleep.h"

namespace keylease::metadata {
namespace {

using Clock = CellStorage::Clock;

constexpr std::chrono::milliseconds kPollInterval{100};
constexpr size_t kSessionIdBytes = 16;
// Exceeds the number of elections that a recovered log can have lost. The stores keep tombstones
// and results of those epochs, so an epoch must never be used twice.
constexpr uint64_t kRecoveryEpochIncrement = 100'000;

// Measures how long the leader record has been unchanged while etcd was answering. The time that
// etcd was unavailable or this process was paused says nothing about the leader.
class StallTimer {
 public:
  Clock::duration RecordRead(const absl::StatusOr<std::string>& record) {
    const Clock::time_point now = Clock::now();
    if (record.ok() && record == last_record_) {
      stall_duration_ += std::min<Clock::duration>(now - last_read_time_, 2 * kPollInterval);
    } else {
      stall_duration_ = {};
    }
    last_record_ = record;
    last_read_time_ = now;
    return stall_duration_;
  }

 private:
  absl::StatusOr<std::string> last_record_;
  Clock::time_point last_read_time_;
  Clock::duration stall_duration_{};
};

absl::StatusOr<std::unique_ptr<CellSession>> TakeOver(
    const CampaignConfig& config, CellStorage& storage, const std::string& stored_record,
    const v1::LeaderRecord& leader, StatusCallback on_lost, const std::stop_token& stop_token) {
  v1::LeaderRecord record;
  KL_ASSIGN_OR_RETURN(*record.mutable_recovery_marker(), storage.ReadRecoveryMarker());
  const bool was_recovered = record.recovery_marker() != leader.recovery_marker();
  record.set_epoch(
      std::max(leader.epoch() + (was_recovered ? kRecoveryEpochIncrement : 1), config.min_epoch));
  if (leader.has_content_checksum() || stored_record.empty()) {
    record.set_content_checksum(leader.content_checksum());
  }
  record.set_node_name(config.node_name);
  record.set_session_id(GenerateRandomBytes(kSessionIdBytes));
  KL_RETURN_IF_ERROR(storage.Advance(stored_record, EncodeLeaderRecord(record), {},
                                     {config.commit_timeout, stop_token}));
  // A recovering member serves reads before it replaces the marker, and accepts writes after that.
  KL_ASSIGN_OR_RETURN(const std::string marker, storage.ReadRecoveryMarker());
  if (marker != record.recovery_marker()) {
    return MakeError(ErrorCode::kUnavailable, "the metadata was recovered during the takeover");
  }
  auto session = std::make_unique<EtcdSession>(config, storage, record);
  KL_RETURN_IF_ERROR(session->LoadSnapshot(storage.ReadVerifiedCell(record), std::move(on_lost)));
  return session;
}

}  // namespace

absl::StatusOr<std::unique_ptr<CellSession>> Campaign(const CampaignConfig& config,
                                                      const StatusCallback& on_lost,
                                                      const std::stop_token& stop_token) {
  KL_RETURN_IF_ERROR(ValidateName("cell name", config.cell_name));
  if (config.member_channels.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "the configuration names no metadata node");
  }
  CellStorage storage(config);
  StallTimer stall_timer;
  for (Clock::duration delay{}; SleepUnlessStopped(delay, stop_token); delay = kPollInterval) {
    const absl::StatusOr<std::string> polled_record = storage.ReadLeaderRecord();
    const bool is_stalled = stall_timer.RecordRead(polled_record) >= config.takeover_timeout;
    if (!polled_record.ok()) continue;
    const auto polled_leader = ParseLeaderRecord(*polled_record);
    if (polled_leader.ok() && !polled_record->empty() && !is_stalled &&
        !polled_leader->resigned() && polled_leader->node_name() != config.node_name) {
      continue;
    }
    // The polled member may have a damaged copy, which no longer changes.
    const absl::StatusOr<std::string> stored_record = storage.ReadAgreedLeaderRecord();
    if (stored_record != polled_record) {
      storage.SkipMember();
      continue;
    }
    KL_ASSIGN_OR_RETURN(const v1::LeaderRecord leader, polled_leader);
    auto session = TakeOver(config, storage, *stored_record, leader, on_lost, stop_token);
    // Another takeover would read the same damaged data, so the caller must report it.
    if (session.ok() || HasErrorCode(session.status(), ErrorCode::kDataLoss)) return session;
    LogEvent(LogLevel::kInfo, "takeover_failed", {{"error", session.status()}});
  }
  return MakeError(ErrorCode::kCancelled, "the campaign was stopped");
}

}  // namespace keylease::metadata
