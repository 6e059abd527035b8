// Moves audit events from etcd to the stores, lists them, and deletes them after their retention.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/shard/home_group_writer.h"
#include "coordinator/shard/refused_page.h"
#include "coordinator/shard/registry.h"
#include "runtime/synchronization.h"

namespace keylease::coordinator {

// Returns the greatest sequence that the tenant's record or its stored blocks know.
Task<absl::StatusOr<uint64_t>> ReadLastArchivedSequence(store::ObjectStore& stores,
                                                        const v1::TenantRecord& tenant);

// A block is one object with consecutive events of a tenant. Blocks are in order of their last
// event and may overlap, because a term stores again whatever it finds in etcd. A small block is
// replaced by one with further events, so that their number follows the events and not the time.
class AuditArchive {
 public:
  AuditArchive(const ShardContext& context, Registry& registry, HomeGroupWriter& writer);

  // Returns one page of the events after `start_after_sequence`. They may not be durable yet.
  Task<absl::StatusOr<v1::TenantResponse>> ListEvents(const v1::TenantRecord& tenant,
                                                      uint64_t start_after_sequence);

  // Finishes once every event that exists now is in the stores.
  Task<void> Flush(RefusalPolicy policy);
  // Adds blocks with the events that a flush may skip to `page`, which must be empty. They may not
  // be durable yet.
  Task<absl::Status> AddRefusedBlocks(RefusedPage& page);

 private:
  struct Block {
    // Concatenated AuditRecord contents, which parse as one AuditBlock.
    std::string content;
    size_t event_count = 0;
    uint64_t first_sequence = 0;
    // The store group of its last version, and the object name of the first version there.
    uint32_t group = 0;
    std::string first_name;
  };
  struct Tenant {
    explicit Tenant(Executor& executor) : store_access(executor, 1) {}
    // A listing that overlapped the replacement of a block could miss both versions.
    Semaphore store_access;
    // The stored block that the next one replaces, if any.
    Block open_block;
    // The events up to this sequence are of earlier terms, which may have stored them.
    uint64_t recovered_sequence = 0;
    // The last event's sequence when full stores last refused a block.
    uint64_t refused_sequence = 0;
    TimePoint next_flush_time;
    TimePoint next_sweep_time;
    bool is_busy = false;
  };

  Tenant& GetTenant(const std::string& name);
  void StartDueWork();
  Task<void> RunWork(v1::TenantRecord& tenant, bool deletes_expired_blocks);
  Task<absl::Status> StoreEvents(v1::TenantRecord& tenant);
  void RemoveStoredEvents(v1::TenantRecord& tenant, size_t record_count);
  Task<absl::Status> DeleteExpiredBlocks(const v1::TenantRecord& tenant);

  const ShardContext& context_;
  Registry& registry_;
  HomeGroupWriter& writer_;
  std::map<std::string, Tenant> tenants_;
  Condition progressed_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
