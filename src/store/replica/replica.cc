#include "store/replica/replica.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/history.h"
#include "base/identifiers.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "net/node.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"
#include "store/client/membership.h"
#include "store/client/range_digest.h"
#include "store/client/succession.h"
#include "store/disk/set_aside_erasure.h"
#include "store/replica/set_aside_identification.h"
#include "store/replica/set_aside_recovery.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

constexpr std::chrono::milliseconds kMaintenanceInterval{500};
constexpr Backoff::Options kPurgeBackoff{std::chrono::seconds(1), std::chrono::seconds(60)};
constexpr std::chrono::seconds kFastRecoveryInterval{5};
constexpr std::chrono::seconds kSlowRecoveryInterval{60};
// After this many attempts, retries are slow.
constexpr size_t kFastRecoveryAttemptCount = 60;
// A response waits this long for a forwarded write, plus its bytes at the least speed.
constexpr std::chrono::milliseconds kForwardTimeout{200};
constexpr size_t kMinForwardedBytesPerMillisecond = 25'000;
// A write outlives its call, so the clients' limits do not bound what waits for a slow disk.
constexpr size_t kMaxWaitingBytes = size_t{512} << 20;
constexpr size_t kMaxWaitingBytesWhileStalled = size_t{32} << 20;
constexpr std::chrono::seconds kPermitTimeout{1};
constexpr std::chrono::milliseconds kPermitPollInterval{5};

absl::Status ValidatePeerSlots(const v1::StoreRequest& request) {
  const uint32_t slot =
      std::max({request.forward_slot(), request.excluded_slot(), request.lagging_slot()});
  if (slot < kReplicaCount) return absl::OkStatus();
  return MakeError(
      ErrorCode::kInvalidArgument,
      fmt::format("a request names slot {}, but must be below {}", slot, kReplicaCount));
}

// Whether the response to `request` can mean that an input does not exist.
bool CanOmitInput(const v1::StoreRequest& request) {
  const v1::NameRange& range = request.scan().range();
  return request.read().name().starts_with(kInputRoot) ||
         (request.has_scan() && range.end() > kInputRoot &&
          range.begin() < GetPrefixEnd(kInputRoot));
}

// A listing includes the content of small objects, and cannot pass a name without an intact copy.
// `request` must be valid.
absl::Status VerifyListedContent(const v1::WriteRequest& request, std::string_view payload) {
  for (const v1::StoreChange& change : request.changes()) {
    const v1::StoredObject& object = change.put();
    if (change.has_put() && object.size() <= kMaxListedContentSize &&
        !IsRelocatable(GetObjectKind(object.name())) &&
        ComputeDigest(payload.substr(0, object.size())) != object.digest()) {
      return MakeObjectError(ErrorCode::kUnavailable, object.name(), "has changed in transit");
    }
    payload.remove_prefix(object.size());
  }
  return absl::OkStatus();
}

absl::Status ValidateWrite(const v1::WriteRequest& request, size_t payload_size) {
  uint64_t content_size = 0;
  for (const v1::StoreChange& change : request.changes()) {
    if (!change.has_put()) {
      KL_RETURN_IF_ERROR(ValidateRange(change.delete_range().begin(), change.delete_range().end()));
      continue;
    }
    const v1::StoredObject& object = change.put();
    KL_RETURN_IF_ERROR(ValidateObjectName(object.name()));
    if (object.size() > payload_size || object.digest().size() != kDigestSize) {
      return MakeObjectError(ErrorCode::kInvalidArgument, object.name(),
                             fmt::format("has size {}, {} payload bytes and {} digest bytes",
                                         object.size(), payload_size, object.digest().size()));
    }
    content_size += object.size();
  }
  const size_t change_count = request.changes_size();
  if (content_size == payload_size && change_count <= kMaxChangeCount) return absl::OkStatus();
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("a write has {} changes (the limit is {}) with {} bytes of content, "
                               "and {} payload bytes",
                               change_count, kMaxChangeCount, content_size, payload_size));
}

