#include "coordinator/takeover.h"

#include <fmt/format.h>

#include <future>

#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/logging.h"
#include "base/object_names.h"
#include "coordinator/record_backup.h"
#include "net/node.h"
#include "plan/plan.h"
#include "runtime/await.h"

namespace keylease::coordinator {
namespace {

// Unless the metadata nodes report a recovery, the term starts without the stores after this time.
constexpr std::chrono::seconds kBackupReadTimeout{2};
// Covers the identifiers that clients with a fast clock created before the loss.
constexpr std::chrono::milliseconds kClockAllowance = std::chrono::hours(1);
// Exceeds the number of epochs that can have passed without a copy in the stores.
constexpr uint64_t kEpochAllowance = 1000;

using Listing = absl::StatusOr<std::vector<store::Object>>;

// Returns the objects under `prefix` in name order, with their content if `include_content` is set.
Listing ListAll(store::StoreClient& stores, uint32_t group, std::string prefix,
                bool include_content) {
  store::ListRequest request{.prefix = std::move(prefix), .include_content = include_content};
  std::vector<store::Object> objects;
  for (bool has_more = true; has_more;) {
    KL_ASSIGN_OR_RETURN(std::vector<store::Object> page, stores.List(group, request));
    has_more = page.size() == request.limit;
    for (store::Object& object : page) {
      request.start_after = object.reference.name();
      if (include_content && object.reference.size() > store::kMaxListedContentSize) {
        KL_ASSIGN_OR_RETURN(object.content, stores.Get(object.reference));
      }
      objects.push_back(std::move(object));
    }
  }
  return objects;
}

// Returns an empty record if there is no copy.
absl::StatusOr<v1::CellRecord> ReadCellBackup(store::StoreClient& stores,
                                              const std::string& cell_name, bool is_required) {
  const auto promise = std::make_shared<std::promise<Listing>>();
  auto future = promise->get_future();
  stores.ListAsync(kBackupGroup, {.prefix = GetCellBackupPrefix(cell_name)},
                   [promise](Listing listing) { promise->set_value(std::move(listing)); });
  if (!is_required && future.wait_for(kBackupReadTimeout) != std::future_status::ready) {
    return MakeError(ErrorCode::kUnavailable, "store group 0 does not respond");
  }
  KL_ASSIGN_OR_RETURN(const std::vector<store::Object> copies, future.get());
  if (copies.empty()) return v1::CellRecord();
  KL_ASSIGN_OR_RETURN(const std::string bytes, stores.Get(copies.back().reference));
  return ParseVersioned<v1::CellRecord, kCellRecordVersion>("cell record", bytes);
}

// A configured group joins an existing cell only through AddStoreGroup, once it serves.
void CompleteStoreGroups(const v1::NodeConfig& config, v1::CellRecord& cell) {
  const bool is_new_cell = cell.store_groups().empty();
  for (const v1::StoreGroup& configured : GetStoreGroups(config)) {
    if (is_new_cell) *cell.add_store_groups() = configured;
    for (v1::StoreGroup& group : *cell.mutable_store_groups()) {
      // Older records have no node names.
      if (std::ranges::equal(group.addresses(), configured.addresses()) &&
          group.index() == configured.index()) {
        group = configured;
      }
    }
  }
}

class Reconciliation {
 public:
  Reconciliation(store::StoreClient& stores, CellRecords& records,
                 std::vector<metadata::Mutation>& mutations)
      : stores_(stores), records_(records), mutations_(mutations) {}

  absl::Status Run(const std::string& cell_name) {
    KL_RETURN_IF_ERROR(AdoptTenants(cell_name));
    for (v1::JobRecord& job : std::exchange(records_.jobs, {})) {
      KL_ASSIGN_OR_RETURN(const bool is_archived, IsArchived(job));
      if (is_archived) {
        mutations_.push_back(DeleteJobRecord(job));
        continue;
      }
      if (!HasOutcome(job) && job.results().empty()) KL_RETURN_IF_ERROR(AdoptResults(job));
      records_.jobs.push_back(std::move(job));
    }
    return absl::OkStatus();
  }

 private:
  absl::Status AdoptTenants(const std::string& cell_name) {
    KL_ASSIGN_OR_RETURN(const auto copies,
                        ListAll(stores_, kBackupGroup, GetTenantBackupPrefix(cell_name, ""), true));
    for (const store::Object& object : copies) {
      KL_ASSIGN_OR_RETURN(const auto copy, ParseVersioned<v1::TenantRecord, kTenantRecordVersion>(
                                               "tenant record", object.content));
      v1::TenantRecord& tenant = records_.tenants.try_emplace(copy.name(), copy).first->second;
      if (copy.revision() > tenant.revision()) tenant = copy;
    }
    const std::string id_bound = FormatJobIdPrefix(GetUnixMilliseconds() + kClockAllowance.count());
    for (const auto& [name, tenant] : records_.tenants) {
      std::string& greatest_id = records_.greatest_archived_ids[name];
      greatest_id = std::max(greatest_id, id_bound);
      mutations_.push_back(PutTenant(tenant));
      mutations_.push_back(PutGreatestArchivedId(name, greatest_id));
    }
    return absl::OkStatus();
  }

