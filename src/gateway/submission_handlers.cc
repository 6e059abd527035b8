#include "gateway/submission_handlers.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/digest.h"
#include "base/identifiers.h"
#include "gateway/part_parser.h"
#include "gateway/upload_tokens.h"
#include "plan/plan.h"

namespace keylease::gateway {
namespace {

constexpr uint32_t kMaxTimeoutSeconds = 24 * 3600;
// The most inputs of one tenant that wait to be stored.
constexpr size_t kMaxWaitingInputCount = 4096;
constexpr size_t kMaxDominantWaitingInputCount = 1024;
constexpr size_t kMinBacklogInputCount = 256;

struct Admission {
  std::string input_prefix;
  std::shared_ptr<const LoadedPlan> loaded;
  bool invites_early_start;
  // Null for a request without a payload.
  PermitPointer permit;
};

// Each finishes the call itself, unless it returns an error.
using AdmissionHandler = std::function<absl::Status(const Admission&)>;
using KnownJobHandler = std::function<void(const v1::JobRecord&)>;

size_t GetMaxWaitingInputCount(const CallContext& call) {
  return call.backend.GetTenants().GetShare(call.caller.name).is_dominant
             ? kMaxDominantWaitingInputCount
             : kMaxWaitingInputCount;
}

absl::Status ValidateHeader(const Identity& caller, const v1::JobHeader& header) {
  KL_RETURN_IF_ERROR(ValidateJobId(header.job_id()));
  KL_RETURN_IF_ERROR(ValidateIdentity(caller, header.identity()));
  if (header.plan_digest().size() != kDigestSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("plan_digest has {} bytes instead of {}",
                                 header.plan_digest().size(), kDigestSize));
  }
  if (header.label_commitment().size() > kDigestSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("label_commitment has {} bytes instead of {}",
                                 header.label_commitment().size(), kDigestSize));
  }
  if (header.timeout_s() > kMaxTimeoutSeconds) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("timeout_s {} exceeds the limit of {}", header.timeout_s(),
                                 kMaxTimeoutSeconds));
  }
  return absl::OkStatus();
}

void SendAdmissionRequest(const Call& call, const v1::JobHeader& header, size_t payload_bytes,
                          PermitPointer permit, AdmissionHandler on_admitted,
                          KnownJobHandler on_known) {
  v1::TenantRequest request;
  *request.mutable_admit_job() = header;
  request.set_payload_bytes(payload_bytes);
  request.set_is_backlogged(call.backend.GetInputLimiter().CountWaitingOperations(
                                call.caller.name) >= kMinBacklogInputCount);
  // The header is stored in etcd, so its size must not be the tenant's choice.
  request.DiscardUnknownFields();
  call.backend.GetCells().CallAsync(
      call.caller, std::move(request),
      [call, permit = std::move(permit), on_admitted = std::move(on_admitted),
       on_known = std::move(on_known)](const absl::StatusOr<v1::TenantResponse>& reply) {
        if (!reply.ok()) return call.finish(reply.status());
        if (reply->has_job()) return on_known(reply->job());
        call.backend.GetTenants().SetDominant(call.caller.name,
                                              reply->admission().is_tenant_dominant());
        call.backend.LoadPlan(
            reply->admission().plan(),
            call.backend.BindToPool([call, permit, on_admitted,
                                     prefix = reply->admission().input_prefix(),
                                     is_invited = reply->admission().invites_early_start()](
                                        const store::MessageCache<LoadedPlan>::Result& plan) {
              const absl::Status status =
                  plan.ok() ? on_admitted({prefix, plan->message, is_invited, permit})
                            : plan.status();
              if (!status.ok()) call.finish(status);
            }));
      });
}

