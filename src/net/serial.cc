#include "net/serial.h"

#include <fmt/format.h>

#include <charconv>
#include <memory>

namespace keylease {

std::string FormatSerial(uint64_t serial) { return fmt::format("{:x}", serial); }

uint64_t ParseSerial(std::string_view serial) {
  uint64_t number = 0;
  const auto result = std::from_chars(serial.data(), serial.data() + serial.size(), number, 16);
  return result.ptr == std::to_address(serial.end()) ? number : 0;
}

uint64_t ParseRevocationEntry(std::string_view entry) {
  if (IsBulkRevocation(entry)) entry.remove_prefix(kBulkRevocationPrefix.size());
  return ParseSerial(entry);
}

}  // namespace keylease
