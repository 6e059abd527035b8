#include "bench/engine/engine_benchmark.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <random>
#include <set>

#include "base/status.h"
#include "bench/engine/hardware_probe.h"
#include "bench/engine/keylease_library.h"
#include "bench/engine/timing.h"
#include "ckks/evaluator/evaluator.h"
#include "ckks/kernels/limb_kernels.h"

namespace keylease::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kWindow = 32;
constexpr size_t kLowLimbCount = 3;
constexpr double kMaxError = 1e-3;

// An operation that is ready to be timed. `run` returns a ciphertext that decrypts to `expected`,
// or anything if that is empty.
struct Trial {
  std::function<Handle()> run;
  SlotValues expected;
};

// Builds each trial for any library, from one set of random inputs.
class TrialFactory {
 public:
  explicit TrialFactory(size_t slot_count) : slot_count_(slot_count), input_(SampleValues(1)) {
    for (SlotValues& diagonal : diagonals_) diagonal = SampleValues(0.2);
  }

  Trial MakeRotation(Library& library, size_t limb_count) const {
    return {[&, input = LoadInput(library, limb_count)] { return library.Rotate(input, 1); },
            Tabulate([&](size_t slot) { return GetInput(slot + 1); })};
  }

  Trial MakeProduct(Library& library, size_t limb_count) const {
    return {[&, left = LoadInput(library, limb_count), right = LoadInput(library, limb_count)] {
              return library.Multiply(left, right);
            },
            Tabulate([&](size_t slot) { return input_[slot] * input_[slot]; })};
  }

  Trial MakeMatrixProduct(Library& library, size_t limb_count) const {
    std::vector<Handle> encoded;
    for (size_t index = 0; index < kMatrixSize; ++index) {
      const size_t giant_steps = index - index % library.GetBabyStepCount();
      encoded.push_back(
          library.EncodeDiagonal(Tabulate([&](size_t slot) {
                                   return diagonals_[index][(slot - giant_steps) % slot_count_];
                                 }),
                                 limb_count));
    }
    return {[&, encoded, input = LoadInput(library, limb_count)] {
              return library.MultiplyMatrix(input, encoded);
            },
            Tabulate([&](size_t slot) {
              double sum = 0;
              for (size_t index = 0; index < kMatrixSize; ++index) {
                sum += diagonals_[index][slot] * GetInput(slot + index);
              }
              return sum;
            })};
  }

  Trial MakeRollingSum(Library& library, size_t limb_count) const {
    return {
        [&, input = LoadInput(library, limb_count)] { return library.SumWindow(input, kWindow); },
        SumWindow(input_)};
  }

  // A weighted sum of kWindow features, then a cubic.
  Trial MakeRiskScore(Library& library, size_t limb_count) const {
    const SlotValues& weights = diagonals_[0];
    return AppendCubic(
        library, {[&, input = LoadInput(library, limb_count),
                   encoded = library.Encode(weights, limb_count)] {
                    return library.SumWindow(library.MultiplyPlaintext(input, encoded), kWindow);
                  },
                  SumWindow(Tabulate([&](size_t slot) { return input_[slot] * weights[slot]; }))});
  }

  Trial MakeNetworkLayer(Library& library, size_t limb_count) const {
    return AppendCubic(library, MakeMatrixProduct(library, limb_count));
  }

  Trial MakeEncoding(Library& library, size_t limb_count) const {
    return {[&, limb_count] { return library.Encode(input_, limb_count); }};
  }

  Trial MakeEncryption(Library& library, size_t limb_count) const {
    return {[&, limb_count] { return library.Encrypt(input_, limb_count); }};
  }

  Trial MakeDecryption(Library& library, size_t limb_count) const {
    return {[&, input = LoadInput(library, limb_count)] {
              library.Decrypt(input);
              return input;
            },
            input_};
  }

  Trial MakeKeyGeneration(Library& library, size_t /*limb_count*/) const {
    return {[&] {
      library.GenerateTrialKey();
      return Handle();
    }};
  }

 private:
  SlotValues Tabulate(const std::function<double(size_t slot)>& get_value) const {
    SlotValues values(slot_count_);
    for (size_t slot = 0; slot < slot_count_; ++slot) values[slot] = get_value(slot);
    return values;
  }

  SlotValues SampleValues(double magnitude) {
    std::uniform_real_distribution<double> distribution(-magnitude, magnitude);
    return Tabulate([&](size_t /*slot*/) { return distribution(random_); });
  }

