#include "store/disk/local_store.h"

#include <fmt/format.h>

#include "absl/cleanup/cleanup.h"
#include "base/digest.h"
#include "base/logging.h"
#include "store/client/disk_identity.h"
#include "store/disk/legacy_identity.h"
#include "store/disk/set_aside_erasure.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

// Content of at most this size is stored in the index.
constexpr size_t kMaxInlineSize = 2048;
// On a full disk, so is a copy of a record of at most this size.
constexpr size_t kMaxInlineRecordCopySize = size_t{128} << 10;
// The space that an object needs besides its content.
constexpr uint64_t kEntryOverhead = 4096;
constexpr uint64_t kMinUsefulWritableBytes = uint64_t{1} << 20;
constexpr uint64_t kMaintenanceCountPerProbe = 4;
constexpr size_t kSalvagedRowsPerCommit = 4096;

// A deletion of a tenant, a generation or a circuit waits for such a copy, which replaces an
// earlier one. So it may use the reserve, like a tombstone.
bool IsRecordCopy(const v1::StoredObject& object) {
  return object.name().starts_with(kRecordCopyRoot);
}

// Followed by a tenant's identifier and a slash, as in GetTenantPrefix.
constexpr std::string_view kTenantRoot = "tenants/";

bool MayDeleteTenant(const Change& change) {
  const auto* range = std::get_if<v1::NameRange>(&change);
  return range != nullptr && range->begin().starts_with(kTenantRoot) &&
         range->begin().find('/', kTenantRoot.size()) + 1 == range->begin().size();
}

// Whether the object is stored in the index, whose space is allocated already.
bool BypassesFreeSpace(const DiskSpace& space, const v1::StoredObject& object) {
  return IsRecordCopy(object) && object.size() <= kMaxInlineRecordCopySize &&
         space.free_bytes < object.size() + kEntryOverhead;
}

// Builds a new index from the damaged ones. Its rows were all committed here at some time, and it
// has no cursors, so the replica treats it like an old disk and compares every name with its peers.
absl::Status SalvageIndex(const DataDirectory& directory, uint64_t incarnation) {
  Disk& disk = directory.GetDisk();
  KL_RETURN_IF_ERROR(disk.Remove(directory.GetSalvagePath()));
  {
    KL_ASSIGN_OR_RETURN(const auto index,
                        ObjectIndex::Open(disk, directory.GetSalvagePath(), incarnation));
    std::optional<IndexBatch> batch(std::in_place, *index);
    size_t row_count = 0;
    const auto add_row = [&](Table table, std::string_view key, std::string_view value) {
      // A failure of the new index also fails its commit.
      if (table == Table::kTombstones) {
        batch->DeleteRange(MakeRange(std::string(value), std::string(key))).IgnoreError();
      } else if (v1::ObjectEntry entry; entry.ParseFromString(std::string(value))) {
        batch->PutObject(std::string(key), std::move(entry), ConflictPolicy::kReplaceExisting)
            .IgnoreError();
      }
      if (++row_count % kSalvagedRowsPerCommit != 0) return absl::OkStatus();
      absl::Status status = batch->Commit();
      batch.emplace(*index);
      return status;
    };
    KL_ASSIGN_OR_RETURN(const std::vector<Disk::Path> paths, directory.ListDamagedIndexes());
    for (const Disk::Path& path : paths) {
      KL_RETURN_IF_ERROR(disk.SalvageRows(path, {Table::kTombstones, Table::kObjects}, add_row));
    }
    KL_RETURN_IF_ERROR(batch->Commit());
    LogEvent(LogLevel::kWarning, "store_index_salvaged", {{"row_count", row_count}});
  }
  KL_RETURN_IF_ERROR(disk.Remove(directory.GetIndexPath()));
  return disk.Rename(directory.GetSalvagePath(), directory.GetIndexPath());
}

