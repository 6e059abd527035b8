// Builds a linear check, by running the transposes of a tape's operations in reverse order.
#pragma once

#include <memory>
#include <random>

#include "plan/check/tape.h"
#include "plan/check/transposes.h"

namespace keylease::plan {

// What any transpose may allocate besides limbs in proportion to its primes or rotations.
inline constexpr size_t kBuildThreadLimbCount = 8;

// Upper bounds.
struct BuildMemory {
  uint64_t check_bytes = 0;
  // Of all that a CheckBuilder allocates, the check included.
  uint64_t peak_bytes = 0;
};

BuildMemory GetBuildMemory(const ckks::Context& context, const Tape& tape);

// A LinearCheck::table.
ckks::Block GenerateTable(size_t ring_degree, std::mt19937_64& random);

// A build takes about as long as two runs. The check is only as right as the keys, constants and
// tables that it has read, so verify those afterwards. Not thread-safe.
class CheckBuilder {
 public:
  // `context` must outlive it. The check gets a copy of `table`, or else a new one. BuildMemory
  // holds without `parallel_for`, with which each further thread takes kBuildThreadLimbCount limbs.
  CheckBuilder(const ckks::Context& context, Tape tape, uint64_t seed,
               const ckks::Block* table = nullptr, ckks::ParallelFor parallel_for = {});

  // Works for a few milliseconds. Returns the check once it is complete, and until then null.
  std::unique_ptr<LinearCheck> Advance();

 private:
  // The weights of an operation's results.
  using Results = std::vector<Weights>;

  void Transpose(const Tape::Operation& operation, const Tape::Input& input, Results& results);
  void Transpose(const Tape::Operation& operation, const Tape::Sum& sum, Results& results);
  void Transpose(const Tape::Operation& operation, const Tape::Remainder& remainder,
                 Results& results);
  void Transpose(const Tape::Operation& operation, const Tape::Switch& details, Results& results);
  void Transpose(const Tape::Operation& operation, const Tape::Product& product, Results& results);
  void Transpose(const Tape::Operation& operation, const Tape::OutputLimb& output,
                 Results& results);
  // One limb of one rotation of a switch. `indices` transpose its automorphism.
  void TransposeRotation(const Tape::Operation& operation, const Tape::Switch::Rotation& rotation,
                         const std::vector<uint16_t>& indices, size_t prime_index,
                         const Results& results);

  // Thread-safe for the operands of the current operation.
  Weights& GetWeights(Tape::Node node);
  // Adds a random multiple of the table to one limb of `node`, and returns the scalar.
  uint64_t AddRandomWeights(Tape::Node node, size_t prime_index, ckks::LimbForm form);
  const uint64_t* GetReducedTable(size_t prime_index);
  // Keeps only the scalar of a multiple of the table, and packs other weights.
  LimbWeights CompressWeights(const ckks::Block& limb, size_t prime_index);
  ckks::Block AllocateLimb() const { return ckks::Block(degree_ * sizeof(uint64_t)); }

  const ckks::Context& context_;
  const ckks::ParallelFor parallel_for_;
  const size_t degree_;
  Tape tape_;
  std::mt19937_64 random_;
  std::unique_ptr<LinearCheck> check_;
  std::map<Tape::Node, Weights> weights_by_node_;
  std::map<size_t, ckks::Block> reduced_tables_;
};

}  // namespace keylease::plan