  SlotValues SumWindow(const SlotValues& values) const {
    return Tabulate([&](size_t slot) {
      double sum = 0;
      for (int offset = 0; offset < kWindow; ++offset) sum += values[(slot + offset) % slot_count_];
      return sum;
    });
  }

  // y (y^2 - 3): the activation 1.5 y - 0.5 y^3, with its factor -0.5 left to the next weights.
  static Trial AppendCubic(Library& library, Trial trial) {
    for (double& value : trial.expected) value *= value * value - 3;
    return {[&library, run = std::move(trial.run)] {
              const Handle value = run();
              return library.Multiply(value, library.AddScalar(library.Multiply(value, value), -3));
            },
            std::move(trial.expected)};
  }

  double GetInput(size_t slot) const { return input_[slot % slot_count_]; }
  Handle LoadInput(Library& library, size_t limb_count) const {
    return library.Load(library.Encrypt(input_, limb_count));
  }

  const size_t slot_count_;
  std::mt19937_64 random_{std::random_device{}()};
  const SlotValues input_;
  std::array<SlotValues, kMatrixSize> diagonals_;
};

struct Operation {
  std::string name;
  Trial (TrialFactory::*make_trial)(Library&, size_t) const;
  size_t limb_count;
};

std::vector<Operation> ListOperations(size_t top) {
  return {{"rotate_top_level_s", &TrialFactory::MakeRotation, top},
          {"rotate_low_level_s", &TrialFactory::MakeRotation, kLowLimbCount},
          {"multiply_top_level_s", &TrialFactory::MakeProduct, top},
          {"multiply_low_level_s", &TrialFactory::MakeProduct, kLowLimbCount},
          {"matrix_64_top_level_s", &TrialFactory::MakeMatrixProduct, top},
          {"matrix_64_low_level_s", &TrialFactory::MakeMatrixProduct, kLowLimbCount},
          {"rolling_sum_32_s", &TrialFactory::MakeRollingSum, 2},
          {"risk_score_32_s", &TrialFactory::MakeRiskScore, 4},
          {"network_layer_64_s", &TrialFactory::MakeNetworkLayer, 4},
          {"encode_top_level_s", &TrialFactory::MakeEncoding, top},
          {"encrypt_top_level_s", &TrialFactory::MakeEncryption, top},
          {"encrypt_low_level_s", &TrialFactory::MakeEncryption, kLowLimbCount},
          {"decrypt_top_level_s", &TrialFactory::MakeDecryption, top},
          {"decrypt_one_limb_s", &TrialFactory::MakeDecryption, 1},
          {"generate_rotation_key_s", &TrialFactory::MakeKeyGeneration, top}};
}

absl::Status VerifyTrial(Library& library, const Operation& operation, const Trial& trial) {
  const Handle result = trial.run();
  if (trial.expected.empty()) return absl::OkStatus();
  const SlotValues actual = library.Decrypt(result);
  for (size_t slot = 0; slot < trial.expected.size(); ++slot) {
    if (std::abs(actual.at(slot) - trial.expected[slot]) <= kMaxError) continue;
    return MakeError(ErrorCode::kVerificationFailed,
                     fmt::format("{} of {} gives {} in slot {} instead of {}", operation.name,
                                 library.GetName(), actual[slot], slot, trial.expected[slot]));
  }
  return absl::OkStatus();
}

// Returns null for an operation without a floor.
Json ComputeFloor(const Operation& operation, const ckks::Parameters& pool,
                  const EngineBenchmarkOptions& options, size_t baby_count,
                  const HardwareProbe& probe) {
  const bool is_product = operation.make_trial == &TrialFactory::MakeProduct;
  const bool is_matrix = operation.make_trial == &TrialFactory::MakeMatrixProduct;
  if (!is_product && !is_matrix && operation.make_trial != &TrialFactory::MakeRotation)
    return nullptr;
  const ckks::KeySwitchShape shape = SelectBenchmarkShape(
      pool, operation.limb_count, is_product ? SwitchUse::kRelinearization : SwitchUse::kRotation);
  const size_t prime_count = shape.GetBasis().GetPrimes().GetCount();
  // Each digit, and each polynomial that is divided by P, takes one transform per prime.
  size_t ntt_count = (shape.digits.size() + 2) * prime_count;
  size_t byte_count = ckks::GetResidentKeyBytes(
      pool, ckks::MakeHybridSlice(pool, v1::KEY_ROLE_RELINEARIZATION, 0, shape),
      options.key_storage);
  if (is_matrix) {
    const size_t giant_count = kMatrixSize / baby_count;
    ntt_count += (giant_count - 1) * (shape.digits.size() + 1) * prime_count;
    byte_count = (baby_count + giant_count - 2) * byte_count +
                 kMatrixSize * ckks::GetPlaintextBytes(pool, pool.GetSlotCount(), shape.GetBasis());
  }
  Json floors = probe.GetFloors(ntt_count, byte_count);
  floors["digit_count"] = shape.digits.size();
  floors["special_prime_count"] = shape.special.GetCount();
  return floors;
}

