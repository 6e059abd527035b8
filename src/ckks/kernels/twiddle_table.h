// The precomputed factors of one prime's NTT, in one direction.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "ckks/ring/memory_pool.h"
#include "ckks/ring/modulus.h"
#include "ckks/ring/ring_type.h"

namespace keylease::ckks {

// A factor and its quotient by the prime, in an instruction set's representation.
struct EncodedFactor {
  uint64_t value;
  uint64_t quotient;
};

struct TwiddleFormat {
  EncodedFactor (*encode_factor)(uint64_t factor, uint64_t prime);
  // See LeafTwist.
  bool twists_leaves;
};

// A twisted leaf of the NTT multiplies lane l of its 16 vectors by r^l, where r is the first factor
// of its last stage. The stages within a vector then have the same factors in every leaf, and a
// transform reads a quarter of the twiddle bytes. These are the factors of a leaf's first stage.
struct LeafTwist {
  static constexpr size_t kLaneCount = 8;
  static constexpr size_t kLeafSize = 16 * kLaneCount;

  // r^l for the lower half of the vectors, and r^l times the leaf's own factor for the upper half.
  uint64_t values[2][kLaneCount];
  uint64_t quotients[2][kLaneCount];
};

// Node m of the NTT's binary tree, whose root is node 1, has the factor values[m]. In the inverse
// table, values[0] is 1 / N, or 1 / 2N in the real ring, and values[1] includes it.
struct Twiddles {
  const uint64_t* values = nullptr;
  const uint64_t* quotients = nullptr;
  // With twisted leaves, the arrays above omit the stages within a vector. These use the factors of
  // the first kLeafSize / 2 nodes, without 1 / N.
  const uint64_t* lane_values = nullptr;
  const uint64_t* lane_quotients = nullptr;
  // By the node of the leaf.
  const LeafTwist* leaf_twists = nullptr;
  // Only in the real ring: the value and the quotient of the mirrored pass's factor. That is -I in
  // the forward table and I in the inverse one, for I = root^N.
  const uint64_t* mirror_factor = nullptr;
};

enum class Direction { kForward, kInverse };

class TwiddleTable {
 public:
  // `root` is a primitive root of unity of the ring's root order.
  TwiddleTable(const Modulus& modulus, size_t ring_degree, RingType ring_type, uint64_t root,
               Direction direction, const TwiddleFormat& format);

  const Twiddles& GetTwiddles() const { return twiddles_; }
  // All of the table's memory. Some blocks may be empty.
  std::vector<const Block*> ListBlocks() const;

 private:
  Block values_;
  Block quotients_;
  Block lane_factors_;
  Block leaf_twists_;
  Block mirror_factor_;
  Twiddles twiddles_;
};

// Bounds the memory of both tables of one prime.
constexpr size_t GetTwiddleBytes(size_t ring_degree) { return 4 * ring_degree * sizeof(uint64_t); }

}  // namespace keylease::ckks
