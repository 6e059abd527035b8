#include "gateway/submission_handlers.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "absl/cleanup/cleanup.h"
#include "base/digest.h"
#include "base/identifiers.h"
#include "base/metrics.h"
#include "gateway/circuit_store.h"
#include "gateway/job_handlers.h"
#include "gateway/part_parser.h"
#include "gateway/upload_tokens.h"
#include "plan/plan.h"
#include "tenancy/target_label_tags.h"

namespace keylease::gateway {
namespace {

constexpr uint32_t kMaxTimeoutSeconds = 24 * 3600;
// A tenant's new inputs are refused while one has been waiting for longer.
constexpr std::chrono::milliseconds kMaxInputDelay{2000};
constexpr uint64_t kPartListingBytes = 2 << 20;
constexpr std::chrono::seconds kPartListingTimeout{2};

// The coordinator's decision about a job.
struct Admission {
  // Set if the job's identifier is known. The other members are then empty.
  std::optional<v1::JobRecord> known_job;
  std::string input_prefix;
  size_t max_inline_bytes = 0;
  // No earlier request has stored a part under it.
  bool is_new = false;
  std::shared_ptr<const LoadedPlan> loaded;
  // Null for a request without a payload.
  WeightedQueue::Permit permit;
  v1::GatewayTrace trace;
};

// Divides the time since its construction into consecutive phases.
class PhaseTimer {
 public:
  explicit PhaseTimer(const Runtime& runtime) : runtime_(runtime) {}

  // Returns the microseconds of the phase that ends now, and adds them to `histogram`.
  uint64_t EndPhase(prometheus::Histogram& histogram) {
    const TimePoint now = runtime_.GetTime();
    const Duration duration = now - std::exchange(start_time_, now);
    histogram.Observe(ToSeconds(duration));
    return duration / std::chrono::microseconds(1);
  }

