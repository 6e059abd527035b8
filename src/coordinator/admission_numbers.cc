#include "coordinator/admission_numbers.h"

#include <fmt/format.h>

#include <algorithm>

namespace keylease::coordinator {
namespace {

uint64_t SumInputBytes(const v1::JobRecord& job) {
  uint64_t byte_count = 0;
  for (const v1::ObjectReference& input : job.inputs()) byte_count += input.size();
  return byte_count;
}

}  // namespace

void AdmissionNumbers::HoldJobAdmissionNumber(const v1::JobRecord& job) {
  held_admission_numbers_.insert(job.admission_number());
  ChargeUpload(job.header().identity().tenant(), job.admission_number(), SumInputBytes(job));
}

void AdmissionNumbers::ReleaseJobAdmissionNumber(const v1::JobRecord& job) {
  const auto charge = charges_by_admission_number_.find(job.admission_number());
  if (charge != charges_by_admission_number_.end()) ReduceCharge(charge, SumInputBytes(job));
  ReleaseAdmissionNumber(job.admission_number());
}

void AdmissionNumbers::ReleaseAdmissionNumber(const std::string& admission_number) {
  held_admission_numbers_.erase(admission_number);
  while (!charges_by_admission_number_.empty()) {
    const auto oldest = charges_by_admission_number_.begin();
    if (!held_admission_numbers_.empty() && oldest->first >= *held_admission_numbers_.begin())
      return;
    ReduceCharge(oldest, oldest->second.byte_count);
  }
}

void AdmissionNumbers::ChargeUpload(const std::string& tenant, const std::string& admission_number,
                                    uint64_t byte_count) {
  Charge& charge = charges_by_admission_number_[admission_number];
  charge.tenant = tenant;
  charge.byte_count += byte_count;
  bytes_by_tenant_[tenant] += byte_count;
}

uint64_t AdmissionNumbers::GetTenantBytes(const std::string& tenant) const {
  const auto entry = bytes_by_tenant_.find(tenant);
  return entry == bytes_by_tenant_.end() ? 0 : entry->second;
}

uint64_t AdmissionNumbers::GetAdmissionNumberBytes(const std::string& admission_number) const {
  const auto charge = charges_by_admission_number_.find(admission_number);
  return charge == charges_by_admission_number_.end() ? 0 : charge->second.byte_count;
}

std::string AdmissionNumbers::FormatAdmissionNumber(uint64_t number) const {
  return fmt::format("{:08x}{:012x}", epoch_, number);
}

void AdmissionNumbers::ReduceCharge(Charges::iterator charge, uint64_t byte_count) {
  byte_count = std::min(byte_count, charge->second.byte_count);
  bytes_by_tenant_[charge->second.tenant] -= byte_count;
  charge->second.byte_count -= byte_count;
  if (charge->second.byte_count == 0) charges_by_admission_number_.erase(charge);
}

}  // namespace keylease::coordinator
