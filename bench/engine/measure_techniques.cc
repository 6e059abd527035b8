// Times each evaluator technique beside the same computation without it. Keys and diagonals rotate
// through more memory than a cache holds, as on a worker.
//
// Usage: measure_techniques PARAMETERS LIMB_COUNT

#include <fmt/format.h>

#include <atomic>
#include <thread>

#include "bench/engine/keylease_library.h"
#include "bench/engine/timing.h"
#include "ckks/evaluator/evaluator.h"
#include "client/keys/key_generator.h"

namespace keylease::bench {
namespace {

using ckks::Ciphertext;
using ckks::KeyStorage;
using ckks::RotationTerm;

constexpr size_t kStepCount = 8;
constexpr size_t kRoundCount = 9;
constexpr size_t kColdBytes = 150'000'000;
constexpr double kScale = 0x1p39;

// Copies of one value, returned in turn.
template <typename Value>
class ColdCopies {
 public:
  ColdCopies(size_t min_count, size_t value_bytes, const std::function<Value()>& make_value) {
    while (values_.size() < std::max(min_count, kColdBytes / value_bytes)) {
      values_.push_back(make_value());
    }
  }
  const Value* GetNext() { return &values_[next_index_++ % values_.size()]; }

 private:
  std::vector<Value> values_;
  size_t next_index_ = 0;
};

using Keys = ColdCopies<ckks::BoundKey>;
using Diagonals = ColdCopies<ckks::Plaintext>;

struct Variant {
  std::string name;
  std::function<void()> run;
};

void PrintComparison(std::string_view title, const std::vector<Variant>& variants) {
  std::vector<std::vector<double>> samples(variants.size());
  for (size_t turn = 0; turn < kRoundCount * variants.size(); ++turn) {
    samples[turn % variants.size()].push_back(
        1000 * TimeTurn(variants[turn % variants.size()].run, CLOCK_MONOTONIC));
  }
  fmt::print("{}, ms:", title);
  for (size_t index = 0; index < variants.size(); ++index) {
    fmt::print(" {} {:.3g}", variants[index].name, GetMedian(samples[index]));
  }
  fmt::print("\n");
}

void RunOnFourThreads(size_t count, const std::function<void(size_t)>& body) {
  std::atomic<size_t> next_index = 0;
  const auto run_remaining = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) body(index);
  };
  const std::jthread threads[] = {std::jthread(run_remaining), std::jthread(run_remaining),
                                  std::jthread(run_remaining)};
  run_remaining();
}

class TechniqueBenchmark {
 public:
  TechniqueBenchmark(std::shared_ptr<const ckks::Context> context, size_t limb_count)
      : context_(std::move(context)), limb_count_(limb_count) {}

  void CompareKeyStorage() {
    Keys words = LoadKeys(KeyStorage::kWords);
    Keys packed = LoadKeys(KeyStorage::kPacked);
    Keys seeded = LoadKeys(KeyStorage::kSeeded);
    const auto compare = [&](std::string_view title, const std::function<void(Keys&)>& run) {
      PrintComparison(title, {{"words", [&] { run(words); }},
                              {"packed", [&] { run(packed); }},
                              {"seeded", [&] { run(seeded); }}});
    };
    compare("rotation", [&](Keys& keys) { Rotate(evaluator_, input_, keys); });
    compare("hoisted 7", [&](Keys& keys) { ComputeBabySteps(keys); });
  }

  void ComparePlaintextForms() {
    const auto multiply = [&](Diagonals& diagonals) {
      evaluator_.SumRotations(input_, MakeTerms(nullptr, diagonals)).value();
    };
    Diagonals full(1, 2 * GetDiagonalBytes(),
                   [&] { return Encode(*context_, values_, GetEncoding()).value(); });
    Diagonals periodic(64, kColdBytes, [&] {
      return EncodePeriodic(*context_, std::span(values_).first(64), GetEncoding()).value();
    });
    PrintComparison("64 diagonals", {{"full", [&] { multiply(full); }},
                                     {"symmetric", [&] { multiply(diagonals_); }},
                                     {"periodic", [&] { multiply(periodic); }}});
  }

  void CompareHoisting() {
    const auto rotate_separately = [&] {
      std::vector<Ciphertext> steps(kStepCount - 1);
      for (Ciphertext& step : steps) step = Rotate(evaluator_, input_, keys_);
      return steps;
    };
    PrintComparison(
        "matrix hoisting",
        {{"none", [&] { MultiplyOverQ(rotate_separately()); }},
         {"single", [&] { MultiplyOverQ(ComputeBabySteps(keys_)); }},
         {"double", [&] {
            AddGiantSteps(evaluator_.SumRotations(input_, MakeTerms(&keys_, diagonals_)).value());
          }}});
  }

  void CompareFusedDivision() {
    const Ciphertext rotated = evaluator_.Rotate(input_, *keys_.GetNext()).value();
    const auto rescale = [&](bool is_fused) {
      Ciphertext value = rotated.Clone();
      if (!is_fused) evaluator_.ModDownInPlace(value);
      ThrowIfError(evaluator_.RescaleInPlace(value));
    };
    PrintComparison("mod-down and rescale",
                    {{"separate", [&] { rescale(false); }}, {"fused", [&] { rescale(true); }}});
  }

  void CompareBatching() {
    const Ciphertext inputs[] = {input_.Clone(), input_.Clone(), input_.Clone(), input_.Clone()};
    const Ciphertext* const batch[] = {&inputs[0], &inputs[1], &inputs[2], &inputs[3]};
    const auto run_in_batches = [&](size_t batch_size) {
      const std::vector<RotationTerm> terms = MakeTerms(&keys_, diagonals_);
      for (size_t first = 0; first < std::size(batch); first += batch_size) {
        evaluator_.SumRotationsOfBatch({batch + first, batch_size}, terms).value();
      }
    };
    PrintComparison("4 inputs", {{"separate", [&] { run_in_batches(1); }},
                                 {"batch", [&] { run_in_batches(4); }}});
  }

