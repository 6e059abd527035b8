// LimbKernels::MultiplyKey, written once over an `Arithmetic` type (see generic_kernels.h), and the
// steps that it shares with other sums of products.
#pragma once

#include "ckks/kernels/generic_ntt.h"
#include "ckks/kernels/limb_kernels.h"

namespace keylease::ckks {

// The residues of `factor` from `index`, which is below N / 2 if the factor is compact.
template <typename Arithmetic>
typename Arithmetic::Vector LoadLowerFactor(const Factor& factor, size_t index) {
  const uint64_t* source = factor.residues + (index >> factor.repeat_shift);
  return factor.repeat_shift == 0 ? Arithmetic::Load(source)
                                  : Arithmetic::LoadRepeated(source, factor.repeat_shift);
}

// The same for any `index`.
template <typename Arithmetic>
typename Arithmetic::Vector LoadFactor(const Factor& factor, size_t ring_degree, size_t index) {
  if (!factor.is_compact || index < ring_degree / 2)
    return LoadLowerFactor<Arithmetic>(factor, index);
  return Arithmetic::Reverse(
      LoadLowerFactor<Arithmetic>(factor, ring_degree - Arithmetic::kLaneCount - index));
}

// Calls add_term(index) for each term, and folds `sums` whenever they could otherwise overflow.
template <typename Arithmetic, size_t OutputCount, typename AddTerm>
void ForEachTerm(const Arithmetic& arithmetic, size_t term_count,
                 typename Arithmetic::Accumulator (&sums)[2][OutputCount],
                 const AddTerm& add_term) {
  for (size_t index = 0, next_fold = Arithmetic::kMaxSumLength; index < term_count; ++index) {
    if constexpr (Arithmetic::kMaxSumLength < kMaxTermCount) {
      if (index == next_fold) {
        Unroll<2 * OutputCount>(
            [&](auto position) { arithmetic.Fold(sums[position % 2][position / 2]); });
        next_fold += Arithmetic::kMaxSumLength;
      }
    }
    add_term(index);
  }
}

// Reads `count` residues of a factor from `offset`, and selects its form outside the caller's loop.
template <typename Arithmetic>
class FactorReader {
 public:
  FactorReader(const Factor& factor, size_t ring_degree, size_t offset, size_t count)
      : factor_(factor), ring_degree_(ring_degree), offset_(offset) {
    if (factor.residues == nullptr || factor.repeat_shift != 0) return;
    if (!factor.is_compact || offset + count <= ring_degree / 2) {
      ascending_ = factor.residues + offset;
    } else if (offset >= ring_degree / 2) {
      descending_ = factor.residues + (ring_degree - kLaneCount - offset);
    }
  }

  void LoadPair(size_t index, typename Arithmetic::Vector (&vectors)[2]) const {
    if (ascending_ != nullptr) [[likely]] {
      Unroll<2>([&](auto part) {
        vectors[part] = Arithmetic::Load(ascending_ + index + part * kLaneCount);
      });
    } else if (descending_ != nullptr) {
      Unroll<2>([&](auto part) {
        vectors[part] =
            Arithmetic::Reverse(Arithmetic::Load(descending_ - index - part * kLaneCount));
      });
    } else [[unlikely]] {
      Unroll<2>([&](auto part) {
        vectors[part] =
            LoadFactor<Arithmetic>(factor_, ring_degree_, offset_ + index + part * kLaneCount);
      });
    }
  }

 private:
  static constexpr size_t kLaneCount = Arithmetic::kLaneCount;

