// The kernels of a linear check, written once over an `Arithmetic` type (see generic_kernels.h).
#pragma once

#include "ckks/kernels/generic_fractions.h"
#include "ckks/kernels/generic_key_product.h"
#include "ckks/kernels/limb_kernels.h"

namespace keylease::ckks {

template <typename Arithmetic>
class GenericCheck {
 public:
  using Unpacker = typename Arithmetic::Unpacker;

  GenericCheck(const Arithmetic& arithmetic, const Unpacker& unpacker, uint64_t prime,
               size_t ring_degree)
      : arithmetic_(arithmetic), unpacker_(unpacker), prime_(prime), ring_degree_(ring_degree) {}

  // The weights are words, or bit-packed bytes.
  [[gnu::flatten]] uint64_t ComputeDotProduct(const auto* weights, const uint64_t* residues) const {
    const Arithmetic arithmetic = arithmetic_;
    const Unpacker unpacker = unpacker_;
    Accumulator sums[kVectorCount];
    StartSums(arithmetic, sums);
    RunSummingLoop<kVectorCount>(arithmetic, sums, [&](size_t index) {
      Unroll<kVectorCount>([&](auto part) {
        const size_t offset = index + part * kLaneCount;
        arithmetic.AddProduct(LoadWeights(unpacker, weights, offset),
                              Arithmetic::Load(residues + offset), sums[part]);
      });
    });
    Vector sum = Arithmetic::Broadcast(0);
    Unroll<kVectorCount>(
        [&](auto part) { sum = arithmetic.Add(sum, arithmetic.Reduce(sums[part])); });
    return SumLanes(sum);
  }

  ProductSums ReadProduct(const ProductReading& reading) const {
    if (reading.cubic_coefficients != nullptr) return ReadProductOf<2, 0, false>(reading);
    if (reading.right_count == 1) return ReadProductOf<1, 1, false>(reading);
    if (reading.product.left_count == 3) return ReadProductOf<3, 2, false>(reading);
    return reading.is_square ? ReadProductOf<2, 2, true>(reading)
                             : ReadProductOf<2, 2, false>(reading);
  }

  [[gnu::flatten]] static double SumFractions(const Fractions fractions, const double* weights,
                                              double max_magnitude) {
    Doubles sums[kVectorCount] = {};
    Doubles max_squares[kVectorCount] = {};
    FractionLanes::ForEachVector(fractions, [&](size_t part, size_t offset, Doubles values) {
      if (part * kLaneCount % kLineWordCount == 0)
        PrefetchLine(weights + offset + kPrefetchDistance);
      sums[part] += values * FractionLanes::template LoadLanes<Doubles>(weights + offset);
      const Doubles squares = values * values;
      max_squares[part] = squares > max_squares[part] ? squares : max_squares[part];
    });
    for (size_t part = 1; part < kVectorCount; ++part) {
      sums[0] += sums[part];
      max_squares[0] = max_squares[part] > max_squares[0] ? max_squares[part] : max_squares[0];
    }
    double sum = 0;
    bool is_in_range = true;
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      sum += sums[0][lane];
      is_in_range &= max_squares[0][lane] <= max_magnitude * max_magnitude;
    }
    return is_in_range ? sum : __builtin_nan("");
  }

  [[gnu::flatten]] static void StoreFractions(const Fractions fractions, double* output) {
    FractionLanes::ForEachVector(fractions, [&](size_t /*part*/, size_t offset, Doubles values) {
      __builtin_memcpy(output + offset, &values, sizeof(values));
    });
  }

 private:
  using Vector = typename Arithmetic::Vector;
  using Accumulator = typename Arithmetic::Accumulator;

  static constexpr size_t kLaneCount = Arithmetic::kLaneCount;
  // Independent sums, which hide the latency of an accumulator.
  static constexpr size_t kVectorCount = 4;
  static constexpr size_t kLineWordCount = kCacheLineBytes / sizeof(uint64_t);
  // In words. The weights come from memory, and everything else from a cache.
  static constexpr size_t kPrefetchDistance = 256;

  using FractionLanes = GenericFractions<Arithmetic>;
  using Doubles = typename FractionLanes::Doubles;
  static_assert(FractionLanes::kVectorCount == kVectorCount);

  // A residue that enters two sums must be read once, or a flip between the reads would escape.
  static Vector LoadOnce(const uint64_t* source) {
    Vector residues = Arithmetic::Load(source);
    if constexpr (kLaneCount == 1) {  // NOLINT(bugprone-branch-clone)
      asm("" : "+r"(residues));
    } else {
      asm("" : "+v"(residues));
    }
    return residues;
  }

  static Vector LoadWeights(const Unpacker& /*unpacker*/, const uint64_t* weights, size_t index) {
    PrefetchLine(weights + index + kPrefetchDistance);
    return Arithmetic::Load(weights + index);
  }
  static Vector LoadWeights(const Unpacker& unpacker, const uint8_t* weights, size_t index) {
    PrefetchLine(weights + (index / 8 * unpacker.GetBitCount()) +
                 kPrefetchDistance * sizeof(uint64_t));
    return unpacker.Load(weights, index);
  }

