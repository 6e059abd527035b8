// Homomorphic operations on ciphertexts.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "ckks/evaluator/ciphertext.h"
#include "ckks/evaluator/encoder.h"
#include "ckks/evaluator/operation_figures.h"
#include "ckks/keys/resident_key.h"
#include "ckks/ring/parallel_for.h"

namespace keylease::ckks {

// Two scales count as equal if they differ by at most this fraction.
inline constexpr double kScaleTolerance = 0x1p-44;

// The data primes that one digit covers with a chain key, which serves both widths: the key for a
// pair of primes is the sum of their keys. A hybrid key has its own digits.
enum class DigitWidth {
  kOnePrime,
  // Halves the NTTs, and multiplies the noise by about one prime. That is harmless only before a
  // rescale. With an odd limb count, the first prime is a digit by itself. See
  // journal/decisions/two-prime-digits.md.
  kTwoPrimes,
};

// The primes from `begin` to `end`, exclusive.
struct DigitPrimes {
  size_t begin;
  size_t end;
};
std::vector<DigitPrimes> ListDigits(size_t limb_count, DigitWidth digit_width);

// One term of SumRotations: sums[sum_index] += plaintext * rotate(input).
struct RotationTerm {
  // A rotation or conjugation key, one from the sparse secret, or null for the unrotated input.
  // Terms with the same pointer share one key product.
  const BoundKey* key = nullptr;
  // On every prime of the result, or null for no multiplication.
  const Plaintext* plaintext = nullptr;
  size_t sum_index = 0;
};

struct PlaintextProduct {
  const Ciphertext* ciphertext;
  const Plaintext* plaintext;
};

// Stateless and thread-safe. Digits are centered and every division rounds to nearest.
//
// Key switches return their result over QP, before the division by P. Such results can be added,
// multiplied by scalars and by plaintexts over QP, and rotated again. Then one division removes P
// together with the data primes of a rescale.
//
// An operand may have more data primes than the target or result; its extra limbs are ignored. A
// mismatch of basis or scale is INVALID_ARGUMENT, a key of another role, parameter set or shape is
// KEY_MISMATCH, and a key that lacks a data prime of its input is MISSING_KEY. A failed call leaves
// its target unchanged.
//
// Every method maintains the polynomials' traces. See ckks/ring/observer.h.
class Evaluator {
 public:
  // With `parallel_for`, each key switch, division and sum of products spreads its limbs over
  // several threads.
  explicit Evaluator(std::shared_ptr<const Context> context, ParallelFor parallel_for = nullptr);

  const Context& GetContext() const { return *context_; }

  // The scales must be equal, and so must the special primes if both operands have any. The result
  // has those, the common data primes, the larger polynomial count and the sum of the tags.
  absl::Status AddInPlace(Ciphertext& target, const Ciphertext& operand) const;
  // Adds the operand as MultiplyScalarInPlace(operand, value, scale) would leave it, in one pass.
  absl::Status AddMultipleInPlace(Ciphertext& target, const Ciphertext& operand, double value,
                                  double scale) const;

  // The scales must be equal. A plaintext over Q serves for a target over either basis.
  absl::Status AddPlaintextInPlace(Ciphertext& target, const Plaintext& plaintext) const;
  // Adds round(value * target.scale) / target.scale to every slot.
  absl::Status AddScalarInPlace(Ciphertext& target, double value) const;
  // Multiplies by the integer round(value * scale), and the target's scale by `scale`.
  absl::Status MultiplyScalarInPlace(Ciphertext& target, double value, double scale) const;

  // The plaintext must cover the ciphertext's primes. The scales multiply.
  absl::StatusOr<Ciphertext> MultiplyPlaintext(const Ciphertext& ciphertext,
                                               const Plaintext& plaintext) const;
  // The same for a plaintext that differs between runs of one plan. An Observer
  // can verify the product, but only the caller can verify `mask`.
  absl::StatusOr<Ciphertext> MultiplyMask(const Ciphertext& ciphertext,
                                          const Plaintext& mask) const;
  // The sum of several such products, with one modular reduction. The ciphertexts must have the
  // same special primes and polynomial count, and the products one scale.
  absl::StatusOr<Ciphertext> SumProducts(std::span<const PlaintextProduct> products) const;
  // Sum t, below `sum_count`, is that of ciphertext j times plaintext (t + j) mod their count. Each
  // operand is read from memory only once.
  absl::StatusOr<std::vector<Ciphertext>> SumCyclicProducts(
      std::span<const PlaintextProduct> products, size_t sum_count) const;

  // The tensor product of two ciphertexts over Q, on their common primes. It has one polynomial
  // fewer than both together, and at most kMaxPolynomialCount.
  absl::StatusOr<Ciphertext> Multiply(const Ciphertext& left, const Ciphertext& right) const;