  const Factor factor_;
  const size_t ring_degree_;
  const size_t offset_;
  // At most one is set.
  const uint64_t* ascending_ = nullptr;
  const uint64_t* descending_ = nullptr;
};

struct KeyProductCall {
  KeyProduct product;
  size_t count;
  size_t ring_degree;
};

// A `TermCount` of zero stands for any count. The others are unrolled, and stream their keys.
// Each step works on two vectors, to hide the latency of the accumulators.
template <bool IsKeyPacked, bool HasWeights, size_t TermCount, typename Arithmetic,
          typename Unpacker>
[[gnu::flatten, gnu::noinline]] void RunKeyProductLoop(const Arithmetic arithmetic,
                                                       const Unpacker unpacker,
                                                       const KeyProductCall call,
                                                       PrefetchQueue& prefetch) {
  using Vector = typename Arithmetic::Vector;
  using Accumulator = typename Arithmetic::Accumulator;
  using Permutation = typename Arithmetic::Permutation;
  constexpr size_t kLaneCount = Arithmetic::kLaneCount;
  constexpr size_t kStep = 2 * kLaneCount;
  constexpr size_t kKeyPrefetchBytes = TermCount > 0 ? kKeyStreamBytes : 256;
  // A digit is lazy, so its product counts as four.
  constexpr bool kIsShort = TermCount > 0 && TermCount < 4;

  const KeyProduct& product = call.product;
  DigitTerm short_terms[TermCount + 1] = {};
  Unroll<TermCount>([&](auto index) { short_terms[index] = product.terms[index]; });
  const size_t key_bit_count = IsKeyPacked ? unpacker.GetBitCount() : 64;
  const FactorReader<Arithmetic> weight_reader(product.weights, call.ring_degree,
                                               product.weight_offset, call.count);
  PrefetchQueue queue = prefetch;
  const size_t burst_count = queue.GetBurstCount(kStep * (product.term_count == 0 ? 1 : TermCount));
  const size_t term_burst_count = queue.GetBurstCount(kStep);
  const auto for_each_sum = [](const auto& body) {
    Unroll<2>([&](auto part) { Unroll<2>([&](auto half) { body(part, half); }); });
  };

  constexpr size_t kBlock = BLOCK;
  Vector stage[kBlock / kStep][2][2];
  for (size_t begin = 0; begin < call.count; begin += kBlock) {
    for (size_t index = begin; index < begin + kBlock; index += kStep) {
      // Eight packed residues take whole bytes.
      const size_t key_offset = index / 8 * key_bit_count;
      if (!HasWeights || TermCount == 0) queue.Advance(burst_count);
      const Permutation permutations[2] = {
          Permutation(product.source_indices + index),
          Permutation(product.source_indices + index + kLaneCount)};
      const auto get_output = [&](size_t part, size_t half) {
        return product.outputs[half] + index + part * kLaneCount;
      };
      Accumulator sums[2][2];
      StartSums(arithmetic, sums);
      const auto add_term = [&](const DigitTerm& term) {
        for (const uint8_t* key : term.key_halves) {
          Unroll<(kStep + 7) / 8>([&](auto line) {
            PrefetchLine(key + key_offset + kKeyPrefetchBytes + kCacheLineBytes * line);
          });
        }
        const Vector digits[2] = {permutations[0].Load(term.digit),
                                  permutations[1].Load(term.digit)};
        for_each_sum([&](size_t part, size_t half) {
          const uint8_t* key = term.key_halves[half] + key_offset;
          const size_t offset = (kStep < 8 ? index % 8 : 0) + part * kLaneCount;
          arithmetic.AddProduct(
              digits[part],
              IsKeyPacked ? unpacker.Load(key, offset)
                          : Arithmetic::Load(reinterpret_cast<const uint64_t*>(key) + offset),
              sums[part][half]);
        });
      };
      if constexpr (TermCount > 0) {
        static_assert(TermCount <= Arithmetic::kMaxSumLength);
        Unroll<TermCount>([&](auto term_index) { add_term(short_terms[term_index]); });
      } else {
        ForEachTerm(arithmetic, product.term_count, sums, [&](size_t term_index) {
          queue.Advance(term_burst_count);
          add_term(product.terms[term_index]);
        });
        // Leaves room for the addend and the output.
        if (product.term_count > Arithmetic::kMaxSumLength)
          for_each_sum([&](size_t part, size_t half) { arithmetic.Fold(sums[part][half]); });
      }
      Unroll<2>([&](auto half) {
        if (product.addends[half] == nullptr) return;
        Unroll<2>([&](auto part) {
          arithmetic.AddResidues(permutations[part].Load(product.addends[half]), sums[part][half]);
        });
      });
      if constexpr (HasWeights) {
        for_each_sum([&](size_t part, size_t half) {
          stage[(index - begin) / kStep][part][half] =
              arithmetic.template ReduceToFactor<kIsShort>(sums[part][half]);
        });
      } else {
        Vector results[2][2] = {};
        if (product.accumulates) {
          for_each_sum([&](size_t part, size_t half) {
            results[part][half] = Arithmetic::LoadLazy(get_output(part, half));
          });
        }
        if constexpr (HasWeights) {
          Vector weights[2];
          weight_reader.LoadPair(index, weights);
          for_each_sum([&](size_t part, size_t half) {
            results[part][half] = arithmetic.MultiplyAdd(
                arithmetic.template ReduceToFactor<kIsShort>(sums[part][half]), weights[part],
                results[part][half]);
          });
        } else {
          for_each_sum([&](size_t part, size_t half) {
            arithmetic.AddResidues(results[part][half], sums[part][half]);
            results[part][half] = arithmetic.template ReduceToLazySum<kIsShort>(sums[part][half]);
          });
        }
        if (product.reduction == Reduction::kLazy) {
          for_each_sum([&](size_t part, size_t half) {
            Arithmetic::StoreIntermediate(results[part][half], get_output(part, half));
          });
          continue;
        }
        for_each_sum([&](size_t part, size_t half) {
          Arithmetic::Store(arithmetic.Normalize(results[part][half]), get_output(part, half));
        });
      }
    }
    if constexpr (HasWeights)
      for (size_t index = begin; index < begin + kBlock; index += kStep) {
        const auto get_output = [&](size_t part, size_t half) {
          return product.outputs[half] + index + part * kLaneCount;
        };
        Accumulator sums[2][2];
        queue.Advance(burst_count);
        Vector results[2][2] = {};
        if (product.accumulates) {
          for_each_sum([&](size_t part, size_t half) {
            results[part][half] = Arithmetic::LoadLazy(get_output(part, half));
          });
        }
        if constexpr (HasWeights) {
          Vector weights[2];
          weight_reader.LoadPair(index, weights);
          for_each_sum([&](size_t part, size_t half) {
            results[part][half] = arithmetic.MultiplyAdd(stage[(index - begin) / kStep][part][half],
                                                         weights[part], results[part][half]);
          });
        } else {
          for_each_sum([&](size_t part, size_t half) {
            arithmetic.AddResidues(results[part][half], sums[part][half]);
            results[part][half] = arithmetic.template ReduceToLazySum<kIsShort>(sums[part][half]);
          });
        }
        if (product.reduction == Reduction::kLazy) {
          for_each_sum([&](size_t part, size_t half) {
            Arithmetic::StoreIntermediate(results[part][half], get_output(part, half));
          });
          continue;
        }
        for_each_sum([&](size_t part, size_t half) {
          Arithmetic::Store(arithmetic.Normalize(results[part][half]), get_output(part, half));
        });
      }
  }
  prefetch = queue;
}

template <bool IsKeyPacked, size_t TermCount>
void SelectKeyProductLoop(const auto& arithmetic, const auto& unpacker, const KeyProductCall& call,
                          PrefetchQueue& prefetch) {
  if (call.product.weights.residues == nullptr) {
    RunKeyProductLoop<IsKeyPacked, false, TermCount>(arithmetic, unpacker, call, prefetch);
  } else {
    RunKeyProductLoop<IsKeyPacked, true, TermCount>(arithmetic, unpacker, call, prefetch);
  }
}

void RunPackedKeyProduct(const auto& arithmetic, const auto& unpacker, const KeyProductCall& call,
                         PrefetchQueue& prefetch) {
  static_assert(kMaxStreamedTermCount == 4);
  switch (call.product.term_count) {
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
