#include "coordinator/shard/takeover.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/digest.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/logging.h"
#include "coordinator/shard/archiver.h"
#include "coordinator/shard/audit_archive.h"
#include "coordinator/shard/batch_log.h"
#include "coordinator/shard/record_backup.h"
#include "coordinator/shard/tenant_merge.h"
#include "net/node.h"
#include "plan/plan.h"
#include "runtime/combinators.h"
#include "tenancy/object_names.h"
#include "tenancy/stored_bytes.h"

namespace keylease::coordinator {
namespace {

// Unless the metadata nodes report a recovery, the term starts without the stores after this time.
constexpr std::chrono::seconds kBackupReadTimeout{2};
constexpr std::chrono::seconds kRequiredBackupReadTimeout{10};
// Covers the identifiers that clients with a fast clock created before the loss.
constexpr std::chrono::milliseconds kClockAllowance = std::chrono::hours(1);
// Exceeds the number of epochs that can have passed without a copy in the stores.
constexpr uint64_t kEpochAllowance = 1000;

// A result that only one reachable replica has stays undecided while another replica is down.
constexpr std::chrono::seconds kReplicationCheckTimeout{2};

constexpr size_t kMaxConcurrentJobCount = 64;
constexpr size_t kMaxConcurrentRecountCount = 16;
// JobManager recounts the tenants whose records are not read in this time, while it serves them.
constexpr std::chrono::seconds kRecountTimeout{5};

// Returns every page of `request`.
Task<absl::StatusOr<std::vector<store::Object>>> ListAll(store::ObjectStore& stores,
                                                         store::GroupList groups,
                                                         store::ListRequest request) {
  std::vector<store::Object> objects;
  while (true) {
    KL_CO_ASSIGN_OR_RETURN(
        std::vector<store::Object> page,
        co_await (request.include_content ? ListWithContent(stores, groups, request)
                                          : store::ListInGroups(stores, groups, request)));
    std::ranges::move(page, std::back_inserter(objects));
    if (page.size() < request.limit) co_return objects;
    request.start_after = objects.back().reference.name();
  }
}

// A configured group joins an existing shard only through AddStoreGroup, once it serves. Other
// shards than the main one start with the group of the copies, and learn the rest from it.
void CompleteStoreGroups(const v1::NodeConfig& config, v1::ShardRecord& shard) {
  const bool is_new_shard = shard.store_groups().empty();
  for (const v1::StoreGroup& configured : GetStoreGroups(config)) {
    if (is_new_shard &&
        (config.node().cell() == kMainShard || configured.index() == kBackupGroup)) {
      *shard.add_store_groups() = configured;
    }
    for (v1::StoreGroup& group : *shard.mutable_store_groups()) {
      // Older records have no node names.
      if (group.node_names().empty() &&
          std::ranges::equal(group.addresses(), configured.addresses()) &&
          group.index() == configured.index()) {
        group = configured;
      }
    }
  }
}

// Commits the changes that bring `records` up to date.
class Reconciliation {
 public:
  Reconciliation(Runtime& runtime, metadata::ShardSession& session, store::ObjectStore& stores,
                 ShardRecords& records)
      : runtime_(runtime), session_(session), stores_(stores), records_(records) {}

  Task<absl::Status> Run(std::string shard_name) {
    KL_CO_RETURN_IF_ERROR(co_await AdoptTenants(shard_name));
    std::vector<Task<absl::Status>> jobs;
    for (v1::JobRecord& job : records_.jobs) {
      const auto tenant = records_.tenants.find(GetTenantName(job));
      if (tenant == records_.tenants.end() || IsStub(tenant->second)) continue;
      jobs.push_back(ReconcileJob(std::move(job)));
    }
    co_return co_await WhenAllSucceed(runtime_, std::move(jobs), kMaxConcurrentJobCount);
  }

