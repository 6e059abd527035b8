#include <openfhe.h>
#include <scheme/ckksrns/ckksrns-fhe.h>

#include <bit>

#include "bench/engine/keylease_library.h"
#include "bench/engine/peers/peer_libraries.h"

namespace keylease::bench {
namespace {

using lbcrypto::DCRTPoly;
using lbcrypto::FHECKKSRNS;
using lbcrypto::Plaintext;
using Ciphertext = lbcrypto::Ciphertext<DCRTPoly>;
using CryptoContext = lbcrypto::CryptoContext<DCRTPoly>;

std::shared_ptr<lbcrypto::CryptoParametersCKKSRNS> GetTables(const CryptoContext& context) {
  return std::dynamic_pointer_cast<lbcrypto::CryptoParametersCKKSRNS>(
      context->GetCryptoParameters());
}

CryptoContext CreateContext(const ckks::Parameters& parameters, size_t digit_count) {
  lbcrypto::CCParams<lbcrypto::CryptoContextCKKSRNS> settings;
  settings.SetSecurityLevel(lbcrypto::HEStd_NotSet);
  settings.SetRingDim(parameters.GetRingDegree());
  settings.SetMultiplicativeDepth(parameters.GetMaxLimbCount() - 1);
  // HEXL's fastest kernels take primes below 2^50, which the special primes must also be.
  settings.SetFirstModSize(std::bit_width(parameters.GetDataPrimes().front()));
  settings.SetScalingModSize(GetScaleBits(parameters));
  settings.SetScalingTechnique(lbcrypto::FIXEDMANUAL);
  settings.SetKeySwitchTechnique(lbcrypto::HYBRID);
  settings.SetNumLargeDigits(digit_count);
  CryptoContext context = lbcrypto::GenCryptoContext(settings);
  const auto tables = GetTables(context);
  tables->PrecomputeCRTTables(lbcrypto::HYBRID, lbcrypto::FIXEDMANUAL,
                              tables->GetEncryptionTechnique(),
                              tables->GetMultiplicationTechnique(), digit_count,
                              std::bit_width(parameters.GetSpecialPrime()), 0);
  context->Enable(lbcrypto::PKE | lbcrypto::KEYSWITCH | lbcrypto::LEVELEDSHE);
  return context;
}

class OpenFheLibrary final : public Library {
 public:
  OpenFheLibrary(const ckks::Parameters& parameters, size_t digit_count)
      : max_limb_count_(parameters.GetMaxLimbCount()),
        digit_count_(digit_count),
        context_(CreateContext(parameters, digit_count)) {}

  std::string GetName() const override {
    return "openfhe-" + std::to_string(digit_count_) + "-digits";
  }
  size_t GetBabyStepCount() const override { return max_limb_count_ >= 16 ? 16 : 8; }

  void GenerateTrialKey() override { context_->GetScheme()->EvalAtIndexKeyGen(trial_secret_, {1}); }

  void GenerateKeys(std::span<const int> steps) override {
    context_->EvalMultKeyGen(secret_);
    context_->EvalRotateKeyGen(secret_, {steps.begin(), steps.end()});
  }

  Handle Encrypt(const SlotValues& values, size_t limb_count) override {
    return MakeHandle(context_->Encrypt(secret_, Unwrap<Plaintext>(Encode(values, limb_count))));
  }

  SlotValues Decrypt(const Handle& ciphertext) override {
    Plaintext plaintext;
    context_->Decrypt(secret_, Unwrap<Ciphertext>(ciphertext), &plaintext);
    return plaintext->GetRealPackedValue();
  }

  Handle Encode(const SlotValues& values, size_t limb_count) override {
    return MakeHandle(context_->MakeCKKSPackedPlaintext(values, 1, max_limb_count_ - limb_count));
  }

