// The NTT's stages for an `Arithmetic` type with four lanes of signed residues and 16 registers.
//
// Each pass runs two stages, and the leaves run the last two or three. See pipeline.h and
// journal/decisions/pipelined-kernels.md. The bounds below are in units of 2^50 and hold for every
// prime. A product is within 1/2 plus 1/32 of its operand, which must be below 4. Within a vector,
// the fraction is 1/8.
#pragma once

#include "ckks/kernels/limb_kernels.h"
#include "ckks/kernels/pipeline.h"

namespace keylease::ckks {

template <typename Arithmetic>
class PipelinedNtt {
 public:
  PipelinedNtt(const Arithmetic& arithmetic, const Twiddles& twiddles)
      : arithmetic_(arithmetic), values_(twiddles.values), quotients_(twiddles.quotients) {}

  // The `size` residues at `node`, as blocks of `block_size` that the earlier stages have left.
  struct Blocks {
    size_t size;
    size_t node;
    size_t block_size;

    size_t GetFirstNode() const { return node * (size / block_size); }
  };

  // Runs the remaining stages, at most 11, on residues below 4. They stay so for six stages after
  // a reduction, or for five that end within a vector.
  void FinishForward(const uint64_t* input, Blocks blocks, Reduction reduction, uint64_t* output,
                     PrefetchQueue& prefetch) const {
    for (bool is_first = true; blocks.block_size > kPairSize; is_first = false) {
      is_first || blocks.block_size <= 4 * kPairSize
          ? RunForwardPass<true>(input, blocks, output, prefetch)
          : RunForwardPass<false>(input, blocks, output, prefetch);
      blocks.block_size /= 4;
      input = output;
    }
    const auto run_leaves = [&]<bool SpansVectors>() {
      reduction == Reduction::kLazy
          ? RunForwardLeaves<SpansVectors, Reduction::kLazy>(blocks, output, prefetch)
          : RunForwardLeaves<SpansVectors, Reduction::kCanonical>(blocks, output, prefetch);
    };
    blocks.block_size == kPairSize ? run_leaves.template operator()<true>()
                                   : run_leaves.template operator()<false>();
  }

  // Divides each block into four.
  template <bool Reduces>
  void RunForwardPass(const uint64_t* input, const Blocks& blocks, uint64_t* output,
                      PrefetchQueue& prefetch) const {
    SelectStride(blocks, [&](auto stride) {
      RunForwardLoop<Reduces, stride>(input, blocks, output, prefetch);
    });
  }

  // Runs all inverse stages but the last two, depth first, so that most stay in the L1 cache.
  void BeginInverse(const uint64_t* input, size_t size, size_t node, uint64_t* output) const {
    size_t block_size = size;
    if (size > kMaxTileSize) {
      const size_t quarter = size / 4;
      for (size_t index = 0; index < 4; ++index) {
        BeginInverse(input + index * quarter, quarter, 4 * node + index, output + index * quarter);
      }
    } else {
      const bool spans_vectors = __builtin_ctzl(size) % 2 == 1;
      spans_vectors ? RunInverseLeaves<true>(input, size, node, output)
                    : RunInverseLeaves<false>(input, size, node, output);
      block_size = 4 * (spans_vectors ? kPairSize : kLaneCount);
    }
    for (; block_size <= (node == 1 ? size / 4 : size); block_size *= 4) {
      const Blocks blocks{size, node, block_size};
      SelectStride(blocks, [&](auto stride) {
        RunInverseLoop<InverseOutput::kReduced, stride>(blocks, output);
      });
    }
  }

  // Runs the last two stages, and the normalization. Unless they are centered, the results are
  // below 8/7.
  void FinishInverse(size_t size, bool centers, uint64_t* limb) const {
    centers ? RunInverseLoop<InverseOutput::kCentered, 0>({size, 1, size}, limb)
            : RunInverseLoop<InverseOutput::kNormalized, 0>({size, 1, size}, limb);
  }

 private:
  using Vector = typename Arithmetic::Vector;
  using Twiddle = typename Arithmetic::Twiddle;

