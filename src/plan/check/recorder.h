// Records what the evaluator computes during a real run of a task.
#pragma once

#include <memory>
#include <optional>

#include "ckks/ring/observer.h"
#include "keylease/v1/plan.pb.h"
#include "plan/check/tape.h"

namespace keylease::plan {

// Whether `instruction` changes residues only through ckks::Evaluator, with the keys and constants
// of ExecutionResources, and in steps that depend only on the plan.
bool HasTranspose(const v1::Instruction& instruction);

// Follows the first run of each section. Every other run takes the same steps. Not thread-safe.
class Recorder final : public RunTracer {
 public:
  // It stops recording once the tape could exceed `max_tape_bytes`. With `keeps_fractions`, it also
  // keeps what the check needs to verify this run afterwards, outside that limit.
  explicit Recorder(uint64_t max_tape_bytes, bool keeps_fractions = false);
  ~Recorder() override;

  size_t BeginSection(SectionIndex section) override;
  void TraceInput(size_t chunk_index, uint32_t value_index, const ckks::CiphertextShape& wire_shape,
                  ckks::Ciphertext& value) override;
  void TraceTransfer(size_t chunk_index, ckks::Ciphertext& value) override;
  // Declares `plaintext` a constant of the plan, before its use.
  void AddConstant(std::shared_ptr<const ckks::Plaintext> plaintext);

  // Returns nothing if the tape is too large, or a step has read a polynomial without a
  // trace or a plaintext that is no constant.
  std::optional<Tape> TakeTape();
  // The N values r / D of each remainder, in order of execution.
  std::vector<ckks::Block> TakeFractions();

 private:
  class SectionObserver;

  // Null for a run that it does not follow.
  SectionObserver* FindObserver(size_t chunk_index) const;
  Tape::Node GetNode(const ckks::Trace& trace);
  const ckks::Plaintext* GetConstant(const ckks::Plaintext* plaintext);
  const ckks::BoundKey* CopyKey(const ckks::BoundKey* key);
  // Returns its first result. `detail_bytes` bounds what its details have on the heap.
  Tape::Node AddOperation(Tape::Operation operation, ckks::PrimeSet result_primes,
                          size_t detail_bytes);

  const uint64_t max_tape_bytes_;
  // Set with `keeps_fractions`.
  std::optional<std::map<Tape::Node, ckks::Block>> fractions_;
  size_t ring_degree_ = 0;
  std::unique_ptr<SectionObserver> batch_observer_;
  // By chunk index, for the first runs only.
  std::vector<std::unique_ptr<SectionObserver>> observers_;
  Tape tape_;
  uint64_t tape_bytes_ = 0;
  bool has_failed_ = false;
};

}  // namespace keylease::plan
