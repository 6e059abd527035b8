#include "store/replica/repairer.h"

#include <algorithm>

#include "base/logging.h"
#include "base/metrics.h"
#include "runtime/backoff.h"
#include "store/client/abstention.h"
#include "store/client/object_kind.h"
#include "store/replica/batch_copy.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

// Beyond these counts a name is dropped. The next scrub or read requests it again.
constexpr size_t kMaxConcurrentRequestCount = 4096;
constexpr size_t kMaxRememberedNameCount = 100'000;
constexpr size_t kRepairPageSize = 256;
// The names that one pass of batches covers.
constexpr size_t kBatchPassNameCount = 16'384;
// Fewer objects are repaired one by one, which asks both peers at once and logs each name.
constexpr size_t kMinBatchObjectCount = 16;
constexpr uint64_t kMaxCopyBytes = uint64_t{128} << 20;
constexpr Backoff::Options kRetryBackoff{std::chrono::milliseconds(100), std::chrono::seconds(4)};
constexpr std::chrono::seconds kRefusalCheckInterval{4};
// Scrubbing counts a smaller object as this size, for its seek.
constexpr uint64_t kMinScrubCostBytes = 32 << 10;
constexpr uint64_t kScrubStepBytes = uint64_t{1} << 20;

prometheus::Counter& GetRepairCounter() {
  static prometheus::Counter& counter =
      GetCounter("store_repairs_total", "Missing or corrupt objects fetched again from a peer");
  return counter;
}

// Returns the objects of `names` that have no content here, or whose segment is unreadable.
absl::StatusOr<std::vector<v1::StoredObject>> FindAbsentContent(
    LocalStore& store, const std::vector<std::string>& names) {
  std::vector<v1::StoredObject> objects;
  std::map<uint64_t, bool> is_lost_by_segment;
  for (const std::string& name : names) {
    KL_ASSIGN_OR_RETURN(const auto entry, store.GetIndex().FindEntry(name));
    if (!entry) continue;
    if (entry->segment() != 0 && !is_lost_by_segment.contains(entry->segment())) {
      is_lost_by_segment[entry->segment()] =
          HasErrorCode(store.ReadContent(*entry, 0, 1).status(), ErrorCode::kDataLoss);
    }
    if (!HasContent(*entry) || is_lost_by_segment[entry->segment()]) {
      objects.push_back(DescribeObject(name, *entry));
    }
  }
  return objects;
}

struct LocalCopy {
  NameState state;
  bool is_intact = false;
};

absl::StatusOr<LocalCopy> ExamineCopy(LocalStore& store, const std::string& name) {
  KL_ASSIGN_OR_RETURN(NameState state, store.GetIndex().FindName(name));
  if (!state.entry) return LocalCopy{std::move(state)};
  // A reader may have found bytes that are corrupt only in the page cache.
  store.EvictFromPageCache(*state.entry);
  const absl::Status status = store.VerifyContent(*state.entry);
  if (!HasErrorCode(status, ErrorCode::kDataLoss)) KL_RETURN_IF_ERROR(status);
  return LocalCopy{std::move(state), status.ok()};
}

absl::StatusOr<std::vector<std::string>> SelectUnacknowledgedNames(
    LocalStore& store, const std::vector<std::string>& names, const RefusalBounds& bounds) {
  std::vector<std::string> selected_names;
  for (const std::string& name : names) {
    KL_ASSIGN_OR_RETURN(const NameState state, store.GetIndex().FindName(name));
    if (state.entry && IsUnacknowledged(name, *state.entry, bounds)) {
      selected_names.push_back(name);
    }
  }
  return selected_names;
}

struct ScrubStep {
  std::vector<std::string> suspect_names;
  uint64_t verified_bytes = 0;
  uint64_t cost_bytes = 0;
  // Where the next step starts.
  std::string end;
};

