#include "scheduler/fair_queue.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace keylease::scheduler {
namespace {

constexpr double kBaseMaxJobCount = 8192;
constexpr double kMaxJobCountPerThread = 128;
constexpr double kSharedFraction = 0.5;
constexpr double kMinRetrySeconds = 0.1;
constexpr double kMaxRetrySeconds = 5;
// The backlog per unit of weight, in seconds of the whole pool, that does not lower priority.
constexpr double kBurstAllowanceSeconds = 0.1;
// A task yields to shorter ones that arrive within this multiple of its compute time.
constexpr double kWorkStretch = 2;
constexpr double kMinWeight = 1e-3;

}  // namespace

void FairQueue::SetTenant(const std::string& tenant, const TenantOptions& options) {
  Account& account = accounts_[tenant];
  const double weight = std::max(kMinWeight, options.weight);
  if (account.open_job_count > 0) active_weight_ += weight - account.options.weight;
  account.options = options;
  account.options.weight = weight;
}

absl::Status FairQueue::CheckAdmission(const std::string& tenant, uint32_t thread_count) const {
  const auto found = accounts_.find(tenant);
  const Account new_account;
  const Account& account = found == accounts_.end() ? new_account : found->second;
  const double pool_size = std::max(1U, thread_count);
  const auto refuse = [&](const std::string& reason) {
    const double retry_s =
        std::clamp(account.open_work_s / pool_size / 4, kMinRetrySeconds, kMaxRetrySeconds);
    return MakeError(ErrorCode::kOverloaded, reason + "; retry later",
                     std::chrono::duration_cast<std::chrono::milliseconds>(FromSeconds(retry_s)));
  };
  const uint32_t quota = account.options.max_open_job_count;
  if (quota > 0 && account.open_job_count >= quota) {
    return refuse(fmt::format("tenant {} has {} open jobs, and its quota is {}", tenant,
                              account.open_job_count, quota));
  }
  const double max_job_count = kBaseMaxJobCount + kMaxJobCountPerThread * pool_size;
  if (open_job_count_ >= max_job_count) {
    return refuse(fmt::format("the cluster has reached its limit of {} open jobs", max_job_count));
  }
  const auto get_fill = [&](double job_count, double work_s) {
    return std::max(job_count / max_job_count, work_s / (tuning_.max_backlog_s * pool_size));
  };
  if (account.open_job_count == 0 || get_fill(open_job_count_, open_work_s_) < kSharedFraction ||
      get_fill(account.open_job_count, account.open_work_s) <
          kSharedFraction * account.options.weight / active_weight_) {
    return absl::OkStatus();
  }
  return refuse(
      fmt::format("the cluster is busy, and tenant {} exceeds its share with {} open jobs ({:.1f} "
                  "core-seconds)",
                  tenant, account.open_job_count, account.open_work_s));
}

void FairQueue::OpenJob(const std::string& tenant) {
  Account& account = accounts_[tenant];
  if (account.open_job_count++ == 0) active_weight_ += account.options.weight;
  ++open_job_count_;
}

void FairQueue::CloseJob(const std::string& tenant) {
  Account& account = accounts_[tenant];
  if (--account.open_job_count == 0) {
    active_weight_ -= account.options.weight;
    // Discards the accumulated rounding error.
    open_work_s_ -= std::exchange(account.open_work_s, 0);
  }
  --open_job_count_;
}

uint64_t FairQueue::AddWork(const std::string& tenant, double work_s, uint32_t thread_count) {
  Account& account = accounts_.at(tenant);
  const double backlog_s =
      account.open_work_s / account.options.weight / thread_count - kBurstAllowanceSeconds;
  double rank_s = virtual_time_s_;
  if (tuning_.fair_queueing && backlog_s > 0) {
    if (backlogged_accounts_.insert(&account).second) account.virtual_time_s = virtual_time_s_;
    rank_s = std::max(rank_s, account.virtual_time_s + backlog_s);
  }
  if (tuning_.short_tasks_first) rank_s += kWorkStretch * work_s / active_weight_;
  account.open_work_s += work_s;
  open_work_s_ += work_s;
  return *account.open_ranks.insert(static_cast<uint64_t>(rank_s * 1e9));
}

void FairQueue::RemoveWork(const std::string& tenant, uint64_t rank, double work_s, bool was_served,
                           uint32_t thread_count) {
  Account& account = accounts_.at(tenant);
  const double pool_size = std::max(1U, thread_count);
  account.open_ranks.erase(account.open_ranks.find(rank));
  account.open_work_s -= work_s;
  open_work_s_ -= work_s;
  if (was_served) {
    virtual_time_s_ += work_s / active_weight_ / pool_size;
    account.virtual_time_s += work_s / account.options.weight / pool_size;
  }
  if (!backlogged_accounts_.contains(&account)) return;
  // Tenants without a backlog leave part of their shares unused, so the others advance faster.
  // Virtual time must not pass their oldest work, which would then precede every new task.
  double earliest_s = account.virtual_time_s;
  for (const Account* other : backlogged_accounts_) {
    if (!other->open_ranks.empty())
      earliest_s = std::min(earliest_s, *other->open_ranks.begin() / 1e9);
  }
  virtual_time_s_ = std::max(virtual_time_s_, earliest_s - kBurstAllowanceSeconds);
  if (account.open_work_s / account.options.weight / pool_size <= kBurstAllowanceSeconds) {
    backlogged_accounts_.erase(&account);
  }
}

}  // namespace keylease::scheduler