  Handle EncodeDiagonal(const SlotValues& values, size_t limb_count) override {
    auto primes = GetTables(context_)->GetElementParams()->GetParams();
    primes.resize(limb_count);
    const auto& special_primes = GetTables(context_)->GetParamsP()->GetParams();
    primes.insert(primes.end(), special_primes.begin(), special_primes.end());
    return MakeHandle(FHECKKSRNS::MakeAuxPlaintext(
        *context_, std::make_shared<DCRTPoly::Params>(context_->GetCyclotomicOrder(), primes),
        {values.begin(), values.end()}, 1, max_limb_count_ - limb_count, values.size()));
  }

  Handle Rotate(const Handle& ciphertext, int steps) override {
    return MakeHandle(context_->EvalRotate(Unwrap<Ciphertext>(ciphertext), steps));
  }

  Handle SumWindow(const Handle& ciphertext, int window) override {
    Ciphertext sum = Unwrap<Ciphertext>(ciphertext);
    for (int steps = 1; steps < window; steps *= 2) {
      Ciphertext rotated = context_->EvalRotate(sum, steps);
      context_->EvalAddInPlace(rotated, sum);
      sum = rotated;
    }
    return MakeHandle(sum);
  }

  Handle AddScalar(const Handle& ciphertext, double value) override {
    return MakeHandle(context_->EvalAdd(Unwrap<Ciphertext>(ciphertext), value));
  }

  Handle MultiplyPlaintext(const Handle& ciphertext, const Handle& plaintext) override {
    return Rescale(
        context_->EvalMult(Unwrap<Ciphertext>(ciphertext), Unwrap<Plaintext>(plaintext)));
  }

  Handle Multiply(const Handle& left, const Handle& right) override {
    return Rescale(context_->EvalMult(Unwrap<Ciphertext>(left), Unwrap<Ciphertext>(right)));
  }

  // Double-hoisted, with the routines of OpenFHE's bootstrapping transform.
  Handle MultiplyMatrix(const Handle& ciphertext, std::span<const Handle> diagonals) override {
    const Ciphertext& input = Unwrap<Ciphertext>(ciphertext);
    const auto digits = context_->EvalFastRotationPrecompute(input);
    std::vector<Ciphertext> rotations = {context_->KeySwitchExt(input, true)};
    while (rotations.size() < GetBabyStepCount()) {
      rotations.push_back(context_->EvalFastRotationExt(input, rotations.size(), digits, true));
    }
    uint32_t galois_element = 0;
    std::vector<uint32_t> permutation;
    const auto giant_key =
        FHECKKSRNS::GetGiantStepRotation(input, rotations.size(), galois_element, permutation);
    Ciphertext sum;
    for (size_t remaining = diagonals.size(); remaining > 0; --remaining) {
      if (sum && remaining % rotations.size() == 0) {
        sum = FHECKKSRNS::EvalHornerGiantRotate(sum, galois_element, permutation, giant_key);
      }
      Ciphertext product = FHECKKSRNS::EvalMultExt(rotations[(remaining - 1) % rotations.size()],
                                                   Unwrap<Plaintext>(diagonals[remaining - 1]));
      if (sum) FHECKKSRNS::EvalAddExtInPlace(product, sum);
      sum = product;
    }
    return Rescale(context_->KeySwitchDown(sum));
  }

 private:
  Handle Rescale(Ciphertext ciphertext) const {
    context_->RescaleInPlace(ciphertext);
    return MakeHandle(std::move(ciphertext));
  }

  const size_t max_limb_count_;
  const size_t digit_count_;
  const CryptoContext context_;
  const lbcrypto::PrivateKey<DCRTPoly> secret_ = context_->KeyGen().secretKey;
  // OpenFHE skips a key that a secret already has.
  const lbcrypto::PrivateKey<DCRTPoly> trial_secret_ = context_->KeyGen().secretKey;
};

}  // namespace

std::unique_ptr<Library> CreateOpenFheLibrary(const ckks::Parameters& parameters,
                                              size_t digit_count) {
  return std::make_unique<OpenFheLibrary>(parameters, digit_count);
}

}  // namespace keylease::bench
