// The pages that a snapshot shares with the previous one, and that a backup therefore does not
// read.
#pragma once

#include <string>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "keylease/v1/backup.pb.h"

namespace keylease::deployment {

using PageDigests = absl::flat_hash_set<std::string>;

// Each of `ranges` is a JobRange or an AuditRange.
void AddPageDigests(const auto& ranges, PageDigests& digests) {
  for (const auto& range : ranges) {
    digests.insert(range.page_digests().begin(), range.page_digests().end());
  }
}

inline v1::BackupIndex OmitPages(v1::BackupIndex index, const PageDigests& omitted_digests) {
  for (const std::string& digest : std::exchange(*index.mutable_page_digests(), {})) {
    if (!omitted_digests.contains(digest)) index.add_page_digests(digest);
  }
  return index;
}

}  // namespace keylease::deployment
