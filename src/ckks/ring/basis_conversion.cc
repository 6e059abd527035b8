// With y_i = x_i (D / q_i)^-1 modulo q_i, the integer is the sum of y_i D / q_i, minus D times the
// rounded sum of y_i / q_i. That quotient is computed in fixed point, so every instruction set
// gives the same integer. One block of coefficients goes to all targets while it is in the L1
// cache.

#include "ckks/ring/basis_conversion.h"

#include <algorithm>
#include <vector>

#include "ckks/kernels/limb_kernels.h"
#include "ckks/ring/observer.h"

namespace keylease::ckks {
namespace {

// A y_i that is too wide for the vector kernels takes two rows, split at this bit.
constexpr int kSplitBit = 30;
// The coefficients of one iteration of the parallel loop.
constexpr size_t kTaskSize = 4096;

class BasisConverter {
 public:
  BasisConverter(const Context& context, const Polynomial& coefficients, Polynomial& output,
                 const Trace& trace)
      : trace_(trace) {
    const Parameters& parameters = context.GetParameters();
    const PrimeSet divisor = coefficients.GetPrimes();
    for (const size_t index : divisor) {
      const LimbKernels& kernels = context.GetKernels(index);
      const Modulus& modulus = kernels.GetModulus();
      sources_.push_back(
          {&kernels, reinterpret_cast<const int64_t*>(coefficients.GetLimb(index).data()),
           modulus.Invert(parameters.ReduceProduct(divisor - PrimeSet{index}, index)),
           modulus.GetBitCount() > kMaxVectorPrimeBits});
      row_count_ += sources_.back().is_split ? 2 : 1;
      const double reciprocal = 1 / static_cast<double>(modulus.GetValue());
      fraction_factors_.push_back(reciprocal);
      if (sources_.back().is_split) fraction_factors_.push_back(reciprocal * (1 << kSplitBit));
    }
    for (const size_t index : output.GetPrimes()) {
      Target& target = targets_.emplace_back(
          Target{&context.GetKernels(index), output.GetLimb(index).data(), {}});
      const Modulus& modulus = target.kernels->GetModulus();
      target.factors.push_back(modulus.Negate(parameters.ReduceProduct(divisor, index)));
      for (const size_t source_index : divisor) {
        const uint64_t factor = parameters.ReduceProduct(divisor - PrimeSet{source_index}, index);
        target.factors.push_back(factor);
        if (!sources_[divisor.GetPosition(source_index)].is_split) continue;
        target.factors.push_back(modulus.Multiply(factor, uint64_t{1} << kSplitBit));
      }
    }
  }

  void ConvertRange(size_t begin, size_t end) const {
    const Block rows(row_count_ * kRowSize * sizeof(uint64_t));
    std::vector<const int64_t*> observed_rows(trace_.observer != nullptr ? row_count_ : 0);
    for (size_t index = 0; index < observed_rows.size(); ++index) {
      observed_rows[index] = rows.GetData<int64_t>() + index * kRowSize;
    }
    for (size_t offset = begin; offset < end; offset += kRowSize) {
      FillRows(offset, rows.GetData());
      if (trace_.observer != nullptr) {
        trace_.observer->ObserveFractions(
            trace_.node, *sources_.front().kernels,
            {observed_rows.data(), fraction_factors_.data(), row_count_, kRowSize}, offset);
      }
      for (const Target& target : targets_) {
        target.kernels->SumRows(rows.GetData(), target.factors.data(), row_count_,
                                target.limb + offset);
      }
    }
  }

 private:
  struct Source {
    const LimbKernels* kernels;
    const int64_t* limb;
    uint64_t factor;
    bool is_split;
  };
  struct Target {
    const LimbKernels* kernels;
    uint64_t* limb;
    // By row.
    std::vector<uint64_t> factors;
  };

  // The first row is the quotient, and the others are the y_i.
  void FillRows(size_t offset, uint64_t* rows) const {
    std::fill_n(rows, kRowSize, uint64_t{1} << (kFractionBits - 1));
    uint64_t* row = rows + kRowSize;
    for (const Source& source : sources_) {
      source.kernels->ScaleRow(source.limb + offset, source.factor, row, rows);
      for (size_t index = 0; source.is_split && index < kRowSize; ++index) {
        row[kRowSize + index] = row[index] >> kSplitBit;
        row[index] &= (uint64_t{1} << kSplitBit) - 1;
      }
      row += source.is_split ? 2 * kRowSize : kRowSize;
    }
    for (size_t index = 0; index < kRowSize; ++index) rows[index] >>= kFractionBits;
  }

  const Trace trace_;
  std::vector<Source> sources_;
  std::vector<Target> targets_;
  size_t row_count_ = 1;
  // By row, what it adds to the integer over D.
  std::vector<double> fraction_factors_ = {-1};
};

}  // namespace

Polynomial ConvertBasis(const Context& context, const ParallelFor& parallel_for,
                        const Polynomial& coefficients, PrimeSet targets, const Trace& trace) {
  const size_t degree = context.GetRingDegree();
  Polynomial output(degree, {targets});
  const BasisConverter converter(context, coefficients, output, trace);
  const size_t task_size = parallel_for ? std::min(degree, kTaskSize) : degree;
  RunLoop(parallel_for, degree / task_size, [&](size_t index) {
    converter.ConvertRange(index * task_size, (index + 1) * task_size);
  });
  return output;
}

}  // namespace keylease::ckks
