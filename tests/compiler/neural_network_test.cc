// Networks with convolutions, pooling, GELUs and normalizations, under encryption at small rings.

#include "compiler/networks/neural_network.h"

#include <complex>
#include <numbers>

#include "ckks/ring/catalog.h"
#include "compiler/frontend/reference.h"
#include "compiler/networks/network_planner.h"
#include "plan/noise_budget.h"
#include "tests/compiler/network_fixture.h"

namespace keylease::compiler::test {
namespace {

// Appends layers in the forms that the converters write.
class NetworkWriter {
 public:
  NetworkWriter(size_t input_length, uint64_t seed)
      : input_length_(input_length), length_(input_length), random_(seed) {}

  std::string GetName() const {
    return nodes_.empty() ? "x" : fmt::format("n{}", nodes_.size() - 1);
  }
  size_t GetLength() const { return length_; }
  Circuit Finish(double max_error) const {
    return MakeChain(input_length_, -1, 1, nodes_, {{"max_error", max_error}});
  }

  NetworkWriter& AddNode(Json node) {
    nodes_.push_back(std::move(node));
    return *this;
  }
  NetworkWriter& AddDense(size_t width) {
    return AddNode(MakeLayer(width, std::exchange(length_, width), random_));
  }
  NetworkWriter& AddRelu() { return AddNode(MakeNode("relu")); }

  NetworkWriter& AddGelu(double slope = 1) {
    const std::string operand = GetName();
    AddConstant("multiply", slope / std::numbers::sqrt2).AddNode(MakeNode("erf"));
    AddConstant("add", 1).AddNode(MakeNode("multiply", {operand, GetName()}));
    return AddConstant("multiply", 0.5);
  }

  NetworkWriter& AddSilu() {
    const std::string operand = GetName();
    return AddNode(MakeNode("sigmoid")).AddNode(MakeNode("multiply", {operand, GetName()}));
  }

  NetworkWriter& AddTanhGelu() {
    const std::string operand = GetName();
    AddNode(MakePolynomial({0, 0, 0, 1})).AddConstant("multiply", 0.044715);
    AddNode(MakeNode("add", {operand, GetName()}));
    AddConstant("multiply", std::sqrt(2 / std::numbers::pi)).AddNode(MakeNode("tanh"));
    AddConstant("add", 1).AddNode(MakeNode("multiply", {operand, GetName()}));
    return AddConstant("multiply", 0.5);
  }

  NetworkWriter& AddNormalization(bool is_centered, double epsilon = 1e-5) {
    if (is_centered) {
      std::vector rows(length_, std::vector(length_, -1.0 / length_));
      for (size_t index = 0; index < length_; ++index) rows[index][index] += 1;
      AddNode({{"op", "affine"}, {"weights", rows}});
    }
    const std::string operand = GetName();
    AddNode(MakeNode("multiply", {operand, operand})).AddNode(MakeNode("sum"));
    AddConstant("multiply", 1.0 / length_).AddConstant("add", epsilon).AddNode(MakeNode("sqrt"));
    AddNode({{"op", "affine"}, {"weights", std::vector(length_, std::vector{1.0})}});
    return AddNode(MakeNode("divide", {operand, GetName()}));
  }

  // Over channels of `height` rows, with zero padding. The kernel has three columns, and as many
  // rows unless `height` is 1.
  NetworkWriter& AddConvolution(int input_count, int output_count, int height) {
    const int width = length_ / input_count / height;
    const int row_radius = height > 1;
    std::normal_distribution<double> normal(0, std::sqrt(0.5 / input_count));
    Json entries = Json::array();
    for (int pair = 0; pair < input_count * output_count; ++pair) {
      for (int tap = 0; tap < 3 + 6 * row_radius; ++tap) {
        const double weight = normal(random_);
        for (int index = 0; index < height * width; ++index) {
          const int row = index / width + tap / 3 - row_radius;
          const int column = index % width + tap % 3 - 1;
          if (row < 0 || row >= height || column < 0 || column >= width) continue;
          entries.push_back({pair / input_count * height * width + index,
                             (pair % input_count * height + row) * width + column, weight});
        }
      }
    }
    length_ = output_count * height * width;
    return AddNode({{"op", "affine"}, {"row_count", length_}, {"entries", entries}});
  }

