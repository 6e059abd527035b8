#include "tests/faults/client/history.h"

#include <chrono>
#include <stdexcept>

#include "base/status.h"

namespace keylease::faults {

double GetMonotonicSeconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

std::string GetCodeName(const absl::Status& status) {
  return std::string(status.ok() ? "OK" : GetErrorCodeName(GetErrorCode(status)));
}

void RequireOk(const absl::Status& status) {
  if (status.ok()) return;
  throw std::runtime_error(GetCodeName(status) + ": " + std::string(status.message()));
}

History::History(const std::filesystem::path& path) {
  stream_.exceptions(std::ios::failbit | std::ios::badbit);
  stream_.open(path);
}

Json History::BeginEvent(const std::string& operation, const std::string& tenant) {
  return {{"operation", operation}, {"tenant", tenant}, {"begin", GetMonotonicSeconds()}};
}

void History::EndEvent(Json& event, const absl::Status& status) {
  event["end"] = GetMonotonicSeconds();
  event["code"] = GetCodeName(status);
  if (!status.ok()) event["message"] = std::string(status.message());
}

void History::AppendEvent(const Json& event) {
  const std::string line = event.dump(-1, ' ', false, Json::error_handler_t::replace);
  const std::lock_guard lock(mutex_);
  stream_ << line << '\n' << std::flush;
}

}  // namespace keylease::faults
