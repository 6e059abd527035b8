#include "coordinator/job_table.h"

#include <fmt/format.h>

#include "absl/strings/str_cat.h"
#include "base/format_version.h"
#include "base/object_names.h"
#include "runtime/status_join.h"

namespace keylease::coordinator {
namespace {

constexpr size_t kListPageSize = 500;

// By job identifier.
using JobPage = std::map<std::string, v1::JobRecord>;

absl::Status MakeNotFoundError(const JobKey& key) {
  return MakeError(ErrorCode::kNotFound,
                   absl::StrCat("tenant ", key.first, " has no job ", key.second));
}

absl::StatusOr<JobPointer> ParseArchivedJob(const JobKey& key,
                                            const absl::StatusOr<store::Object>& object) {
  if (HasErrorCode(object.status(), ErrorCode::kNotFound)) return MakeNotFoundError(key);
  if (HasErrorCode(object.status(), ErrorCode::kDeleted)) return MakeDeletedError(key);
  KL_RETURN_IF_ERROR(object.status());
  KL_ASSIGN_OR_RETURN(
      auto job, ParseVersioned<v1::JobRecord, kJobRecordVersion>("job record", object->content));
  return std::make_shared<v1::JobRecord>(std::move(job));
}

absl::StatusOr<std::vector<v1::JobRecord>> ParseJobRecords(
    const std::vector<store::Object>& objects) {
  std::vector<v1::JobRecord> jobs;
  for (const store::Object& object : objects) {
    KL_ASSIGN_OR_RETURN(jobs.emplace_back(), ParseVersioned<v1::JobRecord, kJobRecordVersion>(
                                                 "job record", object.content));
  }
  return jobs;
}

v1::JobRecord SummarizeJob(v1::JobRecord job) {
  job.clear_plan();
  job.clear_manifest();
  job.clear_inputs();
  job.clear_results();
  job.clear_tasks();
  return job;
}

// A recent record takes precedence over an archived one, which it may have marked as deleted.
v1::TenantResponse MergePages(JobPage page, std::vector<v1::JobRecord> archived_jobs) {
  for (v1::JobRecord& job : archived_jobs) {
    const std::string job_id = job.header().job_id();
    page.try_emplace(job_id, SummarizeJob(std::move(job)));
  }
  v1::TenantResponse response;
  size_t visited_count = 0;
  for (auto& [job_id, job] : page) {
    if (!job.deleted()) *response.add_jobs() = std::move(job);
    if (++visited_count == kListPageSize) {
      response.set_next_start_after_job_id(job_id);
      break;
    }
  }
  return response;
}

}  // namespace

absl::Status MakeDeletedError(const JobKey& key) {
  return MakeError(
      ErrorCode::kDeleted,
      fmt::format("job {} was deleted; to run its batch again, encrypt it again", key.second));
}

JobKey GetJobKey(const v1::JobRecord& job) {
  return {job.header().identity().tenant(), job.header().job_id()};
}

JobTable::JobTable(TermContext& context, CellRecords& records)
    : context_(context),
      greatest_archived_ids_(std::move(records.greatest_archived_ids)),
      watermarks_(std::move(records.watermarks)) {
  for (v1::JobRecord& job : records.jobs) {
    JobKey key = GetJobKey(job);
    AddRecentJob(std::move(key), std::make_shared<v1::JobRecord>(std::move(job)));
  }
}

void JobTable::AddRecentJob(JobKey key, JobPointer job) {
  if (recent_jobs_[key.first].insert_or_assign(std::move(key.second), std::move(job)).second) {
    ++recent_job_count_;
  }
}

void JobTable::Find(const v1::TenantRecord& tenant, const std::string& job_id, FindCallback done) {
  const JobKey key(tenant.name(), job_id);
  const TenantJobs& recent_jobs = GetRecentJobs(key.first);
  if (const auto recent = recent_jobs.find(job_id); recent != recent_jobs.end()) {
    if (recent->second->deleted()) return done(MakeDeletedError(key));
    return done(recent->second);
  }
  if (job_id > greatest_archived_ids_[tenant.name()]) return done(MakeNotFoundError(key));
  Lookup& lookup = lookups_[key];
  lookup.callbacks.push_back(std::move(done));
  if (lookup.callbacks.size() == 1) ReadArchive(tenant, key);
}

void JobTable::ReadArchive(const v1::TenantRecord& tenant, const JobKey& key) {
  auto finish = context_.BindToLoop([this, &tenant, key](absl::StatusOr<JobPointer> archived) {
    FinishLookup(tenant, key, std::move(archived));
  });
  store_loop_.Post([&stores = context_.GetStores(), group = tenant.home_group(), key, finish] {
    stores.GetByNameAsync(group, GetJobRecordPrefix(key.first) + key.second,
                          [key, finish](const absl::StatusOr<store::Object>& object) {
                            finish(ParseArchivedJob(key, object));
                          });
  });
}

void JobTable::FinishLookup(const v1::TenantRecord& tenant, const JobKey& key,
                            absl::StatusOr<JobPointer> archived) {
  const Lookup lookup = std::move(lookups_.extract(key).mapped());
  if (HasErrorCode(archived.status(), ErrorCode::kNotFound) ||
      HasErrorCode(archived.status(), ErrorCode::kDeleted)) {
    if (absl::Status status = CheckWatermark(key); !status.ok()) archived = std::move(status);
  }
  for (const FindCallback& done : lookup.callbacks) {
    if (lookup.is_stale || IsRecent(key)) {
      Find(tenant, key.second, done);
    } else {
      done(archived);
    }
  }
}

void JobTable::Save(const JobPointer& job, v1::TenantRecord* tenant, EventLoop::Task on_durable) {
  JobKey key = GetJobKey(*job);
  std::vector<metadata::Mutation> mutations;
  mutations.push_back(PutJob(*job));
  if (tenant != nullptr) {
    tenant->set_revision(tenant->revision() + 1);
    mutations.push_back(PutTenantUsage(*tenant));
  }
  AddRecentJob(std::move(key), job);
  context_.Commit(std::move(mutations), std::move(on_durable));
}

void JobTable::RemoveArchived(const JobKey& key) {
  std::vector<metadata::Mutation> mutations = {
      DeleteJobRecord(*recent_jobs_[key.first].at(key.second))};
  if (std::string& greatest_id = greatest_archived_ids_[key.first]; key.second > greatest_id) {
    greatest_id = key.second;
    mutations.push_back(PutGreatestArchivedId(key.first, greatest_id));
  }
  context_.Commit(std::move(mutations));
  if (const auto lookup = lookups_.find(key); lookup != lookups_.end()) {
    lookup->second.is_stale = true;
  }
  --recent_job_count_;
  if (recent_jobs_[key.first].extract(key.second).mapped()->deleted()) {
    std::string& greatest_id = *watermarks_[key.first].mutable_greatest_deleted_id();
    if (key.second > greatest_id) greatest_id = key.second;
  }
}

void JobTable::SaveWatermark(const std::string& tenant, EventLoop::Task on_durable) {
  v1::WatermarkRecord& record = watermarks_[tenant];
  record.set_format_version(kWatermarkRecordVersion);
  context_.Commit({PutWatermark(tenant, record)}, std::move(on_durable));
}

absl::Status JobTable::CheckWatermark(const JobKey& key) const {
  const auto record = watermarks_.find(key.first);
  if (record == watermarks_.end() || key.second >= record->second.watermark())
    return absl::OkStatus();
  return MakeError(ErrorCode::kDeleted,
                   fmt::format("job {} was deleted, or its batch was not submitted within the "
                               "submission window of tenant {}; to run the batch, encrypt it again",
                               key.second, key.first));
}

void JobTable::List(const v1::TenantRecord& tenant, const std::string& start_after_job_id,
                    Reply reply) {
  // Memory is read first: a job that leaves it afterwards is already in the archive.
  const TenantJobs& jobs = GetRecentJobs(tenant.name());
  JobPage page;
  for (auto job = jobs.upper_bound(start_after_job_id);
       job != jobs.end() && page.size() < kListPageSize; ++job) {
    page.emplace(job->first, SummarizeJob(*job->second));
  }
  ListArchived(
      tenant, start_after_job_id,
      [this, page = std::move(page),
       reply = std::move(reply)](absl::StatusOr<std::vector<v1::JobRecord>> archived_jobs) mutable {
        if (!archived_jobs.ok()) {
          return context_.FailWhenDurable(reply, archived_jobs.status());
        }
        context_.ReplyWhenDurable(reply, MergePages(std::move(page), *std::move(archived_jobs)));
      });
}

void JobTable::ListArchived(const v1::TenantRecord& tenant, const std::string& start_after_job_id,
                            ListCallback done) {
  const std::string prefix = GetJobRecordPrefix(tenant.name());
  context_.GetStores().ListAsync(
      tenant.home_group(), {prefix, prefix + start_after_job_id, kListPageSize, true},
      context_.BindToLoop(
          [this, done = std::move(done)](absl::StatusOr<std::vector<store::Object>> listing) {
            if (!listing.ok()) return done(listing.status());
            const auto objects = std::make_shared<std::vector<store::Object>>(*std::move(listing));
            StatusJoin join(context_.BindToLoop([objects, done](const absl::Status& status) {
              // A record that was deleted between the two reads only needs another listing.
              if (!status.ok()) return done(MakeError(ErrorCode::kUnavailable, status.ToString()));
              done(ParseJobRecords(*objects));
            }));
            for (store::Object& object : *objects) {
              if (object.reference.size() <= store::kMaxListedContentSize) continue;
              context_.GetStores().GetAsync(
                  object.reference,
                  [&object, finish = join.AddOperation()](absl::StatusOr<std::string> content) {
                    if (content.ok()) object.content = std::move(*content);
                    finish(content.status());
                  });
            }
          }));
}

}  // namespace keylease::coordinator
