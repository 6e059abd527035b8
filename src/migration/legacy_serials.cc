#include "migration/legacy_serials.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/digest.h"
#include "net/serial.h"

namespace keylease::migration {
namespace {

constexpr std::string_view kBoundPrefix = "before-";
constexpr std::string_view kEpochPrefix = "epoch-";

// The bits are 01, 42 of Unix milliseconds and 20 random ones. A lower number has the time zero.
uint64_t GetIssueUnixMilliseconds(std::string_view serial) {
  constexpr uint64_t kMinTimedSerial = uint64_t{1} << 62;
  return (std::max(ParseSerial(serial), kMinTimedSerial) - kMinTimedSerial) >> 20;
}

uint64_t ParseUnixMilliseconds(std::string_view entry, std::string_view prefix) {
  uint64_t time_unix_ms = 0;
  std::from_chars(entry.data() + prefix.size(), std::to_address(entry.end()), time_unix_ms);
  return time_unix_ms;
}

// The lowest 16 bits of the serial numbers of an epoch are a hash of the epoch and the other bits.
bool IsInEpoch(uint64_t serial, std::string_view epoch) {
  constexpr uint64_t kHashMask = 0xffff;
  const std::string digest = ComputeDigest(fmt::format("{}/{:x}", epoch, serial & ~kHashMask));
  return (serial & kHashMask) == ParseSerial(EncodeHex(digest.substr(0, 2)));
}

}  // namespace

bool IsLegacySerial(std::string_view serial) { return ParseSerial(serial) < kRandomSerialBit; }

bool IsLegacySerialRevoked(std::string_view serial,
                           const google::protobuf::RepeatedPtrField<std::string>& revoked_serials) {
  std::pair<uint64_t, std::string_view> latest_epoch;
  for (const std::string_view entry : revoked_serials) {
    if (entry == serial || IsBulkRevocation(entry)) return true;
    if (entry.starts_with(kBoundPrefix) &&
        GetIssueUnixMilliseconds(serial) < ParseUnixMilliseconds(entry, kBoundPrefix)) {
      return true;
    }
    if (entry.starts_with(kEpochPrefix)) {
      latest_epoch = std::max(latest_epoch, {ParseUnixMilliseconds(entry, kEpochPrefix), entry});
    }
  }
  return !latest_epoch.second.empty() && !IsInEpoch(ParseSerial(serial), latest_epoch.second);
}

bool MayBeIssuedBy(std::string_view serial, std::string_view authority_serial) {
  return IsLegacySerial(authority_serial) &&
         GetIssueUnixMilliseconds(serial) >= GetIssueUnixMilliseconds(authority_serial);
}

std::vector<std::string> ListDerivedNodeSerials(std::string_view authority_serial,
                                                std::string_view node_name,
                                                const std::set<uint64_t>& revoked_serials) {
  std::vector<std::string> serials;
  if (!IsLegacySerial(authority_serial)) return serials;
  // An interrupted revocation has used the block that follows the first unrevoked one.
  for (int block_index = 0, unrevoked_block_count = 0; unrevoked_block_count < 2; ++block_index) {
    const std::string digest =
        ComputeDigest(fmt::format("{}/{}/{}", authority_serial, node_name, block_index));
    const size_t previous_count = serials.size();
    for (const char digit : std::string_view("0123456789abcdef")) {
      std::string serial = fmt::format("2{}{}", EncodeHex(digest.substr(0, 7)), digit);
      if (!revoked_serials.contains(ParseSerial(serial))) serials.push_back(std::move(serial));
    }
    if (serials.size() > previous_count) ++unrevoked_block_count;
  }
  return serials;
}

}  // namespace keylease::migration