  // Whether the archive has the job's final state.
  absl::StatusOr<bool> IsArchived(const v1::JobRecord& job) {
    absl::Status status = stores_
                              .Stat(records_.tenants.at(GetTenantName(job)).home_group(),
                                    GetJobRecordPrefix(GetTenantName(job)) + job.header().job_id())
                              .status();
    if (HasErrorCode(status, ErrorCode::kNotFound)) return false;
    if (!status.ok() && !HasErrorCode(status, ErrorCode::kDeleted)) return status;
    // The archival of a deleted job is idempotent, and may be incomplete.
    return !job.deleted();
  }

  // The job may have succeeded just before the loss, after which its inputs were deleted. An
  // open job that has results succeeds when the term starts.
  absl::Status AdoptResults(v1::JobRecord& job) {
    const std::string prefix = GetResultPrefix(GetTenantName(job), job.header().job_id());
    std::map<uint64_t, v1::ObjectReference> results_by_part;
    for (const uint32_t group : stores_.GetGroupIndexes()) {
      KL_ASSIGN_OR_RETURN(const auto objects, ListAll(stores_, group, prefix, false));
      for (const store::Object& object : objects) {
        const uint64_t part_index = std::strtoull(&object.reference.name()[prefix.size()], {}, 10);
        results_by_part[part_index] = object.reference;
      }
    }
    if (results_by_part.empty()) return absl::OkStatus();
    KL_ASSIGN_OR_RETURN(const std::string plan_bytes, stores_.Get(job.plan()));
    KL_ASSIGN_OR_RETURN(const v1::Plan plan, plan::ParsePlan(plan_bytes));
    if (results_by_part.size() != plan::GetResultPartCount(plan, job.header().record_count())) {
      return absl::OkStatus();
    }
    for (const auto& [part_index, result] : results_by_part) *job.add_results() = result;
    mutations_.push_back(PutJob(job));
    return absl::OkStatus();
  }

  store::StoreClient& stores_;
  CellRecords& records_;
  std::vector<metadata::Mutation>& mutations_;
};

}  // namespace

absl::StatusOr<CellRecords> TakeOverCell(const v1::NodeConfig& config,
                                         metadata::CellSession& session, store::StoreClient& stores,
                                         uint64_t& min_epoch) {
  KL_ASSIGN_OR_RETURN(CellRecords records, ParseCellRecords(session.TakeSnapshot()));
  v1::CellRecord& cell = records.cell;
  const bool is_recovered = cell.recovery_marker() != session.GetRecoveryMarker();
  // An empty etcd may be a replacement for a lost one.
  const bool needs_backup = is_recovered || cell.store_groups().empty();
  CompleteStoreGroups(config, cell);
  stores.SetGroups({cell.store_groups().begin(), cell.store_groups().end()});

  const absl::StatusOr<v1::CellRecord> read =
      ReadCellBackup(stores, config.node().cell(), needs_backup);
  if (needs_backup) KL_RETURN_IF_ERROR(AddContext(read.status(), "cannot read the record backup"));
  const v1::CellRecord backup = read.value_or(v1::CellRecord());
  if (backup.epoch() >= session.GetEpoch()) {
    min_epoch = backup.epoch() + kEpochAllowance;
    return MakeError(ErrorCode::kUnavailable,
                     fmt::format("the stores have records of epoch {}, so epoch {} cannot lead",
                                 backup.epoch(), session.GetEpoch()));
  }
  const bool is_backup_newer = std::pair(backup.epoch(), backup.cell_time_ms()) >
                               std::pair(cell.epoch(), cell.cell_time_ms());
  std::vector<metadata::Mutation> mutations;
  if (is_backup_newer) cell = backup;
  if (is_backup_newer || is_recovered) {
    stores.SetGroups({cell.store_groups().begin(), cell.store_groups().end()});
    KL_RETURN_IF_ERROR(Reconciliation(stores, records, mutations).Run(config.node().cell()));
    LogEvent(LogLevel::kWarning, "metadata_reconciled", {{"change_count", mutations.size()}});
  }
  // The cell record comes last, so that the next term repeats an interrupted reconciliation.
  for (metadata::Mutation& mutation : mutations) session.Commit({std::move(mutation)}, nullptr);
  cell.set_epoch(session.GetEpoch());
  cell.set_recovery_marker(session.GetRecoveryMarker());
  KL_RETURN_IF_ERROR(
      AwaitResult<absl::Status>([&](const auto& done) { session.Commit({PutCell(cell)}, done); }));
  return records;
}

}  // namespace keylease::coordinator
