// Runs bootstraps at small ring degrees, with the client's keys and the plan executor.

#include <gtest/gtest.h>

#include <set>

#include "base/status.h"
#include "bench/engine/bootstrap_benchmark.h"
#include "bench/engine/bootstrap_runner.h"
#include "ckks/bootstrap/bootstrap_error.h"
#include "ckks/ring/catalog.h"
#include "client/parallel.h"
#include "compiler/bootstrap/bootstrap_emission.h"
#include "plan/plan.h"
#include "plan/task_memory.h"

namespace keylease::bench {
namespace {

using ckks::BootstrapDesign;
using ckks::BootstrapSettings;

struct ErrorFigures {
  double largest = 0;
  // Of the real part.
  double stddev = 0;
};

class BootstrapTest : public testing::Test {
 protected:
  static constexpr size_t kRingDegree = 1024;

  BootstrapDesign Design(const ckks::BootstrapOptions& options = {}) const {
    return ckks::DesignBootstrap(parameters_, settings_, options).value();
  }

  plan::ValueMap Encrypt(size_t operand_count, size_t kind) {
    return runner_.Encrypt(DrawBootstrapOperands(operand_count, kRingDegree / 2, kind, random_));
  }

  // Runs every kind of operand, and compares the errors with the design's bounds.
  ErrorFigures ExpectWithinBounds(const BootstrapDesign& design) {
    constexpr size_t kKindCount = 3;
    runner_.Prepare(design);
    const ckks::BootstrapError bounds = ckks::BoundBootstrapError(parameters_, design);
    ErrorFigures figures;
    double variance = 0;
    for (size_t kind = 0; kind < kKindCount; ++kind) {
      plan::ValueMap values = Encrypt(design.options.operand_count, kind);
      runner_.RunStages(evaluator_, 0, runner_.GetPlan().stages_size(), values);
      const ckks::Ciphertext& result = values.at(runner_.GetPlan().outputs(0).value_index());
      EXPECT_EQ(result.GetBasis(), ckks::Basis{design.GetOutputPrimes()});
      const client::Slots errors = runner_.ComputeErrors(values);
      for (const std::complex<double> error : errors) {
        figures.largest = std::max(figures.largest, std::abs(error));
        variance += error.real() * error.real() / errors.size() / kKindCount;
      }
    }
    figures.stddev = std::sqrt(variance);
    EXPECT_LE(figures.largest, bounds.GetBound());
    // The factor allows for the estimate, which has one secret and heavy-tailed noise.
    EXPECT_LE(figures.stddev, 1.3 * std::sqrt(bounds.variance / 2) + bounds.constant_bound +
                                  bounds.approximation_bound);
    return figures;
  }

  std::string SerializeResult(const plan::ValueMap& values) const {
    return ckks::SerializeCiphertext(*context_,
                                     values.at(runner_.GetPlan().outputs(0).value_index()));
  }

