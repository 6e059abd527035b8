#include "store/replica/replica.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/identifiers.h"
#include "base/metrics.h"
#include "runtime/await.h"
#include "store/disk/posix_disk.h"

namespace keylease::store {
namespace {

constexpr size_t kPayloadCacheBytes = size_t{256} << 20;

// Returns the peer whose slot is `distance` after this replica's.
Peer MakePeer(const ReplicaConfig& config, size_t distance) {
  const size_t slot = (config.slot + distance) % kReplicaCount;
  return {config.credentials, config.group.addresses(static_cast<int>(slot)), config.group.index(),
          slot};
}

void CountReadBytes(uint64_t byte_count) {
  static prometheus::Counter& read_bytes =
      GetCounter("store_read_bytes_total", "Content bytes sent in reads");
  read_bytes.Increment(static_cast<double>(byte_count));
}

}  // namespace

absl::StatusOr<std::shared_ptr<Replica>> Replica::Open(const ReplicaConfig& config,
                                                       bool is_index_corrupt) {
  const uint64_t incarnation = GenerateNonzeroNumber();
  KL_ASSIGN_OR_RETURN(auto store,
                      LocalStore::Open(DataDirectory(CreatePosixDisk(), config.data_directory),
                                       config.group.index(), incarnation, is_index_corrupt));
  return std::make_shared<Replica>(config, incarnation, std::move(store));
}

Replica::Replica(const ReplicaConfig& config, uint64_t incarnation,
                 std::unique_ptr<LocalStore> store)
    : store_(std::move(store)),
      payloads_(kPayloadCacheBytes),
      committer_(*store_),
      peers_{MakePeer(config, 1), MakePeer(config, 2)},
      repairer_(*store_, committer_, {&peers_[0], &peers_[1]}, config.options),
      follower_context_{*store_, committer_, repairer_, config.slot, incarnation, config.options},
      followers_{PeerFollower(follower_context_, peers_[0]),
                 PeerFollower(follower_context_, peers_[1])} {}

Replica::~Replica() {
  for (Peer& peer : peers_) peer.Close();
  // The callbacks of the clients' changes use the followers, and changes commit in order.
  AwaitResult<absl::Status>([this](auto done) {
    committer_.CommitAsync(v1::NameRange(), done);
  }).IgnoreError();
}

void Replica::HandleRequest(const v1::StoreRequest& request, std::string payload,
                            Responder respond) {
  static prometheus::Counter& written_bytes =
      GetCounter("store_written_bytes_total", "Content bytes received in writes");
  const bool is_serving = IsServing();
  absl::Status status = ValidateRequest(request, payload.size());
  if (!status.ok()) return respond(MakeResponse(status, false), {});

  if (request.has_put() || request.has_delete_range()) {
    auto done = [this, is_serving, respond = std::move(respond)](const absl::Status& result) {
      respond(MakeResponse(result, is_serving), {});
    };
    written_bytes.Increment(static_cast<double>(payload.size()));
    const Urgency urgency = request.is_deferrable() ? Urgency::kDeferrable : Urgency::kUrgent;
    return request.has_put()
               ? PutObject(request.put(), std::move(payload), std::move(done), urgency)
               : committer_.CommitAsync(request.delete_range(), std::move(done), urgency);
  }
  if (request.has_read()) return HandleRead(request.read(), is_serving, std::move(respond));
  if (request.has_scan() || request.has_read_log()) {
    absl::StatusOr<v1::StorePage> page = request.has_scan()
                                             ? ScanObjects(request.scan())
                                             : store_->GetIndex().ReadLog(request.read_log());
    v1::StoreResponse response = MakeResponse(page.status(), is_serving);
    if (page.ok()) *response.mutable_page() = *std::move(page);
    return respond(response, {});
  }
  if (request.has_repair()) repairer_.RequestRepair(request.repair());
  v1::StoreResponse response = MakeResponse(status, is_serving);
  *response.mutable_log_head() = store_->GetIndex().GetLogHead();
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    response.add_applied_sequences(
        store_->GetIndex().GetPeerCursor(slot).value_or(v1::LogPosition()).sequence());
  }
  respond(response, {});
}

