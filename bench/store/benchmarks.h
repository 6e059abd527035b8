// The benchmarks of the data path. Both ends of each run in this process.
#pragma once

#include <string>

#include "bench/store/measurement.h"

namespace keylease::store {

// Sends payloads over `transport`: "frames" or "grpc".
nlohmann::ordered_json MeasureTransport(const std::string& transport, const LoadOptions& options);

// Writes, reads and 2 s later deletes objects on one disk, with `layout`: "segments", "files",
// "rocksdb" or "rocksdb-blobs".
nlohmann::ordered_json MeasureLayout(const std::string& layout, const LoadOptions& options);

// Runs `workload` on a store group: "jobs", the store operations of a job whose input has the
// object size; "keys", range reads of that size; or "verified-keys", which also hashes them.
nlohmann::ordered_json MeasureGroup(const std::string& workload, const LoadOptions& options);

// Times `operation` on one store of a group with `object_count` results: "refill", after its disk
// is emptied, or "repair", after its segment files are removed. With a rate, jobs run meanwhile.
nlohmann::ordered_json MeasureRecovery(const std::string& operation, const LoadOptions& options);

}  // namespace keylease::store
