#include "gateway/job_handlers.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/identifiers.h"

namespace keylease::gateway {
namespace {

constexpr int kMaxDeletionCount = 1000;
// What one deletion and one page of jobs occupy here and on the coordinator.
constexpr uint64_t kDeletionBytes = 8 << 10;
constexpr uint64_t kListingBytes = 8 << 20;

Task<absl::Status> AttachResultPart(Call& call, const v1::JobRecord& job, uint32_t part_index,
                                    int field_number) {
  if (part_index >= static_cast<uint32_t>(job.results_size())) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        fmt::format("job {} has {} result parts, so no part {}",
                                    job.header().job_id(), job.results_size(), part_index));
  }
  const v1::ObjectReference& result = job.results(static_cast<int>(part_index));
  const auto permit =
      co_await call.backend.GetLimits().WaitToReadResult(call.caller.name, result.size());
  absl::Status status = permit.status();
  if (status.ok()) status = co_await call.AttachObject(field_number, result);
  if (!HasErrorCode(status, ErrorCode::kOverloaded)) co_return status;
  // From SubmitJob, OVERLOADED would mean that the job was not accepted.
  co_return MakeError(ErrorCode::kUnavailable, std::string(status.message()),
                      GetRetryAfter(status));
}

Task<absl::Status> DeleteJob(Call& call, std::string job_id) {
  v1::TenantRequest deletion;
  deletion.set_delete_job(std::move(job_id));
  const absl::Status status = (co_await call.CallCoordinator(std::move(deletion))).status();
  co_return HasErrorCode(status, ErrorCode::kDeleted) ? absl::OkStatus() : status;
}

// With kMemory, the response has `remaining_job_ids` instead of a job that needs the stores.
Task<absl::StatusOr<v1::TenantResponse>> ReadJobStatus(Call& call, const std::string& job_id,
                                                       JobLocation location) {
  KL_CO_ASSIGN_OR_RETURN(
      const WeightedQueue::Permit permit,
      co_await call.backend.GetLimits().WaitToReadStatus(call.caller.name, location));
  v1::TenantRequest request = MakeReadJobRequest(job_id, /*wait_ms=*/0);
  request.mutable_read_job()->set_skips_stores(location == JobLocation::kMemory);
  co_return co_await call.CallCoordinator(std::move(request));
}

}  // namespace

v1::TenantRequest MakeReadJobRequest(const std::string& job_id, uint32_t wait_ms) {
  v1::TenantRequest request;
  request.mutable_read_job()->set_job_id(job_id);
  request.mutable_read_job()->set_wait_ms(std::min(wait_ms, kMaxWaitMs));
  return request;
}

Task<absl::StatusOr<v1::JobResponse>> RequestJob(Call& call, v1::TenantRequest request,
                                                 bool include_result) {
  if (include_result) request.set_result_part_index(0);
  KL_CO_ASSIGN_OR_RETURN(v1::TenantResponse reply,
                         co_await call.CallCoordinator(std::move(request)));
  co_return co_await MakeJobResponse(call, std::move(reply), include_result);
}

Task<absl::StatusOr<v1::JobResponse>> MakeJobResponse(Call& call, v1::TenantResponse reply,
                                                      bool include_result,
                                                      HeldInputs::Entry* held_input) {
  v1::JobResponse response;
  response.set_allocated_job(reply.release_job());
  if (!include_result || response.job().state() != v1::JOB_STATE_SUCCEEDED) co_return response;
  Buffer content;
  if (held_input != nullptr) content = co_await held_input->TakeResult(response.job().results(0));
  if (!content.IsEmpty() && call.ChargeBytes(content.GetSize()).ok()) {
    call.attachment = {v1::JobResponse::kResultFieldNumber, std::move(content)};
  } else {
    KL_CO_RETURN_IF_ERROR(
        co_await AttachResultPart(call, response.job(), 0, v1::JobResponse::kResultFieldNumber));
  }
  co_return response;
}

Task<absl::StatusOr<v1::JobResponse>> GetJob(Call& call, v1::GetJobRequest request) {
  KL_CO_RETURN_IF_ERROR(ValidateJobId(request.job_id()));
  // The others wait for an outcome, or for their turn to read a result.
  if (request.wait_ms() == 0 && !request.include_result()) {
    KL_CO_ASSIGN_OR_RETURN(v1::TenantResponse reply,
                           co_await ReadJobStatus(call, request.job_id(), JobLocation::kMemory));
    if (!reply.remaining_job_ids().empty()) {
      KL_CO_ASSIGN_OR_RETURN(reply,
                             co_await ReadJobStatus(call, request.job_id(), JobLocation::kStores));
    }
    co_return co_await MakeJobResponse(call, std::move(reply), /*include_result=*/false);
  }
  co_return co_await RequestJob(call, MakeReadJobRequest(request.job_id(), request.wait_ms()),
                                request.include_result());
}

