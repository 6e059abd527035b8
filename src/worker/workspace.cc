#include "worker/workspace.h"

#include <algorithm>

#include "plan/executor.h"

namespace keylease::worker {
namespace {

using scheduler::LeaseCache;

// Bounds the bookkeeping for a set of constants that very many plans share.
constexpr size_t kMaxReportedStageCount = 256;

// The requests for the distinct constant sets of some stages.
class ConstantRequests {
 public:
  ConstantRequests(const LoadedPlan& plan, std::span<const uint32_t> stages) {
    sizes_.reserve(stages.size());
    for (const uint32_t stage : stages) {
      const std::string& id = plan.constant_set_digests[stage];
      const uint64_t byte_count = plan.message.stages(stage).constant_bytes();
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

absl::StatusOr<SharedPlaintext> EncodeSharedConstant(const ckks::Context& context,
                                                     const v1::PlanConstant& constant) {
  KL_ASSIGN_OR_RETURN(ckks::Plaintext plaintext, plan::EncodeConstant(context, constant));
  return std::make_shared<const ckks::Plaintext>(std::move(plaintext));
}

ConstantSet::ConstantSet(const v1::Plan& plan, const v1::Stage& stage) {
  for (const uint32_t index : stage.constants()) slots_.try_emplace(plan.constants(index).digest());
}

absl::StatusOr<SharedPlaintext> ConstantSet::GetOrEncode(const ckks::Context& context,
                                                         const v1::PlanConstant& constant) {
  const auto found = slots_.find(constant.digest());
  if (found == slots_.end()) return SharedPlaintext();
  Slot& slot = found->second;
  const std::lock_guard lock(slot.mutex);
  if (!slot.plaintext) {
    KL_ASSIGN_OR_RETURN(slot.plaintext, EncodeSharedConstant(context, constant));
  }
  return slot.plaintext;
}

Workspace::Workspace(const Environment& environment)
    : environment_(environment), accounts_(environment.options.task_workspace_bytes) {}

bool Workspace::CanReserve(const LoadedPlan& plan, std::span<const uint32_t> stages,
                           uint64_t scratch_bytes) const {
  return accounts_.CanReserve(ConstantRequests(plan, stages).GetRequests(), scratch_bytes);
}

Workspace::Lease Workspace::Reserve(const LoadedPlan& plan, std::span<const uint32_t> stages,
                                    uint64_t scratch_bytes) {
  const LeaseCache::Reservation reservation =
      accounts_
          .Reserve(ConstantRequests(plan, stages).GetRequests(), scratch_bytes,
                   LeaseCache::Purpose::kUse, std::chrono::steady_clock::now())
          .value();
  for (const LeaseCache::Eviction& eviction : reservation.evictions) {
    const auto evicted = entries_.extract(eviction.id);
    for (const StageName& stage : evicted.mapped().stages) {
      DescribeResidency(stage, 0, *environment_.report.add_constants());
    }
  }
  Lease lease{reservation.lease_id};
  for (const uint32_t index : stages) {
    const v1::Stage& stage = plan.message.stages(index);
    if (stage.constant_bytes() == 0) continue;
    Entry& entry = entries_[plan.constant_set_digests[index]];
    if (!entry.constants) {
      entry = {std::make_shared<ConstantSet>(plan.message, stage), stage.constant_bytes()};
    }
    const StageName name(plan.digest, index);
    if (entry.stages.size() < kMaxReportedStageCount && entry.stages.insert(name).second) {
      DescribeResidency(name, entry.byte_count, *environment_.report.add_constants());
    }
    lease.constants[index] = entry.constants;
  }
  return lease;
}

void Workspace::DescribeResidency(const StageName& stage, uint64_t byte_count,
                                  v1::ConstantResidency& residency) {
  residency.set_plan_digest(stage.first);
  residency.set_stage(stage.second);
  residency.set_resident_bytes(byte_count);
}

void Workspace::ListResidentConstants(v1::WorkerHello& hello) const {
  for (const auto& [id, entry] : entries_) {
    for (const StageName& stage : entry.stages) {
      DescribeResidency(stage, entry.byte_count, *hello.add_constants());
    }
  }
}

void Workspace::FillUsage(v1::WorkerUsage& usage) const {
  usage.set_workspace_bytes(accounts_.GetChargedBytes());
  usage.set_peak_workspace_bytes(accounts_.GetPeakBytes());
}

}  // namespace keylease::worker
