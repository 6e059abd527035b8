// What a supervisor checks and changes on disk before it starts etcd.
#pragma once

#include <filesystem>

#include "metadata/etcd_process.h"

namespace keylease::metadata {

// Returns what would make etcd exit whatever its data is. etcd must not be running.
absl::Status CheckResources(const v1::NodeConfig& config);

// Makes the directory ready for a start in `mode`. `min_term` is that of the restart plan, or 0.
absl::Status PrepareDirectory(const std::filesystem::path& directory, EtcdStartMode mode,
                              uint64_t min_term);

}  // namespace keylease::metadata
