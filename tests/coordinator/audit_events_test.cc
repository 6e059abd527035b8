// The limit on the audit events that the stores have not taken.
#include "coordinator/shard/audit_events.h"

#include <gtest/gtest-spi.h>

#include "tests/simulation/simulator/simulator.h"

namespace keylease::coordinator {
namespace {

class UnusedSession final : public MetadataLink {
 public:
  uint64_t GetEpoch() const override { return 1; }
  void Commit(std::vector<metadata::Mutation> /*mutations*/) override {}
  void OpenCommit(metadata::CommitSealer /*seal*/) override {}
  Task<void> WaitUntilDurable() override { co_return; }
  bool IsLinkCongested() const override { return false; }
  void Close(absl::Status /*reason*/) override {}
  uint64_t GetShardTimeMs() const override { return 1; }
  Task<void> WaitUntilCompared() override { co_return; }
  absl::Status CheckCompared() const override { return absl::OkStatus(); }
  uint64_t CommitShardTime() override { return 1; }
  Task<void> WaitUntilShardCopied(uint64_t /*revision*/) override { co_return; }
};

// Each distinct read needs an event, and etcd's size must stay bounded.
TEST(RecentAuditEventsTest, KnownIssueAFirstReadIsRefusedAfterAMillionEvents) {
  simulation::Simulator simulator(1);
  Runtime& runtime = simulator.AddNode("coordinator", Role::kCoordinator);
  UnusedSession session;
  BatchLog log(runtime, session, [] {});
  ShardRecords records;
  records.audit_events["north"].push_back({.event_count = 999'999});
  RecentAuditEvents events(runtime, log, records);
  ASSERT_TRUE(events.AdmitExcessRead("north", "serial", "first job", 0).value());
  v1::TenantRecord tenant;
  tenant.set_name("north");
  v1::AuditEvent event = MakeEvent(v1::AUDIT_ACTION_READ_RESULT, "serial", "first job");
  events.AddEvent(tenant, event);
  EXPECT_FALSE(events.AdmitExcessRead("north", "serial", "first job", 0).value());
  const bool is_served = events.AdmitExcessRead("north", "serial", "second job", 0).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served");
}

}  // namespace
}  // namespace keylease::coordinator
