// A model of a defective core, which replaces the library's AVX-512 kernels.
#pragma once

#include <cstdint>

namespace keylease::test {

// One output bit of one lane of the low 52-bit multiplier is stuck at 1 whenever the operands match
// a pattern. So the fault repeats in every run, and also affects a check's own arithmetic.
struct MultiplierDefect {
  uint64_t pattern_mask = 0;
  uint64_t pattern = 0;
  uint64_t stuck_bit = 0;
  // Zero for a healthy core.
  uint8_t lane_mask = 0;
};

extern MultiplierDefect multiplier_defect;

}  // namespace keylease::test
