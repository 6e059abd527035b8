// CRC-32C, which detects accidental changes at a small fraction of the cost of SHA-256.
#pragma once

#include <cstdint>
#include <string_view>

namespace keylease {

// `checksum` is that of the preceding bytes, or zero.
uint32_t ExtendCrc32c(uint32_t checksum, std::string_view bytes);

}  // namespace keylease
