// The version check of stored formats.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string_view>

#include "common/status.h"

namespace keylease {

// The `format_version` of manifests, job parts, job, tenant and cell records and configurations.
inline constexpr uint32_t kFormatVersion = 1;

// `kind`, such as "job record", is for the error message.
inline absl::Status CheckFormatVersion(std::string_view kind, uint32_t version,
                                       uint32_t supported_version = kFormatVersion) {
  if (version == supported_version) return absl::OkStatus();
  return MakeError(ErrorCode::kFailedPrecondition,
                   fmt::format("{} has format version {}, but this release reads version {}", kind,
                               version, supported_version));
}

// Parses a serialized protobuf message that has a `format_version` field, from 1 to
// `LatestVersion`.
template <typename Message, uint32_t LatestVersion = kFormatVersion>
absl::StatusOr<Message> ParseVersioned(std::string_view kind, std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("{} of {} bytes is malformed", kind, bytes.size()));
  }
  const uint32_t version = message.format_version();
  if (version == 0 || version > LatestVersion) {
    return CheckFormatVersion(kind, version, LatestVersion);
  }
  return message;
}

}  // namespace keylease
