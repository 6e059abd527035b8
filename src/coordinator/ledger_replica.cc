#include "coordinator/ledger_replica.h"

#include <sys/stat.h>

#include "base/file_io.h"
#include "base/logging.h"
#include "ledger/ledger.h"
#include "migration/ledger_conversion.h"
#include "net/node.h"
#include "runtime/combinators.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::seconds kFetchTimeout{2};
constexpr std::chrono::seconds kCallTimeout{5};
constexpr std::chrono::milliseconds kRetryDelay{500};

std::filesystem::path GetLogPath(const v1::NodeConfig& config) {
  const std::filesystem::path directory = config.generation_log_directory().empty()
                                              ? config.data_directory()
                                              : config.generation_log_directory();
  return directory / ledger::kLedgerFileName;
}

absl::StatusOr<v1::Ledger> ReadEntries(const std::filesystem::path& path) {
  absl::StatusOr<v1::Ledger> stored = ledger::ReadLedgerFile(path);
  if (!HasErrorCode(stored.status(), ErrorCode::kNotFound)) return stored;
  return ledger::ReadLedgerFile(path.parent_path() / migration::kAcknowledgedKeysFile);
}

absl::Status WriteEntries(const std::filesystem::path& path, const v1::Ledger& entries) {
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path(), S_IRWXU));
  return ledger::WriteLedgerFile(path, entries);
}

// Repeats the call until the coordinator responds. Each attempt makes its request anew, because an
// outage can last long enough for a bit of it to flip.
Task<v1::ShardResponse> CallCoordinator(Runtime& runtime, net::Channel& channel,
                                        std::function<v1::ShardRequest()> make_request) {
  for (;; co_await runtime.Sleep(kRetryDelay)) {
    const Buffer payload(make_request().SerializeAsString());
    const absl::StatusOr<net::Message> reply =
        co_await WithTimeout(runtime, kCallTimeout, channel.Call({.payload = payload}));
    v1::ShardResponse response;
    if (reply.ok() && response.ParseFromArray(reply->payload.GetView().data(),
                                              static_cast<int>(reply->payload.GetSize()))) {
      co_return response;
    }
  }
}

}  // namespace

LedgerReplica::LedgerReplica(Runtime& runtime, const v1::NodeConfig& config)
    : runtime_(runtime),
      node_name_(config.node().name()),
      cluster_id_(config.cluster_id()),
      path_(GetLogPath(config)),
      fetch_deadline_(runtime.GetTime() + kFetchTimeout),
      disk_deadline_(runtime.GetTime() + kDiskTimeout) {
  ledger_.ApplyChange([&](v1::Ledger& entries) {
    entries.set_cluster_id(cluster_id_);
    return true;
  });
  tasks_.Spawn(LoadAndSaveFile());
  AddCoordinators(ListCoordinators(config, {}));
}

void LedgerReplica::AddCoordinators(const CoordinatorEndpoints& coordinators) {
  for (const auto& [shard, endpoints] : coordinators) {
    for (const Endpoint& endpoint : endpoints) {
      if (endpoint.node_name == node_name_) continue;
      const auto [peer, is_new] = peers_.try_emplace(endpoint, runtime_, endpoint);
      if (is_new) tasks_.Spawn(ExchangeEntries(peer->second));
    }
  }
}

absl::Status LedgerReplica::GetDiskFailure() const {
  if (is_file_loaded_ && written_revision_ == revision_) return absl::OkStatus();
  const bool has_timed_out = disk_failure_.ok() && runtime_.GetTime() >= disk_deadline_;
  return AddContext(has_timed_out ? MakeTimeoutError(kDiskTimeout) : disk_failure_,
                    is_file_loaded_ ? "cannot save the ledger"
                                    : "cannot read the ledger; if its file is lost, remove it");
}

Task<void> LedgerReplica::WaitUntilLoaded() {
  co_await WhenAny(runtime_, WaitForFirstRead(), runtime_.Sleep(kDiskTimeout));
  if (runtime_.GetTime() >= fetch_deadline_) co_return;
  co_await WhenAny(runtime_, WaitUntilFetched(),
                   runtime_.Sleep(fetch_deadline_ - runtime_.GetTime()));
}

Task<void> LedgerReplica::WaitForFirstRead() {
  while (!has_first_read_ended_) co_await progressed_.Wait();
}

Task<void> LedgerReplica::WaitUntilWritten(uint64_t revision) {
  while ((!is_file_loaded_ || written_revision_ < revision) && disk_failure_.ok()) {
    co_await progressed_.Wait();
  }
}

Task<void> LedgerReplica::WaitUntilFetched() {
  while (fetched_count_ < peers_.size()) co_await progressed_.Wait();
}

void LedgerReplica::RecordFacts(const v1::Ledger& facts) {
  v1::Ledger added;
  const auto add_facts = [&](v1::Ledger& entries) {
    for (const auto& [tenant, entry] : facts.tenants()) {
      const bool is_new = !entries.tenants().contains(tenant);
      if (ledger::MergeTenantFacts(entry, (*entries.mutable_tenants())[tenant]) || is_new) {
        (*added.mutable_tenants())[tenant] = entry;
      }
    }
    v1::Ledger withdrawals;
    *withdrawals.mutable_withdrawals() = facts.withdrawals();
    if (ledger::MergeLedger(withdrawals, entries)) added.MergeFrom(withdrawals);
    return added.ByteSizeLong() > 0;
  };
  if (!ledger_.ApplyChange(add_facts)) return;
  for (auto& [endpoint, peer] : peers_) peer.unsent_entries.Merge(added);
  ScheduleWrite();
}

