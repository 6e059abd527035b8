// Retention periods, for which zero means no limit.
#pragma once

#include <algorithm>
#include <cstdint>

namespace keylease {

// Six years. Results have no default limit.
inline constexpr uint64_t kDefaultAuditRetentionSeconds = uint64_t{2192} * 24 * 3600;

inline uint64_t GetLongerPeriod(uint64_t left_s, uint64_t right_s) {
  return left_s == 0 || right_s == 0 ? 0 : std::max(left_s, right_s);
}

template <typename Left, typename Right>
bool HaveEqualPeriods(const Left& left, const Right& right) {
  return left.retention_s() == right.retention_s() &&
         left.audit_retention_s() == right.audit_retention_s();
}

// Raises both periods of `target` to those of `source`. Returns whether `target` has changed.
template <typename Source, typename Target>
bool ExtendPeriods(const Source& source, Target& target) {
  const uint64_t retention_s = target.retention_s();
  const uint64_t audit_retention_s = target.audit_retention_s();
  target.set_retention_s(GetLongerPeriod(retention_s, source.retention_s()));
  target.set_audit_retention_s(GetLongerPeriod(audit_retention_s, source.audit_retention_s()));
  return target.retention_s() != retention_s || target.audit_retention_s() != audit_retention_s;
}

}  // namespace keylease
