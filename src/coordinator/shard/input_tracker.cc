#include "coordinator/shard/input_tracker.h"

#include <fmt/compile.h>

#include <algorithm>
#include <numeric>
#include <tuple>

#include "runtime/combinators.h"
#include "tenancy/object_names.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::seconds kDeletionInterval{2};
// Exceeds the interval at which a store measures its free space, and a probe's round trip.
constexpr std::chrono::seconds kSpaceReportDelay{1};

uint64_t SumInputBytes(const v1::JobRecord& job) {
  uint64_t byte_count = 0;
  for (const v1::ObjectReference& input : job.inputs()) byte_count += input.size();
  return byte_count;
}

// Collects `finished_bytes` into one batch, so that a job needs no timer of its own. Subtracts it
// from `reserved_bytes` once the stores have had time to report the batch's objects.
Task<void> ReleaseAfterSpaceReport(const ShardContext& context, uint64_t& finished_bytes,
                                   uint64_t& reserved_bytes) {
  co_await context.runtime.Sleep(kSpaceReportDelay);
  const uint64_t byte_count = std::exchange(finished_bytes, 0);
  co_await context.runtime.Sleep(kSpaceReportDelay);
  // This probes the stores, which an idle shard would not do.
  std::ignore = context.stores.GetWritableBytes();
  co_await context.runtime.Sleep(kSpaceReportDelay);
  reserved_bytes -= byte_count;
}

}  // namespace

InputTracker::InputTracker(const ShardContext& context, const Registry& registry)
    : context_(context), registry_(registry) {
  tasks_.Spawn(RunPeriodically(context.runtime, kDeletionInterval, [this] { StartDeletions(); }));
}

InputTracker::Tenant& InputTracker::GetTenant(const std::string& name) {
  Tenant& tenant = tenants_[name];
  if (tenant.counter != nullptr) return tenant;
  tenant.counter = &context_.admission_counters[name];
  // The epochs of two shards are unrelated. "m" sorts after every hexadecimal digit.
  const uint32_t move_count = registry_.GetTenants().at(name).location().move_count();
  if (move_count != 0) tenant.number_prefix = fmt::format("m{:08x}", move_count);
  // An epoch with more digits must sort after all shorter ones, and before "m".
  const uint64_t epoch = context_.session.GetEpoch();
  tenant.number_prefix +=
      epoch <= UINT32_MAX ? fmt::format("{:08x}", epoch) : fmt::format("g{:016x}", epoch);
  return tenant;
}

std::string InputTracker::Tenant::FormatNextNumber() const {
  return fmt::format(FMT_COMPILE("{}{:012x}"), number_prefix, *counter);
}

void InputTracker::SetChargedBytes(Tenant& tenant, Number& number, uint64_t byte_count) {
  const uint64_t added_bytes = byte_count - std::exchange(number.charged_bytes, byte_count);
  tenant.byte_count += added_bytes;
  total_charged_bytes_ += added_bytes;
}

void InputTracker::SetResultBytes(Tenant& tenant, Number& number, uint64_t byte_count) {
  const uint64_t added_bytes = byte_count - std::exchange(number.result_bytes, byte_count);
  tenant.result_bytes += added_bytes;
  total_result_bytes_ += added_bytes;
}

std::string InputTracker::IssueAdmissionNumber(const std::string& tenant_name,
                                               uint64_t byte_count) {
  Tenant& tenant = GetTenant(tenant_name);
  const auto entry = tenant.numbers.try_emplace(tenant.numbers.end(), tenant.FormatNextNumber());
  ++*tenant.counter;
  SetChargedBytes(tenant, entry->second, byte_count);
  return entry->first;
}

void InputTracker::HoldJob(const v1::JobRecord& job) {
  Tenant& tenant = GetTenant(GetTenantName(job));
  Number& number = tenant.numbers[job.admission_number()];
  SetChargedBytes(tenant, number, SumInputBytes(job));
}

void InputTracker::SetCharge(const std::string& tenant_name, const std::string& admission_number,
                             uint64_t byte_count) {
  Tenant& tenant = GetTenant(tenant_name);
  SetChargedBytes(tenant, tenant.numbers.at(admission_number), byte_count);
}