// Returns the empty string for a range that is too large.
absl::StatusOr<std::string> HashRange(const ObjectIndex& index, const v1::NameRange& range) {
  constexpr int kMaxPageCount = 100;
  RangeListing listing;
  v1::NameRange rest = range;
  for (int page_count = 0; rest.begin() < rest.end(); ++page_count) {
    if (page_count == kMaxPageCount) return "";
    KL_ASSIGN_OR_RETURN(IndexPage page, index.Scan(rest, kMaxListLimit));
    for (auto& [name, entry] : page.objects) {
      listing.objects.emplace_back(std::move(name), std::move(*entry.mutable_digest()));
    }
    for (const v1::NameRange& tombstone : page.tombstones) {
      listing.tombstones.emplace_back(tombstone.begin(), tombstone.end());
    }
    rest.set_begin(page.end);
  }
  return ComputeRangeDigest(range.begin(), range.end(), std::move(listing));
}

absl::StatusOr<v1::StorePage> ScanObjects(LocalStore& store, const v1::ScanRequest& request,
                                          const RefusalBounds& bounds) {
  KL_RETURN_IF_ERROR(ValidateListLimit(request.limit()));
  const ObjectIndex& index = store.GetIndex();
  v1::StorePage page;
  if (request.is_digest_only()) {
    const auto hash_range = [&] { return HashRange(index, request.range()); };
    KL_ASSIGN_OR_RETURN(*page.mutable_range_digest(),
                        index.GetRangeDigestCache().GetDigest(request.range(), hash_range));
    return page;
  }
  KL_ASSIGN_OR_RETURN(IndexPage index_page, index.Scan(request.range(), request.limit()));
  page.set_end(std::move(index_page.end));
  for (v1::NameRange& tombstone : index_page.tombstones) {
    *page.add_tombstones() =
        MakeTombstone(std::move(*tombstone.mutable_begin()), std::move(*tombstone.mutable_end()));
  }
  for (const auto& [name, entry] : index_page.objects) {
    if (request.omit_unacknowledged() && IsUnacknowledged(name, entry, bounds)) continue;
    v1::StoredObject& object = *page.add_objects();
    object = DescribeObject(name, entry);
    object.set_lacks_content(!HasContent(entry));
    if (request.include_content() && entry.size() <= kMaxListedContentSize) {
      // The client verifies the content, and requests the repair of what is missing or corrupt.
      const Buffer content = store.ReadContent(entry, 0, entry.size()).value_or(Buffer());
      object.set_content(std::string(content.GetView()));
    }
  }
  return page;
}

void OmitMissingContent(const v1::ScanRequest& request, const std::set<std::string>& dangling_names,
                        v1::StorePage& page) {
  const auto is_omitted = [&](const v1::StoredObject& object) {
    return object.lacks_content() &&
           (request.omit_missing_content() || dangling_names.contains(object.name()));
  };
  auto& objects = *page.mutable_objects();
  objects.erase(std::remove_if(objects.begin(), objects.end(), is_omitted), objects.end());
}

bool IsDiskOperation(const v1::StoreRequest& request) {
  return request.has_describe_disk() || request.has_assign_identity() ||
         request.has_list_unidentified_directories() || request.has_claim_directory();
}

// Whether `request` neither reads nor changes any data.
bool IsRightOnAnyDisk(const v1::StoreRequest& request) {
  const v1::NameRange& range = request.scan().range();
  return !request.has_membership() &&
         (request.operation_case() == v1::StoreRequest::OPERATION_NOT_SET || request.has_repair() ||
          (range.begin() == kProbeName && range.end() == GetNameSuccessor(kProbeName)));
}

absl::Status CheckSetAsideDirectoryExists(const DataDirectory& directory, const std::string& name) {
  KL_ASSIGN_OR_RETURN(const auto directories, directory.ListSetAsideDirectories());
  if (std::ranges::count(directories, name, &DataDirectory::GetName) > 0) return absl::OkStatus();
  return MakeError(ErrorCode::kNotFound,
                   fmt::format("`{}` has no directory {}", kSetAsideDirectory, QuoteText(name)));
}

// For a request that has not reached a slot.
v1::StoreResponse MakeResponse(const absl::Status& status) {
  v1::StoreResponse response;
  response.mutable_incarnations()->Resize(kReplicaCount, 0);
  if (!status.ok()) *response.mutable_error() = ToErrorProto(status);
  return response;
}

}  // namespace

