#include "coordinator/shard/state_index.h"

#include "base/logging.h"
#include "runtime/combinators.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::seconds kCompletionInterval{5};
constexpr size_t kPageSize = 500;

std::string GetEntryPrefix(const v1::TenantRecord& tenant, v1::JobState state) {
  return GetStateIndexPrefix(tenant.name()) +
         (state == v1::JOB_STATE_FAILED ? "failed/" : "cancelled/");
}

}  // namespace

StateIndex::StateIndex(const ShardContext& context, const Registry& registry, JobTable& table,
                       HomeGroupWriter& writer)
    : context_(context), registry_(registry), table_(table), writer_(writer) {
  tasks_.Spawn(CompleteIndexes());
}

Task<absl::Status> StateIndex::AddEntry(const v1::TenantRecord& tenant, v1::JobState state,
                                        std::string job_id) {
  const absl::Status status =
      (co_await writer_.PutObject(tenant.name(), GetEntryPrefix(tenant, state) + job_id, {}))
          .status();
  // The job's record has a tombstone too.
  co_return HasErrorCode(status, ErrorCode::kDeleted) ? absl::OkStatus() : status;
}

Task<absl::Status> StateIndex::DeleteEntry(const v1::TenantRecord& tenant, v1::JobState state,
                                           std::string job_id) {
  const std::string name = GetEntryPrefix(tenant, state) + job_id;
  co_return co_await DeleteInHomeGroups(context_, tenant, name);
}

Task<absl::StatusOr<std::vector<std::string>>> StateIndex::ListJobIds(
    const v1::TenantRecord& tenant, v1::JobState state, std::string start_after_job_id,
    size_t limit) {
  const std::string prefix = GetEntryPrefix(tenant, state);
  KL_CO_ASSIGN_OR_RETURN(
      const std::vector<store::Object> entries,
      co_await store::ListInGroups(context_.stores, store::GetHomeGroups(tenant),
                                   {prefix, prefix + start_after_job_id, limit}));
  std::vector<std::string> job_ids;
  job_ids.reserve(entries.size());
  for (const store::Object& entry : entries) {
    job_ids.push_back(entry.reference.name().substr(prefix.size()));
  }
  co_return job_ids;
}

Task<absl::Status> StateIndex::MergeTombstones(const TenantJobs& tenant, std::string begin,
                                               std::string end) {
  // A gap may still need an entry.
  if (!tenant.watermark.has_state_index()) co_return absl::OkStatus();
  for (const v1::JobState state : {v1::JOB_STATE_FAILED, v1::JOB_STATE_CANCELLED}) {
    const std::string prefix = GetEntryPrefix(*tenant.record, state);
    for (std::string gap_begin = prefix + begin; gap_begin < prefix + end;) {
      KL_CO_ASSIGN_OR_RETURN(
          const store::ScanResult page,
          co_await store::ScanInGroups(context_.stores, store::GetHomeGroups(*tenant.record),
                                       gap_begin, prefix + end, kPageSize));
      std::vector<Task<absl::Status>> deletions;
      const auto delete_gap = [&](const std::string& gap_end) {
        if (gap_begin >= gap_end) return;
        deletions.push_back(DeleteRangeInHomeGroups(context_, *tenant.record, gap_begin, gap_end));
      };
      for (const store::Object& entry : page.objects) {
        delete_gap(entry.reference.name());
        gap_begin = store::GetNameSuccessor(entry.reference.name());
      }
      delete_gap(page.end);
      gap_begin = page.end;
      KL_CO_RETURN_IF_ERROR(co_await WhenAllSucceed(context_.runtime, std::move(deletions)));
    }
  }
  co_return absl::OkStatus();
}

Task<void> StateIndex::CompleteIndexes() {
  while (true) {
    co_await context_.runtime.Sleep(kCompletionInterval);
    co_await context_.session.WaitUntilCompared();
    for (const auto& [name, tenant] : registry_.GetTenants()) {
      TenantJobs& jobs = table_.GetTenant(name);
      if (jobs.watermark.has_state_index() || tenant.is_restoring() ||
          tenant.state() != v1::TENANT_STATE_ACTIVE) {
        continue;
      }
      if (const absl::Status status = co_await AddMissingEntries(tenant); !status.ok()) {
        LogEvent(LogLevel::kWarning, "state_index_postponed",
                 {{"tenant", name}, {"error", status}});
        continue;
      }
      jobs.watermark_checksum.BeginChange()->set_has_state_index(true);
      table_.SaveWatermark(jobs);
    }
  }
}

Task<absl::Status> StateIndex::AddMissingEntries(const v1::TenantRecord& tenant) {
  store::ListRequest request{.prefix = GetJobRecordPrefix(tenant.name()), .limit = kPageSize};
  while (true) {
    KL_CO_ASSIGN_OR_RETURN(
        const std::vector<store::Object> page,
        co_await ListWithContent(context_.stores, store::GetHomeGroups(tenant), request));
    std::vector<Task<absl::Status>> writes;
    for (const store::Object& object : page) {
      KL_CO_ASSIGN_OR_RETURN(const v1::JobRecord job, ParseJobRecord(object.content));
      if (!HasEntries(job.state())) continue;
      writes.push_back(AddEntry(tenant, job.state(), job.header().job_id()));
    }
    KL_CO_RETURN_IF_ERROR(co_await WhenAllSucceed(context_.runtime, std::move(writes)));
    if (page.size() < request.limit) co_return absl::OkStatus();
    request.start_after = page.back().reference.name();
  }
}

}  // namespace keylease::coordinator
