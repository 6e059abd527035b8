#include "worker/memory/workspace.h"

#include <malloc.h>

#include <algorithm>
#include <bit>

#include "absl/hash/hash.h"
#include "plan/basis.h"

namespace keylease::worker {
namespace {

// The freed heap memory that may stay resident after it has passed to keys.
constexpr uint64_t kMaxRetainedPayloadBytes = uint64_t{24} << 20;

size_t HashHeader(const ckks::Plaintext& plaintext) {
  const ckks::Basis& basis = plaintext.polynomial.GetBasis();
  return absl::HashOf(std::bit_cast<uint64_t>(plaintext.scale),
                      std::bit_cast<uint8_t>(plaintext.is_symmetric), basis.data.GetMask(),
                      basis.special.GetMask(), plaintext.polynomial.GetLimbSize());
}

// The requests for the distinct constant sets of some stages.
class ConstantRequests {
 public:
  ConstantRequests(const LoadedPlan& plan, std::span<const uint32_t> stages) {
    sizes_.reserve(stages.size());
    for (const uint32_t stage : stages) {
      const std::string& id = plan.GetConstantSetDigest(stage);
      const uint64_t byte_count = plan.GetMessage().stages(stage).constant_bytes();
      const auto has_id = [&id](const LeaseCache::Request& request) { return request.id == id; };
      if (byte_count == 0 || std::any_of(requests_.begin(), requests_.end(), has_id)) continue;
      requests_.push_back({id, {&sizes_.emplace_back(byte_count), 1}});
    }
  }

  std::span<const LeaseCache::Request> GetRequests() const { return requests_; }

