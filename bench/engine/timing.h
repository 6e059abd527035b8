// Medians of repeated timings.
#pragma once

#include <algorithm>
#include <ctime>
#include <vector>

namespace keylease::bench {

inline double GetMedian(std::vector<double> samples) {
  std::sort(samples.begin(), samples.end());
  return samples[samples.size() / 2];
}

inline double ReadSeconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec + 1e-9 * time.tv_nsec;
}

// Runs `operation` once, or repeatedly for 10 ms if it is shorter, and returns the median seconds.
// The default clock omits the time in which other programs have the core, which would count most
// against the slowest library.
template <typename Operation>
double TimeTurn(const Operation& operation, clockid_t clock = CLOCK_THREAD_CPUTIME_ID) {
  constexpr double kMinTurnSeconds = 0.01;
  std::vector<double> samples;
  for (double total = 0; total < kMinTurnSeconds; total += samples.back()) {
    const double start = ReadSeconds(clock);
    operation();
    samples.push_back(ReadSeconds(clock) - start);
  }
  return GetMedian(std::move(samples));
}

}  // namespace keylease::bench
