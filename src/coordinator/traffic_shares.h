// Finds the tenant that submits more than all others together.
#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "absl/container/flat_hash_map.h"

namespace keylease::coordinator {

// A tenant becomes *dominant* when other tenants are active and its recent inputs, divided by its
// weight, outnumber the sum of theirs. Gateways throttle it at a much lower queueing delay than any
// other. That lowers its share, so it stays dominant for as long as it has a backlog on a gateway
// and more than the mean share of the active tenants. See journal/noisy-tenant.md.
class TrafficShares {
 public:
  static constexpr std::chrono::milliseconds kUpdateInterval{250};

  void CountInput(const std::string& tenant, double weight, bool is_backlogged);

  // Call it every kUpdateInterval.
  void UpdateShares();

  bool IsDominant(const std::string& tenant) const { return dominant_tenant_ == tenant; }

 private:
  // Decaying, per unit of weight, and only of the active tenants.
  absl::flat_hash_map<std::string, double> counts_;
  std::optional<std::string> dominant_tenant_;
  // As of its last input.
  bool is_dominant_tenant_backlogged_ = false;
};

}  // namespace keylease::coordinator
