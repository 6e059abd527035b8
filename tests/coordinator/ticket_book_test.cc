#include "coordinator/ticket_book.h"

#include <gtest/gtest.h>

namespace keylease::coordinator {
namespace {

v1::JobRecord MakeJob(const std::string& ticket, uint64_t input_bytes) {
  v1::JobRecord job;
  job.mutable_header()->mutable_identity()->set_tenant("north");
  job.set_ticket(ticket);
  job.add_inputs()->set_size(input_bytes);
  return job;
}

TEST(TicketBookTest, UnreferencedUploadsCountUntilTheFloorPassesThem) {
  TicketBook tickets(1);
  const std::string oldest_ticket = tickets.IssueTicket();
  const std::string job_ticket = tickets.IssueTicket();
  const std::string abandoned_ticket = tickets.IssueTicket();
  tickets.ChargeUpload("north", job_ticket, 100);
  tickets.ChargeUpload("north", job_ticket, 100);
  tickets.ChargeUpload("north", abandoned_ticket, 7);
  EXPECT_EQ(tickets.GetTicketBytes(job_ticket), 200);
  EXPECT_EQ(tickets.GetTenantBytes("south"), 0);

  tickets.ReleaseJobTicket(MakeJob(job_ticket, 100));
  tickets.ReleaseTicket(abandoned_ticket);
  EXPECT_EQ(tickets.GetTenantBytes("north"), 107);
  tickets.ReleaseTicket(oldest_ticket);
  EXPECT_EQ(tickets.GetTenantBytes("north"), 0);
}

TEST(TicketBookTest, TheOpenJobOfAnEarlierEpochCountsUntilItsOutcome) {
  const v1::JobRecord job = MakeJob(TicketBook(1).IssueTicket(), 100);
  TicketBook tickets(2);
  tickets.HoldJobTicket(job);
  EXPECT_EQ(tickets.GetFloor(), job.ticket());
  EXPECT_EQ(tickets.GetTenantBytes("north"), 100);
  tickets.ReleaseJobTicket(job);
  EXPECT_EQ(tickets.GetTenantBytes("north"), 0);
}

}  // namespace
}  // namespace keylease::coordinator
