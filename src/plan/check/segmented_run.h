// Protects the single run of a task whose operations recur, as those of bootstraps do. One check
// for all of it would take gigabytes, and would pay only in later tasks.
//
// Each value has an expected fingerprint, against which each group verifies what it has read. A
// group's protection gives the expected fingerprints of its results:
//
//   - A sum derives them from those of its operands.
//   - A segment reads them, and must satisfy the identity of linear_check.h between its inputs and
//     outputs. The first of equal segments is recorded, and verified once its check is built. An
//     error in the recording shows in the later ones.
//   - Any other group runs twice, and the results of the first run give them.
//
// See journal/decisions/segment-checks.md.
#pragma once

#include <map>
#include <memory>
#include <random>
#include <string_view>

#include "plan/check/fingerprint.h"
#include "plan/check/recorder.h"
#include "plan/check/segment_schedule.h"

namespace keylease::plan {

// It covers every residue from the parsed inputs to the serialized outputs, if the keys, constants,
// tables and plan are intact: the caller verifies those afterwards. It also adds the inputs from
// another copy than the run reads, and serializes each output twice. The chunks run one after the
// other. Not thread-safe.
class SegmentedRun final : public GroupMonitor {
 public:
  // The references, and the keys that the run reads, must outlive it.
  SegmentedRun(const ckks::Context& context, ckks::ParallelFor parallel_for, const v1::Plan& plan,
               const SegmentSchedule& schedule, uint64_t seed);
  ~SegmentedRun() override;

  // Before the first call. Fails as ParseCiphertext does.
  absl::Status AddInput(size_t chunk_index, uint32_t value_index, std::string_view bytes);
  // Before each executor call, with its inputs, which must outlive it.
  void BeginCall(size_t chunk_index, ValueMap& inputs);
  // After the values that a call has yielded are serialized.
  void VerifyExports(const ValueMap& values);

  // For a constant that is not cached. Each is encoded on both paths in the course of the run.
  ckks::EncodingPath GetEncodingPath() const;
  // Declares `plaintext` a constant of the plan, before its use.
  void AddConstant(std::shared_ptr<const ckks::Plaintext> plaintext);

  bool BeginGroup(const v1::Instruction& first, ValueMap& values) override;
  void BeginRepetition(ValueMap& values) override;
  void EndGroup(ValueMap& values) override;

  // Whether whole chunks have run, without any violation.
  bool HasPassed() const { return !has_violation_ && group_index_ == 0; }

 private:
  class SegmentRun;

  struct Input {
    Fingerprint fingerprint;
    // Less the value's offset.
    ckks::Tag tag;
  };

  // Null once it is consumed.
  ckks::Ciphertext* FindValue(uint32_t value_index, ValueMap& values) const;
  Fingerprint ReadValue(const ckks::Ciphertext* value, bool checks_range = false) const;
  void VerifyValue(uint32_t value_index, const ckks::Ciphertext* value);
  void BeginSegmentGroup(const ScheduledGroup& group, ValueMap& values);
  void EndSegmentGroup(const ScheduledGroup& group, ValueMap& values);

  const ckks::Context& context_;
  const ckks::ParallelFor parallel_for_;
  const v1::Plan& plan_;
  const SegmentSchedule& schedule_;
  std::mt19937_64 random_;
  const ckks::Block table_;
  FingerprintDeriver deriver_;
  // By chunk, then by value index, until the chunk begins.
  std::map<size_t, std::map<uint32_t, Input>> chunk_inputs_;
  // By check. Each exists from its first segment to its last, and has no table.
  std::vector<std::unique_ptr<LinearCheck>> checks_;
  std::vector<size_t> remaining_use_counts_;

  // Of the current chunk, by value index. An empty one matches no value.
  std::vector<Fingerprint> fingerprints_;
  ckks::Tag chunk_tag_;
  ValueMap* call_inputs_ = nullptr;
  size_t group_index_ = 0;
  bool is_repeating_ = false;
  std::unique_ptr<SegmentRun> segment_;
  bool has_violation_ = false;
};

}  // namespace keylease::plan
