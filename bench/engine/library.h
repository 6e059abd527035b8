// What the engine benchmark needs from a CKKS library.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <vector>

namespace keylease::bench {

using SlotValues = std::vector<double>;

// A library's own ciphertext or encoded constant. It is immutable.
using Handle = std::shared_ptr<const void>;

// The matrix product is by baby steps and giant steps, with Horner's rule for the latter.
inline constexpr size_t kMatrixSize = 64;

// One library with one secret key. Methods throw on failure. A method that multiplies also
// rescales.
class Library {
 public:
  virtual ~Library() = default;

  virtual std::string GetName() const = 0;
  // The matrix product uses rotations by 1 to this count.
  virtual size_t GetBabyStepCount() const = 0;

  // Generates a whole rotation key and discards it.
  virtual void GenerateTrialKey() = 0;
  // Generates the relinearization key and these rotation keys, for the methods below.
  virtual void GenerateKeys(std::span<const int> steps) = 0;

  // Encodes and encrypts with the secret key.
  virtual Handle Encrypt(const SlotValues& values, size_t limb_count) = 0;
  // Converts a result of Encrypt to the form that the methods below take.
  virtual Handle Load(const Handle& encrypted) { return encrypted; }
  // Decrypts and decodes.
  virtual SlotValues Decrypt(const Handle& ciphertext) = 0;
  virtual Handle Encode(const SlotValues& values, size_t limb_count) = 0;
  // Encodes an element of MultiplyMatrix's `diagonals`.
  virtual Handle EncodeDiagonal(const SlotValues& values, size_t limb_count) {
    return Encode(values, limb_count);
  }

  virtual Handle Rotate(const Handle& ciphertext, int steps) = 0;
  // Sums the rotations by 0 to `window` - 1, a power of two, in a logarithmic number of rounds.
  virtual Handle SumWindow(const Handle& ciphertext, int window) = 0;
  virtual Handle AddScalar(const Handle& ciphertext, double value) = 0;
  virtual Handle MultiplyPlaintext(const Handle& ciphertext, const Handle& plaintext) = 0;
  // Relinearizes. `left` may have more limbs than `right`.
  virtual Handle Multiply(const Handle& left, const Handle& right) = 0;
  // With b baby steps: the sum of rotate(diagonals[b j + i] * rotate(ciphertext, i), b j).
  virtual Handle MultiplyMatrix(const Handle& ciphertext, std::span<const Handle> diagonals) = 0;

 protected:
  template <typename Value>
  static Handle MakeHandle(Value value) {
    return std::make_shared<const Value>(std::move(value));
  }
  template <typename Value>
  static const Value& Unwrap(const Handle& handle) {
    return *static_cast<const Value*>(handle.get());
  }
};

}  // namespace keylease::bench
