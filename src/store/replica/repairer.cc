#include "store/replica/repairer.h"

#include "base/logging.h"
#include "base/metrics.h"
#include "base/object_names.h"
#include "runtime/await.h"
#include "runtime/periodic_thread.h"

namespace keylease::store {
namespace {

constexpr std::chrono::milliseconds kRepairInterval{100};
constexpr std::chrono::seconds kRepairRetryDelay{1};
// Further requests are dropped; the next scrub or read repeats them.
constexpr size_t kMaxRequestedNameCount = 100'000;
constexpr size_t kScrubPageSize = 64;
// Scrubbing counts a smaller object as this size, for its seek.
constexpr uint64_t kMinScrubCostBytes = 32 << 10;

// Returns no object if `peer` has none under `name`.
absl::StatusOr<std::optional<v1::StoredObject>> FindAtPeer(Peer& peer, const std::string& name) {
  v1::StoreRequest request;
  *request.mutable_scan()->mutable_range() = MakeRange(name);
  request.mutable_scan()->set_limit(1);
  KL_ASSIGN_OR_RETURN(const v1::StoreResponse response, peer.Call(std::move(request)));
  if (response.page().objects().empty()) return std::nullopt;
  return response.page().objects(0);
}

}  // namespace

Repairer::Repairer(LocalStore& store, Committer& committer, std::array<Peer*, 2> peers,
                   const StoreOptions& options)
    : store_(store),
      committer_(committer),
      peers_(peers),
      options_(options),
      repair_thread_(StartPeriodicThread([this](const std::stop_token& stop) {
        RepairRequestedObjects(stop);
        return kRepairInterval;
      })),
      scrub_thread_(StartPeriodicThread([this](const std::stop_token& stop) {
        // Only the index can fail here, and LocalStore::MaintainDisk reports that.
        ScrubAllObjects(stop).IgnoreError();
        return options_.scrub_interval;
      })) {}

void Repairer::RequestRepair(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (requested_names_.size() < kMaxRequestedNameCount) requested_names_.insert(name);
}

void Repairer::ReportLostSegments(const std::set<uint64_t>& segments) {
  const std::lock_guard lock(mutex_);
  lost_segments_.insert(segments.begin(), segments.end());
  if (!segments.empty()) lacks_objects_ = true;
}

absl::Status Repairer::RequestKnownRepairs() {
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                      store_.GetIndex().ListNamesWithoutContent("", kMaxListLimit));
  for (const std::string& name : names) RequestRepair(name);
  std::unique_lock lock(mutex_);
  const std::set<uint64_t> segments = std::exchange(lost_segments_, {});
  lock.unlock();
  if (!names.empty()) lacks_objects_ = true;
  v1::NameRange range = MakeRange("", GetPrefixEnd(""));
  while (!segments.empty() && range.begin() < range.end()) {
    KL_ASSIGN_OR_RETURN(const IndexPage page, store_.GetIndex().Scan(range, kMaxListLimit));
    for (const auto& [name, entry] : page.objects) {
      if (segments.contains(entry.segment())) RequestRepair(name);
    }
    range.set_begin(page.end);
  }
  return absl::OkStatus();
}

void Repairer::RepairRequestedObjects(const std::stop_token& stop) {
  RequestKnownRepairs().IgnoreError();
  std::unique_lock lock(mutex_);
  const std::set<std::string> names = std::exchange(requested_names_, {});
  lock.unlock();
  bool has_retries = false;
  for (const std::string& name : names) {
    if (stop.stop_requested()) return;
    const absl::Status status = RepairObject(name);
    if (status.ok() || HasErrorCode(status, ErrorCode::kDeleted)) continue;
    RequestRepair(name);
    has_retries = true;
  }
  if (!has_retries) lacks_objects_ = false;
  if (has_retries) SleepUnlessStopped(kRepairRetryDelay, stop);
}

absl::Status Repairer::RepairObject(const std::string& name) {
  KL_ASSIGN_OR_RETURN(const NameState local, store_.GetIndex().FindName(name));
  if (local.is_deleted) return absl::OkStatus();
  // A reader may have found bytes that are corrupt only in the page cache.
  if (local.entry) store_.EvictFromPageCache(*local.entry);
  if (local.entry && HasErrorCode(store_.VerifyContent(*local.entry), ErrorCode::kDataLoss)) {
    lacks_objects_ = true;
    return CopyFromAnyPeer(DescribeObject(name, *local.entry), ConflictPolicy::kKeepExisting);
  }

  absl::Status status;
  std::vector<v1::StoredObject> versions;
  for (Peer* peer : peers_) {
    const auto version = FindAtPeer(*peer, name);
    status.Update(version.status());
    if (version.ok() && *version) versions.push_back(**version);
    if (!versions.empty() && !local.entry) {
      return CopyFromAnyPeer(versions.front(), ConflictPolicy::kKeepExisting);
    }
    if (!versions.empty() && versions.back().digest() == local.entry->digest()) {
      return absl::OkStatus();
    }
  }
  // Only content that a quorum holds can have been acknowledged.
  if (versions.size() < kQuorumSize || versions[0].digest() != versions[1].digest()) return status;
  return CopyFromAnyPeer(versions.front(), ConflictPolicy::kReplaceExisting);
}

absl::Status Repairer::CopyFromAnyPeer(const v1::StoredObject& object, ConflictPolicy policy) {
  static prometheus::Counter& repair_count =
      GetCounter("store_repairs_total", "Missing or corrupt objects fetched again from a peer");
  KL_RETURN_IF_ERROR(store_.CheckFreeSpace(object));
  absl::Status status;
  for (Peer* peer : peers_) {
    auto content = AwaitResult<absl::StatusOr<std::string>>(
        [&](auto done) { peer->FetchAsync(object, done); });
    if (!content.ok()) {
      if (!IsRetryable(status)) status = content.status();
      continue;
    }
    KL_RETURN_IF_ERROR(AwaitResult<absl::Status>([&](auto done) {
      committer_.CommitAsync(
          ObjectWrite{object, std::make_shared<std::string>(*std::move(content)), policy}, done);
    }));
    repair_count.Increment();
    LogEvent(LogLevel::kWarning, "object_repaired", {{"object", object.name()}});
    return absl::OkStatus();
  }
  return status;
}

absl::Status Repairer::ScrubAllObjects(const std::stop_token& stop) {
  static prometheus::Counter& scrubbed_bytes =
      GetCounter("store_scrubbed_bytes_total", "Content bytes verified by scrubbing");
  KL_RETURN_IF_ERROR(store_.GetIndex().VerifyChecksums());
  v1::NameRange range = MakeRange("", GetPrefixEnd(""));
  while (range.begin() < range.end() && !stop.stop_requested()) {
    KL_ASSIGN_OR_RETURN(const IndexPage page, store_.GetIndex().Scan(range, kScrubPageSize));
    for (const auto& [name, entry] : page.objects) {
      // RepairObject reads the entry again, so an object deleted meanwhile is not reported.
      if (!store_.VerifyContent(entry).ok()) RequestRepair(name);
      scrubbed_bytes.Increment(static_cast<double>(entry.size()));
      const uint64_t cost = std::max(entry.size(), kMinScrubCostBytes);
      const std::chrono::nanoseconds pause(cost * std::nano::den / options_.scrub_bytes_per_second);
      if (!SleepUnlessStopped(pause, stop)) break;
    }
    range.set_begin(page.end);
  }
  return absl::OkStatus();
}

}  // namespace keylease::store
