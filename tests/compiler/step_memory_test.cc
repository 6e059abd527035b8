// The bound of plan::StepMemory against the allocator's count.
#include <gtest/gtest.h>

#include <cstdlib>
#include <random>

#include "compiler/compiler.h"
#include "tests/compiler_support/local_runner.h"
#include "tests/compiler_support/random_circuit.h"
#include "tests/compiler_support/random_trees.h"

namespace keylease::compiler::test {
namespace {

// Returns RunReport::memory_fraction, for up to two chunks.
double MeasureMemory(const Circuit& circuit, const v1::Plan& plan, std::mt19937_64& random) {
  const uint64_t record_count =
      std::min<uint64_t>(plan.max_records(), 1 + random() % (2 * plan.records_per_chunk()));
  const std::vector<Records> inputs = DrawInputs(circuit, record_count, random);
  LocalRunner runner(ckks::Parameters::FromProto(plan.parameters()).value());
  double fraction = 0;
  for (const double cut_probability : {0.0, 0.3, 1.0}) {
    const RunOptions options{.cut_probability = cut_probability, .measures_memory = true};
    fraction = std::max(fraction, runner.Run(circuit, plan, inputs, options)->memory_fraction);
  }
  return fraction;
}

// KEYLEASE_RANDOM_PLAN_COUNT sets the number of circuits.
TEST(StepMemoryTest, BoundsRandomPlansClosely) {
  const char* const count_text = std::getenv("KEYLEASE_RANDOM_PLAN_COUNT");
  const uint64_t seed_count = count_text != nullptr ? std::stoull(count_text) : 60;
  double max_fraction = 0;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    std::mt19937_64 random(seed);
    const auto kind = static_cast<CircuitKind>(seed % 5);
    const Circuit circuit =
        ParseCircuit(GenerateRandomCircuit(seed, seed % 7 == 0 ? 300 : 16, kind)).value();
    const char* const name = seed % 16 == 1 ? "auto" : seed % 2 == 0 ? "model-256" : "model-1024";
    const absl::StatusOr<v1::Plan> plan =
        Compile(circuit, ckks::ParameterChoice::FromName(name).value(),
                {.record_count = uint64_t{1} << random() % 12,
                 .key_form = seed % 3 == 0 ? KeyForm::kChain : KeyForm::kHybrid,
                 .max_work_units = 100'000'000});
    if (!plan.ok()) continue;
    const double fraction = MeasureMemory(circuit, *plan, random);
    EXPECT_LE(fraction, 1) << "seed " << seed;
    max_fraction = std::max(max_fraction, fraction);
  }
  EXPECT_GT(max_fraction, 0.8);
}

TEST(StepMemoryTest, BoundsTreeEnsembles) {
  std::mt19937_64 random(1);
  const Circuit circuit = ParseCircuit(MakeTreeCircuit({}, 1).dump()).value();
  // A grid needs a large ring.
  for (const auto& [name, layout] :
       {std::pair("model-1024", TreeLayout::kColumns), {"auto", TreeLayout::kGrid}}) {
    const v1::Plan plan =
        Compile(circuit, ckks::ParameterChoice::FromName(name).value(), {.tree_layout = layout})
            .value();
    const double fraction = MeasureMemory(circuit, plan, random);
    EXPECT_LE(fraction, 1) << name;
    EXPECT_GT(fraction, 0.5) << name;
  }
}

}  // namespace
}  // namespace keylease::compiler::test
