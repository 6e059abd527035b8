// What the coordinators' logs prove about the generations that followed a backup. See
// src/coordinator/generation_log.h.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "deployment/cluster_directory.h"
#include "keylease/v1/keys.pb.h"

namespace keylease::deployment {

struct GenerationEvidence {
  // Of every coordinator's log, sorted.
  std::vector<std::string> log_ids;
  // By tenant, the highest generation in any log.
  std::map<std::string, uint64_t> generations;
  // By tenant, those of all logs.
  std::map<std::string, v1::KeyRestrictions> key_restrictions;
};

// Fails unless every coordinator answers with its log.
absl::StatusOr<GenerationEvidence> ReadGenerationEvidence(const ClusterDirectory& directory);

// Visits the fingerprints of SEAL secrets that the coordinators have archived for `tenant_ids`.
// Several coordinators may have the same one.
absl::Status VisitArchivedFingerprints(
    const ClusterDirectory& directory, const std::vector<std::string>& tenant_ids,
    const std::function<absl::Status(const std::string& tenant_id, const v1::SealFingerprint&)>&
        visitor);

}  // namespace keylease::deployment
