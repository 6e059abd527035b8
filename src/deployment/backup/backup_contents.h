// The objects, tombstones and records of one backup.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "deployment/backup/backup_damage.h"
#include "deployment/backup/backup_directory.h"
#include "deployment/backup/study_references.h"
#include "keylease/v1/job.pb.h"
#include "keylease/v1/tenant.pb.h"

namespace keylease::deployment {

bool IsTenantRecordCopy(std::string_view name);
bool IsShardRecordCopy(std::string_view name);

// A backup may have copied an object and later its tombstone, or the results of a job that finished
// after the job records had been copied. Such objects are not restorable. Nor is the manifest entry
// of a key that the backup lacks, because a client uploads no key that has an entry. Nor is a key
// or a result that nothing refers to, which may be one store's copy of a refused write. Nor is a
// study's message without its payload, if its sender can still send both again. Nor is a job whose
// result is in a damaged file, so that its batch can run again.
//
// Only the tombstones, the records and a hash of each object are kept in memory. The methods that
// return a status read the directory, and fail with DATA_LOSS for a missing or corrupt file.
class BackupContents {
 public:
  using ObjectVisitor = std::function<absl::Status(uint32_t group, const v1::StoredObject&)>;

  // `directory` must outlive the result, which lacks the objects that `damage` has destroyed.
  static absl::StatusOr<BackupContents> Load(const BackupDirectory& directory,
                                             v1::BackupIndex index, BackupDamage damage = {});

  const v1::BackupIndex& GetIndex() const { return index_; }
  // By identifier, the latest record of each tenant, of each deleted tenant and of the catalog.
  const std::map<std::string, v1::TenantRecord>& GetTenants() const { return tenants_; }
  // By object name, the restores that the cluster has been through.
  const std::map<std::string, v1::RestoreRecord>& GetRestores() const { return restores_; }

  bool HasObject(std::string_view name, std::string_view digest) const;
  bool HasName(std::string_view name) const;
  bool IsRangeDeleted(uint32_t group, const std::string& begin, const std::string& end) const;
  bool IsRangeDeletedInAnyGroup(const std::string& begin, const std::string& end) const;
  bool IsDeleted(uint32_t group, const std::string& name) const;
  // Whether a tombstone covers `name` and no other name, so that it is not a merged one.
  bool HasOwnTombstone(const std::string& name) const;
  // Whether `name` is a job's record that has a tombstone in any of its tenant's home groups. A
  // deletion during the backup may have reached only some of them before their scans.
  bool IsRecordOfDeletedJob(const std::string& name) const;

  bool IsRestorable(uint32_t group, const v1::StoredObject& object) const;
  // The tombstones around the results of a job that the backup lacks would fail that job's batch.
  bool IsRestorable(const v1::NameRange& tombstone) const;

  // Returns the group to which a restore writes the objects of `group`. Pages have only such
  // groups.
  uint32_t ResolveGroup(uint32_t group) const;
  // The shards that a restore needs, other than the main one.
  std::set<std::string> ListOtherShards() const;

  absl::StatusOr<v1::BackupPage> ReadPage(int page_index) const;
  // These two stop at the first error. The second visits only the restorable objects.
  absl::Status VisitPages(const std::function<absl::Status(v1::BackupPage)>& visit) const;
  absl::Status VisitObjects(const ObjectVisitor& visit) const;

  absl::StatusOr<std::string> ReadObject(const v1::StoredObject& object) const;
  absl::StatusOr<v1::TenantRecord> ReadTenantRecord(const v1::StoredObject& object) const;
  absl::StatusOr<v1::JobRecord> ReadJobRecord(const v1::StoredObject& object) const;
  absl::StatusOr<v1::AuditBlock> ReadAuditBlock(const v1::StoredObject& object) const;

  // Describes each object that the index or a record refers to, and that the backup lacks.
  absl::StatusOr<std::vector<std::string>> ListMissingObjects() const;
  // Likewise for the payloads of studies' messages. Their lack does not stop a restore, because
  // release 0.5.0 could miss the payload of a message that followed the start of its backup.
  std::vector<std::string> ListMissingPayloads() const;
  // Describes what the snapshot had and its damage has destroyed, in a reproducible order.
  std::vector<std::string> ListDamagedObjects() const;

