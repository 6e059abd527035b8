// Failure reporting inside src/ckks.
#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <cstdlib>
#include <utility>

#include "base/status.h"

namespace keylease::ckks {

template <typename... Arguments>
absl::Status FormatError(ErrorCode code, fmt::format_string<Arguments...> format,
                         Arguments&&... arguments) {
  return MakeError(code, fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename... Arguments>
absl::Status MakeArgumentError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return FormatError(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

// Aborts if a caller has violated a documented precondition, which no external input can cause.
inline void CheckPrecondition(bool is_satisfied, const char* description) {
  if (is_satisfied) return;
  fmt::print(stderr, "violated precondition of keylease::ckks: {}\n", description);
  std::abort();
}

}  // namespace keylease::ckks
