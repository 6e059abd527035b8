#include "deployment/backup/backup_contents.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "absl/hash/hash.h"
#include "absl/strings/str_split.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "metadata/compression.h"
#include "net/node.h"
#include "store/client/home_groups.h"
#include "store/client/object_kind.h"
#include "store/client/object_store.h"
#include "store/client/succession.h"
#include "tenancy/object_names.h"

namespace keylease::deployment {
namespace {

constexpr size_t kMaxAuditBlockBytes = size_t{1} << 30;

size_t HashObject(std::string_view name, std::string_view digest) {
  return absl::Hash<std::pair<std::string_view, std::string_view>>()({name, digest});
}

size_t HashLocation(uint32_t group, std::string_view name, std::string_view digest) {
  return absl::Hash<std::pair<uint32_t, size_t>>()({group, HashObject(name, digest)});
}

// Returns the empty string if `name` has too few components.
std::string GetNameComponent(std::string_view name, size_t index) {
  const std::vector<std::string> components = absl::StrSplit(std::string(name), '/');
  return index < components.size() ? components[index] : "";
}

// They are named tenants/TENANT/generations/SECRET_KEY_ID/entries/KEY_DIGEST.
bool IsManifestEntry(std::string_view name) {
  return store::GetObjectKind(name) == store::ObjectKind::kManifest &&
         GetNameComponent(name, 4) == "entries";
}

std::string DescribeMissingObject(std::string_view name, std::string_view referrer) {
  return fmt::format("{} (for {})", name, referrer);
}

bool IsActive(const v1::TenantRecord& tenant) { return tenant.state() == v1::TENANT_STATE_ACTIVE; }

}  // namespace

// The copies are named records/SHARD/cell/VERSION and records/SHARD/tenants/TENANT/VERSION.
bool IsTenantRecordCopy(std::string_view name) {
  return name.starts_with(kRecordCopyRoot) && GetNameComponent(name, 2) == "tenants";
}

bool IsShardRecordCopy(std::string_view name) {
  return name.starts_with(kRecordCopyRoot) && GetNameComponent(name, 2) == "cell";
}

std::string GetTenantOfObject(std::string_view name) {
  std::string tenant_id = GetNameComponent(name, 1);
  return name.starts_with(GetTenantPrefix(tenant_id)) ? tenant_id : "";
}

std::string GetTenantOfAuditBlock(std::string_view name) { return GetNameComponent(name, 1); }

std::string SummarizeDescriptions(const std::vector<std::string>& descriptions) {
  constexpr size_t kMaxListedCount = 3;
  const size_t listed_count = std::min(descriptions.size(), kMaxListedCount);
  const size_t other_count = descriptions.size() - listed_count;
  return fmt::format("{}{}", fmt::join(std::span(descriptions).first(listed_count), ", "),
                     other_count == 0 ? "" : fmt::format(" and {} more", other_count));
}

absl::StatusOr<std::string> WriteReport(const std::filesystem::path& path,
                                        const std::vector<std::string>& descriptions) {
  if (descriptions.empty()) {
    std::error_code ignored;
    std::filesystem::remove(path, ignored);
    return "";
  }
  KL_RETURN_IF_ERROR(WriteFileAtomically(path, fmt::format("{}\n", fmt::join(descriptions, "\n"))));
  return fmt::format("{}; {} lists all", SummarizeDescriptions(descriptions),
                     QuoteText(path.string()));
}

absl::StatusOr<BackupContents> BackupContents::Load(const BackupDirectory& directory,
                                                    v1::BackupIndex index, BackupDamage damage) {
  BackupContents contents(directory, std::move(index), std::move(damage));
  KL_RETURN_IF_ERROR(contents.VisitPages([&](const v1::BackupPage& page) {
    for (const v1::NameRange& range : page.tombstones()) {
      contents.AddTombstone(page.group(), range.begin(), range.end());
    }
    return absl::OkStatus();
  }));
  KL_RETURN_IF_ERROR(contents.VisitPages([&](const v1::BackupPage& page) {
    for (const v1::StoredObject& object : page.objects()) {
      if (contents.IsDeleted(page.group(), object.name())) continue;
      if (contents.HasDamagedResult(object)) {
        contents.damaged_job_names_.insert(object.name());
        continue;
      }
      KL_RETURN_IF_ERROR(contents.AddObject(page.group(), object));
      if (!contents.AddReferences(object).ok()) contents.has_unreadable_referrer_ = true;
    }
    return absl::OkStatus();
  }));
  std::erase_if(contents.missing_keys_,
                [&](const auto& key) { return contents.HasReferencedObject(key.second); });
  std::erase_if(contents.missing_payloads_,
                [&](const auto& entry) { return contents.HasName(entry.second.payload_name); });
  contents.AddOverflowGroups();
  KL_RETURN_IF_ERROR(contents.AddJobsOfUnlistedPages());
  return contents;
}

bool BackupContents::HasDamagedResult(const v1::StoredObject& object) const {
  if (damage_.lost_objects.empty() ||
      store::GetObjectKind(object.name()) != store::ObjectKind::kJobRecord) {
    return false;
  }
  const v1::JobRecord job = ReadJobRecord(object).value_or(v1::JobRecord());
  return std::ranges::any_of(job.results(), [&](const v1::ObjectReference& result) {
    return damage_.lost_objects.contains({result.name(), result.digest()});
  });
}

absl::Status BackupContents::AddJobsOfUnlistedPages() {
  if (damage_.unlisted_page_digests.empty()) return absl::OkStatus();
  return VisitPages([&](const v1::BackupPage& page) {
    for (const v1::StoredObject& object : page.objects()) {
      const std::string& name = object.name();
      if (!IsOfUnknownJob(name, store::GetNameSuccessor(name))) continue;
      damaged_job_names_.insert(GetJobRecordPrefix(GetTenantOfObject(name)) +
                                GetNameComponent(name, 3));
    }
    return absl::OkStatus();
  });
}

std::vector<std::string> BackupContents::ListDamagedObjects() const {
  std::set<std::string> names = damaged_job_names_;
  for (const auto& [name, digest] : damage_.lost_objects) {
    // A result counts with its job, and another page may have the same object.
    if (store::GetObjectKind(name) != store::ObjectKind::kResult && !HasObject(name, digest)) {
      names.insert(name);
    }
  }
  std::vector<std::string> descriptions;
  for (const std::string& name : names) {
    const std::string tenant_id = GetTenantOfObject(name);
    if (store::GetObjectKind(name) != store::ObjectKind::kJobRecord) {
      descriptions.push_back(name);
    } else if (!IsRecordOfDeletedJob(name)) {
      descriptions.push_back(fmt::format(
          "job {} of tenant {}", name.substr(GetJobRecordPrefix(tenant_id).size()), tenant_id));
    }
  }
  for (const std::string& digest : damage_.unlisted_page_digests) {
    descriptions.push_back("the unknown objects and deletions of page " + EncodeHex(digest));
  }
  return descriptions;
}

void BackupContents::AddOverflowGroups() {
  for (auto& [tenant_id, tenant] : tenants_) {
    if (!IsActive(tenant)) continue;
    std::set<uint32_t> groups = study_groups_[tenant_id];
    for (const uint32_t group : store::GetHomeGroups(tenant)) groups.erase(ResolveGroup(group));
    tenant.mutable_overflow_groups()->Add(groups.begin(), groups.end());
  }
}

bool BackupContents::IsRepeatableMessageWithoutPayload(const std::string& name) const {
  const auto entry = missing_payloads_.find(name);
  return entry != missing_payloads_.end() && !HasName(entry->second.closure_name);
}

std::vector<std::string> BackupContents::ListMissingPayloads() const {
  std::vector<std::string> missing;
  for (const auto& [message_name, reference] : missing_payloads_) {
    const std::string& name = reference.payload_name;
    const auto tenant = tenants_.find(GetTenantOfObject(name));
    if (tenant == tenants_.end() || !IsActive(tenant->second) ||
        IsRangeDeletedInAnyGroup(name, store::GetNameSuccessor(name)) ||
        std::ranges::count(index_.undecided_names(), name) > 0) {
      continue;
    }
    missing.push_back(DescribeMissingObject(
        name, fmt::format("study {} of tenant {}", reference.study_name, tenant->first)));
  }
  return missing;
}

uint32_t BackupContents::ResolveGroup(uint32_t group) const {
  return store::ResolveGroup(index_.groups(), group);
}

std::set<std::string> BackupContents::ListOtherShards() const {
  std::set<std::string> shards;
  for (const auto& [shard, tenant_ids] : tenant_ids_by_shard_) shards.insert(shard);
  for (const std::string& shard : node_directory_.removed_shards()) shards.erase(shard);
  shards.erase(kMainShard);
  return shards;
}

size_t BackupContents::HashReference(const v1::ObjectReference& reference) const {
  return HashLocation(ResolveGroup(reference.group()), reference.name(), reference.digest());
}

absl::StatusOr<v1::BackupPage> BackupContents::ReadPage(int page_index) const {
  KL_ASSIGN_OR_RETURN(v1::BackupPage page,
                      ReadRemainingPage(*directory_, damage_, index_.page_digests(page_index)));
  page.set_group(ResolveGroup(page.group()));
  return page;
}

void BackupContents::AddTombstone(uint32_t group, std::string begin, std::string end) {
  std::map<std::string, std::string>& ranges = tombstones_[group];
  for (auto range = ranges.lower_bound(begin); range != ranges.end() && range->second <= end;
       range = ranges.erase(range)) {
    begin = std::min(begin, range->second);
    end = std::max(end, range->first);
  }
  ranges.emplace(std::move(end), std::move(begin));
}

absl::Status BackupContents::AddObject(uint32_t group, const v1::StoredObject& object) {
  const std::string& name = object.name();
  object_hashes_.insert(HashObject(name, object.digest()));
  name_hashes_.insert(HashObject(name, ""));
  reference_hashes_.insert(HashLocation(group, name, object.digest()));
  if (name.starts_with(kRestoreRoot)) {
    KL_ASSIGN_OR_RETURN(const std::string bytes, ReadObject(object));
    KL_ASSIGN_OR_RETURN(restores_[name], ParseVersioned<v1::RestoreRecord, kRestoreRecordVersion>(
                                             "restore record", bytes));
  } else if (IsTenantRecordCopy(name)) {
    KL_ASSIGN_OR_RETURN(const v1::TenantRecord copy, ReadTenantRecord(object));
    tenant_ids_by_shard_[GetNameComponent(name, 1)].insert(copy.name());
    if (copy.location().state() == v1::TenantLocation::STUB) return absl::OkStatus();
    v1::TenantRecord& tenant = tenants_[copy.name()];
    if (copy.revision() >= tenant.revision()) tenant = copy;
  } else if (IsShardRecordCopy(name)) {
    shards_with_shard_record_.insert(GetNameComponent(name, 1));
    KL_ASSIGN_OR_RETURN(const std::string bytes, ReadObject(object));
    KL_ASSIGN_OR_RETURN(const auto shard, ParseVersioned<v1::ShardRecord, kShardRecordVersion>(
                                              "shard record", bytes));
    if (shard.directory().revision() > node_directory_.revision())
      node_directory_ = shard.directory();
  } else if (store::GetObjectKind(name) == store::ObjectKind::kStudy) {
    study_groups_[GetTenantOfObject(name)].insert(group);
    // Load removes the payloads that it finds.
    if (auto reference = FindPayloadReference(name))
      missing_payloads_[name] = *std::move(reference);
  } else if (IsManifestEntry(name)) {
    KL_ASSIGN_OR_RETURN(const std::string bytes, ReadObject(object));
    KL_ASSIGN_OR_RETURN(const auto entry,
                        ParseVersioned<v1::Manifest, kManifestVersion>("key record", bytes));
    // Load removes the keys that it finds.
    for (const v1::ManifestEntry& key : entry.keys()) {
      missing_keys_.emplace(name, key.object());
      referenced_hashes_.insert(HashReference(key.object()));
    }
  }
  return absl::OkStatus();
}

absl::Status BackupContents::AddReferences(const v1::StoredObject& object) {
  const store::ObjectKind kind = store::GetObjectKind(object.name());
  if (kind == store::ObjectKind::kJobRecord) {
    KL_ASSIGN_OR_RETURN(const v1::JobRecord job, ReadJobRecord(object));
    for (const v1::ObjectReference& result : job.results()) {
      referenced_hashes_.insert(HashReference(result));
    }
  } else if (kind == store::ObjectKind::kManifest &&
             GetNameComponent(object.name(), 4) == "manifests") {
    KL_ASSIGN_OR_RETURN(const std::string bytes, ReadObject(object));
    KL_ASSIGN_OR_RETURN(const auto manifest,
                        ParseVersioned<v1::Manifest, kManifestVersion>("manifest", bytes));
    for (const v1::ManifestEntry& key : manifest.keys()) {
      referenced_hashes_.insert(HashReference(key.object()));
    }
  }
  return absl::OkStatus();
}

bool BackupContents::IsUnreferenced(uint32_t group, const v1::StoredObject& object) const {
  return store::IsRelocatable(store::GetObjectKind(object.name())) && !has_unreadable_referrer_ &&
         !referenced_hashes_.contains(HashLocation(group, object.name(), object.digest()));
}

bool BackupContents::HasObject(std::string_view name, std::string_view digest) const {
  return object_hashes_.contains(HashObject(name, digest));
}

bool BackupContents::HasName(std::string_view name) const {
  return name_hashes_.contains(HashObject(name, ""));
}

bool BackupContents::HasReferencedObject(const v1::ObjectReference& reference) const {
  return reference_hashes_.contains(HashReference(reference));
}

bool BackupContents::IsRangeDeleted(uint32_t group, const std::string& begin,
                                    const std::string& end) const {
  const auto ranges = tombstones_.find(ResolveGroup(group));
  if (ranges == tombstones_.end()) return false;
  const auto range = ranges->second.lower_bound(end);
  return range != ranges->second.end() && range->second <= begin;
}

bool BackupContents::IsRangeDeletedInAnyGroup(const std::string& begin,
                                              const std::string& end) const {
  return std::ranges::any_of(
      tombstones_, [&](const auto& group) { return IsRangeDeleted(group.first, begin, end); });
}

bool BackupContents::IsDeleted(uint32_t group, const std::string& name) const {
  return IsRangeDeleted(group, name, store::GetNameSuccessor(name));
}

bool BackupContents::HasOwnTombstone(const std::string& name) const {
  const std::string end = store::GetNameSuccessor(name);
  return std::ranges::any_of(tombstones_, [&](const auto& group) {
    const auto range = group.second.find(end);
    return range != group.second.end() && range->second == name;
  });
}

bool BackupContents::IsRecordOfDeletedJob(const std::string& name) const {
  if (store::GetObjectKind(name) != store::ObjectKind::kJobRecord) return false;
  const auto tenant = tenants_.find(GetTenantOfObject(name));
  return tenant != tenants_.end() &&
         std::ranges::any_of(store::GetHomeGroups(tenant->second),
                             [&](uint32_t group) { return IsDeleted(group, name); });
}

bool BackupContents::IsOfUnknownJob(const std::string& begin, const std::string& end) const {
  if (store::GetObjectKind(begin) != store::ObjectKind::kResult) return false;
  const std::string tenant_id = GetTenantOfObject(begin);
  const std::string job_id = GetNameComponent(begin, 3);
  const std::string prefix = GetResultPrefix(tenant_id, job_id);
  if (!begin.starts_with(prefix) || end > GetPrefixEnd(prefix)) return false;
  const std::string record_name = GetJobRecordPrefix(tenant_id) + job_id;
  return !HasName(record_name) &&
         !IsRangeDeletedInAnyGroup(record_name, store::GetNameSuccessor(record_name));
}

bool BackupContents::IsRestorable(uint32_t group, const v1::StoredObject& object) const {
  return !IsDeleted(group, object.name()) && !missing_keys_.contains(object.name()) &&
         !IsUnreferenced(group, object) && !IsRecordOfDeletedJob(object.name()) &&
         !IsRepeatableMessageWithoutPayload(object.name()) &&
         !damaged_job_names_.contains(object.name()) &&
         !IsOfUnknownJob(object.name(), store::GetNameSuccessor(object.name()));
}

bool BackupContents::IsRestorable(const v1::NameRange& tombstone) const {
  return !IsOfUnknownJob(tombstone.begin(), tombstone.end());
}

absl::Status BackupContents::VisitPages(
    const std::function<absl::Status(v1::BackupPage)>& visit) const {
  for (int page_index = 0; page_index < index_.page_digests_size(); ++page_index) {
    KL_ASSIGN_OR_RETURN(v1::BackupPage page, ReadPage(page_index));
    KL_RETURN_IF_ERROR(visit(std::move(page)));
  }
  return absl::OkStatus();
}

absl::Status BackupContents::VisitObjects(const ObjectVisitor& visit) const {
  return VisitPages([&](const v1::BackupPage& page) {
    for (const v1::StoredObject& object : page.objects()) {
      if (IsRestorable(page.group(), object)) KL_RETURN_IF_ERROR(visit(page.group(), object));
    }
    return absl::OkStatus();
  });
}

absl::StatusOr<std::string> BackupContents::ReadObject(const v1::StoredObject& object) const {
  if (object.size() == object.content().size()) return object.content();
  return directory_->ReadContent(object.digest());
}

absl::StatusOr<v1::TenantRecord> BackupContents::ReadTenantRecord(
    const v1::StoredObject& object) const {
  KL_ASSIGN_OR_RETURN(const std::string bytes, ReadObject(object));
  return ParseVersioned<v1::TenantRecord, kTenantRecordVersion>("tenant record", bytes);
}

absl::StatusOr<v1::JobRecord> BackupContents::ReadJobRecord(const v1::StoredObject& object) const {
  KL_ASSIGN_OR_RETURN(const std::string bytes, ReadObject(object));
  return ParseVersioned<v1::JobRecord, kJobRecordVersion>("job record", bytes);
}

absl::StatusOr<v1::AuditBlock> BackupContents::ReadAuditBlock(
    const v1::StoredObject& object) const {
  KL_ASSIGN_OR_RETURN(const std::string frame, ReadObject(object));
  KL_ASSIGN_OR_RETURN(const std::string bytes,
                      metadata::DecompressBytes("audit block", frame, kMaxAuditBlockBytes));
  return ParseVersioned<v1::AuditBlock, kAuditBlockVersion>("audit block", bytes);
}

absl::StatusOr<std::vector<std::string>> BackupContents::ListMissingObjects() const {
  std::vector<std::string> missing;
  CheckRecordCopies(missing);
  for (const auto& [tenant_id, tenant] : tenants_) {
    if (IsActive(tenant)) CheckTenant(tenant, missing);
  }
  KL_RETURN_IF_ERROR(VisitObjects([&](uint32_t /*group*/, const v1::StoredObject& object) {
    return CheckObject(object, missing);
  }));
  return missing;
}

// A shard adopts its tenants only together with its shard record, and the operator's calls reach a
// tenant through its record or stub in the main shard.
void BackupContents::CheckRecordCopies(std::vector<std::string>& missing) const {
  for (const std::string& tenant_id : index_.tenant_ids()) {
    if (tenants_.contains(tenant_id)) continue;
    missing.push_back(fmt::format("the record of tenant {} (and so its jobs)", tenant_id));
  }
  for (const auto& [shard, tenant_ids] : tenant_ids_by_shard_) {
    if (!shards_with_shard_record_.contains(shard)) missing.push_back("the record of " + shard);
  }
  const auto main_shard = tenant_ids_by_shard_.find(std::string(kMainShard));
  for (const auto& [tenant_id, tenant] : tenants_) {
    if (IsActive(tenant) &&
        (main_shard == tenant_ids_by_shard_.end() || !main_shard->second.contains(tenant_id))) {
      missing.push_back(fmt::format("the record of tenant {} in {}", tenant_id, kMainShard));
    }
  }
}

void BackupContents::CheckTenant(const v1::TenantRecord& tenant,
                                 std::vector<std::string>& missing) const {
  if (tenant.has_current()) {
    CheckReference(tenant.current().manifest(), "the keys of tenant " + tenant.name(), missing);
  }
  if (tenant.has_prepared()) {
    // It has no manifest yet. Its activation commits the keys that have an entry.
    const std::string prefix =
        GetManifestEntryPrefix(tenant.name(), tenant.prepared().identity().secret_key_id());
    for (const auto& [entry_name, key] : missing_keys_) {
      if (!entry_name.starts_with(prefix)) continue;
      CheckReference(key, "the prepared keys of tenant " + tenant.name(), missing);
    }
  }
  for (const auto* circuits : {&tenant.circuits(), &tenant.pending_circuits()}) {
    for (const auto& [name, source] : *circuits) {
      // A subscription outlasts its model.
      if (IsCatalogObject(source.name()) && IsDeleted(source.group(), source.name())) continue;
      CheckReference(source, fmt::format("circuit {} of tenant {}", name, tenant.name()), missing);
    }
  }
  for (const v1::CatalogModel& model : tenant.models()) {
    if (model.is_withdrawn()) continue;
    CheckReference(model.source(),
                   fmt::format("version {} of model {}", model.version(), model.name()), missing);
  }
}

absl::Status BackupContents::CheckObject(const v1::StoredObject& object,
                                         std::vector<std::string>& missing) const {
  const auto entry = tenants_.find(GetTenantOfObject(object.name()));
  if (entry == tenants_.end() || !IsActive(entry->second)) return absl::OkStatus();
  const v1::TenantRecord& tenant = entry->second;
  if (object.name() == tenant.current().manifest().name()) {
    KL_ASSIGN_OR_RETURN(const std::string bytes, ReadObject(object));
    KL_ASSIGN_OR_RETURN(const auto manifest,
                        ParseVersioned<v1::Manifest, kManifestVersion>("manifest", bytes));
    for (const v1::ManifestEntry& key : manifest.keys()) {
      CheckReference(key.object(), "the keys of tenant " + tenant.name(), missing);
    }
  }
  if (store::GetObjectKind(object.name()) != store::ObjectKind::kJobRecord) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const v1::JobRecord job, ReadJobRecord(object));
  if (job.state() != v1::JOB_STATE_SUCCEEDED) return absl::OkStatus();
  const std::string referrer =
      fmt::format("job {} of tenant {}", job.header().job_id(), tenant.name());
  for (const v1::ObjectReference& result : job.results()) CheckReference(result, referrer, missing);
  // A client needs the plan to decrypt the results.
  const std::string& plan_digest = job.header().plan_digest();
  const std::string plan_name = GetPlanName(tenant.name(), plan_digest);
  if (!IsDeleted(tenant.home_group(), plan_name) && !HasObject(plan_name, plan_digest)) {
    missing.push_back(DescribeMissingObject(plan_name, referrer));
  }
  return absl::OkStatus();
}

void BackupContents::CheckReference(const v1::ObjectReference& reference, std::string_view referrer,
                                    std::vector<std::string>& missing) const {
  if (HasReferencedObject(reference)) return;
  missing.push_back(DescribeMissingObject(reference.name(), referrer));
}

}  // namespace keylease::deployment
