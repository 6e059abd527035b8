#include "store/disk/set_aside_erasure.h"

#include <algorithm>

#include "store/client/object_kind.h"
#include "store/client/protocol.h"
#include "store/disk/index_batch.h"
#include "store/disk/legacy_identity.h"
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
    KL_RETURN_IF_ERROR(segments.EraseExtents(extents));
    remaining.set_begin(page.end);
  }
  IndexBatch batch(index);
  KL_RETURN_IF_ERROR(batch.DeleteRange(range));
  return batch.Commit();
}

bool IsOfSameCluster(const v1::DiskIdentity& set_aside, const v1::DiskIdentity& current) {
  if (!set_aside.cluster_id().empty()) return set_aside.cluster_id() == current.cluster_id();
  const auto& related_ids = set_aside.related_legacy_ids();
  return std::ranges::find_first_of(related_ids, current.legacy_ids()) != related_ids.end();
}

// Returns the prefix of the tenant's objects of the kind of `name`, or nothing if that kind is not
// sampled.
std::optional<std::string> GetSamplePrefix(const std::string& name) {
  const size_t tenant_end = name.find('/', name.find('/') + 1);
  if (name.starts_with(kAuditRoot)) return name.substr(0, tenant_end + 1);
  const ObjectKind kind = GetObjectKind(name);
  if (kind != ObjectKind::kJobRecord && kind != ObjectKind::kResult) return std::nullopt;
  return name.substr(0, name.find('/', tenant_end + 1) + 1);
}

absl::Status AppendSamples(const DataDirectory& directory, uint64_t incarnation,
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
absl::Status EraseTenants(const DataDirectory& directory, const v1::DiskIdentity& current_identity,
                          const std::vector<std::string>& tenants, uint64_t incarnation) {
  KL_ASSIGN_OR_RETURN(const std::optional<v1::DiskIdentity> identity, directory.ReadDiskIdentity());
  if (!identity || !IsOfSameCluster(*identity, current_identity)) return absl::OkStatus();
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
    KL_RETURN_IF_ERROR(segments->GetErasureError());
  }
  for (const std::string& tenant : tenants) {
    KL_RETURN_IF_ERROR(index->PurgeDeletedObjects(GetTenantPrefix(tenant)));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<DataDirectory>> ListUnidentifiedDirectories(
    const DataDirectory& directory, const v1::DiskIdentity& identity) {
  KL_ASSIGN_OR_RETURN(const auto set_aside_directories, directory.ListSetAsideDirectories());
  std::vector<DataDirectory> directories;
  for (const DataDirectory& set_aside : set_aside_directories) {
    const v1::DiskIdentity other =
        set_aside.ReadDiskIdentity().value_or(std::nullopt).value_or(v1::DiskIdentity());
    if (other.cluster_id().empty() && !IsOfSameCluster(other, identity)) {
      directories.push_back(set_aside);
    }
  }
  return directories;
}

std::vector<v1::StoredObject> SampleObjects(const DataDirectory& set_aside, uint64_t incarnation) {
  std::vector<v1::StoredObject> objects;
  AppendSamples(set_aside, incarnation, objects).IgnoreError();
  return objects;
}

absl::Status ClaimDirectory(const DataDirectory& set_aside, const std::string& cluster_id) {
  // The directory must still match its group if the operator puts it back.
  KL_RETURN_IF_ERROR(SalvageLegacyIdentity(set_aside));
  KL_ASSIGN_OR_RETURN(const std::optional<v1::DiskIdentity> stored, set_aside.ReadDiskIdentity());
  v1::DiskIdentity identity = stored.value_or(v1::DiskIdentity());
  identity.set_cluster_id(cluster_id);
  return set_aside.WriteDiskIdentity(identity);
}

absl::Status EraseTenantsFromSetAsideData(const DataDirectory& directory,
                                          const v1::DiskIdentity& identity,
                                          const std::vector<std::string>& tenants,
                                          uint64_t incarnation) {
  KL_ASSIGN_OR_RETURN(const auto set_aside_directories, directory.ListSetAsideDirectories());
  absl::Status status;
  for (const DataDirectory& set_aside : set_aside_directories) {
    status.Update(EraseTenants(set_aside, identity, tenants, incarnation));
  }
  return status;
}

}  // namespace keylease::store
