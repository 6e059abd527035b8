// LimbKernels::MultiplyKey, written once over an `Arithmetic` type (see generic_kernels.h), and the
// steps that it shares with other sums of products.
#pragma once

#include "ckks/kernels/generic_ntt.h"
#include "ckks/kernels/limb_kernels.h"

namespace keylease::ckks {

// The residues of `factor` from `index`, which is below N / 2 if the factor is compact.
template <typename Arithmetic>
[[gnu::always_inline]] inline typename Arithmetic::Vector LoadLowerFactor(const Factor& factor,
                                                                          size_t index) {
  const uint64_t* source = factor.residues + (index >> factor.repeat_shift);
  return factor.repeat_shift == 0 ? Arithmetic::Load(source)
                                  : Arithmetic::LoadRepeated(source, factor.repeat_shift);
}

// The same for any `index`.
template <typename Arithmetic>
[[gnu::always_inline]] inline typename Arithmetic::Vector LoadFactor(const Factor& factor,
                                                                     size_t ring_degree,
                                                                     size_t index) {
  if (!factor.is_compact || index < ring_degree / 2)
    return LoadLowerFactor<Arithmetic>(factor, index);
  return Arithmetic::Reverse(
      LoadLowerFactor<Arithmetic>(factor, ring_degree - Arithmetic::kLaneCount - index));
}

// Calls add_term(index) for each term, and folds `sums` whenever they could otherwise overflow.
template <typename Arithmetic, typename Sums, typename AddTerm>
[[gnu::always_inline]] inline void ForEachTerm(const Arithmetic& arithmetic, size_t term_count,
                                               Sums& sums, const AddTerm& add_term) {
  for (size_t index = 0, next_fold = Arithmetic::kMaxSumLength; index < term_count; ++index) {
    if constexpr (Arithmetic::kMaxSumLength < kMaxTermCount) {
      if (index == next_fold) {
        ForEachSum(sums, [&](auto& sum) { arithmetic.Fold(sum); });
        next_fold += Arithmetic::kMaxSumLength;
      }
    }
    add_term(index);
  }
}

// Reads consecutive vectors of a factor in any form, without a branch. Those of a compact factor
// must lie in one half of the limb.
template <typename Arithmetic>
class FactorReader {
 public:
  FactorReader(const Factor& factor, size_t ring_degree, size_t begin)
      : FactorReader(factor, factor.is_compact && begin >= ring_degree / 2) {
    position_ = step_ == kLaneCount ? begin : ring_degree - kLaneCount - begin;
  }

  typename Arithmetic::Vector LoadNext() {
    const uint64_t* const source = residues_ + (position_ >> repeat_shift_);
    position_ += step_;
    return permutation_.Apply(Arithmetic::Load(source));
  }

 private:
  static constexpr size_t kLaneCount = Arithmetic::kLaneCount;

  FactorReader(const Factor& factor, bool is_descending)
      : permutation_(MakePermutation(factor.repeat_shift, is_descending)),
        residues_(factor.residues),
        repeat_shift_(factor.repeat_shift),
        step_(is_descending ? -kLaneCount : kLaneCount) {}

  static auto MakePermutation(int repeat_shift, bool is_descending) {
    uint16_t lanes[kLaneCount];
    for (size_t lane = 0; lane < kLaneCount; ++lane)
      lanes[lane] = (is_descending ? kLaneCount - 1 - lane : lane) >> repeat_shift;
    return typename Arithmetic::Permutation(lanes);
  }