  // Calls add_products(index) for every `StepVectorCount`-th vector of a limb. Each call may add
  // one product to each of `sums`.
  template <size_t StepVectorCount, size_t SumCount, typename AddProducts>
  void RunSummingLoop(const Arithmetic& arithmetic, Accumulator (&sums)[SumCount],
                      const AddProducts& add_products) const {
    constexpr size_t kStep = StepVectorCount * kLaneCount;
    const size_t count = ring_degree_;
    for (size_t index = 0; index < count;) {
      const size_t fold_index = index + Arithmetic::kMaxSumLength * kStep;
      for (const size_t end = fold_index < count ? fold_index : count; index < end;
           index += kStep) {
        add_products(index);
      }
      Unroll<SumCount>([&](auto position) { arithmetic.Fold(sums[position]); });
    }
  }

  uint64_t SumLanes(Vector residues) const {
    uint64_t lanes[kLaneCount];
    Arithmetic::Store(residues, lanes);
    uint64_t sum = 0;
    for (const uint64_t lane : lanes) sum += lane;
    return sum % prime_;
  }

  // A `RightCount` of zero stands for a cubic.
  template <size_t LeftCount, size_t RightCount, bool IsSquare>
  [[gnu::flatten, gnu::noinline]] ProductSums ReadProductOf(const ProductReading reading) const {
    constexpr size_t kOutputCount = RightCount == 0 ? 4 : LeftCount + RightCount - 1;
    constexpr size_t kOperandCount = LeftCount + (IsSquare || RightCount == 1 ? 0 : RightCount);
    const Arithmetic arithmetic = arithmetic_;
    const Unpacker unpacker = unpacker_;
    const TensorProduct& product = reading.product;
    // Of the operands, the outputs, and the product of the operands' sums.
    Accumulator sums[kOperandCount + kOutputCount + 1];
    StartSums(arithmetic, sums);
    Vector output_total = Arithmetic::Broadcast(0);
    Vector coefficients[3] = {};
    if constexpr (RightCount == 0) {
      Unroll<3>([&](auto power) {
        coefficients[power] = Arithmetic::Broadcast(reading.cubic_coefficients[power]);
      });
    }
    RunSummingLoop<1>(arithmetic, sums, [&](size_t index) {
      const Vector weights = LoadWeights(unpacker, reading.operand_weights, index);
      Vector totals[2];
      Unroll<IsSquare ? LeftCount : LeftCount + RightCount>([&](auto position) {
        constexpr size_t kSide = position < LeftCount ? 0 : 1;
        constexpr size_t kPower = position - kSide * LeftCount;
        const Vector residues =
            kSide == 1 && RightCount == 1
                ? LoadFactor<Arithmetic>(product.mask, ring_degree_, index)
                : LoadOnce((kSide == 0 ? product.left : product.right)[kPower] + index);
        if constexpr (position < kOperandCount)
          arithmetic.AddProduct(weights, residues, sums[position]);
        totals[kSide] = kPower == 0 ? residues : arithmetic.Add(totals[kSide], residues);
      });
      // With a mask, this would be the product's own multiplication, which a defect would repeat.
      if constexpr (RightCount == 1) totals[0] = arithmetic.Add(totals[0], totals[0]);
      if constexpr (RightCount == 0) {
        totals[1] = arithmetic.NormalizeProduct(arithmetic.MultiplyAdd(
            arithmetic.MultiplyAdd(totals[0], coefficients[2], coefficients[1]), totals[0],
            coefficients[0]));
      }
      arithmetic.AddProduct(totals[0], totals[IsSquare ? 0 : 1],
                            sums[kOperandCount + kOutputCount]);
      Unroll<kOutputCount>([&](auto power) {
        const uint8_t* const packed = reading.output_weights[power];
        const Vector residues = LoadOnce(product.outputs[power] + index);
        arithmetic.AddProduct(packed == nullptr ? weights : LoadWeights(unpacker, packed, index),
                              residues, sums[kOperandCount + power]);
        totals[0] = power == 0 ? residues : arithmetic.Add(totals[0], residues);
      });
      output_total = arithmetic.Add(output_total, totals[0]);
    });
    if constexpr (RightCount == 1) output_total = arithmetic.Add(output_total, output_total);
    const auto get_sum = [&](size_t position) {
      return SumLanes(arithmetic.Reduce(sums[position]));
    };
    ProductSums result{.is_consistent =
                           get_sum(kOperandCount + kOutputCount) == SumLanes(output_total)};
    Unroll<kOperandCount>([&](auto position) { result.operands[position] = get_sum(position); });
    Unroll<kOutputCount>(
        [&](auto power) { result.outputs[power] = get_sum(kOperandCount + power); });
    return result;
  }

  const Arithmetic arithmetic_;
  const Unpacker unpacker_;
  const uint64_t prime_;
  const size_t ring_degree_;
};

}  // namespace keylease::ckks
