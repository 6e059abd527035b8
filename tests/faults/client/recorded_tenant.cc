#include "tests/faults/client/recorded_tenant.h"

#include <algorithm>
#include <cmath>
#include <future>
#include <limits>
#include <thread>

#include "base/digest.h"
#include "tests/faults/client/byte_search.h"

namespace keylease::faults {
namespace {

using Calls = client::GatewayPool::Calls;

// A request that has no final answer after this time stays unanswered in the history.
constexpr double kAnswerTimeoutSeconds = 240;
constexpr uint32_t kPollMilliseconds = 10'000;

constexpr std::chrono::milliseconds kRetryDelay(50);

// Whether the request must be repeated. The client library leaves DISK_FULL to its caller.
bool IsIndefinite(const absl::Status& status) {
  return IsRetryable(status) || HasErrorCode(status, ErrorCode::kDiskFull);
}

template <typename Attempt>
void RepeatUntilFinal(Attempt attempt) {
  const double deadline = GetMonotonicSeconds() + kAnswerTimeoutSeconds;
  while (!attempt() && GetMonotonicSeconds() < deadline) std::this_thread::sleep_for(kRetryDelay);
}

// For calls that must succeed and are not part of the history.
template <typename Call>
auto RetryUntilValue(Call call) {
  decltype(call()) result;
  RepeatUntilFinal([&] {
    result = call();
    return result.ok() || !IsIndefinite(result.status());
  });
  return RequireValue(std::move(result));
}

// Returns the row-major records of each input.
std::vector<std::vector<double>> DrawInputs(const Job& job, size_t payload_index,
                                            size_t record_count) {
  Random random(job.input_seeds[payload_index]);
  std::vector<std::vector<double>> inputs(job.circuit->input_names.size());
  for (auto& input : inputs) input = DrawValues(random, record_count * job.circuit->input_length);
  return inputs;
}

std::vector<double> ComputeExpectedValues(const Job& job, size_t payload_index,
                                          size_t record_count) {
  const size_t length = job.circuit->input_length;
  const auto inputs = DrawInputs(job, payload_index, record_count);
  std::vector<double> values;
  for (size_t index = 0; index < record_count; ++index) {
    std::vector<double> record;
    for (const auto& input : inputs) {
      std::copy_n(input.begin() + index * length, length, std::back_inserter(record));
    }
    const std::vector<double> row = job.circuit->evaluate_record(record);
    values.insert(values.end(), row.begin(), row.end());
  }
  return values;
}

// Returns the largest double for a wrong value count or a value that is not finite.
double MeasureError(const std::vector<double>& values, const std::vector<double>& expected_values) {
  constexpr double kLargestError = std::numeric_limits<double>::max();
  if (values.size() != expected_values.size()) return kLargestError;
  double error = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    if (!std::isfinite(values[index])) return kLargestError;
    error = std::max(error, std::abs(values[index] - expected_values[index]));
  }
  return error;
}

// Whether one result could be within the error bound of both payloads of `job`. The smaller error
// then does not tell which one was computed.
bool HasAmbiguousPayloads(const Job& job, size_t record_count) {
  return job.input_seeds.size() > 1 &&
         MeasureError(ComputeExpectedValues(job, 0, record_count),
                      ComputeExpectedValues(job, 1, record_count)) <= 2 * kMaxError;
}

std::vector<v1::KeySlice> SelectChainKeys(const std::vector<Circuit>& circuits,
                                          const ckks::ParameterChoice& parameters) {
  std::vector<compiler::Circuit> parsed_circuits;
  parsed_circuits.reserve(circuits.size());
  for (const Circuit& circuit : circuits)
    parsed_circuits.push_back(RequireValue(compiler::ParseCircuit(circuit.json)));
  return RequireValue(compiler::SelectKeys(
      parsed_circuits, parameters, {}, compiler::Objective::kKeyAware, compiler::KeyForm::kChain));
}

uint64_t SumKeyBytes(const v1::Manifest& manifest) {
  uint64_t byte_count = 0;
  for (const v1::ManifestEntry& entry : manifest.keys()) byte_count += entry.object().size();
  return byte_count;
}

std::string ComputeShortDigest(std::string_view bytes) {
  return EncodeHex(ComputeDigest(bytes)).substr(0, 16);
}

absl::StatusOr<v1::JobResponse> WrapRecord(absl::StatusOr<v1::JobRecord> record) {
  v1::JobResponse response;
  KL_ASSIGN_OR_RETURN(*response.mutable_job(), std::move(record));
  return response;
}

// Requires a batch of one part.
v1::SubmitJobRequest MakeSubmitRequest(const client::MemoryBatch& batch) {
  v1::SubmitJobRequest request;
  *request.mutable_header() = batch.GetHeader();
  request.mutable_header()->set_allows_merging(true);
  request.set_payload(batch.GetParts().front());
  return request;
}

Json DescribeRecord(const v1::JobRecord& record) {
  Json description = {{"state", client::GetJobStateName(record.state())},
                      {"accepted_unix_ms", record.accepted_unix_ms()},
                      {"record_generation", record.header().identity().generation()}};
  if (record.has_error()) {
    description["failure"] = record.error().code();
    description["failure_message"] = record.error().message();
  }
  uint64_t result_bytes = 0;
  for (const v1::ObjectReference& result : record.results()) result_bytes += result.size();
  if (result_bytes > 0) description["result_bytes"] = result_bytes;
  uint64_t peer_key_bytes = 0;
  for (const v1::TaskTrace& task : record.tasks()) {
    description["workers"].push_back(task.worker());
    if (task.merged_job_count() > 0) description["merged_job_count"] = task.merged_job_count();
    peer_key_bytes += task.peer_key_bytes();
  }
  if (peer_key_bytes > 0) description["peer_key_bytes"] = peer_key_bytes;
  return description;
}

}  // namespace

