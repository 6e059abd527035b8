#include "client/jobs/job_service.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <set>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/ascii.h"
#include "absl/strings/cord.h"
#include "base/digest.h"
#include "base/identifiers.h"

namespace keylease::client {
namespace {

using namespace std::chrono_literals;
using Calls = GatewayPool::Calls;
using Clock = std::chrono::steady_clock;

constexpr size_t kMaxConcurrentTransfers = 4;
// Concurrent parts arrive together, and an admission expires 5 minutes after its last part. So once
// the wait for a part has taken this long, the remaining ones are sent one at a time.
constexpr std::chrono::minutes kSlowPartDuration{1};
constexpr size_t kMaxJobsPerDeletion = 1000;
constexpr size_t kMaxConcurrentStatusCalls = 16;
constexpr int kMaxUploadCount = 5;
constexpr char kJobFailurePayload[] = "keylease/job-failure";
constexpr char kUnsubmittedPayload[] = "keylease/unsubmitted";
constexpr std::string_view kLastUnkeyedJobId = "fffffffeffffffffffffffffffffffff";
constexpr std::chrono::milliseconds kPollInterval = 10s;
// Lets a progress callback redraw and interrupt.
constexpr std::chrono::milliseconds kInteractivePollInterval = 250ms;

// After a wait's timeout, its last poll gets this long to report the job's state.
constexpr std::chrono::milliseconds kLastPollTimeout = 1s;

bool IsFinished(const v1::JobRecord& job) {
  return job.state() != v1::JOB_STATE_QUEUED && job.state() != v1::JOB_STATE_RUNNING;
}

std::chrono::milliseconds GetPollInterval(const WaitOptions& options) {
  return std::clamp(options.timeout.value_or(kPollInterval), 0ms,
                    options.progress ? kInteractivePollInterval : kPollInterval);
}

template <typename Request>
Request MakeWaitingRequest(std::chrono::milliseconds wait) {
  Request request;
  request.set_wait_ms(wait.count());
  request.set_include_result(true);
  return request;
}

v1::GetJobRequest MakePollRequest(const std::string& job_id, std::chrono::milliseconds wait) {
  auto request = MakeWaitingRequest<v1::GetJobRequest>(wait);
  request.set_job_id(job_id);
  return request;
}

v1::GetResultPartRequest MakePartRequest(const v1::JobRecord& job, size_t part_index) {
  v1::GetResultPartRequest request;
  request.set_job_id(job.header().job_id());
  request.set_part_index(part_index);
  return request;
}

// For a step that precedes the first call of SubmitJob.
absl::Status MarkUnsubmitted(absl::Status status) {
  status.SetPayload(kUnsubmittedPayload, absl::Cord());
  return status;
}

absl::Status AddOnlyPart(const Batch& batch, bool allows_merging, v1::SubmitJobRequest& request) {
  *request.mutable_header() = batch.GetHeader();
  request.mutable_header()->set_allows_merging(allows_merging &&
                                               !batch.GetHeader().merge_token().empty());
  return MarkUnsubmitted(batch.VisitParts([&request](std::string payload) {
    request.set_payload(std::move(payload));
    return GetCallContext().Check();
  }));
}

// A keyed identifier holds no time.
uint64_t GetListingTime(const v1::JobRecord& job) {
  const std::string& job_id = job.header().job_id();
  return IsKeyedJobId(job_id) ? job.accepted_unix_ms() : GetJobCreationTime(job_id);
}

bool MatchesFilter(const v1::JobRecord& job, const JobFilter& filter) {
  return GetListingTime(job) >= filter.since_unix_ms &&
         (filter.circuit_name.empty() || job.circuit_name() == filter.circuit_name) &&
         (filter.state_name.empty() || GetJobStateName(job.state()) == filter.state_name);
}

// The job may be running although its call got no response, so the caller needs its identifier.
absl::StatusOr<v1::JobResponse> NameJobInError(const std::string& job_id,
                                               absl::StatusOr<v1::JobResponse> response) {
  if (!IsRetryable(response.status())) return response;
  return AddContext(response.status(), "job " + job_id);
}

absl::StatusOr<JobResult> ExtractResult(v1::JobResponse response) {
  const v1::JobRecord& job = response.job();
  if (job.state() != v1::JOB_STATE_SUCCEEDED) {
    const absl::Status error = job.error().code().empty()
                                   ? MakeError(ErrorCode::kCancelled, "it has no result")
                                   : FromErrorProto(job.error());
    absl::Status status = AddContext(
        error, fmt::format("job {} {}", job.header().job_id(), GetJobStateName(job.state())));
    status.SetPayload(kJobFailurePayload, absl::Cord());
    return status;
  }
  JobResult result{.job = std::move(*response.mutable_job())};
  if (!response.result().empty()) result.parts.push_back(std::move(*response.mutable_result()));
  return result;
}

}  // namespace

std::string GetJobStateName(v1::JobState state) {
  const std::string& name = v1::JobState_Name(state);
  return absl::AsciiStrToLower(name.substr(name.rfind('_') + 1));
}

bool IsJobFailure(const absl::Status& status) {
  return status.GetPayload(kJobFailurePayload).has_value();
}

bool PrecedesSubmission(const absl::Status& status) {
  return status.GetPayload(kUnsubmittedPayload).has_value();
}

absl::StatusOr<v1::JobRecord> JobService::Submit(const Batch& batch,
                                                 const ProgressCallback& progress) const {
  KL_ASSIGN_OR_RETURN(const v1::JobResponse response, SendBatch(batch, {}, progress));
  return response.job();
}

absl::StatusOr<JobResult> JobService::Wait(const std::string& job_id,
                                           const WaitOptions& options) const {
  const ScopedDeadline deadline(options.timeout ? Clock::now() + *options.timeout + kLastPollTimeout
                                                : kNoDeadline);
  KL_ASSIGN_OR_RETURN(v1::JobResponse response, FetchJob(MakePollRequest(job_id, 0ms)));
  return PollUntilFinished(std::move(response), options);
}

absl::StatusOr<JobResult> JobService::SubmitAndWait(const Batch& batch,
                                                    const WaitOptions& options) {
  const auto slot = std::make_shared<GatewayPool::RetainedSlot>();
  const absl::Cleanup end_wait = [&] {
    gateways_.ReleaseSlot(*slot);
    MaybeCancel(batch.GetHeader().job_id(), GetCallContext());
  };
  // The timeout starts at acceptance, which a waiting submission would not reveal.
  const auto wait = options.timeout ? 0ms : GetPollInterval(options);
  KL_ASSIGN_OR_RETURN(
      v1::JobResponse response,
      SendBatch(batch, MakeWaitingRequest<v1::SubmitJobRequest>(wait), options.progress, slot));
  return PollUntilFinished(std::move(response), options);
}

void JobService::StartJob(const Batch& batch, const ProgressCallback& progress,
                          JobCallback on_finished) {
  const auto slot = std::make_shared<GatewayPool::RetainedSlot>();
  const auto poll =
      PollAsync([this, slot, job_id = batch.GetHeader().job_id(), context = GetCallContext(),
                 on_finished = std::move(on_finished)](absl::StatusOr<JobResult> result) {
        gateways_.ReleaseSlot(*slot);
        if (!result.ok()) MaybeCancel(job_id, context);
        on_finished(std::move(result));
      });
  if (batch.GetPartCount() > 1) {
    return poll(SendBatch(batch, MakeWaitingRequest<v1::SubmitJobRequest>(0ms), progress));
  }
  auto request = MakeWaitingRequest<v1::SubmitJobRequest>(kPollInterval);
  if (absl::Status status = AddOnlyPart(batch, merges_jobs_, request); !status.ok())
    return poll(status);
  CheckGeneration(batch.GetHeader(), [this, request = std::move(request), poll, slot,
                                      context = GetCallContext()](absl::Status status) mutable {
    const ScopedCallContext scope(context);
    if (!status.ok()) return poll(status);
    gateways_.CallAsync(&Calls::SubmitJob, std::move(request), poll, slot);
  });
}

void JobService::WaitAsync(const std::string& job_id, JobCallback on_finished) const {
  if (absl::Status status = ValidateJobId(job_id); !status.ok()) return on_finished(status);
  gateways_.CallAsync(&Calls::GetJob, MakePollRequest(job_id, kPollInterval),
                      PollAsync(std::move(on_finished)));
}

void JobService::SubmitAndWaitAsync(const MemoryBatch& batch, JobCallback on_finished) {
  JobCallback fetch_parts =
      [this, on_finished = std::move(on_finished)](absl::StatusOr<JobResult> result) mutable {
        if (!result.ok()) return on_finished(result.status());
        FetchRemainingPartsAsync(*std::move(result), std::move(on_finished));
      };
  if (batch.GetPartCount() == 1) return StartJob(batch, {}, std::move(fetch_parts));
  const std::lock_guard lock(mutex_);
  uploads_.remove_if([](const std::future<void>& upload) {
    return upload.wait_for(0s) == std::future_status::ready;
  });
  uploads_.push_back(
      std::async(std::launch::async, [this, batch, fetch_parts, context = GetCallContext()] {
        const ScopedCallContext scope(context);
        StartJob(batch, {}, fetch_parts);
      }));
}

absl::Status JobService::VisitResultParts(const JobResult& result,
                                          const PartVisitor& visitor) const {
  const size_t part_count = result.job.results_size();
  std::deque<std::future<absl::StatusOr<v1::GetResultPartResponse>>> fetches;
  size_t next_fetch_index = result.parts.size();
  for (size_t part_index = 0; part_index < part_count; ++part_index) {
    while (next_fetch_index < std::min(part_count, part_index + kMaxConcurrentTransfers)) {
      fetches.push_back(gateways_.StartCall(&Calls::GetResultPart,
                                            MakePartRequest(result.job, next_fetch_index++)));
    }
    if (part_index < result.parts.size()) {
      KL_RETURN_IF_ERROR(visitor(result.parts[part_index]));
      continue;
    }
    KL_ASSIGN_OR_RETURN(v1::GetResultPartResponse response, fetches.front().get());
    fetches.pop_front();
    KL_RETURN_IF_ERROR(visitor(std::move(*response.mutable_payload())));
  }
  return absl::OkStatus();
}

absl::StatusOr<v1::JobRecord> JobService::GetStatus(const std::string& job_id) const {
  v1::GetJobRequest request;
  request.set_job_id(job_id);
  KL_ASSIGN_OR_RETURN(const v1::JobResponse response, FetchJob(std::move(request)));
  return response.job();
}

absl::StatusOr<v1::JobRecord> JobService::Cancel(const std::string& job_id) const {
  KL_RETURN_IF_ERROR(ValidateJobId(job_id));
  v1::CancelJobRequest request;
  request.set_job_id(job_id);
  KL_ASSIGN_OR_RETURN(const v1::JobResponse response, gateways_.Call(&Calls::CancelJob, request));
  return response.job();
}

template <typename Request, typename Response>
void JobService::CallInBackground(GatewayPool::Method<Request, Response> method, Request request) {
  {
    const std::lock_guard lock(mutex_);
    ++background_call_count_;
  }
  const ScopedCallContext no_context({});
  gateways_.CallAsync(method, std::move(request), [this](const auto& /*response*/) {
    const std::lock_guard lock(mutex_);
    --background_call_count_;
    background_call_finished_.notify_all();
  });
}

void JobService::MaybeCancel(const std::string& job_id, const CallContext& context) {
  if (context.Check().ok() || IsKeyedJobId(job_id)) return;
  if (context.keeps_jobs_on_stop && Clock::now() < context.deadline) return;
  v1::CancelJobRequest request;
  request.set_job_id(job_id);
  CallInBackground(&Calls::CancelJob, std::move(request));
}

absl::Status JobService::Delete(const std::vector<std::string>& job_ids) const {
  for (const std::string& job_id : job_ids) KL_RETURN_IF_ERROR(ValidateJobId(job_id));
  absl::Status not_found;
  for (size_t begin = 0; begin < job_ids.size(); begin += kMaxJobsPerDeletion) {
    const size_t end = std::min(job_ids.size(), begin + kMaxJobsPerDeletion);
    v1::DeleteJobsRequest request;
    request.mutable_job_ids()->Add(job_ids.begin() + begin, job_ids.begin() + end);
    absl::Status status = gateways_.Call(&Calls::DeleteJobs, std::move(request)).status();
    if (!status.ok() && !HasErrorCode(status, ErrorCode::kNotFound)) return status;
    not_found.Update(status);
    if (labels_ == nullptr) continue;
    // The batch of an unknown job may still be submitted, so the service is asked about each one.
    const std::set<std::string> saved_ids =
        status.ok() ? std::set<std::string>() : labels_->ListJobIds();
    std::vector<std::string> unconfirmed_ids;
    for (size_t index = begin; index < end; ++index) {
      if (status.ok()) KL_RETURN_IF_ERROR(labels_->Remove(job_ids[index]));
      if (saved_ids.contains(job_ids[index])) unconfirmed_ids.push_back(job_ids[index]);
    }
    KL_RETURN_IF_ERROR(RemoveExpiredLabels(unconfirmed_ids, /*is_deletion=*/true));
  }
  return not_found;
}

void JobService::DeleteAsync(const std::string& job_id) {
  v1::DeleteJobsRequest request;
  request.add_job_ids(job_id);
  CallInBackground(&Calls::DeleteJobs, std::move(request));
}

void JobService::WaitForDeletions(std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  background_call_finished_.wait_for(lock, timeout, [this] { return background_call_count_ == 0; });
}

absl::StatusOr<std::vector<v1::JobRecord>> JobService::FetchJobList(const JobFilter& filter) const {
  std::vector<v1::JobRecord> jobs;
  const size_t max_count = filter.max_count == 0 ? SIZE_MAX : filter.max_count;
  v1::ListJobsRequest request;
  if (v1::JobState state{};
      v1::JobState_Parse("JOB_STATE_" + absl::AsciiStrToUpper(filter.state_name), &state)) {
    request.set_state(state);
  }
  if (filter.since_unix_ms > 0) {
    std::string& previous_id = *request.mutable_start_after_job_id();
    previous_id = FormatJobIdPrefix(filter.since_unix_ms - 1);
    previous_id.resize(kJobIdSize, 'f');
  }
  if (filter.is_keyed) request.set_start_after_job_id(std::string(kLastUnkeyedJobId));
  do {
    KL_ASSIGN_OR_RETURN(const v1::ListJobsResponse page, gateways_.Call(&Calls::ListJobs, request));
    for (const v1::JobRecord& job : page.jobs()) {
      KL_RETURN_IF_ERROR(ValidateJobId(job.header().job_id()));
      if (MatchesFilter(job, filter)) jobs.push_back(job);
    }
    std::string last_id = page.next_start_after_job_id();
    // Of the remaining jobs, only the keyed ones can be older. They come last.
    if (!last_id.empty() && jobs.size() >= max_count) {
      last_id = std::max(last_id, std::string(kLastUnkeyedJobId));
    }
    request.set_start_after_job_id(last_id);
  } while (!request.start_after_job_id().empty());
  std::ranges::stable_sort(jobs, {}, GetListingTime);
  jobs.resize(std::min(jobs.size(), max_count));
  return jobs;
}

absl::StatusOr<std::vector<v1::JobRecord>> JobService::List(const JobFilter& filter) const {
  KL_ASSIGN_OR_RETURN(std::vector<v1::JobRecord> jobs, FetchJobList(filter));
  if (labels_ != nullptr && filter == JobFilter()) {
    std::set<std::string> unlisted_ids = labels_->ListJobIds();
    for (const v1::JobRecord& job : jobs) unlisted_ids.erase(job.header().job_id());
    // The list is right even if the home directory is read-only.
    RemoveExpiredLabels({unlisted_ids.begin(), unlisted_ids.end()}).IgnoreError();
    MoveExpiredPartialLabels(unlisted_ids).IgnoreError();
  }
  return jobs;
}

absl::Status JobService::MoveExpiredPartialLabels(const std::set<std::string>& unlisted_ids) const {
  std::map<std::string, std::string> hmacs = labels_->ListPartialBatches();
  for (const std::string& job_id : unlisted_ids) {
    if (auto hmac = labels_->ReadLegacyHmac(job_id)) hmacs.emplace(job_id, *std::move(hmac));
  }
  if (hmacs.empty()) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant,
                      gateways_.Call(&Calls::GetTenant, v1::GetTenantRequest()));
  for (auto entry = hmacs.begin(); entry != hmacs.end();) {
    const absl::Status status = GetStatus(entry->first).status();
    if (IsRetryable(status)) return status;
    const bool is_expired =
        HasErrorCode(status, ErrorCode::kDeleted) ||
        (HasErrorCode(status, ErrorCode::kNotFound) && labels_->IsRetired(entry->first, tenant));
    entry = is_expired ? std::next(entry) : hmacs.erase(entry);
  }
  if (hmacs.empty()) return absl::OkStatus();
  // A merged batch has the generation of its sources and the time of the oldest. So none of these
  // can be accepted after this listing begins.
  KL_ASSIGN_OR_RETURN(std::vector<v1::JobRecord> jobs, FetchJobList({}));
  std::erase_if(jobs, [&](const v1::JobRecord& job) {
    const v1::JobHeader& header = job.header();
    const std::string& newest_source_id = hmacs.rbegin()->first;
    return header.label_commitment().empty() ||
           !MayBeMergedFrom(header.job_id(), newest_source_id) ||
           labels_->Load(header.job_id(), header).ok();
  });
  absl::Status status;
  for (const auto& [job_id, hmac] : hmacs) {
    status.Update(labels_->MovePartialLabels(job_id, hmac, jobs));
  }
  return status;
}

