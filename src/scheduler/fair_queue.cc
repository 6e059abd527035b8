#include "scheduler/fair_queue.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "scheduler/task_cost.h"

namespace keylease::scheduler {
namespace {

constexpr double kBaseMaxJobCount = 8192;
constexpr double kMaxJobCountPerThread = 128;
// A worker gets a bounded number of tasks per round trip, and each acceptance makes the round trips
// of an overloaded loop longer. So such a loop holds only enough jobs to occupy every step.
constexpr double kOverloadedBaseMaxJobCount = 768;
constexpr double kOverloadedMaxJobCountPerThread = 16;
constexpr double kSharedFraction = 0.5;
constexpr double kMinRetrySeconds = 0.1;
constexpr double kMaxRetrySeconds = 5;
// The backlog per unit of weight, in seconds of the whole pool, that does not lower priority.
constexpr double kBurstAllowanceSeconds = 0.1;
// The same limit in parts per thread. Round trips, and not arithmetic, limit the rate of very short
// parts, so 0.1 s of their arithmetic can take seconds.
constexpr double kBurstAllowancePartCount = 6;
// Long parts get this many per thread instead, up to both maximums. Otherwise one job of a few
// parts would be a backlog in a small pool.
constexpr double kLongBurstAllowancePartCount = 2;
constexpr double kMaxBurstAllowanceSeconds = 0.5;
constexpr double kMaxLongBurstCoreSeconds = 8;
// Above this, parts queue so that one transfer of keys serves many, and their count is no backlog.
constexpr double kScarceKeysReceivingFraction = 0.05;
// A task yields to shorter ones that arrive within its compute time, and as long again up to this.
constexpr double kMaxExtraYieldSeconds = 0.15;
// The pool's time over which the speed of virtual time is averaged, and the weight of the present.
constexpr double kVirtualRateDecaySeconds = 5;
constexpr double kPresentRateSeconds = 0.01;
constexpr double kMinWeight = 1e-3;
// The most work of a job in the first size class, and the factor from one class to the next.
constexpr double kFirstSizeClassSeconds = 1.0 / 512;
constexpr double kSizeClassFactor = 8;
// A new stretch changes the rank of every open part of its flow. So small changes are ignored, and
// the interval grows with the number of those parts.
constexpr double kMinStretchChange = 1.15;
constexpr std::chrono::milliseconds kMinShareUpdateInterval(250);
constexpr std::chrono::microseconds kShareUpdateIntervalPerPart(100);
constexpr double kServedWorkDecayFactor = 0.75;

}  // namespace

void FairQueue::SetTenant(const std::string& tenant, const TenantOptions& options) {
  const double weight = std::max(kMinWeight, options.weight);
  Tenant& state = tenants_[tenant];
  if (state.admitted_flow_count > 0) admitted_weight_ += weight - state.flows.front().weight;
  for (Flow& flow : state.flows) {
    if (flow.open_job_count > 0) active_weight_ += weight - flow.weight;
    flow.weight = weight;
  }
}

void FairQueue::SetOverloaded(bool is_overloaded) {
  is_overloaded_ = is_overloaded;
  if (reserved_job_count_ == 0) return;
  for (auto& [name, tenant] : tenants_) {
    for (Flow& flow : tenant.flows) {
      if (flow.reserved_job_count == 0) continue;
      SetJobCounts(flow, flow.open_job_count, is_overloaded ? flow.reserved_job_count / 2 : 0);
    }
  }
}

void FairQueue::SetJobCounts(Flow& flow, uint32_t open_job_count, uint32_t reserved_job_count) {
  const bool was_admitted = flow.GetAdmittedJobCount() > 0;
  if ((flow.open_job_count > 0) != (open_job_count > 0)) {
    active_weight_ += open_job_count > 0 ? flow.weight : -flow.weight;
  }
  open_job_count_ -= std::exchange(flow.open_job_count, open_job_count);
  open_job_count_ += open_job_count;
  reserved_job_count_ -= std::exchange(flow.reserved_job_count, reserved_job_count);
  reserved_job_count_ += reserved_job_count;
  if (was_admitted == (flow.GetAdmittedJobCount() > 0)) return;
  uint32_t& flow_count = flow.tenant->admitted_flow_count;
  if (!was_admitted && flow_count++ == 0) admitted_weight_ += flow.weight;
  if (was_admitted && --flow_count == 0) admitted_weight_ -= flow.weight;
}

FairQueue::Flow& FairQueue::GetFlow(const v1::JobHeader& header, const v1::Plan& plan) {
  const double chunk_s = std::max(plan::GetCostMicroseconds(plan) / 1e6,
                                  GetMinChunkSeconds(plan::GetChunkBytes(plan, plan.inputs())));
  const double work_s = chunk_s * plan::GetChunkCount(plan, header.record_count());
  Tenant& tenant = tenants_[header.identity().tenant()];
  auto& flows = tenant.flows;
  size_t size_class = 0;
  for (double limit_s = kFirstSizeClassSeconds; work_s > limit_s && size_class + 1 < flows.size();
       limit_s *= kSizeClassFactor) {
    ++size_class;
  }
  flows[size_class].tenant = &tenant;
  return flows[size_class];
}

absl::Status FairQueue::CheckAdmission(const std::string& tenant, Flow& flow,
                                       uint32_t thread_count) {
  const double pool_size = std::max(1U, thread_count);
  const auto refuse = [&](const std::string& reason) {
    const double retry_s =
        std::clamp(flow.open_work_s / pool_size / 4, kMinRetrySeconds, kMaxRetrySeconds);
    return MakeError(ErrorCode::kOverloaded, reason + "; retry later",
                     std::chrono::duration_cast<std::chrono::milliseconds>(FromSeconds(retry_s)));
  };
  const double max_job_count =
      is_overloaded_ ? kOverloadedBaseMaxJobCount + kOverloadedMaxJobCountPerThread * pool_size
                     : kBaseMaxJobCount + kMaxJobCountPerThread * pool_size;
  const auto get_fill = [&](double job_count, double work_s) {
    return std::max(job_count / max_job_count, work_s / (tuning_.max_backlog_s * pool_size));
  };
  const uint32_t job_count = flow.GetAdmittedJobCount();
  if (job_count == 0 ||
      get_fill(open_job_count_ + reserved_job_count_, open_work_s_) < kSharedFraction ||
      get_fill(job_count, flow.open_work_s) <
          kSharedFraction * flow.weight / admitted_weight_ / flow.tenant->admitted_flow_count) {
    // Otherwise every waiting client would be admitted before the first of their jobs opened.
    if (is_overloaded_) SetJobCounts(flow, flow.open_job_count, flow.reserved_job_count + 1);
    return absl::OkStatus();
  }
  return refuse(
      fmt::format("the cluster is busy, and tenant {} exceeds its share with {} open jobs ({:.1f} "
                  "core-seconds)",
                  tenant, job_count, flow.open_work_s));
}

void FairQueue::OpenJob(Flow& flow) {
  SetJobCounts(flow, flow.open_job_count + 1, std::max(flow.reserved_job_count, 1U) - 1);
}

void FairQueue::CloseJob(Flow& flow) {
  SetJobCounts(flow, flow.open_job_count - 1, flow.reserved_job_count);
  // Discards the accumulated rounding error.
  if (flow.open_job_count == 0) open_work_s_ -= std::exchange(flow.open_work_s, 0);
}

size_t FairQueue::CountBackloggedFlows(const Tenant& tenant) const {
  return std::ranges::count_if(tenant.flows,
                               [&](const Flow& flow) { return backlogged_flows_.contains(&flow); });
}

FairQueue::RankScales FairQueue::UpdateShares(TimePoint now) {
  RankScales scales;
  if (now < next_share_update_time_) return scales;
  size_t part_count = 0;
  for (auto& [name, tenant] : tenants_) {
    const double backlog_count = CountBackloggedFlows(tenant);
    // A part of a backlog may take many intervals, which must not count as a lack of service.
    const bool decays = std::exchange(tenant.has_served_backlog, false) || backlog_count == 0;
    double served_s = 0;
    double backlog_served_s = 0;
    double other_count = 0;
    for (Flow& flow : tenant.flows) {
      const bool has_backlog = backlogged_flows_.contains(&flow);
      served_s += flow.served_s;
      backlog_served_s += has_backlog ? flow.served_s : 0;
      other_count += !has_backlog && flow.served_s > GetMinChunkSeconds(0) ? 1 : 0;
      if (decays) flow.served_s *= kServedWorkDecayFactor;
    }
    if (backlog_count == 0) continue;
    // No flow gets less than an equal part, so that a stream of small jobs starves no large one.
    const double stretch = backlog_count / std::max(backlog_served_s / std::max(served_s, 1e-9),
                                                    backlog_count / (backlog_count + other_count));
    for (Flow& flow : tenant.flows) {
      const double factor = stretch / flow.stretch;
      if (!backlogged_flows_.contains(&flow) || std::max(factor, 1 / factor) < kMinStretchChange) {
        continue;
      }
      flow.stretch = stretch;
      scales[&flow] = {static_cast<uint64_t>(flow.virtual_time_s * 1e9), factor};
      part_count += flow.open_ranks.size();
    }
  }
  next_share_update_time_ =
      now + std::max<Duration>(kMinShareUpdateInterval, kShareUpdateIntervalPerPart * part_count);
  return scales;
}

void FairQueue::ScaleCharge(Flow& flow, Charge& charge, const RankScale& scale) {
  flow.open_ranks.erase(flow.open_ranks.find(charge.rank));
  charge.rank = std::max(charge.min_rank, scale.ScaleRank(GetCorrectedRank(flow, charge)));
  charge.refunded_s = flow.refunded_s;
  flow.open_ranks.insert(charge.rank);
}

double FairQueue::GetBurstAllowance(const Flow& flow, double pool_size) const {
  if (flow.open_ranks.empty()) return kBurstAllowanceSeconds;
  const double part_s = flow.open_work_s / flow.open_ranks.size();
  const double allowance_s = std::clamp(
      std::min(kLongBurstAllowancePartCount * part_s, kMaxLongBurstCoreSeconds / pool_size),
      kBurstAllowanceSeconds, kMaxBurstAllowanceSeconds);
  if (receiving_fraction_ > kScarceKeysReceivingFraction) return allowance_s;
  return std::min(allowance_s, kBurstAllowancePartCount * part_s);
}

double FairQueue::GetVirtualRate() const {
  return (served_virtual_s_ + kPresentRateSeconds / active_weight_) /
         (served_pool_s_ + kPresentRateSeconds);
}

bool FairQueue::IsLight(const Flow& flow) const {
  return flow.open_ranks.size() <= kBurstAllowancePartCount && !backlogged_flows_.contains(&flow);
}

bool FairQueue::HasShortPartBacklog(const Flow& flow, uint32_t thread_count) {
  const double part_count = flow.open_ranks.size();
  return part_count > kBurstAllowancePartCount * thread_count &&
         kBurstAllowancePartCount * flow.open_work_s < kBurstAllowanceSeconds * part_count;
}

FairQueue::Charge FairQueue::AddWork(Flow& flow, double work_s, uint32_t thread_count) {
  const double backlog_s =
      flow.open_work_s / flow.weight / thread_count - GetBurstAllowance(flow, thread_count);
  double rank_s = virtual_time_s_;
  if (tuning_.fair_queueing && backlog_s > 0) {
    if (backlogged_flows_.insert(&flow).second) {
      flow.virtual_time_s = virtual_time_s_;
      flow.stretch = CountBackloggedFlows(*flow.tenant);
    }
    rank_s = std::max(rank_s, flow.virtual_time_s + flow.stretch * backlog_s);
  }
  const double yield_s = work_s + std::min(work_s, kMaxExtraYieldSeconds);
  const double delay_s = tuning_.short_tasks_first ? yield_s * GetVirtualRate() : 0;
  flow.open_work_s += work_s;
  open_work_s_ += work_s;
  return {work_s, *flow.open_ranks.insert(static_cast<uint64_t>((rank_s + delay_s) * 1e9)),
          static_cast<uint64_t>((virtual_time_s_ + delay_s) * 1e9), flow.refunded_s};
}

void FairQueue::CorrectWork(Flow& flow, Charge& charge, double work_s, uint32_t thread_count) {
  const double refund_s = std::exchange(charge.work_s, work_s) - work_s;
  flow.open_work_s -= refund_s;
  open_work_s_ -= refund_s;
  flow.refunded_s += flow.stretch * refund_s / flow.weight / std::max(1U, thread_count);
}

uint64_t FairQueue::GetCorrectedRank(const Flow& flow, const Charge& charge) {
  const auto refund =
      static_cast<uint64_t>(std::max(0.0, flow.refunded_s - charge.refunded_s) * 1e9);
  return charge.rank - std::min(refund, charge.rank - charge.min_rank);
}

void FairQueue::RemoveWork(Flow& flow, const Charge& charge, bool was_served,
                           uint32_t thread_count) {
  const double pool_size = std::max(1U, thread_count);
  const double work_s = charge.work_s;
  flow.open_ranks.erase(flow.open_ranks.find(charge.rank));
  flow.open_work_s -= work_s;
  open_work_s_ -= work_s;
  if (was_served) {
    const double pool_s = work_s / pool_size;
    virtual_time_s_ += pool_s / active_weight_;
    const double decay_factor = 1 / (1 + pool_s / kVirtualRateDecaySeconds);
    served_pool_s_ = decay_factor * (served_pool_s_ + pool_s);
    served_virtual_s_ = decay_factor * (served_virtual_s_ + pool_s / active_weight_);
    flow.virtual_time_s += flow.stretch * work_s / flow.weight / pool_size;
    flow.served_s += work_s;
  }
  if (!backlogged_flows_.contains(&flow)) return;
  flow.tenant->has_served_backlog |= was_served;
  // Flows without a backlog leave part of their shares unused, so the others advance faster.
  // Virtual time must not pass their oldest work, which would then precede every new task.
  double earliest_s = flow.virtual_time_s;
  for (const Flow* other : backlogged_flows_) {
    if (!other->open_ranks.empty())
      earliest_s = std::min(earliest_s, *other->open_ranks.begin() / 1e9);
  }
  virtual_time_s_ = std::max(virtual_time_s_, earliest_s - kBurstAllowanceSeconds);
  if (flow.open_work_s / flow.weight / pool_size <= GetBurstAllowance(flow, pool_size)) {
    backlogged_flows_.erase(&flow);
    flow.stretch = 1;
  }
}

}  // namespace keylease::scheduler
