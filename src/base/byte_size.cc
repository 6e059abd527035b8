#include "base/byte_size.h"

#include <fmt/format.h>

#include <array>
#include <charconv>
#include <map>

#include "absl/strings/ascii.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease {

absl::StatusOr<uint64_t> ParseByteSize(std::string_view text) {
  static const std::map<std::string, double> kUnits = {
      {"", 1},      {"b", 1},        {"kb", 1e3},     {"mb", 1e6},     {"gb", 1e9},
      {"tb", 1e12}, {"kib", 0x1p10}, {"mib", 0x1p20}, {"gib", 0x1p30}, {"tib", 0x1p40}};
  double value = 0;
  const auto [unit_begin, error] = std::from_chars(text.begin(), text.end(), value);
  const auto unit = kUnits.find(
      absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(unit_begin, text.end()))));
  if (error == std::errc() && unit != kUnits.end() && value >= 0 && value * unit->second < 0x1p62) {
    return static_cast<uint64_t>(value * unit->second);
  }
  return MakeError(
      ErrorCode::kInvalidArgument,
      fmt::format("size {} is not a byte count or a value such as 64MiB or 12GB", QuoteText(text)));
}

std::string FormatByteSize(uint64_t byte_count) {
  if (byte_count < 1000) return fmt::format("{} B", byte_count);
  constexpr std::array kUnits = {"kB", "MB", "GB", "TB"};
  double value = static_cast<double>(byte_count) / 1000;
  size_t unit_index = 0;
  for (; value >= 999.95 && unit_index + 1 < kUnits.size(); ++unit_index) value /= 1000;
  return fmt::format("{:.1f} {}", value, kUnits[unit_index]);
}

}  // namespace keylease
