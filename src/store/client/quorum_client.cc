#include "store/client/quorum_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <unordered_set>

#include "base/digest.h"
#include "base/object_names.h"
#include "runtime/event_loop.h"
#include "store/client/read_operation.h"
#include "store/client/scan_operation.h"
#include "store/client/write_operation.h"

namespace keylease::store {
namespace {

constexpr std::chrono::milliseconds kTickInterval{10};
// Consecutive ranges of an object alternate between replicas at this granularity.
constexpr uint64_t kStripeSize = uint64_t{1} << 20;

QuorumOperation::Request MakeScanRequest(v1::NameRange range, size_t limit, bool include_content) {
  QuorumOperation::Request request{.affinity = HashName(range.begin())};
  v1::ScanRequest& scan = *request.header.mutable_scan();
  *scan.mutable_range() = std::move(range);
  scan.set_limit(limit);
  scan.set_include_content(include_content);
  return request;
}

class QuorumClient final : public StoreClient {
 public:
  QuorumClient(std::shared_ptr<net::TlsCredentials> credentials, ClientOptions options)
      : credentials_(std::move(credentials)), options_(std::move(options)) {}

  ~QuorumClient() override {
    std::unique_lock lock(mutex_);
    is_stopped_ = true;
    lock.unlock();
    timer_.Stop();
    for (const auto& operation : GetOperations()) operation->Fail(MakeStoppedError());
    // Destroying the groups waits for callbacks, which may call this client.
    lock.lock();
    const auto groups = std::move(all_groups_);
    lock.unlock();
  }

  void SetGroups(const std::vector<v1::StoreGroup>& groups) override {
    const std::lock_guard lock(mutex_);
    for (const v1::StoreGroup& description : groups) {
      if (is_stopped_ || description.addresses_size() != kReplicaCount) continue;
      ReplicaGroup*& group = groups_by_index_[description.index()];
      if (group != nullptr &&
          group->GetDescription().SerializeAsString() == description.SerializeAsString()) {
        continue;
      }
      all_groups_.push_back(std::make_unique<ReplicaGroup>(credentials_, description));
      group = all_groups_.back().get();
    }
  }

  std::vector<uint32_t> GetGroupIndexes() const override {
    const std::lock_guard lock(mutex_);
    std::vector<uint32_t> indexes;
    indexes.reserve(groups_by_index_.size());
    for (const auto& [index, group] : groups_by_index_) indexes.push_back(index);
    return indexes;
  }

  v1::ObjectReference PutAsync(uint32_t group, std::string name, std::string content,
                               Callback<v1::ObjectReference> done) override {
    absl::Status status = ValidateObjectName(name);
    status.Update(ValidateObjectSize(name, content.size()));
    const std::string& prefix = options_.short_lived_prefix;
    QuorumOperation::Request request{.affinity = HashName(name),
                                     .is_broadcast = prefix.empty() || !name.starts_with(prefix),
                                     .is_background = options_.is_background};
    v1::StoredObject& object = *request.header.mutable_put();
    object.set_name(std::move(name));
    object.set_size(content.size());
    object.set_digest(ComputeDigest(content));
    request.payload = std::make_shared<std::string>(std::move(content));
    v1::ObjectReference reference = MakeReference(group, object);
    auto finish = [reference, done = std::move(done)](const absl::Status& result) {
      result.ok() ? done(reference) : done(result);
    };
    status.ok() ? StartOperation(group, std::make_shared<WriteOperation>(std::move(request),
                                                                         std::move(finish)))
                : finish(status);
    return reference;
  }

  void GetAsync(const v1::ObjectReference& reference, Callback<std::string> done) override {
    StartRead(reference, 0, reference.size(), nullptr, /*awaits_put=*/false, std::move(done));
  }

  void AwaitAsync(const v1::ObjectReference& reference, Callback<std::string> done) override {
    StartRead(reference, 0, reference.size(), nullptr, /*awaits_put=*/true, std::move(done));
  }

