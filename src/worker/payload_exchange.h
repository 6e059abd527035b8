// Receives the inputs of provisional jobs from their gateways, and returns their results.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "keylease/v1/worker.pb.h"
#include "net/frames/message.h"
#include "runtime/runtime.h"

namespace keylease::worker {

// A gateway's request has a v1::Placement as its header, and the input as its payload. An empty
// payload means that the gateway no longer holds the input. The response's payload is the result,
// or empty if there is none within a few seconds. The input and its task arrive in either order.
// Not thread-safe.
class PayloadExchange {
  struct Entry {
    // Empty once it is known that it will not arrive.
    std::optional<Buffer> input;
    // While the gateway waits for the result.
    std::optional<Promise<Buffer>> response;
    TimePoint arrival_time;
    std::vector<Promise<>> readers;
    // When the first of them began to wait.
    TimePoint read_time;
    size_t task_count = 0;
    bool was_verified = false;
  };
  // By the input's name.
  using Entries = std::map<std::string, Entry, std::less<>>;

 public:
  // How long an input waits for its task, and a task for its input.
  static constexpr std::chrono::seconds kMatchTimeout{2};

  // Keeps the held input of `task`, if it has one, while the task exists.
  class Registration {
   public:
    Registration(PayloadExchange& exchange, const v1::Task& task);
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration();

   private:
    PayloadExchange& exchange_;
    std::optional<Entries::iterator> entry_;
  };

  // An input that would exceed `capacity_bytes` is dropped, which fails its task.
  PayloadExchange(Runtime& runtime, uint64_t capacity_bytes)
      : runtime_(runtime), capacity_bytes_(capacity_bytes) {}

  Task<net::Message> HandleRequest(net::Message request);

  // Returns the verified input, or UNAVAILABLE. `task` must have a held input.
  Task<absl::StatusOr<Buffer>> ReadInput(const v1::Task& task);
  // Has no effect unless a gateway waits for the result of `task`.
  void SendResult(const v1::Task& task, Buffer result);

 private:
  Entries::iterator FindOrAddEntry(const std::string& name);
  void SetInput(Entry& entry, Buffer input);
  static void Respond(Entry& entry, Buffer result);
  void EraseEntry(Entries::iterator entry);
  Task<void> ExpireEntries();

  Runtime& runtime_;
  const uint64_t capacity_bytes_;
  uint64_t byte_count_ = 0;
  Entries entries_;
  TaskGroup expiry_task_;
};

}  // namespace keylease::worker
