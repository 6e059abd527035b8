// The arithmetic of Evaluator. Its key switches are in evaluator_switches.cc.

#include "ckks/evaluator/evaluator.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "absl/container/inlined_vector.h"
#include "ckks/errors.h"
#include "ckks/evaluator/limb_operations.h"
#include "ckks/evaluator/operand_checks.h"
#include "ckks/ring/division.h"
#include "ckks/ring/observer.h"
#include "ckks/ring/remainder.h"

namespace keylease::ckks {
namespace {

// A shorter element-wise pass ends before other threads have woken up.
constexpr size_t kMinParallelResidueCount = size_t{1} << 19;

// ForEachPrime for one pass over a polynomial.
template <typename Body>
void RunPass(const Context& context, const ParallelFor& parallel_for, PrimeSet primes,
             const Body& body) {
  const ParallelFor sequential;
  const bool is_long = primes.GetCount() * context.GetRingDegree() >= kMinParallelResidueCount;
  ForEachPrime(is_long ? parallel_for : sequential, primes, body);
}

// Writes left + integer * right, each lifted to the special primes of `output`. An operand that is
// null counts as zero.
void AddLifted(const Context& context, const ParallelFor& parallel_for, const Polynomial* left,
               const Polynomial* right, double integer, Polynomial& output) {
  const size_t degree = context.GetRingDegree();
  const auto get_lift_factor = [&](const Polynomial* operand, size_t index) -> uint64_t {
    if (operand == nullptr) return 0;
    return GetLiftFactor(context, operand->GetBasis(), output.GetBasis(), index);
  };
  const auto get_left_factor = [&](size_t index) { return get_lift_factor(left, index); };
  const auto get_right_factor = [&](size_t index) {
    const Modulus& modulus = context.GetKernels(index).GetModulus();
    return modulus.Multiply(get_lift_factor(right, index), modulus.ReduceDouble(integer));
  };
  const auto get_trace = [](const Polynomial* operand) {
    return operand != nullptr ? &operand->GetTrace() : nullptr;
  };
  output.SetTrace(TraceSum(output.GetPrimes(), {{get_trace(left), get_left_factor},
                                                {get_trace(right), get_right_factor}}));
  RunPass(context, parallel_for, output.GetPrimes(), [&](size_t index) {
    const LimbKernels& kernels = context.GetKernels(index);
    const Modulus& modulus = kernels.GetModulus();
    const uint64_t left_factor = get_left_factor(index);
    const uint64_t right_factor = get_right_factor(index);
    uint64_t* limb = output.GetLimb(index).data();
    if (left_factor == 0 && right_factor == 0) {
      std::fill_n(limb, degree, 0);
      return;
    }
    // An operand with factor zero may have no such limb, so the other's stands in.
    const uint64_t* left_limb = (left_factor != 0 ? left : right)->FindLimb(index);
    const uint64_t* right_limb = (right_factor != 0 ? right : left)->FindLimb(index);
    if (left_factor == 1 && right_factor == 0) {
      if (left_limb != limb) std::copy_n(left_limb, degree, limb);
    } else if (left_factor == 1 && right_factor == 1) {
      kernels.Add(left_limb, right_limb, degree, limb);
    } else if (left_factor == 1 && right_factor == modulus.GetValue() - 1) {
      kernels.Subtract(left_limb, right_limb, degree, limb);
    } else {
      kernels.Combine(left_limb, left_factor, right_limb, right_factor, degree, limb);
    }
  });
}

// The basis of a sum or product.
absl::StatusOr<Basis> GetCommonBasis(const Basis& left, const Basis& right) {
  const Basis basis{left.data & right.data, left.special | right.special};
  if (!basis.data.IsEmpty() &&
      (left.special == right.special || left.special.IsEmpty() || right.special.IsEmpty())) {
    return basis;
  }
  return MakeArgumentError("cannot combine a ciphertext on {} with one on {}", DescribeBasis(left),
                           DescribeBasis(right));
}

// target += integer * operand, where `integer` has scale `scale`.
absl::Status AddCiphertext(const Context& context, const ParallelFor& parallel_for,
                           const Ciphertext& operand, double integer, double scale,
                           Ciphertext& target) {
  KL_RETURN_IF_ERROR(CheckCiphertext(context, target));
  KL_RETURN_IF_ERROR(CheckCiphertext(context, operand));
  KL_RETURN_IF_ERROR(CheckEqualScales(target.scale, operand.scale * scale));
  KL_ASSIGN_OR_RETURN(const Basis basis, GetCommonBasis(target.GetBasis(), operand.GetBasis()));
  const size_t old_count = target.polynomials.size();
  target.polynomials.resize(std::max(old_count, operand.polynomials.size()));
  for (size_t index = 0; index < target.polynomials.size(); ++index) {
    Polynomial& left = target.polynomials[index];
    const Polynomial* right =
        index < operand.polynomials.size() ? &operand.polynomials[index] : nullptr;
    if (index < old_count && left.GetBasis().special == basis.special) {
      left.Truncate(basis);
      if (right != nullptr) AddLifted(context, parallel_for, &left, right, integer, left);
    } else {
      Polynomial sum(context.GetRingDegree(), basis);
      AddLifted(context, parallel_for, index < old_count ? &left : nullptr, right, integer, sum);
      left = std::move(sum);
    }
  }
  return absl::OkStatus();
}

// Returns the trace of the product's first result, and gives each of `results` its own.
Trace TraceProduct(std::span<const Polynomial> left, std::span<const Polynomial> right,
                   std::span<Polynomial> results) {
  Observer* observer = left.front().GetTrace().observer;
  if (observer == nullptr && !right.empty()) observer = right.front().GetTrace().observer;
  if (observer == nullptr) return {};
  uint32_t node = observer->BeginProduct(left, right, results.front().GetPrimes());
  for (Polynomial& result : results) result.SetTrace({observer, node++});
  return results.front().GetTrace();
}

absl::StatusOr<double> RoundScalar(double value, double scale) {
  KL_RETURN_IF_ERROR(ValidateScale(scale));
  const double integer = std::round(value * scale);
  if (std::isfinite(integer)) return integer;
  return MakeArgumentError("the scalar {} is not finite at scale {}", value, scale);
}

Trace TraceProductSum(std::span<const PlaintextProduct> products, size_t power, PrimeSet primes) {
  absl::InlinedVector<SumTerm, kMaxCyclicTermCount> terms;
  for (const auto& [ciphertext, plaintext] : products) {
    terms.push_back({&ciphertext->polynomials[power].GetTrace(), kGetUnitFactor, plaintext});
  }
  return TraceSum(primes, terms);
}

void TraceProductSum(std::span<const PlaintextProduct> products, Ciphertext& result) {
  for (size_t power = 0; power < result.polynomials.size(); ++power) {
    result.polynomials[power].SetTrace(
        TraceProductSum(products, power, result.GetBasis().GetPrimes()));
  }
}

std::vector<PlaintextProduct> ShiftPlaintexts(std::span<const PlaintextProduct> products,
                                              size_t shift) {
  std::vector<PlaintextProduct> shifted(products.begin(), products.end());
  for (size_t index = 0; index < products.size(); ++index) {
    shifted[index].plaintext = products[(index + shift) % products.size()].plaintext;
  }
  return shifted;
}

// With a `multiplier`, it adds that multiple of the sum to `result`.
void SumLimbProducts(const Context& context, std::span<const PlaintextProduct> products,
                     size_t index, Ciphertext& result, std::optional<uint64_t> multiplier = {}) {
  const size_t polynomial_count = result.polynomials.size();
  std::vector<ProductTerm> terms(products.size());
  // Two polynomials at a time.
  for (size_t lower = 0; lower < polynomial_count; lower += 2) {
    const size_t upper = std::min(lower + 1, polynomial_count - 1);
    std::transform(products.begin(), products.end(), terms.begin(), [&](const auto& product) {
      const std::vector<Polynomial>& polynomials = product.ciphertext->polynomials;
      return ProductTerm{GetPlaintextFactor(context, *product.plaintext, index),
                         {polynomials[lower].FindLimb(index), polynomials[upper].FindLimb(index)}};
    });
    uint64_t* const outputs[] = {result.polynomials[lower].GetLimb(index).data(),
                                 result.polynomials[upper].GetLimb(index).data()};
    SumManyProducts(context.GetKernels(index), terms, {outputs, upper - lower + 1},
                    multiplier.has_value(), 0, context.GetRingDegree() / 2, multiplier.value_or(1));
  }
}

void MultiplyLimbsCyclically(const Context& context, std::span<const PlaintextProduct> products,
                             size_t prime_index, std::vector<Ciphertext>& sums) {
  std::vector<Factor> factors;
  std::vector<const uint64_t*> operands;
  for (const auto& [ciphertext, plaintext] : products) {
    factors.push_back(GetPlaintextFactor(context, *plaintext, prime_index));
    for (const Polynomial& polynomial : ciphertext->polynomials) {
      operands.push_back(polynomial.FindLimb(prime_index));
    }
  }
  std::vector<uint64_t*> outputs;
  for (Ciphertext& sum : sums) {
    for (Polynomial& polynomial : sum.polynomials) {
      outputs.push_back(polynomial.GetLimb(prime_index).data());
    }
  }
  const Block scratch(GetCyclicScratchBytes(products.size()));
  context.GetKernels(prime_index)
      .MultiplyCyclically({products.size(), sums.size(), factors.data(), operands.data(),
                           outputs.data(), scratch.GetData()});
}

}  // namespace

double GetScaleFactor(const Parameters& parameters, PrimeSet data, PrimeSet kept) {
  long double factor = 1;
  for (const size_t index : kept - data) factor *= parameters.GetPrime(index);
  for (const size_t index : data - kept) factor /= parameters.GetPrime(index);
  return static_cast<double>(factor);
}

Evaluator::Evaluator(std::shared_ptr<const Context> context, ParallelFor parallel_for)
    : context_(std::move(context)), parallel_for_(std::move(parallel_for)) {}

absl::Status Evaluator::AddInPlace(Ciphertext& target, const Ciphertext& operand) const {
  const Tag tag = target.tag + operand.tag;
  KL_RETURN_IF_ERROR(AddCiphertext(*context_, parallel_for_, operand, 1, 1, target));
  target.tag = tag;
  return absl::OkStatus();
}

absl::Status Evaluator::AddMultipleInPlace(Ciphertext& target, const Ciphertext& operand,
                                           double value, double scale) const {
  KL_ASSIGN_OR_RETURN(const double integer, RoundScalar(value, scale));
  return AddCiphertext(*context_, parallel_for_, operand, integer, scale, target);
}

absl::Status Evaluator::AddPlaintextInPlace(Ciphertext& target, const Plaintext& plaintext) const {
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, target));
  const Basis& basis = target.GetBasis();
  KL_RETURN_IF_ERROR(CheckPlaintext(*context_, plaintext, basis.data));
  KL_RETURN_IF_ERROR(CheckEqualScales(target.scale, plaintext.scale));
  const auto get_factor = [&](size_t index) { return GetLiftFactor(*context_, {}, basis, index); };
  Polynomial& c0 = target.polynomials[0];
  for (const size_t index : basis.data) {
    context_->GetKernels(index).AddScaledFactor(GetPlaintextFactor(*context_, plaintext, index),
                                                get_factor(index), c0.GetLimb(index).data());
  }
  c0.SetTrace(TraceSum(c0.GetPrimes(), {{&c0.GetTrace()}, {nullptr, get_factor, &plaintext}}));
  return absl::OkStatus();
}