  void GetRangeAsync(const v1::ObjectReference& reference, uint64_t offset, uint64_t length,
                     RangeVerifier verify, Callback<std::string> done) override {
    StartRead(reference, offset, length, std::move(verify), /*awaits_put=*/false, std::move(done));
  }

  void StatAsync(uint32_t group, std::string name, Callback<v1::ObjectReference> done) override {
    FindName(group, name, /*include_content=*/false,
             [done = std::move(done)](absl::StatusOr<Object> object) {
               object.ok() ? done(std::move(object->reference)) : done(object.status());
             });
  }

  void GetByNameAsync(uint32_t group, std::string name, Callback<Object> done) override {
    FindName(group, name, /*include_content=*/true,
             [this, done = std::move(done)](absl::StatusOr<Object> object) {
               if (!object.ok() || object->reference.size() <= kMaxListedContentSize) {
                 return done(std::move(object));
               }
               GetAsync(object->reference,
                        [reference = object->reference, done](absl::StatusOr<std::string> content) {
                          content.ok() ? done(Object{reference, *std::move(content)})
                                       : done(content.status());
                        });
             });
  }

  void ListAsync(uint32_t group, ListRequest request, Callback<std::vector<Object>> done) override {
    if (const absl::Status status = ValidateListLimit(request.limit); !status.ok()) {
      return done(status);
    }
    std::string begin = std::max(request.prefix, GetNameSuccessor(request.start_after));
    ContinueListing(std::make_shared<Listing>(Listing{group, std::move(request), std::move(done)}),
                    std::move(begin));
  }

  void ScanAsync(uint32_t group, std::string begin, std::string end, size_t limit,
                 Callback<ScanResult> done) override {
    StartOperation(group, std::make_shared<ScanOperation>(
                              MakeScanRequest(MakeRange(std::move(begin), std::move(end)), limit,
                                              /*include_content=*/false),
                              /*required_copy_count=*/1, std::move(done)));
  }

  void DeleteRangeAsync(uint32_t group, std::string begin, std::string end,
                        StatusCallback done) override {
    QuorumOperation::Request request{.is_broadcast = true, .is_background = options_.is_background};
    *request.header.mutable_delete_range() = MakeRange(std::move(begin), std::move(end));
    StartOperation(group, std::make_shared<WriteOperation>(std::move(request), std::move(done)));
  }

 private:
  struct Listing {
    uint32_t group;
    ListRequest request;
    Callback<std::vector<Object>> done;
    std::vector<Object> objects;
  };

  static absl::Status MakeStoppedError() {
    return MakeError(ErrorCode::kCancelled, "the store client was destroyed");
  }

  void StartRead(const v1::ObjectReference& reference, uint64_t offset, uint64_t length,
                 RangeVerifier verify, bool awaits_put, Callback<std::string> done) {
    absl::Status status = ValidateObjectSize(reference.name(), reference.size());
    status.Update(ValidateByteRange(reference.name(), reference.size(), offset, length));
    if (!status.ok()) return done(status);
    const size_t stripe_index = offset / std::max(length, kStripeSize);
    QuorumOperation::Request request{.affinity = HashName(reference.name()) + stripe_index,
                                     .required_reply_count = 1};
    v1::ReadObjectRequest& read = *request.header.mutable_read();
    read.set_name(reference.name());
    read.set_digest(reference.digest());
    read.set_offset(offset);
    read.set_length(length);
    read.set_awaits_put(awaits_put);
    StartOperation(reference.group(), std::make_shared<ReadOperation>(
                                          std::move(request), std::move(verify), std::move(done)));
  }