RecordedTenant::RecordedTenant(const std::filesystem::path& home_directory,
                               const std::string& parameters_name, compiler::KeyForm key_form,
                               std::vector<Circuit> circuits, History& history)
    : name_(home_directory.filename()),
      parameters_(RequireValue(ckks::ParameterChoice::FromName(parameters_name))),
      circuits_(std::move(circuits)),
      history_(history),
      client_(RequireValue(client::Client::Open(home_directory, {.thread_count = 1}))) {
  for (const Circuit& circuit : circuits_) {
    RetryUntilValue([&] { return client_->RegisterCircuit(circuit.json); });
  }
  if (key_form == compiler::KeyForm::kChain) key_slices_ = SelectChainKeys(circuits_, parameters_);
  GenerateKeys(/*immediate=*/false);
}

const Circuit& RecordedTenant::FindCircuit(const std::string& circuit_name) const {
  for (const Circuit& circuit : circuits_) {
    if (circuit.name == circuit_name) return circuit;
  }
  throw std::invalid_argument("tenant " + name_ + " has no circuit " + circuit_name);
}

std::vector<std::shared_ptr<Job>> RecordedTenant::GetJobs() const {
  const std::lock_guard lock(mutex_);
  return jobs_;
}

client::BoundPlan RecordedTenant::GetPlan(const Circuit& circuit) {
  std::unique_lock lock(mutex_);
  if (plans_by_circuit_.contains(circuit.name)) return plans_by_circuit_.at(circuit.name);
  lock.unlock();
  Json event = History::BeginEvent("get_plan", name_);
  client::BoundPlan plan;
  RepeatUntilFinal([&] {
    event = History::BeginEvent("get_plan", name_);
    const auto answer = client_->GetPlan(circuit.name);
    History::EndEvent(event, answer.status());
    if (answer.ok()) {
      plan = *answer;
      event["generation"] = plan.identity.generation();
    }
    history_.AppendEvent(event);
    return answer.ok();
  });
  if (!plan.plan) throw std::runtime_error("GetPlan keeps failing: " + event.dump());
  lock.lock();
  return plans_by_circuit_[circuit.name] = plan;
}

void RecordedTenant::RefreshPlans() {
  const std::lock_guard lock(mutex_);
  plans_by_circuit_.clear();
}

