// Admission tickets, which decide when input objects may be deleted.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <set>
#include <string>

namespace keylease::coordinator {

// A ticket is held from a job's admission until its outcome, or until the admission expires. A job
// is accepted only with a held ticket, and tickets increase, also from one epoch to the next. So
// once the present state is durable, no input below GetFloor() can ever be referenced again.
class TicketBook {
 public:
  explicit TicketBook(uint64_t epoch) : epoch_(epoch) {}

  std::string IssueTicket() { return *held_tickets_.insert(FormatTicket(next_number_++)).first; }
  // For an open job of an earlier epoch.
  void HoldTicket(const std::string& ticket) { held_tickets_.insert(ticket); }
  void ReleaseTicket(const std::string& ticket) { held_tickets_.erase(ticket); }

  std::string GetFloor() const {
    return held_tickets_.empty() ? FormatTicket(next_number_) : *held_tickets_.begin();
  }

 private:
  std::string FormatTicket(uint64_t number) const {
    return fmt::format("{:08x}{:012x}", epoch_, number);
  }

  const uint64_t epoch_;
  uint64_t next_number_ = 0;
  std::set<std::string> held_tickets_;
};

}  // namespace keylease::coordinator
