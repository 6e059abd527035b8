#include "tests/worker/bootstrapped_plans.h"

#include <random>

#include "ckks/bootstrap/bootstrap_settings.h"
#include "compiler/compiler.h"
#include "tests/compiler_support/sample_circuits.h"

namespace keylease::test {
namespace {

using nlohmann::json;

v1::Plan CompileChain(size_t length, const std::vector<json>& nodes, double max_error) {
  const std::string text =
      compiler::test::MakeChainJson(length, -1, 1, nodes, {{"max_error", max_error}});
  return compiler::Compile(compiler::ParseCircuit(text).value(),
                           ckks::MakeBootstrapRing(256).value(), {})
      .value();
}

}  // namespace

v1::Plan CompileReluNetwork() {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> distribution(-1, 1);
  std::vector<json> nodes;
  size_t column_count = 4;
  for (const size_t row_count : {8, 8, 8, 1}) {
    std::vector rows(row_count, std::vector<double>(std::exchange(column_count, row_count)));
    for (std::vector<double>& row : rows) {
      for (double& weight : row) weight = distribution(random);
    }
    if (!nodes.empty()) nodes.push_back({{"op", "relu"}});
    nodes.push_back({{"op", "affine"}, {"weights", rows}});
  }
  return CompileChain(4, nodes, 2e-4);
}

v1::Plan CompileDeepPolynomial() {
  const json step = {{"op", "polynomial"}, {"coefficients", {1 / 64.0, 1, -1 / 64.0}}};
  return CompileChain(2, std::vector(40, step), 0.001);
}

}  // namespace keylease::test
