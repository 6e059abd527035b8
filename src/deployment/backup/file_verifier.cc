#include "deployment/backup/file_verifier.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include "base/status.h"

namespace keylease::deployment {

absl::Status FileVerifier::VerifyPages(const DigestList& page_digests) {
  constexpr int kThreadCount = 8;
  DigestList unread_digests;
  for (const std::string& digest : page_digests) {
    if (!intact_page_digests_.contains(digest)) *unread_digests.Add() = digest;
  }
  std::atomic<int> next_index = 0;
  const auto verify_pages = [&] {
    absl::Status status;
    for (int index = 0; (index = next_index++) < unread_digests.size();) {
      status.Update(VerifyPage(unread_digests[index]));
    }
    return status;
  };
  std::vector<std::future<absl::Status>> threads(kThreadCount);
  for (auto& thread : threads) thread = std::async(std::launch::async, verify_pages);
  absl::Status status;
  for (auto& thread : threads) status.Update(thread.get());
  return directory_.MarkIfDamaged(status);
}

absl::Status FileVerifier::VerifySnapshot(const std::string& snapshot_id) {
  KL_ASSIGN_OR_RETURN(const v1::BackupIndex index, directory_.ReadIndex(snapshot_id));
  return VerifyPages(index.page_digests());
}

bool FileVerifier::ArePagesIntact(const DigestList& page_digests) const {
  return std::ranges::all_of(page_digests, [&](const std::string& digest) {
    return intact_page_digests_.contains(digest);
  });
}

absl::Status FileVerifier::VerifyPage(const std::string& digest) {
  KL_ASSIGN_OR_RETURN(const v1::BackupPage page, directory_.ReadPage(digest));
  for (const v1::StoredObject& object : page.objects()) {
    if (object.size() == object.content().size() || IsIntact(object.digest())) continue;
    KL_RETURN_IF_ERROR(directory_.ReadContent(object.digest()).status());
    const std::lock_guard lock(mutex_);
    intact_digests_.insert(object.digest());
  }
  if (listings_ == Listings::kWrite) KL_RETURN_IF_ERROR(directory_.WriteListing(digest, page));
  const std::lock_guard lock(mutex_);
  intact_digests_.insert(digest);
  intact_page_digests_.insert(digest);
  return absl::OkStatus();
}

bool FileVerifier::IsIntact(const std::string& digest) const {
  const std::lock_guard lock(mutex_);
  return intact_digests_.contains(digest);
}

}  // namespace keylease::deployment
