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
// A disk that hangs must block neither an election nor a rotation.
constexpr std::chrono::seconds kDiskTimeout{10};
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

// Repeats the call until the coordinator responds.
Task<v1::ShardResponse> CallCoordinator(Runtime& runtime, net::Channel& channel,
                                        v1::ShardRequest request) {
  const Buffer payload(request.SerializeAsString());
  for (;; co_await runtime.Sleep(kRetryDelay)) {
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
      path_(GetLogPath(config)),
      fetch_deadline_(runtime.GetTime() + kFetchTimeout) {
  ledger_.set_cluster_id(config.cluster_id());
  tasks_.Spawn(LoadAndSaveFile());
  AddCoordinators(ListCoordinators(config, {}));
}

void LedgerReplica::AddCoordinators(const CoordinatorEndpoints& coordinators) {
  for (const auto& [shard, endpoints] : coordinators) {
    for (const Endpoint& endpoint : endpoints) {
      if (endpoint.node_name == node_name_) continue;
      const auto [channel, is_new] = channels_.try_emplace(endpoint, runtime_, endpoint);
      if (is_new) tasks_.Spawn(FetchEntries(channel->second));
    }
  }
}

Task<void> LedgerReplica::WaitUntilLoaded() {
  co_await WhenAny(runtime_, WaitUntilRead(), runtime_.Sleep(kDiskTimeout));
  if (runtime_.GetTime() >= fetch_deadline_) co_return;
  co_await WhenAny(runtime_, WaitUntilFetched(),
                   runtime_.Sleep(fetch_deadline_ - runtime_.GetTime()));
}

Task<void> LedgerReplica::WaitUntilRead() {
  while (!is_file_loaded_) co_await progressed_.Wait();
}

Task<void> LedgerReplica::WaitUntilWritten(uint64_t revision) {
  while (written_revision_ < revision) co_await progressed_.Wait();
}

Task<void> LedgerReplica::WaitUntilFetched() {
  while (fetched_count_ < channels_.size()) co_await progressed_.Wait();
}

Task<void> LedgerReplica::RecordCommit(std::string tenant, uint64_t generation,
                                       v1::KeyRestrictions restrictions) {
  v1::Ledger::Tenant entry;
  entry.set_generation(generation);
  *entry.mutable_key_restrictions() = std::move(restrictions);
  return RecordEntry(std::move(tenant), std::move(entry));
}

Task<void> LedgerReplica::RecordRetention(const v1::TenantRecord& tenant) {
  v1::Ledger::Tenant entry;
  entry.set_retention_revision(tenant.retention_revision());
  entry.set_retention_s(tenant.settings().retention_s());
  entry.set_audit_retention_s(tenant.settings().audit_retention_s());
  return RecordEntry(tenant.name(), std::move(entry));
}

Task<void> LedgerReplica::RecordEntry(std::string tenant, v1::Ledger::Tenant entry) {
  v1::ShardRequest request;
  v1::Ledger& added = *request.mutable_merge_ledger();
  added.set_cluster_id(ledger_.cluster_id());
  (*added.mutable_tenants())[tenant] = std::move(entry);
  const uint64_t previous_revision = revision_;
  MergeEntries(added);
  if (revision_ != previous_revision) {
    for (auto& [endpoint, channel] : channels_) tasks_.Spawn(SendEntry(channel, request));
  }
  co_await WaitForPendingWrite();
}

Task<v1::Ledger> LedgerReplica::MergeAndSave(v1::Ledger source) {
  if (source.cluster_id() != ledger_.cluster_id()) co_return v1::Ledger();
  co_await WaitUntilRead();
  MergeEntries(source);
  co_await WaitForPendingWrite();
  co_return ledger_;
}

Task<void> LedgerReplica::WaitForPendingWrite() {
  // A repeated request does not restart the timeout.
  if (runtime_.GetTime() >= write_deadline_) co_return;
  co_await WhenAny(runtime_, WaitUntilWritten(revision_),
                   runtime_.Sleep(write_deadline_ - runtime_.GetTime()));
}

Task<v1::ShardResponse> LedgerReplica::HandleRequest(v1::ShardRequest request) {
  co_await WaitUntilRead();
  MergeEntries(request.merge_ledger());
  v1::ShardResponse response;
  if (request.read_ledger()) *response.mutable_ledger() = ledger_;
  co_return response;
}

void LedgerReplica::MergeEntries(const v1::Ledger& source) {
  if (source.cluster_id() != ledger_.cluster_id() || !ledger::MergeLedger(source, ledger_)) return;
  ++revision_;
  write_deadline_ = runtime_.GetTime() + kDiskTimeout;
  changed_.NotifyAll();
}

Task<void> LedgerReplica::LoadAndSaveFile() {
  const auto stored =
      co_await RunOnPool(runtime_, Pool::kDisk, std::bind_front(ReadEntries, path_));
  if (stored.ok()) {
    MergeEntries(*stored);
  } else if (!HasErrorCode(stored.status(), ErrorCode::kNotFound)) {
    LogEvent(LogLevel::kWarning, "ledger_unreadable", {{"error", stored.status()}});
  }
  is_file_loaded_ = true;
  while (true) {
    progressed_.NotifyAll();
    while (written_revision_ == revision_) co_await changed_.Wait();
    const uint64_t revision = revision_;
    const absl::Status status =
        co_await RunOnPool(runtime_, Pool::kDisk, std::bind_front(WriteEntries, path_, ledger_));
    // The other coordinators have the entries too, and the next change repeats the write.
    if (!status.ok()) LogEvent(LogLevel::kWarning, "ledger_unsaved", {{"error", status}});
    written_revision_ = revision;
  }
}

Task<void> LedgerReplica::FetchEntries(net::Channel& channel) {
  v1::ShardRequest request;
  request.set_read_ledger(true);
  MergeEntries((co_await CallCoordinator(runtime_, channel, request)).ledger());
  ++fetched_count_;
  progressed_.NotifyAll();
}

// A coordinator that is down for longer reads the entry when it starts.
Task<void> LedgerReplica::SendEntry(net::Channel& channel, v1::ShardRequest request) {
  co_await WhenAny(runtime_, IgnoreResult(CallCoordinator(runtime_, channel, std::move(request))),
                   runtime_.Sleep(std::chrono::minutes(1)));
}

}  // namespace keylease::coordinator
