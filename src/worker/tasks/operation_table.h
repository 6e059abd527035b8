// The running tasks or prefetches of a worker.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "keylease/v1/keys.pb.h"
#include "runtime/combinators.h"

namespace keylease::worker {

// Coroutines that can be cancelled one by one, by the scheduler's identifier. Not thread-safe.
class OperationTable {
 public:
  explicit OperationTable(Executor& executor) : executor_(executor) {}

  // Runs `operation` for the generation `identity`, which must outlive it. Ignores a repeated `id`.
  void StartOperation(uint64_t id, const v1::GenerationIdentity& identity, Task<void> operation) {
    const auto [entry, is_new] = entries_.try_emplace(id);
    if (!is_new) return;
    entry->second = std::make_unique<Entry>(&identity);
    // A task must not destroy its own group, so the loop destroys the entry later.
    entry->second->group.Spawn(ForwardResult(std::move(operation), [this, id](std::monostate) {
      executor_.Post([finished = std::move(entries_.extract(id).mapped())] {});
    }));
  }

  bool HasOperation(uint64_t id) const { return entries_.contains(id); }

  // These must not be called by an operation.
  void CancelOperation(uint64_t id) { entries_.extract(id); }
  void CancelAllOperations() { std::exchange(entries_, {}); }

  std::vector<std::pair<uint64_t, v1::GenerationIdentity>> ListOperations() const {
    std::vector<std::pair<uint64_t, v1::GenerationIdentity>> operations;
    operations.reserve(entries_.size());
    for (const auto& [id, entry] : entries_) operations.emplace_back(id, *entry->identity);
    return operations;
  }

 private:
  struct Entry {
    explicit Entry(const v1::GenerationIdentity* identity) : identity(identity) {}

    const v1::GenerationIdentity* identity;
    TaskGroup group;
  };

  Executor& executor_;
  std::map<uint64_t, std::unique_ptr<Entry>> entries_;
};

}  // namespace keylease::worker
