// Matchers and builders that the client's tests share.
#pragma once

#include <gmock/gmock.h>

#include <random>

#include "base/status.h"
#include "client/keys/slot_cipher.h"

namespace keylease::client {

inline absl::Status GetStatus(const absl::Status& status) { return status; }
template <typename Value>
const absl::Status& GetStatus(const absl::StatusOr<Value>& result) {
  return result.status();
}

MATCHER(IsOk, "") {
  *result_listener << GetStatus(arg);
  return GetStatus(arg).ok();
}

MATCHER_P2(FailsWith, code, message_part, "") {
  const absl::Status& status = GetStatus(arg);
  *result_listener << status;
  return HasErrorCode(status, code) &&
         std::string(status.message()).find(message_part) != std::string::npos;
}

// Returns values in [-1, 1].
inline std::vector<double> MakeRandomValues(size_t count) {
  std::mt19937 generator(count);
  std::uniform_real_distribution<double> distribution(-1, 1);
  std::vector<double> values(count);
  for (double& value : values) value = distribution(generator);
  return values;
}

inline Slots MakeRandomSlots(size_t count) {
  const std::vector<double> parts = MakeRandomValues(2 * count);
  Slots slots(count);
  for (size_t index = 0; index < count; ++index)
    slots[index] = {parts[index], parts[count + index]};
  return slots;
}

inline double GetMaxDistance(const Slots& actual, const Slots& expected) {
  double distance = 0;
  for (size_t index = 0; index < expected.size(); ++index) {
    distance = std::max(distance, std::abs(actual.at(index) - expected[index]));
  }
  return distance;
}

}  // namespace keylease::client