Submission RecordedTenant::Encrypt(const Circuit& circuit, Random& random, BatchOptions options) {
  return EncryptPayloads(circuit, random, options, 1).front();
}

std::pair<Submission, Submission> RecordedTenant::EncryptConflictingPayloads(const Circuit& circuit,
                                                                             Random& random) {
  const std::vector<Submission> submissions = EncryptPayloads(circuit, random, {}, 2);
  return {submissions.front(), submissions.back()};
}

std::vector<Submission> RecordedTenant::EncryptPayloads(const Circuit& circuit, Random& random,
                                                        BatchOptions options,
                                                        size_t payload_count) {
  const client::BoundPlan plan = GetPlan(circuit);
  const size_t chunk_size = plan.plan->records_per_chunk();
  size_t record_count = DrawInteger(random, 1, chunk_size * DrawInteger(random, 1, 2));
  if (options.has_several_parts) record_count += chunk_size * plan.plan->chunks_per_part();
  if (options.record_count > 0) record_count = options.record_count;

  const auto job = std::make_shared<Job>();
  job->circuit = &circuit;
  std::vector<Submission> submissions;
  for (size_t payload_index = 0; payload_index < payload_count; ++payload_index) {
    job->input_seeds.push_back(random());
    while (HasAmbiguousPayloads(*job, record_count)) job->input_seeds.back() = random();
    const auto inputs = DrawInputs(*job, payload_index, record_count);
    client::InputSources sources;
    for (size_t index = 0; index < inputs.size(); ++index) {
      sources[circuit.input_names[index]] =
          client::MakeMatrixSource(inputs[index], circuit.input_length);
    }
    absl::StatusOr<std::unique_ptr<client::Batch>> attempt;
    // The client may have to fetch the plan for this record count.
    RepeatUntilFinal([&] {
      Json event = History::BeginEvent("get_plan", name_);
      attempt = client_->Encrypt(plan, sources, {.job_timeout_s = options.job_timeout_s});
      History::EndEvent(event, attempt.status());
      if (!attempt.ok()) history_.AppendEvent(event);
      return attempt.ok();
    });
    const auto batch = RequireValue(std::move(attempt));
    if (payload_index == 0) job->header = batch->GetHeader();
    const client::MemoryBatch parts = RequireValue(client::MemoryBatch::Load(*batch));
    submissions.push_back({job, client::MemoryBatch(job->header, parts.GetParts()), payload_index});
  }
  const std::lock_guard lock(mutex_);
  jobs_.push_back(job);
  return submissions;
}

void RecordedTenant::MixGenerations(const Submission& old_submission, Submission& submission) {
  v1::JobPart old_part;
  v1::JobPart part;
  old_part.ParseFromString(old_submission.batch.GetParts().front());
  part.ParseFromString(submission.batch.GetParts().front());
  v1::EncryptedValue& value = *part.mutable_values()->rbegin();
  const v1::EncryptedValue& old_value = *old_part.values().rbegin();
  *value.mutable_identity() = old_value.identity();
  for (std::string& ciphertext : *value.mutable_ciphertexts()) {
    ciphertext = old_value.ciphertexts(0);
  }
  // The generation alone must cause the refusal.
  value.clear_checksum();
  submission.batch = client::MemoryBatch(submission.job->header, {part.SerializeAsString()});
  submission.job->is_mixed = true;
}

Json RecordedTenant::BeginJobEvent(const std::string& operation, const Job& job) const {
  Json event = History::BeginEvent(operation, name_);
  event["job_id"] = job.header.job_id();
  event["generation"] = job.header.identity().generation();
  return event;
}

Json RecordedTenant::BeginSubmitEvent(const Submission& submission) const {
  const Job& job = *submission.job;
  Json event = BeginJobEvent("submit", job);
  event["circuit"] = job.circuit->name;
  event["record_count"] = job.header.record_count();
  event["part_count"] = submission.batch.GetPartCount();
  size_t input_bytes = 0;
  for (const std::string& part : submission.batch.GetParts()) input_bytes += part.size();
  event["input_bytes"] = input_bytes;
  event["input_sample"] = SampleBytes(submission.batch.GetParts().front());
  event["age_s"] = GetMonotonicSeconds() - job.creation_seconds;
  if (const size_t output_count = job.circuit->published_outputs_per_record; output_count > 0) {
    event["published_outputs"] = output_count * job.header.record_count();
    event["max_published_outputs"] = kMaxPublishedOutputs;
  }
  if (job.is_mixed) event["is_mixed"] = true;
  if (job.input_seeds.size() > 1) event["payload_index"] = submission.payload_index;
  return event;
}

