// A bound on an error, by source.
#pragma once

#include <array>
#include <numeric>
#include <string_view>

namespace keylease::compiler {

// Bounds the relative error of one floating-point operation, with a factor of 2 to spare.
inline constexpr double kUnitRoundoff = 0x1p-52;
// Bounds what underflow can take from one operation's result, even times the largest number of a
// circuit. Errors start from this floor, so that none underflows to zero and is then amplified.
inline constexpr double kUnderflowError = 1e-240;

enum ErrorSource {
  kApproximation,
  kSourceModel,
  kFloatingPoint,
  kEncryption,
  kConstantEncoding,
  kKeySwitching,
  kRescaling,
  kCompaction,
  kBootstrapping,
  kErrorSourceCount,
};
inline constexpr std::array<std::string_view, kErrorSourceCount> kErrorSourceNames = {
    "approximation", "source model", "floating point",    "encryption",   "constant encoding",
    "key switching", "rescaling",    "result compaction", "bootstrapping"};

struct ErrorBound {
  std::array<double, kErrorSourceCount> parts{};

  static ErrorBound FromSource(ErrorSource source, double bound) {
    ErrorBound error;
    error.parts[source] = bound;
    return error;
  }

  double GetTotal() const { return std::accumulate(parts.begin(), parts.end(), 0.0); }

  void AddScaled(const ErrorBound& other, double gain) {
    for (size_t source = 0; source < parts.size(); ++source) {
      if (gain != 0 && other.parts[source] != 0) parts[source] += gain * other.parts[source];
    }
  }
};

// The error of a value that earlier stages compute, before the division with which they end.
struct InheritedError {
  ErrorBound error;
  // Of the random part of the complex value.
  double variance = 0;
};

}  // namespace keylease::compiler