Task<v1::Ledger> LedgerReplica::MergeAndSave(v1::Ledger source) {
  if (source.cluster_id() != cluster_id_) co_return v1::Ledger();
  ReceiveEntries(source);
  const uint64_t revision = revision_;
  co_await WaitForPendingWrite(kOperatorDiskTimeout);
  v1::Ledger result = GetLedger();
  if (is_file_loaded_ && written_revision_ >= revision) co_return result;
  const absl::Status failure = GetDiskFailure();
  result.set_write_failure(failure.ok() ? "its disk is slow" : std::string(failure.message()));
  if (!is_file_loaded_) result.add_read_failures(result.write_failure());
  co_return result;
}

Task<void> LedgerReplica::WaitForPendingWrite(Duration timeout) {
  // A disk that hangs delays only the first few requests.
  timeout = std::min(timeout, disk_deadline_ - runtime_.GetTime());
  if (timeout <= Duration()) co_return;
  co_await WhenAny(runtime_, WaitUntilWritten(revision_), runtime_.Sleep(timeout));
}

Task<v1::ShardResponse> LedgerReplica::HandleRequest(v1::ShardRequest request) {
  ReceiveEntries(request.merge_ledger());
  v1::ShardResponse response;
  if (!request.read_ledger()) co_return response;
  co_await WaitForFirstRead();
  *response.mutable_ledger() = GetLedger();
  co_return response;
}

void LedgerReplica::ReceiveEntries(const v1::Ledger& source) {
  if (source.cluster_id() != cluster_id_ || !ledger_.Merge(source)) return;
  ScheduleWrite();
  received_.NotifyAll();
}

void LedgerReplica::ScheduleWrite() {
  if (is_file_loaded_ && written_revision_ == revision_) {
    disk_deadline_ = runtime_.GetTime() + kDiskTimeout;
  }
  ++revision_;
  changed_.NotifyAll();
}

Task<void> LedgerReplica::LoadFile() {
  for (;; co_await runtime_.Sleep(kRetryDelay)) {
    const auto stored =
        co_await RunOnPool(runtime_, Pool::kDisk, std::bind_front(ReadEntries, path_));
    const bool is_missing = HasErrorCode(stored.status(), ErrorCode::kNotFound);
    const bool is_repetition = std::exchange(has_first_read_ended_, true);
    if (!stored.ok() && !is_missing && stored.status() != disk_failure_) {
      LogEvent(LogLevel::kWarning, "ledger_unreadable", {{"error", stored.status()}});
    }
    is_file_loaded_ =
        stored.ok() || is_missing || HasErrorCode(stored.status(), ErrorCode::kDataLoss);
    disk_failure_ = is_file_loaded_ ? absl::OkStatus() : stored.status();
    if (stored.ok()) ReceiveEntries(*stored);
    // The other coordinators may have fetched this copy without the file's entries.
    if (stored.ok() && is_repetition) {
      for (auto& [endpoint, peer] : peers_) peer.unsent_entries.Merge(GetLedger());
      changed_.NotifyAll();
    }
    progressed_.NotifyAll();
    if (is_file_loaded_) co_return;
  }
}

Task<void> LedgerReplica::LoadAndSaveFile() {
  co_await LoadFile();
  while (true) {
    while (written_revision_ == revision_) co_await changed_.Wait();
    const uint64_t revision = revision_;
    disk_deadline_ = runtime_.GetTime() + kDiskTimeout;
    const absl::Status status = co_await RunOnPool(
        runtime_, Pool::kDisk, std::bind_front(WriteEntries, path_, GetLedger()));
    if (!status.ok() && disk_failure_.ok()) {
      LogEvent(LogLevel::kWarning, "ledger_unsaved", {{"error", status}});
    }
    disk_failure_ = status;
    if (status.ok()) written_revision_ = revision;
    progressed_.NotifyAll();
    if (!status.ok()) co_await runtime_.Sleep(kRetryDelay);
  }
}

Task<void> LedgerReplica::ExchangeEntries(Peer& peer) {
  const auto make_read = [] {
    v1::ShardRequest request;
    request.set_read_ledger(true);
    return request;
  };
  ReceiveEntries((co_await CallCoordinator(runtime_, peer.channel, make_read)).ledger());
  ++fetched_count_;
  progressed_.NotifyAll();
  while (true) {
    while (peer.unsent_entries.GetVerified().ByteSizeLong() == 0) co_await changed_.Wait();
    ProtectedLedger entries;
    entries.Merge(peer.unsent_entries.TakeEntries());
    const auto make_merge = [&] {
      v1::ShardRequest request;
      *request.mutable_merge_ledger() = entries.GetVerified();
      request.mutable_merge_ledger()->set_cluster_id(cluster_id_);
      return request;
    };
    co_await IgnoreResult(CallCoordinator(runtime_, peer.channel, make_merge));
  }
}

}  // namespace keylease::coordinator
