// The names of the backups' markers (deployment/backup/backup_markers.h).
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>

#include "store/client/object_kind.h"

namespace keylease::store {

// Starts the name of a marker that is written at `unix_ms`. A slash and its identifier follow.
inline std::string FormatBackupMarkerPrefix(uint64_t unix_ms) {
  return fmt::format("{}{:016x}", kBackupMarkerRoot, unix_ms);
}

}  // namespace keylease::store
