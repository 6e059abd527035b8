// Runs the stages of a plan on ciphertexts.
#pragma once

#include <complex>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "ckks/evaluator/evaluator.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::plan {

// The ciphertexts of one chunk, by index into Plan.values.
using ValueMap = std::map<uint32_t, ckks::Ciphertext>;

// What the executor requests, once per operation and from the calling thread. It releases keys and
// constants when the operation ends. A method may block, and an error ends the execution.
class ExecutionResources {
 public:
  virtual ~ExecutionResources() = default;
  // `slice` is within the `keys` of a running stage, possibly on fewer limbs.
  virtual absl::StatusOr<ckks::BoundKey> GetKey(const v1::KeySlice& slice) = 0;
  // Returns EncodeConstant(constant), which may be cached under `constant.digest()`.
  virtual absl::StatusOr<std::shared_ptr<const ckks::Plaintext>> GetConstant(
      const v1::PlanConstant& constant) = 0;
  // GetConstant for each of one operation's, which may be encoded on several threads.
  virtual absl::StatusOr<std::vector<std::shared_ptr<const ckks::Plaintext>>> GetConstants(
      std::span<const v1::PlanConstant* const> constants);
  // Called before each operation.
  virtual absl::Status CheckCancellation() = 0;
};

// The first `slot_count` slots of a constant.
std::vector<std::complex<double>> ExpandConstant(const v1::PlanConstant& constant,
                                                 size_t slot_count);

// For a constant of `plan`. The result takes `constant.memory_bytes()`.
absl::StatusOr<ckks::Plaintext> EncodeConstant(
    const ckks::Context& context, const v1::Plan& plan, const v1::PlanConstant& constant,
    ckks::EncodingPath path = ckks::EncodingPath::kDirect);

// Runs `stages`, which are ascending and all per-chunk or all per-batch, on one chunk of
// `chunk_record_count` records (1 for per-batch stages). `inputs` must hold each input value of
// these stages that none of them yields; other entries are ignored. Returns the values that they
// yield for stages outside the call, and the plan's outputs if the last stage is among them.
//
// Stages of one call share hoisted operations (see Stage.split_cost_us), and then hold the keys and
// constants of the whole operation at once. The result's bound holds for any grouping into calls.
absl::StatusOr<ValueMap> ExecuteStages(const ckks::Evaluator& evaluator, const v1::Plan& plan,
                                       std::span<const uint32_t> stages, const ValueMap& inputs,
                                       uint32_t chunk_record_count, ExecutionResources& resources);

// Instructions that the executor runs as one operation: one, and its continuations or shifted
// products.
using InstructionGroup = std::vector<const v1::Instruction*>;

// Those of one call for `stages`, in order of execution.
std::vector<InstructionGroup> ListInstructionGroups(const v1::Plan& plan,
                                                    std::span<const uint32_t> stages);

// Is called around each InstructionGroup. `values` has those that the call has computed.
class GroupMonitor {
 public:
  virtual ~GroupMonitor() = default;
  // Returns whether the group runs twice. The first run then leaves its operands unchanged.
  virtual bool BeginGroup(const v1::Instruction& first, ValueMap& values) = 0;
  // Between those two runs.
  virtual void BeginRepetition(ValueMap& values) = 0;
  virtual void EndGroup(ValueMap& values) = 0;
};

// What a chunk's masks depend on.
struct RecordCounts {
  uint32_t chunk = 0;
  uint64_t job = 0;
};

struct ChunkInputs {
  const ValueMap* values = nullptr;
  uint32_t record_count = 0;
  // Of the whole job, by which a mean divides. Zero if the chunk is the whole job.
  uint64_t job_record_count = 0;
  ckks::EncodingPath mask_encoding_path = ckks::EncodingPath::kDirect;
  // For a chunk that runs only once: the two counts, from another copy. Each mask is then also
  // encoded from these, on the other path, and a difference is DATA_LOSS.
  std::optional<RecordCounts> second_counts;
  // Requires that this is the call's only chunk.
  GroupMonitor* monitor = nullptr;
};

// ExecuteStages for one or more chunks, with identical results. The chunks advance together, so
// that each rotation reads its keys and constants from memory once for all of them.
absl::StatusOr<std::vector<ValueMap>> ExecuteStagesOnChunks(const ckks::Evaluator& evaluator,
                                                            const v1::Plan& plan,
                                                            std::span<const uint32_t> stages,
                                                            std::span<const ChunkInputs> chunks,
                                                            ExecutionResources& resources);

// Moves each value with `is_summed_over_batch` out of `values` and adds it to `sums`. Serves for
// the chunks of a part, and again for the parts of a job.
absl::Status AccumulateBatchValues(const ckks::Evaluator& evaluator, const v1::Plan& plan,
                                   ValueMap& values, ValueMap& sums);

}  // namespace keylease::plan
