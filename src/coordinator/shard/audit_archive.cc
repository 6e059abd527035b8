#include "coordinator/shard/audit_archive.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/format_version.h"
#include "base/logging.h"
#include "metadata/compression.h"
#include "runtime/combinators.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::milliseconds kCheckInterval{200};
// A record that is deleted within the lifetime of its batch never gets a key of its own.
constexpr std::chrono::milliseconds kFlushInterval{2000};
constexpr std::chrono::seconds kSweepInterval{10};
// A block with as many events, or as old, is not replaced any more.
constexpr size_t kFullBlockEventCount = 512;
constexpr uint64_t kFullBlockAgeUs = uint64_t{3600} * 1'000'000;
constexpr size_t kMaxBlockBytes = size_t{1} << 30;
constexpr size_t kPageBlockCount = 16;
constexpr size_t kPageEventCount = 10'000;
constexpr size_t kSweepBlockCount = 100;
constexpr size_t kNumberDigitCount = 16;

// A block's name has its last sequence, its first sequence and the tenant's time at its creation.
std::string FormatBlockName(const std::string& tenant, uint64_t last_sequence,
                            uint64_t first_sequence, uint64_t shard_time_ms) {
  return fmt::format("{}{:016x}-{:016x}-{:016x}", GetAuditPrefix(tenant), last_sequence,
                     first_sequence, shard_time_ms);
}

uint64_t ParseNumber(const std::string& name, size_t offset) {
  return std::strtoull(name.substr(offset, kNumberDigitCount).c_str(), nullptr, 16);
}

absl::StatusOr<v1::AuditBlock> ParseBlock(std::string_view content) {
  return ParseVersioned<v1::AuditBlock, kAuditBlockVersion>("audit block", content);
}

absl::StatusOr<v1::AuditBlock> DecodeBlock(std::string_view frame) {
  KL_ASSIGN_OR_RETURN(const std::string content,
                      metadata::DecompressBytes("audit block", frame, kMaxBlockBytes));
  return ParseBlock(content);
}

uint64_t GetLastSequence(const store::Object& block) {
  const std::string& name = block.reference.name();
  return ParseNumber(name, name.size() - 3 * kNumberDigitCount - 2);
}

uint64_t GetFirstSequence(const store::Object& block) {
  const std::string& name = block.reference.name();
  return ParseNumber(name, name.size() - 2 * kNumberDigitCount - 1);
}

// Lists the blocks that have an event after `sequence`.
Task<absl::StatusOr<std::vector<store::Object>>> ListBlocks(store::ObjectStore& stores,
                                                            const v1::TenantRecord& tenant,
                                                            uint64_t sequence) {
  return store::ListInGroups(
      stores, store::GetHomeGroups(tenant),
      {GetAuditPrefix(tenant.name()), FormatBlockName(tenant.name(), sequence, UINT64_MAX, 0),
       2 * kPageBlockCount});
}

// Merges blocks into one page of events. Blocks may overlap, and one may span the events of others.
class PageBuilder {
 public:
  PageBuilder(uint64_t start_after_sequence, uint64_t max_sequence)
      : start_after_sequence_(start_after_sequence), max_sequence_(max_sequence) {}

  // Whether an event with this sequence, or a later one, can still be in the page.
  bool CanAdd(uint64_t sequence) const { return sequence <= max_sequence_; }

  void AddBlock(v1::AuditBlock block) {
    for (v1::AuditEvent& event : *block.mutable_events()) {
      const uint64_t sequence = event.sequence();
      if (sequence <= start_after_sequence_ || !CanAdd(sequence)) continue;
      events_.try_emplace(sequence, std::move(event));
      if (events_.size() > kPageEventCount) events_.erase(std::prev(events_.end()));
      if (events_.size() == kPageEventCount) max_sequence_ = events_.rbegin()->first;
    }
  }

  void MoveEvents(v1::ListAuditEventsResponse& page) {
    for (auto& [sequence, event] : events_) *page.add_events() = std::move(event);
    page.set_has_more(max_sequence_ != UINT64_MAX);
  }

 private:
  const uint64_t start_after_sequence_;
  uint64_t max_sequence_;
  std::map<uint64_t, v1::AuditEvent> events_;
};

}  // namespace

