#include "tests/worker/fault_injection/defective_kernels.h"

#include <immintrin.h>

namespace keylease::test {

MultiplierDefect multiplier_defect;

namespace {

__m512i AddLowProductWithDefect(__m512i addend, __m512i left, __m512i right) {
  const MultiplierDefect& defect = multiplier_defect;
  const __m512i result = _mm512_madd52lo_epu64(addend, left, right);
  const __mmask8 lanes = _mm512_mask_cmpeq_epi64_mask(
      defect.lane_mask, (left ^ right) & _mm512_set1_epi64(defect.pattern_mask),
      _mm512_set1_epi64(defect.pattern));
  return _mm512_mask_or_epi64(result, lanes, result, _mm512_set1_epi64(defect.stuck_bit));
}

}  // namespace
}  // namespace keylease::test

// NOLINTBEGIN(bugprone-reserved-identifier,bugprone-suspicious-include,readability-identifier-naming)
#define _mm512_madd52lo_epu64 keylease::test::AddLowProductWithDefect
#include "ckks/kernels/avx512_kernels.cc"
// NOLINTEND(bugprone-reserved-identifier,bugprone-suspicious-include,readability-identifier-naming)