absl::StatusOr<ScrubStep> ScrubObjects(LocalStore& store, const v1::NameRange& range) {
  KL_ASSIGN_OR_RETURN(const IndexPage page,
                      store.GetIndex().Scan(range, kScrubStepBytes / kMinScrubCostBytes));
  ScrubStep step{.end = page.end};
  for (const auto& [name, entry] : page.objects) {
    if (step.cost_bytes >= kScrubStepBytes) {
      step.end = name;
      break;
    }
    if (HasContent(entry) && !store.VerifyContent(entry).ok()) step.suspect_names.push_back(name);
    step.verified_bytes += entry.size();
    step.cost_bytes += std::max(entry.size(), kMinScrubCostBytes);
  }
  return step;
}

}  // namespace

Repairer::Repairer(Runtime& runtime, AsyncStore& store, std::array<Peer, 2>& peers,
                   const StoreOptions& options, GroupView group)
    : runtime_(runtime),
      store_(store),
      peers_(peers),
      options_(options),
      group_(std::move(group)),
      copy_budget_(runtime, kMaxCopyBytes),
      work_added_(runtime) {
  // An alert needs a sample from before the first repair.
  GetRepairCounter();
  tasks_.Spawn(RunRetries());
  tasks_.Spawn(RunScrubber());
}

void Repairer::RequestRepair(const std::string& name) {
  if (names_in_progress_.size() >= kMaxConcurrentRequestCount) return;
  tasks_.Spawn(IgnoreResult(RepairOnce(name)));
}

void Repairer::ReportConflict(const std::string& name) {
  uncompared_names_.insert(name);
  failed_names_.insert(name);
  work_added_.NotifyAll();
  RequestRepair(name);
}

void Repairer::ReportMissingContent() {
  may_lack_content_ = true;
  ++missing_content_report_count_;
  work_added_.NotifyAll();
}

void Repairer::ReportLostSegments() {
  if (!store_.GetLostSegments().empty()) work_added_.NotifyAll();
}

void Repairer::ReportReachability(std::array<bool, 2> is_reachable) {
  Peer* const peer =
      is_reachable[0] == is_reachable[1] ? nullptr : &peers_[is_reachable[0] ? 0 : 1];
  if (std::exchange(only_reachable_peer_, peer) != peer) {
    refusal_task_.reset();
    if (peer != nullptr) refusal_task_.emplace().Spawn(RunRefusalChecks(*peer));
  }
  if (!is_reachable[0] || !is_reachable[1] || refused_names_.empty()) return;
  // The peer that has returned lists these objects, and every quorum must agree with it.
  for (const std::string& name : std::exchange(refused_names_, {})) {
    store_.GetDanglingNames().erase(name);
  }
  ReportMissingContent();
}

void Repairer::RecordRepair(const std::string& name) {
  if (!uncompared_names_.contains(name)) failed_names_.erase(name);
  undecided_names_.erase(name);
  damaged_names_.erase(name);
  store_.GetDanglingNames().erase(name);
}

Task<absl::Status> Repairer::RepairOnce(std::string name) {
  if (!names_in_progress_.insert(name).second) co_return absl::OkStatus();
  const absl::Status status = co_await RepairObject(name);
  names_in_progress_.erase(name);
  if (status.ok() || HasErrorCode(status, ErrorCode::kDeleted)) {
    RecordRepair(name);
    co_return absl::OkStatus();
  }
  if (failed_names_.size() >= kMaxRememberedNameCount) {
    if (!failed_names_.contains(name)) damaged_names_.erase(name);
  } else if (failed_names_.insert(name).second) {
    if (HasErrorCode(status, ErrorCode::kDataLoss)) {
      LogEvent(LogLevel::kError, "object_repair_failed", {{"object", name}, {"error", status}});
    }
    work_added_.NotifyAll();
  }
  co_return status;
}