  struct Pair {
    Vector x;
    Vector y;
  };
  struct Quarters {
    Pair lower;
    Pair upper;
  };
  enum class InverseOutput { kReduced, kNormalized, kCentered };

  static constexpr size_t kLaneCount = Arithmetic::kLaneCount;
  static constexpr size_t kPairSize = 2 * kLaneCount;
  static_assert(kLaneCount == 4 && Arithmetic::kIsSigned);
  // In residues.
  static constexpr size_t kPrefetchDistance = 256;

  static constexpr size_t kChunkSize = kChunkStepCount * kLaneCount;

  // The twiddle factors from one node on.
  struct Nodes {
    const uint64_t* values;
    const uint64_t* quotients;

    [[gnu::always_inline]] Twiddle Load(size_t index) const {
      return {Arithmetic::template LoadCyclic<1>(values + index),
              Arithmetic::template LoadCyclic<1>(quotients + index)};
    }
    [[gnu::always_inline]] void Prefetch() const {
      PrefetchLine(values);
      PrefetchLine(quotients);
    }
  };

  // Each step of a pass takes one vector from each quarter of a block. A positive `FixedStride` is
  // the size of a quarter. Otherwise the chunk lies within one block.
  template <size_t FixedStride>
  class PassChunk {
   public:
    PassChunk(const PipelinedNtt& ntt, const Blocks& blocks, size_t first_node, size_t chunk_index)
        : stride_(FixedStride > 0 ? FixedStride : blocks.block_size / 4) {
      const size_t index = chunk_index * kChunkSize;
      const size_t node = first_node + (index >> __builtin_ctzl(stride_));
      offset_ = index + 3 * (index & -stride_);
      nodes_ = ntt.GetNodes(node);
      children_ = ntt.GetNodes(2 * node);
      grandchildren_ = ntt.GetNodes(4 * node);
      great_grandchildren_ = ntt.GetNodes(8 * node);
    }

    Twiddle LoadTwiddle(size_t step) const { return nodes_.Load(GetBlock(step)); }
    Twiddle LoadChildTwiddle(size_t step, size_t child) const {
      return children_.Load(2 * GetBlock(step) + child);
    }
    // Those of the forward pass that follows.
    void PrefetchNextTwiddles() const {
      grandchildren_.Prefetch();
      great_grandchildren_.Prefetch();
    }
    Vector Load(const uint64_t* limb, size_t step, size_t quarter) const {
      return Arithmetic::LoadLazy(GetAddress(limb, step, quarter));
    }
    void Store(const Quarters& quarters, size_t step, uint64_t* limb, const auto& store) const {
      store(quarters.lower.x, GetAddress(limb, step, 0));
      store(quarters.lower.y, GetAddress(limb, step, 1));
      store(quarters.upper.x, GetAddress(limb, step, 2));
      store(quarters.upper.y, GetAddress(limb, step, 3));
    }

   private:
    static size_t GetBlock(size_t step) {
      if constexpr (FixedStride > 0) return step * kLaneCount / FixedStride;
      return 0;
    }
    auto* GetAddress(auto* limb, size_t step, size_t quarter) const {
      return limb + quarter * stride_ + offset_ +
             (step * kLaneCount + 3 * FixedStride * GetBlock(step));
    }

    size_t stride_;
    size_t offset_;
    Nodes nodes_;
    Nodes children_;
    Nodes grandchildren_;
    Nodes great_grandchildren_;
  };

  // Each step of the leaves takes a pair of vectors.
  struct LeafChunk {
    size_t offset;
    size_t node;
  };

  // Within a tile, constant strides save the registers of seven addresses.
  template <size_t Stride = kLaneCount>
  static void SelectStride(const Blocks& blocks, const auto& run) {
    if constexpr (4 * Stride > kMaxTileSize) {
      run(std::integral_constant<size_t, 0>{});
    } else if (blocks.block_size == 4 * Stride) {
      run(std::integral_constant<size_t, Stride>{});
    } else {
      SelectStride<2 * Stride>(blocks, run);
    }
  }

  static Pair AddAndSubtract(Pair pair) { return {pair.x + pair.y, pair.x - pair.y}; }

  Nodes GetNodes(size_t node) const { return {values_ + node, quotients_ + node}; }

