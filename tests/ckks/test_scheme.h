// A minimal CKKS client with reproducible randomness, independent of src/client.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <complex>
#include <random>
#include <string>
#include <vector>

#include "base/status.h"
#include "ckks/evaluator/evaluator.h"
#include "ckks/keys/key_writer.h"

namespace keylease::ckks::test {

using Slots = std::vector<std::complex<double>>;

inline std::vector<InstructionSet> GetSupportedInstructionSets() {
  std::vector<InstructionSet> supported;
  std::copy_if(std::begin(kInstructionSets), std::end(kInstructionSets),
               std::back_inserter(supported), IsSupported);
  return supported;
}

inline double GetMaxDistance(const Slots& left, const Slots& right) {
  double distance = 0;
  for (size_t index = 0; index < left.size(); ++index) {
    // Written so that NaN propagates.
    const double difference = std::abs(left[index] - right.at(index));
    if (!(difference <= distance) && !std::isnan(distance)) distance = difference;
  }
  return distance;
}

inline Slots RotateSlots(Slots slots, size_t steps) {
  std::rotate(slots.begin(), slots.begin() + steps % slots.size(), slots.end());
  return slots;
}

template <typename Operation>
Slots CombineSlots(Slots left, const Slots& right, Operation operation) {
  std::transform(left.begin(), left.end(), right.begin(), left.begin(), operation);
  return left;
}

inline v1::KeySlice MakeSlice(v1::KeyRole role, size_t limb_count, uint32_t galois_element = 0) {
  v1::KeySlice slice;
  slice.set_role(role);
  slice.set_limb_count(limb_count);
  slice.set_galois_element(galois_element);
  if (role == v1::KEY_ROLE_SWITCH) slice.set_target("archive");
  return slice;
}

// The first `limb_count` primes of a pool.
inline Basis MakePrefixBasis(size_t limb_count) { return {PrimeSet::MakePrefix(limb_count)}; }

inline testing::AssertionResult FailsWith(const absl::Status& status, ErrorCode code) {
  if (HasErrorCode(status, code)) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "the status is " << status;
}

class TestScheme {
 public:
  explicit TestScheme(std::shared_ptr<const Context> context, uint64_t seed = 1)
      : context_(std::move(context)),
        random_(seed),
        secret_(SampleSmall(1, {GetParameters().GetPool()})) {
    identity_.set_tenant("hospital");
    identity_.set_generation(1);
    identity_.set_secret_key_id(SampleBytes(16));
    identity_.set_parameters_digest(GetParameters().GetDigest());
  }

  const Parameters& GetParameters() const { return context_->GetParameters(); }
  const v1::GenerationIdentity& GetIdentity() const { return identity_; }

  std::string SampleBytes(size_t count) {
    std::string bytes(count, '\0');
    std::generate(bytes.begin(), bytes.end(), std::ref(random_));
    return bytes;
  }

  Slots SampleSlots() {
    std::uniform_real_distribution<double> distribution(-1, 1);
    Slots slots(GetParameters().GetSlotCount());
    for (auto& slot : slots) slot = {distribution(random_), distribution(random_)};
    return slots;
  }

  Ciphertext Encrypt(const Plaintext& plaintext) {
    KeyDigit zero = EncryptZero(SampleBytes(kSeedSize), 0, plaintext.polynomial.GetBasis());
    AddPolynomial(*context_, plaintext.polynomial, zero.b);
    Ciphertext ciphertext{{}, plaintext.scale};
    ciphertext.polynomials.push_back(std::move(zero.b));
    ciphertext.polynomials.push_back(std::move(zero.a));
    return ciphertext;
  }
  Ciphertext Encrypt(const Slots& slots, double scale, PrimeSet primes) {
    return Encrypt(Encode(*context_, slots, {scale, {primes}}).value());
  }
  Ciphertext Encrypt(const Slots& slots, double scale, size_t limb_count) {
    return Encrypt(slots, scale, PrimeSet::MakePrefix(limb_count));
  }

  Slots Decrypt(const Ciphertext& input) const {
    return ConvertCoefficientsToSlots(*context_, DecryptCoefficients(input));
  }

  std::vector<double> DecryptCoefficients(const Ciphertext& input) const {
    Ciphertext ciphertext = input.Clone();
    Evaluator(context_).ModDownInPlace(ciphertext);
    std::vector<Polynomial>& polynomials = ciphertext.polynomials;
    for (size_t index = polynomials.size() - 1; index > 0; --index) {
      AddProduct(*context_, polynomials[index], secret_, polynomials[index - 1]);
    }
    return DecodeCoefficients(*context_, polynomials[0], ciphertext.scale);
  }

