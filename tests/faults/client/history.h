// The record of every call and its answer, one JSON object per line.
#pragma once

#include <filesystem>
#include <fstream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <string>

#include "absl/status/statusor.h"

namespace keylease::faults {

using Json = nlohmann::json;

// Seconds on CLOCK_MONOTONIC, which the fault injector on the same machine reads too.
double GetMonotonicSeconds();

// "OK", or the error code as users see it.
std::string GetCodeName(const absl::Status& status);

// For steps without which the check cannot continue. Throws std::runtime_error.
void RequireOk(const absl::Status& status);

template <typename Value>
Value RequireValue(absl::StatusOr<Value> result) {
  RequireOk(result.status());
  return *std::move(result);
}

// Thread-safe.
class History {
 public:
  explicit History(const std::filesystem::path& path);

  // Returns an event whose `begin` is now. Call it before the request is sent.
  static Json BeginEvent(const std::string& operation, const std::string& tenant);
  // Sets `end` and `code`, and `message` for an error. Call it when the answer has arrived.
  static void EndEvent(Json& event, const absl::Status& status);
  void AppendEvent(const Json& event);

 private:
  std::mutex mutex_;
  std::ofstream stream_;
};

}  // namespace keylease::faults