absl::StatusOr<std::unique_ptr<LocalStore>> OpenFiles(const DataDirectory& directory,
                                                      uint64_t incarnation) {
  Disk& disk = directory.GetDisk();
  KL_ASSIGN_OR_RETURN(const auto index_files, disk.ListDirectory(directory.GetIndexPath()));
  KL_ASSIGN_OR_RETURN(const auto damaged_indexes, directory.ListDamagedIndexes());
  if (index_files.empty() && !damaged_indexes.empty()) {
    KL_RETURN_IF_ERROR(SalvageIndex(directory, incarnation));
  } else if (index_files.empty()) {
    KL_ASSIGN_OR_RETURN(const auto segment_files, disk.ListDirectory(directory.GetSegmentPath()));
    if (!segment_files.empty()) {
      return MakeError(ErrorCode::kDataLoss, directory.GetIndexPath().string() + " is missing");
    }
  }
  KL_ASSIGN_OR_RETURN(
      auto index, ObjectIndex::OpenWithoutLogEntry(disk, directory.GetIndexPath(), incarnation));
  KL_ASSIGN_OR_RETURN(auto segments,
                      SegmentFiles::Open(disk, directory.GetSegmentPath(), *index, incarnation));
  return std::make_unique<LocalStore>(directory, std::move(index), std::move(segments),
                                      index_files.empty() || !damaged_indexes.empty());
}

// Returns the total size of the objects.
absl::StatusOr<uint64_t> ValidateBatchSize(const v1::ReadBatchRequest& request) {
  const size_t object_count = request.objects_size();
  uint64_t byte_count = 0;
  for (const v1::StoredObject& object : request.objects()) {
    byte_count += std::min(object.size(), kMaxBatchReadBytes + 1);
  }
  if (object_count <= kMaxChangeCount && byte_count <= kMaxBatchReadBytes) return byte_count;
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("a batch of {} objects exceeds the limit of {} objects or {} bytes",
                               object_count, kMaxChangeCount, kMaxBatchReadBytes));
}

absl::Status ApplyChange(const Change& change, IndexBatch& batch) {
  if (const auto* range = std::get_if<v1::NameRange>(&change)) return batch.DeleteRange(*range);
  if (const auto* cursor = std::get_if<PeerCursor>(&change)) {
    batch.SetPeerCursor(cursor->slot, cursor->position);
    return absl::OkStatus();
  }
  const auto& write = std::get<ObjectWrite>(change);
  v1::ObjectEntry entry;
  entry.set_size(write.object.size());
  entry.set_digest(write.object.digest());
  entry.set_segment(write.location.extent.segment);
  entry.set_offset(write.location.extent.offset);
  if (write.content && !write.location.segment) {
    entry.set_inline_content(std::string(write.content->GetView()));
  }
  return batch.PutObject(write.object.name(), std::move(entry), write.policy);
}

}  // namespace

absl::StatusOr<std::unique_ptr<LocalStore>> LocalStore::Open(const DataDirectory& directory,
                                                             uint32_t group, uint64_t incarnation,
                                                             bool is_index_corrupt) {
  const auto open_files = [&]() -> absl::StatusOr<std::unique_ptr<LocalStore>> {
    KL_ASSIGN_OR_RETURN(std::unique_ptr<LocalStore> store, OpenFiles(directory, incarnation));
    // A legacy identity has the incarnations in the log, which must not include this random one.
    KL_RETURN_IF_ERROR(store->LoadIdentity());
    KL_RETURN_IF_ERROR(store->index_->LogIncarnation());
    return store;
  };
  const auto open_directory = [&]() -> absl::StatusOr<std::unique_ptr<LocalStore>> {
    KL_ASSIGN_OR_RETURN(const bool is_set_aside, directory.FinishSettingDataAside());
    if (is_set_aside) is_index_corrupt = false;
    KL_RETURN_IF_ERROR(directory.Prepare(group));
    if (!is_index_corrupt) {
      auto store = open_files();
      if (!HasErrorCode(store.status(), ErrorCode::kDataLoss)) return store;
      LogEvent(LogLevel::kError, "store_index_corrupt", {{"error", store.status()}});
    }
    KL_RETURN_IF_ERROR(SalvageLegacyIdentity(directory));
    KL_RETURN_IF_ERROR(directory.SetIndexAside());
    is_index_corrupt = false;
    return open_files();
  };
  auto store = open_directory();
  if (!HasErrorCode(store.status(), ErrorCode::kDiskFull)) return store;
  directory.ReleaseStartupReserve();
  return open_directory();
}