 private:
  const Runtime& runtime_;
  TimePoint start_time_ = runtime_.GetTime();
};

prometheus::Histogram& GetPhaseHistogram(const char* phase) {
  return GetDurationHistogram("gateway_submission_seconds", "Time of a submission, by phase",
                              {{"phase", phase}});
}

struct ValidatedPart {
  uint32_t part_index = 0;
  std::string digest;
};

// A client that writes outside its job's range changes the results of the other members of its
// batch. So it cannot choose the key that decides who they are.
v1::JobHeader MakeAdmissionHeader(const Call& call, v1::JobHeader header) {
  constexpr size_t kMergeKeySize = 15;
  header.set_merge_key(
      header.allows_merging() ? ComputeDigest(call.caller.serial).substr(0, kMergeKeySize) : "");
  return header;
}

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

// Returns `refusal`, after releasing the job's quotas unless the request will be repeated.
Task<absl::Status> EndAdmission(Call& call, const v1::JobHeader& header, const Admission& admission,
                                absl::Status refusal) {
  if (refusal.ok() || IsRetryable(refusal)) co_return refusal;
  v1::TenantRequest request;
  request.mutable_end_admission()->set_job_id(header.job_id());
  request.mutable_end_admission()->set_input_prefix(admission.input_prefix);
  // Otherwise it expires.
  co_await IgnoreResult(call.CallCoordinator(std::move(request)));
  co_return refusal;
}

// A request with a payload first waits for its tenant's turn. `starts_upload` tells the coordinator
// that every part will follow.
Task<absl::StatusOr<Admission>> RequestAdmissionOnce(Call& call, const v1::JobHeader& header,
                                                     size_t payload_bytes, bool starts_upload) {
  static prometheus::Histogram& queue_seconds = GetPhaseHistogram("queue");
  static prometheus::Histogram& admission_seconds = GetPhaseHistogram("admission");
  PhaseTimer timer(call.backend.GetRuntime());
  Admission admission;
  if (payload_bytes > 0) {
    // Calls that waited for a coordinator in the queue would make an outage look like overload.
    KL_CO_RETURN_IF_ERROR(
        co_await call.backend.GetCoordinator().WaitForCoordinator(call.caller.name));
    KL_CO_ASSIGN_OR_RETURN(admission.permit, co_await call.backend.GetLimits().WaitToStoreInput(
                                                 call.caller.name, payload_bytes));
    admission.trace.set_queue_us(timer.EndPhase(queue_seconds));
  }
  v1::TenantRequest request;
  *request.mutable_admit_job() = MakeAdmissionHeader(call, header);
  request.set_payload_bytes(payload_bytes);
  request.set_starts_upload(starts_upload);
  KL_CO_ASSIGN_OR_RETURN(v1::TenantResponse reply,
                         co_await call.CallCoordinator(std::move(request)));
  if (reply.has_job()) co_return Admission{.known_job = std::move(*reply.mutable_job())};
  admission.input_prefix = reply.admission().input_prefix();
  admission.max_inline_bytes = reply.admission().max_inline_bytes();
  admission.is_new = reply.admission().is_new();
  auto loaded = co_await call.backend.LoadPlan(call.caller.name, reply.admission().plan());
  if (!loaded.ok()) co_return co_await EndAdmission(call, header, admission, loaded.status());
  admission.loaded = *std::move(loaded);
  admission.trace.set_admission_us(timer.EndPhase(admission_seconds));
  co_return admission;
}

// A restore loses the plans that were compiled after its backup, which clients and batches still
// use. So does undoing a restore, which leaves no trace in the record of the tenant.
Task<absl::StatusOr<Admission>> RequestAdmission(Call& call, const v1::JobHeader& header,
                                                 size_t payload_bytes, bool starts_upload) {
  auto admission = co_await RequestAdmissionOnce(call, header, payload_bytes, starts_upload);
  if (!HasErrorCode(admission.status(), ErrorCode::kPlanMismatch)) co_return admission;
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, co_await call.ReadTenant());
  KL_CO_ASSIGN_OR_RETURN(const bool is_stored,
                         co_await RecompilePlan(call.backend, tenant, header));
  if (!is_stored) co_return admission;
  co_return co_await RequestAdmissionOnce(call, header, payload_bytes, starts_upload);
}

std::string GetPartPrefix(const Admission& admission, uint32_t part_index) {
  return fmt::format("{}{}-", admission.input_prefix, part_index);
}

absl::StatusOr<ValidatedPart> ValidatePart(const LoadedPlan& loaded, const v1::JobHeader& header,
                                           std::string_view payload) {
  KL_ASSIGN_OR_RETURN(const v1::JobPart part, ParseJobPart(loaded.plan, payload));
  KL_RETURN_IF_ERROR(plan::ValidateJobPart(loaded.parameters, loaded.plan, header, part));
  return ValidatedPart{part.part_index(), ComputeDigest(payload)};
}

// The permit and the payload are released when this finishes, instead of when the job does.
Task<absl::StatusOr<v1::ObjectReference>> StorePart(Call& call, Admission admission,
                                                    const v1::JobHeader& header, Buffer payload,
                                                    v1::GatewayTrace* trace = nullptr) {
  static prometheus::Histogram& store_seconds = GetPhaseHistogram("store");
  Runtime& runtime = call.backend.GetRuntime();
  PhaseTimer timer(runtime);
  absl::StatusOr<ValidatedPart> part = co_await ProcessBytes(
      runtime, payload.GetSize(),
      [loaded = admission.loaded, header, payload, charges = call.GetCharges()] {
        return ValidatePart(*loaded, header, payload.GetView());
      });
  // The client cannot correct a part of its batch, so the job will not be accepted.
  if (!part.ok()) co_return co_await EndAdmission(call, header, admission, part.status());
  // The name is unique to one upload. Two payloads under one name could leave the replicas in
  // disagreement, and a rebuilt replica could then outvote the accepted payload.
  std::string name =
      fmt::format("{}{:x}", GetPartPrefix(admission, part->part_index), runtime.GenerateRandom());
  // A client that gives up after a failure or a cancellation sends no further request.
  absl::Cleanup report_failure = [&] {
    v1::TenantRequest request;
    request.set_tenant(call.caller.name);
    request.set_certificate_serial(call.caller.serial);
    request.mutable_end_admission()->set_job_id(header.job_id());
    request.mutable_end_admission()->set_input_prefix(admission.input_prefix);
    request.mutable_end_admission()->set_is_conditional(true);
    call.backend.GetCoordinator().PostRequest(std::move(request));
  };
  auto object = co_await call.backend.GetStores().PutInAnyGroup(std::move(name), std::move(payload),
                                                                std::move(part->digest));
  if (object.ok()) std::move(report_failure).Cancel();
  const uint64_t store_us = timer.EndPhase(store_seconds);
  if (trace != nullptr) trace->set_store_us(store_us);
  if (HasErrorCode(object.status(), ErrorCode::kDiskFull) && admission.is_new) {
    co_return co_await EndAdmission(call, header, admission, object.status());
  }
  if (!HasErrorCode(object.status(), ErrorCode::kDeleted)) co_return object;
  // The admission was collected meanwhile. A retry gets a new one, or the finished job.
  co_return MakeError(ErrorCode::kUnavailable, "the job's admission has ended");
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
  KL_CO_ASSIGN_OR_RETURN(Admission admission,
                         co_await RequestAdmission(call, request.header(), request.payload().size(),
                                                   /*starts_upload=*/request.payload().empty()));
  v1::UploadJobPartResponse response;
  if (admission.known_job) {
    *response.mutable_job() = *std::move(admission.known_job);
  } else if (!request.payload().empty()) {
    KL_CO_ASSIGN_OR_RETURN(
        v1::ObjectReference input,
        co_await StorePart(call, std::move(admission), request.header(), TakePayload(request)));
    *response.mutable_upload_token() = SignUploadToken(
        call.backend.GetCoordinator().GetUploadTokenKey(call.caller.name), std::move(input));
  } else if (request.list_stored_parts()) {
    KL_CO_RETURN_IF_ERROR(co_await AddStoredParts(call, admission, response));
  }
  co_return response;
}

Task<absl::StatusOr<v1::JobResponse>> AdmitAndRunJob(Call& call, v1::SubmitJobRequest& request) {
  const v1::JobHeader& header = request.header();
  KL_CO_ASSIGN_OR_RETURN(
      Admission admission,
      co_await RequestAdmission(call, header, request.payload().size(), /*starts_upload=*/false));
  if (admission.known_job) {
    co_return co_await RequestJob(call, MakeReadJobRequest(header.job_id(), request.wait_ms()),
                                  request.include_result());
  }
  absl::Status validity = CheckPartCount(admission, request);
  validity.Update(ValidateUploadTokens(
      admission, request, call.backend.GetCoordinator().GetUploadTokenKey(call.caller.name)));
  // An earlier admission has stored parts, which a corrected request can still submit.
  if (!validity.ok() && admission.is_new) {
    co_return co_await EndAdmission(call, header, admission, std::move(validity));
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
    if (request.payload().size() <= admission.max_inline_bytes)
      job.set_input_content(request.payload());
    KL_CO_ASSIGN_OR_RETURN(*job.add_inputs(),
                           co_await StorePart(call, std::move(admission), header,
                                              TakePayload(request), job.mutable_gateway()));
  }
  admission = {};
  co_return co_await RequestJob(call, std::move(acceptance), request.include_result());
}

// Starts `submission` once its window has a free slot.
template <typename Response>
Task<absl::StatusOr<Response>> RunInWindow(Call& call, const v1::JobHeader& header,
                                           Task<absl::StatusOr<Response>> submission) {
  KL_CO_ASSIGN_OR_RETURN(
      SubmissionLimiter::Permit permit,
      co_await call.backend.GetLimits().GetSubmissions().AcquirePermit(GetSubmissionFlow(header)));
  absl::StatusOr<Response> response = co_await std::move(submission);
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
  co_return co_await RunInWindow(call, request.header(), AdmitAndStorePart(call, request));
}

Task<absl::StatusOr<v1::JobResponse>> SubmitJob(Call& call, v1::SubmitJobRequest request) {
  KL_CO_RETURN_IF_ERROR(ValidateHeader(call, request.header()));
  // A job with uploaded parts has been admitted.
  if (!request.upload_tokens().empty()) co_return co_await AdmitAndRunJob(call, request);
  co_return co_await RunInWindow(call, request.header(), AdmitAndRunJob(call, request));
}

}  // namespace keylease::gateway