void InputTracker::ReserveResults(const std::string& tenant_name,
                                  const std::string& admission_number, uint64_t byte_count) {
  Tenant& tenant = GetTenant(tenant_name);
  const auto entry = tenant.numbers.find(admission_number);
  if (entry != tenant.numbers.end() && entry->second.is_held) {
    SetResultBytes(tenant, entry->second, byte_count);
  }
}

void InputTracker::ReleaseJob(const v1::JobRecord& job) {
  const uint64_t previous_bytes = total_charged_bytes_ + total_result_bytes_;
  ReleaseNumber(GetTenantName(job), job.admission_number(), SumInputBytes(job));
  // The stores' last report of their free space may precede the job's inputs and results.
  ReserveUntilSpaceReport(previous_bytes - total_charged_bytes_ - total_result_bytes_);
}

void InputTracker::ReserveUntilSpaceReport(uint64_t byte_count) {
  total_result_bytes_ += byte_count;
  // No tenant has the empty name. Its entry holds the bytes of the open batch.
  uint64_t& finished_bytes = tenants_[""].result_bytes;
  const bool opens_batch = finished_bytes == 0 && byte_count > 0;
  finished_bytes += byte_count;
  if (opens_batch)
    tasks_.Spawn(ReleaseAfterSpaceReport(context_, finished_bytes, total_result_bytes_));
}

void InputTracker::ReleaseNumber(const std::string& tenant_name,
                                 const std::string& admission_number, uint64_t freed_bytes) {
  Tenant& tenant = GetTenant(tenant_name);
  const auto entry = tenant.numbers.find(admission_number);
  if (entry == tenant.numbers.end()) return;
  Number& number = entry->second;
  SetResultBytes(tenant, number, 0);
  freed_bytes = std::min(number.charged_bytes, freed_bytes);
  SetChargedBytes(tenant, number, number.charged_bytes - freed_bytes);
  released_bytes_.front() += freed_bytes;
  if (number.charged_bytes == 0) {
    tenant.numbers.erase(entry);
    return;
  }
  number.is_held = false;
  // The range deletion may have to wait for a long job with a lower number.
  tasks_.Spawn(DeleteUploads(tenant_name, admission_number));
}

bool InputTracker::AreInputsDeleted(const v1::JobRecord& job) {
  return job.admission_number() < GetTenant(GetTenantName(job)).deleted_end;
}

uint64_t InputTracker::GetReclaimableBytes() const {
  return std::reduce(released_bytes_.begin(), released_bytes_.end(), total_charged_bytes_);
}

void InputTracker::StartDeletions() {
  if (MayHaveUnknownUploads()) --unknown_upload_interval_count_;
  std::shift_right(released_bytes_.begin(), released_bytes_.end(), 1);
  released_bytes_.front() = 0;
  for (const auto& [name, record] : registry_.GetTenants()) {
    Tenant& tenant = GetTenant(name);
    const auto first_held = std::ranges::find_if(
        tenant.numbers, [](const auto& entry) { return entry.second.is_held; });
    std::string end =
        first_held == tenant.numbers.end() ? tenant.FormatNextNumber() : first_held->first;
    if (end == tenant.deleted_end || std::exchange(tenant.is_deleting, true)) continue;
    tasks_.Spawn(DeleteReleasedInputs(name, std::move(end)));
  }
}

Task<void> InputTracker::DeleteReleasedInputs(std::string tenant_name, std::string end) {
  co_await context_.session.WaitUntilDurable();
  const std::string prefix = GetTenantInputPrefix(tenant_name);
  const absl::Status status = co_await DeleteRangeInAllGroups(context_, prefix, prefix + end);
  Tenant& tenant = GetTenant(tenant_name);
  tenant.is_deleting = false;
  if (status.ok()) tenant.deleted_end = std::move(end);
}

Task<void> InputTracker::DeleteUploads(std::string tenant_name, std::string admission_number) {
  co_await context_.session.WaitUntilDurable();
  const std::string prefix = GetTenantInputPrefix(tenant_name) + admission_number;
  while (!(co_await DeletePrefixInAllGroups(context_, prefix)).ok()) {
    co_await context_.runtime.Sleep(kDeletionInterval);
  }
  ReleaseNumber(tenant_name, admission_number, UINT64_MAX);
}

}  // namespace keylease::coordinator