Task<absl::StatusOr<uint64_t>> ReadLastArchivedSequence(store::ObjectStore& stores,
                                                        const v1::TenantRecord& tenant) {
  uint64_t sequence = tenant.archived_audit_sequence();
  while (true) {
    KL_CO_ASSIGN_OR_RETURN(const auto blocks, co_await ListBlocks(stores, tenant, sequence));
    if (blocks.empty()) co_return sequence;
    sequence = GetLastSequence(blocks.back());
  }
}

AuditArchive::AuditArchive(const ShardContext& context, Registry& registry, HomeGroupWriter& writer)
    : context_(context), registry_(registry), writer_(writer), progressed_(context.runtime) {
  for (const auto& [name, tenant] : registry_.GetTenants()) {
    const std::deque<AuditRecord>& events = registry_.GetAuditEvents().GetRecords(name);
    if (!events.empty()) GetTenant(name).recovered_sequence = events.back().last_sequence;
  }
  tasks_.Spawn(RunPeriodically(context_.runtime, kCheckInterval, [this] { StartDueWork(); }));
}

AuditArchive::Tenant& AuditArchive::GetTenant(const std::string& name) {
  return tenants_.try_emplace(name, context_.runtime).first->second;
}

void AuditArchive::StartDueWork() {
  const TimePoint now = context_.runtime.GetTime();
  for (auto& [name, tenant] : registry_.GetTenants()) {
    Tenant& state = GetTenant(name);
    if (state.is_busy || now < state.next_flush_time) continue;
    const uint64_t retention_ms = tenant.settings().audit_retention_s() * 1000;
    const bool is_sweep_due = retention_ms != 0 && now >= state.next_sweep_time &&
                              retention_ms <= GetTenantTimeMs(context_, tenant);
    if (!is_sweep_due && registry_.GetAuditEvents().GetRecords(name).empty()) continue;
    // The jitter spreads the tenants' deletions over the transactions.
    state.next_flush_time =
        now + kFlushInterval - kCheckInterval * (context_.runtime.GenerateRandom() % 4);
    if (is_sweep_due) state.next_sweep_time = now + kSweepInterval;
    state.is_busy = true;
    tasks_.Spawn(RunWork(tenant, is_sweep_due));
  }
}

Task<void> AuditArchive::RunWork(v1::TenantRecord& tenant, bool deletes_expired_blocks) {
  co_await context_.session.WaitUntilCompared();
  Tenant& state = GetTenant(tenant.name());
  const Semaphore::Permit permit = co_await state.store_access.Acquire();
  absl::Status status = co_await StoreEvents(tenant);
  const std::deque<AuditRecord>& events = registry_.GetAuditEvents().GetRecords(tenant.name());
  if (writer_.IsRefusal(tenant.name(), status) && !events.empty()) {
    state.refused_sequence = events.back().last_sequence;
  }
  if (deletes_expired_blocks) status.Update(co_await DeleteExpiredBlocks(tenant));
  if (!status.ok()) {
    LogEvent(LogLevel::kWarning, "audit_archival_postponed",
             {{"tenant", tenant.name()}, {"error", status}});
  }
  state.is_busy = false;
  progressed_.NotifyAll();
}

Task<void> AuditArchive::Flush(RefusalPolicy policy) {
  std::map<std::string, uint64_t> last_sequences;
  for (const auto& [name, tenant] : registry_.GetTenants()) {
    const std::deque<AuditRecord>& events = registry_.GetAuditEvents().GetRecords(name);
    if (events.empty()) continue;
    last_sequences[name] = events.back().last_sequence;
    GetTenant(name).next_flush_time = {};
  }
  StartDueWork();
  for (const auto& [name, sequence] : last_sequences) {
    const std::deque<AuditRecord>& events = registry_.GetAuditEvents().GetRecords(name);
    while (!events.empty() && events.front().last_sequence <= sequence) {
      if (policy == RefusalPolicy::kSkip && GetTenant(name).refused_sequence >= sequence) break;
      co_await progressed_.Wait();
    }
  }
}

