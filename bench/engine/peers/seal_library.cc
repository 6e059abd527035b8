#include <seal/seal.h>

#include <cmath>
#include <numeric>

#include "bench/engine/keylease_library.h"
#include "bench/engine/peers/peer_libraries.h"

namespace keylease::bench {
namespace {

using seal::Ciphertext;
using seal::Plaintext;

#ifdef SEAL_USE_INTEL_HEXL
constexpr bool kHasHexl = true;
#else
constexpr bool kHasHexl = false;
#endif

seal::SEALContext CreateContext(const ckks::Parameters& parameters) {
  std::vector<seal::Modulus> primes(parameters.GetDataPrimes().begin(),
                                    parameters.GetDataPrimes().end());
  primes.emplace_back(parameters.GetSpecialPrime());
  seal::EncryptionParameters seal_parameters(seal::scheme_type::ckks);
  seal_parameters.set_poly_modulus_degree(parameters.GetRingDegree());
  seal_parameters.set_coeff_modulus(primes);
  return {seal_parameters, true, seal::sec_level_type::none};
}

class SealLibrary final : public Library {
 public:
  explicit SealLibrary(const ckks::Parameters& parameters)
      : context_(CreateContext(parameters)), scale_(std::ldexp(1.0, GetScaleBits(parameters))) {}

  std::string GetName() const override { return kHasHexl ? "seal-hexl" : "seal"; }
  size_t GetBabyStepCount() const override { return 8; }

  void GenerateTrialKey() override {
    seal::GaloisKeys key;
    generator_.create_galois_keys(std::vector<int>{1}, key);
  }

  void GenerateKeys(std::span<const int> steps) override {
    generator_.create_relin_keys(relinearization_key_);
    generator_.create_galois_keys(std::vector(steps.begin(), steps.end()), rotation_keys_);
  }

  Handle Encrypt(const SlotValues& values, size_t limb_count) override {
    Ciphertext result;
    encryptor_.encrypt_symmetric(Unwrap<Plaintext>(Encode(values, limb_count)), result);
    return MakeHandle(std::move(result));
  }

  SlotValues Decrypt(const Handle& ciphertext) override {
    Plaintext plaintext;
    decryptor_.decrypt(Unwrap<Ciphertext>(ciphertext), plaintext);
    SlotValues values;
    encoder_.decode(plaintext, values);
    return values;
  }

  Handle Encode(const SlotValues& values, size_t limb_count) override {
    auto level = context_.first_context_data();
    while (level->chain_index() >= limb_count) level = level->next_context_data();
    Plaintext plaintext;
    encoder_.encode(values, level->parms_id(), scale_, plaintext);
    return MakeHandle(std::move(plaintext));
  }

  Handle Rotate(const Handle& ciphertext, int steps) override {
    Ciphertext result;
    evaluator_.rotate_vector(Unwrap<Ciphertext>(ciphertext), steps, rotation_keys_, result);
    return MakeHandle(std::move(result));
  }

  Handle SumWindow(const Handle& ciphertext, int window) override {
    Ciphertext sum = Unwrap<Ciphertext>(ciphertext);
    Ciphertext rotated;
    for (int steps = 1; steps < window; steps *= 2) {
      evaluator_.rotate_vector(sum, steps, rotation_keys_, rotated);
      evaluator_.add_inplace(sum, rotated);
    }
    return MakeHandle(std::move(sum));
  }

  Handle AddScalar(const Handle& ciphertext, double value) override {
    Ciphertext sum = Unwrap<Ciphertext>(ciphertext);
    Plaintext plaintext;
    encoder_.encode(value, sum.parms_id(), sum.scale(), plaintext);
    evaluator_.add_plain_inplace(sum, plaintext);
    return MakeHandle(std::move(sum));
  }

  Handle MultiplyPlaintext(const Handle& ciphertext, const Handle& plaintext) override {
    Ciphertext product;
    evaluator_.multiply_plain(Unwrap<Ciphertext>(ciphertext), Unwrap<Plaintext>(plaintext),
                              product);
    return Rescale(std::move(product));
  }

  Handle Multiply(const Handle& left, const Handle& right) override {
    Ciphertext product;
    evaluator_.mod_switch_to(Unwrap<Ciphertext>(left), Unwrap<Ciphertext>(right).parms_id(),
                             product);
    evaluator_.multiply_inplace(product, Unwrap<Ciphertext>(right));
    evaluator_.relinearize_inplace(product, relinearization_key_);
    return Rescale(std::move(product));
  }

  Handle MultiplyMatrix(const Handle& ciphertext, std::span<const Handle> diagonals) override {
    const std::vector<Ciphertext> rotations = ComputeBabySteps(Unwrap<Ciphertext>(ciphertext));
    Ciphertext sum;
    Ciphertext product;
    for (size_t index = diagonals.size(); index-- > 0;) {
      const size_t baby_steps = index % rotations.size();
      const bool is_first = index + 1 == diagonals.size();
      evaluator_.multiply_plain(rotations[baby_steps], Unwrap<Plaintext>(diagonals[index]),
                                is_first ? sum : product);
      if (!is_first) evaluator_.add_inplace(sum, product);
      if (baby_steps == 0 && index != 0) {
        evaluator_.rotate_vector_inplace(sum, rotations.size(), rotation_keys_);
      }
    }
    return Rescale(std::move(sum));
  }

 private:
  // SEAL 4.7 can hoist rotations, but with HEXL separate ones are faster.
  std::vector<Ciphertext> ComputeBabySteps(const Ciphertext& input) {
    std::vector<int> steps(GetBabyStepCount() - 1);
    std::iota(steps.begin(), steps.end(), 1);
    std::vector<Ciphertext> rotations(steps.size());
#if SEAL_VERSION_MINOR >= 7 && !defined(SEAL_USE_INTEL_HEXL)
    evaluator_.rotate_vector(input, steps, rotation_keys_, rotations);
#else
    for (const int step : steps)
      evaluator_.rotate_vector(input, step, rotation_keys_, rotations[step - 1]);
#endif
    rotations.insert(rotations.begin(), input);
    return rotations;
  }

  Handle Rescale(Ciphertext ciphertext) {
    evaluator_.rescale_to_next_inplace(ciphertext);
    return MakeHandle(std::move(ciphertext));
  }

  const seal::SEALContext context_;
  const double scale_;
  seal::KeyGenerator generator_{context_};
  seal::CKKSEncoder encoder_{context_};
  seal::Encryptor encryptor_{context_, generator_.secret_key()};
  seal::Decryptor decryptor_{context_, generator_.secret_key()};
  seal::Evaluator evaluator_{context_};
  seal::RelinKeys relinearization_key_;
  seal::GaloisKeys rotation_keys_;
};

}  // namespace

std::unique_ptr<Library> CreateSealLibrary(const ckks::Parameters& parameters) {
  return std::make_unique<SealLibrary>(parameters);
}

}  // namespace keylease::bench
