#include "store/replica/batch_copy.h"

#include "base/digest.h"

namespace keylease::store {
namespace {

// Bounds the content between its request and the end of its commit.
constexpr uint64_t kMaxWindowBytes = uint64_t{64} << 20;
// A copy has at most this much in the commit queue of a serving store.
constexpr uint64_t kMaxServingCommitBytes = kMaxBatchReadBytes;
// A commit takes about as long for 256 small objects as for kMaxBatchReadBytes of content.
constexpr size_t kMaxServingObjectCount = 256;

// Returns the writes of the objects whose content is in `batch` and intact, with their indexes in
// `request`.
std::vector<std::pair<size_t, ObjectWrite>> VerifyBatch(const v1::ReadBatchRequest& request,
                                                        const ContentBatch& batch) {
  std::vector<std::pair<size_t, ObjectWrite>> writes;
  Buffer payload = batch.payload;
  for (const uint32_t index : batch.indexes) {
    if (index >= static_cast<size_t>(request.objects_size())) break;
    const v1::StoredObject& object = request.objects(static_cast<int>(index));
    if (object.size() > payload.GetSize()) break;
    Buffer content = payload.GetSlice(0, object.size());
    payload = payload.GetSlice(object.size());
    if (ComputeDigest(content.GetView()) != object.digest()) continue;
    writes.emplace_back(index, ObjectWrite{object, std::move(content)});
  }
  return writes;
}

class BatchCopy {
 public:
  BatchCopy(Runtime& runtime, AsyncStore& store, Peer& peer,
            const std::vector<v1::StoredObject>& objects, bool is_serving,
            std::function<void()> report_progress)
      : runtime_(runtime),
        store_(store),
        peer_(peer),
        objects_(objects),
        report_progress_(std::move(report_progress)),
        min_cost_bytes_(kMaxBatchReadBytes /
                        (is_serving ? kMaxServingObjectCount : kMaxChangeCount)),
        window_(runtime, kMaxWindowBytes),
        commit_budget_(runtime, is_serving ? kMaxServingCommitBytes : kMaxWindowBytes),
        outcome_{std::vector<bool>(objects.size())} {}

  Task<BatchCopyOutcome> Run() {
    TaskGroup batches;
    for (size_t index = 0; index < objects_.size() && !IsStopped();) {
      while (transfer_count_ >= kMaxTransferCount) co_await transfer_ended_.Wait();
      std::vector<size_t> indexes;
      uint64_t cost_bytes = 0;
      for (; index < objects_.size(); ++index) {
        const v1::StoredObject& object = objects_[index];
        if (object.size() > kMaxBatchReadBytes || object.lacks_content()) continue;
        if (cost_bytes > 0 && cost_bytes + GetCostBytes(object) > peer_.GetBatchBytes()) break;
        cost_bytes += GetCostBytes(object);
        indexes.push_back(index);
      }
      Semaphore::Permit permit = co_await window_.Acquire(cost_bytes);
      if (indexes.empty() || IsStopped()) break;
      ++transfer_count_;
      batches.Spawn(CopyBatch(std::move(indexes), cost_bytes, std::move(permit)));
    }
    // No batch is cancelled, because it must report what it has committed.
    const Semaphore::Permit whole_window = co_await window_.Acquire(kMaxWindowBytes);
    co_return std::move(outcome_);
  }

 private:
  static constexpr size_t kMaxTransferCount = 8;

  uint64_t GetCostBytes(const v1::StoredObject& object) const {
    return std::max(object.size(), min_cost_bytes_);
  }
  bool IsStopped() const { return is_disk_full_ || !outcome_.peer_status.ok(); }

  Task<void> CopyBatch(std::vector<size_t> indexes, uint64_t cost_bytes, Semaphore::Permit permit) {
    // A parameter would live until the task group destroys the coroutine.
    const Semaphore::Permit window_permit = std::move(permit);
    v1::ReadBatchRequest request;
    for (const size_t index : indexes) *request.add_objects() = objects_[index];
    absl::StatusOr<ContentBatch> batch = co_await peer_.FetchBatch(request);
    --transfer_count_;
    outcome_.peer_status.Update(batch.status());
    transfer_ended_.NotifyAll();
    if (!batch.ok()) co_return;
    report_progress_();
    auto writes = co_await ProcessBytes(runtime_, cost_bytes,
                                        [request = std::move(request), batch = *std::move(batch)] {
                                          return VerifyBatch(request, batch);
                                        });
    if (writes.empty()) co_return;
    std::vector<Change> changes;
    changes.reserve(writes.size());
    for (auto& [index, write] : writes) changes.emplace_back(std::move(write));
    const Semaphore::Permit commit_permit = co_await commit_budget_.Acquire(cost_bytes);
    const std::vector<absl::Status> statuses =
        co_await store_.Commit(std::move(changes), Urgency::kUrgent);
    for (size_t write_index = 0; write_index < writes.size(); ++write_index) {
      is_disk_full_ |= HasErrorCode(statuses[write_index], ErrorCode::kDiskFull);
      if (!statuses[write_index].ok()) continue;
      const size_t index = indexes[writes[write_index].first];
      outcome_.is_copied[index] = true;
      ++outcome_.object_count;
      outcome_.byte_count += objects_[index].size();
    }
  }

  Runtime& runtime_;
  AsyncStore& store_;
  Peer& peer_;
  const std::vector<v1::StoredObject>& objects_;
  const std::function<void()> report_progress_;
  // A smaller object counts as this size, which bounds the objects of a batch.
  const uint64_t min_cost_bytes_;
  Semaphore window_;
  Semaphore commit_budget_;
  BatchCopyOutcome outcome_;
  size_t transfer_count_ = 0;
  Condition transfer_ended_{runtime_};
  bool is_disk_full_ = false;
};

}  // namespace

Task<BatchCopyOutcome> CopyInBatches(Runtime& runtime, AsyncStore& store, Peer& peer,
                                     const std::vector<v1::StoredObject>& objects, bool is_serving,
                                     std::function<void()> report_progress) {
  const BatchCopyOutcome no_copy{std::vector<bool>(objects.size())};
  if (objects.empty()) co_return no_copy;
  const absl::Status space_status = co_await store.Call(
      [object = objects.front()](LocalStore& local) { return local.CheckFreeSpace(object); });
  if (!space_status.ok()) co_return no_copy;
  BatchCopy copy(runtime, store, peer, objects, is_serving, std::move(report_progress));
  co_return co_await copy.Run();
}

}  // namespace keylease::store
