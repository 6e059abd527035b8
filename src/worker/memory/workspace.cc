#include "worker/memory/workspace.h"

#include <algorithm>

#include "plan/basis.h"

namespace keylease::worker {
namespace {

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

ConstantSet::ConstantSet(const v1::Plan& plan, const v1::Stage& stage)
    : byte_count_(stage.constant_bytes()) {
  for (const uint32_t index : stage.constants()) slots_.try_emplace(plan.constants(index).digest());
}

absl::StatusOr<SharedPlaintext> ConstantSet::GetOrEncode(const Program& program,
                                                         const v1::PlanConstant& constant) {
  const auto found = slots_.find(constant.digest());
  if (found == slots_.end()) return SharedPlaintext();
  Slot& slot = found->second;
  const absl::MutexLock lock(&slot.mutex);
  if (slot.plaintext) return slot.plaintext;
  const ckks::Context& context = *program.context;
  const uint64_t repair_count = context.GetRepairCount();
  // A fault during the encoding precedes the checksum, so only a second encoding shows it.
  KL_ASSIGN_OR_RETURN(SharedPlaintext plaintext,
                      program.plan->EncodeConstant(context, constant, ckks::EncodingPath::kDirect));
  const ckks::Checksum expected_checksum = std::exchange(plaintext, nullptr)->checksum;
  KL_ASSIGN_OR_RETURN(
      plaintext, program.plan->EncodeConstant(context, constant, ckks::EncodingPath::kNegated));
  // A plaintext from a corrupt table would have a valid checksum, and outlive the table's repair.
  const ckks::PrimeSet primes = plan::GetBasis(context.GetParameters(), constant).GetPrimes();
  if (context.VerifyTables(primes) != repair_count) return MakeCorruptionError("table");
  if (plaintext->checksum != expected_checksum) return MakeCorruptionError("constant");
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

Workspace::Workspace(const Environment& environment, LeaseQueue& queue, VictimCache& victims)
    : environment_(environment),
      queue_(queue),
      victims_(victims),
      lease_cache_(environment.options.task_workspace_bytes) {}

bool Workspace::CanReserve(const LoadedPlan& plan, std::span<const uint32_t> stages,
                           uint64_t scratch_bytes) const {
  return lease_cache_.CanReserve(ConstantRequests(plan, stages).GetRequests(), scratch_bytes);
}

std::shared_ptr<WorkspaceLease> Workspace::Reserve(const LoadedPlan& plan,
                                                   std::span<const uint32_t> stages,
                                                   uint64_t scratch_bytes) {
  const ConstantRequests requests(plan, stages);
  // Before the evictions, which could displace them.
  for (const LeaseCache::Request& request : requests.GetRequests()) {
    const std::string id(request.id);
    const std::any victim = victims_.Remove(id);
    if (victim.has_value()) entries_[id] = std::any_cast<std::shared_ptr<ConstantSet>>(victim);
  }
  std::shared_ptr<WorkspaceLease> lease = IssueLease(requests.GetRequests(), scratch_bytes);
  for (const uint32_t index : stages) {
    const v1::Stage& stage = plan.GetMessage().stages(index);
    if (stage.constant_bytes() == 0) continue;
    std::shared_ptr<ConstantSet>& constants = entries_[plan.GetConstantSetDigest(index)];
    if (!constants) constants = std::make_shared<ConstantSet>(plan.GetMessage(), stage);
    lease->constants[index] = {constants, constants->GetCorruptionCount()};
  }
  return lease;
}

Lease Workspace::TryReserveScratch(uint64_t scratch_bytes) {
  return lease_cache_.CanReserve({}, scratch_bytes) ? IssueLease({}, scratch_bytes) : nullptr;
}

void Workspace::AddCheck(const std::string& id, SharedCheck check) {
  const uint64_t byte_count = check->GetByteCount();
  const LeaseCache::Request requests[] = {{id, {&byte_count, 1}}};
  if (!lease_cache_.CanReserve(requests, 0)) {
    return victims_.Add(id, CachedCheck{std::move(check), byte_count}, byte_count,
                        VictimCache::Kind::kCheck);
  }
  const Lease lease = IssueLease(requests, 0);
  checks_[id] = {std::move(check), byte_count};
}

SharedCheck Workspace::TryLeaseCheck(const std::string& id, uint64_t scratch_bytes,
                                     const WorkspaceDemand& later_demand) {
  const std::any* const victim = victims_.Find(id);
  const auto [check, byte_count] =
      victim != nullptr ? std::any_cast<CachedCheck>(*victim) : checks_.at(id);
  const LeaseCache::Request request{id, {&byte_count, 1}};
  const ConstantRequests constants(later_demand.plan, later_demand.stages);
  std::vector requests(constants.GetRequests().begin(), constants.GetRequests().end());
  requests.push_back(request);
  if (!lease_cache_.CanReserve(requests, scratch_bytes + later_demand.scratch_bytes))
    return nullptr;
  if (victims_.Remove(id).has_value()) checks_[id] = {check, byte_count};
  const std::shared_ptr<WorkspaceLease> lease = IssueLease({&request, 1}, scratch_bytes);
  lease->check = check;
  return {lease, check.get()};
}

std::shared_ptr<WorkspaceLease> Workspace::IssueLease(std::span<const LeaseCache::Request> requests,
                                                      uint64_t scratch_bytes) {
  const LeaseCache::Reservation reservation =
      lease_cache_
          .Reserve(requests, scratch_bytes, LeaseCache::Purpose::kUse,
                   environment_.runtime.GetTime())
          .value();
  for (const LeaseCache::Eviction& eviction : reservation.evictions) {
    if (const auto constants = entries_.extract(eviction.id)) {
      victims_.Add(eviction.id, constants.mapped(), constants.mapped()->GetByteCount(),
                   VictimCache::Kind::kConstants);
    } else if (const auto check = checks_.extract(eviction.id)) {
      victims_.Add(eviction.id, check.mapped(), check.mapped().second, VictimCache::Kind::kCheck);
    }
  }
  return issuer_.IssueLease(std::make_unique<WorkspaceLease>(WorkspaceLease{reservation.lease_id}),
                            [this](const WorkspaceLease& released) {
                              lease_cache_.Release(released.id);
                              DropEntries({});
                              queue_.ScheduleRetry();
                            });
}

void Workspace::DropEntries(std::set<std::string> ids) {
  obsolete_ids_.merge(ids);
  std::erase_if(obsolete_ids_, [this](const std::string& id) {
    if (lease_cache_.Trim(id, 0) > 0) return false;
    entries_.erase(id);
    checks_.erase(id);
    victims_.Remove(id);
    return true;
  });
}

void Workspace::FillUsage(v1::WorkerUsage& usage) const {
  usage.set_workspace_bytes(lease_cache_.GetChargedBytes());
  usage.set_peak_workspace_bytes(lease_cache_.GetPeakBytes());
}

}  // namespace keylease::worker