void Replica::FillStatus(v1::NodeStatus& status) const {
  const absl::Status serving = CheckServing();
  status.set_serving(serving.ok());
  status.set_lacks_objects(repairer_.LacksObjects());
  status.set_is_degraded(serving.ok() && (is_full_ || status.lacks_objects()));
  if (!serving.ok()) {
    status.set_detail(std::string(serving.message()));
  } else if (is_full_) {
    status.set_detail("the disk is full; delete results or add a store group");
  } else if (status.lacks_objects()) {
    status.set_detail("some objects are missing or corrupt, and not repaired yet");
  } else if (has_quarantine_) {
    status.set_detail(
        "two stores of the group lost data at once; content without a name is kept until the "
        "directory `quarantine` is removed");
  }
}

absl::Status Replica::MaintainDisk() {
  static prometheus::Gauge& writable_bytes =
      GetGauge("store_writable_bytes", "Free disk space that writes may still use");
  const auto& sequences = follower_context_.applied_sequences;
  maintenance_start_time_ = Clock::now();
  // A wrong sequence costs time only: a peer that finds its cursor trimmed compares every name.
  const absl::StatusOr<DiskReport> report = store_->MaintainDisk(
      {std::min(sequences[peers_[0].GetSlot()].load(), sequences[peers_[1].GetSlot()].load()),
       IsServing(), follower_context_.has_rebuilt_peer});
  maintenance_start_time_ = Clock::time_point::max();
  KL_RETURN_IF_ERROR(report.status());
  payloads_.RemoveExpired(Clock::now());
  repairer_.ReportLostSegments(report->lost_segments);
  writable_bytes.Set(static_cast<double>(report->writable_bytes));
  is_full_ = report->is_full;
  has_quarantine_ = report->has_quarantine;
  return absl::OkStatus();
}

absl::Status Replica::CheckServing() const {
  const std::chrono::milliseconds disk_timeout = follower_context_.options.disk_timeout;
  if (maintenance_start_time_.load() < Clock::now() - disk_timeout) {
    return MakeError(ErrorCode::kUnavailable,
                     fmt::format("the disk has not responded for {} ms", disk_timeout.count()));
  }
  for (size_t index = 0; index < followers_.size(); ++index) {
    if (followers_[index].IsCaughtUp()) continue;
    const std::string task = fmt::format("catching up with slot {}", peers_[index].GetSlot());
    const absl::Status error = followers_[index].GetLastError();
    return error.ok() ? MakeError(ErrorCode::kUnavailable, task) : AddContext(error, task);
  }
  return absl::OkStatus();
}

v1::StoreResponse Replica::MakeResponse(const absl::Status& status, bool is_serving) const {
  v1::StoreResponse response;
  if (!status.ok()) *response.mutable_error() = ToErrorProto(status);
  response.set_is_serving(is_serving);
  response.set_is_rebuilding(!is_serving && store_->HasLostData());
  response.mutable_incarnations()->Resize(kReplicaCount, follower_context_.incarnation);
  for (size_t index = 0; index < peers_.size(); ++index) {
    response.set_incarnations(static_cast<int>(peers_[index].GetSlot()),
                              followers_[index].GetPeerIncarnation());
  }
  return response;
}

absl::Status Replica::ValidateRequest(const v1::StoreRequest& request, size_t payload_size) const {
  if (request.has_delete_range()) return ValidateRange(request.delete_range());
  if (request.has_repair()) return ValidateObjectName(request.repair());
  if (request.has_scan()) return ValidateListLimit(request.scan().limit());
  if (!request.has_put()) return absl::OkStatus();
  const v1::StoredObject& object = request.put();
  if (object.size() != payload_size || object.digest().size() != kDigestSize) {
    return MakeObjectError(ErrorCode::kInvalidArgument, object.name(),
                           fmt::format("has size {}, {} payload bytes and {} digest bytes",
                                       object.size(), payload_size, object.digest().size()));
  }
  return ValidateObjectName(object.name());
}

