// Group commit.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "store/disk/local_store.h"

namespace keylease::store {

// A deferrable change waits a little for the commit of an urgent one, which saves its own.
enum class Urgency { kUrgent, kDeferrable };

// Changes commit in the order of their calls. Thread-safe.
class Committer {
 public:
  using StatusCallback = StoreClient::StatusCallback;

  // `store` must outlive this.
  explicit Committer(LocalStore& store);

  // `done` runs once the change is durable or has failed, on the commit thread or the caller's.
  // Blocks for a dedicated segment, and while many bytes wait for a commit.
  void CommitAsync(Change change, StatusCallback done, Urgency urgency = Urgency::kUrgent);

 private:
  void RunCommits(const std::stop_token& stop);

  LocalStore& store_;
  std::condition_variable_any changes_added_;
  std::condition_variable changes_taken_;
  // Guards the next four members.
  std::mutex mutex_;
  std::vector<Change> changes_;
  std::vector<StatusCallback> callbacks_;
  size_t unwritten_byte_count_ = 0;
  bool has_urgent_change_ = false;

  std::jthread thread_;
};

}  // namespace keylease::store