Task<absl::StatusOr<v1::GetResultPartResponse>> GetResultPart(Call& call,
                                                              v1::GetResultPartRequest request) {
  KL_CO_RETURN_IF_ERROR(ValidateJobId(request.job_id()));
  v1::TenantRequest read = MakeReadJobRequest(request.job_id(), 0);
  read.set_result_part_index(request.part_index());
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantResponse reply,
                         co_await call.CallCoordinator(std::move(read)));
  KL_CO_RETURN_IF_ERROR(co_await AttachResultPart(call, reply.job(), request.part_index(),
                                                  v1::GetResultPartResponse::kPayloadFieldNumber));
  co_return v1::GetResultPartResponse();
}

Task<absl::StatusOr<v1::JobResponse>> CancelJob(Call& call, v1::CancelJobRequest request) {
  KL_CO_RETURN_IF_ERROR(ValidateJobId(request.job_id()));
  v1::TenantRequest cancellation;
  cancellation.set_cancel_job(request.job_id());
  co_return co_await RequestJob(call, std::move(cancellation), /*include_result=*/false);
}

Task<absl::StatusOr<v1::DeleteJobsResponse>> DeleteJobs(Call& call, v1::DeleteJobsRequest request) {
  if (request.job_ids_size() > kMaxDeletionCount) {
    co_return MakeError(ErrorCode::kLimitExceeded,
                        fmt::format("{} job identifiers exceed the limit of {} per call",
                                    request.job_ids_size(), kMaxDeletionCount));
  }
  for (const std::string& job_id : request.job_ids()) KL_CO_RETURN_IF_ERROR(ValidateJobId(job_id));
  // Each deletion may be a request to the coordinator, and the call has paid for one.
  if (request.job_ids_size() > 1) {
    call.backend.GetLimits().AddCalls(call.caller.name, request.job_ids_size() - 1);
  }
  KL_CO_RETURN_IF_ERROR(call.ChargeBytes(kDeletionBytes * request.job_ids_size()));
  if (request.job_ids().empty()) co_return v1::DeleteJobsResponse();
  TenantLimits& limits = call.backend.GetLimits();
  KL_CO_ASSIGN_OR_RETURN(WeightedQueue::Permit permit,
                         co_await limits.WaitToDeleteJobs(call.caller.name, JobLocation::kMemory,
                                                          request.job_ids_size()));
  v1::TenantRequest deletion;
  deletion.mutable_delete_recent_jobs()->mutable_job_ids()->Swap(request.mutable_job_ids());
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantResponse reply,
                         co_await call.CallCoordinator(std::move(deletion)));
  permit = nullptr;
  if (reply.remaining_job_ids().empty()) co_return v1::DeleteJobsResponse();
  KL_CO_ASSIGN_OR_RETURN(permit,
                         co_await limits.WaitToDeleteJobs(call.caller.name, JobLocation::kStores,
                                                          reply.remaining_job_ids_size()));
  std::vector<Task<absl::Status>> deletions;
  for (const std::string& job_id : reply.remaining_job_ids()) {
    deletions.push_back(DeleteJob(call, job_id));
  }
  // NOT_FOUND tells the caller that every other job is deleted.
  absl::Status unknown_job_error;
  for (const absl::Status& status :
       co_await WhenAll(call.backend.GetRuntime(), std::move(deletions))) {
    if (!HasErrorCode(status, ErrorCode::kNotFound)) KL_CO_RETURN_IF_ERROR(status);
    unknown_job_error.Update(status);
  }
  KL_CO_RETURN_IF_ERROR(unknown_job_error);
  co_return v1::DeleteJobsResponse();
}

Task<absl::StatusOr<v1::ListJobsResponse>> ListJobs(Call& call, v1::ListJobsRequest request) {
  if (!request.start_after_job_id().empty()) {
    KL_CO_RETURN_IF_ERROR(ValidateJobId(request.start_after_job_id()));
  }
  if (!v1::JobState_IsValid(request.state())) {
    co_return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("state {} is not a JobState", static_cast<int>(request.state())));
  }
  KL_CO_RETURN_IF_ERROR(call.ChargeBytes(kListingBytes));
  KL_CO_ASSIGN_OR_RETURN(const WeightedQueue::Permit permit,
                         co_await call.backend.GetLimits().WaitToListJobs(call.caller.name));
  v1::TenantRequest listing;
  listing.set_list_jobs(request.start_after_job_id());
  listing.set_listed_state(request.state());
  KL_CO_ASSIGN_OR_RETURN(v1::TenantResponse reply,
                         co_await call.CallCoordinator(std::move(listing)));
  v1::ListJobsResponse response;
  response.mutable_jobs()->Swap(reply.mutable_jobs());
  response.set_next_start_after_job_id(reply.next_start_after_job_id());
  co_return response;
}

}  // namespace keylease::gateway
