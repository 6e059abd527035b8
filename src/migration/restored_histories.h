// Reads what a restore of release 0.4.0 recorded about the disks that it filled.
#pragma once

#include <cstdint>
#include <map>

#include "keylease/v1/backup.pb.h"
#include "keylease/v1/history.pb.h"

namespace keylease::migration {

// By the index of the store group. Empty for a record of another release.
std::map<uint32_t, v1::History> ReadRestoredHistories(const v1::RestoreRecord& record);

}  // namespace keylease::migration
