// The linear check on single operations of the evaluator, with faults that no allocation precedes.
#include <gmock/gmock.h>

#include <functional>

#include "plan/check/check_builder.h"
#include "plan/check/checked_run.h"
#include "plan/check/recorder.h"

namespace keylease::plan {
namespace {

using ckks::Ciphertext;

// Changes what the evaluator has computed, just before the check reads it.
class FaultyObserver final : public ckks::Observer {
 public:
  uint32_t BeginRemainder(const ckks::Trace& operand, ckks::PrimeSet divisor,
                          ckks::PrimeSet targets) override {
    return target->BeginRemainder(operand, divisor, targets);
  }
  void ObserveFractions(uint32_t remainder, const ckks::LimbKernels& kernels,
                        const ckks::Fractions& fractions, size_t offset) override {
    const_cast<int64_t*>(fractions.rows[0])[7] += remainder_error;
    target->ObserveFractions(remainder, kernels, fractions, offset);
  }
  uint32_t BeginProduct(std::span<const ckks::Polynomial> left,
                        std::span<const ckks::Polynomial> right, ckks::PrimeSet primes) override {
    return target->BeginProduct(left, right, primes);
  }
  uint32_t BeginCubic(
      std::span<const ckks::Polynomial> operand, ckks::PrimeSet primes,
      absl::FunctionRef<ckks::CubicCoefficients(size_t)> get_coefficients) override {
    return target->BeginCubic(operand, primes, get_coefficients);
  }
  void ObserveProductLimb(uint32_t product, size_t prime_index,
                          const ckks::TensorProduct& limbs) override {
    limbs.outputs[0][7] ^= product_error;
    target->ObserveProductLimb(product, prime_index, limbs);
  }
  void ObserveOutputLimb(const ckks::Trace& operand, size_t prime_index, ckks::LimbForm form,
                         const uint64_t* limb) override {
    target->ObserveOutputLimb(operand, prime_index, form, limb);
  }