Task<absl::Status> AuditArchive::AddRefusedBlocks(RefusedPage& page) {
  struct RefusedBlock {
    uint32_t group = 0;
    std::vector<const AuditRecord*> events;
  };
  std::map<std::string, RefusedBlock> blocks_by_name;
  for (const auto& [name, tenant] : registry_.GetTenants()) {
    const std::deque<AuditRecord>& events = registry_.GetAuditEvents().GetRecords(name);
    const auto end = std::ranges::upper_bound(events, GetTenant(name).refused_sequence, {},
                                              &AuditRecord::last_sequence);
    for (auto event = events.begin(); event != end;) {
      RefusedBlock block{tenant.home_group()};
      for (size_t size = 0; event != end && size < RefusedPage::kMaxBytes / 2; ++event) {
        block.events.push_back(&*event);
        size += event->content.size();
      }
      // The first sequence 0 gives it a name that StoreEvents never writes.
      std::string block_name = FormatBlockName(name, block.events.back()->last_sequence, 0,
                                               GetTenantTimeMs(context_, tenant));
      if (block_name > page.GetStartAfter()) blocks_by_name[block_name] = std::move(block);
    }
  }
  for (const auto& [name, block] : blocks_by_name) {
    if (!page.ReserveObject()) break;
    std::string content;
    for (const AuditRecord* event : block.events) content += event->content;
    page.AddObject(block.group, name, std::move(content));
  }
  for (v1::RefusedObject& block : page.GetObjects()) {
    KL_CO_ASSIGN_OR_RETURN(*block.mutable_content(),
                           co_await ProcessBytes(context_.runtime, block.content().size(),
                                                 [content = block.content()] {
                                                   return metadata::CompressBytes("audit block",
                                                                                  content);
                                                 }));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> AuditArchive::StoreEvents(v1::TenantRecord& tenant) {
  const std::deque<AuditRecord>& events = registry_.GetAuditEvents().GetRecords(tenant.name());
  if (events.empty()) co_return absl::OkStatus();
  Tenant& state = GetTenant(tenant.name());
  // Recovered events get a block of their own: after a loss of metadata, the stores may have events
  // between them and this term's.
  const bool is_recovered = events.front().last_sequence <= state.recovered_sequence;
  const uint64_t last_sequence =
      is_recovered ? state.recovered_sequence : events.back().last_sequence;
  const size_t record_count =
      std::ranges::upper_bound(events, last_sequence, {}, &AuditRecord::last_sequence) -
      events.begin();
  Block block = {.first_sequence = events.front().first_sequence};
  if (state.open_block.first_sequence + kFullBlockAgeUs > last_sequence) block = state.open_block;
  for (size_t index = 0; index < record_count; ++index) {
    block.content += events[index].content;
    block.event_count += events[index].event_count;
  }
  const std::string name = FormatBlockName(tenant.name(), last_sequence, block.first_sequence,
                                           GetTenantTimeMs(context_, tenant));

  co_await context_.session.WaitUntilDurable();
  KL_CO_ASSIGN_OR_RETURN(
      std::string frame,
      co_await ProcessBytes(context_.runtime, block.content.size(), [content = block.content] {
        return metadata::CompressBytes("audit block", content);
      }));
  const absl::StatusOr<v1::ObjectReference> object =
      co_await writer_.PutObject(tenant.name(), name, Buffer(std::move(frame)));
  const absl::Status& status = object.status();
  // After a loss of metadata, a later term may already have stored the recovered events, and then
  // replaced their block by a longer one or deleted it after its retention.
  if (!is_recovered || !HasErrorCode(status, ErrorCode::kDeleted)) KL_CO_RETURN_IF_ERROR(status);
  RemoveStoredEvents(tenant, record_count);

  // A backup scans the groups at different times, so it could miss both a block and a replacement
  // in another group. The version in the previous group therefore stays.
  const uint32_t group = object.ok() ? object->group() : tenant.home_group();
  if (std::exchange(block.group, group) != group || block.first_name.empty())
    block.first_name = name;
  const std::string first_name = block.first_name;
  // The range below must not contain a block of an earlier term, whose other events would be lost.
  const bool is_open = block.event_count < kFullBlockEventCount && !is_recovered;
  state.open_block = is_open ? std::move(block) : Block();
  if (first_name == name) co_return absl::OkStatus();
  co_return co_await context_.stores.DeleteRange(group, first_name, name);
}

void AuditArchive::RemoveStoredEvents(v1::TenantRecord& tenant, size_t record_count) {
  RecentAuditEvents& events = registry_.GetAuditEvents();
  const uint64_t last_sequence = events.GetRecords(tenant.name())[record_count - 1].last_sequence;
  registry_.ChangeUsage(tenant)->set_archived_audit_sequence(
      std::max(tenant.archived_audit_sequence(), last_sequence));
  for (; record_count > 0; --record_count) {
    events.RemoveOldestRecord(tenant.name());
    registry_.GetBatchLog().EndChange();
  }
}

// As for results, the retention period must pass both on the wall clock and in shard time.
Task<absl::Status> AuditArchive::DeleteExpiredBlocks(const v1::TenantRecord& tenant) {
  const std::string prefix = GetAuditPrefix(tenant.name());
  KL_CO_ASSIGN_OR_RETURN(
      const std::vector<store::Object> blocks,
      co_await store::ListInGroups(context_.stores, store::GetHomeGroups(tenant),
                                   {.prefix = prefix, .limit = kSweepBlockCount}));
  const uint64_t retention_ms = tenant.settings().audit_retention_s() * 1000;
  const auto first_kept = std::ranges::find_if_not(blocks, [&](const store::Object& block) {
    const std::string& name = block.reference.name();
    const uint64_t unix_ms = ParseNumber(name, prefix.size()) / 1000;
    const uint64_t shard_time_ms = ParseNumber(name, name.size() - kNumberDigitCount);
    return retention_ms != 0 && unix_ms + retention_ms <= context_.runtime.GetUnixMilliseconds() &&
           shard_time_ms + retention_ms <= GetTenantTimeMs(context_, tenant);
  });
  if (first_kept == blocks.begin()) co_return absl::OkStatus();
  if (first_kept == blocks.end()) GetTenant(tenant.name()).open_block = {};
  co_await context_.session.WaitUntilDurable();
  co_return co_await DeleteRangeInHomeGroups(
      context_, tenant, prefix, store::GetNameSuccessor(std::prev(first_kept)->reference.name()));
}

Task<absl::StatusOr<v1::TenantResponse>> AuditArchive::ListEvents(const v1::TenantRecord& tenant,
                                                                  uint64_t start_after_sequence) {
  const Semaphore::Permit permit = co_await GetTenant(tenant.name()).store_access.Acquire();
  KL_CO_ASSIGN_OR_RETURN(std::vector<store::Object> blocks,
                         co_await ListBlocks(context_.stores, tenant, start_after_sequence));
  // A block may lie within one of its next few, so the page ends well before the listing does.
  PageBuilder page(start_after_sequence, blocks.size() > kPageBlockCount
                                             ? GetLastSequence(blocks[kPageBlockCount - 1])
                                             : UINT64_MAX);
  std::ranges::stable_sort(blocks, {}, GetFirstSequence);
  for (const store::Object& object : blocks) {
    if (!page.CanAdd(GetFirstSequence(object))) break;
    const absl::StatusOr<Buffer> frame = co_await context_.stores.Get(object.reference);
    // DELETED: a later block has replaced this one. NOT_FOUND: its write reached no quorum, so its
    // events were not removed from the registry. In both cases another listing finds them.
    if (HasErrorCode(frame.status(), ErrorCode::kDeleted) ||
        HasErrorCode(frame.status(), ErrorCode::kNotFound)) {
      co_return MakeError(ErrorCode::kUnavailable, "the audit log changed during the listing");
    }
    KL_CO_RETURN_IF_ERROR(frame.status());
    KL_CO_ASSIGN_OR_RETURN(v1::AuditBlock block,
                           co_await RunOnPool(context_.runtime, Pool::kHashing, [frame = *frame] {
                             return DecodeBlock(frame.GetView());
                           }));
    page.AddBlock(std::move(block));
  }
  for (const AuditRecord& event : registry_.GetAuditEvents().GetRecords(tenant.name())) {
    if (event.last_sequence <= start_after_sequence) continue;
    if (!page.CanAdd(event.first_sequence)) break;
    KL_CO_ASSIGN_OR_RETURN(v1::AuditBlock block, ParseBlock(event.content));
    page.AddBlock(std::move(block));
  }
  v1::TenantResponse response;
  response.mutable_audit_page()->set_tenant(tenant.name());
  page.MoveEvents(*response.mutable_audit_page());
  co_return response;
}

}  // namespace keylease::coordinator
