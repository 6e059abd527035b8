// Circuits that both the tests and the measurements use.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "compiler/frontend/circuit.h"

namespace keylease::compiler::test {

// The JSON text of a circuit with the input "x". Each node without "inputs" reads the value before
// it, node i is named "n<i>", and the last is the output. `overrides` replaces top-level fields.
std::string MakeChainJson(size_t length, double minimum, double maximum,
                          const std::vector<nlohmann::json>& nodes,
                          const nlohmann::json& overrides = nlohmann::json::object());

// An affine node with random weights whose magnitudes sum to `row_sum` in each row.
nlohmann::json MakeDenseNode(size_t row_count, size_t column_count, double row_sum = 16);

// One tenant's risk score, matrix product, rolling sum and deep network, in that order.
std::vector<Circuit> GenerateBenchmarkCircuits(uint64_t seed);

}  // namespace keylease::compiler::test
