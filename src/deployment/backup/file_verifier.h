// Reads the files of a backup's snapshots, each once.
#pragma once

#include <mutex>
#include <string>

#include "deployment/backup/backup_directory.h"

namespace keylease::deployment {

class FileVerifier {
 public:
  using DigestList = google::protobuf::RepeatedPtrField<std::string>;
  enum class Listings { kIgnore, kWrite };

  // `directory` must outlive this object. With kWrite, it saves the listing of each intact page.
  explicit FileVerifier(const BackupDirectory& directory, Listings listings = Listings::kIgnore)
      : directory_(directory), listings_(listings) {}

  // These two read the pages and the files of their objects in parallel. They fail with DATA_LOSS,
  // and mark the directory as damaged, if one is missing or corrupt.
  absl::Status VerifyPages(const DigestList& page_digests);
  absl::Status VerifySnapshot(const std::string& snapshot_id);

  // Whether VerifyPages has found each of these pages intact, with the files of its objects.
  bool ArePagesIntact(const DigestList& page_digests) const;
  // Those of the intact pages and files.
  const absl::flat_hash_set<std::string>& GetIntactDigests() const { return intact_digests_; }

 private:
  absl::Status VerifyPage(const std::string& digest);
  bool IsIntact(const std::string& digest) const;

  const BackupDirectory& directory_;
  const Listings listings_;
  mutable std::mutex mutex_;
  absl::flat_hash_set<std::string> intact_digests_;
  // Separate, because a tenant can store an object with the bytes of a page.
  absl::flat_hash_set<std::string> intact_page_digests_;
};

}  // namespace keylease::deployment