Task<absl::Status> Repairer::RepairObject(std::string name) {
  // Read before the entry, which may precede the recovery.
  const bool may_be_recovered = store_.GetRecoverableContent().MayContain(name);
  KL_CO_ASSIGN_OR_RETURN(const LocalCopy local, co_await store_.Call([name](LocalStore& store) {
    return ExamineCopy(store, name);
  }));
  const std::optional<v1::ObjectEntry>& entry = local.state.entry;
  if (!entry) uncompared_names_.erase(name);
  if (local.state.is_deleted) co_return absl::OkStatus();
  // Only the catch-up can tell which version an earlier process may have acknowledged.
  if (!entry && HasSeveralWriters(GetObjectKind(name)) && !group_.is_caught_up()) {
    co_return absl::OkStatus();
  }
  absl::Status status;
  std::set<std::string>& dangling_names = store_.GetDanglingNames();
  if (!entry || HasContent(*entry)) dangling_names.erase(name);
  if (entry && !local.is_intact) {
    if (!dangling_names.contains(name)) damaged_names_.insert(name);
    status = MakeObjectError(ErrorCode::kDataLoss, name, "has no intact copy on any peer");
  }

  // Both peers are queried at once, so that a paused one delays nothing that the other can supply.
  using Version = absl::StatusOr<std::optional<v1::StoredObject>>;
  AsyncQueue<std::pair<Peer*, Version>> versions(runtime_);
  TaskGroup queries;
  for (Peer& peer : peers_) {
    queries.Spawn(ForwardResult(peer.FindObject(name), [&versions, &peer](Version version) {
      versions.Push({&peer, std::move(version)});
    }));
  }
  std::vector<v1::StoredObject> other_versions;
  // One of them whose content a peer has.
  std::optional<std::pair<Peer*, v1::StoredObject>> replacement;
  size_t absent_count = 0;
  size_t lacking_replica_count = entry && !HasContent(*entry) ? 1 : 0;
  for (size_t count = 0; count < peers_.size(); ++count) {
    const auto [peer, version] = co_await versions.Pop();
    if (!version.ok()) status = version.status();
    if (version.ok() && (!*version || (*version)->lacks_content())) ++lacking_replica_count;
    if (version.ok() && !*version) ++absent_count;
    if (!version.ok() || !*version) continue;
    if (entry && (*version)->digest() != entry->digest()) {
      other_versions.push_back(**version);
      if ((*version)->lacks_content()) continue;
      ++lacking_replica_count;
      replacement.emplace(peer, **version);
      continue;
    }
    if (entry) uncompared_names_.erase(name);
    if (!(*version)->lacks_content() && dangling_names.erase(name) > 0) ReportMissingContent();
    if (local.is_intact) co_return absl::OkStatus();
    if (entry && (*version)->lacks_content()) continue;
    status = co_await CopyObject(*peer, **version, ConflictPolicy::kKeepExisting);
    if (status.ok() || HasErrorCode(status, ErrorCode::kDeleted) ||
        HasErrorCode(status, ErrorCode::kDiskFull)) {
      co_return status;
    }
  }
  // As after a write that only one replica accepted, whose disk was then lost.
  bool is_dangling = lacking_replica_count == kReplicaCount && !may_be_recovered;
  if (is_dangling && group_.is_candidate) is_dangling = co_await IsRefusedByPeers(name);
  if (is_dangling && dangling_names.size() < kMaxRememberedNameCount) {
    dangling_names.insert(name);
    damaged_names_.erase(name);
  }
  // The repetition of a refused write may have other content.
  if (is_dangling && replacement) {
    co_return co_await CopyObject(*replacement->first, replacement->second,
                                  ConflictPolicy::kReplaceIfContentIsMissing);
  }
  if (absent_count == peers_.size()) uncompared_names_.erase(name);
  if (other_versions.size() < kQuorumSize) co_return status;
  // Only content that a quorum holds can have been acknowledged.
  if (other_versions[0].digest() == other_versions[1].digest()) {
    co_return co_await ReplaceVersion(std::move(other_versions[0]));
  }
  uncompared_names_.erase(name);
  if (!local.is_intact) co_return status;
  status = co_await ChooseAmongThreeVersions(DescribeObject(name, *entry), other_versions);
  if (!status.ok() && failed_names_.contains(name) && undecided_names_.insert(name).second) {
    LogEvent(LogLevel::kError, "object_undecided", {{"object", name}, {"error", status}});
  }
  co_return status;
}

