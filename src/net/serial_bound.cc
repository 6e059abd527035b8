#include "net/serial_bound.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/numbers.h"
#include "net/pki.h"

namespace keylease {
namespace {

constexpr uint64_t kMinTimedSerial = uint64_t{1} << 62;
constexpr uint64_t kSerialsPerMillisecond = uint64_t{1} << 20;
constexpr std::string_view kBoundPrefix = "before-";

}  // namespace

std::string FormatTimedSerial(uint64_t issue_unix_ms, uint64_t random_bits) {
  return fmt::format("{:x}", kMinTimedSerial + (issue_unix_ms * kSerialsPerMillisecond) +
                                 (random_bits % kSerialsPerMillisecond));
}

uint64_t GetIssueUnixMilliseconds(std::string_view serial) {
  return (std::max(ParseSerial(serial), kMinTimedSerial) - kMinTimedSerial) /
         kSerialsPerMillisecond;
}

std::string FormatRevocationBound(uint64_t bound_unix_ms) {
  return fmt::format("{}{}", kBoundPrefix, bound_unix_ms);
}

uint64_t FindRevocationBound(
    const google::protobuf::RepeatedPtrField<std::string>& revoked_serials) {
  uint64_t max_bound_unix_ms = 0;
  for (const std::string& entry : revoked_serials) {
    uint64_t bound_unix_ms = 0;
    if (entry.starts_with(kBoundPrefix) &&
        absl::SimpleAtoi(entry.substr(kBoundPrefix.size()), &bound_unix_ms)) {
      max_bound_unix_ms = std::max(max_bound_unix_ms, bound_unix_ms);
    }
  }
  return max_bound_unix_ms;
}

}  // namespace keylease
