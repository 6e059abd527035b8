#include "tests/simulation/simulated_tenant.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "base/identifiers.h"
#include "client/keys/key_generator.h"
#include "client/records/batch_encryptor.h"
#include "client/records/result_decryptor.h"
#include "compiler/compiler.h"
#include "gateway/circuit_handlers.h"
#include "gateway/job_handlers.h"
#include "gateway/key_handlers.h"
#include "gateway/submission_handlers.h"
#include "net/node.h"
#include "plan/plan.h"

namespace keylease::simulation {
namespace {

using std::chrono::milliseconds;

// y[i] = x[i] * x[i + 1], which needs a rotation key and the relinearization key.
constexpr size_t kRecordLength = 4;
constexpr char kCircuit[] = R"({
  "name": "product", "max_error": 0.001,
  "inputs": [{"name": "x", "length": 4, "min": -1, "max": 1}],
  "nodes": [{"name": "next", "op": "rotate", "inputs": ["x"], "steps": 1},
            {"name": "y", "op": "multiply", "inputs": ["x", "next"]}],
  "outputs": ["y"]})";
// That alone costs less than a merge, so a merging tenant applies this polynomial to each y[i].
constexpr std::array kCoefficients = {0.0, 1.0, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1};

constexpr std::chrono::seconds kShortWindow{8};
constexpr uint64_t kRecordBytes = 1000;

const ckks::Parameters& GetParameters() {
  static const ckks::Parameters kParameters = ckks::Parameters::FromName("model-256").value();
  return kParameters;
}

std::string GetCircuitJson(bool merges_jobs) {
  if (!merges_jobs) return kCircuit;
  nlohmann::json circuit = nlohmann::json::parse(kCircuit);
  circuit["merge_jobs"] = true;
  circuit["nodes"].push_back(
      {{"name", "z"}, {"op", "polynomial"}, {"inputs", {"y"}}, {"coefficients", kCoefficients}});
  circuit["outputs"] = {"z"};
  return circuit.dump();
}

double EvaluatePolynomial(double value) {
  return std::accumulate(kCoefficients.rbegin(), kCoefficients.rend(), 0.0,
                         [&](double sum, double coefficient) { return sum * value + coefficient; });
}

// Simulated arithmetic takes no time, so the scheduler would never load keys only to merge. Without
// the keys that rotate a member's input, the compiler merges by addition.
std::vector<v1::KeySlice> SelectMergingKeys() {
  v1::Plan plan = compiler::Compile(compiler::ParseCircuit(GetCircuitJson(true)).value(),
                                    GetParameters(), {.record_count = plan::kSmallestBatchClass})
                      .value();
  plan.clear_merged_plans();
  return plan::GetRequiredKeys(plan);
}

const std::vector<v1::KeySlice>& GetKeySlices(bool merges_jobs) {
  static const std::vector<v1::KeySlice> kSlices =
      compiler::SelectKeys(std::array{compiler::ParseCircuit(kCircuit).value()}, GetParameters())
          .value();
  if (!merges_jobs) return kSlices;
  static const std::vector<v1::KeySlice> kMergingSlices = SelectMergingKeys();
  return kMergingSlices;
}

bool IsOutcome(v1::JobState state) { return state > v1::JOB_STATE_RUNNING; }

Task<absl::StatusOr<v1::JobResponse>> SubmitAndDisconnect(gateway::Call& call,
                                                          v1::SubmitJobRequest request) {
  co_await IgnoreResult(WithTimeout(call.backend.GetRuntime(), milliseconds(1),
                                    gateway::SubmitJob(call, std::move(request))));
  co_return v1::JobResponse();
}

Task<absl::StatusOr<v1::JobResponse>> SubmitWithTimeout(gateway::Call& call,
                                                        v1::SubmitJobRequest request,
                                                        Duration timeout) {
  return WithTimeout(call.backend.GetRuntime(), timeout,
                     gateway::SubmitJob(call, std::move(request)));
}

Task<absl::StatusOr<std::optional<v1::UploadKeyRequest>>> EndKeyStream() { co_return std::nullopt; }

}  // namespace

