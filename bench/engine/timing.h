// Medians of repeated wall-clock timings.
#pragma once

#include <algorithm>
#include <chrono>
#include <vector>

namespace keylease::bench {

inline double GetMedian(std::vector<double> samples) {
  std::sort(samples.begin(), samples.end());
  return samples[samples.size() / 2];
}

// Runs `operation` once, or repeatedly for 10 ms if it is shorter, and returns the median seconds.
template <typename Operation>
double TimeTurn(const Operation& operation) {
  constexpr double kMinTurnSeconds = 0.01;
  std::vector<double> samples;
  for (double total = 0; total < kMinTurnSeconds; total += samples.back()) {
    const auto start = std::chrono::steady_clock::now();
    operation();
    samples.push_back(
        std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
  }
  return GetMedian(std::move(samples));
}

}  // namespace keylease::bench