absl::Status Evaluator::AddScalarInPlace(Ciphertext& target, double value) const {
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, target));
  KL_ASSIGN_OR_RETURN(const double integer, RoundScalar(value, target.scale));
  const auto get_addend = [&](size_t index) {
    const Modulus& modulus = context_->GetKernels(index).GetModulus();
    return modulus.Multiply(modulus.ReduceDouble(integer),
                            GetLiftFactor(*context_, {}, target.GetBasis(), index));
  };
  Polynomial& c0 = target.polynomials[0];
  RunPass(*context_, parallel_for_, target.GetBasis().data, [&](size_t index) {
    const std::span<uint64_t> limb = c0.GetLimb(index);
    context_->GetKernels(index).Scale(limb.data(), 1, get_addend(index), limb.size(), limb.data());
  });
  c0.SetTrace(TraceSum(c0.GetPrimes(), {{&c0.GetTrace()}, {nullptr, get_addend}}));
  return absl::OkStatus();
}

absl::Status Evaluator::MultiplyScalarInPlace(Ciphertext& target, double value,
                                              double scale) const {
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, target));
  KL_ASSIGN_OR_RETURN(const double integer, RoundScalar(value, scale));
  const auto get_factor = [&](size_t index) {
    return context_->GetKernels(index).GetModulus().ReduceDouble(integer);
  };
  RunPass(*context_, parallel_for_, target.GetBasis().GetPrimes(), [&](size_t index) {
    const uint64_t factor = get_factor(index);
    for (Polynomial& polynomial : target.polynomials) {
      const std::span<uint64_t> limb = polynomial.GetLimb(index);
      context_->GetKernels(index).Scale(limb.data(), factor, 0, limb.size(), limb.data());
    }
  });
  for (Polynomial& polynomial : target.polynomials) {
    polynomial.SetTrace(TraceSum(polynomial.GetPrimes(), {{&polynomial.GetTrace(), get_factor}}));
  }
  target.scale *= scale;
  return absl::OkStatus();
}

