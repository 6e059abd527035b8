#include "coordinator/traffic_shares.h"

#include <algorithm>
#include <utility>

namespace keylease::coordinator {
namespace {

// Counts halve in 1.6 s, and one input keeps a tenant of weight 1 active for 22 s.
constexpr double kDecayFactor = 0.9;
constexpr double kMinActiveCount = 1e-4;
// The gap between these keeps a throttled tenant from changing its state with every update.
constexpr double kEntryShare = 0.5;
constexpr double kExitShare = 0.4;

}  // namespace

void TrafficShares::CountInput(const std::string& tenant, double weight, bool is_backlogged) {
  counts_[tenant] += 1 / weight;
  if (IsDominant(tenant)) is_dominant_tenant_backlogged_ = is_backlogged;
}

void TrafficShares::UpdateShares() {
  double total_count = 0;
  for (const auto& entry : counts_) total_count += entry.second;
  const std::optional<std::string> previous_tenant = std::exchange(dominant_tenant_, std::nullopt);
  for (auto& [tenant, count] : counts_) {
    const double share = counts_.size() > 1 ? count / total_count : 0;
    const double exit_share =
        is_dominant_tenant_backlogged_ ? std::min(kExitShare, 1.0 / counts_.size()) : kExitShare;
    const bool remains_dominant = tenant == previous_tenant && share > exit_share;
    if (share > kEntryShare || (remains_dominant && !dominant_tenant_)) dominant_tenant_ = tenant;
    count *= kDecayFactor;
  }
  absl::erase_if(counts_, [](const auto& entry) { return entry.second < kMinActiveCount; });
}

}  // namespace keylease::coordinator
