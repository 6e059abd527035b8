// The part of a command's output that names tenants whose retention period was rolled back.
#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

#include "apps/keylease/commands.h"

namespace keylease::cli {

inline void AddLongerRetention(const std::vector<std::string>& names, CommandOutput& output) {
  output.json["tenants_with_longer_retention"] = names;
  if (names.empty()) return;
  output.text += fmt::format(
      "These tenants keep a longer retention period than the ledger's last, which may not be the "
      "newest. Set it again with `keylease tenant update`: {}\n",
      fmt::join(names, ", "));
}

}  // namespace keylease::cli
