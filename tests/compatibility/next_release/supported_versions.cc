#include "base/cluster_version.h"

namespace keylease {

SupportedVersions GetSupportedVersions() { return {.newest_version = 3, .min_peer_version = 2}; }

}  // namespace keylease
