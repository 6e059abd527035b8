#include "apps/common/text_format.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <ctime>

#include "absl/time/time.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::cli {

std::string FormatTable(const std::vector<TableRow>& rows) {
  std::vector<size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const TableRow& row : rows) {
    std::string line;
    for (size_t i = 0; i < row.size(); ++i) line += fmt::format("{:<{}}  ", row[i], widths[i]);
    text += line.substr(0, line.find_last_not_of(' ') + 1) + "\n";
  }
  return text;
}

std::string FormatDuration(double seconds) {
  if (seconds < 1e-3) return fmt::format("{:.0f} us", seconds * 1e6);
  if (seconds < 1) return fmt::format("{:.1f} ms", seconds * 1e3);
  return fmt::format("{:.2f} s", seconds);
}

std::string FormatUnixMilliseconds(uint64_t unix_ms) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}", fmt::gmtime(static_cast<time_t>(unix_ms / 1000)));
}

absl::StatusOr<uint64_t> ParseUnixMilliseconds(std::string_view option_name,
                                               const std::string& text) {
  // A job identifier has 48 bits of time.
  constexpr int64_t kMaxUnixMilliseconds = (int64_t{1} << 48) - 1;
  absl::Time time;
  for (const char* format : {absl::RFC3339_full, "%Y-%m-%d"}) {
    if (absl::ParseTime(format, text, &time, nullptr)) {
      return std::clamp<int64_t>(absl::ToUnixMillis(time), 0, kMaxUnixMilliseconds);
    }
  }
  return MakeError(
      ErrorCode::kInvalidArgument,
      fmt::format(
          "{} is {}, but must be a date such as 2027-01-08 or a time such as 2027-01-08T09:30:00Z",
          option_name, QuoteText(text)));
}

}  // namespace keylease::cli
