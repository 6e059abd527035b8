#include "coordinator/acknowledged_key_log.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/logging.h"
#include "net/node.h"
#include "runtime/combinators.h"
#include "tenancy/key_restrictions.h"
#include "tenancy/retention_period.h"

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
  return directory / "acknowledged-keys";
}

// The file has the message, followed by its SHA-256.
absl::StatusOr<v1::AcknowledgedKeys> ReadEntries(const std::filesystem::path& path) {
  KL_ASSIGN_OR_RETURN(const std::string file, ReadFile(path));
  const std::string_view bytes(file.data(), file.size() - std::min(file.size(), kDigestSize));
  if (!file.ends_with(ComputeDigest(bytes))) {
    return MakeError(ErrorCode::kDataLoss, path.string() + " is corrupt");
  }
  return ParseVersioned<v1::AcknowledgedKeys, kAcknowledgedKeysVersion>(path.string(), bytes);
}

absl::Status WriteEntries(const std::filesystem::path& path, const std::string& bytes) {
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path(), S_IRWXU));
  return WriteFileAtomically(path, bytes + ComputeDigest(bytes), kPrivateFileMode);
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

AcknowledgedKeyLog::AcknowledgedKeyLog(Runtime& runtime, const v1::NodeConfig& config)
    : runtime_(runtime),
      path_(GetLogPath(config)),
      fetch_deadline_(runtime.GetTime() + kFetchTimeout) {
  entries_.set_format_version(kAcknowledgedKeysVersion);
  entries_.set_cluster_id(config.cluster_id());
  tasks_.Spawn(LoadAndSaveFile());
  for (const v1::NodeDescription& node : GetPeers(config, Role::kCoordinator)) {
    if (node.name() == config.node().name()) continue;
    tasks_.Spawn(FetchEntries(channels_.emplace_back(runtime, GetEndpoint(node))));
  }
}

Task<void> AcknowledgedKeyLog::WaitUntilLoaded() {
  co_await WhenAny(runtime_, WaitUntilRead(), runtime_.Sleep(kDiskTimeout));
  if (runtime_.GetTime() >= fetch_deadline_) co_return;
  co_await WhenAny(runtime_, WaitUntilFetched(),
                   runtime_.Sleep(fetch_deadline_ - runtime_.GetTime()));
}

Task<void> AcknowledgedKeyLog::WaitUntilRead() {
  while (!is_file_loaded_) co_await progressed_.Wait();
}

Task<void> AcknowledgedKeyLog::WaitUntilWritten(uint64_t revision) {
  while (written_revision_ < revision) co_await progressed_.Wait();
}

Task<void> AcknowledgedKeyLog::WaitUntilFetched() {
  while (fetched_count_ < channels_.size()) co_await progressed_.Wait();
}

Task<void> AcknowledgedKeyLog::RecordCommit(std::string tenant, uint64_t generation,
                                            v1::KeyRestrictions restrictions) {
  v1::AcknowledgedKeys::Tenant entry;
  entry.set_generation(generation);
  *entry.mutable_key_restrictions() = std::move(restrictions);
  return RecordEntry(std::move(tenant), std::move(entry));
}

Task<void> AcknowledgedKeyLog::RecordRetention(const v1::TenantRecord& tenant) {
  v1::AcknowledgedKeys::Tenant entry;
  entry.set_retention_revision(tenant.retention_revision());
  entry.set_retention_s(tenant.settings().retention_s());
  entry.set_audit_retention_s(tenant.settings().audit_retention_s());
  return RecordEntry(tenant.name(), std::move(entry));
}

