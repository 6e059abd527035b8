// What the coordinators' logs prove about the generations that followed a backup. See
// src/coordinator/generation_log.h.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "deployment/backup/backup_contents.h"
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
  // By tenant, the last change in each log that has one.
  std::multimap<std::string, v1::RetentionPeriods> retention_periods;
};

// Fails unless every coordinator answers with its log. It adds the entries of removed coordinators,
// but not their logs' identifiers.
absl::StatusOr<GenerationEvidence> ReadGenerationEvidence(const ClusterDirectory& directory);
// Copies the logs of the coordinators in `names` to `directory`, before they are removed.
absl::Status SaveRemovedGenerationLogs(const ClusterDirectory& directory,
                                       const std::vector<std::string>& names);

// Keeps the identifier of each coordinator's log in `directory`, for the following function.
absl::Status SaveGenerationLogIds(const ClusterDirectory& directory);
// Returns sorted identifiers that the coordinators' logs have now or had earlier. A log that has
// its identifier at a restore has lost no entry since then. Fails if one is unknown.
absl::StatusOr<std::vector<std::string>> ListGenerationLogIds(const ClusterDirectory& directory);

// Whether the logs have every commit that followed `backup`. `ledger` is the union of all copies.
bool AreLogsComplete(const GenerationEvidence& evidence, const BackupContents& backup,
                     const v1::Ledger& ledger);

// Returns periods that are at least those of the last acknowledged change, if the logs show one
// after `saved_revision` and none is missing up to `current_revision`. They must be complete.
std::optional<v1::RetentionPeriods> FindNewestPeriods(const GenerationEvidence& evidence,
                                                      const std::string& tenant_id,
                                                      uint64_t saved_revision,
                                                      uint64_t current_revision);

// Visits the fingerprints of SEAL secrets that the coordinators have archived for `tenant_ids`.
// Several coordinators may have the same one.
absl::Status VisitArchivedFingerprints(
    const ClusterDirectory& directory, const std::vector<std::string>& tenant_ids,
    const std::function<absl::Status(const std::string& tenant_id, const v1::SealFingerprint&)>&
        visitor);

// Gives a coordinator of the main shard the fingerprints that those in `names` have archived for
// `tenant_ids`.
absl::Status HandOverFingerprints(const ClusterDirectory& directory,
                                  const std::vector<std::string>& names,
                                  const std::vector<std::string>& tenant_ids);

}  // namespace keylease::deployment
