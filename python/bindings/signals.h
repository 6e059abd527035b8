// Wakes an asyncio event loop from the client's threads, which never take the GIL for it.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "base/file_descriptor.h"

namespace keylease::python {

// Its descriptor is readable while it holds identifiers. Thread-safe.
class SignalQueue {
 public:
  SignalQueue();

  int GetDescriptor() const { return event_.Get(); }
  void Push(uint64_t signal_id);
  std::vector<uint64_t> TakeIds();

 private:
  const FileDescriptor event_;
  std::mutex mutex_;
  // Guarded by mutex_.
  std::vector<uint64_t> signal_ids_;
};

struct Signal {
  void operator()() const { queue->Push(signal_id); }

  std::shared_ptr<SignalQueue> queue;
  uint64_t signal_id;
};

}  // namespace keylease::python
