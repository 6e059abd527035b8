// A secret key that stays in Microsoft SEAL, reached through the user's encryptor and decryptor.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "ckks/keys/key_format.h"
#include "client/keys/secret_seed.h"
#include "client/keys/slot_cipher.h"
#include "client/seal/seal_reader.h"

namespace keylease::client {

// Called by one thread at a time.
struct SealCallbacks {
  // Encodes the slots at `scale` on at least `limb_count` primes, encrypts them with
  // encrypt_symmetric, and returns the saved Ciphertext.
  std::function<absl::StatusOr<std::string>(const Slots& slots, size_t limb_count, double scale)>
      encrypt;
  // Loads, decrypts and decodes a Ciphertext, and returns all slots as complex numbers.
  std::function<absl::StatusOr<Slots>(std::string_view ciphertext)> decrypt;
};

class SealCipher final : public SlotCipher {
 public:
  // Repeated decryptions of a result agree only under one `noise_seed`.
  SealCipher(std::shared_ptr<const ckks::Context> context, SealCallbacks callbacks,
             const SecretSeed& noise_seed = SecretSeed::Generate())
      : context_(std::move(context)), callbacks_(std::move(callbacks)), noise_seed_(noise_seed) {}

  // SEAL encrypts on data primes of the chain only, and decrypts only on a prefix of them.
  absl::StatusOr<std::string> EncryptSlots(std::span<const std::complex<double>> slots,
                                           const EncryptionOptions& options) const override;
  absl::StatusOr<std::string> EncryptCoefficients(std::span<const double> coefficients,
                                                  const EncryptionOptions& options) const override;
  absl::StatusOr<Slots> Decrypt(const ckks::Ciphertext& ciphertext) const override;
  absl::StatusOr<std::vector<double>> DecryptCoefficients(
      const ckks::Ciphertext& ciphertext) const override;
  // The key is in SEAL. The second run of an encryption checks it, by decrypting the first.
  bool IsIntact(ckks::PrimeSet /*primes*/) const override { return true; }
  std::span<const std::byte> GetNoiseKey() const override {
    return std::as_bytes(std::span(noise_seed_.bytes));
  }

  // Returns a serialized ciphertext of public values, by which this secret can be recognized.
  absl::StatusOr<std::string> CreateFingerprint() const;
  // Returns KEY_MISMATCH unless the decryptor holds the secret that made `fingerprint`, and the
  // encryptor adds no more noise than the error bounds assume.
  absl::Status CheckFingerprint(std::string_view fingerprint) const;

  // Applies a chain key to a fresh ciphertext. Returns KEY_MISMATCH unless the decrypted result is
  // the rotation, conjugate or square that the key's label promises.
  absl::Status CheckKey(const v1::GenerationIdentity& identity,
                        const ckks::SerializedKey& key) const;

 private:
  // Ignores the compaction.
  absl::StatusOr<ckks::Ciphertext> EncryptInSeal(const Slots& slots,
                                                 const EncryptionOptions& options) const;
  absl::Status CheckFreshCiphertext(const ckks::Ciphertext& ciphertext, const Slots& slots) const;
  absl::Status CheckTestCiphertext(std::string_view serialized, std::string_view problem) const;

  const std::shared_ptr<const ckks::Context> context_;
  const SealCallbacks callbacks_;
  const SecretSeed noise_seed_;
  mutable std::mutex callback_mutex_;
  // That of the encryptor's last ciphertext, so that the same SEAL loads what is exported.
  mutable std::atomic<uint8_t> minor_version_ = kDefaultSealMinorVersion;
};

}  // namespace keylease::client
