// Keeps a new job from a wrong plan that a gateway of release 0.5.0 serves, as in a rolling
// upgrade.
#pragma once

#include <functional>
#include <string>

#include "absl/status/statusor.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::client {

// Returns FAILED_PRECONDITION if `plan` fails compiler::CheckEarlierPlan. Calls `get_circuit`,
// which returns the plan's JSON, only if the plan needs that check. The plan of a catalog model
// passes, because a subscriber cannot read its circuit.
absl::Status CheckServedPlan(const v1::Plan& plan,
                             const std::function<absl::StatusOr<std::string>()>& get_circuit);

}  // namespace keylease::client
