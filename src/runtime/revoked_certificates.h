// The serial numbers of the revoked node certificates that this process knows of. They are random,
// so one set serves every cluster, and it only grows. Thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace keylease {

void AddRevokedSerials(std::span<const uint64_t> serials);
bool IsSerialRevoked(uint64_t serial);
// Takes no lock. A connection checks its peer again once this has changed.
size_t GetRevokedSerialCount();

}  // namespace keylease