Replica::Replica(Runtime& runtime, const v1::NodeConfig& config, v1::StoreGroup topology,
                 v1::StoreGroup membership, std::shared_ptr<LocalStore> store,
                 const StoreOptions& options)
    : runtime_(runtime),
      node_name_(config.node().name()),
      options_(options),
      store_(runtime, std::move(store)),
      membership_(std::move(membership)),
      membership_lock_(runtime, 1),
      in_sync_client_(runtime, config,
                      [this] { return identity_monitor_.GetIdentity().restore_epoch(); }),
      identity_monitor_(
          runtime, store_,
          {.config = config,
           .topology = std::move(topology),
           .get_membership = std::bind_front(&Replica::GetMembership, this),
           .is_replicating = std::bind_front(&Replica::IsReplicating, this),
           .handle_confirmation = std::bind_front(&Replica::StartReplication, this)}) {}

Task<absl::Status> Replica::AdoptMembership(v1::StoreGroup membership) {
  if (membership.epoch() <= membership_.epoch()) co_return absl::OkStatus();
  if (!IsValidGroup(membership) || membership.index() != membership_.index()) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        fmt::format("{} is not a valid membership of store group {}",
                                    membership.ShortDebugString(), membership_.index()));
  }
  // The disk call shares the lock, because a cancellation does not stop it.
  const auto lock = std::make_shared<Semaphore::Permit>(co_await membership_lock_.Acquire());
  if (membership.epoch() <= membership_.epoch()) co_return absl::OkStatus();
  KL_CO_RETURN_IF_ERROR(co_await store_.Call([membership, lock](LocalStore& store) {
    return store.GetDirectory().WriteMembership(membership);
  }));
  LogEvent(LogLevel::kWarning, "store_membership_adopted",
           {{"membership", membership.ShortDebugString()}});
  membership_ = std::move(membership);
  StartReplication();
  co_return absl::OkStatus();
}

void Replica::StartReplication() {
  const std::optional<size_t> held_slot = FindHeldSlot(membership_, node_name_);
  Assignment assignment{membership_, held_slot.value_or(membership_.candidate().slot()),
                        IsCandidate(membership_, node_name_)};
  assignment.identity = identity_monitor_.GetIdentity();
  if (held_slot && IsCaughtUp()) {
    const Assignment& previous = replication_->GetAssignment();
    assignment.starts_caught_up = !previous.is_candidate && previous.slot == *held_slot;
    for (const PeerFollower& follower : replication_->GetFollowers()) {
      assignment.copied_slots[follower.GetPeerSlot()] =
          assignment.starts_caught_up && follower.GetProgress().is_caught_up;
    }
  }
  if (!assignment.starts_caught_up) store_.GetRefusalBounds() = {};
  replication_ = nullptr;
  forwarding_channels_ = {};
  if (!held_slot && !assignment.is_candidate) return;
  replication_ =
      std::make_unique<Replication>(runtime_, store_, in_sync_client_, assignment, options_);
}

