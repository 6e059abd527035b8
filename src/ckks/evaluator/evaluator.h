// Homomorphic operations on ciphertexts.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "ckks/evaluator/ciphertext.h"
#include "ckks/evaluator/encoder.h"
#include "ckks/keys/resident_key.h"

namespace keylease::ckks {

// Two scales count as equal if they differ by at most this fraction.
inline constexpr double kScaleTolerance = 0x1p-44;

// Calls body(index) for each index in [0, count), on any threads, and returns when all are done.
using ParallelFor = std::function<void(size_t count, const std::function<void(size_t)>& body)>;

// The data primes that one digit of a key switch covers. Every key serves both widths, because the
// key for a pair of primes is the sum of their keys.
enum class DigitWidth {
  kOnePrime,
  // Halves the NTTs, and multiplies the noise by about one prime. That is harmless only before a
  // rescale. With an odd limb count, the first prime is a digit by itself. See
  // journal/two-prime-digits.md.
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
  // A rotation or conjugation key, or null for the unrotated input. Terms with the same pointer
  // share one key product.
  const BoundKey* key = nullptr;
  // Over QP, or null for no multiplication.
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
// multiplied by scalars and by plaintexts over QP, and rotated again. Then either ModDown divides
// by P, or Rescale divides by P and the last prime at the cost of one division.
//
// An operand may have more limbs than the target or result; its extra limbs are ignored. A mismatch
// of shape or scale is INVALID_ARGUMENT, a key of another role or parameter set is KEY_MISMATCH,
// and a key bound on too few limbs is MISSING_KEY. A failed call leaves its target unchanged.
class Evaluator {
 public:
  // With `parallel_for`, each key switch, division and sum of products spreads its limbs over
  // several threads.
  explicit Evaluator(std::shared_ptr<const Context> context, ParallelFor parallel_for = nullptr);

  const Context& GetContext() const { return *context_; }

  // The scales must be equal. The result has the smaller limb count and the larger polynomial
  // count, and is over QP if either operand is.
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

  // The plaintext must cover the ciphertext's limbs and basis. The scales multiply.
  absl::StatusOr<Ciphertext> MultiplyPlaintext(const Ciphertext& ciphertext,
                                               const Plaintext& plaintext) const;
  // The sum of several such products, with one modular reduction. The ciphertexts must have one
  // basis and polynomial count, and the products one scale.
  absl::StatusOr<Ciphertext> SumProducts(std::span<const PlaintextProduct> products) const;

  // The tensor product of two ciphertexts of two polynomials over Q. It has three polynomials.
  absl::StatusOr<Ciphertext> Multiply(const Ciphertext& left, const Ciphertext& right) const;

  // Discards limbs without changing the scale.
  absl::Status DropLimbsInPlace(Ciphertext& target, size_t limb_count) const;
  // Brings a ciphertext over QP to Q. Does nothing to one over Q.
  void ModDownInPlace(Ciphertext& target) const;
  // Divides the message and the scale by the last data prime. The result is over Q, and equals
  // that of ModDownInPlace followed by RescaleInPlace.
  absl::Status RescaleInPlace(Ciphertext& target) const;

  // The key switches. Each accepts either basis and returns two polynomials over QP. For an input
  // over QP, only the switched polynomial is first divided by P.
  absl::StatusOr<Ciphertext> Relinearize(const Ciphertext& input, const BoundKey& key,
                                         DigitWidth digit_width = DigitWidth::kOnePrime) const;
  // Applies the Galois element of a rotation key.
  absl::StatusOr<Ciphertext> Rotate(const Ciphertext& input, const BoundKey& key,
                                    DigitWidth digit_width = DigitWidth::kOnePrime) const;
  absl::StatusOr<Ciphertext> Conjugate(const Ciphertext& input, const BoundKey& key) const;
  absl::StatusOr<Ciphertext> SwitchKey(const Ciphertext& input, const BoundKey& key) const;

  // Hoisted rotations: decomposes `input` once, and returns the sums of `terms` over QP, indexed
  // by `sum_index`. Each sum needs a term; its terms all have plaintexts of one scale, or none.
  //
  // It works limb by limb, so neither the decomposition nor the rotated ciphertexts are ever whole
  // in memory. A double-hoisted matrix product is one call with a term per diagonal and a sum per
  // giant step, then Rotate and AddInPlace per giant step, then RescaleInPlace.
  absl::StatusOr<std::vector<Ciphertext>> SumRotations(const Ciphertext& input,
                                                       std::span<const RotationTerm> terms) const;
  // The same for several inputs of one shape, which share one pass over the keys and plaintexts.
  absl::StatusOr<std::vector<std::vector<Ciphertext>>> SumRotationsOfBatch(
      std::span<const Ciphertext* const> inputs, std::span<const RotationTerm> terms,
      DigitWidth digit_width = DigitWidth::kOnePrime) const;

 private:
  std::shared_ptr<const Context> context_;
  ParallelFor parallel_for_;
};

// Bounds the memory that one evaluator call on one input holds besides its operands and results.
// `key_count` is the number of distinct keys in the call, and `thread_count` that of ParallelFor.
size_t GetWorkspaceBytes(const Parameters& parameters, size_t limb_count, size_t key_count = 1,
                         size_t thread_count = 1);

}  // namespace keylease::ckks
