#include "tests/compiler_support/sample_circuits.h"

#include <random>

#include "bench/workload/scenario.h"
#include "bench/workload/workload.h"
#include "compiler/analysis/chebyshev.h"

namespace keylease::compiler::test {

using Json = nlohmann::json;

std::string MakeChainJson(size_t length, double minimum, double maximum,
                          const std::vector<Json>& nodes, const Json& overrides) {
  const Json input = {{"name", "x"}, {"length", length}, {"min", minimum}, {"max", maximum}};
  Json circuit = {{"name", "chain"},
                  {"max_error", 0.001},
                  {"inputs", Json::array({input})},
                  {"nodes", Json::array()},
                  {"outputs", {"x"}}};
  for (Json node : nodes) {
    node.emplace("inputs", circuit["outputs"]);
    circuit["outputs"][0] = node["name"] = "n" + std::to_string(circuit["nodes"].size());
    circuit["nodes"].push_back(std::move(node));
  }
  circuit.update(overrides);
  return circuit.dump();
}

Json MakeDenseNode(size_t row_count, size_t column_count, double row_sum) {
  std::mt19937_64 random(row_count + column_count);
  std::vector<std::vector<double>> rows(row_count, std::vector<double>(column_count));
  for (std::vector<double>& row : rows) {
    for (double& weight : row) weight = std::uniform_real_distribution(-1.0, 1.0)(random);
    const double factor = row_sum / SumMagnitudes(row);
    for (double& weight : row) weight *= factor;
  }
  return {{"op", "affine"}, {"weights", rows}};
}

std::vector<Circuit> GenerateBenchmarkCircuits(uint64_t seed) {
  v1::Scenario scenario = bench::LoadScenario("scarce").value();
  scenario.set_tenant_count(1);
  const std::vector<bench::WorkloadTenant> tenants = bench::GenerateTenants(scenario, seed);
  std::vector<Circuit> circuits;
  for (const bench::WorkloadCircuit& circuit : tenants.front().circuits) {
    circuits.push_back(ParseCircuit(circuit.json).value());
  }
  return circuits;
}

}  // namespace keylease::compiler::test