  // The sum over k of integers[k] times the power k + 1 of two polynomials over Q, on `primes`, in
  // one pass. The result has four polynomials, and the cube of the scale.
  absl::StatusOr<Ciphertext> EvaluateCubic(const Ciphertext& input, PrimeSet primes,
                                           const std::array<double, 3>& integers) const;

  // Keeps only the data primes `data`, without changing the scale.
  absl::Status DropPrimesInPlace(Ciphertext& target, PrimeSet data) const;
  // Brings a ciphertext to the primes `kept`, which are any of the pool, with one rounding. The
  // scale is multiplied by GetScaleFactor(parameters, its data primes, kept).
  absl::Status DivideInPlace(Ciphertext& target, PrimeSet kept) const;
  // DivideInPlace to the data primes: it brings a ciphertext over QP to Q.
  void ModDownInPlace(Ciphertext& target) const;
  // DivideInPlace to all data primes but the last.
  absl::Status RescaleInPlace(Ciphertext& target) const;
  // Reads the centered coefficients of a ciphertext on one prime q as integers on `primes`, which
  // contain q. The result has the same scale, and its message is larger by a multiple of q.
  absl::StatusOr<Ciphertext> RaiseModulus(const Ciphertext& input, PrimeSet primes) const;

  // The key switches. Each returns two polynomials on the input's data primes and the key's special
  // primes. The input may have those special primes too; then only the switched polynomial is first
  // divided by P.
  absl::StatusOr<Ciphertext> Relinearize(const Ciphertext& input, const BoundKey& key,
                                         DigitWidth digit_width = DigitWidth::kOnePrime) const;
  // For four polynomials, and keys of one shape.
  absl::StatusOr<Ciphertext> RelinearizeCubic(const Ciphertext& input, const BoundKey& square_key,
                                              const BoundKey& cube_key) const;
  // Applies the Galois element of a rotation key.
  absl::StatusOr<Ciphertext> Rotate(const Ciphertext& input, const BoundKey& key,
                                    DigitWidth digit_width = DigitWidth::kOnePrime) const;
  // Horner's rule: the sum over t of the SumProducts of group t, rotated t times. `products` has at
  // least two groups of `group_size`, all over one Q. Each group is loaded into the cache during
  // the rotation that it is added to.
  absl::StatusOr<Ciphertext> SumRotatedProducts(std::span<const PlaintextProduct> products,
                                                size_t group_size, const BoundKey& key) const;
  absl::StatusOr<Ciphertext> Conjugate(const Ciphertext& input, const BoundKey& key) const;
  // To a target's secret, or to the sparse secret.
  absl::StatusOr<Ciphertext> SwitchKey(const Ciphertext& input, const BoundKey& key) const;

  // Hoisted rotations: decomposes `input` once, and returns the sums of `terms` over QP, indexed
  // by `sum_index`. Each sum needs a term; its terms all have plaintexts of one scale, or none. All
  // keys have one shape. Without any key, the special primes are those of the input or else of the
  // first plaintext.
  //
  // It works limb by limb, so neither the decomposition nor the rotated ciphertexts are ever whole
  // in memory. A double-hoisted matrix product is one call with a term per diagonal and a sum per
  // giant step, then Rotate and AddInPlace per giant step, then RescaleInPlace.
  absl::StatusOr<std::vector<Ciphertext>> SumRotations(const Ciphertext& input,
                                                       std::span<const RotationTerm> terms) const;
  // The same for several inputs of one shape, which share one pass over the keys and plaintexts.
  // `addends` is empty, or has for each input either no ciphertext or one per sum, with that sum's
  // basis. They become the sums and keep their scales, which the caller must have matched.
  absl::StatusOr<std::vector<std::vector<Ciphertext>>> SumRotationsOfBatch(
      std::span<const Ciphertext* const> inputs, std::span<const RotationTerm> terms,
      DigitWidth digit_width = DigitWidth::kOnePrime,
      std::vector<std::vector<Ciphertext>> addends = {}) const;

 private:
  // Checks the operands of SumProducts, and returns the basis of its result.
  absl::StatusOr<Basis> CheckProducts(std::span<const PlaintextProduct> products) const;
  // `target` is over QP, and the products are over its Q.
  absl::Status AddLiftedProducts(Ciphertext& target,
                                 std::span<const PlaintextProduct> products) const;
  // Checks the operands of SumProducts, and returns its uninitialized result.
  absl::StatusOr<Ciphertext> AllocateProductSum(std::span<const PlaintextProduct> products) const;
  // SumProducts, whose result has no trace.
  absl::StatusOr<Ciphertext> ComputeProductSum(std::span<const PlaintextProduct> products) const;

  std::shared_ptr<const Context> context_;
  ParallelFor parallel_for_;
};

// The product of `kept` over the product of `data`.
double GetScaleFactor(const Parameters& parameters, PrimeSet data, PrimeSet kept);

}  // namespace keylease::ckks
