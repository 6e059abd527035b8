// Encryption and decryption by whoever holds a secret key.
#pragma once

#include <complex>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "ckks/evaluator/ciphertext.h"

namespace keylease::client {

using Slots = std::vector<std::complex<double>>;

// Implemented by SecretKey, and by SealCipher for a secret that stays in SEAL. Thread-safe.
class SlotCipher {
 public:
  virtual ~SlotCipher() = default;

  // Returns a serialized ciphertext. Slots beyond `slots` are zero.
  virtual absl::StatusOr<std::string> Encrypt(std::span<const std::complex<double>> slots,
                                              size_t limb_count, double scale) const = 0;

  // Returns all slots of a ciphertext over Q, with their noise. Raw slots together with their
  // ciphertext can reveal the secret: give users the rounded values of ResultDecryptor.
  virtual absl::StatusOr<Slots> Decrypt(const ckks::Ciphertext& ciphertext) const = 0;
};

}  // namespace keylease::client