LocalStore::LocalStore(DataDirectory directory, std::unique_ptr<ObjectIndex> index,
                       std::unique_ptr<SegmentFiles> segments, bool has_lost_data)
    : directory_(std::move(directory)),
      index_(std::move(index)),
      segments_(std::move(segments)),
      has_lost_data_(has_lost_data) {
  index_->ReservePurgeSpace(GetWritableBytes(directory_.GetSpace(), ObjectKind::kResult));
}

absl::StatusOr<bool> LocalStore::HasData() const {
  KL_ASSIGN_OR_RETURN(const bool is_index_empty, index_->IsEmpty());
  KL_ASSIGN_OR_RETURN(const auto segment_files,
                      directory_.GetDisk().ListDirectory(directory_.GetSegmentPath()));
  return !is_index_empty || !segment_files.empty();
}

absl::Status LocalStore::LoadIdentity() {
  KL_ASSIGN_OR_RETURN(std::optional<v1::DiskIdentity> identity, directory_.ReadDiskIdentity());
  KL_ASSIGN_OR_RETURN(const bool has_data, HasData());
  KL_ASSIGN_OR_RETURN(const std::vector<uint64_t> peer_ids, index_->ListPeerIncarnations());
  KL_ASSIGN_OR_RETURN(const auto membership, directory_.ReadMembership());
  state_at_open_.set_is_used(has_data || !peer_ids.empty() || (identity && membership));
  if (!identity) {
    // A membership is that of a spare of an earlier release, which may be of any cluster.
    if (!state_at_open_.is_used()) return directory_.RemoveMembership();
    KL_ASSIGN_OR_RETURN(identity, RecordLegacyIdentity(directory_, *index_));
  }
  if (has_data && peer_ids.empty() && IsDerivedIdentity(*identity)) {
    KL_ASSIGN_OR_RETURN(*state_at_open_.mutable_index_digest(), ComputeIndexDigest(*index_));
  }
  *state_at_open_.mutable_identity() = *identity;
  const absl::MutexLock lock(&identity_mutex_);
  identity_ = std::move(identity);
  return absl::OkStatus();
}

absl::Status LocalStore::RecordIdentity(const v1::DiskIdentity& identity) {
  const absl::MutexLock lock(&identity_mutex_);
  KL_RETURN_IF_ERROR(directory_.WriteDiskIdentity(identity));
  identity_ = identity;
  return absl::OkStatus();
}

v1::DiskIdentity LocalStore::GetIdentity() const {
  const absl::MutexLock lock(&identity_mutex_);
  return identity_.value_or(v1::DiskIdentity());
}

absl::Status LocalStore::RepairIdentity() {
  const absl::MutexLock lock(&identity_mutex_);
  if (!identity_) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const std::optional<v1::DiskIdentity> stored, directory_.ReadDiskIdentity());
  if (stored && !IsSameIdentity(*stored, *identity_)) {
    return MakeError(ErrorCode::kIoError, "the data directory was replaced while open");
  }
  const absl::Status status = directory_.WriteDiskIdentity(*identity_);
  return HasErrorCode(status, ErrorCode::kDiskFull) ? absl::OkStatus() : status;
}