Task<net::Message> Replica::HandleRequest(Role caller, v1::StoreRequest request, Buffer payload) {
  static prometheus::Counter& request_count =
      GetCounter("store_requests_total", "Requests of clients and peers");
  request_count.Increment();
  if (IsDiskOperation(request)) {
    absl::StatusOr<v1::DiskState> disk = co_await RunDiskOperation(std::move(request));
    v1::StoreResponse response = MakeResponse(disk.status());
    if (disk.ok()) *response.mutable_disk() = *std::move(disk);
    co_return net::Message{response.SerializeAsString()};
  }
  if (caller == Role::kCoordinator) identity_monitor_.ExpectRestoreEpoch(request.restore_epoch());
  absl::Status status = CheckIdentity(caller, request);
  if (!status.ok()) co_return co_await HandleWithoutIdentity(std::move(request), std::move(status));
  if (request.has_membership()) status = co_await AdoptMembership(request.membership());
  const bool is_poll = caller == Role::kCoordinator && request.has_membership() &&
                       request.operation_case() == v1::StoreRequest::OPERATION_NOT_SET;
  if (!is_poll) status.Update(CheckSlot(request.slot()));

  const uint64_t request_epoch = request.epoch();
  const uint64_t epoch = membership_.epoch();
  // A client relies on a seal that two polls report, so an old disk must not catch up without it.
  const bool is_seal_unrecorded = membership_.has_successor() && replication_ &&
                                  !replication_->GetInSyncMember().HasRecordedEpoch() &&
                                  request.operation_case() == v1::StoreRequest::OPERATION_NOT_SET;
  const bool is_serving = status.ok() && CountsTowardQuorum() && !is_seal_unrecorded;
  const bool may_lack_input = !HasCopiedBothPeers() && CanOmitInput(request);
  const bool is_read = request.has_read();
  // A peer copies the page whether or not it counts.
  if (is_serving && may_lack_input && !is_read && caller != Role::kStore) {
    status = MakeUnlistedInputError();
  }
  v1::StoreResponse response;
  absl::StatusOr<net::Message> outcome = net::Message();
  if (status.ok())
    outcome = co_await RunOperation(std::move(request), std::move(payload), response);
  status.Update(outcome.status());
  if (!status.ok()) *response.mutable_error() = ToErrorProto(status);
  response.set_is_serving(is_serving && epoch == membership_.epoch() &&
                          (!may_lack_input || (is_read && status.ok())));
  if (request_epoch < membership_.epoch()) *response.mutable_membership() = membership_;
  DescribeReplica(response);
  net::Message message = std::move(outcome).value_or(net::Message());
  message.header = response.SerializeAsString();
  co_return message;
}

absl::Status Replica::MakeUnlistedInputError() const {
  const std::array<PeerFollower, 2>& followers = replication_->GetFollowers();
  return MakeError(
      ErrorCode::kUnavailable,
      fmt::format("the store has restarted, and lists no inputs until it has reached slot {}",
                  followers[followers[0].GetProgress().is_caught_up ? 1 : 0].GetPeerSlot()));
}

absl::Status Replica::CheckIdentity(Role caller, const v1::StoreRequest& request) const {
  if (const absl::Status& status = identity_monitor_.GetStatus(); !status.ok()) {
    return MakeError(ErrorCode::kUnavailable, std::string(status.message()));
  }
  const v1::DiskIdentity& identity = identity_monitor_.GetIdentity();
  // The leader of an empty etcd learns the epoch from the records in group 0.
  const bool needs_epoch =
      identity.is_recorded() && (caller == Role::kGateway || caller == Role::kWorker ||
                                 (caller == Role::kCoordinator && membership_.index() != 0));
  if ((!request.has_identity() || IsSameIdentity(request.identity(), identity)) &&
      (request.restore_epoch() == identity.restore_epoch() ||
       (request.restore_epoch() == 0 && (!needs_epoch || IsRightOnAnyDisk(request))))) {
    return absl::OkStatus();
  }
  return MakeError(
      ErrorCode::kUnavailable,
      fmt::format("the disk of {} is of another cluster, or from the other side of a restore",
                  node_name_));
}

Task<net::Message> Replica::HandleWithoutIdentity(v1::StoreRequest request, absl::Status status) {
  if (request.has_read() && !request.has_identity()) {
    // Content with the requested digest is right on any disk, but a tombstone is not.
    if (absl::StatusOr<net::Message> content = co_await store_.Read(request.read()); content.ok()) {
      content->header = MakeResponse(absl::OkStatus()).SerializeAsString();
      co_return *std::move(content);
    }
  }
  co_return net::Message{MakeResponse(status).SerializeAsString()};
}

