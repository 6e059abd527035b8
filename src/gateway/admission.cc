#include "gateway/admission.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/metrics.h"
#include "gateway/circuit_store.h"
#include "gateway/part_parser.h"
#include "plan/merge/record_range.h"
#include "plan/plan.h"

namespace keylease::gateway {
namespace {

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

Task<absl::StatusOr<Admission>> RequestAdmissionOnce(Call& call, AdmissionLease& lease,
                                                     const v1::JobHeader& header,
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
                         co_await lease.CallCoordinator(std::move(request)));
  if (reply.has_job()) co_return Admission{.known_job = std::move(*reply.mutable_job())};
  admission.input_prefix = reply.admission().input_prefix();
  admission.is_new = reply.admission().is_new();
  auto loaded = co_await call.backend.LoadPlan(call.caller.name, reply.admission().plan());
  if (!loaded.ok()) co_return co_await RefuseAdmittedJob(lease, loaded.status());
  admission.loaded = *std::move(loaded);
  admission.trace.set_admission_us(timer.EndPhase(admission_seconds));
  co_return admission;
}

}  // namespace

AdmissionLease::~AdmissionLease() {
  if (!is_held_) return;
  v1::TenantRequest request = MakeEndRequest();
  request.mutable_end_admission()->set_is_conditional(true);
  call_.backend.GetCoordinator().PostRequest(std::move(request));
}

Task<absl::StatusOr<v1::TenantResponse>> AdmissionLease::CallCoordinator(
    v1::TenantRequest request) {
  const bool is_acceptance = request.has_accept_job();
  request.set_request_id(call_id_);
  is_held_ = true;
  absl::StatusOr<v1::TenantResponse> response = co_await call_.CallCoordinator(std::move(request));
  is_held_ = response.ok() ? response->has_admission() : is_acceptance;
  if (response.ok()) input_prefix_ = response->admission().input_prefix();
  co_return response;
}

void AdmissionLease::ContinueUpload() {
  if (!is_held_) return;
  v1::TenantRequest request = MakeEndRequest();
  // This marks a success, and makes a coordinator of 0.5.0 ignore the request.
  request.mutable_end_admission()->clear_input_prefix();
  call_.backend.GetCoordinator().PostRequest(std::move(request));
}

Task<void> AdmissionLease::EndAdmission() {
  // Otherwise it expires.
  co_await IgnoreResult(call_.CallCoordinator(MakeEndRequest()));
}

v1::TenantRequest AdmissionLease::MakeEndRequest() {
  is_held_ = false;
  v1::TenantRequest request;
  request.set_tenant(call_.caller.name);
  request.set_certificate_serial(call_.caller.serial);
  request.set_request_id(call_id_);
  request.mutable_end_admission()->set_job_id(header_.job_id());
  request.mutable_end_admission()->set_input_prefix(input_prefix_);
  return request;
}

// A client that writes outside its job's range changes the results of the other members of its
// batch. So the key that decides who they are needs their certificate and their token, and no
// record reveals the token.
v1::JobHeader MakeAdmissionHeader(const Call& call, v1::JobHeader header) {
  constexpr size_t kMergeKeySize = 15;
  header.clear_merge_key();
  if (header.allows_merging() && !header.merge_token().empty()) {
    header.set_merge_key(ComputeDigest(ComputeDigest(call.caller.serial) + header.merge_token())
                             .substr(0, kMergeKeySize));
  }
  header.clear_merge_token();
  return header;
}

