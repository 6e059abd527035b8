#include "coordinator/shard/noise_usage.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/digest.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "ckks/keys/key_format.h"
#include "plan/noise_budget.h"
#include "plan/plan.h"

namespace keylease::coordinator {
namespace {

constexpr double kRoundingTolerance = 1e-9;
// A tenant can replace its targets without limit, and every outcome writes this list to etcd.
constexpr int kMaxSecretCount = 1024;

template <typename Entries>
auto FindUsage(Entries& entries, const v1::SecretUsage& charge) {
  return std::find_if(entries.begin(), entries.end(), [&](const v1::SecretUsage& usage) {
    return usage.secret_key_id() == charge.secret_key_id() &&
           usage.parameters_id() == charge.parameters_id();
  });
}

v1::SecretUsage& GetOrCreateUsage(v1::TenantRecord& tenant, const v1::SecretUsage& charge) {
  auto& entries = *tenant.mutable_secret_usage();
  if (const auto known = FindUsage(entries, charge); known != entries.end()) return *known;
  if (entries.size() >= kMaxSecretCount) {
    entries.erase(std::ranges::min_element(entries, {}, [](const v1::SecretUsage& usage) {
      return std::pair(usage.published_fraction(), usage.budget_fraction());
    }));
  }
  v1::SecretUsage& usage = *entries.Add() = charge;
  usage.clear_budget_fraction();
  usage.clear_published_fraction();
  return usage;
}

// Over all rings, because the plans of one circuit for different batch sizes may use several.
double SumPublishedFractions(const v1::TenantRecord& tenant, const std::string& secret_key_id) {
  double fraction = 0;
  for (const v1::SecretUsage& usage : tenant.secret_usage()) {
    if (usage.secret_key_id() == secret_key_id) fraction += usage.published_fraction();
  }
  return fraction;
}

std::string FindTargetId(const v1::Plan& plan, const v1::Manifest& manifest,
                         const std::string& target) {
  for (const v1::KeySlice& slice : plan::GetRequiredKeys(plan)) {
    if (slice.target() != target) continue;
    if (const auto key = ckks::FindKey(manifest, slice); key.ok()) {
      return (*key)->target_secret_key_id();
    }
  }
  return target;
}

v1::SecretUsage MakeExhaustionEntry(const std::string& secret_key_id) {
  v1::SecretUsage usage;
  usage.set_secret_key_id(secret_key_id);
  return usage;
}

std::string DescribeReplacement(const v1::SecretUsage& charge) {
  return charge.switch_target().empty()
             ? "replace the secret with `keylease keys generate`"
             : "replace the secret of target " + QuoteText(charge.switch_target());
}

}  // namespace

NoiseCharges GetNoiseCharges(const v1::Plan& plan, const v1::Manifest& manifest,
                             uint64_t record_count) {
  v1::ParameterSet parameters = plan.parameters();
  parameters.clear_name();
  NoiseCharges charges;
  for (const plan::NoiseSpending& spending : plan::GetNoiseSpending(plan, record_count)) {
    v1::SecretUsage& charge = charges.emplace_back();
    charge.set_switch_target(spending.switch_target);
    charge.set_secret_key_id(spending.switch_target.empty()
                                 ? manifest.identity().secret_key_id()
                                 : FindTargetId(plan, manifest, spending.switch_target));
    charge.set_parameters_id(ComputeDigest(parameters.SerializeAsString()));
    charge.set_budget_fraction(spending.budget_fraction);
    charge.set_published_fraction(spending.published_fraction);
  }
  return charges;
}

bool HasPublishedOutputs(const NoiseCharges& charges) {
  return std::ranges::any_of(
      charges, [](const v1::SecretUsage& charge) { return charge.published_fraction() > 0; });
}

absl::Status CheckPublishedOutputs(const v1::TenantRecord& tenant, const NoiseCharges& charges) {
  for (const v1::SecretUsage& charge : charges) {
    if (charge.published_fraction() == 0) continue;
    if (FindUsage(tenant.secret_usage(), MakeExhaustionEntry(charge.secret_key_id())) !=
        tenant.secret_usage().end()) {
      return MakeError(ErrorCode::kLimitExceeded,
                       "the cluster was restored, so it does not know how many outputs were "
                       "published under this secret; " +
                           DescribeReplacement(charge));
    }
    const double used = SumPublishedFractions(tenant, charge.secret_key_id());
    if (used + charge.published_fraction() <= 1 + kRoundingTolerance) continue;
    return MakeError(
        ErrorCode::kLimitExceeded,
        fmt::format("the job needs {:.4g}% of its circuit's max_published_outputs, and earlier "
                    "jobs have used {:.4g}% under this secret; submit fewer records, or {}",
                    100 * charge.published_fraction(), 100 * used, DescribeReplacement(charge)));
  }
  return absl::OkStatus();
}

void ReservePublishedOutputs(const NoiseCharges& charges, v1::TenantRecord& tenant) {
  for (const v1::SecretUsage& charge : charges) {
    v1::SecretUsage& usage = GetOrCreateUsage(tenant, charge);
    usage.set_published_fraction(usage.published_fraction() + charge.published_fraction());
  }
}

void ExhaustPublishedOutputs(const std::string& secret_key_id, v1::TenantRecord& tenant) {
  GetOrCreateUsage(tenant, MakeExhaustionEntry(secret_key_id)).set_published_fraction(1);
}

bool ExhaustIfUsageIsMissing(const std::string& secret_key_id, v1::TenantRecord& tenant) {
  if (tenant.secret_usage_size() >= kMaxSecretCount ||
      SumPublishedFractions(tenant, secret_key_id) > 0) {
    return false;
  }
  ExhaustPublishedOutputs(secret_key_id, tenant);
  return true;
}

void SpendNoiseBudget(const NoiseCharges& charges, v1::TenantRecord& tenant) {
  for (const v1::SecretUsage& charge : charges) {
    v1::SecretUsage& usage = GetOrCreateUsage(tenant, charge);
    usage.set_budget_fraction(usage.budget_fraction() + charge.budget_fraction());
  }
}

void MergeSecretUsage(const v1::TenantRecord& source, v1::TenantRecord& tenant) {
  for (const v1::SecretUsage& entry : source.secret_usage()) {
    if (entry.switch_target().empty() &&
        entry.secret_key_id() != tenant.current().identity().secret_key_id() &&
        entry.secret_key_id() != tenant.retiring().identity().secret_key_id() &&
        FindUsage(tenant.secret_usage(), entry) == tenant.secret_usage().end()) {
      continue;
    }
    v1::SecretUsage& usage = GetOrCreateUsage(tenant, entry);
    usage.set_budget_fraction(std::max(usage.budget_fraction(), entry.budget_fraction()));
    usage.set_published_fraction(std::max(usage.published_fraction(), entry.published_fraction()));
  }
}

void EraseSecretUsage(const std::string& secret_key_id, v1::TenantRecord& tenant) {
  auto& entries = *tenant.mutable_secret_usage();
  entries.erase(std::remove_if(entries.begin(), entries.end(),
                               [&](const v1::SecretUsage& usage) {
                                 return usage.secret_key_id() == secret_key_id;
                               }),
                entries.end());
}

}  // namespace keylease::coordinator