Task<absl::StatusOr<v1::DiskState>> Replica::RunDiskOperation(v1::StoreRequest request) {
  std::vector<DataDirectory> directories;
  if (request.has_assign_identity()) {
    KL_CO_RETURN_IF_ERROR(co_await identity_monitor_.Assign(request.assign_identity()));
  } else if (!request.has_describe_disk()) {
    KL_CO_ASSIGN_OR_RETURN(directories, co_await ListUnidentifiedData());
  }
  if (request.has_claim_directory()) {
    KL_CO_RETURN_IF_ERROR(
        co_await store_.Call([name = request.claim_directory()](LocalStore& store) {
          return CheckSetAsideDirectoryExists(store.GetDirectory(), name);
        }));
  }
  v1::DiskState disk = identity_monitor_.DescribeDisk();
  for (const DataDirectory& directory : directories) {
    if (directory.GetName() != request.claim_directory()) {
      disk.add_unidentified_directories(directory.GetName());
      continue;
    }
    const auto claim = [directory, id = disk.identity().cluster_id()](LocalStore& /*store*/) {
      return ClaimDirectory(directory, id);
    };
    KL_CO_RETURN_IF_ERROR(co_await store_.Call(claim));
    has_new_claim_ = true;
  }
  if (request.include_deleted_tenants() && identity_monitor_.GetStatus().ok()) {
    disk.mutable_deleted_tenants()->Add(deleted_tenants_.begin(), deleted_tenants_.end());
  }
  co_return disk;
}

Task<absl::StatusOr<std::vector<DataDirectory>>> Replica::ListUnidentifiedData() {
  const auto list_directories = [](LocalStore& store) {
    return ListUnidentifiedDirectories(store.GetDirectory(), store.GetIdentity());
  };
  const bool has_tried_identification = has_tried_identification_;
  KL_CO_ASSIGN_OR_RETURN(auto directories, co_await store_.Call(list_directories));
  if (directories.empty() || has_tried_identification) co_return directories;
  co_return MakeError(ErrorCode::kUnavailable,
                      fmt::format("`{}` is not compared with the group yet", kSetAsideDirectory));
}

absl::Status Replica::CheckSlot(uint32_t slot) const {
  if (replication_ && replication_->GetAssignment().slot == slot) return absl::OkStatus();
  return MakeError(
      ErrorCode::kUnavailable,
      fmt::format(
          "a request for slot {} reached {}", slot,
          replication_ ? fmt::format("slot {}", replication_->GetAssignment().slot) : "a spare"));
}

Task<absl::StatusOr<net::Message>> Replica::RunOperation(v1::StoreRequest request, Buffer payload,
                                                         v1::StoreResponse& response) {
  static prometheus::Counter& read_bytes =
      GetCounter("store_read_bytes_total", "Content bytes sent in reads");
  KL_CO_RETURN_IF_ERROR(ValidatePeerSlots(request));
  const Urgency urgency = request.is_deferrable() ? Urgency::kDeferrable : Urgency::kUrgent;
  if (request.has_lagging_slot() && replication_) {
    replication_->GetInSyncMember().PostponeInclusion(request.lagging_slot());
  }
  if (request.has_write() && request.has_forward_slot() &&
      request.forward_slot() != request.slot()) {
    std::vector<Task<absl::Status>> writes;
    writes.push_back(Write(request.write(), payload, urgency, response));
    writes.push_back(ForwardWrite(std::move(request), std::move(payload), response));
    for (const absl::Status& status : co_await WhenAll(runtime_, std::move(writes))) {
      KL_CO_RETURN_IF_ERROR(status);
    }
  } else if (request.has_write()) {
    KL_CO_RETURN_IF_ERROR(
        co_await Write(std::move(*request.mutable_write()), std::move(payload), urgency, response));
  } else if (request.has_read()) {
    absl::StatusOr<net::Message> content = co_await store_.Read(request.read());
    if (content.ok()) read_bytes.Increment(static_cast<double>(content->GetPayloadSize()));
    if (HasErrorCode(content.status(), ErrorCode::kDataLoss) && replication_) {
      replication_->GetRepairer().RequestRepair(request.read().name());
      if (store_.GetDanglingNames().contains(request.read().name())) {
        co_return MakeNotFoundError(request.read().name());
      }
    }
    co_return content;
  } else if (request.has_read_batch()) {
    KL_CO_ASSIGN_OR_RETURN(ContentBatch batch,
                           co_await store_.ReadBatch(std::move(*request.mutable_read_batch())));
    read_bytes.Increment(static_cast<double>(batch.payload.GetSize()));
    response.mutable_batch_indexes()->Add(batch.indexes.begin(), batch.indexes.end());
    co_return net::Message{.payload = std::move(batch.payload)};
  } else if (request.has_scan() || request.has_read_log()) {
    if (request.scan().omit_unacknowledged() && replication_ &&
        replication_->GetInSyncMember().IsCheckpointPending()) {
      co_return MakeError(ErrorCode::kUnavailable, "the store has not verified its checkpoint yet");
    }
    // Read before the page, which may precede the recovery.
    response.set_may_recover_content(
        store_.GetRecoverableContent().MayContain(request.scan().range().begin()));
    const auto read_page = [request, bounds = store_.GetRefusalBounds()](LocalStore& store) {
      return request.has_scan() ? ScanObjects(store, request.scan(), bounds)
                                : store.GetIndex().ReadLog(request.read_log());
    };
    KL_CO_ASSIGN_OR_RETURN(*response.mutable_page(), co_await store_.Call(read_page));
    OmitMissingContent(request.scan(), store_.GetDanglingNames(), *response.mutable_page());
  } else if (request.has_repair()) {
    KL_CO_RETURN_IF_ERROR(ValidateObjectName(request.repair()));
    replication_->GetRepairer().RequestRepair(request.repair());
  } else if (request.has_excluded_slot()) {
    KL_CO_RETURN_IF_ERROR(co_await WaitForPermit(request.excluded_slot()));
  } else {
    if (replication_) replication_->Expedite(request.awaited_position());
    DescribeLog(response);
  }
  co_return net::Message();
}

