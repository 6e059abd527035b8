#include "bench/engine/keylease_library.h"

#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <map>
#include <stdexcept>

#include "ckks/evaluator/evaluator.h"
#include "client/keys/key_generator.h"
#include "plan/plan.h"

namespace keylease::bench {
namespace {

using ckks::Ciphertext;
using ckks::Plaintext;

// The digits of a chain key in a key switch that a rescale follows.
constexpr ckks::DigitWidth kBeforeRescale = ckks::DigitWidth::kTwoPrimes;

class KeyleaseLibrary final : public Library {
 public:
  KeyleaseLibrary(const ckks::Parameters& chain, KeyKind key_kind, ckks::KeyStorage key_storage,
                  ckks::InstructionSet instruction_set)
      : context_(std::make_shared<ckks::Context>(
            key_kind == KeyKind::kHybrid ? WidenPool(chain) : chain, instruction_set)),
        key_kind_(key_kind),
        key_storage_(key_storage),
        top_limb_count_(chain.GetMaxLimbCount()),
        scale_(std::ldexp(1.0, GetScaleBits(chain))) {}

  std::string GetName() const override {
    return fmt::format("keylease-{}-{}-{}", key_kind_ == KeyKind::kHybrid ? "hybrid" : "chain",
                       ckks::GetInstructionSetName(context_->GetInstructionSet()),
                       ckks::GetKeyStorageName(key_storage_));
  }
  // A giant step needs its own decomposition, which exceeds the L2 cache at large ring degrees.
  // See journal/decisions/key-switch-memory.md.
  size_t GetBabyStepCount() const override { return parameters_.GetRingDegree() > 16384 ? 16 : 8; }

  void GenerateTrialKey() override {
    ThrowIfError(client::GenerateKey(secret_, identity_, MakeSlice(1, top_limb_count_)).status());
  }

  // Each key is generated at its first use, which is not timed.
  void GenerateKeys(std::span<const int> /*steps*/) override {}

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
    return MakeHandle(
        ckks::EncodePeriodic(*context_, values,
                             {scale_,
                              {ckks::PrimeSet::MakePrefix(limb_count),
                               ckks::GetKeyShape(parameters_, MakeSlice(1, limb_count)).special}})
            .value());
  }

  Handle Rotate(const Handle& ciphertext, int steps) override {
    const auto& input = Unwrap<Ciphertext>(ciphertext);
    Ciphertext result = evaluator_.Rotate(input, GetKey(steps, input)).value();
    evaluator_.ModDownInPlace(result);
    return MakeHandle(std::move(result));
  }

