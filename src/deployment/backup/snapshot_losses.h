// Finds what an earlier snapshot has, nobody has deleted, and a later snapshot lacks. That follows
// a loss of more than one disk of a store group, which may leave no record that refers to it.
#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "deployment/backup/backup_contents.h"
#include "deployment/backup/shared_pages.h"

namespace keylease::deployment {

// Returns BackupIndex.losses for `next`, which is not yet in `directory`. It compares `next` with
// the newest intact snapshot, and with those that the losses of that snapshot name. `next`
// omits `shared_pages`, which the newest snapshot has too.
absl::StatusOr<std::vector<v1::SnapshotLoss>> FindLosses(const BackupDirectory& directory,
                                                         const BackupContents& next,
                                                         const PageDigests& shared_pages = {});

// Removes the losses that the operator has accepted by removing their snapshot from `directory`.
absl::Status RemoveAcceptedLosses(const BackupDirectory& directory, v1::BackupIndex& index);

// Returns a sentence without its period. `index` must have a loss.
std::string DescribeLosses(const v1::BackupIndex& index);

}  // namespace keylease::deployment