  // For a chunk of any forward loop. A tile has as many chunks as three passes of leaves.
  static size_t GetBurstCount(const PrefetchQueue& prefetch) {
    return prefetch.GetBurstCount(kPrefetchingPassCount * kChunkStepCount * kPairSize / 3 + 1);
  }

  // For the chunk of leaves from `node`.
  [[gnu::always_inline]] void PrefetchLaneFactors(size_t node) const {
    constexpr size_t kWordsPerLine = kCacheLineBytes / sizeof(uint64_t);
    PrefetchLine(values_ + 2 * node);
    PrefetchLine(values_ + 4 * node);
    PrefetchLine(values_ + 4 * node + kWordsPerLine);
  }

  // For the pair of vectors at `node`.
  template <size_t Count>
  [[gnu::always_inline]] Vector LoadLaneFactors(size_t node) const {
    return Arithmetic::template LoadLaneFactors<Count>(values_ + Count * node);
  }

  template <size_t FixedStride>
  [[gnu::always_inline]] void RunPass(const Blocks& blocks, const auto&... phases) const {
    const size_t first_node = blocks.GetFirstNode();
    RunPipeline(
        blocks.size / 4 / kChunkSize,
        [&](size_t index)
            KL_INLINE { return PassChunk<FixedStride>(*this, blocks, first_node, index); },
        phases...);
  }

  [[gnu::always_inline]] static void RunLeaves(size_t size, size_t node, const auto&... phases) {
    const size_t pair_count = size / kPairSize;
    RunPipeline(
        pair_count / kChunkStepCount,
        [&](size_t index) KL_INLINE {
          return LeafChunk{index * kChunkStepCount * kPairSize,
                           node * pair_count + index * kChunkStepCount};
        },
        phases...);
  }

  template <bool Reduces, size_t FixedStride>
  [[gnu::flatten, gnu::noinline]] void RunForwardLoop(const uint64_t* input, const Blocks blocks,
                                                      uint64_t* output,
                                                      PrefetchQueue& prefetch) const {
    using Chunk = PassChunk<FixedStride>;
    const PipelinedNtt ntt = *this;
    const Arithmetic& arithmetic = ntt.arithmetic_;
    const size_t burst_count = GetBurstCount(prefetch);
    const auto multiply_upper_half = [&](const Chunk& chunk, size_t step) KL_INLINE {
      if (step == 0) prefetch.Advance(burst_count);
      if (step == 1 && FixedStride > 0) chunk.PrefetchNextTwiddles();
      const Twiddle twiddle = chunk.LoadTwiddle(step);
      return Pair{arithmetic.MultiplyTwiddle(chunk.Load(input, step, 2), twiddle),
                  arithmetic.MultiplyTwiddle(chunk.Load(input, step, 3), twiddle)};
    };
    const auto add_lower_half = [&](const Chunk& chunk, size_t step, Pair products) KL_INLINE {
      const auto load = [&](size_t quarter) {
        const Vector residues = chunk.Load(input, step, quarter);
        return Reduces ? arithmetic.MakeLazy(residues) : residues;
      };
      const Pair lower{load(0), load(1)};
      return Quarters{{lower.x + products.x, lower.y + products.y},
                      {lower.x - products.x, lower.y - products.y}};
    };
    const auto multiply_odd_quarters = [&](const Chunk& chunk, size_t step,
                                           Quarters quarters) KL_INLINE {
      quarters.lower.y =
          arithmetic.MultiplyTwiddle(quarters.lower.y, chunk.LoadChildTwiddle(step, 0));
      quarters.upper.y =
          arithmetic.MultiplyTwiddle(quarters.upper.y, chunk.LoadChildTwiddle(step, 1));
      return quarters;
    };
    const auto store = [&](const Chunk& chunk, size_t step, Quarters quarters) KL_INLINE {
      const auto [lower, upper] = quarters;
      chunk.Store({{lower.x + lower.y, lower.x - lower.y}, {upper.x + upper.y, upper.x - upper.y}},
                  step, output, &Arithmetic::StoreIntermediate);
    };
    ntt.RunPass<FixedStride>(blocks, multiply_upper_half, add_lower_half, multiply_odd_quarters,
                             store);
  }

