// Steps that several evaluator operations share. They do not validate their arguments.
#pragma once

#include <span>
#include <vector>

#include "ckks/evaluator/evaluator.h"
#include "ckks/kernels/limb_kernels.h"

namespace keylease::ckks {

// Runs body(index) for each index below `count`, on this thread if `parallel_for` is empty.
template <typename Body>
void RunLoop(const ParallelFor& parallel_for, size_t count, const Body& body) {
  if (parallel_for && count > 1) return parallel_for(count, std::cref(body));
  for (size_t index = 0; index < count; ++index) body(index);
}

// Collects the ranges of a PrefetchQueue.
class PrefetchList {
 public:
  // Ignores a null `array`.
  template <typename Element>
  void Add(const Element* array, size_t element_count) {
    if (array == nullptr) return;
    ranges_.push_back({reinterpret_cast<const uint8_t*>(array),
                       reinterpret_cast<const uint8_t*>(array + element_count)});
  }

  // Calls run_kernels(queue) with a queue of the ranges, and empties the list. The kernels make
  // passes over `residue_count` residues in total.
  template <typename RunKernels>
  void LoadDuring(size_t residue_count, const RunKernels& run_kernels) {
    PrefetchQueue queue(ranges_.data(), ranges_.size(), residue_count);
    run_kernels(queue);
    ranges_.clear();
  }

 private:
  std::vector<ByteRange> ranges_;
};

// A ciphertext with uninitialized residues.
Ciphertext AllocateCiphertext(const Context& context, const CiphertextShape& shape, double scale);

// The factor by which a value over Q enters a limb of `basis`: P for QP, which is zero in the
// special limb, and 1 for Q.
uint64_t GetLiftFactor(const Context& context, const LimbKernels& kernels, Basis basis);

// The product of a plaintext's limb with up to two other limbs.
ProductTerm MakeProductTerm(const Context& context, const Plaintext& plaintext, size_t limb_index,
                            size_t limb_count, const uint64_t* first, const uint64_t* second);

// LimbKernels::SumProducts for any number of terms, with no addend.
void SumManyProducts(const LimbKernels& kernels, std::span<const ProductTerm> terms,
                     std::span<uint64_t* const> outputs, size_t begin, size_t end);

// Divides each of `inputs`, which have one shape, by the primes that it has beyond the first
// `limb_count` data primes, rounding to nearest after each: P, one data prime, or both. Writes the
// first `limb_count` limbs of `outputs`, which may be `inputs`.
void DivideAndRound(const Context& context, const ParallelFor& parallel_for,
                    std::span<const Polynomial> inputs, size_t limb_count,
                    std::span<Polynomial> outputs);

}  // namespace keylease::ckks
