#include "bench/engine/keylease_library.h"

#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <map>
#include <stdexcept>

#include "ckks/evaluator/evaluator.h"
#include "client/key_generator.h"

namespace keylease::bench {
namespace {

using ckks::Ciphertext;
using ckks::Plaintext;

// The digits that the compiler selects for a key switch that a rescale follows.
constexpr ckks::DigitWidth kBeforeRescale = ckks::DigitWidth::kTwoPrimes;

class KeyleaseLibrary final : public Library {
 public:
  KeyleaseLibrary(std::shared_ptr<const ckks::Context> context, ckks::KeyStorage key_storage)
      : context_(std::move(context)), key_storage_(key_storage) {}

  std::string GetName() const override {
    return fmt::format("keylease-{}-{}", ckks::GetInstructionSetName(context_->GetInstructionSet()),
                       ckks::GetKeyStorageName(key_storage_));
  }
  // A giant step needs its own decomposition, which exceeds the L2 cache at large ring degrees.
  // See journal/key-switch-memory.md.
  size_t GetBabyStepCount() const override { return parameters_.GetRingDegree() > 16384 ? 16 : 8; }

  void GenerateTrialKey() override {
    ThrowIfError(client::GenerateKey(secret_, identity_, GetRotationSlice(1)).status());
  }

  void GenerateKeys(std::span<const int> steps) override {
    keys_.emplace(0, MakeKey(client::ListWholeKeys(parameters_, {}).front()));
    for (const int step : steps) keys_.emplace(step, MakeKey(GetRotationSlice(step)));
  }

  // The result is seeded and serialized, as a client sends it.
  Handle Encrypt(const SlotValues& values, size_t limb_count) override {
    const std::vector<std::complex<double>> slots(values.begin(), values.end());
    return MakeHandle(secret_.Encrypt(slots, limb_count, scale_).value());
  }

  Handle Load(const Handle& encrypted) override {
    return MakeHandle(ckks::ParseCiphertext(*context_, Unwrap<std::string>(encrypted)).value());
  }

  SlotValues Decrypt(const Handle& ciphertext) override {
    const auto slots = secret_.Decrypt(Unwrap<Ciphertext>(ciphertext)).value();
    SlotValues values(slots.size());
    std::transform(slots.begin(), slots.end(), values.begin(),
                   [](auto slot) { return slot.real(); });
    return values;
  }

  Handle Encode(const SlotValues& values, size_t limb_count) override {
    return MakeHandle(
        ckks::EncodePeriodic(*context_, values, {scale_, parameters_.GetChainBasis(limb_count)})
            .value());
  }

  Handle EncodeDiagonal(const SlotValues& values, size_t limb_count) override {
    return MakeHandle(ckks::EncodePeriodic(*context_, values,
                                           {scale_, parameters_.GetChainBasis(limb_count, true)})
                          .value());
  }

  Handle Rotate(const Handle& ciphertext, int steps) override {
    Ciphertext result = evaluator_.Rotate(Unwrap<Ciphertext>(ciphertext), keys_.at(steps)).value();
    evaluator_.ModDownInPlace(result);
    return MakeHandle(std::move(result));
  }

  Handle SumWindow(const Handle& ciphertext, int window) override {
    Ciphertext sum;
    for (int steps = 1; steps < window; steps *= 2) {
      const Ciphertext& input = steps == 1 ? Unwrap<Ciphertext>(ciphertext) : sum;
      Ciphertext next = evaluator_.Rotate(input, keys_.at(steps)).value();
      ThrowIfError(evaluator_.AddInPlace(next, input));
      sum = std::move(next);
    }
    evaluator_.ModDownInPlace(sum);
    return MakeHandle(std::move(sum));
  }

  Handle AddScalar(const Handle& ciphertext, double value) override {
    Ciphertext sum = Unwrap<Ciphertext>(ciphertext).Clone();
    ThrowIfError(evaluator_.AddScalarInPlace(sum, value));
    return MakeHandle(std::move(sum));
  }

  Handle MultiplyPlaintext(const Handle& ciphertext, const Handle& plaintext) override {
    return Rescale(
        evaluator_.MultiplyPlaintext(Unwrap<Ciphertext>(ciphertext), Unwrap<Plaintext>(plaintext))
            .value());
  }

  Handle Multiply(const Handle& left, const Handle& right) override {
    const Ciphertext product =
        evaluator_.Multiply(Unwrap<Ciphertext>(left), Unwrap<Ciphertext>(right)).value();
    return Rescale(evaluator_.Relinearize(product, keys_.at(0), kBeforeRescale).value());
  }

  Handle MultiplyMatrix(const Handle& ciphertext, std::span<const Handle> diagonals) override {
    const size_t baby_count = GetBabyStepCount();
    std::vector<ckks::RotationTerm> terms;
    terms.reserve(diagonals.size());
    for (size_t index = 0; index < diagonals.size(); ++index) {
      terms.push_back({index % baby_count == 0 ? nullptr : &keys_.at(index % baby_count),
                       &Unwrap<Plaintext>(diagonals[index]), index / baby_count});
    }
    std::vector<Ciphertext> sums =
        evaluator_.SumRotations(Unwrap<Ciphertext>(ciphertext), terms).value();
    for (; sums.size() > 1; sums.pop_back()) {
      ThrowIfError(evaluator_.AddInPlace(
          sums[sums.size() - 2],
          evaluator_.Rotate(sums.back(), keys_.at(baby_count), kBeforeRescale).value()));
    }
    return Rescale(std::move(sums.front()));
  }

 private:
  v1::KeySlice GetRotationSlice(int64_t steps) const {
    return client::ListWholeKeys(parameters_, {&steps, 1}).back();
  }

  ckks::BoundKey MakeKey(const v1::KeySlice& slice) const {
    return LoadKey(context_, identity_, client::GenerateKey(secret_, identity_, slice).value(),
                   key_storage_);
  }

  Handle Rescale(Ciphertext ciphertext) const {
    ThrowIfError(evaluator_.RescaleInPlace(ciphertext));
    return MakeHandle(std::move(ciphertext));
  }

  const std::shared_ptr<const ckks::Context> context_;
  const ckks::KeyStorage key_storage_;
  const ckks::Parameters& parameters_ = context_->GetParameters();
  const double scale_ = std::ldexp(1.0, GetScaleBits(parameters_));
  const ckks::Evaluator evaluator_{context_};
  const client::SecretKey secret_{context_};
  const v1::GenerationIdentity identity_ = secret_.MakeIdentity("benchmark", 1);
  // By steps. The relinearization key is at zero.
  std::map<int, ckks::BoundKey> keys_;
};

}  // namespace

std::unique_ptr<Library> CreateKeyleaseLibrary(std::shared_ptr<const ckks::Context> context,
                                               ckks::KeyStorage key_storage) {
  return std::make_unique<KeyleaseLibrary>(std::move(context), key_storage);
}

ckks::BoundKey LoadKey(std::shared_ptr<const ckks::Context> context,
                       const v1::GenerationIdentity& identity, const ckks::SerializedKey& key,
                       ckks::KeyStorage key_storage) {
  return ckks::ResidentKey::Load(std::move(context), identity, key.entry, key.bytes, key_storage)
      .value()
      ->Bind(identity, key.entry.key_digest(), key.entry.slice())
      .value();
}

void ThrowIfError(const absl::Status& status) {
  if (!status.ok()) throw std::runtime_error(status.ToString());
}

int GetScaleBits(const ckks::Parameters& parameters) {
  return std::bit_width(parameters.GetDataPrimes().back());
}

}  // namespace keylease::bench
