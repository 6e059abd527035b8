#include "net/serial_bound.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <memory>
#include <utility>

#include "absl/strings/numbers.h"
#include "base/digest.h"
#include "net/pki.h"

namespace keylease {
namespace {

constexpr uint64_t kMinTimedSerial = uint64_t{1} << 62;
constexpr uint64_t kSerialsPerMillisecond = uint64_t{1} << 20;
constexpr std::string_view kBoundPrefix = "before-";
constexpr std::string_view kEpochPrefix = "epoch-";
constexpr uint64_t kEpochHashMask = 0xffff;

// Issued certificates depend on this hash, so it must not change.
uint64_t ApplyEpochHash(uint64_t serial, std::string_view epoch) {
  if (epoch.empty()) return serial;
  const uint64_t high_bits = serial & ~kEpochHashMask;
  const std::string digest = ComputeDigest(fmt::format("{}/{:x}", epoch, high_bits));
  return high_bits | ParseSerial(EncodeHex(digest.substr(0, 2)));
}

}  // namespace

std::string FormatTimedSerial(uint64_t issue_unix_ms, uint64_t random_bits,
                              std::string_view epoch) {
  const uint64_t serial = kMinTimedSerial + (issue_unix_ms * kSerialsPerMillisecond) +
                          (random_bits % kSerialsPerMillisecond);
  return fmt::format("{:x}", ApplyEpochHash(serial, epoch));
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

std::string FormatRevocationEpoch(uint64_t bound_unix_ms, uint64_t restore_id) {
  return fmt::format("{}{}-{}", kEpochPrefix, bound_unix_ms, restore_id);
}

bool HasRestoreId(std::string_view epoch, uint64_t restore_id) {
  return epoch.ends_with(fmt::format("-{}", restore_id));
}

std::string FindRevocationEpoch(
    const google::protobuf::RepeatedPtrField<std::string>& revoked_serials) {
  std::pair<uint64_t, std::string_view> latest;
  for (const std::string_view entry : revoked_serials) {
    if (!entry.starts_with(kEpochPrefix)) continue;
    uint64_t bound_unix_ms = 0;
    std::from_chars(entry.data() + kEpochPrefix.size(), std::to_address(entry.end()),
                    bound_unix_ms);
    latest = std::max(latest, std::pair(bound_unix_ms, entry));
  }
  return std::string(latest.second);
}

bool IsRevokedByBound(std::string_view serial, uint64_t bound_unix_ms, std::string_view epoch) {
  const uint64_t number = ParseSerial(serial);
  return GetIssueUnixMilliseconds(serial) < bound_unix_ms ||
         ApplyEpochHash(number, epoch) != number;
}

}  // namespace keylease
