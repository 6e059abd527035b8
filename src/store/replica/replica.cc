#include "store/replica/replica.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/metrics.h"
#include "net/hosted_node.h"

namespace keylease::store {
namespace {

constexpr std::chrono::milliseconds kMaintenanceInterval{500};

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

absl::StatusOr<v1::StorePage> ScanObjects(LocalStore& store, const v1::ScanRequest& request) {
  KL_RETURN_IF_ERROR(ValidateListLimit(request.limit()));
  KL_ASSIGN_OR_RETURN(IndexPage index_page,
                      store.GetIndex().Scan(request.range(), request.limit()));
  v1::StorePage page;
  page.set_end(std::move(index_page.end));
  for (v1::NameRange& tombstone : index_page.tombstones) {
    *page.add_tombstones() = std::move(tombstone);
  }
  for (const auto& [name, entry] : index_page.objects) {
    v1::StoredObject& object = *page.add_objects();
    object = DescribeObject(name, entry);
    if (request.include_content() && entry.size() <= kMaxListedContentSize) {
      // The client verifies the content, and requests the repair of what is missing or corrupt.
      const Buffer content = store.ReadContent(entry, 0, entry.size()).value_or(Buffer());
      object.set_content(std::string(content.GetView()));
    }
  }
  return page;
}

}  // namespace

Replica::Replica(Runtime& runtime, const ReplicaConfig& config, std::shared_ptr<LocalStore> store)
    : runtime_(runtime),
      slot_(config.slot),
      store_(runtime, std::move(store)),
      peers_{Peer(runtime, config.group, (slot_ + 1) % kReplicaCount),
             Peer(runtime, config.group, (slot_ + 2) % kReplicaCount)},
      repairer_(runtime, store_, peers_, config.options),
      follower_context_{
          runtime,       store_, repairer_, slot_, store_.GetIndex().GetLogHead().incarnation(),
          config.options},
      followers_{PeerFollower(follower_context_, peers_[0]),
                 PeerFollower(follower_context_, peers_[1])} {}

Task<net::Message> Replica::HandleRequest(v1::StoreRequest request, Buffer payload) {
  static prometheus::Counter& read_bytes =
      GetCounter("store_read_bytes_total", "Content bytes sent in reads");
  static prometheus::Counter& request_count =
      GetCounter("store_requests_total", "Requests of clients and peers");
  request_count.Increment();
  v1::StoreResponse response;
  response.set_is_serving(IsCaughtUp());
  net::Message message;
  absl::Status status;
  if (request.has_write()) {
    status =
        co_await Write(std::move(*request.mutable_write()), std::move(payload),
                       request.is_deferrable() ? Urgency::kDeferrable : Urgency::kUrgent, response);
  } else if (request.has_read()) {
    absl::StatusOr<net::Message> content = co_await store_.Read(request.read());
    status = content.status();
    if (status.ok()) message = *std::move(content);
    if (HasErrorCode(status, ErrorCode::kDataLoss)) repairer_.RequestRepair(request.read().name());
    read_bytes.Increment(static_cast<double>(message.GetPayloadSize()));
  } else if (request.has_scan() || request.has_read_log()) {
    absl::StatusOr<v1::StorePage> page = co_await store_.Call([request](LocalStore& store) {
      return request.has_scan() ? ScanObjects(store, request.scan())
                                : store.GetIndex().ReadLog(request.read_log());
    });
    status = page.status();
    if (status.ok()) *response.mutable_page() = *std::move(page);
  } else if (request.has_repair()) {
    status = ValidateObjectName(request.repair());
    if (status.ok()) repairer_.RequestRepair(request.repair());
  } else {
    DescribeLog(response);
  }
  if (!status.ok()) *response.mutable_error() = ToErrorProto(status);
  DescribeReplica(response);
  message.header = response.SerializeAsString();
  co_return message;
}

Task<absl::Status> Replica::Write(v1::WriteRequest request, Buffer payload, Urgency urgency,
                                  v1::StoreResponse& response) {
  static prometheus::Counter& written_bytes =
      GetCounter("store_written_bytes_total", "Content bytes received in writes");
  KL_CO_RETURN_IF_ERROR(ValidateWrite(request, payload.GetSize()));
  written_bytes.Increment(static_cast<double>(payload.GetSize()));
  std::vector<Change> changes;
  changes.reserve(request.changes_size());
  for (v1::StoreChange& change : *request.mutable_changes()) {
    if (!change.has_put()) {
      changes.emplace_back(std::move(*change.mutable_delete_range()));
      continue;
    }
    v1::StoredObject& object = *change.mutable_put();
    Buffer content = payload.GetSlice(0, object.size());
    payload = payload.GetSlice(object.size());
    if (HashName(object.name()) % kReplicaCount == slot_ &&
        IsPayload(GetObjectKind(object.name()))) {
      store_.GetPayloadCache().Insert(object, content, runtime_.GetTime());
    }
    changes.emplace_back(ObjectWrite{std::move(object), std::move(content)});
  }
  const std::vector<absl::Status> statuses = co_await store_.Commit(std::move(changes), urgency);
  if (statuses.size() == 1) co_return statuses.front();
  if (std::ranges::all_of(statuses, &absl::Status::ok)) co_return absl::OkStatus();
  for (const absl::Status& status : statuses) *response.add_change_errors() = ToErrorProto(status);
  co_return absl::OkStatus();
}

Task<absl::Status> Replica::RunUntilFailure() {
  static prometheus::Gauge& writable_bytes =
      GetGauge("store_writable_bytes", "Free disk space that inputs, keys and results may use");
  while (true) {
    const PeerFollower::Progress& first = followers_[0].GetProgress();
    const PeerFollower::Progress& second = followers_[1].GetProgress();
    // A wrong sequence costs time only: a peer that finds its cursor trimmed compares every name.
    const GroupState group{
        .first_needed_sequence =
            std::min(first.sequence_applied_by_peer, second.sequence_applied_by_peer),
        .is_caught_up = IsCaughtUp(),
        .has_rebuilt_peer = first.was_peer_rebuilding || second.was_peer_rebuilding};
    KL_CO_ASSIGN_OR_RETURN(disk_report_, co_await store_.MaintainDisk(group));
    repairer_.ReportLostSegments(disk_report_->lost_segments);
    writable_bytes.Set(static_cast<double>(disk_report_->writable_bytes));
    co_await runtime_.Sleep(kMaintenanceInterval);
  }
}

void Replica::FillStatus(v1::NodeStatus& status) const {
  if (IsDiskStalled()) {
    ReportProblem(status, fmt::format("the disk has not completed a write for {:.0f} s",
                                      ToSeconds(store_.GetOldestWriteAge())));
  }
  for (const PeerFollower& follower : followers_) {
    const PeerFollower::Progress& progress = follower.GetProgress();
    if (progress.is_caught_up) continue;
    ReportProblem(status, fmt::format("catching up with slot {}{}{}", follower.GetPeerSlot(),
                                      progress.last_error.ok() ? "" : ": ",
                                      std::string(progress.last_error.message())));
  }
  status.set_lacks_objects(repairer_.LacksObjects());
  if (!status.serving() || !disk_report_) return;
  status.set_is_degraded(disk_report_->is_full || status.lacks_objects());
  if (disk_report_->is_full) {
    status.set_detail("the disk is full; delete results or add a store group");
  } else if (status.lacks_objects()) {
    status.set_detail("some objects are missing or corrupt, and not repaired yet");
  } else if (disk_report_->has_quarantine) {
    status.set_detail(
        "two stores of the group lost data at once; content without a name is kept until the "
        "directory `quarantine` is removed");
  }
}

bool Replica::IsCaughtUp() const {
  return followers_[0].GetProgress().is_caught_up && followers_[1].GetProgress().is_caught_up;
}

bool Replica::IsDiskStalled() const {
  return store_.GetOldestWriteAge() > follower_context_.options.disk_timeout;
}

void Replica::DescribeLog(v1::StoreResponse& response) const {
  *response.mutable_log_head() = store_.GetIndex().GetLogHead();
  response.set_is_rebuilding(!response.is_serving() && store_.HasLostData());
  response.mutable_applied_sequences()->Resize(kReplicaCount, 0);
  for (const PeerFollower& follower : followers_) {
    response.set_applied_sequences(static_cast<int>(follower.GetPeerSlot()),
                                   follower.GetProgress().cursor.sequence());
  }
}

void Replica::DescribeReplica(v1::StoreResponse& response) const {
  response.mutable_incarnations()->Resize(kReplicaCount, follower_context_.incarnation);
  for (const PeerFollower& follower : followers_) {
    response.set_incarnations(static_cast<int>(follower.GetPeerSlot()),
                              follower.GetProgress().peer_incarnation);
  }
  if (disk_report_) response.set_writable_bytes(IsDiskStalled() ? 0 : disk_report_->writable_bytes);
}

}  // namespace keylease::store
