// Converts what the releases before 0.5.0 recorded in separate files into a ledger.
#pragma once

#include <filesystem>
#include <string>

#include "absl/status/statusor.h"
#include "keylease/v1/ledger.pb.h"

namespace keylease::migration {

// A coordinator's file of those releases. It has the format of a ledger.
inline constexpr char kAcknowledgedKeysFile[] = "acknowledged-keys";

// Reads tenants/, withdrawn-models/ and the nodes' certificates of the cluster directory `path`,
// and changes no file. `first_authority_serial` is the key in `nodes_by_authority`.
absl::StatusOr<v1::Ledger> ConvertClusterDirectory(const std::filesystem::path& path,
                                                   const std::string& first_authority_serial);

}  // namespace keylease::migration
