// What a tenant can do while the stores take none of its audit events.
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

constexpr size_t kMaxRecentEventCount = 500'000;
constexpr size_t kConcurrentReadCount = 2000;

v1::TenantRequest MakeRead(const v1::JobHeader& header) {
  v1::TenantRequest request;
  request.mutable_read_job()->set_job_id(header.job_id());
  request.set_result_part_index(0);
  return request;
}

TEST(FullAuditLogTest, ReadsListingsAndDeletionsContinueAndEachResultIsLogged) {
  SimulatedShard shard;
  const v1::JobHeader first = shard.MakeHeader();
  const v1::JobHeader second = shard.MakeHeader();
  ASSERT_EQ(shard.RunJob(first), absl::OkStatus());
  ASSERT_EQ(shard.RunJob(second), absl::OkStatus());
  shard.store_state->groups[0].is_reserve_exhausted = true;
  size_t read_count = 0;
  for (size_t count = 0; count <= kMaxRecentEventCount; count += kConcurrentReadCount) {
    TaskGroup reads;
    for (size_t index = 0; index < kConcurrentReadCount; ++index) {
      reads.Spawn(ForwardResult(
          shard.Send(kTenant, MakeRead(first)),
          [&](const SimulatedShard::Response& response) { read_count += response.ok() ? 1 : 0; }));
    }
    ASSERT_TRUE(shard.simulator.RunUntil([&] { return reads.GetTaskCount() == 0; }));
  }
  ASSERT_EQ(read_count, kMaxRecentEventCount + kConcurrentReadCount);

  const auto send = [&](const v1::TenantRequest& request) {
    return shard.simulator.RunTask(shard.Send(kTenant, request));
  };
  EXPECT_THAT(send(SimulatedShard::MakeAdmission(shard.MakeHeader(), 1)).status().ToString(),
              testing::HasSubstr("audit log"));
  for (int count = 0; count < 2; ++count)
    ASSERT_EQ(send(MakeRead(second)).status(), absl::OkStatus());
  v1::TenantRequest request;
  request.set_list_jobs("");
  EXPECT_EQ(send(request).status(), absl::OkStatus());
  request.set_delete_job(first.job_id());
  EXPECT_EQ(send(request).status(), absl::OkStatus());

  size_t event_count = 0;
  request.set_list_audit_events(0);
  for (bool has_more = true; has_more;) {
    const v1::ListAuditEventsResponse page = send(request).value().audit_page();
    for (const v1::AuditEvent& event : page.events()) {
      if (event.target() == second.job_id() && event.detail() == "repetitions omitted")
        ++event_count;
      request.set_list_audit_events(event.sequence());
    }
    has_more = page.has_more();
  }
  EXPECT_EQ(event_count, 1);
}

}  // namespace
}  // namespace keylease::coordinator
