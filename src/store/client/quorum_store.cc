#include "store/client/quorum_store.h"

#include <fmt/format.h>

#include <map>

#include "base/logging.h"
#include "runtime/combinators.h"
#include "store/client/membership.h"
#include "store/client/object_kind.h"
#include "store/client/quorum_operations.h"
#include "store/client/write_arbitration.h"
#include "store/client/write_batch.h"

namespace keylease::store {
namespace {

// Consecutive ranges of an object alternate between replicas at this granularity.
constexpr uint64_t kStripeSize = uint64_t{1} << 20;
constexpr std::chrono::milliseconds kBatchDelay{5};
constexpr std::chrono::milliseconds kSealPollInterval{100};

// A group's changes that wait for a shared request.
struct BatchQueue {
  // It expires when it is sent.
  std::weak_ptr<WriteBatch> open_batch;
  // A small result that is written earlier waits until then.
  TimePoint next_send_time = TimePoint::min();
};

class QuorumStore final : public ObjectStore {
 public:
  QuorumStore(Runtime& runtime, const QuorumOptions& options)
      : ObjectStore(runtime), options_(options) {}

  void SetGroups(const std::vector<v1::StoreGroup>& descriptions) override {
    for (const v1::StoreGroup& description : descriptions) {
      if (description.is_merged()) {
        merged_successors_[description.index()] = description.successor();
        continue;
      }
      if (!IsValidGroup(description)) {
        LogEvent(LogLevel::kError, "store_group_invalid", {{"group", description.index()}});
        continue;
      }
      groups_by_index_.try_emplace(description.index(), GetRuntime(), description)
          .first->second.UpdateDescription(description);
    }
  }

  std::vector<uint32_t> GetGroupIndexes() const override {
    std::vector<uint32_t> indexes;
    indexes.reserve(groups_by_index_.size());
    for (const auto& [index, group] : groups_by_index_) {
      if (!FindSuccessor(index)) indexes.push_back(index);
    }
    return indexes;
  }

  Task<absl::Status> WaitUntilSealed(uint32_t index) override {
    if (sealed_indexes_.contains(index)) co_return absl::OkStatus();
    KL_CO_ASSIGN_OR_RETURN(ReplicaGroup* const group, FindGroup(index));
    const auto sealed_slots = std::make_shared<std::set<size_t>>();
    const auto record_reply = [sealed_slots, group](const Reply& reply) {
      const v1::StoreGroup& description = group->GetDescription();
      if (description.has_successor() && reply.response.is_serving() &&
          reply.response.epoch() == description.epoch()) {
        sealed_slots->insert(reply.slot);
      }
    };
    for (const TimePoint deadline = GetRuntime().GetTime() + options_.timeout;
         sealed_slots->size() < kQuorumSize; co_await GetRuntime().Sleep(kSealPollInterval)) {
      if (GetRuntime().GetTime() >= deadline || merged_successors_.contains(index)) {
        co_return MakeError(ErrorCode::kUnavailable,
                            fmt::format("no quorum of store group {} is sealed", index));
      }
      for (size_t slot = 0; slot < kReplicaCount; ++slot) {
        v1::StoreRequest request;
        group->Send(slot, request, {}, record_reply);
      }
    }
    sealed_indexes_.insert(index);
    co_return absl::OkStatus();
  }

 private:
  std::optional<uint32_t> FindSuccessor(uint32_t index) const {
    if (options_.ignores_successors) return std::nullopt;
    if (merged_successors_.contains(index)) return merged_successors_.at(index);
    const auto group = groups_by_index_.find(index);
    if (group == groups_by_index_.end() || !group->second.GetDescription().has_successor()) {
      return std::nullopt;
    }
    return group->second.GetDescription().successor();
  }

  uint32_t FindLastSuccessor(uint32_t index) const {
    while (const std::optional<uint32_t> successor = FindSuccessor(index)) index = *successor;
    return index;
  }

  Route GetRoute(uint32_t group) const override {
    Route route{FindLastSuccessor(group)};
    if (options_.ignores_successors) return route;
    for (const auto& [index, source] : groups_by_index_) {
      const v1::StoreGroup& description = source.GetDescription();
      if (description.has_successor() && !description.is_merged() &&
          !merged_successors_.contains(index) && FindLastSuccessor(index) == route.target) {
        route.sources.push_back(index);
      }
    }
    return route;
  }