absl::StatusOr<Ciphertext> Evaluator::MultiplyPlaintext(const Ciphertext& ciphertext,
                                                        const Plaintext& plaintext) const {
  const PlaintextProduct products[] = {{&ciphertext, &plaintext}};
  return SumProducts(products);
}

absl::StatusOr<Ciphertext> Evaluator::MultiplyMask(const Ciphertext& ciphertext,
                                                   const Plaintext& mask) const {
  const PlaintextProduct products[] = {{&ciphertext, &mask}};
  KL_ASSIGN_OR_RETURN(Ciphertext result, AllocateProductSum(products));
  for (size_t power = 0; power < result.polynomials.size(); ++power) {
    TraceProduct({&ciphertext.polynomials[power], 1}, {}, {&result.polynomials[power], 1});
  }
  // The observer reads each limb while it is cached.
  ForEachPrime(parallel_for_, result.GetBasis().GetPrimes(), [&](size_t index) {
    SumLimbProducts(*context_, products, index, result);
    for (size_t power = 0; power < result.polynomials.size(); ++power) {
      Polynomial& output = result.polynomials[power];
      const Trace& trace = output.GetTrace();
      if (trace.observer == nullptr) continue;
      trace.observer->ObserveProductLimb(trace.node, index,
                                         {{ciphertext.polynomials[power].FindLimb(index)},
                                          1,
                                          {},
                                          {output.GetLimb(index).data()},
                                          GetPlaintextFactor(*context_, mask, index)});
    }
  });
  return result;
}