  void FindName(uint32_t group, const std::string& name, bool include_content,
                Callback<Object> done) {
    if (const absl::Status status = ValidateObjectName(name); !status.ok()) return done(status);
    auto finish = [name, done = std::move(done)](absl::StatusOr<ScanResult> result) {
      if (!result.ok()) return done(result.status());
      if (!result->objects.empty()) return done(std::move(result->objects.front()));
      done(result->has_tombstone ? MakeDeletedError(name) : MakeNotFoundError(name));
    };
    StartOperation(
        group, std::make_shared<ScanOperation>(MakeScanRequest(MakeRange(name), 1, include_content),
                                               kQuorumSize, std::move(finish)));
  }

  void ContinueListing(const std::shared_ptr<Listing>& listing, std::string begin) {
    const size_t remaining_count = listing->request.limit - listing->objects.size();
    std::string end = GetPrefixEnd(listing->request.prefix);
    if (remaining_count == 0 || begin >= end) return listing->done(std::move(listing->objects));
    auto finish = [this, listing](absl::StatusOr<ScanResult> result) {
      if (!result.ok()) return listing->done(result.status());
      for (Object& object : result->objects) {
        if (listing->objects.size() == listing->request.limit) break;
        listing->objects.push_back(std::move(object));
      }
      ContinueListing(listing, std::move(result->end));
    };
    StartOperation(listing->group,
                   std::make_shared<ScanOperation>(
                       MakeScanRequest(MakeRange(std::move(begin), std::move(end)), remaining_count,
                                       listing->request.include_content),
                       /*required_copy_count=*/1, std::move(finish)));
  }

  void StartOperation(uint32_t group_index, const std::shared_ptr<QuorumOperation>& operation) {
    const absl::StatusOr<ReplicaGroup*> group = RegisterOperation(group_index, operation);
    if (!group.ok()) return operation->Fail(group.status());
    operation->Start(**group, options_.timeout, [this, pointer = operation.get()] {
      const std::lock_guard lock(mutex_);
      operations_.erase(pointer->shared_from_this());
    });
  }

  absl::StatusOr<ReplicaGroup*> RegisterOperation(
      uint32_t group_index, const std::shared_ptr<QuorumOperation>& operation) {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return MakeStoppedError();
    const auto group = groups_by_index_.find(group_index);
    if (group == groups_by_index_.end()) {
      return MakeError(ErrorCode::kUnavailable,
                       fmt::format("store group {} is not known to this node", group_index));
    }
    operations_.insert(operation);
    MaybeScheduleTick();
    return group->second;
  }

  // One timer serves all operations, and only while there are any. Requires `mutex_`.
  void MaybeScheduleTick() {
    if (operations_.empty() || std::exchange(is_tick_scheduled_, true)) return;
    timer_.PostAfter(kTickInterval, [this] {
      const Clock::time_point now = Clock::now();
      for (const auto& operation : GetOperations()) operation->HandleTick(now);
      const std::lock_guard lock(mutex_);
      is_tick_scheduled_ = false;
      MaybeScheduleTick();
    });
  }

  std::vector<std::shared_ptr<QuorumOperation>> GetOperations() const {
    const std::lock_guard lock(mutex_);
    return {operations_.begin(), operations_.end()};
  }

  const std::shared_ptr<net::TlsCredentials> credentials_;
  const ClientOptions options_;
  EventLoop timer_;

  // Guards the members below.
  mutable std::mutex mutex_;
  // A group whose addresses changed stays here, because operations may still use it.
  std::vector<std::unique_ptr<ReplicaGroup>> all_groups_;
  std::map<uint32_t, ReplicaGroup*> groups_by_index_;
  std::unordered_set<std::shared_ptr<QuorumOperation>> operations_;
  bool is_tick_scheduled_ = false;
  bool is_stopped_ = false;
};

}  // namespace

absl::StatusOr<std::unique_ptr<StoreClient>> CreateStoreClient(const v1::TlsFiles& tls,
                                                               const ClientOptions& options) {
  KL_ASSIGN_OR_RETURN(auto credentials, net::TlsCredentials::Load(tls));
  return std::make_unique<QuorumClient>(std::move(credentials), options);
}

}  // namespace keylease::store
