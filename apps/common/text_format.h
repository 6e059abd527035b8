// Tables and quantities as the commands print them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace keylease::cli {

using TableRow = std::vector<std::string>;

// Returns one line per row, with aligned columns. The first row is the header.
std::string FormatTable(const std::vector<TableRow>& rows);

// As in "850 us", "12.3 ms" or "4.20 s".
std::string FormatDuration(double seconds);

// As in "2027-01-08T01:33:57Z".
std::string FormatUnixMilliseconds(uint64_t unix_ms);
// Parses such a time, or a date, which starts at midnight UTC. `option_name` is for the error.
absl::StatusOr<uint64_t> ParseUnixMilliseconds(std::string_view option_name,
                                               const std::string& text);

}  // namespace keylease::cli
