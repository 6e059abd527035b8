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
constexpr Duration kProbeTimeout = std::chrono::milliseconds(600);
// A longer read of the leader record has waited for an election, or for a lost member.
constexpr Duration kSlowReadDuration = std::chrono::milliseconds(400);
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

// A lost zone can take both etcd's leader and the shard's. Their timeouts then overlap.
class LeaderProbe {
 public:
  LeaderProbe(Runtime& runtime, const CampaignConfig& config)
      : runtime_(runtime), config_(config) {}

  // Probes the last known leader after a failed read.
  void RecordRead(const absl::StatusOr<v1::LeaderRecord>& leader) {
    const bool follows_failure = std::exchange(has_read_failed_, !leader.ok());
    if (!leader.ok()) {
      if (config_.probe_node && !leader_.node_name().empty() &&
          leader_.node_name() != config_.node_name && task_.GetTaskCount() == 0) {
        task_.Spawn(ProbeLeader());
      }
      return;
    }
    // The first read after an outage may show a commit from before it.
    if (leader->epoch() != leader_.epoch() ||
        (!follows_failure && leader->sequence() != leader_.sequence())) {
      task_.CancelTasks();
      is_silent_ = false;
      progress_time_ = runtime_.GetTime();
    }
    leader_ = *leader;
  }

  // A slow read also counts as a failed one, unless it follows another, as on a slow link.
  Task<absl::StatusOr<std::string>> TimeRead(Task<absl::StatusOr<std::string>> read) {
    TaskGroup timer;
    timer.Spawn(RecordSlowRead(std::exchange(was_read_slow_, false)));
    co_return co_await std::move(read);
  }

  // Returns `stall_duration` with the preceding outage, if the leader was silent during that and
  // has missed a heartbeat since.
  Duration AddOutage(Duration stall_duration) const {
    return is_silent_ && stall_duration > config_.session.heartbeat_interval
               ? std::max(stall_duration, runtime_.GetTime() - progress_time_)
               : stall_duration;
  }

 private:
  Task<void> RecordSlowRead(bool follows_slow_read) {
    co_await runtime_.Sleep(kSlowReadDuration);
    was_read_slow_ = true;
    if (!follows_slow_read) RecordRead(MakeTimeoutError(kSlowReadDuration));
  }

  Task<void> ProbeLeader() {
    is_silent_ = !co_await WhenAny(runtime_, config_.probe_node(leader_.node_name()),
                                   ReturnAfter(runtime_, kProbeTimeout, false));
  }

  Runtime& runtime_;
  const CampaignConfig& config_;
  v1::LeaderRecord leader_;
  TimePoint progress_time_;
  bool has_read_failed_ = false;
  bool was_read_slow_ = false;
  bool is_silent_ = false;
  TaskGroup task_;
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
  LeaderProbe leader_probe(runtime, config);
  const TimePoint deferral_end_time = runtime.GetTime() + config.deferral_period;
  // The error of the last ReadAgreedLeaderRecord. It applies until the polled record changes.
  absl::Status agreement_status;
  TimePoint agreement_time;
  for (bool is_first_poll = true;; is_first_poll = false) {
    if (!is_first_poll) co_await runtime.Sleep(kPollInterval);
    const absl::StatusOr<std::string> polled_record =
        co_await leader_probe.TimeRead(storage.ReadLeaderRecord());
    const bool is_deferred =
        runtime.GetTime() < deferral_end_time || (config.should_defer && config.should_defer());
    const absl::StatusOr<v1::LeaderRecord> leader =
        polled_record.ok() ? ParseLeaderRecord(*polled_record) : polled_record.status();
    const Duration stall_duration = stall_timer.RecordRead(polled_record, runtime.GetTime());
    leader_probe.RecordRead(leader);
    const bool is_stalled =
        leader_probe.AddOutage(stall_duration) >= config.takeover_timeout &&
        (!is_deferred ||
         runtime.GetTime() >= stall_timer.GetChangeTime() + config.deferred_takeover_timeout);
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