 private:
  Task<absl::Status> AdoptTenants(const std::string& shard_name) {
    KL_CO_ASSIGN_OR_RETURN(const auto copies,
                           co_await ListAll(stores_, {kBackupGroup},
                                            {.prefix = GetTenantBackupPrefix(shard_name, ""),
                                             .include_content = true}));
    std::map<std::string, v1::TenantRecord> latest_copies;
    for (const store::Object& object : copies) {
      KL_CO_ASSIGN_OR_RETURN(
          const auto copy,
          ParseVersioned<v1::TenantRecord, kTenantRecordVersion>("tenant record", object.content));
      // The listing is sorted, so a tenant's latest copy comes last.
      latest_copies[copy.name()] = copy;
    }
    for (const auto& [name, copy] : latest_copies) {
      const auto [tenant, is_new] = records_.tenants.try_emplace(name, copy);
      if (is_new) continue;
      tenant->second = MergeTenantRecords(tenant->second, records_.full_revisions.at(name), copy);
    }
    const std::string id_bound =
        FormatJobIdPrefix(runtime_.GetUnixMilliseconds() + kClockAllowance.count());
    for (auto& [name, tenant] : records_.tenants) {
      if (!IsStub(tenant)) {
        // New events must follow the stored ones, even if this node's clock is behind.
        KL_CO_ASSIGN_OR_RETURN(const uint64_t sequence,
                               co_await ReadLastArchivedSequence(stores_, tenant));
        tenant.set_archived_audit_sequence(sequence);
      }
      session_.Commit({PutTenant(tenant)});
      if (IsStub(tenant)) continue;
      const std::string greatest_id = std::max(records_.greatest_archived_ids[name], id_bound);
      session_.Commit({PutGreatestArchivedId(name, greatest_id)});
      KL_CO_RETURN_IF_ERROR(co_await AdoptFutureIds(tenant, greatest_id));
    }
    co_return absl::OkStatus();
  }

  Task<absl::Status> AdoptFutureIds(const v1::TenantRecord& tenant, const std::string& id_bound) {
    const std::string prefix = GetJobRecordPrefix(tenant.name());
    KL_CO_ASSIGN_OR_RETURN(const auto jobs, co_await ListAll(stores_, store::GetHomeGroups(tenant),
                                                             {prefix, prefix + id_bound}));
    if (jobs.empty()) co_return absl::OkStatus();
    v1::WatermarkRecord& record = records_.watermarks[tenant.name()];
    for (const store::Object& job : {jobs.front(), jobs.back()}) {
      AddFutureId(job.reference.name().substr(prefix.size()), id_bound, record);
    }
    session_.Commit({PutWatermark(tenant.name(), record)});
    co_return absl::OkStatus();
  }

  Task<absl::Status> ReconcileJob(v1::JobRecord job) {
    const absl::StatusOr<v1::ObjectReference> archived = co_await store::StatInGroups(
        stores_, store::GetHomeGroups(records_.tenants.at(GetTenantName(job))),
        GetJobRecordPrefix(GetTenantName(job)) + job.header().job_id());
    const bool is_archived = archived.ok() || HasErrorCode(archived.status(), ErrorCode::kDeleted);
    if (!is_archived && !HasErrorCode(archived.status(), ErrorCode::kNotFound)) {
      co_return archived.status();
    }
    // The object may be one store's copy of a refused write, so the archiver repeats that write.
    if (archived.ok() && archived->digest() == ComputeDigest(SerializeArchivedJob(job))) {
      co_return absl::OkStatus();
    }
    // The archival of a deleted job is idempotent, and may be incomplete.
    if (is_archived && !job.deleted()) {
      session_.Commit({DeleteJobRecord(job)});
      co_return absl::OkStatus();
    }
    if (HasOutcome(job) || !job.results().empty()) co_return absl::OkStatus();
    co_return co_await AdoptResults(job);
  }

  // The job may have succeeded just before the loss, after which its inputs were deleted. An
  // open job that has results succeeds when the term starts.
  Task<absl::Status> AdoptResults(v1::JobRecord& job) {
    const std::string prefix = GetResultPrefix(GetTenantName(job), job.header().job_id());
    std::map<uint64_t, std::vector<v1::ObjectReference>> results_by_part;
    for (const uint32_t group : stores_.GetGroupIndexes()) {
      KL_CO_ASSIGN_OR_RETURN(const auto objects,
                             co_await ListAll(stores_, {group}, {.prefix = prefix}));
      for (const store::Object& object : objects) {
        // A deposed leader may still delete the result of a provisional run that it has stopped.
        if (IsResultOfOtherAdmission(object.reference.name(), job.admission_number())) continue;
        const uint64_t part_index = std::strtoull(&object.reference.name()[prefix.size()], {}, 10);
        results_by_part[part_index].push_back(object.reference);
      }
    }
    if (results_by_part.empty()) co_return absl::OkStatus();
    KL_CO_ASSIGN_OR_RETURN(const Buffer plan_bytes, co_await stores_.Get(job.plan()));
    KL_CO_ASSIGN_OR_RETURN(const v1::Plan plan, plan::ParsePlan(plan_bytes.GetView()));
    if (results_by_part.size() != plan::GetResultPartCount(plan, job.header().record_count())) {
      co_return absl::OkStatus();
    }
    KL_CO_ASSIGN_OR_RETURN(const bool has_inputs, co_await HasStoredInputs(job));
    for (const auto& [part_index, candidates] : results_by_part) {
      std::optional<v1::ObjectReference> result;
      if (has_inputs || candidates.size() > 1) result = co_await FindReplicatedResult(candidates);
      // A listing also has the copy of a refused write. Only deleted inputs prove an outcome.
      if (has_inputs && !result) co_return absl::OkStatus();
      *job.add_results() = result.value_or(candidates.back());
    }
    session_.Commit({PutJob(job)});
    co_return absl::OkStatus();
  }