absl::Status JobService::RemoveExpiredLabels(const std::vector<std::string>& job_ids,
                                             bool is_deletion) const {
  if (labels_ == nullptr || job_ids.empty()) return absl::OkStatus();
  // Read first: a job that is unknown afterwards cannot be accepted under an earlier generation.
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse tenant,
                      gateways_.Call(&Calls::GetTenant, v1::GetTenantRequest()));
  std::deque<std::future<absl::StatusOr<v1::JobResponse>>> calls;
  size_t next_call_index = 0;
  for (const std::string& job_id : job_ids) {
    while (next_call_index < job_ids.size() && calls.size() < kMaxConcurrentStatusCalls) {
      v1::GetJobRequest request;
      request.set_job_id(job_ids[next_call_index++]);
      calls.push_back(gateways_.StartCall(&Calls::GetJob, std::move(request)));
    }
    const absl::Status status = calls.front().get().status();
    calls.pop_front();
    if (HasErrorCode(status, ErrorCode::kNotFound)) {
      KL_RETURN_IF_ERROR(labels_->RemoveIfExpired(job_id, tenant));
    } else if (HasErrorCode(status, ErrorCode::kDeleted) && is_deletion) {
      KL_RETURN_IF_ERROR(labels_->Remove(job_id));
    } else if (HasErrorCode(status, ErrorCode::kDeleted)) {
      RemoveDeletedLabels(job_id);
    } else {
      KL_RETURN_IF_ERROR(status);
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<v1::JobResponse> JobService::FetchJob(v1::GetJobRequest request) const {
  const std::string job_id = request.job_id();
  KL_RETURN_IF_ERROR(ValidateJobId(job_id));
  absl::StatusOr<v1::JobResponse> response = gateways_.Call(&Calls::GetJob, std::move(request));
  if (HasErrorCode(response.status(), ErrorCode::kDeleted)) RemoveDeletedLabels(job_id);
  return response;
}

void JobService::RemoveDeletedLabels(const std::string& job_id) const {
  // After the submission window, the service also reports a partial batch as deleted.
  if (labels_ != nullptr) labels_->RemoveUnlessLegacy(job_id).IgnoreError();
}

void JobService::CheckGeneration(const v1::JobHeader& header,
                                 std::function<void(absl::Status)> on_checked) const {
  const absl::StatusOr<uint64_t> known =
      history_ != nullptr ? history_->GetNewestAcknowledged() : 0;
  if (!known.ok()) return on_checked(known.status());
  const uint64_t newest = *known;
  if (header.identity().generation() >= newest) return on_checked(absl::OkStatus());
  // An up-to-date service refuses an old batch itself, or returns its job if it was accepted in
  // time.
  gateways_.CallAsync(
      &Calls::GetTenant, v1::GetTenantRequest(),
      [newest, on_checked = std::move(on_checked)](absl::StatusOr<v1::GetTenantResponse> tenant) {
        on_checked(tenant.ok() ? CheckGenerationIsNewest(tenant->manifest().identity(), newest)
                               : tenant.status());
      });
}

absl::StatusOr<v1::JobResponse> JobService::SendBatch(
    const Batch& batch, v1::SubmitJobRequest request, const ProgressCallback& progress,
    std::shared_ptr<GatewayPool::RetainedSlot> slot) const {
  const auto check = std::make_shared<std::promise<absl::Status>>();
  CheckGeneration(batch.GetHeader(),
                  [check](absl::Status status) { check->set_value(std::move(status)); });
  KL_RETURN_IF_ERROR(MarkUnsubmitted(check->get_future().get()));
  if (batch.GetPartCount() == 1) {
    KL_RETURN_IF_ERROR(AddOnlyPart(batch, merges_jobs_, request));
    return NameJobInError(
        batch.GetHeader().job_id(),
        gateways_.StartCall(&Calls::SubmitJob, std::move(request), std::move(slot)).get());
  }
  *request.mutable_header() = batch.GetHeader();
  for (int upload_count = 1;; ++upload_count) {
    absl::StatusOr<std::optional<v1::JobRecord>> upload = UploadParts(batch, request, progress);
    if (!upload.ok()) return upload_count == 1 ? MarkUnsubmitted(upload.status()) : upload.status();
    const std::optional<v1::JobRecord>& existing_job = *upload;
    absl::StatusOr<v1::JobResponse> response = v1::JobResponse();
    if (existing_job) {
      *response->mutable_job() = *existing_job;
      return response;
    }
    response =
        NameJobInError(batch.GetHeader().job_id(), gateways_.Call(&Calls::SubmitJob, request));
    const bool have_upload_tokens_expired =
        HasErrorCode(response.status(), ErrorCode::kFailedPrecondition);
    if (!have_upload_tokens_expired || upload_count == kMaxUploadCount) return response;
  }
}

// Sets the upload tokens of `request`, or returns the job if the service already has it.
absl::StatusOr<std::optional<v1::JobRecord>> JobService::UploadParts(
    const Batch& batch, v1::SubmitJobRequest& request, const ProgressCallback& progress) const {
  v1::UploadJobPartRequest part_request;
  *part_request.mutable_header() = batch.GetHeader();
  v1::UploadJobPartRequest admission_request = part_request;
  admission_request.set_list_stored_parts(true);
  KL_ASSIGN_OR_RETURN(const v1::UploadJobPartResponse admission,
                      gateways_.Call(&Calls::UploadJobPart, admission_request));
  if (admission.has_job()) return admission.job();
  std::set<uint32_t> stored_indexes;
  for (const auto& [index, token] : admission.stored_parts()) stored_indexes.insert(index);

  request.clear_upload_tokens();
  std::optional<v1::JobRecord> existing_job;
  // With the index of each part.
  std::deque<std::pair<int, std::future<absl::StatusOr<v1::UploadJobPartResponse>>>> uploads;
  size_t max_upload_count = kMaxConcurrentTransfers;
  const auto finish_oldest_upload = [&]() -> absl::Status {
    const int part_index = uploads.front().first;
    if (uploads.front().second.wait_for(kSlowPartDuration) != std::future_status::ready) {
      max_upload_count = 1;
    }
    KL_ASSIGN_OR_RETURN(const v1::UploadJobPartResponse response, uploads.front().second.get());
    uploads.pop_front();
    if (response.has_job()) existing_job = response.job();
    *request.mutable_upload_tokens(part_index) = response.upload_token();
    return ReportProgress(
        progress, {Phase::kUploading, static_cast<uint64_t>(part_index + 1), batch.GetPartCount()});
  };
  KL_RETURN_IF_ERROR(batch.VisitMissingParts(stored_indexes, [&](std::string payload) {
    const int part_index = request.upload_tokens_size();
    v1::ObjectReference& token = *request.add_upload_tokens();
    if (const auto stored = admission.stored_parts().find(part_index);
        stored != admission.stored_parts().end() &&
        (payload.empty() || ComputeDigest(payload) == stored->second.digest())) {
      token = stored->second;
      return absl::OkStatus();
    }
    v1::UploadJobPartRequest upload = part_request;
    upload.set_payload(std::move(payload));
    uploads.emplace_back(part_index, gateways_.StartCall(&Calls::UploadJobPart, std::move(upload)));
    while (uploads.size() >= max_upload_count) KL_RETURN_IF_ERROR(finish_oldest_upload());
    return absl::OkStatus();
  }));
  while (!uploads.empty()) KL_RETURN_IF_ERROR(finish_oldest_upload());
  return existing_job;
}

absl::StatusOr<JobResult> JobService::PollUntilFinished(v1::JobResponse response,
                                                        const WaitOptions& options) const {
  const Clock::time_point start = Clock::now();
  while (!IsFinished(response.job())) {
    const std::string job_id = response.job().header().job_id();
    KL_RETURN_IF_ERROR(ReportProgress(options.progress, {Phase::kWaiting}));
    std::chrono::milliseconds wait = GetPollInterval(options);
    if (options.timeout) {
      const auto elapsed = std::chrono::floor<std::chrono::milliseconds>(Clock::now() - start);
      wait = std::min(wait, *options.timeout - elapsed);
    }
    if (wait <= 0ms) {
      return MakeError(ErrorCode::kDeadlineExceeded,
                       fmt::format("job {} is still {} after the timeout of {} ms; wait again",
                                   job_id, GetJobStateName(response.job().state()),
                                   options.timeout.value_or(0ms).count()));
    }
    KL_ASSIGN_OR_RETURN(
        response,
        NameJobInError(job_id, gateways_.Call(&Calls::GetJob, MakePollRequest(job_id, wait))));
  }
  return ExtractResult(std::move(response));
}

GatewayPool::Callback<v1::JobResponse> JobService::PollAsync(JobCallback on_finished) const {
  return [this, context = GetCallContext(),
          on_finished = std::move(on_finished)](absl::StatusOr<v1::JobResponse> response) {
    const ScopedCallContext scope(context);
    if (!response.ok()) return on_finished(response.status());
    if (IsFinished(response->job())) return on_finished(ExtractResult(*std::move(response)));
    WaitAsync(response->job().header().job_id(), on_finished);
  };
}

void JobService::FetchRemainingPartsAsync(JobResult result, JobCallback on_finished) const {
  if (std::ssize(result.parts) >= result.job.results_size()) {
    return on_finished(std::move(result));
  }
  v1::GetResultPartRequest request = MakePartRequest(result.job, result.parts.size());
  gateways_.CallAsync(&Calls::GetResultPart, std::move(request),
                      [this, result = std::move(result), on_finished = std::move(on_finished)](
                          absl::StatusOr<v1::GetResultPartResponse> response) mutable {
                        if (!response.ok()) return on_finished(response.status());
                        result.parts.push_back(std::move(*response->mutable_payload()));
                        FetchRemainingPartsAsync(std::move(result), std::move(on_finished));
                      });
}

}  // namespace keylease::client
