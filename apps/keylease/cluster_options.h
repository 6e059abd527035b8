// Options that several operator commands share.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <string>

#include "net/pki.h"

namespace keylease::cli {

inline void AddDirectoryArgument(CLI::App& app, std::string& directory) {
  app.add_option("DIR", directory, "The cluster directory")->required();
}

inline void AddValidityOption(CLI::App& app, uint32_t& validity_days) {
  validity_days = kDefaultCertificateValidity.count();
  app.add_option("--days", validity_days, "Days until a new certificate expires")
      ->check(CLI::Range(1, 3650))
      ->capture_default_str();
}

}  // namespace keylease::cli
