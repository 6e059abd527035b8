// Byte counts as users write and read them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace keylease {

// Parses a byte count or a value such as "64MiB", "1.5 GB" or "12gb". KB is 1,000 bytes.
absl::StatusOr<uint64_t> ParseByteSize(std::string_view text);

// Formats with decimal units, as in "142.6 MB".
std::string FormatByteSize(uint64_t byte_count);

}  // namespace keylease