  Task<absl::StatusOr<bool>> HasStoredInputs(const v1::JobRecord& job) {
    if (job.inputs().empty()) co_return false;
    const v1::ObjectReference& input = job.inputs(0);
    KL_CO_ASSIGN_OR_RETURN(const store::ScanResult scan,
                           co_await stores_.Scan(input.group(), input.name(),
                                                 store::GetNameSuccessor(input.name()), 1));
    co_return !scan.objects.empty();
  }

  Task<std::optional<v1::ObjectReference>> FindReplicatedResult(
      const std::vector<v1::ObjectReference>& candidates) {
    for (const v1::ObjectReference& candidate : candidates) {
      const absl::StatusOr<v1::ObjectReference> result =
          co_await WithTimeout(runtime_, kReplicationCheckTimeout,
                               stores_.StatReplicated(candidate.group(), candidate.name()));
      if (result.ok()) co_return *result;
    }
    co_return std::nullopt;
  }

  Runtime& runtime_;
  metadata::ShardSession& session_;
  store::ObjectStore& stores_;
  ShardRecords& records_;
};

// `jobs` are those in etcd, which take precedence over their archived records.
Task<absl::Status> RecountResultBytes(metadata::ShardSession& session, store::ObjectStore& stores,
                                      const std::vector<v1::JobRecord>& jobs,
                                      v1::TenantRecord& tenant) {
  store::ListRequest request{.prefix = GetJobRecordPrefix(tenant.name())};
  std::set<std::string> counted_names;
  uint64_t byte_count = 0;
  for (const v1::JobRecord& job : jobs) {
    counted_names.insert(request.prefix + job.header().job_id());
    byte_count += GetStoredBytes(job);
  }
  for (bool has_next_page = true; has_next_page;) {
    KL_CO_ASSIGN_OR_RETURN(const std::vector<store::Object> page,
                           co_await ListWithContent(stores, store::GetHomeGroups(tenant), request));
    for (const store::Object& object : page) {
      request.start_after = object.reference.name();
      if (counted_names.contains(object.reference.name())) continue;
      KL_CO_ASSIGN_OR_RETURN(const auto job, ParseJobRecord(object.content));
      byte_count += GetStoredBytes(job);
    }
    has_next_page = page.size() == request.limit;
  }
  session.Commit(FinishRecount(byte_count, tenant));
  co_return absl::OkStatus();
}

// A tenant's copy is up to 10 s older than the records and tombstones of its jobs.
Task<absl::Status> RecountTenants(Runtime& runtime, metadata::ShardSession& session,
                                  store::ObjectStore& stores, ShardRecords records) {
  std::map<std::string, std::vector<v1::JobRecord>> jobs_by_tenant;
  for (v1::JobRecord& job : records.jobs) {
    std::vector<v1::JobRecord>& jobs = jobs_by_tenant[GetTenantName(job)];
    jobs.push_back(std::move(job));
  }
  std::vector<Task<absl::Status>> recounts;
  for (auto& [name, tenant] : records.tenants) {
    // A restore has counted the jobs of its backup.
    if (tenant.state() != v1::TENANT_STATE_ACTIVE || tenant.is_restoring() || IsStub(tenant)) {
      continue;
    }
    session.Commit({PutPendingRecount(name)});
    if (tenant.location().state() == v1::TenantLocation::OWNED) {
      recounts.push_back(RecountResultBytes(session, stores, jobs_by_tenant[name], tenant));
    }
  }
  co_return co_await WhenAllSucceed(runtime, std::move(recounts), kMaxConcurrentRecountCount);
}

// Gives every record a key of its own, and returns the records.
Task<absl::StatusOr<metadata::Snapshot>> CheckpointBatches(Runtime& runtime,
                                                           metadata::ShardSession& session) {
  const auto snapshot = std::make_shared<metadata::Snapshot>(session.TakeSnapshot());
  KL_CO_ASSIGN_OR_RETURN(
      std::vector<metadata::Mutation> mutations,
      co_await RunOnPool(runtime, Pool::kHashing, [snapshot] { return ExpandBatches(*snapshot); }));
  for (metadata::Mutation& mutation : mutations) session.Commit({std::move(mutation)});
  co_return std::move(*snapshot);
}

}  // namespace

Task<absl::StatusOr<PartitionedRecords>> PartitionOnPool(Runtime& runtime,
                                                         metadata::Snapshot snapshot) {
  return RunOnPool(runtime, Pool::kHashing, [snapshot = std::move(snapshot)]() mutable {
    return PartitionRecords(std::move(snapshot));
  });
}

Task<absl::StatusOr<PartitionedRecords>> TakeOverShard(Runtime& runtime,
                                                       const v1::NodeConfig& config,
                                                       metadata::ShardSession& session,
                                                       store::ObjectStore& stores,
                                                       uint64_t& min_epoch) {
  KL_CO_ASSIGN_OR_RETURN(metadata::Snapshot snapshot, co_await CheckpointBatches(runtime, session));
  KL_CO_ASSIGN_OR_RETURN(v1::ShardRecord shard, ParseShardRecord(snapshot));
  const bool is_recovered = shard.recovery_marker() != session.GetRecoveryMarker();
  // An empty etcd may be a replacement for a lost one.
  const bool is_new = shard.store_groups().empty();
  const bool needs_backup = is_recovered || is_new;
  CompleteStoreGroups(config, shard);
  stores.SetGroups({shard.store_groups().begin(), shard.store_groups().end()});

  const absl::StatusOr<v1::ShardRecord> read =
      co_await WithTimeout(runtime, needs_backup ? kRequiredBackupReadTimeout : kBackupReadTimeout,
                           ReadShardBackup(stores, config.node().cell()));
  if (needs_backup)
    KL_CO_RETURN_IF_ERROR(AddContext(read.status(), "cannot read the record backup"));
  const v1::ShardRecord backup = read.value_or(v1::ShardRecord());
  if (!is_new && PrecedesRestoreEpoch(backup, shard)) {
    co_return MakeError(
        ErrorCode::kFailedPrecondition,
        "the metadata is from before an upgrade that the stores have had; put back the data "
        "directories that belong together. To keep the stores' data, move those of the metadata "
        "nodes away, remove the file `initialized` and run `keylease cluster init`");
  }
  if (backup.epoch() >= session.GetEpoch()) {
    min_epoch = backup.epoch() + kEpochAllowance;
    co_return MakeError(ErrorCode::kUnavailable,
                        fmt::format("the stores have records of epoch {}, so epoch {} cannot lead",
                                    backup.epoch(), session.GetEpoch()));
  }
  const bool is_backup_newer = IsLaterShard(backup, shard);
  if (is_backup_newer) shard = backup;
  if (is_backup_newer || is_recovered) {
    stores.SetGroups({shard.store_groups().begin(), shard.store_groups().end()});
    KL_CO_ASSIGN_OR_RETURN(ShardRecords records, ParseShardRecords(snapshot));
    KL_CO_RETURN_IF_ERROR(
        co_await Reconciliation(runtime, session, stores, records).Run(config.node().cell()));
    snapshot = co_await session.ReadSnapshot();
    KL_CO_ASSIGN_OR_RETURN(records, ParseShardRecords(snapshot));
    const absl::Status status = co_await WithTimeout(
        runtime, kRecountTimeout, RecountTenants(runtime, session, stores, std::move(records)));
    if (!status.ok()) LogEvent(LogLevel::kWarning, "result_recount_postponed", {{"error", status}});
    snapshot = co_await session.ReadSnapshot();
    LogEvent(LogLevel::kWarning, "metadata_reconciled", {{"epoch", session.GetEpoch()}});
  }
  KL_CO_ASSIGN_OR_RETURN(PartitionedRecords records,
                         co_await PartitionOnPool(runtime, std::move(snapshot)));
  // The shard record comes last, so that the next term repeats an interrupted reconciliation.
  // Otherwise ShardRegistry repeats the comparison once the stores respond.
  if (read.ok()) shard.set_epoch(session.GetEpoch());
  shard.set_recovery_marker(session.GetRecoveryMarker());
  session.Commit({PutShard(shard)});
  records.owned.shard = std::move(shard);
  co_await session.WaitUntilDurable();
  co_return records;
}

}  // namespace keylease::coordinator
