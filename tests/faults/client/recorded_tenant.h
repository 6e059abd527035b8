// One tenant whose every call is written to the history. It judges no answer.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "client/client.h"
#include "tests/faults/client/circuits.h"
#include "tests/faults/client/history.h"

namespace keylease::faults {

// What is needed to read a job again and to recompute its expected result.
struct Job {
  v1::JobHeader header;
  const Circuit* circuit = nullptr;
  // Not later than the creation time in the identifier.
  double creation_seconds = GetMonotonicSeconds();
  // One for each payload that is submitted under the identifier.
  std::vector<uint64_t> input_seeds;
  // Whether an input was encrypted under another generation than the header names.
  bool is_mixed = false;
  // Whether an outcome, a final refusal or the deletion has been observed.
  std::atomic<bool> is_settled = false;
};

struct Submission {
  std::shared_ptr<Job> job;
  client::MemoryBatch batch;
  // An index into `job->input_seeds`.
  size_t payload_index = 0;
};

struct BatchOptions {
  // Otherwise the batch has from one record to two chunks.
  bool has_several_parts = false;
  uint32_t job_timeout_s = 0;
  // If positive, replaces the random count.
  size_t record_count = 0;
};

// Thread-safe.
class RecordedTenant {
 public:
  // Registers the circuits and generates the first keys.
  RecordedTenant(const std::filesystem::path& home_directory, const std::string& parameters_name,
                 compiler::KeyForm key_form, std::vector<Circuit> circuits, History& history);

  const std::string& GetName() const { return name_; }
  const std::vector<Circuit>& GetCircuits() const { return circuits_; }
  const Circuit& FindCircuit(const std::string& circuit_name) const;
  v1::GetTenantResponse GetServiceState() { return RequireValue(client_->GetTenant()); }
  // Counts attempts, which the client repeats without a record in the history.
  uint64_t GetOverloadedCount() const { return client_->GetGatewayPool().GetOverloadedCount(); }
  // Every job that Encrypt has made.
  std::vector<std::shared_ptr<Job>> GetJobs() const;

  // Uses the cached plan, which keeps its generation until a refusal or RefreshPlans.
  Submission Encrypt(const Circuit& circuit, Random& random, BatchOptions options = {});
  // Returns two submissions of one job identifier, whose results differ by more than both error
  // bounds.
  std::pair<Submission, Submission> EncryptConflictingPayloads(const Circuit& circuit,
                                                               Random& random);
  // Replaces the last input of `submission` by that of `old_submission`, of the same circuit.
  static void MixGenerations(const Submission& old_submission, Submission& submission);
  void RefreshPlans();

  // Repeats the call until it has a final answer, and returns whether the job exists. With
  // `wait_ms`, a job of one part uses the call that also returns the result.
  bool Submit(const Submission& submission, uint32_t wait_ms = 0);
  // Starts one call for each batch of one part at once, and repeats those without a final answer.
  void SubmitConcurrently(const std::vector<Submission>& submissions);
  // Returns the upload tokens of all parts, or nothing if an upload got none.
  std::vector<v1::ObjectReference> UploadParts(const Submission& submission);
  // Makes one call. `is_altered` records that an upload token differs from the one that was issued.
  void SubmitUploadTokens(const Submission& submission,
                          const std::vector<v1::ObjectReference>& upload_tokens, bool is_altered);
  // Reads the job once. `purpose` becomes the event's operation. Returns whether that was final.
  bool Read(Job& job, const std::string& purpose, uint32_t wait_ms = 0);
  void WaitForOutcome(Job& job, const std::string& purpose = "read");
  void Cancel(Job& job);
  void Delete(Job& job);
  // Asks for a job of another tenant.
  void ReadForeignJob(const Job& job);
  void ListJobs();

  // Repeats the call until it has a final answer. Returns the generation if it is acknowledged.
  std::optional<uint64_t> GenerateKeys(bool immediate);

 private:
  client::BoundPlan GetPlan(const Circuit& circuit);
  std::vector<Submission> EncryptPayloads(const Circuit& circuit, Random& random,
                                          BatchOptions options, size_t payload_count);
  Json BeginJobEvent(const std::string& operation, const Job& job) const;
  Json BeginSubmitEvent(const Submission& submission) const;
  // Returns whether the answer is an outcome or a final error.
  bool RecordAnswer(Json event, Job& job, const absl::StatusOr<v1::JobResponse>& response);
  Json MeasureResult(const Job& job, const v1::JobResponse& response);

  const std::string name_;
  const ckks::ParameterChoice parameters_;
  const std::vector<Circuit> circuits_;
  // Without a value, the client selects the keys, which are then hybrid.
  std::optional<std::vector<v1::KeySlice>> key_slices_;
  History& history_;
  const std::unique_ptr<client::Client> client_;

  // Guards the members below.
  mutable std::mutex mutex_;
  std::map<std::string, client::BoundPlan> plans_by_circuit_;
  std::vector<std::shared_ptr<Job>> jobs_;
};

}  // namespace keylease::faults
