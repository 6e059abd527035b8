// Circuits that are deeper than any ring. They run under encryption at a small ring degree.

#include "compiler/bootstrap/bootstrap_insertion.h"

#include "ckks/bootstrap/bootstrap_error.h"
#include "ckks/bootstrap/bootstrap_settings.h"
#include "ckks/ring/catalog.h"
#include "compiler/bootstrap/bootstrap_node.h"
#include "compiler/functions/expansion.h"
#include "compiler/functions/final_steps.h"
#include "compiler/functions/threshold_alignment.h"
#include "compiler/report.h"
#include "compiler/slot_planner.h"
#include "plan/noise_budget.h"
#include "tests/compiler/compiler_fixture.h"
#include "tests/compiler_support/random_circuit.h"

namespace keylease::compiler::test {
namespace {

constexpr uint64_t kRandomCircuitWork = 300'000'000;

ckks::Parameters GetSmallRing() { return ckks::MakeBootstrapRing(512).value(); }

Circuit MakeNetwork(size_t layer_count, const std::string& activation, double row_sum,
                    const Json& overrides = {{"max_error", 0.01}}) {
  std::vector<Json> layers;
  for (size_t count = 0; count < layer_count; ++count) {
    layers.insert(layers.end(), {MakeDenseNode(4, 4, row_sum), MakeNode(activation)});
  }
  return MakeChain(4, -1, 1, layers, overrides);
}

// x + (1 - x^2) / 32, whose slope stays near 1.
Circuit MakeIteration(size_t step_count, const Json& overrides = {{"max_error", 0.001}}) {
  return MakeChain(2, -1, 1, std::vector(step_count, MakePolynomial({1 / 32.0, 1, -1 / 32.0})),
                   overrides);
}

TEST(BootstrapInsertion, DeepCircuitsStayWithinTheirBounds) {
  // The polynomial keeps it from the planner of ReLU networks.
  const Circuit kink = MakeChain(
      4, -1, 1, {MakeDenseNode(4, 4, 2), MakeNode("relu"), MakePolynomial({0, 1, 0x1p-10})},
      {{"max_error", 0.0001}});
  for (const Circuit& circuit : {MakeIteration(40), MakeNetwork(8, "tanh", 2), kink}) {
    const VerifiedPlan verified = VerifyCircuit(circuit, GetSmallRing());
    EXPECT_GE(plan::CountBootstraps(verified.plan), 2);
    EXPECT_GE(plan::GetSafeOutputCount(verified.plan), plan::kMinSafeOutputCount);
    EXPECT_EQ(std::ranges::count(verified.plan.outputs(0).error_contributions(), "bootstrapping",
                                 &v1::ErrorContribution::source),
              1);
  }
}

// Random circuits are shallow, so this puts a bootstrap after nearly every rescale.
absl::StatusOr<v1::Plan> CompileWithShortSegments(const Circuit& original,
                                                  const ckks::Parameters& ring) {
  KL_RETURN_IF_ERROR(CheckAdmitsBootstraps(original, ring, {}));
  KL_ASSIGN_OR_RETURN(const AlignedCircuit aligned, AlignThresholds(original));
  FinalSteps final_steps({});
  const Circuit worker_circuit = final_steps.RemoveFrom(aligned.circuit);
  Circuit circuit = worker_circuit;
  WorkBudget budget(kRandomCircuitWork);
  if (NeedsExpansion(circuit)) {
    KL_ASSIGN_OR_RETURN(circuit, ExpandFunctions(circuit, budget, /*allows_bootstraps=*/true));
  }
  PreparedCircuit prepared(circuit, kRandomCircuitWork);
  KL_ASSIGN_OR_RETURN(const Layout plain, GetPlainLayout(prepared, ring, 1));
  bool depends_on_parameters = false;
  KL_ASSIGN_OR_RETURN(v1::Plan plan, PlanSlots(prepared, ring, MakeBootstrapLayout(plain, 1), {},
                                               depends_on_parameters));
  final_steps.AddToPlan(worker_circuit, plan);
  return plan;
}

TEST(BootstrapInsertion, RandomCircuitsStayWithinTheirBounds) {
  const ckks::Parameters ring = GetSmallRing();
  LocalRunner runner(ring);
  size_t bootstrapped_count = 0;
  for (uint64_t seed = 0; seed < 150; ++seed) {
    const CircuitKind kind = seed % 2 == 0 ? CircuitKind::kAny : CircuitKind::kFunctions;
    const Circuit circuit = ParseCircuit(GenerateRandomCircuit(seed, 8, kind)).value();
    const absl::StatusOr<v1::Plan> plan = CompileWithShortSegments(circuit, ring);
    if (!plan.ok())
      ASSERT_TRUE(HasErrorCode(plan.status(), ErrorCode::kInvalidCircuit)) << plan.status();
    if (!plan.ok() || plan::CountBootstraps(*plan) == 0) continue;
    std::mt19937_64 random(seed);
    const size_t record_count = std::min<size_t>(plan->max_records(), plan->records_per_chunk());
    const absl::StatusOr<RunReport> report =
        runner.Run(circuit, *plan, DrawInputs(circuit, record_count, random), {0.3});
    ASSERT_EQ(report.status(), absl::OkStatus()) << "seed " << seed;
    EXPECT_LE(report->bound_fraction, 1) << "seed " << seed;
    ++bootstrapped_count;
  }
  EXPECT_GE(bootstrapped_count, 10);
}

TEST(BootstrapInsertion, AutoBootstrapsOnlyWhatNoPoolFits) {
  EXPECT_EQ(plan::CountBootstraps(Compile(MakeIteration(12), {}).value()), 0);
  const v1::Plan plan = Compile(MakeIteration(60), {}).value();
  const ckks::Parameters& pool = ckks::GetBootstrapPool();
  EXPECT_EQ(ckks::Parameters::FromProto(plan.parameters()).value(), pool);
  EXPECT_EQ(FormatPlanJson(pool, plan).at("bootstrap_count"), plan::CountBootstraps(plan));
  EXPECT_GE(plan::CountBootstraps(plan), 6);
  EXPECT_EQ(plan.format_version(), 5);
  EXPECT_EQ(plan::ParsePlan(plan.SerializeAsString()).status(), absl::OkStatus());
}

TEST(BootstrapInsertion, TheSafeOutputCountCoversTheSparseSecret) {
  const ckks::Parameters& pool = ckks::GetBootstrapPool();
  const GraphNode node{.kind = NodeKind::kBootstrap, .magnitude = 1.1};
  const ckks::BootstrapDesign design =
      DesignBootstrapNode(pool, node, {0x1p50, 0x1p50, kMaxBootstrapOutputLevel}).value();
  WorkBudget budget(kRandomCircuitWork);
  const ErrorSite site = BoundBootstrapNode(pool, node, design, budget);
  EXPECT_LT(site.added_error.GetTotal(), std::exp2(-23.5));
  constexpr double kAddedStddev = 1e-6;
  EXPECT_LE(
      plan::ComputeSafeOutputCount(pool.GetRingDegree(), kAddedStddev,
                                   std::sqrt(site.added_variance / 2)),
      std::pow(kAddedStddev / ckks::BoundBootstrapError(pool, design).sparse_secret_stddev, 2));
}

TEST(BootstrapInsertion, EveryChunkReservesKnownAnswers) {
  for (const uint64_t record_count : {0, 1, 100'000}) {
    const v1::Plan plan =
        Compile(MakeIteration(20), GetSmallRing(), {.record_count = record_count}).value();
    EXPECT_EQ(plan::GetRecordCapacity(plan) - plan.records_per_chunk(), 16);
  }
}

TEST(BootstrapInsertion, RefusesKnownAnswersThatAreAlike) {
  // Every input ends near the fixed point of x / 2 + x^2 / 32.
  const Circuit circuit =
      MakeChain(2, -1, 1, std::vector(30, MakePolynomial({0.25, 0.5, 1 / 32.0})));
  ExpectError(Compile(circuit, GetSmallRing()).status(), ErrorCode::kInvalidCircuit,
              {"known answers"});
}

TEST(BootstrapInsertion, RefusesWhatABootstrapCannotProtect) {
  const std::pair<Json, std::string> cases[] = {
      {{{"max_error", 0.1}, {"publish", true}, {"max_published_outputs", 10}}, "publish"},
      {{{"encryption", "public_key"}}, "public-key encryption"}};
  for (const auto& [overrides, feature] : cases) {
    ExpectError(Compile(MakeIteration(60, overrides), {}).status(), ErrorCode::kInvalidCircuit,
                {"too deep", "a bootstrap cannot be combined with", feature});
  }
  ExpectError(Compile(MakeIteration(60), {}, {.has_private_weights = true}).status(),
              ErrorCode::kInvalidCircuit, {"private weights"});
}

TEST(BootstrapInsertion, TheBoundRefusesAnErrorThatBootstrapsCannotMeet) {
  ExpectError(Compile(MakeIteration(60, {{"max_error", 1e-6}}), {}).status(),
              ErrorCode::kInvalidCircuit, {"with bootstraps", "cannot meet max_error"});
}

TEST(BootstrapInsertion, SelectedKeysServeEveryBatchSize) {
  const Circuit circuit = MakeIteration(60);
  ExpectError(Compile(circuit, {}, {.available_keys = std::vector<v1::KeySlice>()}).status(),
              ErrorCode::kMissingKey);
  std::vector<v1::KeySlice> keys = SelectKeys({&circuit, 1}, {}).value();
  for (const uint64_t record_count : {0, 1, 100'000}) {
    EXPECT_EQ(Compile(circuit, {}, {.available_keys = keys, .record_count = record_count}).status(),
              absl::OkStatus());
  }
  std::erase_if(keys, [](const v1::KeySlice& key) { return key.role() == v1::KEY_ROLE_TO_SPARSE; });
  ExpectError(Compile(circuit, {}, {.available_keys = keys}).status(), ErrorCode::kMissingKey,
              {"to-sparse"});
}

}  // namespace
}  // namespace keylease::compiler::test
