// Parses a tenant's job part in memory that the plan bounds.
#pragma once

#include <string_view>

#include "absl/status/statusor.h"
#include "keylease/v1/job.pb.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::gateway {

// A field of two bytes can take fifty times as much once it is parsed, so the fields are counted
// first. Fails with LIMIT_EXCEEDED if there are more than a part of `plan` can have.
absl::StatusOr<v1::JobPart> ParseJobPart(const v1::Plan& plan, std::string_view bytes);

}  // namespace keylease::gateway
