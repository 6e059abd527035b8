// The serial numbers of certificates. As text they are hexadecimal, without a leading zero.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace keylease {

// Every serial number has this bit, except those of earlier releases. The others are random.
inline constexpr uint64_t kRandomSerialBit = uint64_t{1} << 63;

std::string FormatSerial(uint64_t serial);
// Returns zero unless `serial` is a hexadecimal number of 64 bits.
uint64_t ParseSerial(std::string_view serial);

// Starts the entry of a bulk revocation in `revoked_serials` (src/ledger/certificate_set.h). A
// random serial number follows, which identifies the revocation.
inline constexpr std::string_view kBulkRevocationPrefix = "all-";

inline bool IsBulkRevocation(std::string_view entry) {
  return entry.starts_with(kBulkRevocationPrefix);
}
// Returns the serial number of an entry of `revoked_serials`, or that of its bulk revocation.
uint64_t ParseRevocationEntry(std::string_view entry);

}  // namespace keylease
