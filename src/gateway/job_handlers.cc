#include "gateway/job_handlers.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/identifiers.h"
#include "runtime/status_join.h"

namespace keylease::gateway {
namespace {

constexpr int kMaxDeletionCount = 1000;
// What one deletion and one page of jobs occupy here and on the coordinator.
constexpr uint64_t kDeletionBytes = 8 << 10;
constexpr uint64_t kListingBytes = 8 << 20;

void FinishWithResultPart(const Call& call, const v1::JobRecord& job, uint32_t part_index,
                          std::string& payload) {
  if (part_index >= static_cast<uint32_t>(job.results_size())) {
    return call.finish(
        MakeError(ErrorCode::kFailedPrecondition,
                  fmt::format("job {} has {} result parts, so no part {}", job.header().job_id(),
                              job.results_size(), part_index)));
  }
  const v1::ObjectReference& result = job.results(static_cast<int>(part_index));
  if (const absl::Status status = call.charge_bytes(result.size()); !status.ok()) {
    // From SubmitJob, OVERLOADED would say that the job was not accepted.
    return call.finish(
        MakeError(ErrorCode::kUnavailable, std::string(status.message()), GetRetryAfter(status)));
  }
  RunLimited(call, call.backend.GetResultLimiter(), [call, result, &payload](PermitPointer permit) {
    call.backend.GetStores().GetAsync(
        result, call.backend.BindToPool([call, permit = std::move(permit),
                                         &payload](absl::StatusOr<std::string> content) {
          permit->Complete();
          if (content.ok()) payload = std::move(*content);
          call.finish(content.status());
        }));
  });
}

}  // namespace

v1::TenantRequest MakeReadJobRequest(const std::string& job_id, uint32_t wait_ms) {
  v1::TenantRequest request;
  request.mutable_read_job()->set_job_id(job_id);
  request.mutable_read_job()->set_wait_ms(std::min(wait_ms, kMaxWaitMs));
  return request;
}

void FinishWithJob(const Call& call, v1::TenantRequest request, bool include_result,
                   v1::JobResponse& response) {
  call.backend.GetCells().CallAsync(
      call.caller, std::move(request),
      [call, include_result, &response](absl::StatusOr<v1::TenantResponse> reply) {
        if (!reply.ok()) return call.finish(reply.status());
        response.mutable_job()->Swap(reply->mutable_job());
        if (!include_result || response.job().state() != v1::JOB_STATE_SUCCEEDED) {
          return call.finish(absl::OkStatus());
        }
        FinishWithResultPart(call, response.job(), 0, *response.mutable_result());
      });
}

absl::Status GetJob(const Call& call, const v1::GetJobRequest& request, v1::JobResponse& response) {
  KL_RETURN_IF_ERROR(ValidateJobId(request.job_id()));
  FinishWithJob(call, MakeReadJobRequest(request.job_id(), request.wait_ms()),
                request.include_result(), response);
  return absl::OkStatus();
}

absl::Status GetResultPart(const Call& call, const v1::GetResultPartRequest& request,
                           v1::GetResultPartResponse& response) {
  KL_RETURN_IF_ERROR(ValidateJobId(request.job_id()));
  call.backend.GetCells().CallAsync(
      call.caller, MakeReadJobRequest(request.job_id(), 0),
      [call, &request, &response](const absl::StatusOr<v1::TenantResponse>& reply) {
        if (!reply.ok()) return call.finish(reply.status());
        FinishWithResultPart(call, reply->job(), request.part_index(), *response.mutable_payload());
      });
  return absl::OkStatus();
}

absl::Status CancelJob(const Call& call, const v1::CancelJobRequest& request,
                       v1::JobResponse& response) {
  KL_RETURN_IF_ERROR(ValidateJobId(request.job_id()));
  v1::TenantRequest cancellation;
  cancellation.set_cancel_job(request.job_id());
  FinishWithJob(call, std::move(cancellation), /*include_result=*/false, response);
  return absl::OkStatus();
}

absl::Status DeleteJobs(const Call& call, const v1::DeleteJobsRequest& request,
                        v1::DeleteJobsResponse& /*response*/) {
  if (request.job_ids_size() > kMaxDeletionCount) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("{} job identifiers exceed the limit of {} per call",
                                 request.job_ids_size(), kMaxDeletionCount));
  }
  for (const std::string& job_id : request.job_ids()) KL_RETURN_IF_ERROR(ValidateJobId(job_id));
  // Each deletion is a request to the coordinator, and the call has paid for one.
  if (request.job_ids_size() > 1) {
    call.backend.GetRateLimiter().AddCalls(call.caller.name, request.job_ids_size() - 1);
  }
  KL_RETURN_IF_ERROR(call.charge_bytes(kDeletionBytes * request.job_ids_size()));
  StatusJoin join(call.finish);
  for (const std::string& job_id : request.job_ids()) {
    v1::TenantRequest deletion;
    deletion.set_delete_job(job_id);
    call.backend.GetCells().CallAsync(
        call.caller, std::move(deletion),
        [finish = join.AddOperation()](const absl::StatusOr<v1::TenantResponse>& reply) {
          finish(HasErrorCode(reply.status(), ErrorCode::kDeleted) ? absl::OkStatus()
                                                                   : reply.status());
        });
  }
  return absl::OkStatus();
}

absl::Status ListJobs(const Call& call, const v1::ListJobsRequest& request,
                      v1::ListJobsResponse& response) {
  if (!request.start_after_job_id().empty()) {
    KL_RETURN_IF_ERROR(ValidateJobId(request.start_after_job_id()));
  }
  KL_RETURN_IF_ERROR(call.charge_bytes(kListingBytes));
  v1::TenantRequest listing;
  listing.set_list_jobs(request.start_after_job_id());
  call.backend.GetCells().CallAsync(
      call.caller, std::move(listing), [call, &response](absl::StatusOr<v1::TenantResponse> reply) {
        if (reply.ok()) {
          response.mutable_jobs()->Swap(reply->mutable_jobs());
          response.set_next_start_after_job_id(reply->next_start_after_job_id());
        }
        call.finish(reply.status());
      });
  return absl::OkStatus();
}

}  // namespace keylease::gateway
