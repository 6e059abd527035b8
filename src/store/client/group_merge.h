// Step 3 of succession.h. `stores` must ignore successors, and may read and write every object.
#pragma once

#include <string>

#include "store/client/object_store.h"

namespace keylease::store {

struct MergeProgress {
  // The names below it are done.
  std::string next_name;
  uint64_t object_count = 0;
  uint64_t byte_count = 0;
  // The sum of the hashes of the source's names.
  uint64_t name_hash = 0;
};

// These functions continue from `progress`, also after an error.

// Counts the objects of `source` that `successor` lacks. Fails with FAILED_PRECONDITION if the two
// have different content under a name by which it is read.
Task<absl::Status> MeasureMerge(ObjectStore& stores, uint32_t source, uint32_t successor,
                                MergeProgress& progress);

// Only computes the `name_hash` that MergeStoreGroup would.
Task<absl::Status> HashSourceNames(ObjectStore& stores, uint32_t source, uint32_t successor,
                                   MergeProgress& progress);

// Call it after MergeStoreGroup has succeeded, and before the last pass over `source`, which is
// HashSourceNames or another MergeStoreGroup. It needs no space, and leaves `progress` unchanged.
Task<absl::Status> MarkFinalPass(ObjectStore& stores, uint32_t source, uint32_t successor,
                                 MergeProgress& progress);

// Waits until `source` is sealed, and gives `successor` its tombstones and undeleted objects.
Task<absl::Status> MergeStoreGroup(ObjectStore& stores, uint32_t source, uint32_t successor,
                                   MergeProgress& progress);

}  // namespace keylease::store