Json RecordedTenant::MeasureResult(const Job& job, const v1::JobResponse& response) {
  client::ResultRows rows;
  const absl::Status status =
      client_->Decrypt({response.job(), {response.result()}}, client::MakeCollectingSink(rows));
  Json result = {{"digest", ComputeShortDigest(response.result())},
                 {"sample", SampleBytes(response.result())}};
  if (status.ok()) {
    result["values_digest"] = ComputeShortDigest(
        {reinterpret_cast<const char*>(rows.values.data()), rows.values.size() * sizeof(double)});
    std::vector<double> errors(job.input_seeds.size());
    for (size_t index = 0; index < errors.size(); ++index) {
      errors[index] =
          MeasureError(rows.values, ComputeExpectedValues(job, index, job.header.record_count()));
    }
    const auto least_error = std::min_element(errors.begin(), errors.end());
    result["error"] = *least_error;
    if (errors.size() > 1) result["payload_index"] = least_error - errors.begin();
    result["bound"] =
        RetryUntilValue([&] { return client_->GetJobPlan(job.header); }).plan->error_bound();
  }
  History::EndEvent(result, status);
  return result;
}

bool RecordedTenant::RecordAnswer(Json event, Job& job,
                                  const absl::StatusOr<v1::JobResponse>& response) {
  History::EndEvent(event, response.status());
  bool is_final = !response.ok() && !IsIndefinite(response.status());
  if (response.ok()) {
    event.update(DescribeRecord(response->job()));
    if (!response->result().empty()) event["result"] = MeasureResult(job, *response);
    is_final = response->job().state() >= v1::JOB_STATE_SUCCEEDED;
    if (is_final) job.is_settled = true;
  }
  history_.AppendEvent(event);
  return is_final;
}

bool RecordedTenant::Submit(const Submission& submission, uint32_t wait_ms) {
  const client::MemoryBatch& batch = submission.batch;
  Job& job = *submission.job;
  const auto send_batch = [&]() -> absl::StatusOr<v1::JobResponse> {
    if (wait_ms == 0 || batch.GetPartCount() > 1)
      return WrapRecord(client_->GetJobService().Submit(batch));
    v1::SubmitJobRequest request = MakeSubmitRequest(batch);
    request.set_wait_ms(wait_ms);
    request.set_include_result(true);
    return client_->GetGatewayPool().Call(&Calls::SubmitJob, std::move(request));
  };
  absl::StatusOr<v1::JobResponse> response;
  RepeatUntilFinal([&] {
    Json event = BeginSubmitEvent(submission);
    response = send_batch();
    return RecordAnswer(std::move(event), job, response) || response.ok();
  });
  if (HasErrorCode(response.status(), ErrorCode::kStaleGeneration)) {
    job.is_settled = true;
    RefreshPlans();
  }
  return response.ok();
}

void RecordedTenant::SubmitConcurrently(const std::vector<Submission>& submissions) {
  std::vector<std::pair<Json, std::future<absl::StatusOr<v1::JobResponse>>>> calls;
  for (const Submission& submission : submissions) {
    Json event = BeginSubmitEvent(submission);
    calls.emplace_back(std::move(event),
                       client_->GetGatewayPool().StartCall(&Calls::SubmitJob,
                                                           MakeSubmitRequest(submission.batch)));
  }
  // A recorded end may be later than the answer, which can hide a violation but not cause one.
  for (size_t index = 0; index < calls.size(); ++index) {
    const absl::StatusOr<v1::JobResponse> response = calls[index].second.get();
    RecordAnswer(std::move(calls[index].first), *submissions[index].job, response);
    if (!response.ok() && IsIndefinite(response.status())) Submit(submissions[index]);
  }
}

