#include "gateway/provisional_job.h"

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "base/digest.h"
#include "gateway/admission.h"
#include "gateway/job_handlers.h"
#include "plan/plan.h"
#include "tenancy/input_digest.h"

namespace keylease::gateway {
namespace {

// A worker has little memory for held inputs, and a larger job gains little.
constexpr size_t kMaxHeldInputBytes = size_t{8} << 20;

class ProvisionalJob {
 public:
  ProvisionalJob(const Call& call, v1::SubmitJobRequest request, HeldPart part)
      : call_(call),
        request_(std::move(request)),
        part_(std::move(part)),
        wait_end_time_(GetRuntime().GetTime() + std::chrono::milliseconds(GetWaitMs())),
        held_input_(call.backend.GetHeldInputs(), call.caller, request_.header().job_id(),
                    part_.payload) {}

  // Outlasts the call. If that has ended, this also requests the acceptance.
  static Task<void> RunUntilStored(std::shared_ptr<ProvisionalJob> job,
                                   Promise<absl::Status> finished) {
    const absl::Status status = co_await job->RequestOutcome();
    finished.SetValue(status);
    if (status.ok() && job->acceptance_ && !finished.IsOpen()) {
      co_await IgnoreResult(job->lease_.CallCoordinator(*std::move(job->acceptance_)));
    }
  }

  // Follows a successful RunUntilStored.
  Task<absl::StatusOr<v1::JobResponse>> MakeResponse(Call& call) {
    if (acceptance_) {
      const auto remaining_time =
          std::chrono::ceil<std::chrono::milliseconds>(wait_end_time_ - GetRuntime().GetTime());
      acceptance_->mutable_accept_job()->set_wait_ms(std::max<int64_t>(remaining_time.count(), 0));
      KL_CO_ASSIGN_OR_RETURN(reply_, co_await CallForResult(*std::move(acceptance_)));
    }
    co_return co_await MakeJobResponse(call, std::move(reply_), request_.include_result(),
                                       &held_input_);
  }

 private:
  Runtime& GetRuntime() const { return call_.backend.GetRuntime(); }
  uint32_t GetWaitMs() const { return std::min(request_.wait_ms(), kMaxWaitMs); }

  Task<absl::StatusOr<v1::TenantResponse>> CallForResult(v1::TenantRequest request) {
    if (request_.include_result()) request.set_result_part_index(0);
    if (request.has_read_job()) return call_.CallCoordinator(std::move(request));
    return lease_.CallCoordinator(std::move(request));
  }

  // Sets `reply_` or `acceptance_`.
  Task<absl::Status> RequestOutcome() {
    v1::TenantRequest request;
    *request.mutable_admit_job() = MakeAdmissionHeader(call_, request_.header());
    request.set_payload_bytes(part_.payload.GetSize());
    v1::TenantRequest::HeldInput& held = *request.mutable_held_input();
    held.set_ticket(held_input_.GetTicket());
    held.set_digest(part_.checksum);
    held.set_wait_ms(GetWaitMs());
    KL_CO_ASSIGN_OR_RETURN(reply_, co_await CallForResult(std::move(request)));
    if (reply_.has_job()) co_return absl::OkStatus();

    const Admission admission{.input_prefix = reply_.admission().input_prefix(),
                              .is_new = reply_.admission().is_new()};
    const absl::Status status = co_await StoreInput(admission);
    if (status.ok()) co_return status;
    // The client takes OVERLOADED as proof that there is no job.
    if (admission.is_new && HasErrorCode(status, ErrorCode::kOverloaded)) {
      co_await lease_.EndAdmission();
    }
    co_return co_await FindFinishedRun(status);
  }

  Task<absl::Status> StoreInput(Admission admission) {
    const v1::JobHeader& header = request_.header();
    const size_t byte_count = part_.payload.GetSize();
    const TimePoint start_time = GetRuntime().GetTime();
    KL_CO_ASSIGN_OR_RETURN(admission.permit, co_await call_.backend.GetLimits().WaitToStoreInput(
                                                 call_.caller.name, byte_count));
    v1::TenantRequest acceptance;
    v1::TenantRequest::AcceptJob& job = *acceptance.mutable_accept_job();
    job.mutable_gateway()->set_queue_us((GetRuntime().GetTime() - start_time) /
                                        std::chrono::microseconds(1));
    KL_CO_ASSIGN_OR_RETURN(
        std::string digest,
        co_await ProcessBytes(GetRuntime(), byte_count,
                              [part = part_, job_id = header.job_id(),
                               charges = call_.GetCharges()] { return HashPart(part, job_id); }));
    KL_CO_ASSIGN_OR_RETURN(
        *job.add_inputs(),
        co_await StoreValidatedPart(call_, lease_, std::move(admission),
                                    {.payload = part_.payload, .digest = std::move(digest)},
                                    job.mutable_gateway()));
    *job.mutable_header() = header;
    // The shard continues the job's run only if that has this input.
    acceptance.mutable_held_input()->set_digest(part_.checksum);
    acceptance_ = std::move(acceptance);
    co_return absl::OkStatus();
  }

