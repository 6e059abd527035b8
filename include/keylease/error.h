// The exception of every failed call.
#pragma once

#include <chrono>
#include <stdexcept>
#include <string>
#include <utility>

namespace keylease {
inline namespace api {

// `what()` is "CODE: message".
class Error : public std::runtime_error {
 public:
  Error(std::string code, const std::string& message, bool is_retryable,
        std::chrono::milliseconds retry_after)
      : std::runtime_error(code + ": " + message),
        code_(std::move(code)),
        is_retryable_(is_retryable),
        retry_after_(retry_after) {}

  // As the `keylease` command prints it, such as "INPUT_OUT_OF_RANGE".
  const std::string& GetCode() const { return code_; }
  // Whether the same call may succeed later.
  bool IsRetryable() const { return is_retryable_; }
  // The delay that the service suggests before a retry, or zero.
  std::chrono::milliseconds GetRetryAfter() const { return retry_after_; }

 private:
  std::string code_;
  bool is_retryable_;
  std::chrono::milliseconds retry_after_;
};

}  // namespace api
}  // namespace keylease
