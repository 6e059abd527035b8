// Copies objects and tombstones from the stores to the pages and files of a new snapshot.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "deployment/backup/backup_directory.h"
#include "deployment/backup/job_ranges.h"
#include "deployment/backup/shared_pages.h"
#include "deployment/store_connection.h"
#include "keylease/v1/coordinator.pb.h"
#include "store/client/object_kind.h"
#include "store/client/range_digest.h"

namespace keylease::deployment {

using NameRanges = std::vector<NameRange>;
using AuditRanges = std::vector<v1::AuditRange>;
using KindFilter = bool (*)(store::ObjectKind kind);

bool IsJobRecord(store::ObjectKind kind);
// Whether it is neither of a job nor an input.
bool IsDefinition(store::ObjectKind kind);

class BackupWriter {
 public:
  // An object for which `needs_content` is false is only listed.
  BackupWriter(const StoreConnection& connection, const BackupDirectory& directory,
               KindFilter needs_content)
      : runtime_(connection.GetRuntime()),
        stores_(connection.GetStores()),
        directory_(directory),
        needs_content_(needs_content) {}

  // Copies the blocks in `names`, except those of the unchanged `previous_ranges`.
  Task<absl::Status> AddAuditLog(NameRange names, AuditRanges previous_ranges);

  // Copies the records and results of `tenants`, except those of `shared_ranges`.
  Task<absl::Status> AddJobs(std::vector<v1::TenantRecord> tenants, const JobRanges& shared_ranges);

  // Adds the records' tombstones that have followed AddJobs.
  Task<absl::Status> FinishJobs(const JobRanges& shared_ranges);

  // Otherwise each refused backup would enlarge the directory.
  void RemoveNewContent() const;

  // Repeats the copy until no definition is deleted during it. It then has every object that its
  // records refer to.
  Task<absl::Status> AddDefinitions(NameRange records, NameRanges definitions);

  // Adds the selected `refused_objects` of `shard`. Later scans omit the stores' copies of them.
  Task<absl::Status> AddRefusedObjects(const v1::GetShardResponse& shard, KindFilter is_selected);

  // Has the fields of the index that depend on the objects.
  const v1::BackupIndex& GetIndex() const { return total_.index; }
  // Those of its pages that it has taken from the previous snapshot.
  const PageDigests& GetSharedPages() const { return shared_pages_; }

 private:
  using GroupDigests = google::protobuf::Map<uint32_t, std::string>;

  // One scan of some ranges in every group.
  struct Pass {
    // All tombstones are copied.
    KindFilter is_selected;
    // Has the page digests and the counts.
    v1::BackupIndex index;
    // The sum of the tombstones' hashes, which changes with the deletion of any definition.
    size_t tombstone_hash = 0;
    uint64_t tombstone_count = 0;
    // Only for an AuditRange, and for a part of a JobRange. The pages of the latter must not depend
    // on any name outside it.
    std::optional<NameRange> bounds;
    std::map<uint32_t, store::RangeListing> listings_by_group;
  };

  // Each argument is a BackupIndex, a JobRange or an AuditRange.
  static void AddPages(const auto& part, auto& total) {
    total.mutable_page_digests()->MergeFrom(part.page_digests());
    total.set_object_count(total.object_count() + part.object_count());
    total.set_byte_count(total.byte_count() + part.byte_count());
  }

  void AddPass(const Pass& pass);

  void AddJobRange(const v1::JobRange& range);

  Task<absl::Status> CopyJobs(v1::JobRange& range);

  // Returns the digests of what it has added to `range`, by group.
  Task<absl::StatusOr<GroupDigests>> CopyPart(v1::JobRange& range, NameRange names,
                                              KindFilter is_selected);

  // Consumes the listings of `pass`, which must have bounds.
  GroupDigests ComputeDigests(Pass& pass) const;

  Task<absl::StatusOr<bool>> IsUnchanged(const v1::AuditRange& range);

  // Adds them in ranges of about kAuditRangeBlockCount.
  Task<absl::Status> CopyAuditBlocks(NameRange names);

  Task<absl::StatusOr<Pass>> RunPass(NameRanges ranges, KindFilter is_selected,
                                     std::optional<NameRange> bounds = {});

  Task<absl::Status> CopyGroup(uint32_t group, NameRanges ranges, Pass& pass);

  // Returns the name at which to continue.
  Task<absl::StatusOr<std::string>> CopyPage(uint32_t group, store::ScanResult scan, Pass& pass);

  Task<absl::Status> WritePage(const v1::BackupPage& page, Pass& pass);

  Task<absl::Status> CopyObject(store::Object object, v1::BackupPage& page, Pass& pass,
                                std::string& next_name);

  static void AddObject(store::Object object, v1::BackupPage& page, Pass& pass);

  // Returns false if two replicas lack the object. A scan also lists what only one has kept of a
  // refused or unfinished write.
  Task<absl::StatusOr<bool>> CopyContent(v1::ObjectReference reference);

  Task<absl::Status> WriteContent(std::string digest, Buffer content);

  Runtime& runtime_;
  store::ObjectStore& stores_;
  const BackupDirectory& directory_;
  const KindFilter needs_content_;
  absl::flat_hash_set<std::string> verified_digests_;
  absl::flat_hash_set<std::string> refused_names_;
  std::vector<std::string> new_digests_;
  JobRanges job_ranges_;
  PageDigests shared_pages_;
  Pass total_{};
};

}  // namespace keylease::deployment
