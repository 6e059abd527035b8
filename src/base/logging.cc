#include "base/logging.h"

#include <fmt/format.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/identifiers.h"
#include "base/status.h"

namespace keylease {
namespace {

// Both are indexed by LogLevel.
constexpr auto kLevelNames = std::to_array<std::string_view>({"debug", "info", "warning", "error"});
constexpr std::array kLibraryLevels = {spdlog::level::debug, spdlog::level::info,
                                       spdlog::level::warn, spdlog::level::err};

spdlog::logger* CreateLogger(std::string node_name, spdlog::level::level_enum level) {
  auto* logger =
      new spdlog::logger(std::move(node_name), std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l","node":"%n",%v})",
                      spdlog::pattern_time_type::utc);
  logger->set_level(level);
  return logger;
}

// Never destroyed, because other threads may log during exit.
spdlog::logger& GetLogger() {
  static spdlog::logger* const kLogger = CreateLogger("", spdlog::level::err);
  return *kLogger;
}

nlohmann::json ToJson(const LogField& field) {
  if (!field.is_number) return field.text;
  const bool is_integer =
      std::abs(field.number) < 0x1p53 && std::trunc(field.number) == field.number;
  return is_integer ? nlohmann::json(static_cast<int64_t>(field.number))
                    : nlohmann::json(field.number);
}

}  // namespace

absl::Status InitializeLogging(std::string node_name, std::string_view level_name) {
  KL_RETURN_IF_ERROR(ValidateName("node name", node_name));
  const auto* match =
      std::find(kLevelNames.begin(), kLevelNames.end(), level_name.empty() ? "info" : level_name);
  if (match == kLevelNames.end()) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("log level {} is not debug, info, warning or error", QuoteText(level_name)));
  }
  const std::unique_ptr<spdlog::logger> logger(
      CreateLogger(std::move(node_name), kLibraryLevels[match - kLevelNames.begin()]));
  GetLogger().swap(*logger);
  return absl::OkStatus();
}

void LogEvent(LogLevel level, std::string_view event, std::initializer_list<LogField> fields) {
  const spdlog::level::level_enum library_level = kLibraryLevels[static_cast<size_t>(level)];
  if (!GetLogger().should_log(library_level)) return;
  nlohmann::ordered_json object = {{"event", event}};
  for (const LogField& field : fields) object[std::string(field.name)] = ToJson(field);
  const std::string text = object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  // The pattern supplies the braces.
  GetLogger().log(library_level, "{}", std::string_view(text).substr(1, text.size() - 2));
}

}  // namespace keylease