absl::StatusOr<Ciphertext> Evaluator::SumProducts(
    std::span<const PlaintextProduct> products) const {
  KL_ASSIGN_OR_RETURN(Ciphertext result, ComputeProductSum(products));
  TraceProductSum(products, result);
  return result;
}

absl::StatusOr<std::vector<Ciphertext>> Evaluator::SumCyclicProducts(
    std::span<const PlaintextProduct> products, size_t sum_count) const {
  const size_t term_count = products.size();
  if (sum_count == 0 || sum_count > term_count) {
    return MakeArgumentError("sum_count is {}, but must be from 1 to the {} products", sum_count,
                             term_count);
  }
  const bool is_tiled = sum_count % 2 == 0 && term_count <= kMaxCyclicTermCount &&
                        products[0].ciphertext->polynomials.size() == 2;
  std::vector<Ciphertext> sums;
  for (size_t shift = 0; shift < sum_count; ++shift) {
    const std::vector<PlaintextProduct> shifted = ShiftPlaintexts(products, shift);
    KL_ASSIGN_OR_RETURN(sums.emplace_back(),
                        is_tiled ? AllocateProductSum(shifted) : ComputeProductSum(shifted));
  }
  if (is_tiled) {
    ForEachPrime(parallel_for_, sums[0].GetBasis().GetPrimes(),
                 [&](size_t index) { MultiplyLimbsCyclically(*context_, products, index, sums); });
  }
  for (size_t shift = 0; shift < sum_count; ++shift) {
    TraceProductSum(ShiftPlaintexts(products, shift), sums[shift]);
  }
  return sums;
}