// A restore loses the plans that were compiled after its backup, which clients and batches still
// use. So does undoing a restore, which leaves no trace in the record of the tenant.
Task<absl::StatusOr<Admission>> RequestAdmission(Call& call, AdmissionLease& lease,
                                                 const v1::JobHeader& header, size_t payload_bytes,
                                                 bool starts_upload) {
  auto admission = co_await RequestAdmissionOnce(call, lease, header, payload_bytes, starts_upload);
  if (!HasErrorCode(admission.status(), ErrorCode::kPlanMismatch)) co_return admission;
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantRecord tenant, co_await call.ReadTenant());
  KL_CO_ASSIGN_OR_RETURN(const bool is_stored,
                         co_await RecompilePlan(call.backend, tenant, header));
  if (!is_stored) co_return admission;
  co_return co_await RequestAdmissionOnce(call, lease, header, payload_bytes, starts_upload);
}

Task<absl::Status> RefuseAdmittedJob(AdmissionLease& lease, absl::Status refusal) {
  if (!refusal.ok() && !IsRetryable(refusal)) co_await lease.EndAdmission();
  co_return refusal;
}

std::string GetPartPrefix(const Admission& admission, uint32_t part_index) {
  return fmt::format("{}{}-", admission.input_prefix, part_index);
}

absl::StatusOr<uint32_t> ValidatePart(const LoadedPlan& loaded, const v1::JobHeader& header,
                                      std::string_view payload) {
  KL_ASSIGN_OR_RETURN(const v1::JobPart part, ParseJobPart(loaded.plan, payload));
  KL_RETURN_IF_ERROR(plan::ValidateJobPart(loaded.parameters, loaded.plan, header, part));
  KL_RETURN_IF_ERROR(plan::CheckRecordCounts(header, part, ErrorCode::kInvalidInput));
  return part.part_index();
}

Task<absl::StatusOr<v1::ObjectReference>> StorePart(Call& call, AdmissionLease& lease,
                                                    Admission admission,
                                                    const v1::JobHeader& header, Buffer payload,
                                                    v1::GatewayTrace* trace) {
  const size_t byte_count = payload.GetSize();
  absl::StatusOr<ValidatedPart> part = co_await ProcessBytes(
      call.backend.GetRuntime(), byte_count,
      [loaded = admission.loaded, header, payload = std::move(payload),
       charges = call.GetCharges()]() -> absl::StatusOr<ValidatedPart> {
        KL_ASSIGN_OR_RETURN(const uint32_t index, ValidatePart(*loaded, header, payload.GetView()));
        return ValidatedPart{index, payload, ComputeDigest(payload.GetView())};
      });
  // The client cannot correct a part of its batch, so the job will not be accepted.
  if (!part.ok()) co_return co_await RefuseAdmittedJob(lease, part.status());
  co_return co_await StoreValidatedPart(call, lease, std::move(admission), *std::move(part), trace);
}

Task<absl::StatusOr<v1::ObjectReference>> StoreValidatedPart(Call& call, AdmissionLease& lease,
                                                             Admission admission,
                                                             ValidatedPart part,
                                                             v1::GatewayTrace* trace) {
  static prometheus::Histogram& store_seconds = GetPhaseHistogram("store");
  Runtime& runtime = call.backend.GetRuntime();
  PhaseTimer timer(runtime);
  // The name is unique to one upload. Two payloads under one name could leave the replicas in
  // disagreement, and a rebuilt replica could then outvote the accepted payload.
  std::string name =
      fmt::format("{}{:x}", GetPartPrefix(admission, part.part_index), runtime.GenerateRandom());
  auto object = co_await call.backend.GetStores().PutInAnyGroup(
      std::move(name), std::move(part.payload), std::move(part.digest));
  const uint64_t store_us = timer.EndPhase(store_seconds);
  if (trace != nullptr) trace->set_store_us(store_us);
  if (HasErrorCode(object.status(), ErrorCode::kDiskFull) && admission.is_new) {
    co_return co_await RefuseAdmittedJob(lease, object.status());
  }
  if (!HasErrorCode(object.status(), ErrorCode::kDeleted)) co_return object;
  // The admission was collected meanwhile. A retry gets a new one, or the finished job.
  co_return MakeError(ErrorCode::kUnavailable, "the job's admission has ended");
}

}  // namespace keylease::gateway