 private:
  // Never reallocated, because the requests point into it.
  std::vector<uint64_t> sizes_;
  std::vector<LeaseCache::Request> requests_;
};

}  // namespace

ConstantSet::ConstantSet(const v1::Plan& plan, const v1::Stage& stage) {
  for (const uint32_t index : stage.constants()) slots_.try_emplace(plan.constants(index).digest());
}

absl::StatusOr<SharedPlaintext> ConstantSet::GetOrEncode(const Program& program,
                                                         const v1::PlanConstant& constant) {
  const auto found = slots_.find(constant.digest());
  if (found == slots_.end()) return SharedPlaintext();
  Slot& slot = found->second;
  const absl::MutexLock lock(&slot.mutex);
  if (slot.plaintext) {
    if (HashHeader(*slot.plaintext) == slot.header_hash) return slot.plaintext;
    ++corruption_count_;
    slot.plaintext = nullptr;
    return MakeCorruptionError("constant");
  }
  const ckks::Context& context = *program.context;
  const uint64_t repair_count = context.GetRepairCount();
  // A fault during the encoding precedes the checksum, so only a second encoding shows it.
  KL_ASSIGN_OR_RETURN(SharedPlaintext plaintext,
                      program.plan->EncodeConstant(context, constant, ckks::EncodingPath::kDirect));
  slot.header_hash = HashHeader(*plaintext);
  const ckks::Checksum expected_checksum = std::exchange(plaintext, nullptr)->checksum;
  KL_ASSIGN_OR_RETURN(
      plaintext, program.plan->EncodeConstant(context, constant, ckks::EncodingPath::kNegated));
  // A plaintext from a corrupt table would have a valid checksum, and outlive the table's repair.
  const ckks::PrimeSet primes = plan::GetBasis(context.GetParameters(), constant).GetPrimes();
  if (context.VerifyTables(primes) != repair_count) return MakeCorruptionError("table");
  if (plaintext->checksum != expected_checksum || HashHeader(*plaintext) != slot.header_hash) {
    return MakeCorruptionError("constant");
  }
  return slot.plaintext = std::move(plaintext);
}

void ConstantSet::DropCorruptPlaintexts() {
  for (auto& [digest, slot] : slots_) {
    SharedPlaintext plaintext;
    {
      const absl::MutexLock lock(&slot.mutex);
      plaintext = slot.plaintext;
    }
    if (!plaintext || plaintext->IsIntact()) continue;
    ++corruption_count_;
    const absl::MutexLock lock(&slot.mutex);
    if (slot.plaintext == plaintext) slot.plaintext = nullptr;
  }
}

Workspace::Workspace(const Environment& environment, LeaseQueue& queue, VictimCache& victims,
                     CachePolicy& policy, KeyCache& keys)
    : environment_(environment),
      queue_(queue),
      victims_(victims),
      policy_(policy),
      keys_(keys),
      lease_cache_(environment.options.task_workspace_bytes, [this](const std::string& id) {
        const CachePolicy::Entry& entry = entries_.at(id).description;
        return policy_.GetValue(entry.id, entry.byte_count, environment_.runtime.GetTime());
      }) {}

uint64_t Workspace::GetMissingBytes(const WorkspaceDemand& demand) const {
  return lease_cache_.GetMissingBytes(ConstantRequests(demand.plan, demand.stages).GetRequests(),
                                      demand.scratch_bytes + GetAddedStepBytes(demand.step));
}

uint64_t Workspace::GetBorrowableBytes() const {
  return environment_.options.SharesKeyBudget() ? keys_.GetUnleasedBytes() : 0;
}

std::shared_ptr<WorkspaceLease> Workspace::Reserve(const WorkspaceDemand& demand) {
  const auto deferral = victims_.DeferEvictions();
  const LoadedPlan& plan = demand.plan;
  const ConstantRequests requests(plan, demand.stages);
  // Before the evictions, which could displace them.
  for (const LeaseCache::Request& request : requests.GetRequests()) {
    const std::string id(request.id);
    policy_.RecordConstantsUse(id, request.prefix_bytes.back(), environment_.runtime.GetTime());
    RestoreVictim(id);
  }
  std::shared_ptr<WorkspaceLease> lease =
      IssueLease(requests.GetRequests(), demand.scratch_bytes, demand.limb_bytes, demand.step);
  for (const uint32_t index : demand.stages) {
    const v1::Stage& stage = plan.GetMessage().stages(index);
    if (stage.constant_bytes() == 0) continue;
    const std::string& id = plan.GetConstantSetDigest(index);
    Entry& entry = entries_[id];
    if (!entry.constants) {
      entry = {{id, stage.constant_bytes()},
               std::make_shared<ConstantSet>(plan.GetMessage(), stage)};
    }
    lease->constants[index] = {entry.constants, entry.constants->GetCorruptionCount()};
  }
  return lease;
}

Lease Workspace::TryReserveScratch(uint64_t scratch_bytes, uint64_t limb_bytes) {
  if (lease_cache_.GetMissingBytes({}, scratch_bytes) > GetBorrowableBytes()) return nullptr;
  return IssueLease({}, scratch_bytes, limb_bytes);
}

void Workspace::RecordCheckUse(const std::string& check_id, double run_s) {
  policy_.RecordCheckUse(check_id, run_s, environment_.runtime.GetTime());
}

bool Workspace::AdmitsCheck(const std::string& check_id, uint64_t byte_count) const {
  std::vector<CachePolicy::Entry> cached_entries;
  for (const auto& [id, entry] : entries_) cached_entries.push_back(entry.description);
  victims_.ForEachValue([&](const std::any& value) {
    cached_entries.push_back(std::any_cast<const Entry&>(value).description);
  });
  keys_.ListCacheEntries(cached_entries);
  return policy_.Admits({check_id, byte_count}, cached_entries,
                        environment_.options.task_workspace_bytes + victims_.GetMaxCapacityBytes(),
                        environment_.runtime.GetTime());
}

void Workspace::AddCheck(const std::string& id, const std::string& check_id, SharedCheck check) {
  const uint64_t byte_count = check->GetByteCount();
  Entry entry{.description = {check_id, byte_count}, .check = std::move(check)};
  const LeaseCache::Request requests[] = {{id, {&byte_count, 1}}};
  if (!lease_cache_.CanReserve(requests, 0)) return AddVictim(id, std::move(entry));
  const Lease lease = IssueLease(requests, 0, 0);
  entries_[id] = std::move(entry);
}

SharedCheck Workspace::TryLeaseCheck(const std::string& id, uint64_t scratch_bytes,
                                     const WorkspaceDemand& later_demand) {
  const std::any* const victim = victims_.Find(id);
  const Entry& entry = victim != nullptr ? std::any_cast<const Entry&>(*victim) : entries_.at(id);
  const SharedCheck check = entry.check;
  const uint64_t byte_count = entry.description.byte_count;
  const LeaseCache::Request request{id, {&byte_count, 1}};
  const ConstantRequests constants(later_demand.plan, later_demand.stages);
  std::vector requests(constants.GetRequests().begin(), constants.GetRequests().end());
  requests.push_back(request);
  const uint64_t missing_bytes = lease_cache_.GetMissingBytes(
      requests, scratch_bytes + later_demand.scratch_bytes + GetAddedStepBytes(later_demand.step));
  if (missing_bytes > GetBorrowableBytes()) return nullptr;
  RestoreVictim(id);
  const std::shared_ptr<WorkspaceLease> lease =
      IssueLease({&request, 1}, scratch_bytes, scratch_bytes);
  lease->check = check;
  return {lease, check.get()};
}

uint64_t Workspace::GetAddedStepBytes(const StepDemand& step) const {
  if (step.chunk_count == 0) return 0;
  std::vector<StepDemand> demands = step_demands_;
  demands.push_back(step);
  return GetStepBytes(demands) - step_bytes_;
}

uint64_t Workspace::GetStepBytes(std::span<const StepDemand> demands) const {
  const WorkerOptions& options = environment_.options;
  return GetMaxStepBytes(demands, options.thread_count, options.max_shared_chunk_count);
}

void Workspace::UpdateStepLease() {
  step_bytes_ = GetStepBytes(step_demands_);
  lease_cache_.Release(step_lease_id_);
  step_lease_id_ = ReserveAndEvict({}, step_bytes_);
}

void Workspace::RestoreVictim(const std::string& id) {
  std::any victim = victims_.Remove(id);
  if (victim.has_value()) entries_[id] = std::any_cast<Entry>(std::move(victim));
}

void Workspace::AddVictim(const std::string& id, Entry entry) {
  const uint64_t byte_count = entry.description.byte_count;
  const auto kind = entry.check ? VictimCache::Kind::kCheck : VictimCache::Kind::kConstants;
  const double priority =
      policy_.GetPriority(entry.description.id, byte_count, environment_.runtime.GetTime());
  victims_.Add(id, std::move(entry), byte_count, kind, priority);
}

void Workspace::AddVictims(const std::vector<LeaseCache::Eviction>& evictions) {
  for (const LeaseCache::Eviction& eviction : evictions) {
    AddVictim(eviction.id, std::move(entries_.extract(eviction.id).mapped()));
  }
}

void Workspace::SetBorrowedBytes(uint64_t byte_count) {
  if (std::exchange(borrowed_bytes_, byte_count) == byte_count) return;
  keys_.SetExtensionBytes(byte_count);
  AddVictims(lease_cache_.SetBudget(environment_.options.task_workspace_bytes + byte_count,
                                    environment_.runtime.GetTime()));
}

// Payloads use malloc, which retains freed pages. Those that were borrowed must become available to
// the memory pool again.
void Workspace::SetPayloadBytes(uint64_t byte_count) {
  payload_bytes_ = byte_count;
  victims_.SetPayloadUsage(byte_count);
  if (borrowed_bytes_ > 0) peak_payload_bytes_ = std::max(peak_payload_bytes_, byte_count);
  if (peak_payload_bytes_ <= byte_count + kMaxRetainedPayloadBytes) return;
  peak_payload_bytes_ = 0;
  malloc_trim(0);
}

LeaseCache::LeaseId Workspace::ReserveAndEvict(std::span<const LeaseCache::Request> requests,
                                               uint64_t scratch_bytes) {
  SetBorrowedBytes(borrowed_bytes_ + lease_cache_.GetMissingBytes(requests, scratch_bytes));
  const LeaseCache::Reservation reservation =
      lease_cache_
          .Reserve(requests, scratch_bytes, LeaseCache::Purpose::kUse,
                   environment_.runtime.GetTime())
          .value();
  AddVictims(reservation.evictions);
  return reservation.lease_id;
}

std::shared_ptr<WorkspaceLease> Workspace::IssueLease(std::span<const LeaseCache::Request> requests,
                                                      uint64_t scratch_bytes, uint64_t limb_bytes,
                                                      const StepDemand& step) {
  const auto deferral = victims_.DeferEvictions();
  auto lease = std::make_unique<WorkspaceLease>(WorkspaceLease{
      ReserveAndEvict(requests, scratch_bytes), scratch_bytes, scratch_bytes - limb_bytes, step});
  if (step.chunk_count > 0) {
    step_demands_.push_back(step);
    UpdateStepLease();
  }
  scratch_bytes_ += scratch_bytes;
  SetPayloadBytes(payload_bytes_ + lease->payload_bytes);
  // Any backlog briefly borrows all memory, so that peak would admit no check.
  policy_.RecordScratchBytes(
      std::min(scratch_bytes_ + step_bytes_, environment_.options.task_workspace_bytes),
      environment_.runtime.GetTime());
  return issuer_.IssueLease(std::move(lease), std::bind_front(&Workspace::Release, this));
}

void Workspace::Release(const WorkspaceLease& lease) {
  const auto deferral = victims_.DeferEvictions();
  lease_cache_.Release(lease.id);
  scratch_bytes_ -= lease.scratch_bytes;
  SetPayloadBytes(payload_bytes_ - lease.payload_bytes);
  if (lease.step.chunk_count > 0) {
    step_demands_.erase(std::ranges::find(step_demands_, lease.step));
    UpdateStepLease();
  }
  DropEntries({});
  SetBorrowedBytes(borrowed_bytes_ - std::min(borrowed_bytes_, GetUnleasedBytes()));
  queue_.ScheduleRetry();
}

void Workspace::DropEntries(std::set<std::string> ids) {
  obsolete_ids_.merge(ids);
  std::erase_if(obsolete_ids_, [this](const std::string& id) {
    if (lease_cache_.Trim(id, 0) > 0) return false;
    entries_.erase(id);
    victims_.Remove(id);
    return true;
  });
}

void Workspace::FillUsage(v1::WorkerUsage& usage) const {
  usage.set_workspace_bytes(lease_cache_.GetChargedBytes());
  usage.set_peak_workspace_bytes(lease_cache_.GetPeakBytes());
}

}  // namespace keylease::worker