  GroupHealth GetGroupHealth(uint32_t index) override {
    ReplicaGroup& group = groups_by_index_.at(index);
    return {group.HasQuorum(), group.GetWritableBytes(), group.IsStalled()};
  }

  Task<absl::Status> WriteObject(v1::ObjectReference reference, Buffer content) override {
    v1::StoreChange change;
    change.mutable_put()->set_name(std::move(*reference.mutable_name()));
    change.mutable_put()->set_size(reference.size());
    change.mutable_put()->set_digest(std::move(*reference.mutable_digest()));
    return WriteChange(reference.group(), std::move(change), std::move(content));
  }

  Task<absl::Status> DeleteNames(uint32_t group, std::string begin, std::string end) override {
    v1::StoreChange change;
    *change.mutable_delete_range() = MakeTombstone(std::move(begin), std::move(end));
    return WriteChange(group, std::move(change), {});
  }

  Task<std::vector<absl::Status>> DeleteNameRanges(uint32_t index,
                                                   std::vector<NameRange> ranges) override {
    const absl::StatusOr<ReplicaGroup*> group = FindGroup(index);
    if (!group.ok()) co_return std::vector(ranges.size(), group.status());
    QuorumCall::Request request{.is_broadcast = true, .is_background = options_.is_background};
    for (auto& [begin, end] : ranges) {
      *request.header.mutable_write()->add_changes()->mutable_delete_range() =
          MakeTombstone(std::move(begin), std::move(end));
    }
    co_return co_await WriteToQuorum(**group, std::move(request), options_.timeout);
  }

  Task<absl::StatusOr<Buffer>> ReadBytes(v1::ObjectReference reference, uint64_t offset,
                                         uint64_t length, RangeVerifier verify) override {
    KL_CO_ASSIGN_OR_RETURN(ReplicaGroup* const group, FindGroup(reference.group()));
    const size_t stripe_index = offset / std::max(length, kStripeSize);
    QuorumCall::Request request{.affinity = HashName(reference.name()) + stripe_index,
                                .required_reply_count = 1};
    v1::ReadObjectRequest& read = *request.header.mutable_read();
    read.set_name(std::move(*reference.mutable_name()));
    read.set_digest(std::move(*reference.mutable_digest()));
    read.set_offset(offset);
    read.set_length(length);
    absl::StatusOr<Buffer> bytes =
        co_await ReadFromAnyReplica(*group, request, options_.timeout, verify);
    if (!HasErrorCode(bytes.status(), ErrorCode::kDataLoss)) co_return bytes;
    // A replica sends zeros for the rest of an object that is deleted during the transfer.
    co_return co_await ReadFromAnyReplica(*group, std::move(request), options_.timeout,
                                          std::move(verify));
  }

  Task<absl::StatusOr<ScanResult>> ScanNames(uint32_t index, ScanOptions options) override {
    KL_CO_ASSIGN_OR_RETURN(ReplicaGroup* const group, FindGroup(index));
    QuorumCall::Request request{.affinity = HashName(options.begin),
                                .is_for_input = GetObjectKind(options.begin) == ObjectKind::kInput};
    v1::ScanRequest& scan = *request.header.mutable_scan();
    *scan.mutable_range() = MakeRange(std::move(options.begin), std::move(options.end));
    scan.set_limit(options.limit);
    scan.set_include_content(options.include_content);
    scan.set_omit_missing_content(options.omit_missing_content);
    scan.set_is_digest_only(options.is_digest_only);
    scan.set_omit_unacknowledged(options.requires_acknowledgment);
    KL_CO_ASSIGN_OR_RETURN(ScanResult result,
                           co_await ScanQuorum(*group, std::move(request), options_.timeout,
                                               options.requires_two_copies ? kQuorumSize : 1));
    if (!options.reports_undecided_names) KL_CO_RETURN_IF_ERROR(CheckAllDecided(result));
    co_return result;
  }

