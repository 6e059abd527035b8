// Encrypts, evaluates and decrypts a plan in one process, and compares with the reference.
#pragma once

#include <map>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "client/keys/secret_key.h"
#include "client/records/chunk_encryption.h"
#include "compiler/frontend/reference.h"
#include "plan/executor.h"
#include "plan/merge/merged_run.h"

namespace keylease::compiler::test {

struct RunOptions {
  // The chance of a cut after each stage. At a cut, values are serialized and parsed.
  double cut_probability = 0;
  // A required key that has one limb less than the plan states.
  std::optional<v1::KeySlice> shortened_key;
  // Whether each group of stages runs a second time, for RunReport::memory_fraction.
  bool measures_memory = false;
};

struct RunReport {
  // The largest errors over all outputs and records.
  double error = 0;
  double unrounded_error = 0;
  // The largest ratio of an error or an imaginary part to its bound. Infinite if an exact result is
  // outside the output's interval.
  double bound_fraction = 0;
  // The root mean square of the unrounded error, per record index of a chunk.
  std::vector<double> rms_errors;
  // The decrypted minus the exact value of the first output, by record and column.
  std::vector<double> signed_errors;
  // Processor time, without key generation, encoding of constants, encryption and decryption.
  double execution_s = 0;
  // Of the serialized ciphertexts.
  uint64_t input_bytes = 0;
  uint64_t result_bytes = 0;
  size_t job_count = 1;
  // The largest ratio of an executor call's peak memory to the bound of plan::StepMemory.
  double memory_fraction = 0;
};

// Holds a secret key, and caches the keys and constants that it has made.
class LocalRunner : private plan::ExecutionResources {
 public:
  explicit LocalRunner(const ckks::Parameters& parameters);

  // Also fails if the execution requests a key or constant that the running stages do not list.
  absl::StatusOr<RunReport> Run(const Circuit& circuit, const v1::Plan& plan,
                                const std::vector<Records>& inputs, const RunOptions& options = {});
  // Runs `jobs`, which each have the inputs of one chunk, in one task of a merged plan. It takes
  // the first of them that fit, at consecutive ranges.
  absl::StatusOr<RunReport> RunMerged(const Circuit& circuit, const v1::Plan& plan,
                                      std::span<const std::vector<Records>> jobs,
                                      uint32_t merged_plan_index = 0);
  // Returns the serialized JobPart of a job of one chunk.
  absl::StatusOr<std::string> EncryptMember(const v1::Plan& plan, const v1::JobHeader& header,
                                            const std::vector<Records>& inputs);

 private:
  struct Chunk {
    plan::ValueMap values;
    uint32_t record_count = 1;
    size_t first_record = 0;
  };

  absl::StatusOr<ckks::BoundKey> GetKey(const v1::KeySlice& slice) override;
  absl::StatusOr<std::shared_ptr<const ckks::Plaintext>> GetConstant(
      const v1::PlanConstant& constant) override;
  absl::Status CheckCancellation() override { return absl::OkStatus(); }

  const client::SecretKey& GetSecret(const std::string& target);
  // Returns a serialized ciphertext per block. `plan` is the job's.
  absl::StatusOr<std::vector<std::string>> EncryptBlocks(
      const v1::Plan& plan, const std::vector<Records>& inputs, size_t first_record,
      size_t record_count, std::optional<plan::RecordRange> range = {});
  // Returns each member's result.
  absl::StatusOr<std::vector<v1::JobPart>> ExecuteMembers(const v1::Plan& plan,
                                                          const plan::MemberTable& table,
                                                          std::span<const std::string> inputs);
  absl::Status CompareMember(const v1::Plan& plan, const v1::JobHeader& header,
                             const v1::JobPart& result, const std::vector<Records>& expected);
  // `plan` is the job's, and `expected` points to the block's first column of the chunk.
  absl::Status CompareResult(const v1::Plan& plan, const v1::PlanOutput& block,
                             const client::ChunkRange& chunk, std::string_view bytes,
                             const double* expected, size_t column_count);
  absl::StatusOr<plan::ValueMap> EncryptChunk(const std::vector<Records>& inputs,
                                              size_t first_record, size_t record_count);
  absl::Status RunGroup(std::vector<Chunk>& chunks);
  absl::Status RunStages(bool is_per_batch, std::vector<Chunk>& chunks);
  // `expected` points to the block's first column in rows of `column_count`.
  absl::Status CompareBlock(const Chunk& chunk, const v1::PlanOutput& block, const double* expected,
                            size_t column_count);
  absl::Status CompareChunk(const Chunk& chunk, const std::vector<Records>& expected);
  void CompareRecord(const v1::PlanOutput& output, std::span<const std::complex<double>> elements,
                     size_t record_index, const double* expected);

  const std::shared_ptr<const ckks::Context> context_;
  const ckks::Evaluator evaluator_;
  // By switch target. The empty name is the generation's secret.
  std::map<std::string, client::SecretKey> secrets_;
  std::map<std::string, std::pair<std::string, std::shared_ptr<ckks::ResidentKey>>> keys_;
  std::map<std::string, std::shared_ptr<const ckks::Plaintext>> constants_;
  std::mt19937_64 random_;

  // The state of the current run. In a merged one, this is the merged plan.
  const v1::Plan* plan_ = nullptr;
  RunOptions options_;
  std::vector<uint32_t> group_;
  uint64_t record_count_ = 0;
  uint64_t chunk_count_ = 0;
  std::vector<size_t> sample_counts_;
  RunReport report_;
};

// Draws records within the circuit's ranges: all minima, all maxima, random corners, and interior
// points.
std::vector<Records> DrawInputs(const Circuit& circuit, size_t record_count,
                                std::mt19937_64& random);

}  // namespace keylease::compiler::test