  typename Arithmetic::Permutation permutation_;
  const uint64_t* residues_;
  size_t repeat_shift_;
  size_t step_;
  size_t position_ = 0;
};

// With weights, it always adds to a lazy sum and leaves one.
struct KeyProductCall {
  KeyProduct product;
  size_t begin;
  size_t end;
  size_t ring_degree;
};

enum class KeyProductKind { kUnpermuted, kPermuted, kWeighted };

// The phases of a key product's pipeline. A `TermCount` of zero stands for any count. The others
// are unrolled, and stream their keys.
template <typename Arithmetic, typename Unpacker, bool IsKeyPacked, KeyProductKind Kind,
          size_t TermCount>
class KeyProductLoop {
 public:
  [[gnu::flatten, gnu::noinline]] static void Run(const Arithmetic& arithmetic,
                                                  const Unpacker& unpacker,
                                                  const KeyProductCall& call,
                                                  PrefetchQueue& prefetch) {
    KeyProductLoop loop(arithmetic, unpacker, call, prefetch);
    const size_t begin = call.begin / kChunkSize;
    const size_t burst_count =
        prefetch.GetBurstCount(kBurstPeriod * (call.product.term_count == 0 ? 1 : TermCount));
    const auto get_chunk = [&](size_t chunk_index) KL_INLINE {
      const size_t index = (begin + chunk_index) * kChunkSize;
      if (index % kBurstPeriod == 0) loop.prefetch_.Advance(burst_count);
      return index;
    };
    const size_t chunk_count = (call.end - call.begin) / kChunkSize;
    const auto store = [&](size_t chunk, size_t step, const Results& results)
                           KL_INLINE { loop.Store(chunk + step * kStepSize, results); };
    if constexpr (kWeighsDigit) {
      RunPipeline(
          chunk_count, get_chunk,
          [&](size_t chunk, size_t step)
              KL_INLINE { return loop.WeighDigit(chunk + step * kStepSize); },
          [&](size_t chunk, size_t step, const WeightedDigit& digit)
              KL_INLINE { return loop.MultiplyWeightedDigit(chunk, step * kStepSize, digit); },
          [&](size_t chunk, size_t step, const Sums& sums)
              KL_INLINE { store(chunk, step, loop.Reduce(sums)); });
    } else {
      RunPipeline(
          chunk_count, get_chunk,
          [&](size_t chunk, size_t step)
              KL_INLINE { return loop.SumProducts(chunk, step * kStepSize); },
          [&](size_t /*chunk*/, size_t /*step*/, const Sums& sums)
              KL_INLINE { return loop.Reduce(sums); },
          store);
    }
    prefetch = loop.prefetch_;
  }

 private:
  using Vector = typename Arithmetic::Vector;
  using Accumulator = typename Arithmetic::Accumulator;
  using Permutation = typename Arithmetic::Permutation;

  static constexpr size_t kLaneCount = Arithmetic::kLaneCount;
  // A loop over the terms takes two vectors at a time, to hide the latency of the accumulators.
  static constexpr size_t kPartCount = TermCount == 0 ? 2 : 1;
  static constexpr size_t kStepSize = kPartCount * kLaneCount;
  static constexpr size_t kChunkSize = kChunkStepCount * kStepSize;
  // The residues between two bursts of prefetches.
  static constexpr size_t kBurstPeriod = kChunkSize > 32 ? kChunkSize : 32;
  static constexpr bool kIsWeighted = Kind == KeyProductKind::kWeighted;
  // One digit takes fewer operations to weigh than two sums.
  static constexpr bool kWeighsDigit = kIsWeighted && TermCount == 1;
  static constexpr bool kWeighsSums = kIsWeighted && !kWeighsDigit;
  // A digit is lazy, so its product counts as four.
  static constexpr bool kIsShort = TermCount > 0 && TermCount < 4;
  static_assert(TermCount <= Arithmetic::kMaxSumLength);

  // By part and half.
  struct Sums {
    Accumulator values[kPartCount][2];
  };
  struct Results {
    Vector values[kPartCount][2];
  };
  struct WeightedDigit {
    Vector product;
    Vector weights;
    Vector addend;
  };

  KeyProductLoop(const Arithmetic& arithmetic, const Unpacker& unpacker, const KeyProductCall& call,
                 const PrefetchQueue& prefetch)
      : arithmetic_(arithmetic),
        unpacker_(unpacker),
        product_(call.product),
        weight_reader_(product_.weights, call.ring_degree, product_.weight_offset + call.begin),
        prefetch_(prefetch),
        term_burst_count_(prefetch.GetBurstCount(kStepSize)) {
    Unroll<TermCount>([&](auto index) { short_terms_[index] = product_.terms[index]; });
  }

  [[gnu::always_inline]] static void ForEachHalf(const auto& body) {
    Unroll<kPartCount>(
        [&](auto part) KL_INLINE { Unroll<2>([&](auto half) KL_INLINE { body(part, half); }); });
  }