std::vector<v1::ObjectReference> RecordedTenant::UploadParts(const Submission& submission) {
  std::vector<v1::ObjectReference> upload_tokens;
  for (const std::string& part : submission.batch.GetParts()) {
    v1::UploadJobPartRequest request;
    *request.mutable_header() = submission.batch.GetHeader();
    request.set_payload(part);
    const auto response = client_->GetGatewayPool().Call(&Calls::UploadJobPart, request);
    if (!response.ok() || !response->has_upload_token()) return {};
    upload_tokens.push_back(response->upload_token());
  }
  return upload_tokens;
}

void RecordedTenant::SubmitUploadTokens(const Submission& submission,
                                        const std::vector<v1::ObjectReference>& upload_tokens,
                                        bool is_altered) {
  v1::SubmitJobRequest request;
  *request.mutable_header() = submission.batch.GetHeader();
  request.mutable_upload_tokens()->Add(upload_tokens.begin(), upload_tokens.end());
  Json event = BeginSubmitEvent(submission);
  event["upload_tokens"] = is_altered ? "altered" : "issued";
  const auto response = client_->GetGatewayPool().Call(&Calls::SubmitJob, request);
  RecordAnswer(std::move(event), *submission.job, response);
}

bool RecordedTenant::Read(Job& job, const std::string& purpose, uint32_t wait_ms) {
  v1::GetJobRequest request;
  request.set_job_id(job.header.job_id());
  request.set_wait_ms(wait_ms);
  request.set_include_result(true);
  Json event = BeginJobEvent(purpose, job);
  const auto response = client_->GetGatewayPool().Call(&Calls::GetJob, request);
  return RecordAnswer(std::move(event), job, response);
}

void RecordedTenant::WaitForOutcome(Job& job, const std::string& purpose) {
  RepeatUntilFinal([&] { return Read(job, purpose, kPollMilliseconds); });
}

void RecordedTenant::Cancel(Job& job) {
  Json event = BeginJobEvent("cancel", job);
  const auto response = WrapRecord(client_->GetJobService().Cancel(job.header.job_id()));
  RecordAnswer(std::move(event), job, response);
}

void RecordedTenant::Delete(Job& job) {
  Json event = BeginJobEvent("delete", job);
  const absl::Status status = client_->GetJobService().Delete({job.header.job_id()});
  History::EndEvent(event, status);
  history_.AppendEvent(event);
  if (status.ok()) job.is_settled = true;
}

void RecordedTenant::ReadForeignJob(const Job& job) {
  Json event = History::BeginEvent("read_foreign", name_);
  event["foreign_job_id"] = job.header.job_id();
  History::EndEvent(event, client_->GetJobService().GetStatus(job.header.job_id()).status());
  history_.AppendEvent(event);
}

void RecordedTenant::ListJobs() {
  Json event = History::BeginEvent("list", name_);
  const auto records = client_->GetJobService().List();
  History::EndEvent(event, records.status());
  event["job_ids"] = Json::array();
  for (const v1::JobRecord& record : records.value_or(std::vector<v1::JobRecord>())) {
    event["job_ids"].push_back(record.header().job_id());
  }
  history_.AppendEvent(event);
}

std::optional<uint64_t> RecordedTenant::GenerateKeys(bool immediate) {
  std::optional<uint64_t> generation;
  RepeatUntilFinal([&] {
    Json event = History::BeginEvent("generate_keys", name_);
    event["immediate"] = immediate;
    const auto report = client_->GetKeyService().Generate(
        parameters_, {.slices = key_slices_, .immediate = immediate});
    History::EndEvent(event, report.status());
    if (report.ok()) {
      generation = report->manifest.identity().generation();
      event["generation"] = *generation;
      event["key_bytes"] = SumKeyBytes(report->manifest);
      event["secret_key_id"] = EncodeHex(report->manifest.identity().secret_key_id());
    }
    history_.AppendEvent(event);
    return report.ok() || !IsIndefinite(report.status());
  });
  return generation;
}

}  // namespace keylease::faults
