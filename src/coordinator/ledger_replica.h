// A coordinator's copy of the ledger (src/ledger/ledger.h).
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "coordinator/protected_ledger.h"
#include "keylease/v1/node.pb.h"
#include "keylease/v1/shard.pb.h"
#include "keylease/v1/tenant.pb.h"
#include "net/frames/channel.h"
#include "net/node.h"
#include "runtime/synchronization.h"

namespace keylease::coordinator {

// The file is beside the generation log. The facts of this node's terms are sent to all
// coordinators, and one that starts reads the copies of all. The operator's commands exchange their
// copy with each coordinator. Every read, write and transmission is repeated until it succeeds, and
// the file is not replaced before it has been read or found corrupt. Not thread-safe.
class LedgerReplica {
 public:
  // A disk that hangs must block neither an election nor a rotation, so it counts as failed then.
  static constexpr std::chrono::seconds kDiskTimeout{10};
  // Shorter than the timeouts of the operator's calls.
  static constexpr std::chrono::seconds kOperatorDiskTimeout{2};

  LedgerReplica(Runtime& runtime, const v1::NodeConfig& config);

  // Reads the copies of the coordinators that are new, and sends them later entries.
  void AddCoordinators(const CoordinatorEndpoints& coordinators);

  // As ProtectedLedger::GetVerified.
  const v1::Ledger& GetLedger() { return ledger_.GetVerified(); }
  // Why the file is unread or lacks entries, or OK.
  absl::Status GetDiskFailure() const;
  // Finishes once the file has been read, and every coordinator has responded or a few seconds have
  // passed since the construction.
  Task<void> WaitUntilLoaded();
  // Finishes when another copy has added to GetLedger().
  Task<void> WaitForReceivedEntries() { co_await received_.Wait(); }

  // For FactRecorder.
  void RecordFacts(const v1::Ledger& facts);
  // Finishes once the file has GetLedger(), the disk has failed, or `timeout` has passed.
  Task<void> WaitForPendingWrite(Duration timeout);
  // Returns the result with its `read_failures` and `write_failure`, or an empty ledger if `source`
  // is of another cluster.
  Task<v1::Ledger> MergeAndSave(v1::Ledger source);
  // Handles `merge_ledger` and `read_ledger`.
  Task<v1::ShardResponse> HandleRequest(v1::ShardRequest request);

 private:
  struct Peer {
    Peer(Runtime& runtime, const Endpoint& endpoint) : channel(runtime, endpoint) {}

    net::Channel channel;
    ProtectedLedger unsent_entries;
  };

  // Ignores the entries of another cluster.
  void ReceiveEntries(const v1::Ledger& source);
  void ScheduleWrite();
  Task<void> LoadFile();
  Task<void> LoadAndSaveFile();
  Task<void> ExchangeEntries(Peer& peer);
  Task<void> WaitForFirstRead();
  Task<void> WaitUntilWritten(uint64_t revision);
  Task<void> WaitUntilFetched();

  Runtime& runtime_;
  const std::string node_name_;
  const std::string cluster_id_;
  const std::filesystem::path path_;
  const TimePoint fetch_deadline_;
  ProtectedLedger ledger_;
  std::map<Endpoint, Peer> peers_;
  size_t fetched_count_ = 0;
  bool has_first_read_ended_ = false;
  bool is_file_loaded_ = false;
  // Of the last read or write.
  absl::Status disk_failure_;
  // Counts the changes of `ledger_`, and those that the file has.
  uint64_t revision_ = 0;
  uint64_t written_revision_ = 0;
  // Of the read or write in progress.
  TimePoint disk_deadline_;
  Condition changed_{runtime_};
  Condition received_{runtime_};
  // A read, a write or a fetch has ended.
  Condition progressed_{runtime_};
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