  ckks::Observer* target = nullptr;
  int64_t remainder_error = 0;
  uint64_t product_error = 0;
};

class LinearCheckTest
    : public testing::TestWithParam<std::tuple<ckks::InstructionSet, ckks::RingType>> {
 protected:
  using Operation = std::function<Ciphertext(Ciphertext)>;

  void SetUp() override {
    const auto [instruction_set, ring_type] = GetParam();
    if (!ckks::IsSupported(instruction_set))
      GTEST_SKIP() << "the processor lacks the instruction set";
    context_ = std::make_shared<ckks::Context>(
        ckks::Parameters::FromBitSizes(4096, {50, 23, 45, 60, 46, 55, 40}, ring_type).value(),
        instruction_set);
    evaluator_.emplace(context_);
    plan_.add_values();
  }

  Ciphertext MakeInput(char seed, ckks::PrimeSet primes) const {
    Ciphertext value{{}, 1};
    for (size_t index = 0; index < 2; ++index) {
      value.polynomials.push_back(
          ckks::ExpandSeed(*context_, std::string(ckks::kSeedSize, seed), index, {primes}));
    }
    return value;
  }

  std::optional<Tape> Record(const Operation& operation, ckks::PrimeSet primes,
                             uint64_t max_bytes = 1 << 30) const {
    Recorder recorder(max_bytes);
    Ciphertext input = MakeInput('a', primes);
    recorder.TraceInput(0, 0, {}, input);
    ckks::SerializeCiphertext(*context_, operation(std::move(input)));
    return recorder.TakeTape();
  }

  // Builds a check on one input, and runs it on another.
  double GetResidual(const Operation& operation, FaultyObserver faults = {},
                     ckks::PrimeSet primes = kAllPrimes) const {
    Tape tape = Record(operation, primes).value();
    const BuildMemory memory = GetBuildMemory(*context_, tape);
    CheckBuilder builder(*context_, std::move(tape), 1);
    std::unique_ptr<LinearCheck> check;
    while (!check) check = builder.Advance();
    EXPECT_LE(check->GetByteCount(), memory.check_bytes);
    CheckedRun run(*context_, plan_, *check, 1);
    Ciphertext input = MakeInput('b', primes);
    const std::string bytes =
        compacts_input_ ? ckks::SerializeCompactCiphertext(*context_, input, {{.end = 4096}})
                        : ckks::SerializeCiphertext(*context_, input);
    EXPECT_EQ(run.AddChunkInput(0, check->sections[kChunkSection].inputs.at(0).value_index, bytes),
              absl::OkStatus());
    run.TraceInput(0, 0, {}, input);
    faults.target = input.polynomials[0].GetTrace().observer;
    for (ckks::Polynomial& polynomial : input.polynomials) polynomial.SetTrace({&faults});
    ckks::SerializeCiphertext(*context_, operation(std::move(input)));
    return run.GetResidual();
  }

  Operation MakeDivision(ckks::PrimeSet kept) const {
    return [this, kept](Ciphertext value) {
      EXPECT_EQ(evaluator_->DivideInPlace(value, kept), absl::OkStatus());
      return value;
    };
  }

  static constexpr ckks::PrimeSet kAllPrimes = ckks::PrimeSet::MakePrefix(6);
  std::shared_ptr<const ckks::Context> context_;
  std::optional<ckks::Evaluator> evaluator_;
  v1::Plan plan_;
  bool compacts_input_ = false;
};

TEST_P(LinearCheckTest, EveryDivisionPassesFarWithinTheToleranceAndFailsWithAWrongRemainder) {
  FaultyObserver faults;
  faults.remainder_error = 1;
  for (uint64_t mask = 1; mask < kAllPrimes.GetMask(); ++mask) {
    SCOPED_TRACE(mask);
    const Operation divide = MakeDivision(ckks::PrimeSet::FromMask(mask));
    EXPECT_LT(GetResidual(divide), kCheckTolerance / 1024);
    EXPECT_GT(GetResidual(divide, faults), kCheckTolerance);
  }
}

TEST_P(LinearCheckTest, ARemainderThatIsOffByItsDivisorFails) {
  FaultyObserver faults;
  faults.remainder_error = static_cast<int64_t>(context_->GetParameters().GetPrime(1));
  EXPECT_GT(GetResidual(MakeDivision(kAllPrimes - ckks::PrimeSet{1}), faults), kCheckTolerance);
}

TEST_P(LinearCheckTest, EveryKindOfProductPassesAndFailsWithAWrongResult) {
  const std::vector<double> slots = {1, 2, 3};
  const ckks::Plaintext mask = ckks::Encode(*context_, slots, {0x1p30, {kAllPrimes}}).value();
  const auto multiply = [this](const Ciphertext& left, const Ciphertext& right) {
    return evaluator_->Multiply(left, right).value();
  };
  const Operation operations[] = {
      [&](const Ciphertext& value) { return multiply(value, value); },
      [&](const Ciphertext& value) { return multiply(multiply(value, value), value); },
      [&](const Ciphertext& value) {
        Ciphertext other = value.Clone();
        EXPECT_EQ(evaluator_->AddScalarInPlace(other, 5), absl::OkStatus());
        return multiply(value, other);
      },
      [&](const Ciphertext& value) {
        return evaluator_->EvaluateCubic(value, {0, 1, 3}, {1e22, -7, 3}).value();
      },
      [&](const Ciphertext& value) { return evaluator_->MultiplyMask(value, mask).value(); }};
  FaultyObserver faults;
  faults.product_error = 4;
  for (const Operation& operation : operations) {
    EXPECT_LT(GetResidual(operation), kCheckTolerance / 1024);
    EXPECT_GT(GetResidual(operation, faults), kCheckTolerance);
  }
}

TEST_P(LinearCheckTest, ACubicWithAnotherCoefficientThanTheRecordedOneFails) {
  for (size_t power = 0; power < 3; ++power) {
    std::array<double, 3> integers = {5, 0, -1};
    const Operation evaluate = [&](const Ciphertext& value) {
      Ciphertext result = evaluator_->EvaluateCubic(value, kAllPrimes, integers).value();
      ++integers[power];
      return result;
    };
    EXPECT_GT(GetResidual(evaluate), kCheckTolerance);
  }
}

TEST_P(LinearCheckTest, RaisingTheModulusPassesAndFailsWithAWrongRemainder) {
  const Operation raise = [this](const Ciphertext& value) {
    return evaluator_->RaiseModulus(value, kAllPrimes).value();
  };
  FaultyObserver faults;
  EXPECT_LT(GetResidual(raise, faults, {2}), kCheckTolerance / 1024);
  faults.remainder_error = 1;
  EXPECT_GT(GetResidual(raise, faults, {2}), kCheckTolerance);
}

TEST_P(LinearCheckTest, AnInputMayTravelInAnotherFormThanTheRecordedOne) {
  compacts_input_ = true;
  EXPECT_LT(GetResidual(MakeDivision({0, 1})), kCheckTolerance / 1024);
}

TEST_P(LinearCheckTest, NothingIsRecordedOfAnUnknownOperandOrBeyondTheLimit) {
  const std::vector<double> slots = {1};
  const ckks::Plaintext plaintext = ckks::Encode(*context_, slots, {0x1p30, {kAllPrimes}}).value();
  const Operation operations[] = {
      [&](const Ciphertext& value) {
        return evaluator_->MultiplyPlaintext(value, plaintext).value();
      },
      [&](const Ciphertext& value) {
        return evaluator_->Multiply(value, MakeInput('c', kAllPrimes)).value();
      }};
  for (const Operation& operation : operations) EXPECT_FALSE(Record(operation, kAllPrimes));
  EXPECT_FALSE(Record(MakeDivision({0}), kAllPrimes, 1000));
  EXPECT_FALSE(HasTranspose(v1::Instruction()));
}

INSTANTIATE_TEST_SUITE_P(InstructionSetsAndRings, LinearCheckTest,
                         testing::Combine(testing::ValuesIn(ckks::kInstructionSets),
                                          testing::Values(ckks::RingType::kCyclotomic,
                                                          ckks::RingType::kReal)));

}  // namespace
}  // namespace keylease::plan
