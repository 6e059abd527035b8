// Equal functions of independent numbers, evaluated as one function of a vector.
#include "compiler/functions/sibling_functions.h"

#include <fmt/format.h>

#include "compiler/functions/element_polynomial.h"
#include "compiler/functions/expansion.h"
#include "tests/compiler/compiler_fixture.h"

namespace keylease::compiler::test {
namespace {

// Writes a circuit of single elements of the input "x", which has the ranges of a clinical score.
class ScalarCircuit {
 public:
  std::string AddNode(const std::string& operation, const std::vector<std::string>& inputs,
                      Json fields = Json::object()) {
    fields.update(MakeNode(operation, inputs));
    fields["name"] = fmt::format("n{}", nodes_.size());
    nodes_.push_back(fields);
    return fields["name"];
  }
  std::string Select(size_t column) {
    return AddNode("affine", {"x"}, {{"row_count", 1}, {"entries", {{0, column, 1}}}});
  }
  std::string Multiply(const std::string& input, double constant) {
    return AddNode("multiply", {input}, {{"constant", constant}});
  }
  // `first` where `condition` is 1, and `second` where it is 0.
  std::string Choose(const std::string& condition, const std::string& first,
                     const std::string& second) {
    const std::string difference = AddNode("subtract", {first, second});
    return AddNode("add", {AddNode("multiply", {condition, difference}), second});
  }

  Circuit Finish(const std::vector<std::string>& outputs) const {
    const Json input = {{"name", "x"},
                        {"length", 6},
                        {"min", {40, 130, 20, 90, 0, 0}},
                        {"max", {79, 320, 100, 200, 1, 1}}};
    const Json document = {
        {"name", "score"}, {"inputs", {input}}, {"nodes", nodes_}, {"outputs", outputs}};
    return ParseCircuit(document.dump()).value();
  }