 private:
  BackupContents(const BackupDirectory& directory, v1::BackupIndex index, BackupDamage damage)
      : directory_(&directory), index_(std::move(index)), damage_(std::move(damage)) {}

  // Whether `object` is the record of a job that has lost a result to the damage.
  bool HasDamagedResult(const v1::StoredObject& object) const;
  // A page without a listing may have had the records of the jobs that now have only results.
  absl::Status AddJobsOfUnlistedPages();

  void AddTombstone(uint32_t group, std::string begin, std::string end);
  absl::Status AddObject(uint32_t group, const v1::StoredObject& object);
  // Records the keys or results to which `object` refers, if it is a manifest or a job's record.
  absl::Status AddReferences(const v1::StoredObject& object);
  // A tenant may overflow to a group between the copies of its record and of its studies, which
  // readers find by name.
  void AddOverflowGroups();
  bool IsRepeatableMessageWithoutPayload(const std::string& name) const;
  size_t HashReference(const v1::ObjectReference& reference) const;
  bool IsUnreferenced(uint32_t group, const v1::StoredObject& object) const;
  // Whether the object is in the group that `reference` names.
  bool HasReferencedObject(const v1::ObjectReference& reference) const;
  // Whether the names in [begin, end) are all among the results of one job, of which the backup has
  // neither the record nor its tombstone.
  bool IsOfUnknownJob(const std::string& begin, const std::string& end) const;

  // These append descriptions to `missing`.
  void CheckRecordCopies(std::vector<std::string>& missing) const;
  void CheckTenant(const v1::TenantRecord& tenant, std::vector<std::string>& missing) const;
  absl::Status CheckObject(const v1::StoredObject& object, std::vector<std::string>& missing) const;
  void CheckReference(const v1::ObjectReference& reference, std::string_view referrer,
                      std::vector<std::string>& missing) const;

  const BackupDirectory* directory_;
  v1::BackupIndex index_;
  BackupDamage damage_;
  // Of the records of the jobs that `damage_` makes unrestorable.
  std::set<std::string> damaged_job_names_;
  // By group, the beginning of each deleted range by its end. The ranges neither overlap nor touch.
  std::map<uint32_t, std::map<std::string, std::string>> tombstones_;
  absl::flat_hash_set<size_t> object_hashes_;
  // Of their groups, names and digests.
  absl::flat_hash_set<size_t> reference_hashes_;
  // The same hashes of the keys and results to which an object refers.
  absl::flat_hash_set<size_t> referenced_hashes_;
  bool has_unreadable_referrer_ = false;
  // By the name of its manifest entry, each uploaded key that the backup lacks.
  std::multimap<std::string, v1::ObjectReference> missing_keys_;
  // By the name of its message, each payload that the backup lacks.
  std::map<std::string, PayloadReference> missing_payloads_;
  // By tenant, the groups that have objects of its studies.
  std::map<std::string, std::set<uint32_t>> study_groups_;
  // Of the names of all objects.
  absl::flat_hash_set<size_t> name_hashes_;
  std::map<std::string, v1::TenantRecord> tenants_;
  // By shard, the tenants of which it has a record or a stub.
  std::map<std::string, std::set<std::string>> tenant_ids_by_shard_;
  std::set<std::string> shards_with_shard_record_;
  // The latest of any shard's record.
  v1::NodeDirectory node_directory_;
  std::map<std::string, v1::RestoreRecord> restores_;
};

// Returns the tenant of a name that starts with a tenant's prefix, and otherwise the empty string.
std::string GetTenantOfObject(std::string_view name);
std::string GetTenantOfAuditBlock(std::string_view name);

// Joins the first few of `descriptions`, and counts the others.
std::string SummarizeDescriptions(const std::vector<std::string>& descriptions);
// Returns a summary of `descriptions`, or the empty string, and writes the whole list to `path`.
absl::StatusOr<std::string> WriteReport(const std::filesystem::path& path,
                                        const std::vector<std::string>& descriptions);

}  // namespace keylease::deployment
