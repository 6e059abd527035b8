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

struct KeyProductCall {
  KeyProduct product;
  size_t count;
  size_t ring_degree;
  int bit_count;
};

// A `TermCount` of zero stands for any count. The others are unrolled, and stream their keys.
// Each step works on two vectors, to hide the latency of the accumulators.
template <typename Arithmetic, bool IsKeyPacked, bool HasWeights, size_t TermCount>
[[gnu::flatten, gnu::noinline]] void RunKeyProductLoop(const Arithmetic arithmetic,
                                                       const typename Arithmetic::Unpacker unpacker,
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
  const Vector addend_factor = Arithmetic::Broadcast(product.addend_factor);
  const size_t key_bit_count = IsKeyPacked ? call.bit_count : 64;
  PrefetchQueue queue = prefetch;
  const size_t burst_count = queue.GetBurstCount(kStep * (product.term_count == 0 ? 1 : TermCount));
  const size_t term_burst_count = queue.GetBurstCount(kStep);
  const auto for_each_sum = [](const auto& body) {
    Unroll<2>([&](auto part) { Unroll<2>([&](auto half) { body(part, half); }); });
  };

  for (size_t index = 0; index < call.count; index += kStep) {
    queue.Advance(burst_count);
    const Permutation permutations[2] = {Permutation(product.source_indices + index),
                                         Permutation(product.source_indices + index + kLaneCount)};
    const auto get_output = [&](size_t part, size_t half) {
      return product.outputs[half] + index + part * kLaneCount;
    };
    Accumulator outputs[2][2] = {};
    if (product.accumulates) {
      for_each_sum([&](size_t part, size_t half) {
        outputs[part][half] = Arithmetic::StartSum(Arithmetic::Load(get_output(part, half)));
      });
    }
    Accumulator unweighted[2][2] = {};
    auto& sums = HasWeights ? unweighted : outputs;
    const auto add_term = [&](const DigitTerm& term) {
      for (const uint8_t* key : term.key_halves) {
        Unroll<(kStep + 7) / 8>([&](auto line) {
          PrefetchLine(key + index * key_bit_count / 8 + kKeyPrefetchBytes +
                       kCacheLineBytes * line);
        });
      }
      const Vector digits[2] = {permutations[0].Load(term.digit), permutations[1].Load(term.digit)};
      for_each_sum([&](size_t part, size_t half) {
        const uint8_t* key = term.key_halves[half];
        const size_t offset = index + part * kLaneCount;
        arithmetic.AddProduct(
            digits[part],
            IsKeyPacked ? unpacker.Load(key, offset)
                        : Arithmetic::Load(reinterpret_cast<const uint64_t*>(key) + offset),
            sums[part][half]);
      });
    };
    Unroll<2>([&](auto half) {
      if (product.addends[half] == nullptr) return;
      Unroll<2>([&](auto part) {
        arithmetic.AddProduct(permutations[part].Load(product.addends[half]), addend_factor,
                              sums[part][half]);
      });
    });
    if constexpr (TermCount > 0) {
      Unroll<TermCount>([&](auto term_index) {
        if constexpr (term_index == Arithmetic::kMaxSumLength) {
          for_each_sum([&](size_t part, size_t half) { arithmetic.Fold(sums[part][half]); });
        }
        add_term(short_terms[term_index]);
      });
    } else {
      ForEachTerm(arithmetic, product.term_count, sums, [&](size_t term_index) {
        queue.Advance(term_burst_count);
        add_term(product.terms[term_index]);
      });
    }
    if constexpr (HasWeights) {
      const size_t offset = product.weight_offset + index;
      const Vector weights[2] = {
          LoadFactor<Arithmetic>(product.weights, call.ring_degree, offset),
          LoadFactor<Arithmetic>(product.weights, call.ring_degree, offset + kLaneCount)};
      for_each_sum([&](size_t part, size_t half) {
        arithmetic.AddProduct(arithmetic.template ReduceToFactor<kIsShort>(sums[part][half]),
                              weights[part], outputs[part][half]);
      });
    }
    for_each_sum([&](size_t part, size_t half) {
      Arithmetic::Store(arithmetic.template Reduce < kIsShort || HasWeights > (outputs[part][half]),
                        get_output(part, half));
    });
  }
  prefetch = queue;
}

template <typename Arithmetic>
void RunKeyProduct(const Arithmetic& arithmetic, const typename Arithmetic::Unpacker& unpacker,
                   const KeyProductCall& call, PrefetchQueue& prefetch) {
  const KeyProduct& product = call.product;
  const auto run = [&]<bool IsKeyPacked, size_t TermCount>() {
    if (product.weights.residues == nullptr) {
      RunKeyProductLoop<Arithmetic, IsKeyPacked, false, TermCount>(arithmetic, unpacker, call,
                                                                   prefetch);
    } else {
      RunKeyProductLoop<Arithmetic, IsKeyPacked, true, TermCount>(arithmetic, unpacker, call,
                                                                  prefetch);
    }
  };
  if (!product.is_key_packed) return run.template operator()<false, 0>();
  if (product.term_count == 1) return run.template operator()<true, 1>();
  if (product.term_count == 2) return run.template operator()<true, 2>();
  if (product.term_count == 3) return run.template operator()<true, 3>();
  static_assert(kMaxStreamedTermCount == 4);
  if (product.term_count == 4) return run.template operator()<true, 4>();
  run.template operator()<true, 0>();
}

}  // namespace keylease::ckks
