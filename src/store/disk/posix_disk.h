// The Disk of the operating system, with RocksDB as its database.
#pragma once

#include <memory>

#include "store/disk/disk.h"

namespace keylease::store {

std::shared_ptr<Disk> CreatePosixDisk();

}  // namespace keylease::store