 private:
  Json nodes_ = Json::array();
};

// Four Cox models on four logarithms, of which two flags select one.
Circuit MakeCoxModels() {
  ScalarCircuit circuit;
  std::vector<std::string> logarithms(4);
  std::vector<std::string> risks;
  for (size_t column = 0; column < 4; ++column) {
    logarithms[column] = circuit.AddNode("log", {circuit.Select(column)});
  }
  for (size_t model = 0; model < 4; ++model) {
    std::string score = circuit.Multiply(
        circuit.AddNode("multiply", {logarithms[0], logarithms[model]}), 0.03 * (model + 1));
    for (size_t column = 0; column < 4; ++column) {
      const double weight = (column + model) % 2 == 0 ? 1.1 : -1.2;
      score = circuit.AddNode("add", {score, circuit.Multiply(logarithms[column], weight)});
    }
    const std::string hazard =
        circuit.Multiply(circuit.AddNode("exp", {score}), -0.03 * (model + 1));
    risks.push_back(circuit.AddNode("exp", {hazard}));
  }
  const std::string flag = circuit.Select(4);
  return circuit.Finish({circuit.Choose(circuit.Select(5), circuit.Choose(flag, risks[0], risks[1]),
                                        circuit.Choose(flag, risks[2], risks[3]))});
}

// Values stay within a few units, and the arguments of logarithms and roots positive.
Circuit DrawCircuit(std::mt19937_64& random) {
  ScalarCircuit circuit;
  std::vector<std::string> values = {circuit.Select(4), circuit.Select(5)};
  const auto draw_value = [&] { return values[random() % values.size()]; };
  const auto draw_weight = [&] { return std::uniform_real_distribution(-0.6, 0.6)(random); };
  for (size_t count = 6 + random() % 20; count > 0; --count) {
    const std::string value = circuit.Multiply(draw_value(), draw_weight());
    const size_t kind = random() % 6;
    if (kind == 0) {
      const std::string argument = circuit.Multiply(circuit.Select(random() % 4), 0.01);
      values.push_back(circuit.AddNode(random() % 3 == 0 ? "sqrt" : "log", {argument}));
    } else if (kind == 1) {
      values.push_back(circuit.AddNode("sigmoid", {value}));
    } else if (kind == 2) {
      const std::string power = circuit.Multiply(circuit.AddNode("exp", {value}), draw_weight());
      values.push_back(circuit.AddNode("tanh", {power}));
    } else {
      const std::array operations = {"add", "subtract", "multiply"};
      values.push_back(circuit.AddNode(operations[kind - 3], {value, draw_value()}));
    }
  }
  const std::string choice = circuit.Choose(values[0], draw_value(), draw_value());
  return circuit.Finish({values.back(), choice});
}

size_t CountNodes(const Circuit& circuit, Operation operation) {
  return std::ranges::count(circuit.nodes, operation, &CircuitNode::operation);
}

TEST(SiblingFunctions, RandomCircuitsKeepTheirFunction) {
  std::mt19937_64 random(1);
  size_t joined_count = 0;
  for (int count = 0; count < 300; ++count) {
    const Circuit circuit = DrawCircuit(random);
    const std::optional<Circuit> joined = JoinSiblingFunctions(circuit, {});
    if (!joined) continue;
    ++joined_count;
    const std::vector<Records> inputs = DrawInputs(circuit, 8, random);
    const std::vector<Records> expected = EvaluateCircuit(circuit, inputs).value();
    const std::vector<Records> actual = EvaluateCircuit(*joined, inputs).value();
    for (size_t index = 0; index < expected.size(); ++index) {
      ASSERT_THAT(actual[index], testing::Pointwise(testing::DoubleNear(1e-12), expected[index]))
          << count;
    }
  }
  EXPECT_GT(joined_count, 30);
}

TEST(SiblingFunctions, RandomCircuitsStayWithinTheirBounds) {
  std::mt19937_64 random(2);
  for (int count = 0; count < 12;) {
    const Circuit circuit = DrawCircuit(random);
    const std::optional<Circuit> joined = JoinSiblingFunctions(circuit, {});
    WorkBudget budget(UINT64_MAX);
    if (!joined) continue;
    const auto plan = Compile(ExpandFunctions(*joined, budget).value(), GetParameters());
    if (!plan.ok()) continue;
    ++count;
    const RunReport report =
        LocalRunner(GetParameters()).Run(circuit, *plan, DrawInputs(circuit, 16, random)).value();
    EXPECT_LE(report.bound_fraction, 1) << count;
  }
}

TEST(SiblingFunctions, FourCoxModelsTakeTwoSeriesInsteadOfEight) {
  const Circuit circuit = MakeCoxModels();
  WorkBudget budget(UINT64_MAX);
  const Circuit separate = ExpandFunctions(circuit, budget).value();
  const Circuit joined = ExpandFunctions(*JoinSiblingFunctions(circuit, {}), budget).value();
  EXPECT_GE(CountNodes(separate, Operation::kChebyshev), 8);
  EXPECT_EQ(CountNodes(joined, Operation::kChebyshev), 2);
  const CompileOptions options{.record_count = 1, .merges_jobs = false};
  const v1::Plan plan = Compile(circuit, {}, options).value();
  EXPECT_EQ(plan::GetCostMicroseconds(plan),
            plan::GetCostMicroseconds(Compile(joined, {}, options).value()));
  EXPECT_LT(plan::GetCostMicroseconds(plan),
            plan::GetCostMicroseconds(Compile(separate, {}, options).value()));
}

TEST(SiblingFunctions, TheBoundIncludesTheRoundingOfTheirConstants) {
  const Circuit joined = *JoinSiblingFunctions(MakeCoxModels(), {});
  const auto get_error = [](const Circuit& circuit) {
    WorkBudget budget(UINT64_MAX);
    const Circuit expanded = ExpandFunctions(circuit, budget).value();
    return expanded.nodes[expanded.outputs[0]].approximation_error;
  };
  for (const Operation operation : {Operation::kAdd, Operation::kAffine}) {
    Circuit imprecise = joined;
    for (CircuitNode& node : imprecise.nodes) {
      if (node.operation == operation && node.constant_error > 0) node.constant_error = 1e-8;
    }
    EXPECT_GT(get_error(imprecise), get_error(joined) + 1e-9);
  }
}

TEST(SiblingFunctions, APolynomialRecordsOnlyActualRounding) {
  const ElementPolynomial variable = MakeVariable({});
  const auto scale = [&](double factor) {
    return MultiplyPolynomials(variable, MakeConstant({factor}));
  };
  EXPECT_THAT(AddPolynomials(scale(0.1), scale(-0.1)), testing::IsEmpty());
  const RoundedNumber sum = AddPolynomials(scale(1), scale(0x1p-60)).begin()->second;
  EXPECT_EQ(sum.value, 1);
  EXPECT_GE(sum.error, 0x1p-60);
}

}  // namespace
}  // namespace keylease::compiler::test
