#include "coordinator/ticket_book.h"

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

void TicketBook::HoldJobTicket(const v1::JobRecord& job) {
  held_tickets_.insert(job.ticket());
  ChargeUpload(job.header().identity().tenant(), job.ticket(), SumInputBytes(job));
}

void TicketBook::ReleaseJobTicket(const v1::JobRecord& job) {
  const auto charge = charges_by_ticket_.find(job.ticket());
  if (charge != charges_by_ticket_.end()) ReduceCharge(charge, SumInputBytes(job));
  ReleaseTicket(job.ticket());
}

void TicketBook::ReleaseTicket(const std::string& ticket) {
  held_tickets_.erase(ticket);
  while (!charges_by_ticket_.empty()) {
    const auto oldest = charges_by_ticket_.begin();
    if (!held_tickets_.empty() && oldest->first >= *held_tickets_.begin()) return;
    ReduceCharge(oldest, oldest->second.byte_count);
  }
}

void TicketBook::ChargeUpload(const std::string& tenant, const std::string& ticket,
                              uint64_t byte_count) {
  Charge& charge = charges_by_ticket_[ticket];
  charge.tenant = tenant;
  charge.byte_count += byte_count;
  bytes_by_tenant_[tenant] += byte_count;
}

uint64_t TicketBook::GetTenantBytes(const std::string& tenant) const {
  const auto entry = bytes_by_tenant_.find(tenant);
  return entry == bytes_by_tenant_.end() ? 0 : entry->second;
}

uint64_t TicketBook::GetTicketBytes(const std::string& ticket) const {
  const auto charge = charges_by_ticket_.find(ticket);
  return charge == charges_by_ticket_.end() ? 0 : charge->second.byte_count;
}

std::string TicketBook::FormatTicket(uint64_t number) const {
  return fmt::format("{:08x}{:012x}", epoch_, number);
}

void TicketBook::ReduceCharge(Charges::iterator charge, uint64_t byte_count) {
  byte_count = std::min(byte_count, charge->second.byte_count);
  bytes_by_tenant_[charge->second.tenant] -= byte_count;
  charge->second.byte_count -= byte_count;
  if (charge->second.byte_count == 0) charges_by_ticket_.erase(charge);
}

}  // namespace keylease::coordinator
