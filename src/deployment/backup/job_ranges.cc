#include "deployment/backup/job_ranges.h"

#include <algorithm>
#include <map>

#include "base/identifiers.h"
#include "base/status.h"
#include "runtime/combinators.h"
#include "store/client/home_groups.h"
#include "tenancy/object_names.h"

namespace keylease::deployment {
namespace {

// Each occupies a disk thread of two stores.
constexpr size_t kMaxConcurrentDigestCount = 4;

NameRange GetNameRange(const std::string& prefix, const v1::JobRange& range) {
  return {prefix + range.begin_job_id(),
          range.end_job_id().empty() ? GetPrefixEnd(prefix) : prefix + range.end_job_id()};
}

Task<absl::Status> AddIfUnchanged(store::ObjectStore& stores, v1::JobRange range,
                                  JobRanges& unchanged_ranges) {
  for (const uint32_t group : stores.GetGroupIndexes()) {
    for (const bool is_of_results : {false, true}) {
      const auto& digests = is_of_results ? range.result_digests() : range.record_digests();
      if (!digests.contains(group)) co_return absl::OkStatus();
      auto [begin, end] = is_of_results ? GetResultRange(range) : GetRecordRange(range);
      KL_CO_ASSIGN_OR_RETURN(const std::string digest,
                             co_await stores.GetRangeDigest(group, begin, end));
      if (digest != digests.at(group)) co_return absl::OkStatus();
    }
  }
  unchanged_ranges.push_back(std::move(range));
  co_return absl::OkStatus();
}

// Appends the parts of `rest` to `ranges`.
Task<absl::Status> DivideRange(store::ObjectStore& stores, const v1::TenantRecord& tenant,
                               v1::JobRange rest, JobRanges& ranges) {
  const size_t prefix_size = GetJobRecordPrefix(tenant.name()).size();
  while (true) {
    const auto [begin, end] = GetRecordRange(rest);
    std::string page_end = end;
    for (const uint32_t group : store::GetHomeGroups(tenant)) {
      KL_CO_ASSIGN_OR_RETURN(const store::ScanResult page,
                             co_await stores.Scan(group, begin, page_end, store::kMaxListLimit));
      page_end = page.end;
    }
    ranges.push_back(rest);
    if (page_end == end) co_return absl::OkStatus();
    // A longer bound could separate a job's record from its results.
    const std::string job_id = page_end.substr(prefix_size, kJobIdSize);
    if (job_id <= rest.begin_job_id()) co_return absl::OkStatus();
    ranges.back().set_end_job_id(job_id);
    rest.set_begin_job_id(job_id);
  }
}

}  // namespace

NameRange GetRecordRange(const v1::JobRange& range) {
  return GetNameRange(GetJobRecordPrefix(range.tenant_id()), range);
}

NameRange GetResultRange(const v1::JobRange& range) {
  return GetNameRange(GetTenantResultPrefix(range.tenant_id()), range);
}

Task<absl::StatusOr<JobRanges>> SelectUnchangedRanges(store::ObjectStore& stores,
                                                      JobRanges ranges) {
  JobRanges unchanged_ranges;
  std::vector<Task<absl::Status>> comparisons;
  for (v1::JobRange& range : ranges) {
    comparisons.push_back(AddIfUnchanged(stores, std::move(range), unchanged_ranges));
  }
  KL_CO_RETURN_IF_ERROR(co_await WhenAllSucceed(stores.GetRuntime(), std::move(comparisons),
                                                kMaxConcurrentDigestCount));
  co_return unchanged_ranges;
}

Task<absl::StatusOr<JobRanges>> DivideOtherJobs(store::ObjectStore& stores, v1::TenantRecord tenant,
                                                const JobRanges& unchanged_ranges) {
  std::map<std::string, std::string> unchanged_ends_by_begin;
  for (const v1::JobRange& range : unchanged_ranges) {
    if (range.tenant_id() != tenant.name()) continue;
    unchanged_ends_by_begin[range.begin_job_id()] = range.end_job_id();
  }
  JobRanges ranges;
  v1::JobRange gap;
  gap.set_tenant_id(tenant.name());
  for (const auto& [begin, end] : unchanged_ends_by_begin) {
    gap.set_end_job_id(begin);
    if (gap.begin_job_id() < begin) {
      KL_CO_RETURN_IF_ERROR(co_await DivideRange(stores, tenant, gap, ranges));
    }
    if (end.empty()) co_return ranges;
    gap.set_begin_job_id(end);
  }
  gap.clear_end_job_id();
  KL_CO_RETURN_IF_ERROR(co_await DivideRange(stores, tenant, gap, ranges));
  co_return ranges;
}

}  // namespace keylease::deployment
