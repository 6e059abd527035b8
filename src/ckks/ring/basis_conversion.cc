// With centered y_i = x_i (D / q_i)^-1 modulo q_i, the integer is the sum of y_i D / q_i, minus D
// times the rounded sum of y_i / q_i. Every instruction set computes that quotient by the same
// floating-point steps, and so gives the same integer. One block of coefficients goes to all
// targets while it is in the L1 cache.

#include "ckks/ring/basis_conversion.h"

#include <algorithm>
#include <array>
#include <vector>

#include "ckks/kernels/limb_kernels.h"
#include "ckks/ring/observer.h"

namespace keylease::ckks {
namespace {

// A y_i that is too wide for the vector kernels takes two rows, split at this bit.
constexpr int kSplitBit = 30;
// The coefficients of one iteration of the parallel loop.
constexpr size_t kTaskSize = 4096;

bool IsTooWideForVectors(const LimbKernels& kernels) {
  return kernels.GetModulus().GetBitCount() > kMaxVectorPrimeBits;
}

class BasisConverter {
 public:
  BasisConverter(const Context& context, const Polynomial& scaled, Polynomial& output,
                 const Trace& trace)
      : trace_(trace), first_kernels_(context.GetKernels(scaled.GetPrimes().GetFirst())) {
    const Parameters& parameters = context.GetParameters();
    const PrimeSet divisor = scaled.GetPrimes();
    for (const size_t index : divisor) {
      const bool is_split = IsTooWideForVectors(context.GetKernels(index));
      sources_.push_back(
          {reinterpret_cast<const int64_t*>(scaled.GetLimb(index).data()), is_split});
      const double reciprocal = 1 / static_cast<double>(parameters.GetPrime(index));
      fraction_factors_.push_back(reciprocal);
      if (is_split) fraction_factors_.push_back(reciprocal * (1 << kSplitBit));
    }
    fraction_factors_.push_back(-1);
    for (const size_t index : output.GetPrimes()) {
      const LimbKernels& kernels = context.GetKernels(index);
      const Modulus& modulus = kernels.GetModulus();
      std::vector<uint64_t> factors;
      factors.reserve(GetRowCount() + 1);
      for (const size_t source_index : divisor) {
        const uint64_t factor = parameters.ReduceProduct(divisor - PrimeSet{source_index}, index);
        factors.push_back(factor);
        if (!sources_[divisor.GetPosition(source_index)].is_split) continue;
        factors.push_back(modulus.Multiply(factor, uint64_t{1} << kSplitBit));
      }
      factors.push_back(modulus.Negate(parameters.ReduceProduct(divisor, index)));
      factors.emplace_back();
      kernels.EncodeRowFactors(GetRowCount(), factors.data());
      target_groups_[IsTooWideForVectors(kernels) ? 1 : 0].push_back(
          {&kernels, reinterpret_cast<int64_t*>(output.GetLimb(index).data()), std::move(factors)});
    }
  }

  void ConvertRange(size_t begin, size_t end) const {
    const size_t row_count = GetRowCount();
    const size_t split_count = row_count - 1 - sources_.size();
    // The prepared rows, the quotients, and the halves of the split sources.
    const Block scratch((row_count + 1 + 2 * split_count) * kRowSize * sizeof(uint64_t));
    int64_t* const quotients = scratch.GetData<int64_t>() + row_count * kRowSize;
    std::vector<const int64_t*> rows(row_count, quotients);
    for (size_t offset = begin; offset < end; offset += kRowSize) {
      SelectRows(offset, quotients + kRowSize, rows.data());
      Fractions fractions{rows.data(), fraction_factors_.data(), row_count - 1, kRowSize};
      first_kernels_.RoundFractions(fractions, quotients);
      ++fractions.row_count;
      if (trace_.observer != nullptr)
        trace_.observer->ObserveFractions(trace_.node, first_kernels_, fractions, offset);
      for (const std::vector<Target>& targets : target_groups_) {
        for (size_t row = 0; row < row_count && !targets.empty(); ++row) {
          targets.front().kernels->PrepareRow(rows[row], scratch.GetData() + row * kRowSize);
        }
        for (const Target& target : targets) {
          target.kernels->SumRows(scratch.GetData(), target.factors.data(), row_count,
                                  target.limb + offset);
        }
      }
    }
  }

 private:
  struct Source {
    const int64_t* limb;
    bool is_split;
  };
  struct Target {
    const LimbKernels* kernels;
    int64_t* limb;
    // From EncodeRowFactors.
    std::vector<uint64_t> factors;
  };

  // The last row is the quotient, and the others are the y_i.
  size_t GetRowCount() const { return fraction_factors_.size(); }

  void SelectRows(size_t offset, int64_t* halves, const int64_t** rows) const {
    for (const Source& source : sources_) {
      if (!source.is_split) {
        *rows++ = source.limb + offset;
        continue;
      }
      for (size_t index = 0; index < kRowSize; ++index) {
        halves[index] = source.limb[offset + index] & ((int64_t{1} << kSplitBit) - 1);
        halves[kRowSize + index] = source.limb[offset + index] >> kSplitBit;
      }
      *rows++ = halves;
      *rows++ = halves + kRowSize;
      halves += 2 * kRowSize;
    }
  }

  const Trace trace_;
  const LimbKernels& first_kernels_;
  std::vector<Source> sources_;
  // The targets of each group have kernels of one instruction set.
  std::array<std::vector<Target>, 2> target_groups_;
  // By row, what it adds to the integer over D.
  std::vector<double> fraction_factors_;
};

}  // namespace

uint64_t GetConversionFactor(const Context& context, PrimeSet divisor, size_t prime_index) {
  return context.GetKernels(prime_index)
      .GetModulus()
      .Invert(context.GetParameters().ReduceProduct(divisor - PrimeSet{prime_index}, prime_index));
}

Polynomial ConvertBasis(const Context& context, const ParallelFor& parallel_for,
                        const Polynomial& scaled, PrimeSet targets, const Trace& trace) {
  const size_t degree = context.GetRingDegree();
  Polynomial output(degree, {targets});
  const BasisConverter converter(context, scaled, output, trace);
  const size_t task_size = parallel_for ? std::min(degree, kTaskSize) : degree;
  RunLoop(parallel_for, degree / task_size, [&](size_t index) {
    converter.ConvertRange(index * task_size, (index + 1) * task_size);
  });
  return output;
}

}  // namespace keylease::ckks
