#include "coordinator/shard/input_tracker.h"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/combinators.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::seconds kDeletionInterval{2};

uint64_t SumInputBytes(const v1::JobRecord& job) {
  uint64_t byte_count = 0;
  for (const v1::ObjectReference& input : job.inputs()) byte_count += input.size();
  return byte_count;
}

}  // namespace

InputTracker::InputTracker(const ShardContext& context, const Registry& registry)
    : context_(context), registry_(registry) {
  tasks_.Spawn(RunPeriodically(context.runtime, kDeletionInterval, [this] { StartDeletions(); }));
}

std::string InputTracker::FormatNextNumber(const std::string& tenant_name) const {
  std::string number = fmt::format("{:08x}{:012x}", context_.session.GetEpoch(),
                                   context_.admission_counters[tenant_name]);
  // The epochs of two shards are unrelated. "m" sorts after every hexadecimal digit.
  const uint32_t move_count = registry_.GetTenants().at(tenant_name).location().move_count();
  return move_count == 0 ? number : fmt::format("m{:08x}{}", move_count, number);
}

std::string InputTracker::IssueAdmissionNumber(const std::string& tenant_name) {
  std::set<std::string>& held_numbers = tenants_[tenant_name].held_numbers;
  const auto number = held_numbers.insert(held_numbers.end(), FormatNextNumber(tenant_name));
  ++context_.admission_counters[tenant_name];
  return *number;
}

void InputTracker::HoldJob(const v1::JobRecord& job) {
  tenants_[GetTenantName(job)].held_numbers.insert(job.admission_number());
  SetCharge(GetTenantName(job), job.admission_number(), SumInputBytes(job));
}

void InputTracker::SetCharge(const std::string& tenant_name, const std::string& admission_number,
                             uint64_t byte_count) {
  Tenant& tenant = tenants_[tenant_name];
  const auto charge = tenant.charges.try_emplace(admission_number).first;
  tenant.byte_count += byte_count - std::exchange(charge->second, byte_count);
  if (byte_count == 0) tenant.charges.erase(charge);
}

void InputTracker::ReleaseJob(const v1::JobRecord& job) {
  const uint64_t charged_bytes = tenants_[GetTenantName(job)].charges[job.admission_number()];
  SetCharge(GetTenantName(job), job.admission_number(),
            charged_bytes - std::min(charged_bytes, SumInputBytes(job)));
  ReleaseAdmission(GetTenantName(job), job.admission_number());
}

void InputTracker::ReleaseAdmission(const std::string& tenant_name,
                                    const std::string& admission_number) {
  Tenant& tenant = tenants_[tenant_name];
  tenant.held_numbers.erase(admission_number);
  // The range deletion may have to wait for a long job with a lower number.
  if (tenant.charges.contains(admission_number)) {
    tasks_.Spawn(DeleteUploads(tenant_name, admission_number));
  }
}

bool InputTracker::AreInputsDeleted(const v1::JobRecord& job) {
  return job.admission_number() < tenants_[GetTenantName(job)].deleted_end;
}

void InputTracker::StartDeletions() {
  for (const auto& [name, record] : registry_.GetTenants()) {
    Tenant& tenant = tenants_[name];
    std::string end =
        tenant.held_numbers.empty() ? FormatNextNumber(name) : *tenant.held_numbers.begin();
    if (end == tenant.deleted_end || std::exchange(tenant.is_deleting, true)) continue;
    tasks_.Spawn(DeleteReleasedInputs(name, std::move(end)));
  }
}

Task<void> InputTracker::DeleteReleasedInputs(std::string tenant_name, std::string end) {
  co_await context_.session.WaitUntilDurable();
  const std::string prefix = GetTenantInputPrefix(tenant_name);
  const absl::Status status = co_await DeleteRangeInAllGroups(context_, prefix, prefix + end);
  Tenant& tenant = tenants_[tenant_name];
  tenant.is_deleting = false;
  if (status.ok()) tenant.deleted_end = std::move(end);
}

Task<void> InputTracker::DeleteUploads(std::string tenant_name, std::string admission_number) {
  co_await context_.session.WaitUntilDurable();
  const std::string prefix = GetTenantInputPrefix(tenant_name) + admission_number;
  while (!(co_await DeletePrefixInAllGroups(context_, prefix)).ok()) {
    co_await context_.runtime.Sleep(kDeletionInterval);
  }
  SetCharge(tenant_name, admission_number, 0);
}

}  // namespace keylease::coordinator