SimulatedTenant::SimulatedTenant(SimulatedCluster& cluster, std::string name, HistoryReport& report,
                                 bool merges_jobs)
    : cluster_(cluster),
      runtime_(cluster.GetClientRuntime()),
      name_(std::move(name)),
      report_(report),
      merges_jobs_(merges_jobs) {}

uint64_t SimulatedTenant::GetKeyBytesOfJob(bool merges_jobs) {
  return plan::GetKeyBytes(GetParameters(), GetKeySlices(merges_jobs));
}

std::vector<JobSummary> SimulatedTenant::SummarizeJobs() const {
  std::vector<JobSummary> summaries;
  summaries.reserve(jobs_.size());
  for (const Job& job : jobs_) {
    summaries.push_back({job.header.job_id(), job.known.accepted_unix_ms != 0, job.known.is_deleted,
                         job.read_count});
  }
  return summaries;
}

Task<void> SimulatedTenant::SetUp() {
  v1::CreateTenantRequest creation;
  creation.set_name(name_);
  creation.set_allow_existing(true);
  // A short window lets the tombstones of deleted jobs merge during the history.
  has_short_window_ = Draw(2) == 0;
  if (has_short_window_) creation.mutable_settings()->set_submission_window_s(kShortWindow.count());
  absl::Status status = (co_await Retry([&] {
                          return cluster_.CallOperator(&coordinator::Term::CreateTenant, creation);
                        })).status();
  v1::RegisterCircuitRequest registration;
  registration.set_circuit_json(GetCircuitJson(merges_jobs_));
  status.Update((co_await Call(gateway::RegisterCircuit, registration)).status());
  status.Update(co_await CommitGeneration(/*is_immediate=*/false));
  if (!status.ok()) report_.violations.push_back("G7: the set-up failed: " + status.ToString());
}

Task<void> SimulatedTenant::RunJobs(const bool& is_stopping) {
  while (!is_stopping) {
    co_await runtime_.Sleep(milliseconds(Draw(600)));
    Job& job = CreateJob();
    co_await SubmitJob(job);
    if (job.known.accepted_unix_ms == 0) continue;
    if (Draw(10) == 0) co_await CancelJob(job);
    // Some jobs are left open, so that regenerations and deletions meet them.
    if (Draw(3) != 0) co_await ReadJob(job, 5000);

    Job& earlier = jobs_[Draw(jobs_.size())];
    if (earlier.known.accepted_unix_ms == 0) continue;
    const uint64_t action = Draw(6);
    if (action == 0) co_await SubmitJob(earlier);
    if (action == 1) co_await DeleteJob(earlier);
    if (action == 2) co_await ReadJob(earlier, 0);
    if (action == 3 && Draw(4) == 0) co_await SendInvalidJob();
    if (action == 4) co_await AbandonCall(std::chrono::microseconds(Draw(3000)));
  }
}

Task<void> SimulatedTenant::RunBursts(const bool& is_stopping) {
  while (!is_stopping) {
    co_await runtime_.Sleep(milliseconds(Draw(1500)));
    std::vector<Task<void>> jobs;
    for (uint64_t count = 3 + Draw(10); count > 0; --count) jobs.push_back(RunBurstJob());
    co_await WhenAll(runtime_, std::move(jobs));
  }
}

Task<void> SimulatedTenant::RunBurstJob() {
  Job& job = CreateJob();
  co_await SubmitJob(job);
  if (job.known.accepted_unix_ms == 0) co_return;
  const uint64_t action = Draw(12);
  if (action == 0) co_await CancelJob(job);
  if (action == 1) co_await DeleteJob(job);
  if (action == 2) co_await SubmitJob(job);
  co_await ReadJob(job, 5000);
}