absl::StatusOr<Basis> Evaluator::CheckProducts(std::span<const PlaintextProduct> products) const {
  if (products.empty()) return MakeArgumentError("a sum of products needs at least one product");
  const Ciphertext& first = *products[0].ciphertext;
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, first));
  Basis basis = first.GetBasis();
  const size_t polynomial_count = first.polynomials.size();
  const double scale = first.scale * products[0].plaintext->scale;
  for (const auto& [ciphertext, plaintext] : products) {
    KL_RETURN_IF_ERROR(CheckCiphertext(*context_, *ciphertext, polynomial_count, polynomial_count));
    KL_RETURN_IF_ERROR(CheckEqualScales(scale, ciphertext->scale * plaintext->scale));
    if (ciphertext->GetBasis().special != basis.special) {
      return MakeArgumentError(
          "the ciphertexts of a sum of products differ in their special primes");
    }
    KL_ASSIGN_OR_RETURN(basis, GetCommonBasis(basis, ciphertext->GetBasis()));
  }
  for (const PlaintextProduct& product : products) {
    KL_RETURN_IF_ERROR(CheckPlaintext(*context_, *product.plaintext, basis.GetPrimes()));
  }
  return basis;
}

absl::StatusOr<Ciphertext> Evaluator::AllocateProductSum(
    std::span<const PlaintextProduct> products) const {
  KL_ASSIGN_OR_RETURN(const Basis basis, CheckProducts(products));
  const auto& [ciphertext, plaintext] = products.front();
  return AllocateCiphertext(*context_, basis, ciphertext->polynomials.size(),
                            ciphertext->scale * plaintext->scale);
}

absl::Status Evaluator::AddLiftedProducts(Ciphertext& target,
                                          std::span<const PlaintextProduct> products) const {
  KL_ASSIGN_OR_RETURN(const Basis basis, CheckProducts(products));
  const auto& [first, first_plaintext] = products.front();
  KL_RETURN_IF_ERROR(CheckEqualScales(target.scale, first->scale * first_plaintext->scale));
  if (basis != Basis{target.GetBasis().data} ||
      first->polynomials.size() != target.polynomials.size()) {
    return MakeArgumentError("cannot add products of {} polynomials on {} to a rotation on {}",
                             first->polynomials.size(), DescribeBasis(basis),
                             DescribeBasis(target.GetBasis()));
  }
  const auto get_factor = [&](size_t index) {
    return GetLiftFactor(*context_, basis, target.GetBasis(), index);
  };
  ForEachPrime(parallel_for_, basis.data, [&](size_t index) {
    SumLimbProducts(*context_, products, index, target, get_factor(index));
  });
  for (size_t power = 0; power < target.polynomials.size(); ++power) {
    Polynomial& polynomial = target.polynomials[power];
    const Trace sum = TraceProductSum(products, power, basis.data);
    polynomial.SetTrace(
        TraceSum(polynomial.GetPrimes(), {{&polynomial.GetTrace()}, {&sum, get_factor}}));
  }
  return absl::OkStatus();
}

