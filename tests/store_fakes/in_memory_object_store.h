// An ObjectStore for tests that keeps the objects in memory.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "store/client/object_store.h"

namespace keylease::store {

// Each operation suspends once, for `latency`. A test may override the protected methods to pause
// or record operations.
class InMemoryObjectStore : public ObjectStore {
 public:
  struct Group {
    // Erase an object to lose it, or change its content to corrupt every replica.
    std::map<std::string, Object> objects;
    std::vector<std::pair<std::string, std::string>> deleted_ranges;
    // Larger inputs, keys and results fail with DISK_FULL.
    uint64_t writable_bytes = uint64_t{1} << 50;
    // What GroupHealth reports.
    bool is_stalled = false;
    // Whether all other objects but the copies of records fail with DISK_FULL.
    bool is_reserve_exhausted = false;
  };

  // Clients on several simulated nodes may share one.
  struct State {
    std::map<uint32_t, Group> groups = {{0, {}}};
    // Every operation fails with this status unless it is OK.
    absl::Status failure;
    Duration latency = std::chrono::microseconds(100);
    // The content bytes that Get and GetRange have read.
    uint64_t read_byte_count = 0;
  };

  explicit InMemoryObjectStore(Runtime& runtime,
                               std::shared_ptr<State> state = std::make_shared<State>())
      : ObjectStore(runtime), state_(std::move(state)) {}

  State& GetState() { return *state_; }

  void SetGroups(const std::vector<v1::StoreGroup>& groups) override;
  std::vector<uint32_t> GetGroupIndexes() const override;

 protected:
  GroupHealth GetGroupHealth(uint32_t group) override;
  Task<absl::Status> WriteObject(v1::ObjectReference reference, Buffer content) override;
  Task<absl::StatusOr<Buffer>> ReadBytes(v1::ObjectReference reference, uint64_t offset,
                                         uint64_t length, RangeVerifier verify) override;
  Task<absl::StatusOr<ScanResult>> ScanNames(uint32_t group, ScanOptions options) override;
  Task<absl::Status> DeleteNames(uint32_t group, std::string begin, std::string end) override;

 private:
  Task<absl::StatusOr<Group*>> ReachGroup(uint32_t group);

  const std::shared_ptr<State> state_;
};

}  // namespace keylease::store