absl::StatusOr<AppendedContent> LocalStore::WriteDedicatedSegment(const ObjectWrite& write) {
  KL_RETURN_IF_ERROR(CheckFreeSpace(write.object));
  pending_bytes_ += write.object.size();
  const absl::Cleanup subtract_size = [&] { pending_bytes_ -= write.object.size(); };
  return segments_->WriteDedicatedSegment(write.content->GetView());
}

std::vector<absl::Status> LocalStore::Commit(std::span<Change> changes) {
  std::vector<absl::Status> statuses(changes.size());
  const std::map<size_t, size_t> first_indexes = RemoveRepeatedContents(changes);
  AppendContents(changes, statuses);
  IndexBatch batch(*index_);
  std::vector<Extent> unused_extents;
  for (size_t index = 0; index < changes.size(); ++index) {
    if (first_indexes.contains(index)) statuses[index] = statuses[first_indexes.at(index)];
    if (statuses[index].ok()) statuses[index] = ApplyChange(changes[index], batch);
    const auto* write = std::get_if<ObjectWrite>(&changes[index]);
    if (!statuses[index].ok() && write != nullptr && write->location.segment) {
      unused_extents.push_back(write->location.extent);
    }
  }
  segments_->Release(unused_extents);
  if (const absl::Status status = batch.Commit(); status.ok()) {
    segments_->Release(batch.GetReleasedExtents());
    if (std::ranges::any_of(changes, MayDeleteTenant)) has_unreported_tenant_deletion_ = true;
  } else {
    // The commit may still be in the write-ahead log, so its content stays until the next Open.
    std::ranges::fill(statuses, status);
  }
  return statuses;
}

std::map<size_t, size_t> LocalStore::RemoveRepeatedContents(std::span<Change> changes) const {
  std::map<size_t, size_t> first_indexes;
  std::map<std::pair<std::string_view, std::string_view>, size_t> indexes_by_object;
  for (size_t index = 0; index < changes.size(); ++index) {
    auto* write = std::get_if<ObjectWrite>(&changes[index]);
    if (write == nullptr || !write->content || write->object.size() <= kMaxInlineSize ||
        write->policy != ConflictPolicy::kKeepExisting) {
      continue;
    }
    const auto [first, is_first] =
        indexes_by_object.try_emplace({write->object.name(), write->object.digest()}, index);
    if (!is_first) first_indexes[index] = first->second;
    if (!is_first || HasIntactContent(write->object)) write->content.reset();
  }
  return first_indexes;
}

bool LocalStore::HasIntactContent(const v1::StoredObject& object) const {
  const auto entry = index_->FindEntry(object.name()).value_or(std::nullopt);
  return entry && entry->digest() == object.digest() && VerifyContent(*entry).ok();
}

void LocalStore::AppendContents(std::span<Change> changes, std::vector<absl::Status>& statuses) {
  std::optional<DiskSpace> space;
  std::vector<AppendRequest> requests;
  std::vector<size_t> change_indexes;
  for (size_t index = 0; index < changes.size(); ++index) {
    const auto* write = std::get_if<ObjectWrite>(&changes[index]);
    if (write == nullptr || !write->content || write->location.segment) continue;
    if (!space) space = directory_.GetSpace();
    if (BypassesFreeSpace(*space, write->object)) continue;
    statuses[index] = ReserveSpace(*space, write->object);
    if (!statuses[index].ok() || write->object.size() <= kMaxInlineSize) continue;
    requests.push_back({GetObjectKind(write->object.name()), write->content->GetView()});
    change_indexes.push_back(index);
  }
  std::vector<absl::StatusOr<AppendedContent>> outcomes = segments_->Append(requests);
  for (size_t index = 0; index < outcomes.size(); ++index) {
    statuses[change_indexes[index]] = outcomes[index].status();
    if (!outcomes[index].ok()) continue;
    std::get<ObjectWrite>(changes[change_indexes[index]]).location = *std::move(outcomes[index]);
  }
}

