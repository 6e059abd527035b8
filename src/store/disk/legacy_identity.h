// The identity of a disk that releases 0.3.0 and 2e55e21 wrote without one.
//
// Incarnations are random, and each store has a cursor in the logs of its peers. So the disks of
// one group share some of those in their indexes, and other disks none.
#pragma once

#include <string>

#include "store/disk/data_directory.h"
#include "store/disk/object_index.h"

namespace keylease::store {

// Derives the identity from `index`, which is that of `directory`, and stores it there.
absl::StatusOr<v1::DiskIdentity> RecordLegacyIdentity(const DataDirectory& directory,
                                                      const ObjectIndex& index);

// The same from the intact tables of a corrupt index, unless `directory` has an identity. Call it
// before the salvage, because a salvaged index has no incarnations.
absl::Status SalvageLegacyIdentity(const DataDirectory& directory);

// Whether one of these has created `identity`, and it is not stamped yet.
bool IsDerivedIdentity(const v1::DiskIdentity& identity);

// Equal on replicas with the same names, digests and tombstones, even if one lacks content.
absl::StatusOr<std::string> ComputeIndexDigest(const ObjectIndex& index);

}  // namespace keylease::store