  // With `SpansVectors`, the first stage is that between the two vectors of a pair.
  template <bool SpansVectors, Reduction Kind>
  [[gnu::flatten, gnu::noinline]] void RunForwardLeaves(const Blocks blocks, uint64_t* limb,
                                                        PrefetchQueue& prefetch) const {
    const PipelinedNtt ntt = *this;
    const Arithmetic& arithmetic = ntt.arithmetic_;
    const size_t burst_count = GetBurstCount(prefetch);
    const auto load = [&](LeafChunk chunk, size_t step) KL_INLINE {
      if (step == 0) prefetch.Advance(burst_count);
      if (step == 1) ntt.PrefetchLaneFactors(chunk.node + kPrefetchDistance / kPairSize);
      const uint64_t* const source = limb + chunk.offset + step * kPairSize;
      Pair pair{Arithmetic::LoadLazy(source), Arithmetic::LoadLazy(source + kLaneCount)};
      if constexpr (SpansVectors)
        arithmetic.RunForwardButterfly(pair.x, pair.y, ntt.GetNodes(chunk.node).Load(step));
      return pair;
    };
    const auto multiply_halves = [&](LeafChunk chunk, size_t step, Pair pair) KL_INLINE {
      Arithmetic::ExchangeHalves(pair.x, pair.y);
      return Pair{pair.x,
                  arithmetic.MultiplyTwiddle(pair.y, ntt.LoadLaneFactors<2>(chunk.node + step))};
    };
    const auto multiply_lanes = [&](LeafChunk chunk, size_t step, Pair pair) KL_INLINE {
      pair = AddAndSubtract(pair);
      Arithmetic::ExchangeLanes(pair.x, pair.y);
      return Pair{pair.x,
                  arithmetic.MultiplyTwiddle(pair.y, ntt.LoadLaneFactors<4>(chunk.node + step))};
    };
    const auto restore_order = [&](LeafChunk /*chunk*/, size_t /*step*/, Pair pair) KL_INLINE {
      pair = AddAndSubtract(pair);
      Arithmetic::ExchangeLanes(pair.x, pair.y);
      Arithmetic::ExchangeHalves(pair.x, pair.y);
      return pair;
    };
    const auto store = [&](LeafChunk chunk, size_t step, Pair pair) KL_INLINE {
      Unroll<2>([&](auto part) {
        const Vector residues = part == 0 ? pair.x : pair.y;
        uint64_t* const target = limb + chunk.offset + step * kPairSize + part * kLaneCount;
        Kind == Reduction::kLazy
            ? Arithmetic::StoreIntermediate(arithmetic.MakeLazy(residues), target)
            : Arithmetic::Store(arithmetic.Normalize(residues), target);
      });
    };
    RunLeaves(blocks.size, blocks.node, load, multiply_halves, multiply_lanes, restore_order,
              store);
  }