  absl::StatusOr<ReplicaGroup*> FindGroup(uint32_t index) {
    const auto group = groups_by_index_.find(index);
    if (group != groups_by_index_.end()) return &group->second;
    return MakeError(ErrorCode::kUnavailable,
                     fmt::format("store group {} is not known to this node", index));
  }

  Task<absl::Status> WriteChange(uint32_t index, v1::StoreChange change, Buffer content) {
    KL_CO_ASSIGN_OR_RETURN(ReplicaGroup* const group, FindGroup(index));
    const ObjectKind kind = GetObjectKind(change.put().name());
    if (const std::optional<Duration> delay = ChooseBatchDelay(index, kind, content.GetSize())) {
      Future<absl::Status> outcome(GetRuntime());
      GetOpenBatch(*group, *delay).AddChange(std::move(change), content, outcome.GetPromise());
      co_return co_await outcome;
    }
    // Inputs are deleted within seconds. Anti-entropy makes the third copy of those that remain.
    const bool is_input = kind == ObjectKind::kInput;
    QuorumCall::Request request{
        .payload = std::move(content),
        .affinity = HashName(change.put().name()),
        .is_broadcast = !is_input,
        .is_forwarded = is_input && change.put().size() >= options_.min_forwarded_size,
        .is_background = options_.is_background,
        .is_for_input = is_input};
    *request.header.mutable_write()->add_changes() = std::move(change);
    if (HasSeveralWriters(kind)) {
      KL_CO_RETURN_IF_ERROR(co_await ArbitrateWrite(*group, request, options_.timeout));
    }
    co_return (co_await WriteToQuorum(*group, std::move(request), options_.timeout)).front();
  }

  // Returns nothing for a change that gets a request of its own. A worker sends at most one request
  // with small results per kBatchDelay and group, so a lone result never waits.
  std::optional<Duration> ChooseBatchDelay(uint32_t group, ObjectKind kind, size_t size) {
    if (size > WriteBatch::kMaxObjectSize) return std::nullopt;
    if (options_.is_background || options_.is_bulk) return kBatchDelay;
    if (kind != ObjectKind::kResult) return std::nullopt;
    BatchQueue& queue = batch_queues_[group];
    const TimePoint now = GetRuntime().GetTime();
    if (now < queue.next_send_time) return queue.next_send_time - now;
    if (!queue.open_batch.expired()) return Duration();
    queue.next_send_time = now + kBatchDelay;
    return std::nullopt;
  }

  WriteBatch& GetOpenBatch(ReplicaGroup& group, Duration delay) {
    BatchQueue& queue = batch_queues_[group.GetDescription().index()];
    std::shared_ptr<WriteBatch> batch = queue.open_batch.lock();
    if (!batch || batch->IsFull()) {
      queue.open_batch = batch = std::make_shared<WriteBatch>();
      batch_tasks_.Spawn(SendBatch(group, batch, delay));
    }
    return *batch;
  }

  Task<void> SendBatch(ReplicaGroup& group, std::shared_ptr<WriteBatch> open_batch,
                       Duration delay) {
    co_await GetRuntime().Sleep(delay);
    WriteBatch batch = std::move(*std::exchange(open_batch, nullptr));
    batch_queues_[group.GetDescription().index()].next_send_time =
        GetRuntime().GetTime() + kBatchDelay;
    QuorumCall::Request request{.header = batch.TakeHeader(),
                                .payload = batch.BuildPayload(),
                                .is_broadcast = true,
                                .is_background = options_.is_background};
    batch.ReportOutcomes(co_await WriteToQuorum(group, std::move(request), options_.timeout));
  }

  const QuorumOptions options_;
  std::map<uint32_t, ReplicaGroup> groups_by_index_;
  // By group. After a restore, such a group has no membership.
  std::map<uint32_t, uint32_t> merged_successors_;
  std::set<uint32_t> sealed_indexes_;
  // By group.
  std::map<uint32_t, BatchQueue> batch_queues_;
  TaskGroup batch_tasks_;
};

}  // namespace

std::unique_ptr<ObjectStore> CreateQuorumStore(Runtime& runtime, const QuorumOptions& options) {
  return std::make_unique<QuorumStore>(runtime, options);
}

}  // namespace keylease::store
