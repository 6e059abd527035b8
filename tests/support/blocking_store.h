// An ObjectStore on a runtime of its own, for the threads of tests and benchmarks.
#pragma once

#include <functional>
#include <memory>

#include "keylease/v1/node.pb.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"
#include "store/client/quorum_store.h"

namespace keylease::test {

// The methods behave as those of ObjectStore. Thread-safe.
class BlockingStore {
 public:
  using Factory = std::function<std::unique_ptr<store::ObjectStore>(Runtime&)>;

  // Throws absl::BadStatusOrAccess if the files of `tls` are unusable.
  explicit BlockingStore(const v1::TlsFiles& tls, const store::QuorumOptions& options = {})
      : runtime_(AsioRuntime::Create({.credentials = TlsCredentials::Load(tls).value()})),
        store_(store::CreateQuorumStore(*runtime_, options)) {}
  explicit BlockingStore(const Factory& create_store)
      : runtime_(AsioRuntime::Create({})), store_(create_store(*runtime_)) {}
  ~BlockingStore() {
    CallOnLoop(*runtime_, [this] {
      tasks_.CancelTasks();
      store_ = nullptr;
    });
  }

  // Runs the task `start_task(ObjectStore&)` on the loop, and calls `done` there with its result.
  template <typename StartTask, typename Done>
  void Start(StartTask start_task, Done done) {
    runtime_->Post([this, start_task = std::move(start_task), done = std::move(done)] {
      tasks_.Spawn(ForwardResult(start_task(*store_), done));
    });
  }

  void SetGroups(const std::vector<v1::StoreGroup>& groups) {
    CallOnLoop(*runtime_, [&] { store_->SetGroups(groups); });
  }

  // A task does nothing before it is awaited, so any thread may create it.
  absl::StatusOr<v1::ObjectReference> Put(uint32_t group, std::string name, std::string content) {
    return RunOnLoop(*runtime_, store_->Put(group, std::move(name), Buffer(std::move(content))));
  }
  absl::StatusOr<std::string> Get(const v1::ObjectReference& reference) {
    return CopyBytes(RunOnLoop(*runtime_, store_->Get(reference)));
  }
  absl::StatusOr<std::string> GetRange(const v1::ObjectReference& reference, uint64_t offset,
                                       uint64_t length, store::RangeVerifier verify) {
    return CopyBytes(
        RunOnLoop(*runtime_, store_->GetRange(reference, offset, length, std::move(verify))));
  }
  absl::StatusOr<v1::ObjectReference> Stat(uint32_t group, std::string name) {
    return RunOnLoop(*runtime_, store_->Stat(group, std::move(name)));
  }
  absl::StatusOr<store::Object> GetByName(uint32_t group, std::string name) {
    return RunOnLoop(*runtime_, store_->GetByName(group, std::move(name)));
  }
  absl::StatusOr<std::vector<store::Object>> List(uint32_t group, store::ListRequest request) {
    return RunOnLoop(*runtime_, store_->List(group, std::move(request)));
  }
  absl::StatusOr<store::ScanResult> Scan(uint32_t group, std::string begin, std::string end,
                                         size_t limit) {
    return RunOnLoop(*runtime_, store_->Scan(group, std::move(begin), std::move(end), limit));
  }
  absl::Status DeleteRange(uint32_t group, std::string begin, std::string end) {
    return RunOnLoop(*runtime_, store_->DeleteRange(group, std::move(begin), std::move(end)));
  }
  absl::Status Delete(uint32_t group, std::string name) {
    return RunOnLoop(*runtime_, store_->Delete(group, std::move(name)));
  }

 private:
  static absl::StatusOr<std::string> CopyBytes(const absl::StatusOr<Buffer>& bytes) {
    KL_RETURN_IF_ERROR(bytes.status());
    return std::string(bytes->GetView());
  }

  const std::unique_ptr<AsioRuntime> runtime_;
  // Only for the loop.
  std::unique_ptr<store::ObjectStore> store_;
  TaskGroup tasks_;
};

}  // namespace keylease::test
