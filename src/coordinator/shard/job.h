// The shard's record of a job, from its admission to its archival.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/inlined_vector.h"
#include "base/identifiers.h"
#include "coordinator/message_checksum.h"
#include "coordinator/shard/definition_loader.h"
#include "coordinator/shard/noise_usage.h"
#include "coordinator/shard/response_queue.h"

namespace keylease::coordinator {

class JobId {
 public:
  struct Less {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(std::string_view left, std::string_view right) const { return left < right; }
  };

  JobId() = default;
  // `text` must be valid.
  explicit JobId(std::string_view text) { text.copy(digits_.data(), digits_.size()); }

  // NOLINTNEXTLINE(google-explicit-constructor)
  operator std::string_view() const { return GetView(); }
  std::string_view GetView() const { return {digits_.data(), digits_.size()}; }

 private:
  std::array<char, kJobIdSize> digits_{};
};

// A request that gets the job's record.
struct JobReader {
  Reply reply;
  std::string certificate;
  // The part that its gateway sends if the job has succeeded.
  std::optional<uint32_t> result_part_index;
  // Until then, it waits for the outcome.
  TimePoint wait_end_time;
};

// A job's run from an input that only its gateway holds.
struct ProvisionalRun {
  enum class State : uint8_t {
    // The job's only reader is the request with the held input.
    kRunning,
    // That request has got the admission, so its gateway is storing the input.
    kPromoting,
    // Tasks that were dispatched before the acceptance may still read the held input.
    kAccepted,
  };

  State state = State::kRunning;
  std::weak_ptr<const GatewayLink> link;
  uint64_t ticket = 0;
  uint64_t start_unix_ms = 0;
  // Of the first two states.
  TimePoint state_end_time;
  // False if a short wait or timeout ends the first state.
  bool is_slow_at_end = false;
};

// What an admission charges to its tenant's input quota, and for how long.
struct InputReservation {
  // A job of several parts reserves their size, so that concurrent ones cannot each store a share
  // and then wait for the others.
  uint64_t job_bytes = 0;
  // `job_bytes` for each of `upload_count` uploads, plus what was uploaded before them.
  uint64_t reserved_bytes = 0;
  uint64_t uploaded_bytes = 0;
  // What the results may take in the stores. It does not count toward the quota.
  uint64_t result_bytes = 0;
  // The clients that have started to upload every part, and may still be doing so.
  uint32_t upload_count = 0;
  // The default is that of a job which an earlier shard has accepted.
  TimePoint admission_time = TimePoint::min();
  TimePoint expiry;
  // The expiry if another job needs the quota. Set by a failed upload, and reset by a renewal.
  TimePoint conditional_expiry = TimePoint::max();
};

// The submissions that use an admission. No request of another submission ends it while they make
// progress, which is while one of their calls is open, and until `idle_time`.
struct AdmissionUsers {
  struct Call {
    uint64_t id = 0;
    std::weak_ptr<const GatewayLink> link;
  };

  bool HasProgress(TimePoint now) const {
    return !calls.empty() || (idle_time && now < *idle_time);
  }
  // Returns whether that call was open.
  bool RemoveCall(uint64_t call_id) {
    const auto call = std::ranges::find(calls, call_id, &Call::id);
    if (call == calls.end()) return false;
    calls.erase(call);
    return true;
  }

  absl::InlinedVector<Call, 1> calls;
  // Set once a client may be between two calls. Otherwise the admission ends with its last call.
  std::optional<TimePoint> idle_time;
  // When `idle_time` was last set.
  TimePoint step_time;
};

// What a job has only until its outcome. It holds no plan, since an admission costs nothing.
struct OpenJob {
  // The scheduler shares it. It is not created constant, and changes through `record_checksum`.
  const std::shared_ptr<const v1::JobRecord> record;
  // Null for a job of an earlier shard, until its definition has been loaded.
  std::shared_ptr<const NoiseCharges> noise_charges;
  // Until the acceptance.
  InputReservation reservation;
  AdmissionUsers users;
  std::optional<ProvisionalRun> run;
  absl::InlinedVector<JobReader, 1> readers;
  // Of the provisional run or the acceptance.
  std::string certificate;
  // Set once a cancellation has started.
  std::string cancelling_certificate;
  // From the acceptance on.
  TimePoint deadline = TimePoint::max();
  // The earliest of the times above that needs an action.
  TimePoint timer_time = TimePoint::max();
  bool is_scheduled = false;
  // Submissions with different merge keys share the admission, so its input may be that of any.
  bool has_mixed_merge_keys = false;
  // Meanwhile the job must not be added to the scheduler. That shares a completion with the next
  // leader, which may accept another input.
  bool is_committing_acceptance = false;
  // The scheduler has been told to remove the job, so it must not be added afterwards.
  bool is_failing = false;
  // These two follow the first DISK_FULL. The scheduler must not get the job during the deletion.
  bool has_lacked_space = false;
  bool is_deleting_results = false;
  // Whether a request waits for the job's next phase.
  bool is_awaited = false;
  MessageChecksum<v1::JobRecord> record_checksum{const_cast<v1::JobRecord&>(*record)};
};

struct TenantJobs;

// One slot of the JobTable.
struct Job {
  enum class Phase : uint8_t { kAdmitted, kAccepted, kFinished };

