#include "store/disk/set_aside_erasure.h"

#include "base/history.h"
#include "store/client/object_kind.h"
#include "store/client/protocol.h"
#include "store/disk/index_batch.h"
#include "store/disk/segment_files.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

// The content is erased first, because only the index tells where it is.
absl::Status ErasePrefix(ObjectIndex& index, const SegmentFiles& segments,
                         const std::string& prefix) {
  const v1::NameRange range = MakeRange(prefix, GetPrefixEnd(prefix));
  for (v1::NameRange remaining = range; remaining.begin() < remaining.end();) {
    KL_ASSIGN_OR_RETURN(const IndexPage page, index.Scan(remaining, kMaxListLimit));
    std::vector<Extent> extents;
    for (const auto& [name, entry] : page.objects) {
      if (entry.segment() != 0) extents.push_back({entry.segment(), entry.offset(), entry.size()});
    }
    KL_RETURN_IF_ERROR(segments.EraseExtents(std::move(extents)));
    remaining.set_begin(page.end);
  }
  IndexBatch batch(index);
  KL_RETURN_IF_ERROR(batch.DeleteRange(range));
  return batch.Commit();
}

bool IsRelatedHistory(const v1::History& set_aside, const v1::History& current) {
  v1::History related;
  *related.mutable_ids() = set_aside.related_ids();
  return IsSameHistory(related, current);
}

// Returns the prefix of the tenant's objects of the kind of `name`, or nothing if that kind is not
// in UnidentifiedData::sample_objects.
std::optional<std::string> GetSamplePrefix(const std::string& name) {
  const size_t tenant_end = name.find('/', name.find('/') + 1);
  if (name.starts_with(kAuditRoot)) return name.substr(0, tenant_end + 1);
  const ObjectKind kind = GetObjectKind(name);
  if (kind != ObjectKind::kJobRecord && kind != ObjectKind::kResult) return std::nullopt;
  return name.substr(0, name.find('/', tenant_end + 1) + 1);
}

absl::Status SampleObjects(const DataDirectory& directory, uint64_t incarnation,
                           std::vector<v1::StoredObject>& objects) {
  Disk& disk = directory.GetDisk();
  KL_ASSIGN_OR_RETURN(const auto index_files, disk.ListDirectory(directory.GetIndexPath()));
  if (index_files.empty()) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const auto index,
                      ObjectIndex::Open(disk, directory.GetIndexPath(), incarnation));
  for (v1::NameRange range = MakeRange("", GetPrefixEnd("")); range.begin() < range.end();) {
    KL_ASSIGN_OR_RETURN(const IndexPage page, index->Scan(range, kMaxListLimit));
    for (const auto& [name, entry] : page.objects) {
      const std::optional<std::string> prefix = GetSamplePrefix(name);
      if (!prefix) continue;
      if (objects.size() >= 2 && objects[objects.size() - 2].name().starts_with(*prefix)) {
        objects.pop_back();
      }
      objects.push_back(DescribeObject(name, entry));
    }
    range.set_begin(page.end);
  }
  return absl::OkStatus();
}

// Unlike a LocalStore, this repairs nothing and leaves all other objects as they are.
absl::Status EraseTenants(const DataDirectory& directory, const std::string& cluster_id,
                          const v1::History& current_history,
                          const std::vector<std::string>& tenants, uint64_t incarnation) {
  KL_ASSIGN_OR_RETURN(const std::optional<v1::History> history, directory.ReadHistory());
  if (!history || history->cluster_id() != cluster_id) return absl::OkStatus();
  if (cluster_id.empty() && !IsRelatedHistory(*history, current_history)) return absl::OkStatus();
  Disk& disk = directory.GetDisk();
  KL_ASSIGN_OR_RETURN(const auto index_files, disk.ListDirectory(directory.GetIndexPath()));
  if (index_files.empty()) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const auto index,
                      ObjectIndex::Open(disk, directory.GetIndexPath(), incarnation));
  KL_ASSIGN_OR_RETURN(const auto segments,
                      SegmentFiles::Open(disk, directory.GetSegmentPath(), *index, incarnation));
  for (const std::string& tenant : tenants) {
    for (const std::string& prefix : {GetTenantInputPrefix(tenant), GetTenantPrefix(tenant)}) {
      KL_RETURN_IF_ERROR(ErasePrefix(*index, *segments, prefix));
    }
  }
  // The last deletions before the store stopped have left content without a name. Such content is
  // of use only together with a damaged index.
  KL_ASSIGN_OR_RETURN(const auto damaged_indexes, directory.ListDamagedIndexes());
  if (damaged_indexes.empty() && !directory.HasQuarantine()) {
    while (segments->HasUnexaminedInheritedSegments()) {
      KL_RETURN_IF_ERROR(segments->ReclaimInheritedSpace());
    }
  }
  for (const std::string& tenant : tenants) {
    KL_RETURN_IF_ERROR(index->PurgeDeletedObjects(GetTenantPrefix(tenant)));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<UnidentifiedData>> ListUnidentifiedData(const DataDirectory& directory,
                                                                   const v1::History& history,
                                                                   uint64_t incarnation) {
  KL_ASSIGN_OR_RETURN(const auto set_aside_directories, directory.ListSetAsideDirectories());
  std::vector<UnidentifiedData> unidentified_data;
  for (const DataDirectory& set_aside : set_aside_directories) {
    const std::optional<v1::History> other = set_aside.ReadHistory().value_or(std::nullopt);
    if (!other || !other->cluster_id().empty() || IsRelatedHistory(*other, history)) continue;
    UnidentifiedData data{set_aside, *other};
    // A corrupt index gives fewer samples.
    SampleObjects(set_aside, incarnation, data.sample_objects).IgnoreError();
    unidentified_data.push_back(std::move(data));
  }
  return unidentified_data;
}

absl::Status RecordRelatedHistory(const UnidentifiedData& data, const v1::History& history) {
  v1::History updated_history = data.history;
  *updated_history.mutable_related_ids() = history.ids();
  return data.directory.WriteHistory(updated_history);
}

absl::Status EraseTenantsFromSetAsideData(const DataDirectory& directory,
                                          const std::string& cluster_id,
                                          const std::vector<std::string>& tenants,
                                          uint64_t incarnation) {
  KL_ASSIGN_OR_RETURN(const std::optional<v1::History> history, directory.ReadHistory());
  KL_ASSIGN_OR_RETURN(const auto set_aside_directories, directory.ListSetAsideDirectories());
  absl::Status status;
  for (const DataDirectory& set_aside : set_aside_directories) {
    status.Update(
        EraseTenants(set_aside, cluster_id, history.value_or(v1::History()), tenants, incarnation));
  }
  return status;
}

}  // namespace keylease::store