Task<void> AcknowledgedKeyLog::RecordEntry(std::string tenant, v1::AcknowledgedKeys::Tenant entry) {
  v1::ShardRequest request;
  v1::AcknowledgedKeys& added = *request.mutable_add_acknowledged_keys();
  added.set_cluster_id(entries_.cluster_id());
  (*added.mutable_tenants())[tenant] = std::move(entry);
  const uint64_t previous_revision = revision_;
  MergeEntries(added);
  if (revision_ != previous_revision) {
    for (net::Channel& channel : channels_) tasks_.Spawn(SendEntry(channel, request));
  }
  // A repeated request does not restart the timeout.
  if (runtime_.GetTime() >= write_deadline_) co_return;
  co_await WhenAny(runtime_, WaitUntilWritten(revision_),
                   runtime_.Sleep(write_deadline_ - runtime_.GetTime()));
}

Task<v1::ShardResponse> AcknowledgedKeyLog::HandleRequest(v1::ShardRequest request) {
  co_await WaitUntilRead();
  MergeEntries(request.add_acknowledged_keys());
  v1::ShardResponse response;
  if (request.read_acknowledged_keys()) *response.mutable_acknowledged_keys() = entries_;
  co_return response;
}

void AcknowledgedKeyLog::MergeEntries(const v1::AcknowledgedKeys& source) {
  if (source.cluster_id() != entries_.cluster_id()) return;
  bool is_changed = false;
  for (const auto& [tenant, added] : source.tenants()) {
    v1::AcknowledgedKeys::Tenant& entry = (*entries_.mutable_tenants())[tenant];
    is_changed |= added.generation() > entry.generation();
    entry.set_generation(std::max(entry.generation(), added.generation()));
    is_changed |=
        MergeCommittedRestrictions(added.key_restrictions(), *entry.mutable_key_restrictions());
    if (added.retention_revision() > entry.retention_revision()) {
      entry.set_retention_revision(added.retention_revision());
      entry.set_retention_s(added.retention_s());
      entry.set_audit_retention_s(added.audit_retention_s());
      is_changed = true;
    } else if (added.retention_revision() == entry.retention_revision()) {
      is_changed |= ExtendPeriods(added, entry);
    }
  }
  if (!is_changed) return;
  ++revision_;
  write_deadline_ = runtime_.GetTime() + kDiskTimeout;
  changed_.NotifyAll();
}

Task<void> AcknowledgedKeyLog::LoadAndSaveFile() {
  const auto stored =
      co_await RunOnPool(runtime_, Pool::kDisk, std::bind_front(ReadEntries, path_));
  if (stored.ok()) {
    MergeEntries(*stored);
  } else if (!HasErrorCode(stored.status(), ErrorCode::kNotFound)) {
    LogEvent(LogLevel::kWarning, "acknowledged_keys_unreadable", {{"error", stored.status()}});
  }
  is_file_loaded_ = true;
  while (true) {
    progressed_.NotifyAll();
    while (written_revision_ == revision_) co_await changed_.Wait();
    const uint64_t revision = revision_;
    const absl::Status status = co_await RunOnPool(
        runtime_, Pool::kDisk, std::bind_front(WriteEntries, path_, entries_.SerializeAsString()));
    // The other coordinators have the entries too, and the next change repeats the write.
    if (!status.ok())
      LogEvent(LogLevel::kWarning, "acknowledged_keys_unsaved", {{"error", status}});
    written_revision_ = revision;
  }
}

Task<void> AcknowledgedKeyLog::FetchEntries(net::Channel& channel) {
  v1::ShardRequest request;
  request.set_read_acknowledged_keys(true);
  MergeEntries((co_await CallCoordinator(runtime_, channel, request)).acknowledged_keys());
  ++fetched_count_;
  progressed_.NotifyAll();
}

// A coordinator that is down for longer reads the entry when it starts.
Task<void> AcknowledgedKeyLog::SendEntry(net::Channel& channel, v1::ShardRequest request) {
  co_await WhenAny(runtime_, IgnoreResult(CallCoordinator(runtime_, channel, std::move(request))),
                   runtime_.Sleep(std::chrono::minutes(1)));
}

}  // namespace keylease::coordinator
