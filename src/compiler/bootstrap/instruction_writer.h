// Appends instructions whose primes, scales and key shapes the caller has already selected, with
// the keys, constants, time and memory of each.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "ckks/bootstrap/polynomial_program.h"
#include "compiler/passes/switch_method.h"
#include "compiler/program.h"

namespace keylease::compiler {

// multiplier * left, or multiplier * left * right. The operands are values of the program.
struct SumTerm {
  uint32_t left = 0;
  double multiplier = 1;
  std::optional<uint32_t> right;
};

struct HoistedTerm {
  // Zero for no rotation.
  uint32_t galois_element = 0;
  size_t sum_index = 0;
  // Every term of an operation has one, or none does.
  std::optional<uint32_t> constant;
};

// One decomposition of `input`, and sums of its rotations.
struct HoistedOperation {
  uint32_t input = 0;
  // By sum index, the values that the first sums start from.
  std::vector<uint32_t> addends;
  // Each sum without an addend has a term before those of later sums.
  std::vector<HoistedTerm> terms;
  // By sum index.
  std::vector<double> scales;
  bool is_from_sparse_secret = false;
};

// The shape of the key that relinearizes a product on the given primes.
using ShapeSelector = std::function<const ckks::KeySwitchShape&(ckks::PrimeSet)>;

// The instructions are per chunk. Each method raises the program's `max_key_bytes` to its keys, and
// returns the indices of its results.
class InstructionWriter {
 public:
  // The instructions help to compute `node`.
  InstructionWriter(const ckks::Parameters& parameters, NodeId node, Program& program)
      : parameters_(parameters), node_(node), program_(program) {}

  ckks::Basis GetBasis(uint32_t value) const;
  double GetScale(uint32_t value) const { return program_.values[value].scale(); }

  // Returns the index of the constant X^(exponent N / 2).
  uint32_t AddImaginaryUnitPower(uint32_t exponent, const ckks::Basis& basis);

  // Products come first, and are not relinearized.
  uint32_t EmitSum(const std::vector<SumTerm>& terms, const ckks::Basis& basis, double scale,
                   double scalar = 0, std::optional<uint32_t> constant = std::nullopt);
  uint32_t EmitDivision(uint32_t operand, ckks::PrimeSet kept, double scale);
  uint32_t EmitKeySwitch(uint32_t operand, v1::KeyRole role, const ckks::KeySwitchShape& shape);
  // One instruction per key, so that any of them can start a stage.
  std::vector<uint32_t> EmitHoisted(const SwitchMethod& method, const HoistedOperation& operation);
  // For terms with constants and without rotations. It reads no key.
  std::vector<uint32_t> EmitPlaintextProducts(ckks::PrimeSet primes,
                                              const HoistedOperation& operation);
  uint32_t EmitRaise(uint32_t operand, ckks::PrimeSet primes, double scale);
  uint32_t EmitPolynomial(const ckks::PolynomialProgram& polynomial, uint32_t argument,
                          const ShapeSelector& select_shape);

 private:
  double GetPassCost(const ckks::Basis& basis) const;
  ProgramInstruction& AddInstruction(const std::vector<uint32_t>& operands, double cost_us,
                                     uint64_t scratch_bytes);
  uint32_t AddResult(const ckks::CiphertextShape& shape, double scale);
  void AddKey(const v1::KeySlice& key, ProgramInstruction& emitted);
  // Completes the last instruction, whose operands end with `sums`, and replaces those.
  void AddTerms(std::span<const HoistedTerm> terms, const ckks::Basis& basis,
                std::span<const double> scales, std::vector<uint32_t>& sums);

  const ckks::Parameters& parameters_;
  const NodeId node_;
  Program& program_;
};

}  // namespace keylease::compiler
