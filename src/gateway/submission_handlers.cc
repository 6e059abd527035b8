#include "gateway/submission_handlers.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/digest.h"
#include "base/identifiers.h"
#include "gateway/admission.h"
#include "gateway/job_handlers.h"
#include "gateway/provisional_job.h"
#include "gateway/upload_tokens.h"
#include "plan/plan.h"
#include "tenancy/target_label_tags.h"

namespace keylease::gateway {
namespace {

using Permit = SubmissionLimiter::Permit;

constexpr uint32_t kMaxTimeoutSeconds = 24 * 3600;
// A tenant's new inputs are refused while one has been waiting for longer.
constexpr std::chrono::milliseconds kMaxInputDelay{2000};
constexpr uint64_t kPartListingBytes = 2 << 20;
constexpr std::chrono::seconds kPartListingTimeout{2};

absl::Status ValidateHeader(const Call& call, const v1::JobHeader& header) {
  KL_RETURN_IF_ERROR(ValidateJobId(header.job_id()));
  KL_RETURN_IF_ERROR(call.ValidateIdentity(header.identity()));
  if (header.plan_digest().size() != kDigestSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("plan_digest has {} bytes instead of {}",
                                 header.plan_digest().size(), kDigestSize));
  }
  if (header.label_commitment().size() > kDigestSize ||
      header.request_hmac().size() > kDigestSize) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("label_commitment has {} bytes and request_hmac {}, but each may have {}",
                    header.label_commitment().size(), header.request_hmac().size(), kDigestSize));
  }
  if (header.skip_tag().size() > kDigestSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("skip_tag has {} bytes, but may have {}", header.skip_tag().size(),
                                 kDigestSize));
  }
  const auto& tags = header.target_label_tags();
  if (tags.size() > kMaxTargetLabelTagCount ||
      std::ranges::count(tags, kTargetLabelTagSize, &std::string::size) != tags.size()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("target_label_tags may have {} entries of {} bytes each",
                                 kMaxTargetLabelTagCount, kTargetLabelTagSize));
  }
  if (header.timeout_s() > kMaxTimeoutSeconds) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("timeout_s {} exceeds the limit of {}", header.timeout_s(),
                                 kMaxTimeoutSeconds));
  }
  return absl::OkStatus();
}

absl::Status CheckPartCount(const Admission& admission, const v1::SubmitJobRequest& request) {
  const size_t expected_count =
      plan::GetPartCount(admission.loaded->plan, request.header().record_count());
  const size_t part_count = request.upload_tokens_size() + (request.payload().empty() ? 0 : 1);
  if (part_count == expected_count && (request.payload().empty() || part_count == 1)) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("a job of {} records has {} parts; send the payload of a single "
                               "part, or the upload tokens of all parts",
                               request.header().record_count(), expected_count));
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

// Adds a token for each part under the admission that two replicas hold. A gateway has validated
// every such object for this job's header.
Task<absl::Status> ListStoredParts(Call& call, const Admission& admission, uint32_t group,
                                   v1::UploadJobPartResponse& response) {
  store::ObjectStore& stores = call.backend.GetStores();
  for (store::ListRequest page{.prefix = admission.input_prefix};;) {
    KL_CO_ASSIGN_OR_RETURN(const std::vector<store::Object> objects,
                           co_await stores.List(group, page));
    for (const store::Object& object : objects) {
      const std::string_view suffix =
          std::string_view(object.reference.name()).substr(page.prefix.size());
      uint32_t part_index = 0;
      std::from_chars(suffix.begin(), suffix.end(), part_index);
      if (response.stored_parts().contains(part_index)) continue;
      KL_CO_ASSIGN_OR_RETURN(v1::ObjectReference part,
                             co_await stores.StatReplicated(group, object.reference.name()));
      (*response.mutable_stored_parts())[part_index] = SignUploadToken(
          call.backend.GetCoordinator().GetUploadTokenKey(call.caller.name), std::move(part));
    }
    if (objects.size() < page.limit) co_return absl::OkStatus();
    page.start_after = objects.back().reference.name();
  }
}

// The client uploads again whatever a failed or slow group leaves out.
Task<absl::Status> AddStoredParts(Call& call, const Admission& admission,
                                  v1::UploadJobPartResponse& response) {
  KL_CO_RETURN_IF_ERROR(call.ChargeBytes(kPartListingBytes));
  Runtime& runtime = call.backend.GetRuntime();
  std::vector<Task<absl::Status>> listings;
  for (const uint32_t group : call.backend.GetStores().GetGroupIndexes()) {
    listings.push_back(WithTimeout(runtime, kPartListingTimeout,
                                   ListStoredParts(call, admission, group, response)));
  }
  co_await WhenAll(runtime, std::move(listings));
  co_return absl::OkStatus();
}

template <typename Request>
Buffer TakePayload(Request& request) {
  return Buffer(std::move(*request.mutable_payload()));
}

