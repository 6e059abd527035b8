// Evaluates a linear check during one run of a task.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "ckks/ring/observer.h"
#include "keylease/v1/plan.pb.h"
#include "plan/check/linear_check.h"

namespace keylease::plan {

// The largest distance of the identity from an integer that rounding errors may explain. They reach
// about 2^-42 in one chunk, and grow with the square root of the count of remainders.
inline constexpr double kCheckTolerance = 0x1p-31;

// The identity covers every residue from the inputs' bytes to the outputs' limbs. The caller covers
// the rest: it adds the inputs from another copy than the run reads, gives the executor
// `second_counts`, serializes each output twice, and afterwards verifies the plan, and the tables
// if there is a mask. Not thread-safe.
class CheckedRun final : public RunTracer {
 public:
  // The references must outlive it.
  CheckedRun(const ckks::Context& context, const v1::Plan& plan, const LinearCheck& check,
             size_t chunk_count);
  ~CheckedRun() override;

  // Each input that the check lists is added once for each run of its section, before the run reads
  // it. Fails as ParseCiphertext does.
  absl::Status AddChunkInput(size_t chunk_index, uint32_t value_index, std::string_view bytes);
  // For a value that has not been parsed. `chunk_index` may be kBatchIndex.
  void AddValueInput(size_t chunk_index, uint32_t value_index, ckks::Ciphertext value);

  size_t BeginSection(SectionIndex section) override;
  void TraceInput(size_t chunk_index, uint32_t value_index, const ckks::CiphertextShape& wire_shape,
                  ckks::Ciphertext& value) override;
  void TraceTransfer(size_t chunk_index, ckks::Ciphertext& value) override;
  // While it is false, serializations are not part of the identity.
  void SetObservesOutputs(bool observes_outputs) { observes_outputs_ = observes_outputs; }
  // Checks the scale and tag of a value that has been serialized.
  void CheckHeader(size_t chunk_index, uint32_t value_index, const ckks::Ciphertext& value);

  // The largest distance of an identity from an integer, or 1 after any other violation.
  double GetResidual() const;
  bool HasPassed() const { return GetResidual() <= kCheckTolerance; }

 private:
  class SectionRun;

  SectionRun& GetRun(size_t chunk_index);
  // Null, which fails the check, unless the section has an input of this shape.
  const InputCheck* FindInput(size_t chunk_index, uint32_t value_index, const ckks::Basis& basis,
                              size_t polynomial_count);

  const ckks::Context& context_;
  const v1::Plan& plan_;
  const LinearCheck& check_;
  std::unique_ptr<SectionRun> batch_run_;
  // By chunk index.
  std::vector<std::unique_ptr<SectionRun>> runs_;
  // Less their values' offsets: the tag of each chunk, and those of the batch's inputs.
  std::vector<ckks::Tag> chunk_tags_;
  std::vector<ckks::Tag> batch_tags_;
  bool has_violation_ = false;
  bool observes_outputs_ = true;
};

}  // namespace keylease::plan