Task<absl::Status> Replica::Write(v1::WriteRequest request, Buffer payload, Urgency urgency,
                                  v1::StoreResponse& response) {
  static prometheus::Counter& written_bytes =
      GetCounter("store_written_bytes_total", "Content bytes received in writes");
  KL_CO_RETURN_IF_ERROR(ValidateWrite(request, payload.GetSize()));
  KL_CO_RETURN_IF_ERROR(VerifyListedContent(request, payload.GetView()));
  if (membership_.has_successor() && !IsAllowedAfterSeal(request)) {
    co_return MakeSealedError(membership_);
  }
  // No such write can be acknowledged, so clients repeat all of them, and the catch-up's commits
  // would wait behind those. With serving peers, each write arrives once, and saves a copy.
  const auto is_peer_serving = [](const PeerFollower& follower) {
    return follower.GetProgress().is_peer_serving;
  };
  if (!IsCaughtUp() && !std::ranges::all_of(replication_->GetFollowers(), is_peer_serving)) {
    co_return MakeError(ErrorCode::kUnavailable, "the replica is catching up");
  }
  if (const size_t byte_count = store_.GetWaitingBytes();
      byte_count >= (IsDiskStalled() ? kMaxWaitingBytesWhileStalled : kMaxWaitingBytes)) {
    co_return MakeError(ErrorCode::kUnavailable,
                        fmt::format("{} bytes are waiting for the store's disk", byte_count));
  }
  written_bytes.Increment(static_cast<double>(payload.GetSize()));
  std::vector<Change> changes;
  changes.reserve(request.changes_size());
  for (v1::StoreChange& change : *request.mutable_changes()) {
    if (!change.has_put()) {
      changes.emplace_back(std::move(*change.mutable_delete_range()));
      continue;
    }
    v1::StoredObject& object = *change.mutable_put();
    // An earlier process may have acknowledged another version.
    if (!IsCaughtUp() && HasSeveralWriters(GetObjectKind(object.name()))) {
      co_return MakeError(ErrorCode::kUnavailable, "the replica is catching up");
    }
    Buffer content = payload.GetSlice(0, object.size());
    payload = payload.GetSlice(object.size());
    // The gateway of a provisional job has its result from the worker.
    if (HashName(object.name()) % kReplicaCount == replication_->GetAssignment().slot &&
        IsPayload(GetObjectKind(object.name())) && !IsHeldResult(object.name())) {
      store_.GetPayloadCache().Insert(object, content, runtime_.GetTime());
    }
    const ConflictPolicy policy = store_.GetDanglingNames().contains(object.name())
                                      ? ConflictPolicy::kReplaceIfContentIsMissing
                                      : ConflictPolicy::kKeepExisting;
    changes.emplace_back(ObjectWrite{std::move(object), std::move(content), policy});
  }
  const std::vector<absl::Status> statuses = co_await store_.Commit(std::move(changes), urgency);
  if (statuses.size() == 1) co_return statuses.front();
  if (std::ranges::all_of(statuses, &absl::Status::ok)) co_return absl::OkStatus();
  for (const absl::Status& status : statuses) *response.add_change_errors() = ToErrorProto(status);
  co_return absl::OkStatus();
}