absl::Status LocalStore::CheckFreeSpace(const v1::StoredObject& object) {
  DiskSpace space = directory_.GetSpace();
  return BypassesFreeSpace(space, object) ? absl::OkStatus() : ReserveSpace(space, object);
}

absl::Status LocalStore::ReserveSpace(DiskSpace& space, const v1::StoredObject& object) {
  const uint64_t size = object.size() + kEntryOverhead;
  const uint64_t writable_bytes = IsRecordCopy(object)
                                      ? space.free_bytes
                                      : GetWritableBytes(space, GetObjectKind(object.name()));
  if (size + pending_bytes_ <= writable_bytes) {
    space.free_bytes -= size;
    return absl::OkStatus();
  }
  last_refused_size_ = size;
  return MakeError(ErrorCode::kDiskFull,
                   fmt::format("a store cannot write {} bytes: its disk has {} free, of which {} "
                               "are reserved; delete results or add a store group",
                               object.size(), space.free_bytes, space.free_bytes - writable_bytes));
}

absl::StatusOr<Buffer> LocalStore::ReadContent(const v1::ObjectEntry& entry, uint64_t offset,
                                               uint64_t length) const {
  if (!HasContent(entry)) {
    return MakeError(ErrorCode::kDataLoss, "this replica has no copy of the content");
  }
  if (entry.segment() == 0) return Buffer(entry.inline_content().substr(offset, length));
  Buffer bytes = Buffer::Allocate(length);
  KL_RETURN_IF_ERROR(segments_->ReadExtent({entry.segment(), entry.offset() + offset, length},
                                           bytes.GetMutableSpan()));
  return bytes;
}

absl::StatusOr<ContentBatch> LocalStore::ReadBatch(const v1::ReadBatchRequest& request) const {
  KL_ASSIGN_OR_RETURN(const uint64_t byte_count, ValidateBatchSize(request));
  ContentBatch batch;
  Buffer payload = Buffer::Allocate(byte_count);
  std::span<char> free_bytes = payload.GetMutableSpan();
  // By segment, and then by offset.
  std::map<uint64_t, std::map<uint64_t, uint32_t>> indexes_by_location;
  for (int index = 0; index < request.objects_size(); ++index) {
    const v1::StoredObject& object = request.objects(index);
    KL_ASSIGN_OR_RETURN(const auto entry, index_->FindEntry(object.name()));
    if (!entry || !HasContent(*entry) || entry->digest() != object.digest() ||
        entry->size() != object.size()) {
      continue;
    }
    if (entry->segment() != 0) {
      indexes_by_location[entry->segment()][entry->offset()] = index;
    } else if (entry->inline_content().size() == object.size()) {
      free_bytes =
          free_bytes.subspan(entry->inline_content().copy(free_bytes.data(), object.size()));
      batch.indexes.push_back(index);
    }
  }
  for (const auto& [segment, indexes_by_offset] : indexes_by_location) {
    std::vector<Extent> extents;
    for (const auto& [offset, index] : indexes_by_offset) {
      extents.push_back({segment, offset, request.objects(static_cast<int>(index)).size()});
    }
    if (!segments_->ReadExtents(extents, free_bytes).ok()) continue;
    for (const Extent& extent : extents) {
      batch.indexes.push_back(indexes_by_offset.at(extent.offset));
      free_bytes = free_bytes.subspan(extent.size);
    }
  }
  batch.payload = payload.GetSlice(0, byte_count - free_bytes.size());
  return batch;
}

absl::Status LocalStore::VerifyContent(const v1::ObjectEntry& entry) const {
  KL_ASSIGN_OR_RETURN(const std::string digest,
                      entry.segment() != 0
                          ? segments_->HashExtent({entry.segment(), entry.offset(), entry.size()})
                          : ComputeDigest(entry.inline_content()));
  if (digest == entry.digest()) return absl::OkStatus();
  return MakeError(ErrorCode::kDataLoss, fmt::format("the content has digest {} instead of {}",
                                                     EncodeHex(digest), EncodeHex(entry.digest())));
}