// An acknowledged version keeps two copies, or one and an abstention, so none of these was. Every
// store chooses the least digest, also one that returns to an old disk.
Task<absl::Status> Repairer::ChooseAmongThreeVersions(v1::StoredObject local_version,
                                                      std::vector<v1::StoredObject> peer_versions) {
  const std::string& name = local_version.name();
  std::vector<v1::StoredObject> versions = std::move(peer_versions);
  versions.push_back(local_version);
  if (std::ranges::any_of(versions, IsAbstention)) {
    co_return MakeObjectError(ErrorCode::kFailedPrecondition, name,
                              "has two versions, either of which a lost disk may have had");
  }
  bool may_choose = std::ranges::none_of(versions, &v1::StoredObject::lacks_content) &&
                    co_await group_.are_all_slots_in_sync();
  for (Peer& peer : peers_) {
    if (!may_choose) break;
    const absl::StatusOr<v1::StoreResponse> response = co_await peer.Call({});
    may_choose = response.ok() && response->is_serving();
  }
  if (!may_choose) {
    co_return MakeObjectError(ErrorCode::kUnavailable, name,
                              "has three versions, and not all stores are in sync");
  }
  const v1::StoredObject& chosen =
      *std::ranges::min_element(versions, {}, &v1::StoredObject::digest);
  if (chosen.digest() == local_version.digest()) co_return absl::OkStatus();
  co_return co_await ReplaceVersion(chosen);
}

Task<absl::Status> Repairer::ReplaceVersion(v1::StoredObject version) {
  absl::Status status;
  for (Peer& peer : peers_) {
    status = co_await CopyObject(peer, version, ConflictPolicy::kReplaceExisting);
    if (!status.ok()) continue;
    uncompared_names_.erase(version.name());
    break;
  }
  co_return status;
}

Task<absl::Status> Repairer::CopyObject(Peer& peer, v1::StoredObject object,
                                        ConflictPolicy policy) {
  const Semaphore::Permit permit = co_await copy_budget_.Acquire(object.size());
  KL_CO_RETURN_IF_ERROR(
      co_await store_.Call([object](LocalStore& store) { return store.CheckFreeSpace(object); }));
  KL_CO_ASSIGN_OR_RETURN(Buffer content, co_await peer.FetchContent(object));
  KL_CO_RETURN_IF_ERROR(
      co_await store_.Commit(ObjectWrite{object, std::move(content), policy}, Urgency::kUrgent));
  GetRepairCounter().Increment();
  LogEvent(LogLevel::kWarning, "object_repaired", {{"object", object.name()}});
  co_return absl::OkStatus();
}

Task<std::set<std::string>> Repairer::RepairInBatches(std::vector<std::string> names) {
  std::set<std::string> repaired_names;
  // No reachable peer had these at the last attempt.
  std::erase_if(names,
                [&](const std::string& name) { return store_.GetDanglingNames().contains(name); });
  if (names.size() < kMinBatchObjectCount) co_return repaired_names;
  auto absent_objects = co_await store_.Call(
      [names = std::move(names)](LocalStore& store) { return FindAbsentContent(store, names); });
  if (!absent_objects.ok()) co_return repaired_names;
  // Each peer is asked for one half, and then for what the other has not supplied.
  std::array<std::vector<v1::StoredObject>, 2> halves;
  for (size_t index = 0; index < absent_objects->size(); ++index) {
    halves[2 * index / absent_objects->size()].push_back(std::move((*absent_objects)[index]));
  }
  std::vector<Task<void>> copies;
  for (const size_t peer_index : {0, 1}) {
    copies.push_back(CopyFromPeers(peer_index, std::move(halves[peer_index]), repaired_names));
  }
  co_await WhenAll(runtime_, std::move(copies));
  if (!repaired_names.empty()) {
    LogEvent(LogLevel::kWarning, "objects_repaired", {{"count", repaired_names.size()}});
  }
  co_return repaired_names;
}

