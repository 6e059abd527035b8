#include "placement/tenant_ledger.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/status.h"

namespace keylease::placement {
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

void TenantLedger::SetTenant(const std::string& tenant, const TenantOptions& options) {
  Account& account = accounts_[tenant];
  const double weight = std::max(kMinWeight, options.weight);
  if (account.open_job_count > 0) active_weight_ += weight - account.options.weight;
  account.options = options;
  account.options.weight = weight;
}

absl::Status TenantLedger::CheckAdmission(const std::string& tenant, uint32_t thread_count) const {
  const auto found = accounts_.find(tenant);
  const Account account = found == accounts_.end() ? Account() : found->second;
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

void TenantLedger::OpenJob(const std::string& tenant) {
  Account& account = accounts_[tenant];
  if (account.open_job_count++ == 0) active_weight_ += account.options.weight;
  ++open_job_count_;
}

void TenantLedger::CloseJob(const std::string& tenant) {
  Account& account = accounts_[tenant];
  if (--account.open_job_count == 0) {
    active_weight_ -= account.options.weight;
    // Discards the accumulated rounding error.
    AddWork(tenant, -account.open_work_s);
  }
  --open_job_count_;
}

void TenantLedger::AddWork(const std::string& tenant, double work_s) {
  accounts_[tenant].open_work_s += work_s;
  open_work_s_ += work_s;
}

uint64_t TenantLedger::GetRank(const std::string& tenant, double work_s, uint32_t thread_count,
                               TimePoint now) const {
  const Account& account = accounts_.at(tenant);
  double rank_s = ToSeconds(now.time_since_epoch());
  if (tuning_.short_tasks_first) rank_s += kWorkStretch * work_s;
  if (tuning_.fair_queueing) {
    const double backlog_s = account.open_work_s / account.options.weight / thread_count;
    rank_s += std::max(0.0, backlog_s - kBurstAllowanceSeconds) * active_weight_;
  }
  return static_cast<uint64_t>(rank_s * 1e6);
}

}  // namespace keylease::placement
