// Collects the ranges of a PrefetchQueue. The files with vector instructions must not include this,
// because it instantiates library templates.
#pragma once

#include "absl/container/inlined_vector.h"
#include "ckks/kernels/prefetch.h"

namespace keylease::ckks {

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
    ranges_.resize(0);
  }

 private:
  absl::InlinedVector<ByteRange, 32> ranges_;
};

}  // namespace keylease::ckks