Task<void> SimulatedTenant::RegenerateKeys(const bool& is_stopping) {
  while (true) {
    co_await runtime_.Sleep(milliseconds(Draw(12'000)));
    if (is_stopping) co_return;
    if (const absl::Status status = co_await CommitGeneration(Draw(3) == 0); !status.ok()) {
      co_return report_.violations.push_back("G4: a regeneration failed: " + status.ToString());
    }
  }
}

Task<void> SimulatedTenant::MoveBetweenShards(uint32_t shard_count, const bool& is_stopping) {
  while (!is_stopping) {
    co_await runtime_.Sleep(milliseconds(Draw(6000)));
    v1::MoveTenantRequest request;
    request.set_name(name_);
    request.set_shard(GetShardName(Draw(shard_count)));
    const absl::StatusOr<v1::TenantRecord> tenant = co_await Retry(
        [&] { return cluster_.CallOperator(&coordinator::Term::MoveTenant, request); });
    // Shard 1 of such a cluster is decommissioned at some time.
    if (!tenant.ok() && !IsRetryable(tenant.status()) && cluster_.GetSecondGroup() != nullptr &&
        request.shard() == GetShardName(1)) {
      continue;
    }
    if (!tenant.ok()) {
      co_return report_.violations.push_back("G7: a move failed: " + tenant.status().ToString());
    }
    report_.move_count += tenant->location().move_count() - move_count_;
    move_count_ = tenant->location().move_count();
  }
}

Task<absl::Status> SimulatedTenant::CommitGeneration(bool is_immediate) {
  const auto secret =
      std::make_shared<const client::SecretKey>(ckks::Context::Get(GetParameters()));
  v1::CommitKeysRequest commit;
  *commit.mutable_identity() = secret->MakeIdentity(name_, generations_.size() + 1);
  *commit.mutable_parameters() = GetParameters().ToProto();
  commit.set_immediate(is_immediate);
  for (const v1::KeySlice& slice : GetKeySlices(merges_jobs_)) {
    KL_CO_ASSIGN_OR_RETURN(const ckks::SerializedKey key,
                           client::GenerateKey(*secret, commit.identity(), slice));
    v1::UploadKeyRequest upload;
    *upload.mutable_identity() = commit.identity();
    *upload.mutable_parameters() = commit.parameters();
    *upload.mutable_entry() = key.entry;
    upload.set_data(key.bytes);
    KL_CO_RETURN_IF_ERROR((co_await Call(gateway::UploadKey, upload, EndKeyStream)).status());
    commit.add_key_digests(key.entry.key_digest());
  }
  if (!generations_.empty()) {
    generations_.back().is_being_replaced = true;
    generations_.back().is_failed_at_once = is_immediate;
  }
  KL_CO_RETURN_IF_ERROR((co_await Call(gateway::CommitKeys, commit)).status());
  ++report_.generation_count;
  if (!generations_.empty()) generations_.back().is_retired = true;
  for (size_t index = 0; index < jobs_.size(); ++index) {
    Job& job = jobs_[index];
    if (job.known.accepted_unix_ms == 0 || IsOutcome(job.known.outcome)) continue;
    co_await ReadJob(job, 0);
    if (!IsOutcome(job.known.outcome) && !job.may_be_deleted) {
      ReportViolation("P4", job, "is open after the next generation was acknowledged");
    }
  }

  v1::GetPlanRequest request;
  request.set_circuit_name("product");
  if (merges_jobs_) request.set_record_count(plan::kSmallestBatchClass);
  KL_CO_ASSIGN_OR_RETURN(const auto response, co_await Call(gateway::GetPlan, request));
  KL_CO_ASSIGN_OR_RETURN(
      client::BoundPlan plan,
      client::BoundPlan::Parse(response.attachment.GetView(), commit.identity()));
  generations_.push_back({secret, std::move(plan)});
  co_return absl::OkStatus();
}

SimulatedTenant::Job& SimulatedTenant::CreateJob(bool may_be_stale) {
  const bool is_stale = Draw(20) == 0 && may_be_stale;
  Job& job = jobs_.emplace_back(Job{is_stale ? generations_.front() : generations_.back()});
  job.records.resize(kRecordLength * (1 + Draw(4)));
  for (double& value : job.records) value = static_cast<double>(Draw(2001)) / 1000 - 1;
  return job;
}

std::string SimulatedTenant::EncryptPart(Job& job) {
  const auto batch =
      client::EncryptBatch(job.generation.plan, job.generation.secret,
                           {{"x", client::MakeMatrixSource(job.records, kRecordLength)}},
                           {.thread_count = 1})
          .value();
  if (job.header.job_id().empty()) {
    job.header = batch->GetHeader();
    job.header.set_job_id(FormatJobIdPrefix(runtime_.GetUnixMilliseconds()) +
                          EncodeHex(runtime_.GenerateRandomBytes(10)));
    job.header.set_allows_merging(merges_jobs_);
    job.header.set_merge_token("token");
  }
  job.header.set_record_offset(batch->GetHeader().record_offset());
  return client::MemoryBatch::Load(*batch).value().GetParts().at(0);
}

v1::SubmitJobRequest SimulatedTenant::MakeSubmission(Job& job) {
  v1::SubmitJobRequest request;
  request.set_payload(EncryptPart(job));
  *request.mutable_header() = job.header;
  request.set_include_result(true);
  return request;
}

Task<void> SimulatedTenant::SubmitAfterDelay(Job& job, uint32_t wait_ms, Duration delay) {
  if (delay > Duration::zero()) co_await runtime_.Sleep(delay);
  v1::SubmitJobRequest request = MakeSubmission(job);
  request.set_wait_ms(wait_ms);
  CheckResponse(job, {}, co_await Call(gateway::SubmitJob, request));
}

Task<void> SimulatedTenant::SubmitWaitingJob(uint32_t wait_ms, size_t submission_count) {
  Job& job = CreateJob(/*may_be_stale=*/false);
  std::vector<Task<void>> submissions;
  submissions.reserve(submission_count);
  for (size_t index = 0; index < submission_count; ++index) {
    submissions.push_back(
        SubmitAfterDelay(job, wait_ms, std::chrono::microseconds(index * Draw(8000))));
  }
  co_await WhenAll(runtime_, std::move(submissions));
}

Task<void> SimulatedTenant::SubmitConflictingJob(uint32_t first_wait_ms, Duration delay) {
  constexpr uint32_t kWaitMs = 5000;
  Job& job = CreateJob();
  co_await SubmitAfterDelay(job, first_wait_ms, {});
  Job conflicting_job = job;
  for (double& value : conflicting_job.records) value += value < 0 ? 1 : -1;
  v1::SubmitJobRequest request = MakeSubmission(conflicting_job);
  request.set_wait_ms(kWaitMs);
  co_await runtime_.Sleep(delay);
  CheckResponse(job, {}, co_await Call(gateway::SubmitJob, request));
}

Task<void> SimulatedTenant::AbandonWaitingJob(uint32_t wait_ms) {
  Job& job = CreateJob();
  v1::SubmitJobRequest request = MakeSubmission(job);
  request.set_wait_ms(wait_ms);
  co_await IgnoreResult(Call(SubmitAndDisconnect, request));
  co_await runtime_.Sleep(std::chrono::seconds(20));
  co_await ReadJob(job, 0);
}

Task<void> SimulatedTenant::AbandonCall(Duration timeout) {
  v1::SubmitJobRequest request = MakeSubmission(CreateJob(/*may_be_stale=*/false));
  request.set_payload("invalid");
  co_await IgnoreResult(cluster_.CallGateway(name_, SubmitWithTimeout, request, timeout));
}

Task<void> SimulatedTenant::CheckAdmissions(size_t submission_count) {
  for (const Job& job : jobs_) {
    if (!job.has_upload || job.known.accepted_unix_ms != 0) continue;
    v1::CancelJobRequest cancellation;
    cancellation.set_job_id(job.header.job_id());
    co_await IgnoreResult(Call(gateway::CancelJob, cancellation));
  }
  v1::UpdateTenantRequest update;
  update.set_name(name_);
  update.mutable_settings()->set_open_job_quota(1);
  update.mutable_settings()->set_input_quota_bytes(
      EncryptPart(CreateJob(/*may_be_stale=*/false)).size() * 3 / 2);
  const absl::StatusOr<v1::TenantRecord> tenant = co_await Retry(
      [&] { return cluster_.CallOperator(&coordinator::Term::UpdateTenant, update); });
  if (!tenant.ok()) report_.violations.push_back("G7: " + tenant.status().ToString());
  // A short submission window can end while the job waits for the quota.
  for (bool is_accepted = false; !is_accepted && report_.violations.empty();) {
    Job& job = CreateJob(/*may_be_stale=*/false);
    std::vector<Task<void>> submissions;
    submissions.reserve(submission_count);
    for (size_t count = 0; count < submission_count; ++count) {
      submissions.push_back(SubmitJob(job));
    }
    co_await WhenAll(runtime_, std::move(submissions));
    is_accepted = job.known.accepted_unix_ms != 0;
  }
}

// Sends the part with the submission, or uploads it first as the client does for a large job.
Task<SimulatedTenant::JobResult> SimulatedTenant::SendJob(Job& job) {
  v1::SubmitJobRequest request = MakeSubmission(job);
  // The shortest wait promotes a provisional job while it runs.
  request.set_wait_ms(std::array<uint32_t, 4>{0, 2, 2000, 2000}[Draw(4)]);
  if (Draw(3) != 0) co_return co_await Call(gateway::SubmitJob, request);
  job.has_upload = true;
  v1::UploadJobPartRequest upload;
  *upload.mutable_header() = job.header;
  upload.mutable_payload()->swap(*request.mutable_payload());
  while (true) {
    KL_CO_ASSIGN_OR_RETURN(const auto uploaded, co_await Call(gateway::UploadJobPart, upload));
    request.clear_upload_tokens();
    *request.add_upload_tokens() = uploaded.message.upload_token();
    JobResult response = co_await Call(gateway::SubmitJob, request);
    // An upload token expires with its coordinator's term.
    if (!HasErrorCode(response.status(), ErrorCode::kFailedPrecondition)) co_return response;
  }
}

Task<void> SimulatedTenant::SendInvalidJob() {
  Job& job = CreateJob();
  job.has_upload = true;
  v1::UploadJobPartRequest upload;
  upload.set_payload(EncryptPart(job));
  *upload.mutable_header() = job.header;
  const bool mixes_generations = Draw(2) == 0;
  if (mixes_generations) {
    v1::JobPart part;
    part.ParseFromString(upload.payload());
    part.mutable_values(0)->mutable_identity()->set_generation(job.header.identity().generation() -
                                                               1);
    upload.set_payload(part.SerializeAsString());
  }
  const auto uploaded = co_await Call(gateway::UploadJobPart, upload);
  if (!uploaded.ok()) co_return;
  if (mixes_generations)
    co_return ReportViolation("P4", job, "has stored a part of another generation");
  v1::SubmitJobRequest request;
  *request.mutable_header() = job.header;
  *request.add_upload_tokens() = uploaded->message.upload_token();
  request.mutable_upload_tokens(0)->set_size(1);
  if ((co_await Call(gateway::SubmitJob, request)).ok()) {
    ReportViolation("P1", job, "was accepted with an altered upload token");
  }
}

Task<void> SimulatedTenant::SubmitJob(Job& job) {
  const Knowledge before = job.known;
  const bool must_be_refused = before.accepted_unix_ms == 0 && job.generation.is_retired;
  const JobResult response = co_await SendJob(job);
  if (must_be_refused && response.ok()) {
    ReportViolation("P4", job, "was accepted under a retired generation");
  }
  const bool is_refused =
      before.accepted_unix_ms == 0 &&
      ((job.generation.is_being_replaced &&
        HasErrorCode(response.status(), ErrorCode::kStaleGeneration)) ||
       (has_short_window_ && HasErrorCode(response.status(), ErrorCode::kDeleted)));
  if (!is_refused) CheckResponse(job, before, response);
}

Task<void> SimulatedTenant::ReadJob(Job& job, uint32_t wait_ms) {
  v1::GetJobRequest request;
  request.set_job_id(job.header.job_id());
  request.set_wait_ms(wait_ms);
  request.set_include_result(true);
  const Knowledge before = job.known;
  CheckResponse(job, before, co_await Call(gateway::GetJob, request));
}

Task<void> SimulatedTenant::CancelJob(Job& job) {
  v1::CancelJobRequest request;
  request.set_job_id(job.header.job_id());
  job.may_be_cancelled = true;
  const Knowledge before = job.known;
  CheckResponse(job, before, co_await Call(gateway::CancelJob, request));
}

Task<void> SimulatedTenant::DeleteJob(Job& job) {
  v1::DeleteJobsRequest request;
  request.add_job_ids(job.header.job_id());
  job.may_be_cancelled = job.may_be_deleted = true;
  const absl::Status status = (co_await Call(gateway::DeleteJobs, request)).status();
  if (!status.ok()) ReportViolation("G3", job, "cannot be deleted: " + status.ToString());
  job.known.is_deleted = true;
}

Task<void> SimulatedTenant::CheckAllJobs(std::string other_tenant) {
  for (Job& job : jobs_) {
    if (job.known.accepted_unix_ms == 0) continue;
    do {
      co_await ReadJob(job, 5000);
    } while (!IsOutcome(job.known.outcome) && !job.known.is_deleted && report_.violations.empty());
  }
  for (const v1::JobState state :
       {v1::JOB_STATE_UNSPECIFIED, v1::JOB_STATE_FAILED, v1::JOB_STATE_CANCELLED}) {
    co_await CheckListing(state);
  }
  if (jobs_.empty()) co_return;
  const Job& job = jobs_[Draw(jobs_.size())];
  v1::GetJobRequest request;
  request.set_job_id(job.header.job_id());
  const absl::Status status = (co_await Retry([&] {
                                return cluster_.CallGateway(other_tenant, gateway::GetJob, request);
                              })).status();
  // Every unknown identifier before that tenant's submission window counts as deleted.
  if (!HasErrorCode(status, ErrorCode::kNotFound) && !HasErrorCode(status, ErrorCode::kDeleted)) {
    ReportViolation("G5", job, "gives another tenant " + status.ToString());
  }
}

void SimulatedTenant::CheckRecord(const v1::GetShardResponse& shard) const {
  uint64_t expected_bytes = 0;
  for (const Job& job : jobs_) expected_bytes += job.known.is_deleted ? 0 : job.stored_bytes;
  const auto record = std::ranges::find(shard.tenants(), name_, &v1::TenantRecord::name);
  if (record == shard.tenants().end())
    return report_.violations.push_back("G3: no shard has " + name_);
  if (record->result_bytes() == expected_bytes) return;
  report_.violations.push_back(fmt::format("G8: {} is charged {} result bytes instead of {}", name_,
                                           record->result_bytes(), expected_bytes));
}

Task<void> SimulatedTenant::CheckListing(v1::JobState state) {
  std::set<std::string> listed_ids;
  v1::ListJobsRequest request;
  request.set_state(state);
  do {
    const auto page = co_await Call(gateway::ListJobs, request);
    if (!page.ok()) co_return report_.violations.push_back("G3: " + page.status().ToString());
    for (const v1::JobRecord& job : page->message.jobs()) listed_ids.insert(job.header().job_id());
    request.set_start_after_job_id(page->message.next_start_after_job_id());
  } while (!request.start_after_job_id().empty());
  for (const Job& job : jobs_) {
    const bool exists = job.known.accepted_unix_ms != 0 && !job.known.is_deleted &&
                        (state == v1::JOB_STATE_UNSPECIFIED || state == job.known.outcome);
    if (listed_ids.contains(job.header.job_id()) == exists) continue;
    ReportViolation("G3", job, exists ? "is not listed" : "is listed, but was refused or deleted");
  }
}

void SimulatedTenant::CheckResponse(Job& job, const Knowledge& before, const JobResult& response) {
  if (HasErrorCode(response.status(), ErrorCode::kDeleted) && job.may_be_deleted) return;
  if (!response.ok()) {
    const char* promise = before.outcome == v1::JOB_STATE_SUCCEEDED ? "P2" : "P1";
    return ReportViolation(promise, job, "gives " + response.status().ToString());
  }
  const v1::JobRecord& record = response->message.job();
  const std::string& state_name = v1::JobState_Name(record.state());
  if (before.is_deleted) return ReportViolation("G3", job, "was deleted, but is " + state_name);
  if (job.known.accepted_unix_ms != 0 && job.known.accepted_unix_ms != record.accepted_unix_ms()) {
    ReportViolation("G1", job, "was accepted twice");
  }
  job.known.accepted_unix_ms = record.accepted_unix_ms();
  const v1::JobState earlier_outcome =
      IsOutcome(record.state()) ? job.known.outcome : before.outcome;
  if (IsOutcome(earlier_outcome) && earlier_outcome != record.state()) {
    ReportViolation(
        "G2", job,
        fmt::format("was {}, but is {}", v1::JobState_Name(earlier_outcome), state_name));
  }
  if (!IsOutcome(record.state())) return;
  if (record.state() != v1::JOB_STATE_SUCCEEDED && !IsOutcome(job.known.outcome))
    CheckFailure(job, record);
  job.known.outcome = record.state();
  job.stored_bytes = kRecordBytes;
  for (const v1::ObjectReference& result : record.results()) job.stored_bytes += result.size();
  if (!response->attachment.IsEmpty()) CheckResult(job, record, response->attachment);
}

// Faults within the assumptions fail a job only by using up its attempts.
void SimulatedTenant::CheckFailure(const Job& job, const v1::JobRecord& record) {
  ++report_.failed_job_count;
  const absl::Status error = FromErrorProto(record.error());
  if (HasErrorCode(error, ErrorCode::kAttemptsExhausted) ||
      (HasErrorCode(error, ErrorCode::kCancelled) && job.may_be_cancelled) ||
      (HasErrorCode(error, ErrorCode::kStaleGeneration) && job.generation.is_failed_at_once)) {
    return;
  }
  ReportViolation("G4", job, "failed with " + error.ToString());
}

void SimulatedTenant::CheckResult(Job& job, const v1::JobRecord& record, const Buffer& result) {
  ++job.read_count;
  const std::string digest = ComputeDigest(result.GetView());
  if (digest == job.result_digest) return;
  if (!job.result_digest.empty()) return ReportViolation("G2", job, "has two results");
  job.result_digest = digest;
  // Each encryption has another offset, and any of them may have been accepted.
  v1::JobHeader header = job.header;
  header.set_record_offset(record.header().record_offset());
  const auto rows = client::DecryptResultPart(job.generation.plan, {job.generation.secret}, header,
                                              0, result.GetView(), 1);
  if (!rows.ok())
    return ReportViolation("P1", job, "does not decrypt: " + rows.status().ToString());
  for (size_t index = 0; index < job.records.size(); ++index) {
    const size_t next_index = index - index % kRecordLength + (index + 1) % kRecordLength;
    const double product = job.records[index] * job.records[next_index];
    const double expected = merges_jobs_ ? EvaluatePolynomial(product) : product;
    if (std::abs(rows->values.at(index) - expected) <= job.generation.plan.plan->error_bound())
      continue;
    return ReportViolation("P1", job,
                           fmt::format("gives {} for {}", rows->values[index], expected));
  }
  ++report_.verified_job_count;
  if (std::ranges::any_of(record.tasks(), &v1::TaskTrace::merged_job_count))
    ++report_.merged_job_count;
}

void SimulatedTenant::ReportViolation(std::string_view promise, const Job& job,
                                      std::string_view description) {
  report_.violations.push_back(fmt::format("{}: at {:.3f} s, job {} of {} {}", promise,
                                           ToSeconds(cluster_.GetSimulator().GetElapsedTime()),
                                           job.header.job_id(), name_, description));
}

}  // namespace keylease::simulation
