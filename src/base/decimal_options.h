// Makes every numeric option of a program decimal. CLI11 alone reads 0100 as octal, an empty value
// as zero, and -1 as the largest unsigned number. This is header-only, because keyleased must not
// link the command-line library.
#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "absl/strings/ascii.h"
#include "base/identifiers.h"

namespace keylease::cli {

// Rewrites `text` in the canonical form of Number. Returns an error message, or the empty string.
template <typename Number>
std::string NormalizeDecimalNumber(std::string& text) {
  std::string digits(absl::StripAsciiWhitespace(text));
  if (digits.starts_with('+')) digits.erase(0, 1);
  Number value = 0;
  const char* const end = digits.data() + digits.size();
  const std::from_chars_result result = std::from_chars(digits.data(), end, value);
  if (result.ec != std::errc() || result.ptr != end || !std::isfinite(value)) {
    return fmt::format("{} is not a {}", QuoteText(text),
                       std::is_floating_point_v<Number> ? "finite decimal number"
                       : std::is_signed_v<Number>       ? "decimal integer of 64 bits"
                                                  : "non-negative decimal integer of 64 bits");
  }
  text = fmt::format("{}", value);
  return "";
}

// Call it after the last option of `app` and its subcommands has been added. CLI11 reveals only an
// option's type name, so a numeric option that sets its own must use one of those below.
inline void RequireDecimalNumbers(CLI::App& app) {
  static const std::map<std::string, std::string (*)(std::string&)> kNormalizersByTypeName = {
      {"INT", NormalizeDecimalNumber<int64_t>},
      {"UINT", NormalizeDecimalNumber<uint64_t>},
      {"COUNT", NormalizeDecimalNumber<uint64_t>},
      {"N", NormalizeDecimalNumber<uint64_t>},
      {"FLOAT", NormalizeDecimalNumber<double>},
      {"FACTOR", NormalizeDecimalNumber<double>},
      {"JOBS_PER_MINUTE", NormalizeDecimalNumber<double>},
      {"SECONDS", NormalizeDecimalNumber<double>},
      {"UNIX_SECONDS", NormalizeDecimalNumber<double>}};
  for (CLI::Option* option : app.get_options()) {
    const std::string type_name = option->get_type_name();
    const auto normalizer =
        kNormalizersByTypeName.find(type_name.substr(0, type_name.find_first_of(":,")));
    if (normalizer == kNormalizersByTypeName.end() || option->get_expected_min() == 0) continue;
    option->transform(CLI::Validator(normalizer->second, ""));
  }
  for (CLI::App* subcommand : app.get_subcommands([](CLI::App*) { return true; })) {
    RequireDecimalNumbers(*subcommand);
  }
}

}  // namespace keylease::cli
