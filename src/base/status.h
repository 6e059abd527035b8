// Keylease error codes on top of absl::Status.
#pragma once

#include <chrono>
#include <string_view>
#include <utility>

#include "absl/status/status.h"
#include "absl/status/statusor.h"
#include "keylease/v1/common.pb.h"

namespace keylease {

// Users see these as INVALID_ARGUMENT, INVALID_CIRCUIT and so on.
enum class ErrorCode {
  kInvalidArgument,
  kInvalidCircuit,
  kInvalidInput,
  kInputOutOfRange,
  kInsecureParameters,
  kMissingKey,
  kKeyMismatch,
  kPlanMismatch,
  kStaleGeneration,
  kMixedGenerations,
  kGenerationConflict,
  kOverloaded,
  kExceedsBudget,
  kLimitExceeded,
  kVerificationFailed,
  kNotFound,
  kDeleted,
  kAlreadyExists,
  kFailedPrecondition,
  kPermissionDenied,
  kCancelled,
  kDeadlineExceeded,
  kAttemptsExhausted,
  kUnavailable,
  kDiskFull,
  kDataLoss,
  kIoError,
  kInternal,
};

// `retry_after` is a hint for retryable codes; zero means no hint.
absl::Status MakeError(ErrorCode code, std::string_view message,
                       std::chrono::milliseconds retry_after = {});

// Requires !status.ok(). A status from another library maps to the nearest code.
ErrorCode GetErrorCode(const absl::Status& status);
bool HasErrorCode(const absl::Status& status, ErrorCode code);
std::string_view GetErrorCodeName(ErrorCode code);
std::chrono::milliseconds GetRetryAfter(const absl::Status& status);

// Whether the same request may succeed later: OVERLOADED, UNAVAILABLE or DEADLINE_EXCEEDED.
bool IsRetryable(const absl::Status& status);

// Returns `status` with the message "<context>: <message>" and the same code and hint.
absl::Status AddContext(const absl::Status& status, std::string_view context);

// An OK status corresponds to an Error with an empty code.
v1::Error ToErrorProto(const absl::Status& status);
absl::Status FromErrorProto(const v1::Error& error);

}  // namespace keylease

#define KL_RETURN_IF_ERROR(expression)                            \
  do {                                                            \
    if (absl::Status kl_status = (expression); !kl_status.ok()) { \
      return kl_status;                                           \
    }                                                             \
  } while (false)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define KL_CONCATENATE_TOKENS(left, right) left##right
#define KL_CONCATENATE(left, right) KL_CONCATENATE_TOKENS(left, right)
#define KL_ASSIGN_OR_RETURN_WITH(result, target, ...) \
  auto result = (__VA_ARGS__);                        \
  if (!result.ok()) return result.status();           \
  target = *std::move(result)
#define KL_ASSIGN_OR_RETURN(target, ...) \
  KL_ASSIGN_OR_RETURN_WITH(KL_CONCATENATE(kl_result_, __COUNTER__), target, __VA_ARGS__)
// NOLINTEND(bugprone-macro-parentheses)
