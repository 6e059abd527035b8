#include "deployment/backup/backup_writer.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/algorithm/container.h"
#include "absl/hash/hash.h"
#include "base/digest.h"
#include "base/status.h"
#include "deployment/backup/backup.h"
#include "deployment/backup/study_references.h"
#include "runtime/combinators.h"
#include "tenancy/object_names.h"

namespace keylease::deployment {
namespace {

using store::ObjectKind;

constexpr int kMaxAttemptCount = 20;
constexpr size_t kMaxConcurrentRangeCount = 2;
// A JobRange with fewer objects and tombstones is copied again, together with its neighbors.
constexpr uint64_t kMinSharedEntryCount = 250;
// A full block has about 10 kB. An AuditRange with fewer than half as many is copied again.
constexpr size_t kAuditRangeBlockCount = 32;

bool IsResult(ObjectKind kind) { return kind == ObjectKind::kResult; }
bool IsKey(ObjectKind kind) { return kind == ObjectKind::kKey; }
bool IsDefinitionExceptKey(ObjectKind kind) { return IsDefinition(kind) && !IsKey(kind); }
bool IsNothing(ObjectKind /*kind*/) { return false; }

// A study's payload is copied in the pass of the keys, which follows that of its message in every
// group.
ObjectKind GetPassKind(std::string_view name) {
  return IsStudyPayload(name) ? ObjectKind::kKey : store::GetObjectKind(name);
}

void AddToListing(const v1::BackupPage& page, store::RangeListing& listing) {
  for (const v1::StoredObject& object : page.objects()) {
    listing.objects.emplace_back(object.name(), object.digest());
  }
  for (const v1::NameRange& tombstone : page.tombstones()) {
    listing.tombstones.emplace_back(tombstone.begin(), tombstone.end());
  }
}

}  // namespace

bool IsJobRecord(ObjectKind kind) { return kind == ObjectKind::kJobRecord; }
bool IsDefinition(ObjectKind kind) { return !IsJobRecord(kind) && !store::IsPayload(kind); }

std::string FindMissedSuccessor(const store::ScanResult& scan) {
  std::string missed_name = scan.end;
  for (const NameRange& tombstone : scan.tombstones) {
    const std::string& name = tombstone.second;
    // An expiry of audit blocks ends just after the last one's name.
    const bool is_replacement =
        (name.starts_with(kRecordCopyRoot) || name.starts_with(kAuditRoot)) && name.back() != '\0';
    const auto has_name = [&](const store::Object& object) {
      return object.reference.name() == name;
    };
    const auto covers_name = [&](const NameRange& other) {
      return other.first <= name && name < other.second;
    };
    if (is_replacement && name < missed_name && absl::c_none_of(scan.objects, has_name) &&
        absl::c_none_of(scan.tombstones, covers_name)) {
      missed_name = name;
    }
  }
  return missed_name;
}

// A block is replaced by a greater name, so each range is compared or copied after its predecessor.
Task<absl::Status> BackupWriter::AddAuditLog(NameRange names, AuditRanges previous_ranges) {
  for (const v1::AuditRange& range : previous_ranges) {
    // The first comparison only lets changed ranges be divided again together with their neighbors.
    KL_CO_ASSIGN_OR_RETURN(bool is_unchanged, co_await IsUnchanged(range));
    if (is_unchanged && names.first < range.begin()) {
      const NameRange gap = {std::exchange(names.first, range.begin()), range.begin()};
      KL_CO_RETURN_IF_ERROR(co_await CopyAuditBlocks(gap));
      KL_CO_ASSIGN_OR_RETURN(is_unchanged, co_await IsUnchanged(range));
    }
    if (!is_unchanged) continue;
    names.first = range.end();
    AddPages(range, total_.index);
    *total_.index.add_audit_ranges() = range;
    shared_pages_.insert(range.page_digests().begin(), range.page_digests().end());
  }
  co_return co_await CopyAuditBlocks(std::move(names));
}

Task<absl::StatusOr<bool>> BackupWriter::IsUnchanged(const v1::AuditRange& range) {
  for (const uint32_t group : stores_.GetGroupIndexes()) {
    if (!range.digests().contains(group)) co_return false;
    KL_CO_ASSIGN_OR_RETURN(const std::string digest,
                           co_await stores_.GetRangeDigest(group, range.begin(), range.end()));
    if (digest != range.digests().at(group)) co_return false;
  }
  co_return true;
}

Task<absl::Status> BackupWriter::CopyAuditBlocks(NameRange names) {
  while (names.first < names.second) {
    NameRange bounds = names;
    for (const uint32_t group : stores_.GetGroupIndexes()) {
      KL_CO_ASSIGN_OR_RETURN(
          const store::ScanResult page,
          co_await stores_.Scan(group, bounds.first, bounds.second, kAuditRangeBlockCount));
      bounds.second = page.end;
    }
    const NameRanges ranges = {bounds};
    KL_CO_ASSIGN_OR_RETURN(Pass pass, co_await RunPass(ranges, IsDefinition, bounds));
    AddPass(pass);
    names.first = bounds.second;
    if (pass.index.object_count() < kAuditRangeBlockCount / 2) continue;
    v1::AuditRange& range = *total_.index.add_audit_ranges();
    range.set_begin(bounds.first);
    range.set_end(bounds.second);
    *range.mutable_digests() = ComputeDigests(pass);
    AddPages(pass.index, range);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> BackupWriter::AddJobs(std::vector<v1::TenantRecord> tenants,
                                         const JobRanges& shared_ranges) {
  for (const v1::TenantRecord& tenant : tenants) {
    KL_CO_ASSIGN_OR_RETURN(const JobRanges ranges,
                           co_await DivideOtherJobs(stores_, tenant, shared_ranges));
    job_ranges_.insert(job_ranges_.end(), ranges.begin(), ranges.end());
  }
  std::vector<Task<absl::Status>> copies;
  for (v1::JobRange& range : job_ranges_) copies.push_back(CopyJobs(range));
  co_return co_await WhenAllSucceed(runtime_, std::move(copies), kMaxConcurrentRangeCount);
}

Task<absl::Status> BackupWriter::FinishJobs(const JobRanges& shared_ranges) {
  for (v1::JobRange& range : job_ranges_) {
    KL_CO_RETURN_IF_ERROR((co_await CopyPart(range, GetRecordRange(range), IsNothing)).status());
    AddJobRange(range);
  }
  for (const v1::JobRange& range : shared_ranges) AddJobRange(range);
  AddPageDigests(shared_ranges, shared_pages_);
  co_return absl::OkStatus();
}

void BackupWriter::RemoveNewContent() const {
  for (const std::string& digest : new_digests_) directory_.RemoveContent(digest).IgnoreError();
}

Task<absl::Status> BackupWriter::AddDefinitions(NameRange records, NameRanges definitions) {
  const NameRanges record_ranges = {records};
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    KL_CO_ASSIGN_OR_RETURN(const Pass before, co_await RunPass(definitions, IsNothing));
    KL_CO_ASSIGN_OR_RETURN(const Pass first, co_await RunPass(record_ranges, IsDefinition));
    KL_CO_ASSIGN_OR_RETURN(const Pass second, co_await RunPass(definitions, IsDefinitionExceptKey));
    KL_CO_ASSIGN_OR_RETURN(const Pass third, co_await RunPass(definitions, IsKey));
    // A key can be deleted between the scan of `third` and its copy.
    KL_CO_ASSIGN_OR_RETURN(const Pass after, co_await RunPass(definitions, IsNothing));
    if (before.tombstone_hash != after.tombstone_hash) continue;
    AddPass(first);
    AddPass(second);
    AddPass(third);
    co_return absl::OkStatus();
  }
  co_return MakeError(ErrorCode::kUnavailable,
                      fmt::format("keys or circuits were deleted during each of {} attempts to "
                                  "copy them",
                                  kMaxAttemptCount));
}

Task<absl::Status> BackupWriter::AddRefusedObjects(const v1::GetShardResponse& shard,
                                                   KindFilter is_selected) {
  Pass pass{is_selected};
  std::map<uint32_t, v1::BackupPage> pages_by_group;
  for (const v1::RefusedObject& refused : shard.refused_objects()) {
    if (!is_selected(store::GetObjectKind(refused.name()))) continue;
    refused_names_.insert(refused.name());
    v1::BackupPage& page = pages_by_group[refused.group()];
    page.set_group(refused.group());
    page.set_is_from_coordinators(true);
    store::Object object;
    object.reference.set_name(refused.name());
    object.reference.set_size(refused.content().size());
    object.reference.set_digest(ComputeDigest(refused.content()));
    if (refused.content().size() > store::kMaxListedContentSize) {
      KL_CO_RETURN_IF_ERROR(
          co_await WriteContent(object.reference.digest(), Buffer(std::string(refused.content()))));
    } else {
      object.content = refused.content();
    }
    AddObject(std::move(object), page, pass);
    if (std::cmp_less(page.objects_size(), store::kMaxListLimit)) continue;
    KL_CO_RETURN_IF_ERROR(co_await WritePage(page, pass));
    pages_by_group.erase(refused.group());
  }
  for (const auto& [group, page] : pages_by_group) {
    KL_CO_RETURN_IF_ERROR(co_await WritePage(page, pass));
  }
  AddPass(pass);
  co_return absl::OkStatus();
}

void BackupWriter::AddPass(const Pass& pass) { AddPages(pass.index, total_.index); }

void BackupWriter::AddJobRange(const v1::JobRange& range) {
  AddPages(range, total_.index);
  if (range.object_count() + range.tombstone_count() < kMinSharedEntryCount) return;
  *total_.index.add_job_ranges() = range;
}

Task<absl::Status> BackupWriter::CopyJobs(v1::JobRange& range) {
  KL_CO_ASSIGN_OR_RETURN(*range.mutable_record_digests(),
                         co_await CopyPart(range, GetRecordRange(range), IsJobRecord));
  KL_CO_ASSIGN_OR_RETURN(*range.mutable_result_digests(),
                         co_await CopyPart(range, GetResultRange(range), IsResult));
  co_return absl::OkStatus();
}

Task<absl::StatusOr<BackupWriter::GroupDigests>> BackupWriter::CopyPart(v1::JobRange& range,
                                                                        NameRange names,
                                                                        KindFilter is_selected) {
  const NameRanges ranges = {names};
  KL_CO_ASSIGN_OR_RETURN(Pass pass, co_await RunPass(ranges, is_selected, names));
  AddPages(pass.index, range);
  range.set_tombstone_count(range.tombstone_count() + pass.tombstone_count);
  co_return ComputeDigests(pass);
}

BackupWriter::GroupDigests BackupWriter::ComputeDigests(Pass& pass) const {
  GroupDigests digests;
  for (const uint32_t group : stores_.GetGroupIndexes()) {
    digests[group] = store::ComputeRangeDigest(pass.bounds->first, pass.bounds->second,
                                               std::move(pass.listings_by_group[group]));
  }
  return digests;
}

Task<absl::StatusOr<BackupWriter::Pass>> BackupWriter::RunPass(NameRanges ranges,
                                                               KindFilter is_selected,
                                                               std::optional<NameRange> bounds) {
  Pass pass{.is_selected = is_selected, .bounds = std::move(bounds)};
  std::vector<Task<absl::Status>> groups;
  for (const uint32_t group : stores_.GetGroupIndexes()) {
    groups.push_back(CopyGroup(group, ranges, pass));
  }
  KL_CO_RETURN_IF_ERROR(co_await WhenAllSucceed(runtime_, std::move(groups)));
  co_return pass;
}

Task<absl::Status> BackupWriter::CopyGroup(uint32_t group, NameRanges ranges, Pass& pass) {
  for (auto& [begin, end] : ranges) {
    while (begin < end) {
      KL_CO_ASSIGN_OR_RETURN(
          store::ScanResult scan,
          co_await stores_.ScanDecidedNames(group, begin, end, pass.is_selected != IsNothing));
      for (const auto& [name, error] : scan.undecided_names) {
        if (pass.is_selected(GetPassKind(name)) &&
            !absl::c_linear_search(total_.index.undecided_names(), name)) {
          total_.index.add_undecided_names(name);
        }
      }
      KL_CO_ASSIGN_OR_RETURN(begin, co_await CopyPage(group, std::move(scan), pass));
    }
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<std::string>> BackupWriter::CopyPage(uint32_t group, store::ScanResult scan,
                                                         Pass& pass) {
  v1::BackupPage page;
  page.set_group(group);
  if (pass.is_selected == IsDefinition) scan.end = FindMissedSuccessor(scan);
  // The whole tombstone at the start of a tenant's audit log shows which events have expired.
  const bool clips_tombstones = pass.bounds && pass.is_selected != IsDefinition;
  for (const auto& [begin, end] : scan.tombstones) {
    // The definitions' ranges include the jobs of a tenant that is newer than the backup.
    if (IsDefinition(store::GetObjectKind(begin))) {
      pass.tombstone_hash += absl::Hash<NameRange>()({begin, end});
    }
    v1::NameRange& tombstone = *page.add_tombstones();
    tombstone.set_begin(clips_tombstones ? std::max(begin, pass.bounds->first) : begin);
    tombstone.set_end(clips_tombstones ? std::min(end, pass.bounds->second) : end);
  }
  std::vector<Task<absl::Status>> copies;
  uint64_t max_size = 0;
  for (store::Object& object : scan.objects) {
    const std::string& name = object.reference.name();
    if (name >= scan.end || !pass.is_selected(GetPassKind(name))) continue;
    if (refused_names_.contains(name)) continue;
    max_size = std::max(max_size, object.reference.size());
    copies.push_back(CopyObject(std::move(object), page, pass, scan.end));
  }
  KL_CO_RETURN_IF_ERROR(
      co_await WhenAllSucceed(runtime_, std::move(copies), GetTransferConcurrency(max_size)));
  if (page.objects().empty() && page.tombstones().empty()) co_return scan.end;
  pass.tombstone_count += page.tombstones_size();
  if (pass.bounds) AddToListing(page, pass.listings_by_group[group]);
  KL_CO_RETURN_IF_ERROR(co_await WritePage(page, pass));
  co_return scan.end;
}

Task<absl::Status> BackupWriter::WritePage(const v1::BackupPage& page, Pass& pass) {
  Buffer bytes(page.SerializeAsString());
  std::string digest = ComputeDigest(bytes.GetView());
  pass.index.add_page_digests(digest);
  KL_CO_RETURN_IF_ERROR(co_await WriteContent(digest, std::move(bytes)));
  auto write_listing = [&directory = directory_, digest, page] {
    return directory.WriteListing(digest, page);
  };
  co_return co_await RunOnPool(runtime_, Pool::kDisk, std::move(write_listing));
}

Task<absl::Status> BackupWriter::CopyObject(store::Object object, v1::BackupPage& page, Pass& pass,
                                            std::string& next_name) {
  const v1::ObjectReference& reference = object.reference;
  if (reference.size() > store::kMaxListedContentSize &&
      needs_content_(store::GetObjectKind(reference.name()))) {
    const absl::StatusOr<bool> is_copied = co_await CopyContent(reference);
    // ListMissingObjects reports it if a record refers to it.
    if (is_copied.ok() && !*is_copied) co_return absl::OkStatus();
    const absl::Status& status = is_copied.status();
    const bool is_deleted = HasErrorCode(status, ErrorCode::kDeleted);
    // A record or an audit block is replaced by a greater name, which the page may lack.
    if (is_deleted && pass.is_selected == IsDefinition)
      next_name = std::min(next_name, reference.name());
    // A restore must know that the object was deleted.
    if (is_deleted && pass.is_selected != IsDefinition) {
      v1::NameRange& tombstone = *page.add_tombstones();
      tombstone.set_begin(reference.name());
      tombstone.set_end(store::GetNameSuccessor(reference.name()));
    }
    if (!status.ok()) co_return is_deleted ? absl::OkStatus() : status;
  }
  AddObject(std::move(object), page, pass);
  co_return absl::OkStatus();
}

void BackupWriter::AddObject(store::Object object, v1::BackupPage& page, Pass& pass) {
  const v1::ObjectReference& reference = object.reference;
  v1::StoredObject& stored = *page.add_objects();
  stored.set_name(reference.name());
  stored.set_size(reference.size());
  stored.set_digest(reference.digest());
  stored.set_content(std::move(object.content));
  pass.index.set_object_count(pass.index.object_count() + 1);
  pass.index.set_byte_count(pass.index.byte_count() + reference.size());
}

Task<absl::StatusOr<bool>> BackupWriter::CopyContent(v1::ObjectReference reference) {
  const std::string& digest = reference.digest();
  if (verified_digests_.contains(digest)) co_return true;
  const bool is_intact = co_await RunOnPool(
      runtime_, Pool::kDisk,
      [&directory = directory_, digest] { return directory.ReadContent(digest).ok(); });
  if (!is_intact) {
    absl::StatusOr<Buffer> content = co_await stores_.Get(reference);
    if (HasErrorCode(content.status(), ErrorCode::kNotFound)) co_return false;
    KL_CO_RETURN_IF_ERROR(content.status());
    KL_CO_RETURN_IF_ERROR(co_await WriteContent(digest, *std::move(content)));
  }
  verified_digests_.insert(digest);
  co_return true;
}

Task<absl::Status> BackupWriter::WriteContent(std::string digest, Buffer content) {
  if (!directory_.HasContent(digest)) new_digests_.push_back(digest);
  return RunOnPool(
      runtime_, Pool::kDisk,
      [&directory = directory_, digest = std::move(digest), content = std::move(content)] {
        return directory.WriteContent(digest, content.GetView());
      });
}

}  // namespace keylease::deployment
