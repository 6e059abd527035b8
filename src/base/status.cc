#include "base/status.h"

#include <array>
#include <optional>
#include <string>

#include "absl/strings/cord.h"

namespace keylease {
namespace {

constexpr char kPayloadUrl[] = "keylease.v1.Error";

struct CodeDescription {
  std::string_view name;
  absl::StatusCode canonical_code;
};

using Canonical = absl::StatusCode;

// Indexed by ErrorCode.
constexpr auto kCodes = std::to_array<CodeDescription>({
    {"INVALID_ARGUMENT", Canonical::kInvalidArgument},
    {"INVALID_CIRCUIT", Canonical::kInvalidArgument},
    {"INVALID_INPUT", Canonical::kInvalidArgument},
    {"INPUT_OUT_OF_RANGE", Canonical::kOutOfRange},
    {"INSECURE_PARAMETERS", Canonical::kFailedPrecondition},
    {"MISSING_KEY", Canonical::kFailedPrecondition},
    {"KEY_MISMATCH", Canonical::kFailedPrecondition},
    {"PLAN_MISMATCH", Canonical::kFailedPrecondition},
    {"STALE_GENERATION", Canonical::kFailedPrecondition},
    {"MIXED_GENERATIONS", Canonical::kInvalidArgument},
    {"GENERATION_CONFLICT", Canonical::kAborted},
    {"OVERLOADED", Canonical::kResourceExhausted},
    {"EXCEEDS_BUDGET", Canonical::kFailedPrecondition},
    {"LIMIT_EXCEEDED", Canonical::kOutOfRange},
    {"VERIFICATION_FAILED", Canonical::kDataLoss},
    {"NOT_FOUND", Canonical::kNotFound},
    {"DELETED", Canonical::kNotFound},
    {"ALREADY_EXISTS", Canonical::kAlreadyExists},
    {"FAILED_PRECONDITION", Canonical::kFailedPrecondition},
    {"PERMISSION_DENIED", Canonical::kPermissionDenied},
    {"CANCELLED", Canonical::kCancelled},
    {"DEADLINE_EXCEEDED", Canonical::kDeadlineExceeded},
    {"ATTEMPTS_EXHAUSTED", Canonical::kAborted},
    {"UNAVAILABLE", Canonical::kUnavailable},
    {"DISK_FULL", Canonical::kResourceExhausted},
    {"DATA_LOSS", Canonical::kDataLoss},
    {"IO_ERROR", Canonical::kInternal},
    {"INTERNAL", Canonical::kInternal},
});
static_assert(kCodes.size() == static_cast<size_t>(ErrorCode::kInternal) + 1);

ErrorCode ParseErrorCode(std::string_view name) {
  for (size_t index = 0; index < kCodes.size(); ++index) {
    if (kCodes[index].name == name) return static_cast<ErrorCode>(index);
  }
  return ErrorCode::kInternal;
}

ErrorCode MapCanonicalCode(Canonical code) {
  switch (code) {
    case Canonical::kCancelled:
      return ErrorCode::kCancelled;
    case Canonical::kInvalidArgument:
      return ErrorCode::kInvalidArgument;
    case Canonical::kDeadlineExceeded:
      return ErrorCode::kDeadlineExceeded;
    case Canonical::kNotFound:
      return ErrorCode::kNotFound;
    case Canonical::kAlreadyExists:
      return ErrorCode::kAlreadyExists;
    case Canonical::kPermissionDenied:
    case Canonical::kUnauthenticated:
      return ErrorCode::kPermissionDenied;
    case Canonical::kResourceExhausted:
    case Canonical::kOutOfRange:
      return ErrorCode::kLimitExceeded;
    case Canonical::kFailedPrecondition:
      return ErrorCode::kFailedPrecondition;
    case Canonical::kUnavailable:
      return ErrorCode::kUnavailable;
    case Canonical::kDataLoss:
      return ErrorCode::kDataLoss;
    default:
      return ErrorCode::kInternal;
  }
}

std::optional<v1::Error> ReadPayload(const absl::Status& status) {
  const auto payload = status.GetPayload(kPayloadUrl);
  v1::Error error;
  if (!payload.has_value() || !error.ParseFromString(std::string(*payload))) return std::nullopt;
  return error;
}

}  // namespace

absl::Status MakeError(ErrorCode code, std::string_view message,
                       std::chrono::milliseconds retry_after) {
  const CodeDescription& description = kCodes[static_cast<size_t>(code)];
  v1::Error payload;
  payload.set_code(std::string(description.name));
  payload.set_retry_after_ms(static_cast<uint32_t>(retry_after.count()));
  absl::Status status(description.canonical_code, std::string(message));
  status.SetPayload(kPayloadUrl, absl::Cord(payload.SerializeAsString()));
  return status;
}

ErrorCode GetErrorCode(const absl::Status& status) {
  const auto payload = ReadPayload(status);
  return payload ? ParseErrorCode(payload->code()) : MapCanonicalCode(status.code());
}

bool HasErrorCode(const absl::Status& status, ErrorCode code) {
  return !status.ok() && GetErrorCode(status) == code;
}

std::string_view GetErrorCodeName(ErrorCode code) { return kCodes[static_cast<size_t>(code)].name; }

std::chrono::milliseconds GetRetryAfter(const absl::Status& status) {
  const auto payload = ReadPayload(status);
  return std::chrono::milliseconds(payload ? payload->retry_after_ms() : 0);
}

bool IsRetryable(const absl::Status& status) {
  if (status.ok()) return false;
  const ErrorCode code = GetErrorCode(status);
  return code == ErrorCode::kOverloaded || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kDeadlineExceeded;
}

absl::Status AddContext(const absl::Status& status, std::string_view context) {
  if (status.ok()) return status;
  return MakeError(GetErrorCode(status),
                   std::string(context) + ": " + std::string(status.message()),
                   GetRetryAfter(status));
}

v1::Error ToErrorProto(const absl::Status& status) {
  v1::Error error;
  if (status.ok()) return error;
  error.set_code(std::string(GetErrorCodeName(GetErrorCode(status))));
  error.set_message(std::string(status.message()));
  error.set_retry_after_ms(static_cast<uint32_t>(GetRetryAfter(status).count()));
  return error;
}

absl::Status FromErrorProto(const v1::Error& error) {
  if (error.code().empty()) return absl::OkStatus();
  return MakeError(ParseErrorCode(error.code()), error.message(),
                   std::chrono::milliseconds(error.retry_after_ms()));
}

}  // namespace keylease