Task<absl::StatusOr<v1::UploadJobPartResponse>> AdmitAndStorePart(
    Call& call, v1::UploadJobPartRequest& request) {
  if (request.payload().empty()) {
    // The lower limit leaves room for the payloads that follow the granted requests.
    KL_CO_RETURN_IF_ERROR(
        call.backend.GetLimits().CheckInputDelay(call.caller.name, kMaxInputDelay / 2));
  }
  AdmissionLease lease(call, request.header());
  KL_CO_ASSIGN_OR_RETURN(
      Admission admission,
      co_await RequestAdmission(call, lease, request.header(), request.payload().size(),
                                /*starts_upload=*/request.payload().empty()));
  v1::UploadJobPartResponse response;
  if (admission.known_job) {
    *response.mutable_job() = *std::move(admission.known_job);
  } else if (!request.payload().empty()) {
    KL_CO_ASSIGN_OR_RETURN(v1::ObjectReference input,
                           co_await StorePart(call, lease, std::move(admission), request.header(),
                                              TakePayload(request)));
    *response.mutable_upload_token() = SignUploadToken(
        call.backend.GetCoordinator().GetUploadTokenKey(call.caller.name), std::move(input));
  } else if (request.list_stored_parts()) {
    KL_CO_RETURN_IF_ERROR(co_await AddStoredParts(call, admission, response));
  }
  lease.ContinueUpload();
  co_return response;
}

Task<absl::StatusOr<v1::JobResponse>> AdmitAndRunJob(Call& call, v1::SubmitJobRequest& request,
                                                     Permit& permit) {
  if (std::optional<HeldPart> part = co_await TakeHeldPart(call, request)) {
    co_return co_await RunProvisionalJob(call, std::move(request), *std::move(part), permit);
  }
  const v1::JobHeader& header = request.header();
  AdmissionLease lease(call, header);
  KL_CO_ASSIGN_OR_RETURN(Admission admission,
                         co_await RequestAdmission(call, lease, header, request.payload().size(),
                                                   /*starts_upload=*/false));
  if (admission.known_job) {
    permit.Release();
    co_return co_await RequestJob(call, MakeReadJobRequest(header.job_id(), request.wait_ms()),
                                  request.include_result());
  }
  absl::Status validity = CheckPartCount(admission, request);
  validity.Update(ValidateUploadTokens(
      admission, request, call.backend.GetCoordinator().GetUploadTokenKey(call.caller.name)));
  // An earlier admission has stored parts, which a corrected request can still submit.
  if (!validity.ok() && admission.is_new) {
    co_return co_await RefuseAdmittedJob(lease, std::move(validity));
  }
  KL_CO_RETURN_IF_ERROR(validity);

  v1::TenantRequest acceptance;
  v1::TenantRequest::AcceptJob& job = *acceptance.mutable_accept_job();
  *job.mutable_header() = header;
  *job.mutable_gateway() = admission.trace;
  job.set_wait_ms(std::min(request.wait_ms(), kMaxWaitMs));
  job.mutable_inputs()->Swap(request.mutable_upload_tokens());
  for (v1::ObjectReference& input : *job.mutable_inputs()) input.clear_signature();
  if (!request.payload().empty()) {
    KL_CO_ASSIGN_OR_RETURN(*job.add_inputs(),
                           co_await StorePart(call, lease, std::move(admission), header,
                                              TakePayload(request), job.mutable_gateway()));
  }
  admission = {};
  if (request.wait_ms() > 0) permit.Release();
  if (request.include_result()) acceptance.set_result_part_index(0);
  KL_CO_ASSIGN_OR_RETURN(v1::TenantResponse reply,
                         co_await lease.CallCoordinator(std::move(acceptance)));
  co_return co_await MakeJobResponse(call, std::move(reply), request.include_result());
}

// Awaits `submit(permit)` once the window of `header` has a free slot.
template <typename Submitter>
std::invoke_result_t<Submitter&, Permit&> RunInWindow(Call& call, const v1::JobHeader& header,
                                                      Submitter submit) {
  KL_CO_ASSIGN_OR_RETURN(
      Permit permit,
      co_await call.backend.GetLimits().GetSubmissions().AcquirePermit(GetSubmissionFlow(header)));
  auto response = co_await submit(permit);
  permit.RecordStatus(response.status());
  co_return response;
}

}  // namespace

absl::Status CheckInputCapacity(Call& call) {
  KL_RETURN_IF_ERROR(call.backend.CheckStores());
  return call.backend.GetLimits().CheckInputDelay(call.caller.name, kMaxInputDelay);
}

Task<absl::StatusOr<v1::UploadJobPartResponse>> UploadJobPart(Call& call,
                                                              v1::UploadJobPartRequest request) {
  KL_CO_RETURN_IF_ERROR(ValidateHeader(call, request.header()));
  // The request for admission has no payload, and precedes the job's parts.
  if (!request.payload().empty()) co_return co_await AdmitAndStorePart(call, request);
  call.lacks_part = true;
  co_return co_await RunInWindow(
      call, request.header(), [&](Permit& /*permit*/) { return AdmitAndStorePart(call, request); });
}

Task<absl::StatusOr<v1::JobResponse>> SubmitJob(Call& call, v1::SubmitJobRequest request) {
  KL_CO_RETURN_IF_ERROR(ValidateHeader(call, request.header()));
  // A job with uploaded parts has been admitted.
  if (Permit no_permit; !request.upload_tokens().empty()) {
    co_return co_await AdmitAndRunJob(call, request, no_permit);
  }
  co_return co_await RunInWindow(call, request.header(), [&](Permit& permit) {
    return AdmitAndRunJob(call, request, permit);
  });
}

}  // namespace keylease::gateway