  JobId id;
  // Unique within the shard. Zero for a free slot, and for a job that only the archive has.
  uint64_t serial = 0;
  TenantJobs* tenant = nullptr;
  Phase phase = Phase::kAdmitted;
  bool is_deleted = false;
  // Whether the Archiver is waiting for a late deletion.
  bool is_postponed = false;
  // Null once it has finished.
  std::unique_ptr<OpenJob> open;
  std::shared_ptr<const CircuitVersion> circuit;
  // From the acceptance on: the serialized v1::JobRecord, its CRC-32C, and where etcd has it.
  std::string record;
  uint32_t record_checksum = 0;
  LogPosition position;

  // What a read, a listing or a deletion needs of a finished job's record.
  v1::JobState state = v1::JOB_STATE_QUEUED;
  uint32_t result_count = 0;
  uint64_t stored_bytes = 0;
  uint64_t finished_unix_ms = 0;
  uint64_t usage_revision = 0;
  v1::TenantUsage usage;
};

// Refers to a job across a suspension, in which its slot may be reused.
class JobHandle {
 public:
  JobHandle() = default;
  explicit JobHandle(Job& job) : job_(&job), serial_(job.serial) {}

  // Null once the job has left the table.
  Job* Get() const { return serial_ != 0 && job_->serial == serial_ ? job_ : nullptr; }
  // Also null once it has an outcome.
  Job* GetIfOpen() const { return Get() != nullptr && job_->open != nullptr ? job_ : nullptr; }

 private:
  Job* job_ = nullptr;
  uint64_t serial_ = 0;
};

using JobIndex = absl::btree_map<JobId, Job*, JobId::Less>;

// A recount of a tenant's `result_bytes` that is in progress.
struct ResultRecount {
  // `byte_count` is the sum of GetStoredBytes over the jobs up to `last_job_id`.
  std::string last_job_id;
  uint64_t byte_count = 0;
  // GetStoredBytes of the later jobs whose archived record may be outdated, by identifier.
  std::map<std::string, uint64_t> later_byte_counts;
};

// The jobs of one tenant.
struct TenantJobs {
  enum class ScanState : uint8_t { kPending, kRunning, kComplete };

  const std::string& GetName() const { return record->name(); }

  // The registry's.
  v1::TenantRecord* record = nullptr;
  // No identifier is in both.
  JobIndex admitted_jobs;
  JobIndex recent_jobs;
  // The accepted jobs without an outcome, in all and by generation.
  size_t open_job_count = 0;
  std::map<uint64_t, size_t> open_job_counts;
  // Whether a quota has refused a job since the admissions were last checked for expiry.
  bool needs_quota = false;
  // When a gateway last reported a part that it was receiving or delaying. It may be of any upload.
  TimePoint pending_part_time = TimePoint::min();
  // By job identifier: how often a later submission has ended an idle admission, and until when
  // that is remembered.
  std::map<std::string, std::pair<int, TimePoint>, std::less<>> idle_admission_counts;
  std::optional<ResultRecount> recount;

  v1::WatermarkRecord watermark;
  MessageChecksum<v1::WatermarkRecord> watermark_checksum{watermark};
  // Its `provisional_end_unix_ms` in the last durable commit.
  uint64_t durable_provisional_end_ms = 0;
  // A job whose identifier has an earlier time may have a result of a run that has ended without a
  // commit, in this shard or an earlier one.
  uint64_t orphan_end_ms = 0;
  // Until the RunSweeper has finished.
  bool needs_sweep = false;
  // By plan digest: until then no job runs provisionally, because a recent one was too slow for
  // that.
  std::map<std::string, TimePoint> slow_end_times;

  // No archived job has a greater identifier, except within the watermark's future range or the
  // unrecorded range.
  std::string greatest_archived_id;
  // The takeover compares etcd only with store group 0, so the archive may have jobs that etcd has
  // lost. Every identifier is looked up until JobArchive has scanned for them.
  ScanState scan_state = ScanState::kPending;
  // The object names [begin, end) include every record and tombstone that the scan has found.
  std::string unrecorded_begin;
  std::string unrecorded_end;
  // For each read of the archive in progress, by job identifier: whether the job has been archived
  // meanwhile, so that the read may have missed its last change.
  std::multimap<std::string, bool, std::less<>> stale_lookups;
};

}  // namespace keylease::coordinator