  // A switch key goes from the secret of `source` to this scheme's secret.
  SerializedKey GenerateKey(const v1::KeySlice& slice, KeyEncoding encoding = KeyEncoding::kSeeded,
                            const TestScheme* source = nullptr) {
    Polynomial source_secret =
        ApplyAutomorphism(*context_, (source != nullptr ? source : this)->secret_,
                          std::max(slice.galois_element(), kIdentityGaloisElement));
    const bool is_cubic = slice.role() == v1::KEY_ROLE_CUBIC_RELINEARIZATION;
    if (is_cubic) MultiplyPolynomial(*context_, secret_, source_secret);
    if (is_cubic || slice.role() == v1::KEY_ROLE_RELINEARIZATION) {
      MultiplyPolynomial(*context_, secret_, source_secret);
    }
    const std::string seed = SampleBytes(kSeedSize);
    v1::KeyHeader header;
    *header.mutable_identity() = identity_;
    *header.mutable_slice() = slice;
    if (encoding == KeyEncoding::kSeeded) header.set_seed(seed);
    if (slice.role() == v1::KEY_ROLE_SWITCH) header.set_target_secret_key_id(SampleBytes(16));
    KeyWriter writer = KeyWriter::Create(context_, header).value();
    const KeySwitchShape shape = GetKeyShape(GetParameters(), slice);
    for (size_t index = 0; index < shape.digits.size(); ++index) {
      KeyDigit digit = EncryptZero(seed, index, shape.GetBasis());
      AddProduct(*context_, MakeGadget(shape, index), source_secret, digit.b);
      writer.SetDigit(index, digit);
    }
    return std::move(writer).Finish();
  }

  BoundKey BindKey(const SerializedKey& key, KeyStorage storage = kDefaultKeyStorage) const {
    const std::shared_ptr<ResidentKey> resident =
        ResidentKey::Load(context_, identity_, key.entry, key.bytes, storage).value();
    const auto bind = [&] {
      return resident->BindExpanded(identity_, key.entry.key_digest(), key.entry.slice()).value();
    };
    // Under kAuto, each call expands one segment.
    for (size_t count = 1; count < key.entry.slice().limb_count(); ++count) bind();
    return bind();
  }

  v1::KeySlice MakeRotationSlice(int64_t steps, size_t limb_count) const {
    return MakeSlice(v1::KEY_ROLE_ROTATION, limb_count, GetParameters().GetGaloisElement(steps));
  }

  BoundKey MakeRotationKey(int64_t steps, size_t limb_count) {
    return BindKey(GenerateKey(MakeRotationSlice(steps, limb_count)));
  }

  BoundKey MakeHybridKey(v1::KeyRole role, uint32_t galois_element, const KeySwitchShape& shape,
                         KeyStorage storage = kDefaultKeyStorage) {
    return BindKey(GenerateKey(MakeHybridSlice(GetParameters(), role, galois_element, shape)),
                   storage);
  }

 private:
  Polynomial SampleSmall(int64_t magnitude, const Basis& basis) {
    std::uniform_int_distribution<int64_t> distribution(-magnitude, magnitude);
    std::vector<int64_t> coefficients(context_->GetRingDegree());
    for (int64_t& coefficient : coefficients) coefficient = distribution(random_);
    return TransformCoefficients(*context_, coefficients, magnitude, basis);
  }

  // P modulo the primes of the digit, and zero modulo the others.
  Polynomial MakeGadget(const KeySwitchShape& shape, size_t digit_index) const {
    Polynomial gadget(context_->GetRingDegree(), shape.GetBasis());
    for (const size_t index : gadget.GetPrimes()) {
      std::ranges::fill(gadget.GetLimb(index),
                        shape.digits[digit_index].Contains(index)
                            ? GetParameters().ReduceProduct(shape.special, index)
                            : 0);
    }
    return gadget;
  }

  KeyDigit EncryptZero(const std::string& seed, size_t digit_index, const Basis& basis) {
    KeyDigit digit{SampleSmall(5, basis), ExpandSeed(*context_, seed, digit_index, basis)};
    AddProduct(*context_, digit.a, secret_, digit.b);
    NegatePolynomial(*context_, digit.b);
    return digit;
  }

  std::shared_ptr<const Context> context_;
  std::mt19937_64 random_;
  Polynomial secret_;
  v1::GenerationIdentity identity_;
};

}  // namespace keylease::ckks::test