// A request with a payload first waits for its tenant's turn.
template <typename Request>
void RequestAdmission(const Call& call, const Request& request, AdmissionHandler on_admitted,
                      KnownJobHandler on_known) {
  auto send = [call, &request, on_admitted = std::move(on_admitted), on_known = std::move(on_known),
               deadline = EventLoop::Clock::now() + kAttachTimeout](PermitPointer permit) mutable {
    // Otherwise each window of queued requests would wait for kAttachTimeout in turn.
    if (EventLoop::Clock::now() >= deadline && !call.backend.GetCells().IsAttached()) {
      return call.finish(MakeDetachedError());
    }
    SendAdmissionRequest(call, request.header(), request.payload().size(), std::move(permit),
                         std::move(on_admitted), std::move(on_known));
  };
  if (request.payload().empty()) return send(nullptr);
  RunLimited(call, call.backend.GetInputLimiter(), std::move(send));
}

std::string GetPartPrefix(const Admission& admission, uint32_t part_index) {
  return fmt::format("{}{}-", admission.input_prefix, part_index);
}

// Unique to one upload. Two payloads under one name could leave the replicas in disagreement, and a
// rebuilt replica could then outvote the accepted payload.
std::string GeneratePartName(const Admission& admission, uint32_t part_index) {
  return fmt::format("{}{:x}", GetPartPrefix(admission, part_index), GenerateNonzeroNumber());
}

// CallReactor passes its own mutable message as const and does not read it again. Moving the
// payload saves a copy, and frees it once it is stored instead of when the job has ended.
template <typename Request>
std::string TakePayload(const Request& request) {
  return std::move(*const_cast<Request&>(request).mutable_payload());
}

// Returns the reference once the write has been sent. `on_stored` finishes the call.
absl::StatusOr<v1::ObjectReference> StorePart(
    const Call& call, const Admission& admission, const v1::JobHeader& header, std::string payload,
    std::function<void(const v1::ObjectReference&)> on_stored) {
  KL_ASSIGN_OR_RETURN(const v1::JobPart part, ParseJobPart(admission.loaded->plan, payload));
  KL_RETURN_IF_ERROR(
      plan::ValidateJobPart(admission.loaded->parameters, admission.loaded->plan, header, part));
  const std::string name = GeneratePartName(admission, part.part_index());
  store::StoreClient& stores = call.backend.GetStores();
  return stores.PutAsync(
      stores.ChooseGroup(name), name, std::move(payload),
      [call, permit = admission.permit,
       on_stored = std::move(on_stored)](const absl::StatusOr<v1::ObjectReference>& object) {
        permit->Complete();
        if (object.ok()) return on_stored(*object);
        // The admission was collected meanwhile. A retry gets a new one, or the finished job.
        const bool has_ended = HasErrorCode(object.status(), ErrorCode::kDeleted);
        call.finish(has_ended ? MakeError(ErrorCode::kUnavailable, "the job's admission has ended")
                              : object.status());
      });
}

std::string GetUploadTokenKey(const Call& call) {
  return call.backend.GetCells().GetUploadTokenKey(call.caller.name);
}

absl::Status ValidateUploadTokens(const Admission& admission, const v1::SubmitJobRequest& request,
                                  std::string_view key) {
  for (int index = 0; index < request.upload_tokens_size(); ++index) {
    const v1::ObjectReference& upload_token = request.upload_tokens(index);
    if (!upload_token.name().starts_with(GetPartPrefix(admission, index)) ||
        !IsUploadTokenAuthentic(key, upload_token)) {
      return MakeError(
          ErrorCode::kFailedPrecondition,
          fmt::format("the upload token of part {} of job {} has expired or is not that "
                      "part's; upload the parts again",
                      index, request.header().job_id()));
    }
  }
  return absl::OkStatus();
}

void AcceptJob(const Call& call, const v1::SubmitJobRequest& request,
               const std::vector<v1::ObjectReference>& inputs, v1::JobResponse& response) {
  v1::TenantRequest acceptance;
  *acceptance.mutable_accept_job()->mutable_header() = request.header();
  acceptance.mutable_accept_job()->mutable_inputs()->Add(inputs.begin(), inputs.end());
  acceptance.mutable_accept_job()->set_wait_ms(std::min(request.wait_ms(), kMaxWaitMs));
  for (v1::ObjectReference& input : *acceptance.mutable_accept_job()->mutable_inputs()) {
    input.clear_signature();
  }
  acceptance.DiscardUnknownFields();
  FinishWithJob(call, std::move(acceptance), request.include_result(), response);
}