void Replica::PutObject(const v1::StoredObject& object, std::string content,
                        Committer::StatusCallback done, Urgency urgency) {
  const SharedBytes bytes = std::make_shared<std::string>(std::move(content));
  if (IsPayload(GetObjectKind(object.name()))) {
    payloads_.Insert(object.name(), object.digest(), bytes);
    const bool expects_read = HashName(object.name()) % kReplicaCount == follower_context_.slot;
    done = [this, object, expects_read, done = std::move(done)](const absl::Status& status) {
      if (!status.ok() || !expects_read) payloads_.Take(object.name(), object.digest());
      done(status);
    };
  }
  committer_.CommitAsync(ObjectWrite{object, bytes}, std::move(done), urgency);
}

void Replica::HandleRead(const v1::ReadObjectRequest& request, bool is_serving, Responder respond) {
  // Taken first, because a commit adds the object to the index before it drops this copy.
  const SharedBytes writer_copy = payloads_.Take(request.name(), request.digest());
  absl::StatusOr<StreamedPayload> bytes = ReadObject(request, writer_copy);
  v1::StoreResponse response = MakeResponse(bytes.status(), is_serving);
  if (!request.awaits_put() || !HasErrorCode(bytes.status(), ErrorCode::kNotFound)) {
    return respond(response, std::move(bytes).value_or(StreamedPayload()));
  }
  payloads_.TakeAsync(request.name(), request.digest(),
                      [response, respond = std::move(respond)](const SharedBytes& content) mutable {
                        if (!content) return respond(response, {});
                        response.clear_error();
                        CountReadBytes(content->size());
                        respond(response, StreamBytes(content, 0, content->size()));
                      });
}

absl::StatusOr<StreamedPayload> Replica::ReadObject(const v1::ReadObjectRequest& request,
                                                    const SharedBytes& payload) {
  KL_ASSIGN_OR_RETURN(const NameState state, store_->GetIndex().FindName(request.name()));
  if (state.is_deleted) return MakeDeletedError(request.name());
  if (!payload && (!state.entry || state.entry->digest() != request.digest())) {
    return MakeNotFoundError(request.name());
  }
  KL_RETURN_IF_ERROR(ValidateByteRange(request.name(),
                                       payload ? payload->size() : state.entry->size(),
                                       request.offset(), request.length()));
  CountReadBytes(request.length());
  if (payload) return StreamBytes(payload, request.offset(), request.length());
  auto bytes = store_->ReadContent(*state.entry, request.offset(), request.length());
  if (!bytes.ok()) repairer_.RequestRepair(request.name());
  KL_RETURN_IF_ERROR(bytes.status());
  return StreamBytes(std::make_shared<std::string>(*std::move(bytes)), 0, request.length());
}

absl::StatusOr<v1::StorePage> Replica::ScanObjects(const v1::ScanRequest& request) {
  KL_ASSIGN_OR_RETURN(IndexPage index_page,
                      store_->GetIndex().Scan(request.range(), request.limit()));
  v1::StorePage page;
  page.set_end(std::move(index_page.end));
  for (v1::NameRange& tombstone : index_page.tombstones) {
    *page.add_tombstones() = std::move(tombstone);
  }
  for (const auto& [name, entry] : index_page.objects) {
    v1::StoredObject& object = *page.add_objects();
    object = DescribeObject(name, entry);
    if (request.include_content() && entry.size() <= kMaxListedContentSize) {
      // The client verifies the content, and asks for the repair of what is missing or corrupt.
      object.set_content(store_->ReadContent(entry, 0, entry.size()).value_or(""));
    }
  }
  return page;
}

}  // namespace keylease::store