Task<absl::Status> Replica::ForwardWrite(v1::StoreRequest request, Buffer payload,
                                         v1::StoreResponse& response) {
  const size_t slot = request.forward_slot();
  if (!forwarding_channels_[slot]) {
    forwarding_channels_[slot] = std::make_shared<ReplicaChannel>(runtime_, membership_, slot);
  }
  const std::shared_ptr<ReplicaChannel> channel = forwarding_channels_[slot];
  const Duration timeout =
      kForwardTimeout +
      std::chrono::milliseconds(payload.GetSize() / kMinForwardedBytesPerMillisecond);
  Reply reply =
      co_await WhenAny(runtime_, channel->Call(request, std::move(payload)),
                       ReturnAfter(runtime_, timeout, Reply{.status = MakeTimeoutError(timeout)}));
  if (reply.status.ok()) *response.mutable_forwarded() = std::move(reply.response);
  co_return absl::OkStatus();
}

Task<absl::Status> Replica::WaitForPermit(size_t slot) {
  const TimePoint deadline = runtime_.GetTime() + kPermitTimeout;
  // A change of the membership replaces `replication_`.
  const auto can_hold_permit = [&] {
    return CountsTowardQuorum() && replication_->GetAssignment().slot != slot;
  };
  if (can_hold_permit()) replication_->GetInSyncMember().RequestPermit(slot);
  while (can_hold_permit()) {
    const InSyncMember& member = replication_->GetInSyncMember();
    if (!member.IsPermitPending(slot) || runtime_.GetTime() >= deadline) {
      co_return member.GetPermitError(slot);
    }
    co_await runtime_.Sleep(kPermitPollInterval);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> Replica::RunUntilFailure() {
  static prometheus::Gauge& writable_bytes =
      GetGauge("store_writable_bytes", "Free disk space that inputs, keys and results may use");
  while (true) {
    if (identity_monitor_.MustSetDataAside()) co_return identity_monitor_.GetStatus();
    std::optional<v1::LogPosition>& catch_up_position = store_.GetRefusalBounds().catch_up_position;
    if (CountsTowardQuorum() && HasCopiedBothPeers() && !catch_up_position) {
      catch_up_position = store_.GetIndex().GetLogHead();
    }
    GroupState group{.is_caught_up = IsCaughtUp()};
    if (replication_) {
      const PeerFollower::Progress& first = replication_->GetFollowers()[0].GetProgress();
      const PeerFollower::Progress& second = replication_->GetFollowers()[1].GetProgress();
      // A wrong sequence costs time only: a peer that finds its cursor trimmed compares every name.
      group.first_needed_sequence =
          std::min(first.sequence_applied_by_peer, second.sequence_applied_by_peer);
      group.has_rebuilt_peer = first.was_peer_rebuilding || second.was_peer_rebuilding;
      replication_->GetRepairer().ReportReachability(
          {!first.unreachable_since, !second.unreachable_since});
    }
    KL_CO_ASSIGN_OR_RETURN(disk_report_, co_await store_.MaintainDisk(group));
    if (replication_) {
      replication_->GetRepairer().ReportLostSegments();
      replication_->GetInSyncMember().SetDiskFull(disk_report_->writable_bytes == 0);
    }
    writable_bytes.Set(static_cast<double>(disk_report_->writable_bytes));
    if (!disk_report_->deleted_tenants.empty()) {
      unpurged_tenants_ = deleted_tenants_ = disk_report_->deleted_tenants;
      needs_identification_ = true;
    } else if (!replication_ && disk_report_->has_set_aside_data) {
      const std::vector<std::string> tenants = identity_monitor_.ListDeletedTenants();
      if (!tenants.empty() && tenants != deleted_tenants_) {
        unpurged_tenants_ = deleted_tenants_ = tenants;
        needs_identification_ = true;
      }
    }
    if (!is_purging_ && std::exchange(has_new_claim_, false)) unpurged_tenants_ = deleted_tenants_;
    // Only an upgrade sets aside a disk that may be of the group itself.
    if (!disk_report_->has_set_aside_data ||
        (identity_monitor_.GetStatus().ok() &&
         identity_monitor_.GetIdentity().legacy_ids().empty())) {
      store_.GetRecoverableContent() = {.is_complete = true};
      recovery_error_ = absl::OkStatus();
      next_recovery_time_ = TimePoint::max();
    }
    if (IsRecoveryDue() && !std::exchange(is_purging_, true)) {
      purge_task_.Spawn(RecoverContent());
    }
    if ((IsIdentificationDue() || !unpurged_tenants_.empty()) &&
        identity_monitor_.GetStatus().ok() && !std::exchange(is_purging_, true)) {
      purge_task_.Spawn(PurgeTenants());
    }
    // A store without a slot follows no deletions. The holders have all that it has.
    if (identity_monitor_.GetStatus().ok() && HasLostSlot(membership_, node_name_) &&
        !disk_report_->has_quarantine) {
      KL_CO_ASSIGN_OR_RETURN(has_obsolete_objects_, co_await store_.Call([](LocalStore& store) {
        return store.HasData();
      }));
      if (has_obsolete_objects_) {
        co_return MakeError(ErrorCode::kUnavailable, "erasing the objects of a former slot");
      }
    }
    co_await runtime_.Sleep(kMaintenanceInterval);
  }
}

Task<void> Replica::PurgeTenants() {
  for (Backoff backoff(runtime_, kPurgeBackoff);
       IsIdentificationDue() || !unpurged_tenants_.empty();) {
    // RunUntilFailure starts this again after the recovery.
    if (IsRecoveryDue()) break;
    const std::vector<std::string> tenants = unpurged_tenants_;
    absl::Status status = co_await RunIdentification();
    const auto purge = [tenants, is_spare = !replication_](LocalStore& store) {
      return is_spare ? store.PurgeSetAsideData(tenants) : store.PurgeTenants(tenants);
    };
    if (!tenants.empty()) {
      purge_error_ = co_await store_.Call(purge);
      status.Update(purge_error_);
    }
    if (!status.ok()) {
      LogEvent(LogLevel::kWarning, "tenant_purge_postponed", {{"error", status}});
      co_await backoff.Wait();
    } else if (unpurged_tenants_ == tenants) {
      unpurged_tenants_.clear();
    }
  }
  is_purging_ = false;
}

Task<void> Replica::RecoverContent() {
  // Each open of a set-aside index writes to the disk, so a full disk is only polled.
  const bool is_out_of_space = co_await IsRecoveryOutOfSpace(store_);
  if (!is_out_of_space || !recovery_error_.ok()) {
    const absl::Status status = co_await RecoverSetAsideContent(store_);
    if (!status.ok())
      LogEvent(LogLevel::kWarning, "set_aside_recovery_failed", {{"error", status}});
    recovery_error_ = HasErrorCode(status, ErrorCode::kDiskFull) ? absl::OkStatus() : status;
    RecoverableContent& content = store_.GetRecoverableContent();
    content.is_complete = status.ok();
    const bool is_finished = status.ok() && content.objects_by_name.empty();
    recovery_retry_count_ = is_finished ? 0 : recovery_retry_count_ + 1;
  }
  const Duration interval = recovery_retry_count_ < kFastRecoveryAttemptCount
                                ? kFastRecoveryInterval
                                : kSlowRecoveryInterval;
  next_recovery_time_ =
      recovery_retry_count_ == 0 ? TimePoint::max() : runtime_.GetTime() + interval;
  is_purging_ = false;
}

Task<absl::Status> Replica::RunIdentification() {
  if (!IsIdentificationDue()) co_return absl::OkStatus();
  needs_identification_ = false;
  const absl::Status status =
      co_await IdentifySetAsideData(runtime_, store_, identity_monitor_.GetIdentity(), membership_);
  has_tried_identification_ = true;
  // Tenants may have been deleted before the stamp.
  has_new_claim_ |= status.ok() && disk_report_->has_set_aside_data;
  if (!status.ok()) needs_identification_ = true;
  co_return status;
}

}  // namespace keylease::store