Task<void> Repairer::CopyFromPeers(size_t first_peer_index, std::vector<v1::StoredObject> objects,
                                   std::set<std::string>& repaired_names) {
  for (const size_t peer_index : {first_peer_index, 1 - first_peer_index}) {
    Peer& peer = peers_[peer_index];
    if (only_reachable_peer_ != nullptr && only_reachable_peer_ != &peer) continue;
    const BatchCopyOutcome outcome =
        co_await CopyInBatches(runtime_, store_, peer, objects, /*is_serving=*/true);
    GetRepairCounter().Increment(static_cast<double>(outcome.object_count));
    std::vector<v1::StoredObject> remaining_objects;
    for (size_t index = 0; index < objects.size(); ++index) {
      if (outcome.is_copied[index]) {
        RecordRepair(objects[index].name());
        repaired_names.insert(objects[index].name());
      } else {
        remaining_objects.push_back(std::move(objects[index]));
      }
    }
    objects = std::move(remaining_objects);
  }
}

Task<absl::Status> Repairer::RepairNames(std::vector<std::string> names) {
  for (std::span<std::string> rest = names; !rest.empty();) {
    const std::span<std::string> pass = rest.first(std::min(rest.size(), kBatchPassNameCount));
    rest = rest.subspan(pass.size());
    std::vector<std::string> pass_names(pass.begin(), pass.end());
    const std::set<std::string> repaired_names = co_await RepairInBatches(pass_names);
    std::erase_if(pass_names,
                  [&](const std::string& name) { return repaired_names.contains(name); });
    KL_CO_RETURN_IF_ERROR(co_await RepairIndividually(std::move(pass_names)));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> Repairer::RepairIndividually(std::vector<std::string> names) {
  for (size_t begin = 0; begin < names.size(); begin += kRepairPageSize) {
    std::vector<Task<absl::Status>> repairs;
    for (size_t index = begin; index < std::min(begin + kRepairPageSize, names.size()); ++index) {
      repairs.push_back(RepairOnce(std::move(names[index])));
    }
    for (const absl::Status& status : co_await WhenAll(runtime_, std::move(repairs))) {
      if (HasErrorCode(status, ErrorCode::kDiskFull)) co_return status;
    }
  }
  co_return absl::OkStatus();
}

Task<void> Repairer::RunRetries() {
  for (Backoff backoff(runtime_, kRetryBackoff);; co_await backoff.Wait()) {
    while (!may_lack_content_ && store_.GetLostSegments().empty() && failed_names_.empty()) {
      backoff.Reset();
      co_await work_added_.Wait();
    }
    // A full disk is reported by the status, and a failure of the index by its maintenance.
    co_await IgnoreResult(RepairNames({failed_names_.begin(), failed_names_.end()}));
    if (!store_.GetLostSegments().empty()) co_await IgnoreResult(RepairLostSegments());
    if (may_lack_content_) co_await IgnoreResult(RepairMissingContent());
  }
}

Task<absl::Status> Repairer::RepairLostSegments() {
  const std::set<uint64_t> segments = store_.GetLostSegments();
  for (v1::NameRange range = MakeRange("", GetPrefixEnd("")); range.begin() < range.end();) {
    KL_CO_ASSIGN_OR_RETURN(const IndexPage page, co_await store_.Call([range](LocalStore& store) {
      return store.GetIndex().Scan(range, kBatchPassNameCount);
    }));
    std::vector<std::string> names;
    for (const auto& [name, entry] : page.objects) {
      if (segments.contains(entry.segment())) names.push_back(name);
    }
    KL_CO_RETURN_IF_ERROR(co_await RepairNames(std::move(names)));
    range.set_begin(page.end);
  }
  for (const uint64_t segment : segments) store_.GetLostSegments().erase(segment);
  co_return absl::OkStatus();
}

Task<absl::Status> Repairer::RepairMissingContent() {
  const uint64_t report_count = missing_content_report_count_;
  bool has_missing_content = false;
  for (std::string begin;;) {
    KL_CO_ASSIGN_OR_RETURN(
        std::vector<std::string> names, co_await store_.Call([begin](LocalStore& store) {
          return store.GetIndex().ListNamesWithoutContent(begin, kBatchPassNameCount);
        }));
    if (names.empty()) {
      if (!has_missing_content && report_count == missing_content_report_count_) {
        may_lack_content_ = false;
      }
      co_return absl::OkStatus();
    }
    begin = GetNameSuccessor(names.back());
    has_missing_content |= std::ranges::any_of(
        names, [&](const std::string& name) { return !store_.GetDanglingNames().contains(name); });
    KL_CO_RETURN_IF_ERROR(co_await RepairNames(std::move(names)));
  }
}

Task<void> Repairer::RunRefusalChecks(Peer& peer) {
  for (std::optional<uint64_t> checked_report_count;;
       co_await runtime_.Sleep(kRefusalCheckInterval)) {
    const uint64_t report_count = missing_content_report_count_;
    if (checked_report_count == report_count) continue;
    if ((co_await FindRefusedNames(peer)).ok()) checked_report_count = report_count;
  }
}

Task<absl::Status> Repairer::FindRefusedNames(Peer& peer) {
  std::set<std::string>& dangling_names = store_.GetDanglingNames();
  for (std::string begin; dangling_names.size() < kMaxRememberedNameCount;) {
    KL_CO_ASSIGN_OR_RETURN(
        std::vector<std::string> names, co_await store_.Call([begin](LocalStore& store) {
          return store.GetIndex().ListNamesWithoutContent(begin, kRepairPageSize);
        }));
    if (names.empty()) break;
    begin = GetNameSuccessor(names.back());
    std::erase_if(names, [&](const std::string& name) {
      return refused_names_.contains(name) && dangling_names.contains(name);
    });
    const auto select_names = [names, bounds = store_.GetRefusalBounds()](LocalStore& store) {
      return SelectUnacknowledgedNames(store, names, bounds);
    };
    KL_CO_ASSIGN_OR_RETURN(names, co_await store_.Call(select_names));
    std::vector<Task<absl::StatusOr<bool>>> queries;
    queries.reserve(names.size());
    for (const std::string& name : names) queries.push_back(peer.IsUnacknowledged(name));
    const auto responses = co_await WhenAll(runtime_, std::move(queries));
    for (size_t index = 0; index < names.size(); ++index) {
      KL_CO_ASSIGN_OR_RETURN(const bool is_refused, responses[index]);
      if (!is_refused) continue;
      refused_names_.insert(names[index]);
      dangling_names.insert(names[index]);
      damaged_names_.erase(names[index]);
    }
  }
  co_return absl::OkStatus();
}

Task<bool> Repairer::IsRefusedByPeers(std::string name) {
  for (Peer& peer : peers_) {
    if (!(co_await peer.IsUnacknowledged(name)).value_or(false)) co_return false;
  }
  co_return true;
}

Task<void> Repairer::RunScrubber() {
  while (true) {
    // Only the index can fail here, and its maintenance reports that.
    co_await IgnoreResult(ScrubAllObjects());
    co_await runtime_.Sleep(options_.scrub_interval);
  }
}

Task<absl::Status> Repairer::ScrubAllObjects() {
  static prometheus::Counter& scrubbed_bytes =
      GetCounter("store_scrubbed_bytes_total", "Content bytes verified by scrubbing");
  KL_CO_RETURN_IF_ERROR(
      co_await store_.Call([](LocalStore& store) { return store.GetIndex().VerifyChecksums(); }));
  for (v1::NameRange range = MakeRange("", GetPrefixEnd("")); range.begin() < range.end();) {
    KL_CO_ASSIGN_OR_RETURN(const ScrubStep step, co_await store_.Call([range](LocalStore& store) {
      return ScrubObjects(store, range);
    }));
    // A repair reads the entry again, so an object that was deleted meanwhile is not reported.
    for (const std::string& name : step.suspect_names) RequestRepair(name);
    scrubbed_bytes.Increment(static_cast<double>(step.verified_bytes));
    range.set_begin(step.end);
    co_await runtime_.Sleep(
        Duration(step.cost_bytes * std::nano::den / options_.scrub_bytes_per_second));
  }
  co_return absl::OkStatus();
}

}  // namespace keylease::store