absl::Status SubmitPayload(const Call& call, const v1::SubmitJobRequest& request,
                           v1::JobResponse& response, const Admission& admission) {
  // The call may have ended, and `request` with it, by the time StorePart returns.
  v1::TenantRequest start;
  start.mutable_start_job_early()->mutable_header()->set_job_id(request.header().job_id());
  KL_ASSIGN_OR_RETURN(*start.mutable_start_job_early()->add_inputs(),
                      StorePart(call, admission, request.header(), TakePayload(request),
                                [call, &request, &response](const v1::ObjectReference& input) {
                                  AcceptJob(call, request, {input}, response);
                                }));
  if (admission.invites_early_start) {
    call.backend.GetCells().CallAsync(call.caller, std::move(start), [](const auto& /*reply*/) {});
  }
  return absl::OkStatus();
}

absl::Status SubmitAdmittedJob(const Call& call, const v1::SubmitJobRequest& request,
                               v1::JobResponse& response, const Admission& admission) {
  const size_t expected_count =
      plan::GetPartCount(admission.loaded->plan, request.header().record_count());
  const size_t part_count = request.upload_tokens_size() + (request.payload().empty() ? 0 : 1);
  if (part_count != expected_count || (!request.payload().empty() && part_count > 1)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("a job of {} records has {} parts; send the payload of a single "
                                 "part, or the upload tokens of all parts",
                                 request.header().record_count(), expected_count));
  }
  if (!request.payload().empty()) return SubmitPayload(call, request, response, admission);
  KL_RETURN_IF_ERROR(ValidateUploadTokens(admission, request, GetUploadTokenKey(call)));
  AcceptJob(call, request, {request.upload_tokens().begin(), request.upload_tokens().end()},
            response);
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckInputQueue(const CallContext& call) {
  return call.backend.GetInputLimiter().CheckQueue(call.caller.name, GetMaxWaitingInputCount(call));
}

absl::Status UploadJobPart(const Call& call, const v1::UploadJobPartRequest& request,
                           v1::UploadJobPartResponse& response) {
  KL_RETURN_IF_ERROR(ValidateHeader(call.caller, request.header()));
  if (request.payload().empty()) {
    // The lower limit leaves room for the payloads that follow the granted requests.
    KL_RETURN_IF_ERROR(call.backend.GetInputLimiter().CheckQueue(
        call.caller.name, GetMaxWaitingInputCount(call) / 2));
  }
  RequestAdmission(
      call, request,
      [call, &request, &response](const Admission& admission) {
        if (request.payload().empty()) {
          call.finish(absl::OkStatus());
          return absl::OkStatus();
        }
        return StorePart(call, admission, request.header(), TakePayload(request),
                         [call, &response](const v1::ObjectReference& input) {
                           *response.mutable_upload_token() =
                               SignUploadToken(GetUploadTokenKey(call), input);
                           call.finish(absl::OkStatus());
                         })
            .status();
      },
      [call, &response](const v1::JobRecord& job) {
        *response.mutable_job() = job;
        call.finish(absl::OkStatus());
      });
  return absl::OkStatus();
}

absl::Status SubmitJob(const Call& call, const v1::SubmitJobRequest& request,
                       v1::JobResponse& response) {
  KL_RETURN_IF_ERROR(ValidateHeader(call.caller, request.header()));
  RequestAdmission(
      call, request,
      [call, &request, &response](const Admission& admission) {
        return SubmitAdmittedJob(call, request, response, admission);
      },
      [call, &request, &response](const v1::JobRecord& /*job*/) {
        FinishWithJob(call, MakeReadJobRequest(request.header().job_id(), request.wait_ms()),
                      request.include_result(), response);
      });
  return absl::OkStatus();
}

}  // namespace keylease::gateway
