// The writes and deletions that archive a batch of jobs.
#pragma once

#include <map>
#include <vector>

#include "coordinator/shard/shard_context.h"

namespace keylease::coordinator {

// The deletions of one store group share their requests, and need no task each.
class StoreChanges {
 public:
  explicit StoreChanges(const ShardContext& context) : context_(context) {}

  // The following changes belong to the next job.
  void StartJob() { statuses_.emplace_back(); }
  void SetError(const absl::Status& error) { statuses_.back().Update(error); }
  void AddWrite(Task<absl::Status> write);
  void DeleteName(uint32_t group, std::string name);
  void DeleteInAllGroups(const store::NameRange& range);

  // Returns the first error of each job. A change that fails cancels no other.
  Task<std::vector<absl::Status>> Apply();

 private:
  struct Deletions {
    std::vector<store::NameRange> ranges;
    std::vector<size_t> job_indexes;
  };

  void DeleteRange(uint32_t group, store::NameRange range);
  Task<void> ApplyDeletions(uint32_t group, Deletions& deletions);

  const ShardContext& context_;
  // By job.
  std::vector<absl::Status> statuses_;
  // By group.
  std::map<uint32_t, Deletions> deletions_;
  std::vector<Task<void>> tasks_;
};

}  // namespace keylease::coordinator
