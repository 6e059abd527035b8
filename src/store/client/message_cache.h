// A cache of parsed immutable objects, such as plans and manifests.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/status.h"
#include "runtime/status_join.h"
#include "store/client/store_client.h"

namespace keylease::store {

template <typename Message>
struct StoredMessage {
  v1::ObjectReference reference;
  std::shared_ptr<const Message> message;
};

// Keeps the most recently used messages up to a total stored size, and reads each object once
// however many callers wait for it. The name of a cached object must contain its digest.
// Thread-safe. Destroy the store client first, which completes the pending reads.
template <typename Message>
class MessageCache {
 public:
  using Result = absl::StatusOr<StoredMessage<Message>>;
  using Callback = std::function<void(Result)>;
  using Parser = std::function<absl::StatusOr<Message>(std::string_view)>;

  MessageCache(size_t capacity_bytes, Parser parse)
      : capacity_bytes_(capacity_bytes), parse_(std::move(parse)) {}

  // Calls `done` as StoreClient does. Fails with DATA_LOSS if the object has another digest.
  void Get(StoreClient& stores, uint32_t group, const std::string& name, const std::string& digest,
           Callback done) {
    std::unique_lock lock(mutex_);
    if (const auto hit = entries_by_name_.find(name); hit != entries_by_name_.end()) {
      entries_.splice(entries_.begin(), entries_, hit->second);
      StoredMessage<Message> entry = *hit->second;
      lock.unlock();
      done(std::move(entry));
      return;
    }
    std::vector<Callback>& waiters = waiters_by_name_[name];
    waiters.push_back(std::move(done));
    if (waiters.size() > 1) return;
    lock.unlock();
    stores.GetByNameAsync(group, name, [this, name, digest](const absl::StatusOr<Object>& object) {
      FinishRead(name, ParseObject(object, digest));
    });
  }

  void Get(StoreClient& stores, const v1::ObjectReference& reference, Callback done) {
    Get(stores, reference.group(), reference.name(), reference.digest(), std::move(done));
  }

  // Assigns the message to `target` as one operation of `join`.
  void Load(StoreClient& stores, const v1::ObjectReference& reference,
            StoredMessage<Message>& target, StatusJoin& join) {
    Get(stores, reference, [&target, finish = join.AddOperation()](const Result& result) {
      if (result.ok()) target = *result;
      finish(result.status());
    });
  }

  void Erase(const std::string& name) {
    const std::lock_guard lock(mutex_);
    const auto erased = entries_by_name_.extract(name);
    if (erased.empty()) return;
    total_bytes_ -= erased.mapped()->reference.size();
    entries_.erase(erased.mapped());
  }

 private:
  using Entries = std::list<StoredMessage<Message>>;

  Result ParseObject(const absl::StatusOr<Object>& object, const std::string& digest) const {
    KL_RETURN_IF_ERROR(object.status());
    if (object->reference.digest() != digest) {
      return MakeError(ErrorCode::kDataLoss,
                       "object " + object->reference.name() + " has an unexpected digest");
    }
    KL_ASSIGN_OR_RETURN(Message message, parse_(object->content));
    return StoredMessage<Message>{object->reference,
                                  std::make_shared<const Message>(std::move(message))};
  }

  void FinishRead(const std::string& name, const Result& result) {
    std::unique_lock lock(mutex_);
    const std::vector<Callback> waiters = std::move(waiters_by_name_.extract(name).mapped());
    if (result.ok()) {
      entries_.push_front(*result);
      entries_by_name_[name] = entries_.begin();
      total_bytes_ += result->reference.size();
    }
    while (total_bytes_ > capacity_bytes_ && entries_.size() > 1) {
      total_bytes_ -= entries_.back().reference.size();
      entries_by_name_.erase(entries_.back().reference.name());
      entries_.pop_back();
    }
    lock.unlock();
    for (const Callback& waiter : waiters) waiter(result);
  }

  const size_t capacity_bytes_;
  const Parser parse_;

  // Guards the members below.
  std::mutex mutex_;
  // Most recently used first.
  Entries entries_;
  std::unordered_map<std::string, typename Entries::iterator> entries_by_name_;
  std::unordered_map<std::string, std::vector<Callback>> waiters_by_name_;
  size_t total_bytes_ = 0;
};

}  // namespace keylease::store
