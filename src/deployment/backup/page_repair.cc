#include "deployment/backup/page_repair.h"

#include <map>
#include <set>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/digest.h"
#include "base/status.h"
#include "deployment/backup/shared_pages.h"
#include "store/client/object_store.h"

namespace keylease::deployment {
namespace {

// By an object's digest, the index of the page of the source that has it, or else kNoPage.
using SourceIndex = absl::flat_hash_map<std::string, int>;
constexpr int kNoPage = -1;

absl::StatusOr<std::vector<std::string>> ListDamagedPages(const BackupDirectory& directory,
                                                          const v1::BackupIndex& source) {
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> snapshot_ids, directory.ListSnapshots());
  PageDigests visited_digests(source.page_digests().begin(), source.page_digests().end());
  std::vector<std::string> damaged_digests;
  for (const std::string& snapshot_id : snapshot_ids) {
    const v1::BackupIndex index = directory.ReadIndex(snapshot_id).value_or(v1::BackupIndex());
    for (const std::string& digest : index.page_digests()) {
      if (visited_digests.insert(digest).second && !directory.ReadContent(digest).ok()) {
        damaged_digests.push_back(digest);
      }
    }
  }
  return damaged_digests;
}

absl::Status FillFromSource(const BackupDirectory& directory, const v1::BackupIndex& source,
                            const SourceIndex& source_index, v1::BackupPage& page) {
  std::multimap<std::string, v1::StoredObject*> objects_by_digest;
  std::set<int> page_indexes;
  for (v1::StoredObject& object : *page.mutable_objects()) {
    const auto entry = source_index.find(object.digest());
    if (entry == source_index.end() || entry->second == kNoPage || !LacksContent(object)) continue;
    objects_by_digest.emplace(object.digest(), &object);
    page_indexes.insert(entry->second);
  }
  for (const int page_index : page_indexes) {
    KL_ASSIGN_OR_RETURN(const auto intact, directory.ReadPage(source.page_digests(page_index)));
    for (const v1::StoredObject& object : intact.objects()) {
      for (auto [entry, end] = objects_by_digest.equal_range(object.digest()); entry != end;
           ++entry) {
        entry->second->set_content(object.content());
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace

bool LacksContent(const v1::StoredObject& object) {
  return object.size() <= store::kMaxListedContentSize &&
         ComputeDigest(object.content()) != object.digest();
}

v1::BackupPage SalvagePage(const BackupDirectory& directory, const std::string& digest) {
  const std::string damaged_bytes = directory.ReadUnverifiedContent(digest).value_or("");
  v1::BackupPage page;
  if (!page.ParseFromString(directory.ReadListing(digest).value_or(damaged_bytes))) return {};
  v1::BackupPage header;
  header.set_group(page.group());
  size_t end_offset = header.ByteSizeLong();
  for (v1::StoredObject& object : *page.mutable_objects()) {
    const bool lacks_content = LacksContent(object);
    if (lacks_content) object.mutable_content()->resize(object.size());
    v1::BackupPage entry;
    *entry.add_objects() = object;
    end_offset += entry.ByteSizeLong();
    // The content is the last field of its entry.
    if (lacks_content && end_offset <= damaged_bytes.size()) {
      object.set_content(damaged_bytes.substr(end_offset - object.size(), object.size()));
    }
  }
  return page;
}

absl::Status RepairPages(const BackupDirectory& directory, const v1::BackupIndex& source) {
  KL_ASSIGN_OR_RETURN(const auto damaged_digests, ListDamagedPages(directory, source));
  SourceIndex source_index;
  for (const std::string& digest : damaged_digests) {
    const v1::BackupPage page = SalvagePage(directory, digest);
    for (const v1::StoredObject& object : page.objects()) {
      if (LacksContent(object)) source_index[object.digest()] = kNoPage;
    }
  }
  for (int index = 0; !source_index.empty() && index < source.page_digests_size(); ++index) {
    KL_ASSIGN_OR_RETURN(const v1::BackupPage page, directory.ReadPage(source.page_digests(index)));
    for (const v1::StoredObject& object : page.objects()) {
      if (source_index.contains(object.digest())) source_index[object.digest()] = index;
    }
  }
  // Only one page is in memory at a time.
  for (const std::string& digest : damaged_digests) {
    v1::BackupPage page = SalvagePage(directory, digest);
    KL_RETURN_IF_ERROR(FillFromSource(directory, source, source_index, page));
    const std::string bytes = page.SerializeAsString();
    if (ComputeDigest(bytes) == digest) KL_RETURN_IF_ERROR(directory.WriteContent(digest, bytes));
  }
  return absl::OkStatus();
}

}  // namespace keylease::deployment
