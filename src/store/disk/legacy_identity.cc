#include "store/disk/legacy_identity.h"

#include "base/digest.h"
#include "store/client/protocol.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

// Of a store's own log.
constexpr size_t kMaxIncarnationCount = 16;

}  // namespace

absl::StatusOr<v1::DiskIdentity> RecordLegacyIdentity(const DataDirectory& directory,
                                                      const ObjectIndex& index) {
  KL_ASSIGN_OR_RETURN(auto own_ids, index.ListLoggedIncarnations(kMaxIncarnationCount));
  KL_ASSIGN_OR_RETURN(const auto peer_ids, index.ListPeerIncarnations());
  if (own_ids.empty() && peer_ids.empty()) own_ids.push_back(index.GetLogHead().incarnation());
  v1::DiskIdentity identity;
  identity.mutable_legacy_ids()->Add(own_ids.begin(), own_ids.end());
  identity.mutable_legacy_ids()->Add(peer_ids.begin(), peer_ids.end());
  // The identity is stored even if the scan fails, because a salvage follows.
  const absl::StatusOr<std::string> index_digest = ComputeIndexDigest(index);
  if (index_digest.ok()) identity.add_legacy_index_digests(*index_digest);
  KL_RETURN_IF_ERROR(directory.WriteDiskIdentity(identity));
  KL_RETURN_IF_ERROR(index_digest.status());
  return identity;
}

absl::Status SalvageLegacyIdentity(const DataDirectory& directory) {
  if (const auto stored = directory.ReadDiskIdentity(); !stored.ok() || stored->has_value()) {
    return absl::OkStatus();
  }
  const auto ids = ObjectIndex::SalvageIncarnations(directory.GetDisk(), directory.GetIndexPath(),
                                                    kMaxIncarnationCount);
  // The caller retries with the startup reserve.
  if (HasErrorCode(ids.status(), ErrorCode::kDiskFull)) return ids.status();
  if (!ids.ok() || ids->empty()) return absl::OkStatus();
  v1::DiskIdentity identity;
  identity.mutable_legacy_ids()->Add(ids->begin(), ids->end());
  return directory.WriteDiskIdentity(identity);
}

bool IsDerivedIdentity(const v1::DiskIdentity& identity) {
  return identity.restore_epoch() == 0 && identity.issue_unix_ms() == 0;
}

absl::StatusOr<std::string> ComputeIndexDigest(const ObjectIndex& index) {
  std::string digest;
  for (v1::NameRange range = MakeRange("", GetPrefixEnd("")); range.begin() < range.end();) {
    KL_ASSIGN_OR_RETURN(const IndexPage index_page, index.Scan(range, kMaxListLimit));
    v1::StorePage page;
    for (const auto& [name, entry] : index_page.objects) {
      *page.add_objects() = DescribeObject(name, entry);
    }
    page.mutable_tombstones()->Add(index_page.tombstones.begin(), index_page.tombstones.end());
    digest = ComputeDigest(digest.append(page.SerializeAsString()));
    range.set_begin(index_page.end);
  }
  return digest;
}

}  // namespace keylease::store