  // Returns a function that reads the vector of a tile that moves to `index`.
  [[gnu::always_inline]] auto MakeReader(size_t index) const {
    if constexpr (Kind == KeyProductKind::kUnpermuted) {
      return [index](const uint64_t* tile) { return Arithmetic::LoadLazy(tile + index); };
    } else {
      return [permutation = Permutation(product_.source_indices + index)](const uint64_t* tile) {
        return permutation.Load(tile);
      };
    }
  }

  // Returns the residues from chunk + offset. Eight packed residues take whole bytes.
  [[gnu::always_inline]] Vector LoadKey(const uint8_t* key, size_t chunk, size_t offset) const {
    if constexpr (kChunkSize < 8) offset += chunk % 8;
    const size_t bit_count = IsKeyPacked ? unpacker_.GetBitCount() : 64;
    key += chunk / 8 * bit_count;
    if ((TermCount == 0 || Arithmetic::kPrefetchesKeyStreams) && offset % 8 == 0)
      PrefetchLine(key + offset / 8 * bit_count + (TermCount > 0 ? kKeyStreamBytes : 256));
    return IsKeyPacked ? unpacker_.Load(key, offset)
                       : Arithmetic::Load(reinterpret_cast<const uint64_t*>(key) + offset);
  }

  [[gnu::always_inline]] uint64_t* GetOutput(size_t index, size_t part, size_t half) const {
    return product_.outputs[half] + index + part * kLaneCount;
  }

  [[gnu::always_inline]] WeightedDigit WeighDigit(size_t index) {
    const auto read = MakeReader(index);
    WeightedDigit digit{.weights = weight_reader_.LoadNext()};
    digit.product = arithmetic_.Multiply(read(short_terms_[0].digit), digit.weights);
    if (product_.addends[0] != nullptr) digit.addend = read(product_.addends[0]);
    return digit;
  }

  [[gnu::always_inline]] Sums MultiplyWeightedDigit(size_t chunk, size_t offset,
                                                    const WeightedDigit& digit) const {
    Sums sums;
    ForEachHalf([&](size_t part, size_t half) KL_INLINE {
      Accumulator& sum = sums.values[part][half];
      sum = arithmetic_.StartSum(Arithmetic::LoadLazy(GetOutput(chunk + offset, part, half)));
      arithmetic_.AddProduct(digit.product,
                             LoadKey(short_terms_[0].key_halves[half], chunk, offset), sum);
    });
    if (product_.addends[0] != nullptr)
      arithmetic_.AddProduct(digit.addend, digit.weights, sums.values[0][0]);
    return sums;
  }

  [[gnu::always_inline]] Sums SumProducts(size_t chunk, size_t offset) {
    const size_t index = chunk + offset;
    const decltype(MakeReader(0)) readers[] = {MakeReader(index),
                                               MakeReader(index + kStepSize - kLaneCount)};
    Sums sums;
    StartSums(arithmetic_, sums.values);
    const auto add_term = [&](const DigitTerm& term) KL_INLINE {
      ForEachHalf([&](size_t part, size_t half) KL_INLINE {
        arithmetic_.AddProduct(readers[part](term.digit),
                               LoadKey(term.key_halves[half], chunk, offset + part * kLaneCount),
                               sums.values[part][half]);
      });
    };
    if constexpr (TermCount > 0) {
      Unroll<TermCount>([&](auto term_index) KL_INLINE { add_term(short_terms_[term_index]); });
    } else {
      ForEachTerm(arithmetic_, product_.term_count, sums.values, [&](size_t term_index) KL_INLINE {
        prefetch_.Advance(term_burst_count_);
        add_term(product_.terms[term_index]);
      });
      // Leaves room for the addend and the output.
      if (product_.term_count > Arithmetic::kMaxSumLength)
        ForEachSum(sums.values, [&](Accumulator& sum) { arithmetic_.Fold(sum); });
    }
    ForEachHalf([&](size_t part, size_t half) KL_INLINE {
      Accumulator& sum = sums.values[part][half];
      if ((half == 0 || !kIsWeighted || TermCount == 0) && product_.addends[half] != nullptr)
        arithmetic_.AddResidues(readers[part](product_.addends[half]), sum);
      if (!kIsWeighted && product_.accumulates)
        arithmetic_.AddResidues(Arithmetic::LoadLazy(GetOutput(index, part, half)), sum);
    });
    return sums;
  }

