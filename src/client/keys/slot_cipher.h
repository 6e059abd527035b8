// Encryption and decryption by whoever holds a secret key.
#pragma once

#include <complex>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/identifiers.h"
#include "ckks/evaluator/ciphertext.h"
#include "ckks/evaluator/encoder.h"
#include "client/keys/secret_seed.h"

namespace keylease::client {

using Slots = std::vector<std::complex<double>>;

// Everything besides the key and the message that determines a ciphertext. Two different
// ciphertexts with the same randomness reveal their messages' difference, so release only one.
struct EncryptionRandomness {
  SecretSeed secret_seed = SecretSeed::Generate();
  std::string public_seed = GenerateRandomBytes(ckks::kSeedSize);
  // SEAL draws its own randomness, so the first run leaves its ciphertext here.
  std::string seal_ciphertext;
};

// An input is encrypted in two runs, which give the same bytes unless the hardware has a fault.
struct EncryptionRun {
  ckks::EncodingPath GetEncodingPath() const {
    return is_second ? ckks::EncodingPath::kNegated : ckks::EncodingPath::kDirect;
  }
  std::shared_ptr<EncryptionRandomness> GetRandomness() const {
    return randomness ? randomness : std::make_shared<EncryptionRandomness>();
  }

  // Both runs of one message share it. If it is null, each encryption draws its own.
  std::shared_ptr<EncryptionRandomness> randomness;
  bool is_second = false;
};

struct EncryptionOptions {
  ckks::PrimeSet primes;
  double scale = 0;
  // Its c1_bit_count is zero.
  std::optional<ckks::Compaction> compaction;
  EncryptionRun run;
};

// Implemented by SecretKey, and by SealCipher for a secret that stays in SEAL. Thread-safe.
class SlotCipher {
 public:
  virtual ~SlotCipher() = default;

  // These return a serialized ciphertext. Slots or coefficients beyond those given are zero.
  virtual absl::StatusOr<std::string> EncryptSlots(std::span<const std::complex<double>> slots,
                                                   const EncryptionOptions& options) const = 0;
  virtual absl::StatusOr<std::string> EncryptCoefficients(
      std::span<const double> coefficients, const EncryptionOptions& options) const = 0;
  // EncryptSlots on the first `limb_count` primes.
  absl::StatusOr<std::string> Encrypt(std::span<const std::complex<double>> slots,
                                      size_t limb_count, double scale) const {
    return EncryptSlots(slots, {ckks::PrimeSet::MakePrefix(limb_count), scale});
  }

  // Returns all slots of a ciphertext over Q, with their noise. Raw slots together with their
  // ciphertext can reveal the secret: give users the values of DecryptResultPart.
  virtual absl::StatusOr<Slots> Decrypt(const ckks::Ciphertext& ciphertext) const = 0;
  // The same for all N coefficients.
  virtual absl::StatusOr<std::vector<double>> DecryptCoefficients(
      const ckks::Ciphertext& ciphertext) const = 0;

  // Whether the key's limbs of `primes` are unchanged in memory. It reads them once.
  virtual bool IsIntact(ckks::PrimeSet primes) const = 0;

  // The secret bytes that key the noise of SampleOutputNoise.
  virtual std::span<const std::byte> GetNoiseKey() const = 0;
};

}  // namespace keylease::client
