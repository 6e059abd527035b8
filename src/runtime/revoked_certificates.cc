#include "runtime/revoked_certificates.h"

#include <atomic>
#include <mutex>
#include <set>

namespace keylease {
namespace {

struct RevokedSerials {
  std::mutex mutex;
  std::set<uint64_t> serials;
  std::atomic<size_t> count = 0;
};

RevokedSerials& GetRevokedSerials() {
  static auto& revoked = *new RevokedSerials;
  return revoked;
}

}  // namespace

void AddRevokedSerials(std::span<const uint64_t> serials) {
  RevokedSerials& revoked = GetRevokedSerials();
  const std::lock_guard lock(revoked.mutex);
  revoked.serials.insert(serials.begin(), serials.end());
  revoked.count = revoked.serials.size();
}

bool IsSerialRevoked(uint64_t serial) {
  RevokedSerials& revoked = GetRevokedSerials();
  if (revoked.count == 0) return false;
  const std::lock_guard lock(revoked.mutex);
  return revoked.serials.contains(serial);
}

size_t GetRevokedSerialCount() { return GetRevokedSerials().count; }

}  // namespace keylease
