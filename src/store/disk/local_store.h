// The objects of one replica: an index and content files.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <variant>

#include "store/client/protocol.h"
#include "store/disk/data_directory.h"
#include "store/disk/index_batch.h"
#include "store/disk/segment_files.h"

namespace keylease::store {

struct ObjectWrite {
  // Its digest is trusted. Readers and the scrubber verify it.
  v1::StoredObject object;
  // Without content or location, the replica records only that the object exists, even on a full
  // disk.
  std::optional<Buffer> content;
  ConflictPolicy policy = ConflictPolicy::kKeepExisting;
  // Set once the content is in a segment.
  AppendedContent location;
};

// The unverified contents of some objects of a ReadBatchRequest, one after another.
struct ContentBatch {
  // In the request.
  std::vector<uint32_t> indexes;
  Buffer payload;
};

struct PeerCursor {
  size_t slot = 0;
  v1::LogPosition position;
};

// A NameRange is deleted.
using Change = std::variant<ObjectWrite, v1::NameRange, PeerCursor>;

// What a replica knows about its group when it maintains its disk.
struct GroupState {
  // The peers have applied the change log up to here.
  uint64_t first_needed_sequence = 0;
  bool is_caught_up = false;
  // Whether a peer was itself recovering lost data while this replica caught up with it.
  bool has_rebuilt_peer = false;
};

struct DiskReport {
  // What inputs, keys and results may still use.
  uint64_t writable_bytes = 0;
  // Whether such an object of 1 MiB, or of the size that was refused last, does not fit.
  bool is_full = false;
  bool has_quarantine = false;
  bool has_set_aside_data = false;
  // Why some deleted content is still in the files.
  absl::Status erasure_error;
  // The files that have disappeared since the last report.
  std::set<uint64_t> lost_segments;
  // All deleted tenants, in the first report and after each such deletion. Otherwise empty.
  std::vector<std::string> deleted_tenants;
};

// All methods block. Thread-safe, except as stated.
class LocalStore {
 public:
  // Content of this size gets its own file. Write it before its commit, to keep commits short.
  static constexpr uint64_t kMinDedicatedSize = uint64_t{8} << 20;

  // A corrupt index is set aside, and a new one is built from its intact rows. That also happens
  // if `is_index_corrupt`, which means that MaintainDisk has failed with DATA_LOSS.
  static absl::StatusOr<std::unique_ptr<LocalStore>> Open(const DataDirectory& directory,
                                                          uint32_t group, uint64_t incarnation,
                                                          bool is_index_corrupt = false);
  LocalStore(DataDirectory directory, std::unique_ptr<ObjectIndex> index,
             std::unique_ptr<SegmentFiles> segments, bool has_lost_data);

  // Reads the content if the index has this version.
  bool HasIntactContent(const v1::StoredObject& object) const;
  // Returns the `location` for `write`.
  absl::StatusOr<AppendedContent> WriteDedicatedSegment(const ObjectWrite& write);
  // Makes `changes` durable, in order, and returns their outcomes. Besides the errors of
  // IndexBatch, a write may fail with DISK_FULL. One thread may call it at a time.
  std::vector<absl::Status> Commit(std::span<Change> changes);
  // Fails with DISK_FULL unless `object` fits.
  absl::Status CheckFreeSpace(const v1::StoredObject& object);

  // Returns unverified bytes of the object with `entry`, or DATA_LOSS.
  absl::StatusOr<Buffer> ReadContent(const v1::ObjectEntry& entry, uint64_t offset,
                                     uint64_t length) const;
  // Omits the objects that are absent, have other content or are unreadable here. Fails with
  // INVALID_ARGUMENT if `request` exceeds its limits.
  absl::StatusOr<ContentBatch> ReadBatch(const v1::ReadBatchRequest& request) const;
  // Fails with DATA_LOSS unless the content on the disk has the entry's digest.
  absl::Status VerifyContent(const v1::ObjectEntry& entry) const;
  // Makes the next read of the object with `entry` use the disk.
  void EvictFromPageCache(const v1::ObjectEntry& entry) const;

  // Returns unused space and looks for lost files. One thread calls it about twice a second. After
  // an error the store must be reopened.
  absl::StatusOr<DiskReport> MaintainDisk(const GroupState& group);

  // Erases what a tombstone leaves of `deleted_tenants`: small objects in the index's files, and
  // set-aside data. Idempotent. It may take minutes. One thread may call it at a time.
  absl::Status PurgeTenants(const std::vector<std::string>& deleted_tenants);
  // The same for the set-aside data alone.
  absl::Status PurgeSetAsideData(const std::vector<std::string>& deleted_tenants);

  // Whether there is any object, tombstone or content.
  absl::StatusOr<bool> HasData() const;
  // Without a membership.
  const v1::DiskState& GetDiskStateAtOpen() const { return state_at_open_; }
  // Stores `identity` durably. MaintainDisk repairs its files from then on.
  absl::Status RecordIdentity(const v1::DiskIdentity& identity);
  // Empty on a disk without one.
  v1::DiskIdentity GetIdentity() const;

  const DataDirectory& GetDirectory() const { return directory_; }
  const ObjectIndex& GetIndex() const { return *index_; }
  // Whether the index was new or salvaged at Open, so that acknowledged objects may be missing.
  bool HasLostData() const { return has_lost_data_; }

 private:
  // Sets `state_at_open_`. It gives a used disk of an earlier release a legacy identity.
  absl::Status LoadIdentity();
  absl::Status RepairIdentity();
  // On a nearly full disk, claims the space that deletions and the next start need.
  void ClaimFreeSpace();
  absl::Status ReserveSpace(DiskSpace& space, const v1::StoredObject& object);
  // A client repeats a write that is slow, and a second copy would occupy space for about a second.
  // Returns, for each write that repeats an earlier one of `changes`, the index of that one.
  std::map<size_t, size_t> RemoveRepeatedContents(std::span<Change> changes) const;
  // Sets the `location` of the writes that need one, or their status.
  void AppendContents(std::span<Change> changes, std::vector<absl::Status>& statuses);

  const DataDirectory directory_;
  const std::unique_ptr<ObjectIndex> index_;
  const std::unique_ptr<SegmentFiles> segments_;
  const bool has_lost_data_;
  // The sizes of the calls of WriteDedicatedSegment in progress.
  std::atomic<uint64_t> pending_bytes_ = 0;
  std::atomic<uint64_t> last_refused_size_ = 0;
  std::atomic<bool> has_unreported_tenant_deletion_ = true;
  v1::DiskState state_at_open_;

  // Held while the identity's files are written.
  mutable absl::Mutex identity_mutex_;
  std::optional<v1::DiskIdentity> identity_ ABSL_GUARDED_BY(identity_mutex_);

  // Only for MaintainDisk.
  uint64_t maintenance_count_ = 0;
  bool has_finished_recovery_ = false;
};

}  // namespace keylease::store