  [[gnu::always_inline]] Results Reduce(const Sums& sums) const {
    Results results;
    ForEachHalf([&](size_t part, size_t half) KL_INLINE {
      const Accumulator& sum = sums.values[part][half];
      results.values[part][half] = kWeighsSums
                                       ? arithmetic_.template ReduceToFactor<kIsShort>(sum)
                                       : arithmetic_.template ReduceToLazySum<kIsShort>(sum);
    });
    return results;
  }

  [[gnu::always_inline]] void Store(size_t index, const Results& results) {
    if (!kIsWeighted && product_.reduction == Reduction::kCanonical) {
      return ForEachHalf([&](size_t part, size_t half) KL_INLINE {
        Arithmetic::Store(arithmetic_.Normalize(results.values[part][half]),
                          GetOutput(index, part, half));
      });
    }
    Vector weights{};
    ForEachHalf([&](size_t part, size_t half) KL_INLINE {
      uint64_t* const output = GetOutput(index, part, half);
      Vector result = results.values[part][half];
      if constexpr (kWeighsSums) {
        if (half == 0) weights = weight_reader_.LoadNext();
        result = arithmetic_.MultiplyAdd(result, weights, Arithmetic::LoadLazy(output));
      }
      Arithmetic::StoreIntermediate(result, output);
    });
  }

  // These copies cannot alias the outputs, so they stay in registers.
  const Arithmetic arithmetic_;
  const Unpacker unpacker_;
  const KeyProduct product_;
  DigitTerm short_terms_[TermCount + 1] = {};
  FactorReader<Arithmetic> weight_reader_;
  PrefetchQueue prefetch_;
  const size_t term_burst_count_;
};

template <bool IsKeyPacked, size_t TermCount, typename Arithmetic, typename Unpacker>
void SelectKeyProductLoop(const Arithmetic& arithmetic, const Unpacker& unpacker,
                          const KeyProductCall& call, PrefetchQueue& prefetch) {
  const auto run = [&]<KeyProductKind Kind>() {
    KeyProductLoop<Arithmetic, Unpacker, IsKeyPacked, Kind, TermCount>::Run(arithmetic, unpacker,
                                                                            call, prefetch);
  };
  if (call.product.weights.residues != nullptr)
    return run.template operator()<KeyProductKind::kWeighted>();
  // With many terms, the permutation is a small part of the time.
  if constexpr (TermCount == 1 || TermCount == 2) {
    if (call.product.is_identity) return run.template operator()<KeyProductKind::kUnpermuted>();
  }
  run.template operator()<KeyProductKind::kPermuted>();
}

void RunPackedKeyProduct(const auto& arithmetic, const auto& unpacker, const KeyProductCall& call,
                         PrefetchQueue& prefetch) {
  static_assert(kMaxStreamedTermCount == 4);
  // No rotation has a second addend, so the unrolled loops omit it.
  const bool is_general =
      call.product.weights.residues != nullptr && call.product.addends[1] != nullptr;
  switch (is_general ? 0 : call.product.term_count) {
    case 1:
      return SelectKeyProductLoop<true, 1>(arithmetic, unpacker, call, prefetch);
    case 2:
      return SelectKeyProductLoop<true, 2>(arithmetic, unpacker, call, prefetch);
    case 3:
      return SelectKeyProductLoop<true, 3>(arithmetic, unpacker, call, prefetch);
    case 4:
      return SelectKeyProductLoop<true, 4>(arithmetic, unpacker, call, prefetch);
    default:
      return SelectKeyProductLoop<true, 0>(arithmetic, unpacker, call, prefetch);
  }
}

template <typename Arithmetic>
void RunKeyProduct(const Arithmetic& arithmetic, const typename Arithmetic::Unpacker& unpacker,
                   const KeyProductCall& call, PrefetchQueue& prefetch) {
  if (!call.product.is_key_packed)
    return SelectKeyProductLoop<false, 0>(arithmetic, unpacker, call, prefetch);
  if constexpr (requires { unpacker.SelectWidest(); }) {
    if (unpacker.GetBitCount() == kMaxVectorPrimeBits)
      return RunPackedKeyProduct(arithmetic, unpacker.SelectWidest(), call, prefetch);
  }
  RunPackedKeyProduct(arithmetic, unpacker, call, prefetch);
}

}  // namespace keylease::ckks
