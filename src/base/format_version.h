// The newest version of each stored format, and the check of a stored version. A release reads
// every version from 1 to the newest. Raise a version whenever an older reader would misread the
// new content: protobuf readers ignore unknown fields. A server may write a new version only under
// the rule of cluster_version.h.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string_view>

#include "base/status.h"

namespace keylease {

// Objects in the stores. Keys and ciphertexts have their versions in src/ckks.
// Version 2 added `auto` and hybrid keys.
inline constexpr uint32_t kManifestVersion = 2;

// Version 2 added the catalog and compact results, and version 3 the steps that a client applies to
// inputs and outputs. Version 4 added the intervals and null cells of an input's preprocessing, and
// the clamp of a rounded output. Version 5 added an input's shape and column constraints, and an
// output's link and declared range. Version 6 added record ranges, merged plans and the real ring.
// A plan is written in the oldest version that describes it.
inline constexpr uint32_t kPlanVersion = 6;

inline constexpr uint32_t kJobPartVersion = 1;
inline constexpr uint32_t kSealFingerprintVersion = 1;
inline constexpr uint32_t kRestoreRecordVersion = 1;

// Records in etcd. The leader record has its version in src/metadata/leader_record.cc.
inline constexpr uint32_t kJobRecordVersion = 1;
// Version 2 added deleted tenants, whose certificates an older reader would accept. Version 3
// added the list of certificates, for the same reason.
inline constexpr uint32_t kTenantRecordVersion = 3;
inline constexpr uint32_t kShardRecordVersion = 1;
inline constexpr uint32_t kWatermarkRecordVersion = 1;
inline constexpr uint32_t kLogSegmentVersion = 1;
inline constexpr uint32_t kJobBatchVersion = 1;
inline constexpr uint32_t kRosterVersion = 1;
// In the stores too.
inline constexpr uint32_t kAuditBlockVersion = 1;

// Files of operators and nodes.
inline constexpr uint32_t kTopologyVersion = 1;
inline constexpr uint32_t kNodeConfigVersion = 1;
inline constexpr uint32_t kReplicaIdentityVersion = 1;
inline constexpr uint32_t kScenarioVersion = 1;
inline constexpr uint32_t kBackupVersion = 1;
inline constexpr uint32_t kGenerationLogVersion = 1;
inline constexpr uint32_t kLedgerVersion = 1;

// Files of tenants.
inline constexpr uint32_t kClientConfigVersion = 1;

inline constexpr uint32_t kSecretFileVersion = 1;
inline constexpr uint32_t kProtectedFileVersion = 1;
inline constexpr uint32_t kWardConfigVersion = 1;

inline constexpr uint32_t kBatchFileVersion = 2;
inline constexpr uint32_t kLabelFileVersion = 2;
inline constexpr uint32_t kHomeSeedVersion = 1;
// Version 2 added the seed that keys the output noise.
inline constexpr uint32_t kFingerprintFileVersion = 2;

// `kind`, such as "job record", is for the error message.
inline absl::Status CheckFormatVersion(std::string_view kind, uint32_t version,
                                       uint32_t newest_version) {
  if (version >= 1 && version <= newest_version) return absl::OkStatus();
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format("{} has format version {}, but this release reads version {}{}", kind, version,
                  newest_version, newest_version > 1 ? " and older" : ""));
}

// Parses a serialized protobuf message that has a `format_version` field.
template <typename Message, uint32_t NewestVersion>
absl::StatusOr<Message> ParseVersioned(std::string_view kind, std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("{} of {} bytes is malformed", kind, bytes.size()));
  }
  KL_RETURN_IF_ERROR(CheckFormatVersion(kind, message.format_version(), NewestVersion));
  return message;
}

}  // namespace keylease
