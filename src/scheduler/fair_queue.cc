#include "scheduler/fair_queue.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "plan/plan.h"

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
// Above this, parts queue so that one transfer of keys serves many, and their count is no backlog.
constexpr double kScarceKeysReceivingFraction = 0.05;
// A task yields to shorter ones that arrive within this multiple of its compute time.
constexpr double kWorkStretch = 2;
constexpr double kMinWeight = 1e-3;
// The most work of a job in the first size class, and the factor from one class to the next.
constexpr double kFirstSizeClassSeconds = 1.0 / 512;
constexpr double kSizeClassFactor = 8;

}  // namespace

void FairQueue::SetTenant(const std::string& tenant, const TenantOptions& options) {
  const double weight = std::max(kMinWeight, options.weight);
  for (Flow& flow : tenants_[tenant]) {
    if (flow.open_job_count > 0) active_weight_ += weight - flow.weight;
    if (flow.HasOnlyReservations()) reserving_weight_ += weight - flow.weight;
    flow.weight = weight;
  }
}

void FairQueue::SetOverloaded(bool is_overloaded) {
  is_overloaded_ = is_overloaded;
  reserving_weight_ = 0;
  if (std::exchange(reserved_job_count_, 0) == 0) return;
  for (auto& [tenant, flows] : tenants_) {
    for (Flow& flow : flows) {
      flow.reserved_job_count = is_overloaded ? flow.reserved_job_count / 2 : 0;
      reserved_job_count_ += flow.reserved_job_count;
      if (flow.HasOnlyReservations()) reserving_weight_ += flow.weight;
    }
  }
}

FairQueue::Flow& FairQueue::GetFlow(const v1::JobHeader& header, const v1::Plan& plan) {
  const double work_s =
      plan::GetCostMicroseconds(plan) / 1e6 * plan::GetChunkCount(plan, header.record_count());
  TenantFlows& flows = tenants_[header.identity().tenant()];
  size_t size_class = 0;
  for (double limit_s = kFirstSizeClassSeconds; work_s > limit_s && size_class + 1 < flows.size();
       limit_s *= kSizeClassFactor) {
    ++size_class;
  }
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
  const uint32_t job_count = flow.open_job_count + flow.reserved_job_count;
  const double total_weight =
      active_weight_ + reserving_weight_ + (job_count == 0 ? flow.weight : 0);
  if (job_count == 0 ||
      get_fill(open_job_count_ + reserved_job_count_, open_work_s_) < kSharedFraction ||
      get_fill(job_count, flow.open_work_s) < kSharedFraction * flow.weight / total_weight) {
    // Otherwise every waiting client would be admitted before the first of their jobs opened.
    if (is_overloaded_) {
      if (job_count == 0) reserving_weight_ += flow.weight;
      ++flow.reserved_job_count;
      ++reserved_job_count_;
    }
    return absl::OkStatus();
  }
  return refuse(
      fmt::format("the cluster is busy, and tenant {} exceeds its share with {} open jobs ({:.1f} "
                  "core-seconds)",
                  tenant, job_count, flow.open_work_s));
}

void FairQueue::OpenJob(Flow& flow) {
  if (flow.HasOnlyReservations()) reserving_weight_ -= flow.weight;
  if (flow.open_job_count++ == 0) active_weight_ += flow.weight;
  ++open_job_count_;
  if (flow.reserved_job_count == 0) return;
  --flow.reserved_job_count;
  --reserved_job_count_;
}

void FairQueue::CloseJob(Flow& flow) {
  if (--flow.open_job_count == 0) {
    active_weight_ -= flow.weight;
    if (flow.HasOnlyReservations()) reserving_weight_ += flow.weight;
    // Discards the accumulated rounding error.
    open_work_s_ -= std::exchange(flow.open_work_s, 0);
  }
  --open_job_count_;
}

double FairQueue::GetBurstAllowance(const Flow& flow) const {
  if (flow.open_ranks.empty() || receiving_fraction_ > kScarceKeysReceivingFraction) {
    return kBurstAllowanceSeconds;
  }
  return std::min(kBurstAllowanceSeconds,
                  kBurstAllowancePartCount * flow.open_work_s / flow.open_ranks.size());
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
  const double backlog_s = flow.open_work_s / flow.weight / thread_count - GetBurstAllowance(flow);
  double rank_s = virtual_time_s_;
  if (tuning_.fair_queueing && backlog_s > 0) {
    if (backlogged_flows_.insert(&flow).second) flow.virtual_time_s = virtual_time_s_;
    rank_s = std::max(rank_s, flow.virtual_time_s + backlog_s);
  }
  const double delay_s = tuning_.short_tasks_first ? kWorkStretch * work_s / active_weight_ : 0;
  flow.open_work_s += work_s;
  open_work_s_ += work_s;
  return {work_s, *flow.open_ranks.insert(static_cast<uint64_t>((rank_s + delay_s) * 1e9)),
          static_cast<uint64_t>((virtual_time_s_ + delay_s) * 1e9), flow.refunded_s};
}

void FairQueue::CorrectWork(Flow& flow, Charge& charge, double work_s, uint32_t thread_count) {
  const double refund_s = std::exchange(charge.work_s, work_s) - work_s;
  flow.open_work_s -= refund_s;
  open_work_s_ -= refund_s;
  flow.refunded_s += refund_s / flow.weight / std::max(1U, thread_count);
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
    virtual_time_s_ += work_s / active_weight_ / pool_size;
    flow.virtual_time_s += work_s / flow.weight / pool_size;
  }
  if (!backlogged_flows_.contains(&flow)) return;
  // Flows without a backlog leave part of their shares unused, so the others advance faster.
  // Virtual time must not pass their oldest work, which would then precede every new task.
  double earliest_s = flow.virtual_time_s;
  for (const Flow* other : backlogged_flows_) {
    if (!other->open_ranks.empty())
      earliest_s = std::min(earliest_s, *other->open_ranks.begin() / 1e9);
  }
  virtual_time_s_ = std::max(virtual_time_s_, earliest_s - kBurstAllowanceSeconds);
  if (flow.open_work_s / flow.weight / pool_size <= GetBurstAllowance(flow)) {
    backlogged_flows_.erase(&flow);
  }
}

}  // namespace keylease::scheduler
