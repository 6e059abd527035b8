// A coordinator's copy of the ledger (src/ledger/ledger.h).
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "keylease/v1/node.pb.h"
#include "keylease/v1/shard.pb.h"
#include "keylease/v1/tenant.pb.h"
#include "net/frames/channel.h"
#include "net/node.h"
#include "runtime/synchronization.h"

namespace keylease::coordinator {

// The file is beside the generation log. A generation or retention period is added only once the
// tenant's record is durable, so a record that lacks it has been rolled back, as by the undoing of
// a restore. Such an entry is sent to all coordinators, and one that starts reads the copies of
// all. The operator's commands add the other facts to each coordinator. Not thread-safe.
class LedgerReplica {
 public:
  LedgerReplica(Runtime& runtime, const v1::NodeConfig& config);

  // Reads the copies of the coordinators that are new, and sends them later entries.
  void AddCoordinators(const CoordinatorEndpoints& coordinators);

  const v1::Ledger& GetLedger() const { return ledger_; }
  // Finishes once the file has been read, and every coordinator has responded or a few seconds have
  // passed since the construction.
  Task<void> WaitUntilLoaded();
  // Finishes when GetLedger() has changed.
  Task<void> WaitForChange() { co_await changed_.Wait(); }

  // Finishes once this node's disk has the entry, has refused it, or has timed out.
  Task<void> RecordCommit(std::string tenant, uint64_t generation,
                          v1::KeyRestrictions restrictions);
  // The same for the retention periods of `tenant`.
  Task<void> RecordRetention(const v1::TenantRecord& tenant);
  // The same for `source`. Returns the result, or an empty ledger if `source` is of another
  // cluster.
  Task<v1::Ledger> MergeAndSave(v1::Ledger source);
  // Handles `merge_ledger` and `read_ledger`.
  Task<v1::ShardResponse> HandleRequest(v1::ShardRequest request);

 private:
  Task<void> RecordEntry(std::string tenant, v1::Ledger::Tenant entry);
  // Ignores the entries of another cluster.
  void MergeEntries(const v1::Ledger& source);
  Task<void> LoadAndSaveFile();
  Task<void> FetchEntries(net::Channel& channel);
  Task<void> SendEntry(net::Channel& channel, v1::ShardRequest request);
  Task<void> WaitUntilRead();
  Task<void> WaitUntilWritten(uint64_t revision);
  Task<void> WaitForPendingWrite();
  Task<void> WaitUntilFetched();

  Runtime& runtime_;
  const std::string node_name_;
  const std::filesystem::path path_;
  const TimePoint fetch_deadline_;
  v1::Ledger ledger_;
  std::map<Endpoint, net::Channel> channels_;
  size_t fetched_count_ = 0;
  bool is_file_loaded_ = false;
  // Counts the changes of `ledger_`, and those that the last write included.
  uint64_t revision_ = 0;
  uint64_t written_revision_ = 0;
  TimePoint write_deadline_;
  Condition changed_{runtime_};
  // A read, a write or a fetch has finished.
  Condition progressed_{runtime_};
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
