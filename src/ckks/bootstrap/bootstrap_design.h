// A bootstrap as data: its primes, scales, diagonals and key shapes. The compiler turns it into
// plan instructions. See docs/compiler.md.
//
// For a slot whose real part is z, the result is a multiple of sin(2 pi r z), with r the message
// ratio, and the function that follows absorbs the arcsine. With `arcsine_degree` it is z.
#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "ckks/bootstrap/bootstrap_settings.h"
#include "ckks/bootstrap/polynomial_program.h"
#include "ckks/bootstrap/transform_factor.h"
#include "ckks/keys/sparse_secret.h"

namespace keylease::ckks {

// The error bound holds for operands whose real and imaginary parts, errors included, are at most
// this. The excess over 1 leaves room for those errors.
inline constexpr double kMaxBootstrapOperand = 1.125;
// Above this ratio there is no arcsine, and the inverse factors have other constants.
inline constexpr double kDefaultMessageRatio = 0.125;
// The sine then returns to zero at an operand of 1. It still has the operand's sign.
inline constexpr double kMaxMessageRatio = 0.5;

// Sum `giant_index` has the product of a diagonal and a rotation of the link's input.
struct DiagonalTerm {
  // Zero for no rotation.
  uint32_t galois_element = 0;
  size_t giant_index = 0;
  // The arguments of EncodeDiagonal.
  int64_t offset = 0;
  int64_t rotation = 0;
};

// One factor, double-hoisted. Its sums are added by Horner's rule with one giant step. That rotates
// the result, and the keys of the raised factor cancel the rotations of all others.
struct LinearStage {
  size_t GetDiagonalCount() const;

  TransformFactor factor;
  // The operand comes from RaiseModulus, so its keys switch from the sparse secret. Its second
  // polynomial is below one prime, so they have one digit and one special prime.
  bool is_raised = false;
  // Of the operand and the result.
  PrimeSet data;
  PrimeSet kept;
  double input_scale = 0;
  double plaintext_scale = 0;
  double output_scale = 0;
  // Both have the same special primes, and may have more data primes than the operand.
  KeySwitchShape baby_shape;
  KeySwitchShape giant_shape;
  // The input of the first link is the operand. That of each other is the previous link's, rotated
  // by `link_element`.
  std::vector<std::vector<DiagonalTerm>> links;
  uint32_t link_element = 0;
  size_t giant_count = 1;
  uint32_t giant_element = 0;
};

// All options have the same keys. Those with the same cosine have the same constants but for the
// first factor's.
struct BootstrapOptions {
  // With 2, two ciphertexts share the transforms as the parts of a complex one.
  size_t operand_count = 1;
  // The results are on this many primes from the start of the pool, or else on the most. Fewer take
  // less time.
  std::optional<size_t> output_prime_count;
  // Zero, or the odd degree of a polynomial that undoes the sine. It takes bit_width(degree)
  // primes.
  size_t arcsine_degree = 0;
  // The message for a slot of 1, over the first prime. Halving it doubles the noise, and divides
  // the arcsine's error by about 2^(degree + 1).
  double message_ratio = kDefaultMessageRatio;
  // The error bound rises if these are far from their defaults.
  double input_scale = 0x1p50;
  double output_scale = 0x1p50;
  // Without an arcsine, the largest result for an operand in [-1, 1].
  double amplitude = 1;
};

struct BootstrapDesign {
  PrimeSet GetInputPrimes() const { return forward_stages.front().data; }
  PrimeSet GetOutputPrimes() const { return (arcsine ? *arcsine : cosine).levels.back(); }
  double GetInputScale() const { return options.input_scale; }
  double GetOutputScale() const { return (arcsine ? *arcsine : cosine).nodes.back().scale; }
  // Bounds the sum of the integer part, the message, and the shift from sine to cosine.
  double GetCosineFrequency() const;
  // The scale of the last stage's sum, read as the cosine's argument.
  double GetArgumentSumScale() const;
  // What that sum needs added, so that the cosine gives a sine.
  double GetArgumentOffset() const { return -0.25 / GetCosineFrequency(); }
  // The smallest for a product on the primes `data`.
  const KeySwitchShape& GetRelinearizationShape(PrimeSet data) const;

  // The exact function of a real operand, and the largest magnitude of its derivative.
  double ComputeResult(double operand) const;
  double GetMaxSlope() const;

  BootstrapOptions options;
  // Two operands a and b are packed as (a + i b) + conj(a - i b), with the first stage's baby
  // shape.
  std::vector<LinearStage> forward_stages;
  // A switch to the sparse secret and RaiseModulus precede these. The sum of the last is added to
  // its conjugate, with its giant shape, before its division.
  std::vector<LinearStage> inverse_stages;
  // cos(2 pi GetCosineFrequency() u) / max_sine.
  PolynomialProgram cosine;
  double max_sine = 1;
  // asin(max_sine * u) / (2 pi message_ratio).
  std::optional<PolynomialProgram> arcsine;
  // By descending primes.
  std::vector<KeySwitchShape> relinearization_shapes;
};

// Returns INVALID_ARGUMENT if the ring may have no sparse secret, the pool lacks the primes of
// `settings`, or an option is out of range.
absl::StatusOr<BootstrapDesign> DesignBootstrap(const Parameters& parameters,
                                                const BootstrapSettings& settings,
                                                const BootstrapOptions& options = {});

}  // namespace keylease::ckks
