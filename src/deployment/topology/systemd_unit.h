// The systemd service of a node.
#pragma once

#include <filesystem>
#include <string>

#include "keylease/v1/node.pb.h"

namespace keylease::deployment {

std::string GetUnitFileName(const v1::NodeDescription& node);

// The unit reads /etc/keylease/NAME/config.json and runs as the user `keylease`.
std::string FormatSystemdUnit(const v1::NodeDescription& node,
                              const std::filesystem::path& data_directory);

}  // namespace keylease::deployment