void LocalStore::EvictFromPageCache(const v1::ObjectEntry& entry) const {
  if (entry.segment() == 0) return;
  segments_->EvictFromPageCache({entry.segment(), entry.offset(), entry.size()});
}

absl::Status LocalStore::PurgeSetAsideData(const std::vector<std::string>& deleted_tenants) {
  return EraseTenantsFromSetAsideData(directory_, GetIdentity(), deleted_tenants,
                                      index_->GetLogHead().incarnation());
}

absl::Status LocalStore::PurgeTenants(const std::vector<std::string>& deleted_tenants) {
  // This comes first, because it frees space.
  absl::Status status = PurgeSetAsideData(deleted_tenants);
  for (const std::string& tenant : deleted_tenants) {
    status.Update(index_->PurgeDeletedObjects(GetTenantPrefix(tenant)));
  }
  return status;
}

void LocalStore::ClaimFreeSpace() {
  const DiskSpace space = directory_.GetSpace();
  if (GetWritableBytes(space, ObjectKind::kResult) == 0) {
    // The start may have used up what the previous process had allocated.
    if (maintenance_count_ == 1 && space.free_bytes < GetReserveFileSize(space) / 4) {
      directory_.ReleaseStartupReserve();
    }
    index_->AllocateWriteSpace(GetReserveFileSize(space) / 4);
  }
  directory_.RefillStartupReserve();
  index_->ReservePurgeSpace(GetWritableBytes(directory_.GetSpace(), ObjectKind::kOther));
}

absl::StatusOr<DiskReport> LocalStore::MaintainDisk(const GroupState& group) {
  directory_.UpdateReserveFiles();
  KL_RETURN_IF_ERROR(index_->GetFailure());
  KL_RETURN_IF_ERROR(index_->CheckFiles());
  if (maintenance_count_++ % kMaintenanceCountPerProbe == 0) {
    KL_RETURN_IF_ERROR(directory_.Probe());
    KL_RETURN_IF_ERROR(RepairIdentity());
  }
  // Content that the index does not refer to may be the last copy of an object until the peers
  // have been copied, and also afterwards if one of them has lost data too.
  if (group.is_caught_up && !has_finished_recovery_) {
    KL_RETURN_IF_ERROR(group.has_rebuilt_peer ? directory_.QuarantineDamagedIndexes()
                                              : directory_.RemoveDamagedIndexes());
    has_finished_recovery_ = true;
  }
  DiskReport report{.has_quarantine = directory_.HasQuarantine(),
                    .has_set_aside_data = directory_.HasSetAsideData()};
  if (has_finished_recovery_ && !report.has_quarantine) {
    KL_RETURN_IF_ERROR(segments_->ReclaimInheritedSpace());
  }
  KL_RETURN_IF_ERROR(segments_->ReclaimReleasedSpace());
  report.erasure_error = segments_->GetErasureError();
  KL_RETURN_IF_ERROR(index_->TrimLog(group.first_needed_sequence));
  ClaimFreeSpace();
  KL_ASSIGN_OR_RETURN(report.lost_segments, segments_->FindLostSegments());
  if (has_unreported_tenant_deletion_.exchange(false)) {
    KL_ASSIGN_OR_RETURN(const auto prefixes, index_->ListDeletedDirectories(kTenantRoot));
    for (const std::string& prefix : prefixes) {
      report.deleted_tenants.push_back(
          prefix.substr(kTenantRoot.size(), prefix.size() - kTenantRoot.size() - 1));
    }
  }
  report.writable_bytes = GetWritableBytes(directory_.GetSpace(), ObjectKind::kResult);
  if (report.writable_bytes >= last_refused_size_) last_refused_size_ = 0;
  report.is_full = last_refused_size_ > 0 || report.writable_bytes < kMinUsefulWritableBytes;
  return report;
}

}  // namespace keylease::store
