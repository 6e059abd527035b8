// The objects that a test and its simulated workers share.
#pragma once

#include <memory>
#include <string>

#include "tests/store_fakes/in_memory_object_store.h"

namespace keylease::test {

// The test's access takes no simulated time.
class TestStore {
 public:
  // Names the object after its digest.
  v1::ObjectReference Put(const std::string& content);
  // Assign to it to corrupt every replica.
  std::string& GetContent(const v1::ObjectReference& reference);
  bool HasObject(const std::string& name) const;
  store::InMemoryObjectStore::State& GetState() { return *state_; }

  // Suspends the workers' reads of one object.
  void PauseReads(const v1::ObjectReference& reference) { paused_name_ = reference.name(); }
  void ResumeReads() { paused_name_.clear(); }
  bool HasPausedRead() const { return paused_read_count_ > 0; }

  // Flips a bit in the writer's own buffer, before the next write reads it.
  void CorruptNextWrite() { corrupts_next_write_ = true; }

  // The result must not outlive this store.
  std::unique_ptr<store::ObjectStore> CreateClient(Runtime& runtime);

 private:
  class Client;

  const std::shared_ptr<store::InMemoryObjectStore::State> state_ =
      std::make_shared<store::InMemoryObjectStore::State>();
  std::string paused_name_;
  size_t paused_read_count_ = 0;
  bool corrupts_next_write_ = false;
};

}  // namespace keylease::test