  // Sums of up to eight canonical residues are exact, and their differences are below 4.
  template <bool SpansVectors>
  [[gnu::flatten, gnu::noinline]] void RunInverseLeaves(const uint64_t* input, size_t size,
                                                        size_t node, uint64_t* output) const {
    const PipelinedNtt ntt = *this;
    const Arithmetic& arithmetic = ntt.arithmetic_;
    const auto load = [&](LeafChunk chunk, size_t step) KL_INLINE {
      const size_t offset = chunk.offset + step * kPairSize;
      if (step == 1) {
        const size_t ahead = chunk.node + kPrefetchDistance / kPairSize;
        ntt.PrefetchLaneFactors(ahead);
        // The level that starts a cache line here, so each line of the later passes comes once.
        ntt.GetNodes(ahead >> __builtin_ctzl(ahead / kChunkStepCount)).Prefetch();
      }
      PrefetchLine(input + offset + kPrefetchDistance);
      PrefetchLine(output + offset + kPrefetchDistance);
      Pair pair{Arithmetic::Load(input + offset), Arithmetic::Load(input + offset + kLaneCount)};
      Arithmetic::ExchangeHalves(pair.x, pair.y);
      Arithmetic::ExchangeLanes(pair.x, pair.y);
      return AddAndSubtract(pair);
    };
    const auto multiply_lanes = [&](LeafChunk chunk, size_t step, Pair pair) KL_INLINE {
      pair.y = arithmetic.MultiplyTwiddle(pair.y, ntt.LoadLaneFactors<4>(chunk.node + step));
      Arithmetic::ExchangeLanes(pair.x, pair.y);
      return pair;
    };
    const auto combine_halves = [&](LeafChunk chunk, size_t step, Pair pair) KL_INLINE {
      arithmetic.RunInverseButterfly(pair.x, pair.y, ntt.LoadLaneFactors<2>(chunk.node + step));
      if constexpr (!SpansVectors) pair.x = arithmetic.Center(pair.x);
      return pair;
    };
    const auto restore_order = [&](LeafChunk /*chunk*/, size_t /*step*/, Pair pair) KL_INLINE {
      Arithmetic::ExchangeHalves(pair.x, pair.y);
      return SpansVectors ? AddAndSubtract(pair) : pair;
    };
    const auto store = [&](LeafChunk chunk, size_t step, Pair pair) KL_INLINE {
      if constexpr (SpansVectors) {
        pair = {arithmetic.Center(pair.x),
                arithmetic.MultiplyTwiddle(pair.y, ntt.GetNodes(chunk.node).Load(step))};
      }
      uint64_t* const target = output + chunk.offset + step * kPairSize;
      Arithmetic::StoreIntermediate(pair.x, target);
      Arithmetic::StoreIntermediate(pair.y, target + kLaneCount);
    };
    RunLeaves(size, node, load, multiply_lanes, combine_halves, restore_order, store);
  }

  // Combines the quarters of each block. Inputs and outputs are below 8/7, with one reduction: the
  // sum of two products has that bound, and so has MultiplyLargeOperand of four inputs.
  template <InverseOutput Output, size_t FixedStride>
  [[gnu::flatten, gnu::noinline]] void RunInverseLoop(const Blocks blocks, uint64_t* limb) const {
    using Chunk = PassChunk<FixedStride>;
    const PipelinedNtt ntt = *this;
    const Arithmetic& arithmetic = ntt.arithmetic_;
    const auto combine_quarters = [&](const Chunk& chunk, size_t step) KL_INLINE {
      Pair lower{chunk.Load(limb, step, 0), chunk.Load(limb, step, 1)};
      Pair upper{chunk.Load(limb, step, 2), chunk.Load(limb, step, 3)};
      arithmetic.RunInverseButterfly(lower.x, lower.y, chunk.LoadChildTwiddle(step, 0));
      arithmetic.RunInverseButterfly(upper.x, upper.y, chunk.LoadChildTwiddle(step, 1));
      return Quarters{lower, upper};
    };
    const auto combine_halves = [&](const Chunk& chunk, size_t step, Quarters quarters) KL_INLINE {
      const auto [lower, upper] = quarters;
      const Twiddle twiddle = chunk.LoadTwiddle(step);
      Pair sums{lower.x + upper.x, lower.y + upper.y};
      if constexpr (Output == InverseOutput::kReduced) {
        sums.x = arithmetic.Center(sums.x);
      } else {
        const Twiddle normalization = ntt.GetNodes(0).Load(0);
        sums = {arithmetic.MultiplyLargeOperand(sums.x, normalization),
                arithmetic.MultiplyTwiddle(sums.y, normalization)};
      }
      const Pair products{arithmetic.MultiplyLargeOperand(lower.x - upper.x, twiddle),
                          arithmetic.MultiplyTwiddle(lower.y - upper.y, twiddle)};
      chunk.Store({sums, products}, step, limb, [&](Vector residues, uint64_t* target) {
        Output == InverseOutput::kCentered ? arithmetic.StoreCentered(residues, target)
                                           : Arithmetic::StoreIntermediate(residues, target);
      });
    };
    ntt.RunPass<FixedStride>(blocks, combine_quarters, Delay(), combine_halves);
  }

  const Arithmetic arithmetic_;
  const uint64_t* const values_;
  const uint64_t* const quotients_;
};

}  // namespace keylease::ckks
