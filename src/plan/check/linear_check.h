// A random linear identity that every correct run of a task satisfies.
//
// A task is linear except at its remainders, tensor products and masks. Give each limb x of a
// polynomial a vector of weights w, and let F be the sum over the primes q of <w, x> / q modulo 1.
// Pulling random weights of the outputs back through the transposed linear steps gives
//
//   F(outputs) = F(inputs) + offset + the sum over remainders r modulo D of <f, r / D>
//                + the sum over products of F(results) - F(operands),
//
// with real weights f. An error in any value shifts one side by F(error), which is a uniform
// multiple of 1 / q. Each product also satisfies a relation of its own, and each r / D has a
// magnitude of at most about 1/2. See journal/decisions/linear-check.md.
//
// A Recorder follows one real run, a CheckBuilder transposes what it has recorded, and a
// CheckedRun evaluates the identity during a later run.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include "ckks/evaluator/ciphertext.h"
#include "ckks/kernels/limb_kernels.h"

namespace keylease::plan {

// A real number modulo 1, in units of 2^-64.
using Phase = uint64_t;

// The bound of ConvertBasis on r / D, with twice its margin. Any other integer with the remainder's
// residues exceeds it, except near a tie, where either is a correct rounding.
inline constexpr double kMaxFraction = 0.5 + 0x1p-18;

Phase GetPhase(uint64_t residue, uint64_t prime);
// Of `scalar` times `dot_product`, over the prime of `kernels`.
Phase GetProductPhase(const ckks::LimbKernels& kernels, uint64_t dot_product, uint64_t scalar);
// Of a weighted sum of `fraction_count` fractions. Returns nothing if no such sum has that value.
std::optional<Phase> ConvertToPhase(double sum, size_t fraction_count);

// `scalar` times the bit-packed `weights`, or times LinearCheck::table if there are none.
struct LimbWeights {
  ckks::Block weights;
  uint64_t scalar = 0;
};

// The limbs of weights that one thread of a checked run holds unpacked.
inline constexpr size_t kMaxUnpackedLimbCount = 4;

struct ProductCheck {
  struct Limb {
    // Of LinearCheck::table, as in ckks::ProductSums.
    std::array<uint64_t, 5> operand_scalars{};
    std::array<LimbWeights, kMaxUnpackedLimbCount> results;
  };

  ckks::PrimeSet primes;
  // As in ckks::ProductReading.
  size_t left_count = 0;
  size_t right_count = 0;
  bool is_square = false;
  std::vector<Limb> limbs;
  // By prime, and empty unless the product is a cubic, whose `right_count` is zero.
  std::vector<ckks::CubicCoefficients> cubic_coefficients;
};

struct InputCheck {
  uint32_t value_index = 0;
  ckks::Basis basis;
  // By polynomial, the form to which the weights apply.
  std::vector<ckks::LimbForm> forms;
  // By polynomial, then by prime.
  std::vector<LimbWeights> limbs;
};

// The terms of a sequence of steps that may run several times. The lists are in order of execution.
struct CheckSection {
  std::vector<InputCheck> inputs;
  // N doubles each, or none for a remainder without effect.
  std::vector<ckks::Block> remainder_weights;
  std::vector<ProductCheck> products;
  // Of LinearCheck::table, for each serialized limb.
  std::vector<uint64_t> output_scalars;
  // The contribution of added scalars and plaintexts.
  Phase offset = 0;
};

// The chunk section runs once for each chunk. The batch section runs once, and also takes the sums
// of the chunks' values.
//
// A merged task has no chunk section. Each member takes that of its position instead, which is
// kFirstPositionSection plus the position's index. The split section then runs once for each
// member, on the same values of the batch section, so each of its runs closes an identity by
// itself.
using SectionIndex = size_t;
inline constexpr SectionIndex kChunkSection = 0;
inline constexpr SectionIndex kBatchSection = 1;
inline constexpr SectionIndex kSplitSection = 2;
inline constexpr SectionIndex kFirstPositionSection = 3;

// Stands for the batch section where a chunk's index is expected.
inline constexpr size_t kBatchIndex = std::numeric_limits<size_t>::max();

// Depends on the plan, the keys and the task's steps, but on no input, record count or secret.
struct LinearCheck {
  // Of the weights. The rest is below 1% of that on a secure ring.
  uint64_t GetByteCount() const;

  // N random integers of ckks::kMaxUnreducedWeightBits, which all primes share. The first is 1.
  ckks::Block table;
  std::vector<CheckSection> sections;
};

// Marks the values of one run of a task, so that the evaluator reports what it computes from them.
// It must outlive their last use.
class RunTracer {
 public:
  virtual ~RunTracer() = default;

  // Starts a run of a section of a merged task. Returns its `chunk_index`.
  virtual size_t BeginSection(SectionIndex section) = 0;
  // `value` has been parsed from bytes of `wire_shape`. `chunk_index` may be kBatchIndex.
  virtual void TraceInput(size_t chunk_index, uint32_t value_index,
                          const ckks::CiphertextShape& wire_shape, ckks::Ciphertext& value) = 0;
  // `value` leaves the run that has computed it: for a sum over the batch, or for a split.
  virtual void TraceTransfer(size_t chunk_index, ckks::Ciphertext& value) = 0;
};

}  // namespace keylease::plan