absl::StatusOr<Ciphertext> Evaluator::ComputeProductSum(
    std::span<const PlaintextProduct> products) const {
  KL_ASSIGN_OR_RETURN(Ciphertext result, AllocateProductSum(products));
  ForEachPrime(parallel_for_, result.GetBasis().GetPrimes(),
               [&](size_t index) { SumLimbProducts(*context_, products, index, result); });
  return result;
}

absl::StatusOr<Ciphertext> Evaluator::Multiply(const Ciphertext& left,
                                               const Ciphertext& right) const {
  if (right.polynomials.size() > left.polynomials.size()) return Multiply(right, left);
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, left, 2, kMaxPolynomialCount - 1));
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, right, 2, 2));
  KL_ASSIGN_OR_RETURN(const Basis basis, GetCommonBasis(left.GetBasis(), right.GetBasis()));
  if (!basis.special.IsEmpty()) {
    return MakeArgumentError("Multiply takes ciphertexts over Q; call ModDownInPlace first");
  }
  const size_t left_count = left.polynomials.size();
  Ciphertext result =
      AllocateCiphertext(*context_, basis, left_count + 1, left.scale * right.scale);
  const Trace trace = TraceProduct(left.polynomials, right.polynomials, result.polynomials);
  ForEachPrime(parallel_for_, basis.data, [&](size_t index) {
    TensorProduct product{.left_count = left_count};
    for (size_t power = 0; power <= left_count; ++power) {
      if (power < left_count) product.left[power] = left.polynomials[power].FindLimb(index);
      if (power < 2) product.right[power] = right.polynomials[power].FindLimb(index);
      product.outputs[power] = result.polynomials[power].GetLimb(index).data();
    }
    context_->GetKernels(index).MultiplyTensor(product, context_->GetRingDegree());
    if (trace.observer != nullptr) trace.observer->ObserveProductLimb(trace.node, index, product);
  });
  return result;
}

absl::StatusOr<Ciphertext> Evaluator::EvaluateCubic(const Ciphertext& input, PrimeSet primes,
                                                    const std::array<double, 3>& integers) const {
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, input, 2, 2));
  const Basis& basis = input.GetBasis();
  if (primes.IsEmpty() || !basis.data.Contains(primes) || !basis.special.IsEmpty()) {
    return MakeArgumentError("cannot evaluate a cubic on primes {} of a ciphertext on {}",
                             DescribePrimes(primes), DescribeBasis(basis));
  }
  for (const double integer : integers) KL_RETURN_IF_ERROR(RoundScalar(integer, 1).status());
  const auto get_coefficients = [&](size_t index) {
    CubicCoefficients coefficients{};
    std::ranges::transform(integers, coefficients.begin(), [&](double integer) {
      return context_->GetKernels(index).GetModulus().ReduceDouble(std::round(integer));
    });
    return coefficients;
  };
  Ciphertext result = AllocateCiphertext(*context_, {primes}, 4, std::pow(input.scale, 3));
  Trace trace = input.polynomials.front().GetTrace();
  if (trace.observer != nullptr) {
    trace.node = trace.observer->BeginCubic(input.polynomials, primes, get_coefficients);
    for (uint32_t power = 0; power < result.polynomials.size(); ++power) {
      result.polynomials[power].SetTrace({trace.observer, trace.node + power});
    }
  }
  ForEachPrime(parallel_for_, primes, [&](size_t index) {
    TensorProduct limbs{
        {input.polynomials[0].FindLimb(index), input.polynomials[1].FindLimb(index)}, 2};
    for (size_t power = 0; power < result.polynomials.size(); ++power) {
      limbs.outputs[power] = result.polynomials[power].GetLimb(index).data();
    }
    context_->GetKernels(index).EvaluateCubic(limbs, get_coefficients(index).data());
    if (trace.observer != nullptr) trace.observer->ObserveProductLimb(trace.node, index, limbs);
  });
  return result;
}

absl::Status Evaluator::DropPrimesInPlace(Ciphertext& target, PrimeSet data) const {
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, target));
  if (data.IsEmpty() || !target.GetBasis().data.Contains(data)) {
    return MakeArgumentError("cannot drop a ciphertext from primes {} to {}",
                             DescribePrimes(target.GetBasis().data), DescribePrimes(data));
  }
  const Basis basis{data, target.GetBasis().special};
  for (Polynomial& polynomial : target.polynomials) polynomial.Truncate(basis);
  return absl::OkStatus();
}

