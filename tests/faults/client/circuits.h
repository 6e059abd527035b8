// The circuits of the fault check, with cleartext arithmetic that shares no code with the compiler.
#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <random>
#include <span>
#include <string>
#include <vector>

namespace keylease::faults {

using Random = std::mt19937_64;

inline constexpr double kMaxError = 0.001;
inline constexpr size_t kMaxPublishedOutputs = 4000;

// Returns an integer in [min, max].
size_t DrawInteger(Random& random, size_t min, size_t max);
bool DrawEvent(Random& random, double probability);
// Exponentially distributed.
std::chrono::milliseconds DrawDelay(Random& random, double mean_seconds);
// Returns numbers in [-1, 1].
std::vector<double> DrawValues(Random& random, size_t count);

// Every input has `input_length` elements in [-1, 1].
struct Circuit {
  std::string name;
  std::string json;
  std::vector<std::string> input_names;
  size_t input_length = 0;
  // Maps one record, with its inputs concatenated, to its output row.
  std::function<std::vector<double>(std::span<const double>)> evaluate_record;
  // Positive if the circuit has `publish`.
  size_t published_outputs_per_record = 0;
};

Circuit GenerateRiskScore(Random& random);
Circuit GenerateMatrixProduct(Random& random);
Circuit GenerateRollingSum(Random& random, size_t length);
Circuit GenerateDeepNetwork(Random& random, size_t width);
// The element-wise product of two inputs.
Circuit MakeElementProduct();
// The same circuit with `merge_jobs` true.
Circuit RequestMerging(Circuit circuit);
// A rolling sum with `publish` and kMaxPublishedOutputs.
Circuit MakePublishedSum();

}  // namespace keylease::faults
