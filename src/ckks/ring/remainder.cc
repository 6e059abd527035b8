#include "ckks/ring/remainder.h"

#include <algorithm>

#include "ckks/ring/basis_conversion.h"
#include "ckks/ring/observer.h"

namespace keylease::ckks {
namespace {

bool IsMixedRadix(PrimeSet divisor) { return divisor.GetCount() <= kMaxMixedRadixPrimeCount; }

int64_t* GetSignedLimb(Polynomial& polynomial, size_t prime_index) {
  return reinterpret_cast<int64_t*>(polynomial.GetLimb(prime_index).data());
}

}  // namespace

Remainder::Remainder(const Context& context, const ParallelFor& parallel_for,
                     const RemainderRequest& request, const Trace& trace)
    : context_(&context),
      divisor_(request.divisor),
      trace_(trace),
      coefficients_(context.GetRingDegree(), {divisor_}) {
  ForEachPrime(parallel_for, divisor_, [&](size_t index) {
    context.GetKernels(index).InverseNtt(
        request.polynomial->GetLimb(index).data(), GetSignedLimb(coefficients_, index),
        IsMixedRadix(divisor_) ? 1 : GetConversionFactor(context, divisor_, index));
  });
  if (!IsMixedRadix(divisor_)) {
    coefficients_ = ConvertBasis(context, parallel_for, coefficients_, request.targets, trace);
    return;
  }
  if (divisor_.GetCount() == 2) {
    const uint64_t low_prime = context.GetParameters().GetPrime(divisor_.GetFirst());
    const LimbKernels& kernels = context.GetKernels(divisor_.GetLast());
    int64_t* const high = GetSignedLimb(coefficients_, divisor_.GetLast());
    kernels.ScaleDifference(high, GetSignedLimb(coefficients_, divisor_.GetFirst()), low_prime / 2,
                            kernels.GetModulus().Invert(low_prime), high);
  }
  if (trace.observer != nullptr) ReportMixedRadixFractions();
}

void Remainder::ReportMixedRadixFractions() const {
  const Parameters& parameters = context_->GetParameters();
  const size_t first = divisor_.GetFirst();
  const size_t last = divisor_.GetLast();
  const Coefficients digits = GetCoefficients(first);
  const auto high_prime = static_cast<double>(first == last ? 1 : parameters.GetPrime(last));
  const int64_t* const rows[] = {digits.low, digits.high};
  const double factors[] = {1 / (high_prime * static_cast<double>(digits.high_factor)),
                            1 / high_prime};
  const size_t widest = parameters.GetPrime(first) > parameters.GetPrime(last) ? first : last;
  trace_.observer->ObserveFractions(trace_.node, context_->GetKernels(widest),
                                    {rows, factors, divisor_.GetCount(), context_->GetRingDegree()},
                                    0);
}

Coefficients Remainder::GetCoefficients(size_t prime_index) const {
  const Parameters& parameters = context_->GetParameters();
  const auto get_limb = [this](size_t index) {
    return reinterpret_cast<const int64_t*>(coefficients_.GetLimb(index).data());
  };
  if (!IsMixedRadix(divisor_)) return {get_limb(prime_index), 0};
  const uint64_t low_prime = parameters.GetPrime(divisor_.GetFirst());
  return {.low = get_limb(divisor_.GetFirst()),
          .magnitude = std::max(low_prime, parameters.GetPrime(divisor_.GetLast())) / 2,
          .high = divisor_.GetCount() == 2 ? get_limb(divisor_.GetLast()) : nullptr,
          .high_factor = low_prime};
}

std::vector<Remainder> ComputeRemainders(const Context& context, const ParallelFor& parallel_for,
                                         std::span<const RemainderRequest> requests) {
  // Either the many small remainders share the threads, or the steps of each large one do.
  const bool are_small = std::all_of(requests.begin(), requests.end(), [](const auto& request) {
    return IsMixedRadix(request.divisor);
  });
  std::vector<Trace> traces;
  for (const auto& [polynomial, divisor, targets] : requests) {
    Trace& trace = traces.emplace_back(polynomial->GetTrace());
    if (trace.observer != nullptr)
      trace.node = trace.observer->BeginRemainder(trace, divisor, targets);
  }
  const ParallelFor sequential;
  std::vector<Remainder> remainders(requests.size());
  RunLoop(are_small ? parallel_for : sequential, requests.size(), [&](size_t index) {
    remainders[index] =
        Remainder(context, are_small ? sequential : parallel_for, requests[index], traces[index]);
  });
  return remainders;
}

size_t CountRemainderLimbs(PrimeSet divisor, PrimeSet targets) {
  return (IsMixedRadix(divisor) ? divisor : targets).GetCount();
}

}  // namespace keylease::ckks
