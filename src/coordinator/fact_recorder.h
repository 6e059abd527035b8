// Copies the irreversible facts of a term's tenant records to the ledger.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "coordinator/ledger_replica.h"
#include "coordinator/metadata_link.h"

namespace keylease::coordinator {

// This is the only way from a shard to the ledger. It follows the commits and not the requests, so
// a fact is recorded whether or not a caller waits. A fact is added only once its record is
// durable, so a record that lacks a fact of the ledger has been rolled back. Each Shard marks all
// its tenants when it starts, which covers the last commits of its predecessor. Not thread-safe.
class FactRecorder {
 public:
  // Returns null for a tenant that the shard does not have.
  using TenantLookup = std::function<const v1::TenantRecord*(const std::string& name)>;

  // It records nothing if `replica` is null.
  FactRecorder(Runtime& runtime, MetadataLink& session, LedgerReplica* replica,
               TenantLookup find_tenant);

  // The commit of the change must have been queued.
  void MarkChanged(const std::string& tenant);
  // A closure is in no record. It replaces the time of `closure`.
  void RecordStudyClosure(const std::string& tenant, v1::StudyClosure closure);
  // Finishes once the replica has the changes so far, and its disk has saved them, has failed, or
  // has taken `disk_timeout`.
  Task<void> WaitUntilSaved(Duration disk_timeout);

 private:
  Task<void> RecordChanges();

  Runtime& runtime_;
  MetadataLink& session_;
  LedgerReplica* const replica_;
  const TenantLookup find_tenant_;
  std::set<std::string> changed_tenants_;
  // The calls of MarkChanged, and those whose facts the replica has.
  uint64_t marked_count_ = 0;
  uint64_t recorded_count_ = 0;
  // Either count has risen.
  Condition progressed_{runtime_};
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
