#include "deployment/backup/backup_damage.h"

#include <cerrno>
#include <system_error>

#include "base/identifiers.h"
#include "base/status.h"
#include "deployment/backup/page_repair.h"

namespace keylease::deployment {
namespace {

bool HasOwnFile(const v1::StoredObject& object) { return object.size() != object.content().size(); }

bool IsLost(const BackupDamage& damage, const v1::StoredObject& object) {
  return damage.lost_objects.contains({object.name(), object.digest()}) &&
         (HasOwnFile(object) || LacksContent(object));
}

// Adds the page to `damage` if it is damaged, with the objects that only it had.
absl::StatusOr<v1::BackupPage> InspectPage(const BackupDirectory& directory,
                                           const std::string& digest, BackupDamage& damage) {
  absl::StatusOr<v1::BackupPage> page = directory.ReadPage(digest);
  if (!IsFileDamage(page.status())) return page;
  damage.file_digests.insert(digest);
  if (!directory.ReadListing(digest).ok()) {
    damage.unlisted_page_digests.insert(digest);
    return v1::BackupPage();
  }
  page = SalvagePage(directory, digest);
  for (const v1::StoredObject& object : page->objects()) {
    if (LacksContent(object)) damage.lost_objects.emplace(object.name(), object.digest());
  }
  return page;
}

}  // namespace

bool IsFileDamage(const absl::Status& status) {
  return HasErrorCode(status, ErrorCode::kDataLoss) ||
         (HasErrorCode(status, ErrorCode::kIoError) &&
          std::string(status.message()).ends_with(std::generic_category().message(EIO)));
}

absl::StatusOr<v1::BackupIndex> ReadIndexOrCopy(const BackupDirectory& directory,
                                                const std::string& snapshot_id) {
  absl::StatusOr<v1::BackupIndex> index = directory.ReadIndex(snapshot_id);
  if (!IsFileDamage(index.status())) return index;
  absl::StatusOr<v1::BackupIndex> copy = directory.ReadIndexCopy(snapshot_id);
  if (!copy.ok()) return index;
  return copy;
}

absl::StatusOr<BackupDamage> FindDamage(const BackupDirectory& directory,
                                        const v1::BackupIndex& index,
                                        const FileVerifier& verifier) {
  BackupDamage damage;
  for (const std::string& digest : index.page_digests()) {
    if (verifier.ArePagesIntact({&digest, &digest + 1})) continue;
    KL_ASSIGN_OR_RETURN(const v1::BackupPage page, InspectPage(directory, digest, damage));
    for (const v1::StoredObject& object : page.objects()) {
      if (!HasOwnFile(object) || verifier.GetIntactDigests().contains(object.digest())) continue;
      absl::Status status = directory.ReadContent(object.digest()).status();
      if (status.ok()) continue;
      if (!IsFileDamage(status)) return status;
      damage.file_digests.insert(object.digest());
      damage.lost_objects.emplace(object.name(), object.digest());
    }
  }
  return damage;
}

absl::StatusOr<v1::BackupPage> ReadRemainingPage(const BackupDirectory& directory,
                                                 const BackupDamage& damage,
                                                 const std::string& digest) {
  if (damage.file_digests.empty()) return directory.ReadPage(digest);
  if (damage.unlisted_page_digests.contains(digest)) return v1::BackupPage();
  v1::BackupPage page;
  const bool is_damaged = damage.file_digests.contains(digest);
  if (is_damaged) {
    KL_RETURN_IF_ERROR(directory.ReadListing(digest).status());
    page = SalvagePage(directory, digest);
  } else {
    KL_ASSIGN_OR_RETURN(page, directory.ReadPage(digest));
  }
  for (v1::StoredObject& object : std::exchange(*page.mutable_objects(), {})) {
    if (IsLost(damage, object)) continue;
    if (is_damaged && LacksContent(object)) {
      return MakeError(ErrorCode::kDataLoss,
                       "the backup's copy of " + QuoteText(object.name()) + " has become corrupt");
    }
    *page.add_objects() = std::move(object);
  }
  return page;
}

}  // namespace keylease::deployment