  // The checksum comes second, so that a bit which has flipped in memory gets no valid digest.
  static absl::StatusOr<std::string> HashPart(const HeldPart& part, const std::string& job_id) {
    std::string digest = ComputeDigest(part.payload.GetView());
    if (ComputeHeldInputChecksum(job_id, part.payload.GetView()) == part.checksum) return digest;
    return MakeError(
        ErrorCode::kUnavailable,
        fmt::format("the input of job {} has changed in the gateway's memory", job_id));
  }

  // The run can finish while the input is being stored, which may be why that has failed. Returns
  // `store_error` only if there is no job.
  Task<absl::Status> FindFinishedRun(absl::Status store_error) {
    const v1::JobHeader header = MakeAdmissionHeader(call_, request_.header());
    auto reply = co_await CallForResult(MakeReadJobRequest(header.job_id(), 0));
    if (HasErrorCode(reply.status(), ErrorCode::kNotFound)) co_return store_error;
    if (!reply.ok() ||
        !google::protobuf::util::MessageDifferencer::Equals(reply->job().header(), header)) {
      co_return MakeError(ErrorCode::kUnavailable, std::string(store_error.message()));
    }
    reply_ = *std::move(reply);
    co_return absl::OkStatus();
  }

  // A copy, which keeps the call's memory charged.
  Call call_;
  const v1::SubmitJobRequest request_;
  const HeldPart part_;
  const TimePoint wait_end_time_;
  HeldInputs::Entry held_input_;
  AdmissionLease lease_{call_, request_.header()};
  v1::TenantResponse reply_;
  std::optional<v1::TenantRequest> acceptance_;
};

}  // namespace

Task<std::optional<HeldPart>> TakeHeldPart(Call& call, v1::SubmitJobRequest& request) {
  const v1::JobHeader& header = request.header();
  const size_t byte_count = request.payload().size();
  if (request.wait_ms() == 0 || byte_count == 0 || byte_count > kMaxHeldInputBytes ||
      !request.upload_tokens().empty() || !call.backend.GetHeldInputs().CanReachWorkers()) {
    co_return std::nullopt;
  }
  const std::shared_ptr<const LoadedPlan> loaded =
      call.backend.FindPlan(call.caller.name, header.plan_digest());
  if (loaded == nullptr || !plan::ValidateRecordCount(loaded->plan, header.record_count()).ok() ||
      plan::GetPartCount(loaded->plan, header.record_count()) != 1 ||
      !(co_await call.backend.GetCatalog().CheckNotWithdrawn(loaded->plan)).ok()) {
    co_return std::nullopt;
  }
  const Buffer payload(std::move(*request.mutable_payload()));
  std::optional<HeldPart> part = co_await ProcessBytes(
      call.backend.GetRuntime(), byte_count,
      [loaded, header, payload, charges = call.GetCharges()]() -> std::optional<HeldPart> {
        HeldPart held{payload, ComputeHeldInputChecksum(header.job_id(), payload.GetView())};
        if (!ValidatePart(*loaded, header, payload.GetView()).ok()) return std::nullopt;
        return held;
      });
  if (!part) request.set_payload(std::string(payload.GetView()));
  co_return part;
}

Task<absl::StatusOr<v1::JobResponse>> RunProvisionalJob(Call& call, v1::SubmitJobRequest request,
                                                        HeldPart part,
                                                        SubmissionLimiter::Permit& permit) {
  const auto job = std::make_shared<ProvisionalJob>(call, std::move(request), std::move(part));
  Future<absl::Status> stored(call.backend.GetRuntime());
  call.backend.GetBackgroundTasks().Spawn(ProvisionalJob::RunUntilStored(job, stored.GetPromise()));
  KL_CO_RETURN_IF_ERROR(co_await stored);
  permit.Release();
  co_return co_await job->MakeResponse(call);
}

}  // namespace keylease::gateway