  Handle SumWindow(const Handle& ciphertext, int window) override {
    Ciphertext sum;
    // Each round adds up to three hoisted rotations.
    for (int stride = 1; stride < window; stride *= 4) {
      const Ciphertext& input = stride == 1 ? Unwrap<Ciphertext>(ciphertext) : sum;
      std::vector<ckks::RotationTerm> terms = {{}};
      for (int steps = stride; steps < std::min(4 * stride, window); steps += stride) {
        terms.push_back({&GetKey(steps, input)});
      }
      sum = std::move(evaluator_.SumRotations(input, terms).value().front());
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
    return Rescale(evaluator_.Relinearize(product, GetKey(0, product), kBeforeRescale).value());
  }

  Handle MultiplyMatrix(const Handle& ciphertext, std::span<const Handle> diagonals) override {
    const auto& input = Unwrap<Ciphertext>(ciphertext);
    const size_t baby_count = GetBabyStepCount();
    std::vector<ckks::RotationTerm> terms;
    terms.reserve(diagonals.size());
    for (size_t index = 0; index < diagonals.size(); ++index) {
      terms.push_back({index % baby_count == 0 ? nullptr : &GetKey(index % baby_count, input),
                       &Unwrap<Plaintext>(diagonals[index]), index / baby_count});
    }
    std::vector<Ciphertext> sums = evaluator_.SumRotations(input, terms).value();
    for (; sums.size() > 1; sums.pop_back()) {
      ThrowIfError(evaluator_.AddInPlace(
          sums[sums.size() - 2],
          evaluator_.Rotate(sums.back(), GetKey(baby_count, input), kBeforeRescale).value()));
    }
    return Rescale(std::move(sums.front()));
  }

 private:
  // Zero steps stand for relinearization.
  v1::KeySlice MakeSlice(int steps, size_t limb_count) const {
    const v1::KeyRole role = steps == 0 ? v1::KEY_ROLE_RELINEARIZATION : v1::KEY_ROLE_ROTATION;
    const uint32_t element = steps == 0 ? 0 : parameters_.GetGaloisElement(steps);
    if (key_kind_ == KeyKind::kChain) return plan::MakeKeySlice(role, element, limb_count);
    const SwitchUse use = steps == 0 ? SwitchUse::kRelinearization : SwitchUse::kRotation;
    return ckks::MakeHybridSlice(parameters_, role, element,
                                 SelectBenchmarkShape(parameters_, limb_count, use));
  }

  const ckks::BoundKey& GetKey(int steps, const Ciphertext& input) {
    const std::pair name(steps, input.GetLimbCount());
    if (const auto found = keys_.find(name); found != keys_.end()) return found->second;
    const ckks::SerializedKey key =
        client::GenerateKey(secret_, identity_, MakeSlice(steps, input.GetLimbCount())).value();
    return keys_.emplace(name, LoadKey(context_, identity_, key, key_storage_)).first->second;
  }

  Handle Rescale(Ciphertext ciphertext) const {
    ThrowIfError(evaluator_.RescaleInPlace(ciphertext));
    return MakeHandle(std::move(ciphertext));
  }

  const std::shared_ptr<const ckks::Context> context_;
  const KeyKind key_kind_;
  const ckks::KeyStorage key_storage_;
  const size_t top_limb_count_;
  const double scale_;
  const ckks::Parameters& parameters_ = context_->GetParameters();
  const ckks::Evaluator evaluator_{context_};
  const client::SecretKey secret_{context_};
  const v1::GenerationIdentity identity_ = secret_.MakeIdentity("benchmark", 1);
  // By steps and limb count.
  std::map<std::pair<int, size_t>, ckks::BoundKey> keys_;
};

}  // namespace

ckks::Parameters WidenPool(const ckks::Parameters& chain) {
  const ckks::Parameters limiting =
      chain.IsSecure() ? chain : ckks::Parameters::FromName("full").value();
  const auto add_special_primes = [](const ckks::Parameters& parameters, size_t count) {
    std::vector<int> bit_sizes;
    for (const uint64_t prime : parameters.GetPrimes()) bit_sizes.push_back(std::bit_width(prime));
    bit_sizes.resize(bit_sizes.size() + count, std::bit_width(parameters.GetSpecialPrime()));
    return ckks::Parameters::FromBitSizes(parameters.GetRingDegree(), bit_sizes).value();
  };
  size_t added_count = 0;
  while (add_special_primes(limiting, added_count + 1).IsSecure()) ++added_count;
  return add_special_primes(chain, added_count);
}

ckks::KeySwitchShape SelectBenchmarkShape(const ckks::Parameters& pool, size_t limb_count,
                                          SwitchUse use) {
  const ckks::PrimeSet data = ckks::PrimeSet::MakePrefix(limb_count);
  if (use == SwitchUse::kRotation) {
    const v1::KeySlice chain_slice = plan::MakeKeySlice(v1::KEY_ROLE_ROTATION, 3, limb_count);
    // The margin admits the chain's own shape despite rounding errors.
    const double max_variance =
        1.001 * ckks::GetKeyNoiseVariance(pool, ckks::GetKeyShape(pool, chain_slice));
    return ckks::SelectKeySwitchShape(pool, data, data, max_variance, 1).value();
  }
  const double max_variance =
      ckks::GetRoundingVariance(pool) * std::pow(pool.GetPrime(limb_count - 1), 2);
  return ckks::SelectKeySwitchShape(pool, data, ckks::PrimeSet::MakePrefix(limb_count - 1),
                                    max_variance, 1)
      .value();
}

std::unique_ptr<Library> CreateKeyleaseLibrary(const ckks::Parameters& chain, KeyKind key_kind,
                                               ckks::KeyStorage key_storage,
                                               ckks::InstructionSet instruction_set) {
  return std::make_unique<KeyleaseLibrary>(chain, key_kind, key_storage, instruction_set);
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
