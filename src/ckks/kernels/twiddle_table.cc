#include "ckks/kernels/twiddle_table.h"

#include <bit>
#include <vector>

namespace keylease::ckks {
namespace {

// The nodes of the last stage of one twisted leaf.
constexpr size_t kLaneNodeCount = LeafTwist::kLeafSize / 2;

// By node: the powers of `root` in bit-reversed order.
std::vector<uint64_t> ComputeFactors(const Modulus& modulus, size_t ring_degree, uint64_t root) {
  std::vector<uint64_t> factors(ring_degree);
  uint64_t power = 1;
  for (size_t exponent = 0; exponent < ring_degree; ++exponent) {
    factors[ReverseBits(exponent, std::countr_zero(ring_degree))] = power;
    power = modulus.Multiply(power, root);
  }
  return factors;
}

}  // namespace

TwiddleTable::TwiddleTable(const Modulus& modulus, size_t ring_degree, RingType ring_type,
                           uint64_t root, Direction direction, const TwiddleFormat& format) {
  const bool is_forward = direction == Direction::kForward;
  const size_t tree_size = GetRootOrder(ring_degree, ring_type) / 2;
  const std::vector<uint64_t> tree_factors =
      ComputeFactors(modulus, tree_size, is_forward ? root : modulus.Invert(root));
  // The real ring takes the subtree of X^N - I from the tree of X^2N + 1.
  std::vector<uint64_t> factors(ring_degree);
  for (size_t node = 0; node < ring_degree; ++node) {
    factors[node] = tree_factors[node + (ring_type == RingType::kReal ? std::bit_floor(node) : 0)];
  }
  const auto store_factor = [&](uint64_t factor, size_t index, uint64_t* values,
                                uint64_t* quotients) {
    const EncodedFactor encoded = format.encode_factor(factor, modulus.GetValue());
    values[index] = encoded.value;
    quotients[index] = encoded.quotient;
  };

  const size_t node_count =
      format.twists_leaves ? ring_degree / LeafTwist::kLaneCount : ring_degree;
  values_ = Block(node_count * sizeof(uint64_t));
  quotients_ = Block(node_count * sizeof(uint64_t));
  twiddles_ = {values_.GetData(), quotients_.GetData()};
  const uint64_t normalization = is_forward ? 1 : modulus.Invert(tree_size);
  for (size_t node = 0; node < node_count; ++node) {
    store_factor(node < 2 ? modulus.Multiply(factors[node], normalization) : factors[node], node,
                 values_.GetData(), quotients_.GetData());
  }
  if (ring_type == RingType::kReal) {
    mirror_factor_ = Block(sizeof(EncodedFactor));
    store_factor(modulus.Negate(tree_factors[1]), 0, mirror_factor_.GetData(),
                 mirror_factor_.GetData() + 1);
    twiddles_.mirror_factor = mirror_factor_.GetData();
  }
  if (!format.twists_leaves) return;

  lane_factors_ = Block(2 * kLaneNodeCount * sizeof(uint64_t));
  uint64_t* const lane_quotients = lane_factors_.GetData() + kLaneNodeCount;
  for (size_t node = 0; node < kLaneNodeCount; ++node) {
    store_factor(tree_factors[node], node, lane_factors_.GetData(), lane_quotients);
  }
  leaf_twists_ = Block(ring_degree / kLaneNodeCount * sizeof(LeafTwist));
  for (size_t node = 0; node < ring_degree / kLaneNodeCount; ++node) {
    LeafTwist& leaf = leaf_twists_.GetData<LeafTwist>()[node];
    uint64_t twist = 1;
    for (size_t lane = 0; lane < LeafTwist::kLaneCount; ++lane) {
      store_factor(twist, lane, leaf.values[0], leaf.quotients[0]);
      store_factor(modulus.Multiply(twist, factors[node]), lane, leaf.values[1], leaf.quotients[1]);
      twist = modulus.Multiply(twist, factors[node * kLaneNodeCount]);
    }
  }
  twiddles_.lane_values = lane_factors_.GetData();
  twiddles_.lane_quotients = lane_quotients;
  twiddles_.leaf_twists = leaf_twists_.GetData<LeafTwist>();
}

std::vector<const Block*> TwiddleTable::ListBlocks() const {
  return {&values_, &quotients_, &lane_factors_, &leaf_twists_, &mirror_factor_};
}

}  // namespace keylease::ckks