  const ckks::Parameters parameters_ = ckks::MakeBootstrapRing(kRingDegree).value();
  const std::shared_ptr<const ckks::Context> context_ = ckks::Context::Get(parameters_);
  const ckks::Evaluator evaluator_{context_};
  BootstrapSettings settings_ = ckks::GetDefaultBootstrapSettings(kRingDegree);
  BootstrapRunner runner_{context_, ckks::kDefaultKeyStorage};
  std::mt19937_64 random_{1};  // NOLINT(bugprone-random-generator-seed): reproducible operands.
};

TEST_F(BootstrapTest, OneAndTwoOperandsStayWithinTheBound) {
  for (const size_t operand_count : {1, 2}) {
    EXPECT_LT(ExpectWithinBounds(Design({operand_count})).largest, 0x1p-30);
  }
}

TEST_F(BootstrapTest, AnArcsineRestoresTheOperandAtAnyScale) {
  const ckks::BootstrapOptions cases[] = {{1, {}, 7, 0x1p-4, 0x1.3p47, 0x1.7p52},
                                          {2, 5, 3, 0x1p-7, 0x1.5p55, 0x1.1p45},
                                          {2, 2, 15, 0x1p-3}};
  for (const ckks::BootstrapOptions& options : cases) {
    const BootstrapDesign design = Design(options);
    EXPECT_EQ(design.ComputeResult(0.7), 0.7);
    EXPECT_EQ(design.GetOutputScale(), options.output_scale);
    EXPECT_EQ(design.GetOutputPrimes().GetCount(), options.output_prime_count.value_or(13));
    // The arcsine's own error is the largest, and its bound is tight.
    const double largest = ExpectWithinBounds(design).largest;
    EXPECT_LT(largest, 0x1p-21);
    EXPECT_LT(ckks::BoundBootstrapError(parameters_, design).approximation_bound, 1.2 * largest);
  }
}

TEST_F(BootstrapTest, FewerOutputPrimesTakeTheSameKeysAndConstants) {
  const v1::Plan full = compiler::MakeBootstrapPlan(parameters_, Design());
  std::set<std::string> digests;
  for (const v1::PlanConstant& constant : full.constants()) digests.insert(constant.digest());
  for (const size_t prime_count : {2, 9}) {
    ExpectWithinBounds(Design({.output_prime_count = prime_count}));
    const v1::Plan& plan = runner_.GetPlan();
    EXPECT_LT(plan::GetCostMicroseconds(plan), plan::GetCostMicroseconds(full));
    for (const v1::KeySlice& key : plan::GetRequiredKeys(plan)) {
      EXPECT_TRUE(plan::ContainsKey(plan::GetRequiredKeys(full), key));
    }
    for (const v1::PlanConstant& constant : plan.constants()) {
      EXPECT_TRUE(digests.contains(constant.digest()));
    }
  }
}

TEST_F(BootstrapTest, AnyBabyAndGiantStepsGiveTheSameFunction) {
  const std::pair<size_t, size_t> cases[] = {{1, 1}, {1, 3}, {2, 2}, {3, 5}, {15, 1}};
  for (const auto& [hoisted_count, link_count] : cases) {
    for (auto* factors : {&settings_.forward_factors, &settings_.inverse_factors}) {
      for (ckks::FactorSettings& factor : *factors) {
        factor.hoisted_count = hoisted_count;
        factor.link_count = link_count;
      }
    }
    EXPECT_LT(ExpectWithinBounds(Design({2, 2})).largest, 0x1p-30);
  }
}

// Each change makes one source of error far larger than all others, so the bound fails if it omits
// that source.
TEST_F(BootstrapTest, TheBoundFollowsEachSourceOfError) {
  const std::map<std::string, std::function<void(BootstrapSettings&)>> changes = {
      {"forward key noise", [](auto& settings) { settings.first_factor_scale = 0x1p32; }},
      {"forward plaintexts",
       [](auto& settings) { settings.forward_factors[1].relative_scale_bits -= 22; }},
      {"raised stage's noise", [](auto& settings) { settings.raised_factor_scale = 0x1p36; }},
      {"inverse key noise",
       [](auto& settings) {
         settings.inverse_factors[0].digit_excess_bits = 20;
         settings.max_output_prime_count = 19;
       }},
      {"inverse plaintexts",
       [](auto& settings) { settings.inverse_factors[0].relative_scale_bits -= 20; }},
      {"reduction's noise", [](auto& settings) { settings.argument_scale /= 2; }},
      {"approximation", [](auto& settings) { settings.reduction.degree = 21; }}};
  const double default_bound = ckks::BoundBootstrapError(parameters_, Design()).GetBound();
  for (const auto& [source, change] : changes) {
    SCOPED_TRACE(source);
    settings_ = ckks::GetDefaultBootstrapSettings(kRingDegree);
    change(settings_);
    const BootstrapDesign design = Design({.operand_count = 2});
    const ErrorFigures figures = ExpectWithinBounds(design);
    const double bound = ckks::BoundBootstrapError(parameters_, design).GetBound();
    EXPECT_GT(figures.largest, default_bound);
    EXPECT_LT(bound, 1024 * figures.largest);
  }
}

TEST_F(BootstrapTest, InstructionSetsAndThreadsGiveIdenticalBytes) {
  runner_.Prepare(Design({2, 4}));
  plan::ValueMap values = Encrypt(2, 0);
  const size_t stage_count = runner_.GetPlan().stages_size();
  runner_.RunStages(evaluator_, 0, stage_count, values);
  const std::string expected = SerializeResult(values);
  const ckks::ParallelFor parallel_for = [](size_t count, const std::function<void(size_t)>& body) {
    const auto run = [&](size_t index) {
      body(index);
      return absl::OkStatus();
    };
    EXPECT_TRUE(client::RunInParallel(count, 3, run).ok());
  };
  for (const ckks::InstructionSet instruction_set : ckks::kInstructionSets) {
    if (!ckks::IsSupported(instruction_set)) continue;
    values.erase(values.upper_bound(1), values.end());
    runner_.RunStages(ckks::Evaluator(std::make_shared<ckks::Context>(parameters_, instruction_set),
                                      parallel_for),
                      0, stage_count, values);
    EXPECT_TRUE(SerializeResult(values) == expected)
        << ckks::GetInstructionSetName(instruction_set);
  }
}

TEST_F(BootstrapTest, EachStageRunsAloneWithinItsWorkspace) {
  for (ckks::FactorSettings& factor : settings_.inverse_factors) factor.hoisted_count = 1;
  const BootstrapDesign design = Design({.operand_count = 2});
  runner_.Prepare(design);
  const v1::Plan& plan = runner_.GetPlan();
  plan::ValueMap values = Encrypt(2, 0);
  const auto run_stages = [&](uint32_t begin, uint32_t end) {
    const size_t base_bytes = ckks::GetMemoryPoolUsage().allocated_bytes;
    ckks::ResetPeakMemoryUsage();
    runner_.RunStages(evaluator_, begin, end, values);
    std::vector<uint32_t> stages;
    for (uint32_t stage = begin; stage < end; ++stage) stages.push_back(stage);
    EXPECT_LE(ckks::GetMemoryPoolUsage().peak_allocated_bytes - base_bytes,
              plan::GetStepBytes(plan, stages))
        << "stages " << begin << " to " << end;
  };
  run_stages(0, plan.stages_size());
  values.erase(values.upper_bound(1), values.end());
  for (int stage = 0; stage < plan.stages_size(); ++stage) run_stages(stage, stage + 1);
  const double bound = ckks::BoundBootstrapError(parameters_, design).GetBound();
  for (const std::complex<double> error : runner_.ComputeErrors(values)) {
    ASSERT_LE(std::abs(error), bound);
  }
}

// The message of the largest operands then wraps around the first prime.
TEST_F(BootstrapTest, TheSineMayReturnToZero) {
  for (const size_t operand_count : {1, 2}) {
    const BootstrapDesign design = Design({.operand_count = operand_count,
                                           .message_ratio = ckks::kMaxMessageRatio,
                                           .amplitude = 0.9});
    EXPECT_NEAR(design.ComputeResult(0.5), 0.9, 1e-12);
    EXPECT_EQ(design.GetCosineFrequency(), (ckks::kSparseSecretWeight + 1) / 2.0 + 0.25);
    EXPECT_LT(ExpectWithinBounds(design).largest, 0x1p-25);
  }
}

TEST_F(BootstrapTest, RefusesInvalidOptionsAndPools) {
  const auto expect_refusal = [&](const ckks::Parameters& parameters,
                                  const ckks::BootstrapOptions& options) {
    EXPECT_TRUE(HasErrorCode(ckks::DesignBootstrap(parameters, settings_, options).status(),
                             ErrorCode::kInvalidArgument));
  };
  for (const ckks::BootstrapOptions options : {ckks::BootstrapOptions{0},
                                               {3},
                                               {1, 1},
                                               {1, 17},
                                               {1, 14, 7},
                                               {1, {}, 4},
                                               {1, {}, 3, 0.25},
                                               {1, {}, 0, 0.6},
                                               {.amplitude = 0},
                                               {1, {}, 0, 0.125, 0}}) {
    expect_refusal(parameters_, options);
  }
  expect_refusal(ckks::Parameters::FromName("model-1024").value(), {});
  expect_refusal(ckks::MakeBootstrapRing(2 * kRingDegree).value(), {});
}

TEST(BootstrapPoolTest, IsSecureAndHasTheDocumentedBounds) {
  const ckks::Parameters& pool = ckks::GetBootstrapPool();
  EXPECT_TRUE(pool.IsSecure());
  EXPECT_EQ(ckks::ParameterChoice().FindRing(pool.GetDigest()).value(), pool);
  EXPECT_EQ(std::ranges::count(ckks::GetCatalog(), pool), 0);
  const BootstrapDesign design =
      ckks::DesignBootstrap(pool, ckks::GetDefaultBootstrapSettings(pool.GetRingDegree()), {2})
          .value();
  const ckks::BootstrapError error = ckks::BoundBootstrapError(pool, design);
  EXPECT_LT(error.GetBound(), std::exp2(-24.9));
  EXPECT_LT(error.sparse_secret_stddev, std::exp2(-35));
  EXPECT_LT(error.failure_probability, 0x1p-65);
  for (const v1::KeySlice& key : plan::GetRequiredKeys(compiler::MakeBootstrapPlan(pool, design))) {
    EXPECT_EQ(ckks::ValidateKeySlice(pool, key), absl::OkStatus());
  }
}

TEST(BootstrapBenchmarkTest, ReportsVerifiedFiguresAndRefusesInvalidOptions) {
  const auto report = RunBootstrapBenchmark({.ring_degree = 256,
                                             .thread_count = 2,
                                             .key_storage = ckks::KeyStorage::kSeeded,
                                             .round_count = 1});
  ASSERT_EQ(report.status(), absl::OkStatus());
  EXPECT_GT(report->at("largest_error_bits"), report->at("bound_bits"));
  EXPECT_GT(report->at("ntt_count"), 0);
  for (const BootstrapBenchmarkOptions& options :
       {BootstrapBenchmarkOptions{.ring_degree = 1000}, {.thread_count = 0}, {.round_count = 0}}) {
    EXPECT_TRUE(HasErrorCode(RunBootstrapBenchmark(options).status(), ErrorCode::kInvalidArgument));
  }
}

}  // namespace
}  // namespace keylease::bench
