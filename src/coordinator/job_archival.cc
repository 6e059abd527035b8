#include "coordinator/job_archival.h"

#include <algorithm>
#include <vector>

#include "base/object_names.h"
#include "coordinator/range_deletion.h"
#include "runtime/status_join.h"

namespace keylease::coordinator {
namespace {

void DeleteObjects(store::StoreClient& stores,
                   const google::protobuf::RepeatedPtrField<v1::ObjectReference>& references,
                   StatusJoin& join) {
  for (const v1::ObjectReference& reference : references) {
    stores.DeleteAsync(reference.group(), reference.name(), join.AddOperation());
  }
}

// Deleting the ranges around the results also refuses the attempts that are still running.
void DeleteLosingAttempts(store::StoreClient& stores, const v1::JobRecord& job, StatusJoin& join) {
  std::vector<std::string> kept_names;
  for (const v1::ObjectReference& result : job.results()) kept_names.push_back(result.name());
  std::sort(kept_names.begin(), kept_names.end());
  const std::string prefix =
      GetResultPrefix(job.header().identity().tenant(), job.header().job_id());
  std::string begin = prefix;
  for (const std::string& name : kept_names) {
    DeleteRangeInAllGroups(stores, begin, name, join.AddOperation());
    begin = store::GetNameSuccessor(name);
  }
  DeleteRangeInAllGroups(stores, begin, GetPrefixEnd(prefix), join.AddOperation());
}

}  // namespace

void ArchiveJob(store::StoreClient& stores, uint32_t home_group, v1::JobRecord job,
                store::StoreClient::StatusCallback done) {
  StatusJoin join(std::move(done));
  DeleteObjects(stores, job.inputs(), join);
  if (job.has_losing_attempts()) DeleteLosingAttempts(stores, job, join);
  std::string name = GetJobRecordPrefix(job.header().identity().tenant()) + job.header().job_id();
  if (job.deleted()) {
    DeleteObjects(stores, job.results(), join);
    // The tombstone keeps the identifier in use.
    return stores.DeleteAsync(home_group, std::move(name), join.AddOperation());
  }
  job.clear_inputs();
  job.clear_has_losing_attempts();
  stores.PutAsync(
      home_group, std::move(name), job.SerializeAsString(),
      [finish = join.AddOperation()](const absl::StatusOr<v1::ObjectReference>& reference) {
        // Another release may have serialized the same record differently, and a term whose
        // metadata was lost may have deleted the job.
        const bool exists = HasErrorCode(reference.status(), ErrorCode::kAlreadyExists) ||
                            HasErrorCode(reference.status(), ErrorCode::kDeleted);
        finish(exists ? absl::OkStatus() : reference.status());
      });
}

}  // namespace keylease::coordinator
