// The inputs that releases up to 0.3 stored under one prefix for all tenants. No coordinator
// deletes them.
#pragma once

#include "deployment/upgrade.h"

namespace keylease::deployment {

inline constexpr char kShardInputPrefix[] = "cells/main/inputs/";

// If the stores have any, waits until no job is open, because an open one may need them.
absl::Status DeleteShardInputs(const ClusterClient& cluster, const UpgradeOptions& options);

}  // namespace keylease::deployment
