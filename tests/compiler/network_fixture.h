// Helpers of the tests of neural networks.
#pragma once

#include "ckks/bootstrap/bootstrap_settings.h"
#include "tests/compiler/compiler_fixture.h"

namespace keylease::compiler::test {

inline constexpr uint64_t kUnlimitedWork = UINT64_MAX;

// A record has at most 16 positions in it.
inline ckks::Parameters GetSmallRing() { return ckks::MakeBootstrapRing(1024).value(); }

// With about the weights of a trained layer.
inline Json MakeLayer(size_t row_count, size_t column_count, std::mt19937_64& random) {
  std::normal_distribution<double> normal(0, std::sqrt(2.0 / column_count));
  std::vector<std::vector<double>> rows(row_count, std::vector<double>(column_count));
  std::vector<double> bias;
  for (std::vector<double>& row : rows) {
    for (double& weight : row) weight = normal(random);
    bias.push_back(normal(random));
  }
  return {{"op", "affine"}, {"weights", rows}, {"bias", bias}};
}

}  // namespace keylease::compiler::test