  // Of each two elements that are `distance` apart.
  NetworkWriter& AddMaximum(size_t distance = 1) {
    const std::string operand = GetName();
    length_ /= 2;
    std::vector<std::string> halves;
    for (const size_t offset : {size_t{0}, distance}) {
      Json entries = Json::array();
      for (size_t row = 0; row < length_; ++row) {
        entries.push_back({row, row / distance * 2 * distance + row % distance + offset, 1});
      }
      AddNode(
          {{"op", "affine"}, {"inputs", {operand}}, {"row_count", length_}, {"entries", entries}});
      halves.push_back(GetName());
    }
    return AddNode(MakeNode("maximum", halves));
  }

 private:
  NetworkWriter& AddConstant(const std::string& operation, double constant) {
    return AddNode({{"op", operation}, {"constant", constant}});
  }

  const size_t input_length_;
  size_t length_;
  std::mt19937_64 random_;
  std::vector<Json> nodes_;
};

NeuralNetwork Extract(const Circuit& circuit) {
  WorkBudget budget(kUnlimitedWork);
  return ExtractNetwork(circuit, budget).value();
}

// The general passes give no plan of this kind, even where they would admit the circuit.
v1::Plan PlanNetwork(const Circuit& circuit, const ckks::Parameters& ring,
                     uint64_t batch_class = 1) {
  WorkBudget budget(kUnlimitedWork);
  const v1::Plan plan =
      NetworkPlanner::Create(circuit, ring, budget)->PlanBatch(batch_class).value();
  EXPECT_EQ(plan::ParsePlan(plan.SerializeAsString()).status(), absl::OkStatus());
  EXPECT_GE(plan::GetSafeOutputCount(plan), plan::kMinSafeOutputCount);
  return plan;
}

// Random records whose magnitudes fall from 1 to 2^-14.
Records DrawShrinkingRecords(const Circuit& circuit, size_t count, std::mt19937_64& random) {
  Records records = DrawInputs(circuit, count, random).front();
  const size_t length = circuit.nodes[0].length;
  for (size_t index = 0; index < records.size(); ++index) {
    const size_t record = index / length;
    records[index] *= record + 1 == count ? 0 : std::exp2(-14.0 * record / count);
  }
  return records;
}

TEST(NeuralNetwork, RandomNetworksStayWithinTheirBounds) {
  const ckks::Parameters ring = GetSmallRing();
  LocalRunner runner(ring);
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    NetworkWriter writer(1 + random() % 12, seed);
    writer.AddDense(2 + random() % 14);
    size_t normalization_count = 0;
    for (size_t block = 0; block < 1 + seed % 3; ++block) {
      const std::string operand = writer.GetName();
      const size_t length = writer.GetLength();
      if (random() % 2 == 0 && normalization_count++ < 2) {
        writer.AddNormalization(random() % 2 == 0, 1e-3);
      }
      writer.AddDense(2 + 2 * (random() % 16));
      if (random() % 3 == 0) writer.AddMaximum();
      (random() % 2 == 0 ? writer.AddGelu() : writer.AddRelu()).AddDense(length);
      if (random() % 2 == 0) writer.AddNode(MakeNode("add", {operand, writer.GetName()}));
    }
    const Circuit circuit = writer.AddDense(1 + seed % 4).Finish(0.2);
    const v1::Plan plan = PlanNetwork(circuit, ring, seed % 2 == 0 ? 1 : 1024);
    const std::vector<Records> inputs = DrawInputs(circuit, plan.records_per_chunk(), random);
    EXPECT_LE(runner.Run(circuit, plan, inputs).value().bound_fraction, 1);
  }
}

TEST(NeuralNetwork, ConvolutionsWithPoolingStayWithinTheirBounds) {
  // A record has up to 128 positions in it.
  const ckks::Parameters ring = ckks::MakeBootstrapRing(8192).value();
  LocalRunner runner(ring);
  NetworkWriter signal(70, 1);
  signal.AddConvolution(1, 4, 1).AddMaximum().AddRelu().AddConvolution(4, 3, 1).AddRelu();
  NetworkWriter image(64, 2);
  image.AddConvolution(1, 4, 8).AddMaximum().AddMaximum(4).AddRelu().AddDense(10).AddRelu();
  for (const Circuit& circuit : {signal.AddDense(2).Finish(0.1), image.AddDense(3).Finish(0.1)}) {
    const v1::Plan plan = PlanNetwork(circuit, ring);
    EXPECT_EQ(plan::GetRecordCapacity(plan), 32);
    std::mt19937_64 random(1);
    EXPECT_LE(runner.Run(circuit, plan, DrawInputs(circuit, 16, random)).value().bound_fraction, 1);
  }
}

// A pooling's padding repeats an element.
TEST(NeuralNetwork, AMaximumMayHaveEqualOperands) {
  NetworkWriter writer(2, 1);
  writer.AddDense(3).AddNode({{"op", "affine"}, {"weights", {{1, 0, 0}, {0, 1, 0}, {1, 0, 0}}}});
  writer.AddNode(
      {{"op", "affine"}, {"inputs", {"n0"}}, {"weights", {{1, 0, 0}, {0, 0, 1}, {0, 1, 0}}}});
  const Circuit circuit = writer.AddNode(MakeNode("maximum", {"n1", "n2"})).Finish(1e-4);
  const v1::Plan plan = PlanNetwork(circuit, GetSmallRing());
  std::mt19937_64 random(1);
  EXPECT_LE(LocalRunner(GetSmallRing())
                .Run(circuit, plan, DrawInputs(circuit, 8, random))
                ->bound_fraction,
            1);
}

TEST(NeuralNetwork, ALongInputTakesSeveralCiphertexts) {
  NetworkWriter writer(39, 1);
  writer.AddConvolution(3, 3, 1).AddRelu().AddNode(MakeNode("add", {"x", "n1"}));
  const Circuit circuit = writer.AddDense(6).AddRelu().AddDense(2).Finish(0.01);
  for (const bool is_private : {false, true}) {
    const v1::Plan plan =
        VerifyCircuit(circuit, GetSmallRing(), {.has_private_weights = is_private}).plan;
    EXPECT_EQ(plan.inputs(0).blocks_size(), 3);
    EXPECT_EQ(plan::ParsePlan(plan.SerializeAsString()).status(), absl::OkStatus());
  }
}

TEST(NeuralNetwork, AllBatchSizesTakeTheSameSetOfKeys) {
  const ckks::Parameters& pool = ckks::GetBootstrapPool();
  NetworkWriter writer(70, 1);
  writer.AddConvolution(1, 8, 1).AddMaximum().AddRelu().AddConvolution(8, 8, 1).AddMaximum();
  const Circuit circuit = writer.AddRelu().AddDense(2).Finish(0.1);
  WorkBudget budget(kUnlimitedWork);
  const auto planner = NetworkPlanner::Create(circuit, pool, budget);
  std::vector<v1::KeySlice> keys;
  for (const uint64_t batch_class : {1, 64, 8192}) {
    plan::MergeKeys(plan::GetRequiredKeys(planner->PlanBatch(batch_class).value()), keys);
  }
  // Both sets have 5.6 GB.
  EXPECT_LT(plan::GetKeyBytes(pool, keys), 4.2e9);
}

TEST(NeuralNetwork, ALayoutFollowsTheKernelsOfConvolutions) {
  NetworkWriter signal(140, 1);
  signal.AddConvolution(1, 8, 1).AddMaximum().AddRelu().AddConvolution(8, 16, 1).AddMaximum();
  NetworkWriter image(64, 1);
  image.AddConvolution(1, 4, 8).AddRelu().AddConvolution(4, 4, 8).AddRelu();
  for (NetworkWriter* writer : {&signal, &image}) {
    const NeuralNetwork network = Extract(writer->AddDense(2).Finish(0.1));
    WorkBudget budget(kUnlimitedWork);
    const NetworkLayout layout = LayOutNetwork(network, 256, budget);
    std::set<std::pair<size_t, size_t>> slots;
    for (const auto [block, position] : layout.slots) slots.emplace(block, position);
    EXPECT_EQ(slots.size(), layout.slots.size());
    // Of 256 between two blocks.
    for (const auto& [block, count] : layout.matrices[network.layers.size() - 2].diagonal_counts) {
      if (block > 0) EXPECT_LE(count, 40);
    }
    EXPECT_EQ(layout.matrices.back().result_period, 2);
  }
}

TEST(NeuralNetwork, ANormalizationHoldsDownToAVarianceOfZero) {
  const ckks::Parameters ring = GetSmallRing();
  LocalRunner runner(ring);
  for (const auto [length, is_centered, epsilon, max_error] :
       {std::tuple(16, true, 1e-5, 1e-3), std::tuple(5, true, 1e-7, 1e-2),
        std::tuple(15, false, 1e-5, 1e-4), std::tuple(3, false, 1.0, 1e-5)}) {
    const Circuit circuit =
        NetworkWriter(length, 1).AddNormalization(is_centered, epsilon).Finish(max_error);
    EXPECT_EQ(Extract(circuit).layers[0].GetWidth(), length + !is_centered);
    const v1::Plan plan = PlanNetwork(circuit, ring);
    std::mt19937_64 random(1);
    const Records records = DrawShrinkingRecords(circuit, 2 * plan.records_per_chunk(), random);
    EXPECT_LE(runner.Run(circuit, plan, {records}).value().bound_fraction, 1);
  }
}

TEST(NeuralNetwork, TheLeastNormOfANormalizationIsNearlyThatOverTheInputs) {
  const Circuit circuit = NetworkWriter(2, 1).AddDense(12).AddNormalization(true).Finish(0.1);
  const NetworkLayer layer = Extract(circuit).layers[0];
  Interval norms{INFINITY, 0};
  for (int index = 0; index < 101 * 101; ++index) {
    // The packing halves the inputs.
    const std::array units = {index % 101 / 100.0 - 0.5, std::floor(index / 101.0) / 100 - 0.5};
    double square_sum = 0;
    for (const UnitRow& row : layer.rows) {
      double argument = row.bias;
      for (const auto [unit, weight] : row.weights) argument += weight * units[unit];
      square_sum += argument * argument;
    }
    norms = norms.Join(Interval::FromPoint(std::sqrt(square_sum)));
  }
  EXPECT_LE(layer.min_norm, norms.minimum);
  EXPECT_GE(layer.min_norm, 0.99 * norms.minimum);
  EXPECT_LE(norms.maximum, kMaxUnitNorm);
}

TEST(NeuralNetwork, AGeluHoldsOnNarrowAndWideRanges) {
  const ckks::Parameters ring = GetSmallRing();
  LocalRunner runner(ring);
  for (const auto [radius, max_error] : {std::pair(0.01, 1e-5), {6.0, 1e-5}, {100.0, 1e-4}}) {
    const Circuit circuit =
        NetworkWriter(8, 1).AddGelu(radius).AddGelu(radius).AddGelu(radius).Finish(max_error);
    const v1::Plan plan = PlanNetwork(circuit, ring);
    if (radius > 1) EXPECT_GT(plan::CountBootstraps(plan), 0);
    std::mt19937_64 random(1);
    const Records records = DrawShrinkingRecords(circuit, plan.records_per_chunk(), random);
    EXPECT_LE(runner.Run(circuit, plan, {records}).value().bound_fraction, 1);
  }
}

TEST(NeuralNetwork, ASiluAndATanhGeluStayWithinTheirBounds) {
  NetworkWriter writer(8, 1);
  for (int block = 0; block < 2; ++block) writer.AddDense(8).AddSilu().AddDense(8).AddTanhGelu();
  const Circuit circuit = writer.Finish(1e-3);
  const v1::Plan plan = PlanNetwork(circuit, GetSmallRing());
  EXPECT_GT(plan::CountBootstraps(plan), 0);
  std::mt19937_64 random(1);
  EXPECT_LE(LocalRunner(GetSmallRing())
                .Run(circuit, plan, DrawInputs(circuit, 48, random))
                ->bound_fraction,
            1);
}

TEST(NeuralNetwork, TheCurvesHaveTheirStatedBounds) {
  for (const GeluCurve curve : {GeluCurve::kNormal, GeluCurve::kLogistic, GeluCurve::kCubic}) {
    for (int index = -30000; index <= 30000; ++index) {
      const double argument = index / 1000.0;
      const double value = EvaluateCurve(curve, argument);
      const double density =
          (EvaluateCurve(curve, argument + 1e-6L) - EvaluateCurve(curve, argument - 1e-6L)) / 2e-6L;
      ASSERT_LE(std::abs(argument * density), kMaxWeightedDensity);
      ASSERT_TRUE(kGeluSlopes.Contains(value + argument * density));
      ASSERT_LE(std::max(argument, 0.0) - argument * value, GetMaxReluDistance(curve));
      if (curve == GeluCurve::kNormal) continue;
      std::complex<double> point(argument, curve == GeluCurve::kCubic ? 1.5 : 2.67);
      const double bound = std::exp(BoundLogMagnitude(curve, point.imag()));
      if (curve == GeluCurve::kCubic)
        point *= kCubicSlope * (1.0 + kCubicCoefficient * point * point);
      ASSERT_LE(std::abs(std::tanh(point / 2.0)) / 2, bound);
    }
  }
}

TEST(NeuralNetwork, TheDeviationBoundsThatBetweenEncryptions) {
  const ckks::Parameters ring = GetSmallRing();
  const Circuit circuit = NetworkWriter(8, 1)
                              .AddNormalization(true, 1e-7)
                              .AddDense(8)
                              .AddGelu()
                              .AddNormalization(true)
                              .Finish(0.5);
  const v1::Plan plan = PlanNetwork(circuit, ring);
  std::mt19937_64 random(1);
  const Records records = DrawShrinkingRecords(circuit, plan.records_per_chunk(), random);
  LocalRunner runner(ring);
  const std::vector<double> first = runner.Run(circuit, plan, {records})->signed_errors;
  const std::vector<double> second = runner.Run(circuit, plan, {records})->signed_errors;
  double variance = 0;
  for (size_t index = 0; index < first.size(); ++index) {
    variance += std::pow(first[index] - second[index], 2) / 2 / first.size();
  }
  EXPECT_GT(variance, 0);
  EXPECT_LE(std::sqrt(variance), 1.5 * plan.outputs(0).decryption_noise_stddev());
}

TEST(NeuralNetwork, ADenseProductOfSparseMatricesExhaustsTheBudget) {
  NetworkWriter writer(7000, 1);
  const Circuit circuit = writer.AddDense(1).AddDense(7000).AddRelu().AddDense(1).Finish(0.1);
  WorkBudget budget(CompileOptions().max_work_units);
  EXPECT_FALSE(ExtractNetwork(circuit, budget));
  EXPECT_TRUE(budget.IsExhausted());
}

TEST(NeuralNetwork, ARefusalSaysWhatToChange) {
  const auto expect_refusal = [](const Circuit& circuit,
                                 const std::vector<std::string>& fragments) {
    WorkBudget budget(kUnlimitedWork);
    ExpectError(
        NetworkPlanner::Create(circuit, ckks::GetBootstrapPool(), budget)->PlanBatch(1).status(),
        ErrorCode::kInvalidCircuit, fragments);
  };
  NetworkWriter writer(8, 1);
  expect_refusal(writer.AddNormalization(true, 1e-9).Finish(1e-6), {"larger eps", "; max_error"});
  expect_refusal(writer.AddNormalization(true, 1e-11).Finish(1e-3), {"no max_error would fit"});
  expect_refusal(NetworkWriter(2, 1).AddGelu(5000).Finish(1e-3), {"GELU", "may reach 5e+03"});
  expect_refusal(NetworkWriter(2, 1).AddNormalization(true, 1e-20).Finish(1e-3),
                 {"divisor", "larger eps"});
}

}  // namespace
}  // namespace keylease::compiler::test
