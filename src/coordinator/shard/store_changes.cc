#include "coordinator/shard/store_changes.h"

#include "runtime/combinators.h"

namespace keylease::coordinator {

void StoreChanges::AddWrite(Task<absl::Status> write) {
  tasks_.push_back(ForwardResult(std::move(write),
                                 [this, index = statuses_.size() - 1](const absl::Status& status) {
                                   statuses_[index].Update(status);
                                 }));
}

void StoreChanges::DeleteRange(uint32_t group, store::NameRange range) {
  Deletions& deletions = deletions_[group];
  deletions.ranges.push_back(std::move(range));
  deletions.job_indexes.push_back(statuses_.size() - 1);
}

void StoreChanges::DeleteName(uint32_t group, std::string name) {
  std::string end = store::GetNameSuccessor(name);
  DeleteRange(group, {std::move(name), std::move(end)});
}

void StoreChanges::DeleteInAllGroups(const store::NameRange& range) {
  for (const uint32_t group : context_.stores.GetGroupIndexes()) DeleteRange(group, range);
}

Task<void> StoreChanges::ApplyDeletions(uint32_t group, Deletions& deletions) {
  const std::vector<absl::Status> statuses =
      co_await context_.stores.DeleteRanges(group, std::move(deletions.ranges));
  for (size_t index = 0; index < statuses.size(); ++index) {
    statuses_[deletions.job_indexes[index]].Update(statuses[index]);
  }
}

Task<std::vector<absl::Status>> StoreChanges::Apply() {
  for (auto& [group, deletions] : deletions_) tasks_.push_back(ApplyDeletions(group, deletions));
  co_await WhenAll(context_.runtime, std::move(tasks_));
  co_return std::move(statuses_);
}

}  // namespace keylease::coordinator
