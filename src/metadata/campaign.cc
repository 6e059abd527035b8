#include "metadata/campaign.h"

#include <algorithm>

#include "base/cluster_version.h"
#include "base/identifiers.h"
#include "base/logging.h"
#include "runtime/combinators.h"

namespace keylease::metadata {
namespace {

using SessionResult = absl::StatusOr<std::unique_ptr<ShardSession>>;

constexpr Duration kPollInterval = std::chrono::milliseconds(100);
constexpr size_t kSessionIdBytes = 16;
// Exceeds the number of elections that a recovered log can have lost. The stores keep tombstones
// and results of those epochs, so an epoch must never be used twice.
constexpr uint64_t kRecoveryEpochIncrement = 100'000;

// Measures how long the leader record has been unchanged while etcd was responding. The time that
// etcd was unavailable or this process was paused is no evidence of the leader's failure.
class StallTimer {
 public:
  Duration RecordRead(const absl::StatusOr<std::string>& record, TimePoint now) {
    if (record.ok() && record == last_record_) {
      stall_duration_ += std::min(now - last_read_time_, 2 * kPollInterval);
    } else {
      stall_duration_ = {};
    }
    if (record.ok() && std::exchange(last_content_, *record) != *record) change_time_ = now;
    last_record_ = record;
    last_read_time_ = now;
    return stall_duration_;
  }

  // When the present record was first read. Failed reads do not change it.
  TimePoint GetChangeTime() const { return change_time_; }

 private:
  absl::StatusOr<std::string> last_record_;
  // Of the last successful read.
  std::string last_content_;
  TimePoint change_time_;
  TimePoint last_read_time_;
  Duration stall_duration_{};
};

Task<SessionResult> TakeOver(Runtime& runtime, const CampaignConfig& config, ShardStorage& storage,
                             const std::string& stored_record, const v1::LeaderRecord& leader) {
  v1::LeaderRecord record;
  KL_CO_ASSIGN_OR_RETURN(*record.mutable_recovery_marker(), co_await storage.ReadRecoveryMarker());
  const bool was_recovered = record.recovery_marker() != leader.recovery_marker();
  record.set_epoch(
      std::max(leader.epoch() + (was_recovered ? kRecoveryEpochIncrement : 1), config.min_epoch));
  if (leader.has_content_checksum() || stored_record.empty()) {
    record.set_content_checksum(leader.content_checksum());
  }
  record.set_cluster_version(runtime.GetClusterVersion());
  record.set_node_name(config.node_name);
  record.set_session_id(runtime.GenerateRandomBytes(kSessionIdBytes));
  KL_CO_RETURN_IF_ERROR((co_await storage.CompareAndSwap(stored_record, EncodeLeaderRecord(record),
                                                         {}, config.session.commit_timeout))
                            .status());
  // A recovering member serves reads before it replaces the marker, and accepts writes after that.
  KL_CO_ASSIGN_OR_RETURN(const std::string marker, co_await storage.ReadRecoveryMarker());
  if (marker != record.recovery_marker()) {
    co_return MakeError(ErrorCode::kUnavailable, "the metadata was recovered during the takeover");
  }
  auto session =
      std::make_unique<ShardSession>(runtime, config.session, storage, std::move(record));
  KL_CO_RETURN_IF_ERROR(co_await session->LoadSnapshot());
  co_return session;
}

}  // namespace

Task<SessionResult> Campaign(Runtime& runtime, CampaignConfig config) {
  KL_CO_RETURN_IF_ERROR(ValidateName("shard name", config.shard_name));
  ShardStorage storage(runtime, config.members, config.shard_name);
  StallTimer stall_timer;
  const TimePoint deferral_end_time = runtime.GetTime() + config.deferral_period;
  // The error of the last ReadAgreedLeaderRecord. It applies until the polled record changes.
  absl::Status agreement_status;
  TimePoint agreement_time;
  for (bool is_first_poll = true;; is_first_poll = false) {
    if (!is_first_poll) co_await runtime.Sleep(kPollInterval);
    const absl::StatusOr<std::string> polled_record = co_await storage.ReadLeaderRecord();
    const bool is_deferred = runtime.GetTime() < deferral_end_time;
    const bool is_stalled =
        stall_timer.RecordRead(polled_record, runtime.GetTime()) >= config.takeover_timeout &&
        (!is_deferred ||
         runtime.GetTime() >= stall_timer.GetChangeTime() + config.deferred_takeover_timeout);
    const absl::StatusOr<v1::LeaderRecord> leader =
        polled_record.ok() ? ParseLeaderRecord(*polled_record) : polled_record.status();
    if (leader.ok()) {
      KL_CO_RETURN_IF_ERROR(CheckClusterVersion(leader->cluster_version()));
      runtime.RaiseClusterVersion(leader->cluster_version());
    }
    if (stall_timer.GetChangeTime() > agreement_time) agreement_status = absl::OkStatus();
    const bool requests_handover =
        config.observe_leader &&
        config.observe_leader(agreement_status.ok() ? leader : agreement_status);
    if (!polled_record.ok()) continue;
    if (leader.ok() && !polled_record->empty() && !is_stalled && !leader->resigned() &&
        leader->node_name() != config.node_name) {
      if (requests_handover) co_await IgnoreResult(storage.RequestHandover(leader->epoch()));
      continue;
    }
    if (is_deferred && !is_stalled && leader.ok() && leader->node_name() == config.node_name) {
      continue;
    }
    // The polled member may have a damaged copy, which no longer changes.
    const absl::StatusOr<std::string> agreed_record = co_await storage.ReadAgreedLeaderRecord();
    agreement_status = agreed_record.status();
    agreement_time = runtime.GetTime();
    if (agreed_record != polled_record) {
      storage.SkipMember();
      continue;
    }
    KL_CO_RETURN_IF_ERROR(leader.status());
    SessionResult session = co_await TakeOver(runtime, config, storage, *polled_record, *leader);
    // Another takeover would read the same damaged data, so the caller must report it.
    if (session.ok() || HasErrorCode(session.status(), ErrorCode::kDataLoss)) co_return session;
    LogEvent(LogLevel::kInfo, "takeover_failed", {{"error", session.status()}});
  }
}

}  // namespace keylease::metadata
