// Structured logs: one JSON object per line on standard error.
#pragma once

#include <initializer_list>
#include <string>
#include <string_view>
#include <type_traits>

#include "absl/status/status.h"

namespace keylease {

enum class LogLevel { kDebug, kInfo, kWarning, kError };

// A named value. A job's events carry the fields "tenant" and "job_id".
struct LogField {
  LogField(std::string_view name, std::string_view text) : name(name), text(text) {}
  template <typename Number, typename = std::enable_if_t<std::is_arithmetic_v<Number>>>
  LogField(std::string_view name, Number number)
      : name(name), number(static_cast<double>(number)), is_number(true) {}
  LogField(std::string_view name, const absl::Status& status)
      : name(name), text(status.message().data(), status.message().size()) {}

  std::string_view name;
  std::string_view text;
  double number = 0;
  bool is_number = false;
};

// Names this process in every line and sets the level: "debug", "info", "warning", "error", or
// empty for "info". Call it before any other thread starts. Without it, only errors are logged.
absl::Status InitializeLogging(std::string node_name, std::string_view level_name);

// `event` is a constant such as "job_accepted". Thread-safe.
void LogEvent(LogLevel level, std::string_view event, std::initializer_list<LogField> fields = {});

}  // namespace keylease
