#include "base/cluster_version.h"

#include <fmt/format.h>

#include "base/status.h"

namespace keylease {

absl::Status CheckClusterVersion(uint32_t cluster_version) {
  const uint32_t newest_version = GetSupportedVersions().newest_version;
  if (cluster_version <= newest_version) return absl::OkStatus();
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("the cluster has version {}, but this program supports at most {}; "
                               "install the release to which the cluster was upgraded",
                               cluster_version, newest_version));
}

}  // namespace keylease
