// Zstandard frames of serialized records.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace keylease::metadata {

// `kind`, such as "log segment", is for the error message.
absl::StatusOr<std::string> CompressBytes(std::string_view kind, std::string_view bytes);
// Refuses a frame whose content exceeds `max_size`.
absl::StatusOr<std::string> DecompressBytes(std::string_view kind, std::string_view frame,
                                            size_t max_size);

}  // namespace keylease::metadata
