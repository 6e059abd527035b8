#include "store/client/quorum_client.h"

#include <map>
#include <set>

#include "absl/synchronization/mutex.h"
#include "base/digest.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"

namespace keylease::store {
namespace {

Task<absl::StatusOr<std::string>> CopyBytes(Task<absl::StatusOr<Buffer>> read) {
  KL_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await std::move(read));
  co_return std::string(bytes.GetView());
}

Task<absl::StatusOr<Buffer>> PollObject(Runtime& runtime, ObjectStore& store,
                                        v1::ObjectReference reference) {
  for (Duration delay = std::chrono::milliseconds(1);; delay *= 2) {
    absl::StatusOr<Buffer> content = co_await store.Get(reference);
    if (!HasErrorCode(content.status(), ErrorCode::kNotFound) || delay > std::chrono::seconds(1)) {
      co_return content;
    }
    co_await runtime.Sleep(delay);
  }
}

class QuorumClient final : public StoreClient {
 public:
  QuorumClient(std::shared_ptr<TlsCredentials> credentials, const QuorumOptions& options)
      : runtime_(AsioRuntime::Create({std::move(credentials), 1, kHashingThreadCount})),
        store_(CreateQuorumStore(*runtime_, options)) {}

  ~QuorumClient() override {
    {
      const absl::MutexLock lock(&mutex_);
      is_stopped_ = true;
    }
    CallOnLoop(*runtime_, [this] {
      tasks_.CancelTasks();
      store_ = nullptr;
    });
    // A verifier may use its caller's memory until the pools have stopped.
    runtime_ = nullptr;
    for (const auto& [id, cancel] : cancellations_) cancel();
  }

  void SetGroups(const std::vector<v1::StoreGroup>& groups) override {
    const absl::MutexLock lock(&mutex_);
    if (is_stopped_) return;
    for (const v1::StoreGroup& group : groups) group_indexes_.insert(group.index());
    runtime_->Post([this, groups] { store_->SetGroups(groups); });
  }

  std::vector<uint32_t> GetGroupIndexes() const override {
    const absl::MutexLock lock(&mutex_);
    return {group_indexes_.begin(), group_indexes_.end()};
  }

  v1::ObjectReference PutAsync(uint32_t group, std::string name, std::string content,
                               Callback<v1::ObjectReference> done) override {
    v1::ObjectReference reference;
    reference.set_group(group);
    reference.set_name(name);
    reference.set_size(content.size());
    reference.set_digest(ComputeDigest(content));
    Start(std::move(done), &ObjectStore::Put, group, std::move(name), Buffer(std::move(content)),
          reference.digest());
    return reference;
  }

  void PutInAnyGroupAsync(std::string name, std::string content,
                          Callback<v1::ObjectReference> done) override {
    std::string digest = ComputeDigest(content);
    Start(std::move(done), &ObjectStore::PutInAnyGroup, std::move(name), Buffer(std::move(content)),
          std::move(digest));
  }

  void GetAsync(const v1::ObjectReference& reference, Callback<std::string> done) override {
    Start(std::move(done),
          [reference](ObjectStore& store) { return CopyBytes(store.Get(reference)); });
  }

  void AwaitAsync(const v1::ObjectReference& reference, Callback<std::string> done) override {
    Start(std::move(done), [this, reference](ObjectStore& store) {
      return CopyBytes(PollObject(*runtime_, store, reference));
    });
  }

  void GetRangeAsync(const v1::ObjectReference& reference, uint64_t offset, uint64_t length,
                     RangeVerifier verify, Callback<std::string> done) override {
    Start(std::move(done), [=](ObjectStore& store) {
      return CopyBytes(store.GetRange(reference, offset, length, verify));
    });
  }

  void StatAsync(uint32_t group, std::string name, Callback<v1::ObjectReference> done) override {
    Start(std::move(done), &ObjectStore::Stat, group, std::move(name));
  }

  void GetByNameAsync(uint32_t group, std::string name, Callback<Object> done) override {
    Start(std::move(done), &ObjectStore::GetByName, group, std::move(name));
  }

  void ListAsync(uint32_t group, ListRequest request, Callback<std::vector<Object>> done) override {
    Start(std::move(done), &ObjectStore::List, group, std::move(request));
  }

  void ScanAsync(uint32_t group, std::string begin, std::string end, size_t limit,
                 Callback<ScanResult> done) override {
    Start(std::move(done), &ObjectStore::Scan, group, std::move(begin), std::move(end), limit);
  }

  void DeleteRangeAsync(uint32_t group, std::string begin, std::string end,
                        StatusCallback done) override {
    Start(std::move(done), &ObjectStore::DeleteRange, group, std::move(begin), std::move(end));
  }

 private:
  static constexpr size_t kHashingThreadCount = 4;

  // Runs the task `function(store, arguments...)` on the loop.
  template <typename Result, typename Function, typename... Arguments>
  void Start(std::function<void(Result)> done, Function function, Arguments... arguments) {
    const auto callback = std::make_shared<std::function<void(Result)>>(std::move(done));
    const auto cancel = [callback] {
      (*callback)(MakeError(ErrorCode::kCancelled, "the store client was destroyed"));
    };
    absl::ReleasableMutexLock lock(&mutex_);
    if (is_stopped_) {
      lock.Release();
      return cancel();
    }
    runtime_->Post([this, callback, cancel, function = std::move(function),
                    ... arguments = std::move(arguments)]() mutable {
      const uint64_t id = next_operation_id_++;
      cancellations_.emplace(id, cancel);
      tasks_.Spawn(ForwardResult(std::invoke(function, *store_, std::move(arguments)...),
                                 [this, id, callback](Result result) {
                                   cancellations_.erase(id);
                                   (*callback)(std::move(result));
                                 }));
    });
  }

  std::unique_ptr<AsioRuntime> runtime_;

  // Only for the loop.
  std::unique_ptr<ObjectStore> store_;
  uint64_t next_operation_id_ = 0;
  std::map<uint64_t, std::function<void()>> cancellations_;
  TaskGroup tasks_;

  mutable absl::Mutex mutex_;
  std::set<uint32_t> group_indexes_ ABSL_GUARDED_BY(mutex_);
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace

absl::StatusOr<std::unique_ptr<StoreClient>> CreateStoreClient(const v1::TlsFiles& tls,
                                                               const QuorumOptions& options) {
  KL_ASSIGN_OR_RETURN(auto credentials, TlsCredentials::Load(tls));
  return std::make_unique<QuorumClient>(std::move(credentials), options);
}

}  // namespace keylease::store