absl::Status Evaluator::DivideInPlace(Ciphertext& target, PrimeSet kept) const {
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, target));
  const Parameters& parameters = context_->GetParameters();
  KL_RETURN_IF_ERROR(parameters.ValidateBasis({kept}));
  const Basis basis{target.GetBasis().data,
                    target.GetBasis().special | (kept - target.GetBasis().data)};
  for (Polynomial& polynomial : target.polynomials) {
    if (polynomial.GetBasis() == basis) continue;
    Polynomial lifted(context_->GetRingDegree(), basis);
    AddLifted(*context_, parallel_for_, &polynomial, nullptr, 0, lifted);
    polynomial = std::move(lifted);
  }
  if (basis.GetPrimes() != kept) {
    DivideAndRound(*context_, parallel_for_, target.polynomials, kept, target.polynomials);
  }
  for (Polynomial& polynomial : target.polynomials) polynomial.Truncate({kept});
  target.scale *= GetScaleFactor(parameters, basis.data, kept);
  return absl::OkStatus();
}

void Evaluator::ModDownInPlace(Ciphertext& target) const {
  CheckPrecondition(
      !target.polynomials.empty() && DivideInPlace(target, target.GetBasis().data).ok(),
      "ModDownInPlace takes a ciphertext");
}

absl::Status Evaluator::RescaleInPlace(Ciphertext& target) const {
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, target));
  const PrimeSet data = target.GetBasis().data;
  if (data.GetCount() == 1) return MakeArgumentError("cannot rescale a ciphertext on one prime");
  return DivideInPlace(target, data - PrimeSet{data.GetLast()});
}

absl::StatusOr<Ciphertext> Evaluator::RaiseModulus(const Ciphertext& input, PrimeSet primes) const {
  KL_RETURN_IF_ERROR(CheckCiphertext(*context_, input, 2, 2));
  KL_RETURN_IF_ERROR(context_->GetParameters().ValidateBasis({primes}));
  const PrimeSet source = input.GetBasis().GetPrimes();
  if (source.GetCount() != 1 || !primes.Contains(source)) {
    return MakeArgumentError("cannot raise the modulus of a ciphertext from {} to primes {}",
                             DescribeBasis(input.GetBasis()), DescribePrimes(primes));
  }
  const RemainderRequest requests[] = {{&input.polynomials[0], source, primes - source},
                                       {&input.polynomials[1], source, primes - source}};
  const std::vector<Remainder> remainders = ComputeRemainders(*context_, parallel_for_, requests);
  const size_t degree = context_->GetRingDegree();
  Ciphertext result = AllocateCiphertext(*context_, {primes}, 2, input.scale);
  const auto is_source = [&](size_t index) -> uint64_t { return source.Contains(index) ? 1 : 0; };
  const auto is_target = [&](size_t index) { return 1 - is_source(index); };
  for (size_t index = 0; index < 2; ++index) {
    result.polynomials[index].SetTrace(
        TraceSum(primes, {{&input.polynomials[index].GetTrace(), is_source},
                          {&remainders[index].GetTrace(), is_target}}));
  }
  ForEachPrime(parallel_for_, primes, [&](size_t prime_index) {
    for (size_t index = 0; index < 2; ++index) {
      uint64_t* const limb = result.polynomials[index].GetLimb(prime_index).data();
      if (source.Contains(prime_index)) {
        std::ranges::copy(input.polynomials[index].GetLimb(prime_index), limb);
        continue;
      }
      const Coefficients coefficients = remainders[index].GetCoefficients(prime_index);
      context_->GetKernels(prime_index)
          .ForwardNtt(coefficients.low, coefficients.magnitude, degree, Reduction::kCanonical,
                      limb);
    }
  });
  return result;
}

}  // namespace keylease::ckks