void GenerateKeys(Library& library) {
  std::set<int> steps;
  for (size_t step = 1; step <= library.GetBabyStepCount(); ++step) steps.insert(step);
  for (int step = 1; step < kWindow; step *= 2) steps.insert(step);
  library.GenerateKeys(std::vector(steps.begin(), steps.end()));
}

absl::Status MeasureOperations(const EngineBenchmarkOptions& options, const ckks::Context& context,
                               const std::vector<std::unique_ptr<Library>>& libraries,
                               Json& report) {
  const ckks::Parameters& parameters = context.GetParameters();
  const TrialFactory factory(parameters.GetSlotCount());
  const ckks::Parameters pool = WidenPool(parameters);
  Json floors;
  Json timings;
  for (const auto& library : libraries) GenerateKeys(*library);
  for (const Operation& operation : ListOperations(parameters.GetMaxLimbCount())) {
    std::vector<Trial> trials;
    for (const auto& library : libraries) {
      trials.push_back((factory.*operation.make_trial)(*library, operation.limb_count));
      KL_RETURN_IF_ERROR(VerifyTrial(*library, operation, trials.back()));
    }
    HardwareProbe probe(context);
    std::vector<std::vector<double>> samples(trials.size());
    for (int round = 0; round < options.round_count; ++round) {
      probe.Sample();
      for (size_t index = 0; index < trials.size(); ++index) {
        samples[index].push_back(TimeTurn(trials[index].run));
      }
    }
    report[operation.name] = GetMedian(samples.front());
    for (size_t index = 0; index < trials.size(); ++index) {
      const auto [minimum, maximum] =
          std::minmax_element(samples[index].begin(), samples[index].end());
      timings[libraries[index]->GetName()][operation.name] = {
          {"median", GetMedian(samples[index])}, {"minimum", *minimum}, {"maximum", *maximum}};
    }
    Json floor = ComputeFloor(operation, pool, options, libraries[0]->GetBabyStepCount(), probe);
    if (!floor.is_null()) floors[operation.name] = std::move(floor);
  }
  report["roofline"] = std::move(floors);
  report["libraries"] = std::move(timings);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Json> RunEngineBenchmark(const EngineBenchmarkOptions& options,
                                        std::vector<std::unique_ptr<Library>> peers) {
  KL_ASSIGN_OR_RETURN(const auto choice, ckks::ParameterChoice::FromName(options.parameters));
  if (choice.GetFixed() == nullptr || choice.GetFixed()->IsCatalogPool()) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format(
            "parameters {} have no chain of levels to time; use small, medium, full or model-N",
            choice.GetName()));
  }
  const ckks::Parameters& parameters = *choice.GetFixed();
  const std::shared_ptr<const ckks::Context> context = ckks::Context::Get(parameters);
  if (options.round_count < 1) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("round_count {} must be at least 1", options.round_count));
  }
  peers.insert(peers.begin(),
               CreateKeyleaseLibrary(parameters, KeyKind::kChain, options.key_storage));
  peers.insert(peers.begin(),
               CreateKeyleaseLibrary(parameters, KeyKind::kHybrid, options.key_storage));
  Json report = {{"parameters", options.parameters},
                 {"instruction_set", ckks::GetInstructionSetName(context->GetInstructionSet())},
                 {"key_storage", ckks::GetKeyStorageName(options.key_storage)},
                 {"top_limb_count", parameters.GetMaxLimbCount()},
                 {"hybrid_prime_count", WidenPool(parameters).GetPrimes().size()},
                 {"low_limb_count", kLowLimbCount}};
  try {
    KL_RETURN_IF_ERROR(MeasureOperations(options, *context, peers, report));
  } catch (const std::exception& error) {
    return MakeError(ErrorCode::kInternal,
                     fmt::format("the engine benchmark failed: {}", error.what()));
  }
  return report;
}

}  // namespace keylease::bench