  void CompareResources() {
    const ckks::Evaluator parallel_evaluator(context_, RunOnFourThreads);
    const auto rotate = [&](const ckks::Evaluator& evaluator, size_t max_idle_bytes) {
      ckks::SetMaxIdleBytes(max_idle_bytes);
      Rotate(evaluator, input_, keys_);
    };
    PrintComparison(
        "rotation",
        {{"unpooled", [&] { rotate(evaluator_, 0); }},
         {"pooled", [&] { rotate(evaluator_, ckks::kDefaultMaxIdleBytes); }},
         {"4-thread", [&] { rotate(parallel_evaluator, ckks::kDefaultMaxIdleBytes); }}});
  }

 private:
  ckks::EncodingOptions GetEncoding() const {
    return {kScale, context_->GetParameters().GetChainBasis(limb_count_, true)};
  }
  size_t GetDiagonalBytes() const { return values_.size() * (limb_count_ + 1) * sizeof(uint64_t); }

  Keys LoadKeys(KeyStorage storage) const {
    const int64_t steps[] = {1};
    v1::KeySlice slice = client::ListWholeKeys(context_->GetParameters(), steps).back();
    slice.set_limb_count(limb_count_);
    const v1::GenerationIdentity identity = secret_.MakeIdentity("benchmark", 1);
    const ckks::SerializedKey key = client::GenerateKey(secret_, identity, slice).value();
    return {kStepCount, key.bytes.size(),
            [&] { return LoadKey(context_, identity, key, storage); }};
  }

  static Ciphertext Rotate(const ckks::Evaluator& evaluator, const Ciphertext& input, Keys& keys) {
    Ciphertext result = evaluator.Rotate(input, *keys.GetNext()).value();
    evaluator.ModDownInPlace(result);
    return result;
  }

  // Without `keys`, every term takes the unrotated input.
  static std::vector<RotationTerm> MakeTerms(Keys* keys, Diagonals& diagonals) {
    std::vector<RotationTerm> terms;
    for (size_t baby = 0; baby < kStepCount; ++baby) {
      const ckks::BoundKey* key = keys != nullptr && baby > 0 ? keys->GetNext() : nullptr;
      for (size_t giant = 0; giant < kStepCount; ++giant)
        terms.push_back({key, diagonals.GetNext(), giant});
    }
    return terms;
  }

  std::vector<Ciphertext> ComputeBabySteps(Keys& keys) const {
    std::vector<RotationTerm> terms;
    while (terms.size() < kStepCount - 1) terms.push_back({keys.GetNext(), nullptr, terms.size()});
    return evaluator_.SumRotations(input_, terms).value();
  }

  void MultiplyOverQ(std::vector<Ciphertext> baby_steps) {
    for (Ciphertext& step : baby_steps) evaluator_.ModDownInPlace(step);
    std::vector<Ciphertext> sums(kStepCount);
    for (Ciphertext& sum : sums) {
      std::vector<ckks::PlaintextProduct> products = {{&input_, diagonals_.GetNext()}};
      for (const Ciphertext& step : baby_steps) products.push_back({&step, diagonals_.GetNext()});
      sum = evaluator_.SumProducts(products).value();
    }
    AddGiantSteps(std::move(sums));
  }

  // Stays in the basis of `sums`.
  void AddGiantSteps(std::vector<Ciphertext> sums) {
    for (size_t index = 1; index < sums.size(); ++index) {
      Ciphertext rotated = evaluator_.Rotate(sums[index], *keys_.GetNext()).value();
      if (sums[0].GetBasis().special.IsEmpty()) evaluator_.ModDownInPlace(rotated);
      ThrowIfError(evaluator_.AddInPlace(sums[0], rotated));
    }
    ThrowIfError(evaluator_.RescaleInPlace(sums[0]));
  }

  const std::shared_ptr<const ckks::Context> context_;
  const size_t limb_count_;
  const ckks::Evaluator evaluator_{context_};
  const client::SecretKey secret_{context_};
  const std::vector<double> values_ = std::vector<double>(context_->GetRingDegree() / 2, 0.5);
  const Ciphertext input_ =
      ParseCiphertext(*context_, secret_.Encrypt({}, limb_count_, kScale).value()).value();
  Keys keys_ = LoadKeys(ckks::kDefaultKeyStorage);
  Diagonals diagonals_{64, GetDiagonalBytes(), [this] {
                         return EncodePeriodic(*context_, values_, GetEncoding()).value();
                       }};
};

}  // namespace
}  // namespace keylease::bench

int main(int argument_count, char** arguments) {
  const auto context = keylease::ckks::Context::FromName(argument_count == 3 ? arguments[1] : "");
  const size_t limb_count = context.ok() ? std::atoi(arguments[2]) : 0;
  if (limb_count < 2 || limb_count > (*context)->GetParameters().GetMaxLimbCount()) {
    fmt::print(stderr, "usage: measure_techniques PARAMETERS LIMB_COUNT, with at least 2 limbs\n");
    return 2;
  }
  keylease::bench::TechniqueBenchmark benchmark(*context, limb_count);
  benchmark.CompareKeyStorage();
  benchmark.ComparePlaintextForms();
  benchmark.CompareHoisting();
  benchmark.CompareFusedDivision();
  benchmark.CompareBatching();
  benchmark.CompareResources();
  return 0;
}
