#include "store/replica/committer.h"

#include "base/metrics.h"

namespace keylease::store {
namespace {

// These two bound a commit, and so the size of a log entry.
constexpr size_t kMaxUnwrittenBytes = size_t{32} << 20;
constexpr size_t kMaxChangeCount = 4096;

}  // namespace

Committer::Committer(LocalStore& store)
    : store_(store), thread_([this](const std::stop_token& stop) { RunCommits(stop); }) {}

void Committer::CommitAsync(Change change, StatusCallback done, Urgency urgency) {
  auto* const write = std::get_if<ObjectWrite>(&change);
  size_t byte_count = write != nullptr && write->content ? write->content->size() : 0;
  if (byte_count >= LocalStore::kMinDedicatedSize) {
    if (const absl::Status status = store_.WriteDedicatedSegment(*write); !status.ok()) {
      return done(status);
    }
    byte_count = 0;
  }
  std::unique_lock lock(mutex_);
  const auto has_room = [this] {
    return unwritten_byte_count_ < kMaxUnwrittenBytes && changes_.size() < kMaxChangeCount;
  };
  changes_taken_.wait(lock, has_room);
  unwritten_byte_count_ += byte_count;
  changes_.push_back(std::move(change));
  callbacks_.push_back(std::move(done));
  const bool is_urgent = urgency == Urgency::kUrgent || !has_room();
  const bool must_wake = changes_.size() == 1 || (is_urgent && !has_urgent_change_);
  has_urgent_change_ |= is_urgent;
  lock.unlock();
  if (must_wake) changes_added_.notify_one();
}

void Committer::RunCommits(const std::stop_token& stop) {
  prometheus::Histogram& durations =
      GetDurationHistogram("store_commit_seconds", "Duration of a group commit");
  prometheus::Counter& change_count =
      GetCounter("store_changes_total", "Writes and deletions in group commits");
  std::unique_lock lock(mutex_);
  while (changes_added_.wait(lock, stop, [this] { return !changes_.empty(); })) {
    changes_added_.wait_for(lock, stop, kMaxDeferral, [this] { return has_urgent_change_; });
    std::vector<Change> changes = std::exchange(changes_, {});
    const std::vector<StatusCallback> callbacks = std::exchange(callbacks_, {});
    has_urgent_change_ = false;
    unwritten_byte_count_ = 0;
    lock.unlock();
    changes_taken_.notify_all();
    const Clock::time_point start_time = Clock::now();
    const std::vector<absl::Status> statuses = store_.Commit(changes);
    durations.Observe(std::chrono::duration<double>(Clock::now() - start_time).count());
    change_count.Increment(static_cast<double>(changes.size()));
    changes.clear();
    for (size_t index = 0; index < statuses.size(); ++index) callbacks[index](statuses[index]);
    lock.lock();
  }
}

}  // namespace keylease::store
