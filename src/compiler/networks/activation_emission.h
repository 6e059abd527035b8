// Writes an activation's gates as instructions.
#pragma once

#include "compiler/bootstrap/instruction_writer.h"
#include "compiler/networks/gate.h"

namespace keylease::compiler {

// Rotates the positions of each record of one layer's values.
class PositionRotator {
 public:
  // For values on `level`, also over the special primes of an earlier rotation. So are the results.
  PositionRotator(const NetworkKeyShapes& keys, size_t period, size_t level,
                  InstructionWriter& writer)
      : parameters_(keys.GetParameters()),
        period_(period),
        method_(keys.GetRotationMethod(level)),
        writer_(writer) {}

  // `step` is positive, and takes a rotation per set bit.
  uint32_t EmitRotation(uint32_t value, size_t step, std::optional<uint32_t> addend = std::nullopt);
  // The sum of the rotations by the multiples of `step`, plus its conjugate, at `scale`.
  uint32_t EmitRealSum(uint32_t value, size_t step, double scale);

 private:
  uint32_t GetElement(size_t step) const {
    return parameters_.GetGaloisElement(step * (parameters_.GetSlotCount() / period_));
  }

  const ckks::Parameters& parameters_;
  const size_t period_;
  const SwitchMethod method_;
  InstructionWriter& writer_;
};

// Replaces one or two arguments by their results.
void EmitActivation(const CertifiedActivation& activation, const NetworkKeyShapes& keys,
                    size_t period, NodeId node, std::span<uint32_t> arguments, Program& program);

}  // namespace keylease::compiler
