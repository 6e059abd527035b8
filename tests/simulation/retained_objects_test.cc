// What the audit log and deleted circuits leave in the stores.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/format_version.h"
#include "gateway/circuit_handlers.h"
#include "metadata/compression.h"
#include "store/client/quorum_store.h"
#include "tenancy/object_names.h"
#include "tests/simulation/simulated_auditor.h"

namespace keylease::simulation {
namespace {

using std::chrono::seconds;

class RetainedObjectsTest : public testing::Test {
 protected:
  RetainedObjectsTest() { simulator_.RunTask(tenant_.SetUp()); }
  ~RetainedObjectsTest() override { EXPECT_THAT(report_.violations, testing::IsEmpty()); }

  template <typename StartAttempt>
  absl::Status RunCall(StartAttempt start_attempt) {
    return simulator_
        .RunTask(RetryUntil(cluster_.GetClientRuntime(), TimePoint::max(), {}, start_attempt))
        .status();
  }

  // Each serial number gives one event.
  void RevokeSerials(int count, v1::TenantSettings settings = {}) {
    v1::UpdateTenantRequest request;
    request.set_name("north");
    *request.mutable_settings() = std::move(settings);
    while (request.certificate_set().revoked_serials_size() < count)
      request.mutable_certificate_set()->add_revoked_serials(std::to_string(++last_serial_));
    ASSERT_EQ(
        RunCall([&] { return cluster_.CallOperator(&coordinator::Term::UpdateTenant, request); }),
        absl::OkStatus());
  }

  size_t CountEvents() {
    std::vector<v1::AuditEvent> events;
    simulator_.RunTask(auditor_.ReadEvents("north", events));
    return events.size();
  }
  size_t CountObjects(const std::string& prefix) {
    return simulator_.RunTask(auditor_.CountObjects(prefix));
  }

  SimulatedCluster cluster_{/*seed=*/1, {.key_budget_bytes = SimulatedTenant::GetKeyBytesOfJob()}};
  Simulator& simulator_ = cluster_.GetSimulator();
  HistoryReport report_;
  SimulatedTenant tenant_{cluster_, "north", report_};
  SimulatedAuditor auditor_{cluster_, report_};
  int last_serial_ = 1;
};

TEST_F(RetainedObjectsTest, RareEventsShareOneBlockAndManyBlocksAreReadInPages) {
  const size_t initial_count = CountEvents();
  for (int round = 0; round < 10; ++round) {
    RevokeSerials(1);
    simulator_.RunFor(seconds(5));
  }
  EXPECT_EQ(CountObjects(GetAuditPrefix("north")), 1);
  for (int round = 0; round < 20; ++round) {
    RevokeSerials(600);
    simulator_.RunFor(seconds(3));
  }
  EXPECT_EQ(CountObjects(GetAuditPrefix("north")), 20);
  EXPECT_EQ(CountEvents(), initial_count + 10 + size_t{20} * 600);
}

// A former leader's unfinished write leaves such a block, which a listing may return although a
// read finds it absent from a quorum.
TEST_F(RetainedObjectsTest, ABlockOnOneReplicaDoesNotFailAListing) {
  const size_t expected_count = CountEvents();
  store::SimulatedGroup& stores = cluster_.GetStores();
  const auto writer = store::CreateQuorumStore(simulator_.AddNode("writer", Role::kCoordinator));
  writer->SetGroups({stores.GetDescription()});
  v1::AuditBlock block;
  block.set_format_version(kAuditBlockVersion);
  const Buffer frame(metadata::CompressBytes("audit block", block.SerializeAsString()).value());
  for (size_t slot = 1; slot < store::kReplicaCount; ++slot) {
    simulator_.SetLink("writer", stores.GetName(slot), {.is_blocked = true});
    simulator_.SetLink(stores.GetName(0), stores.GetName(slot), {.is_blocked = true});
  }
  // The name selects the order in which a read tries the replicas.
  for (int sequence = 1; sequence <= 8; ++sequence) {
    const std::string name =
        fmt::format("{0}{1:016x}-{1:016x}-{1:016x}", GetAuditPrefix("north"), sequence);
    ASSERT_FALSE(simulator_.RunTask(writer->Put(0, name, frame)).ok());
  }
  std::vector<v1::AuditEvent> events;
  TaskGroup tasks;
  tasks.Spawn(auditor_.ReadEvents("north", events));
  simulator_.RunFor(seconds(5));
  simulator_.RepairNetwork();
  ASSERT_TRUE(simulator_.RunUntil([&] { return tasks.GetTaskCount() == 0; }));
  EXPECT_EQ(events.size(), expected_count);
}

TEST_F(RetainedObjectsTest, EventsStayForTheirRetentionPeriodAndNoLonger) {
  const size_t initial_count = CountEvents();
  v1::TenantSettings settings;
  settings.set_audit_retention_s(60);
  RevokeSerials(600, settings);
  simulator_.RunFor(seconds(50));
  EXPECT_GE(CountEvents(), initial_count + 600);
  RevokeSerials(3);
  simulator_.RunFor(seconds(30));
  EXPECT_EQ(CountEvents(), 3);
  simulator_.RunFor(seconds(60));
  EXPECT_EQ(CountObjects(GetAuditPrefix("north")), 0);
}

TEST_F(RetainedObjectsTest, EveryVersionOfADeletedCircuitLeavesTheStores) {
  for (const bool keeps_registered_version : {false, false, true}) {
    v1::RegisterCircuitRequest request;
    request.set_circuit_json(fmt::format(
        R"({{"name": "sum", "max_error": 0.1, "inputs": [{{"name": "x", "length": 1, "min": 0, "max": {}}}],
            "nodes": [{{"name": "y", "op": "add", "inputs": ["x", "x"]}}], "outputs": ["y"]}})",
        ++last_serial_));
    request.set_keep_registered_version(keeps_registered_version);
    ASSERT_EQ(
        RunCall([&] { return cluster_.CallGateway("north", gateway::RegisterCircuit, request); }),
        absl::OkStatus());
  }
  ASSERT_EQ(CountObjects(GetCircuitName("north", "")), 4);
  v1::DeleteCircuitRequest request;
  request.set_circuit_name("sum");
  ASSERT_EQ(RunCall([&] { return cluster_.CallGateway("north", gateway::DeleteCircuit, request); }),
            absl::OkStatus());
  simulator_.RunFor(seconds(5));
  EXPECT_EQ(CountObjects(GetCircuitName("north", "")), 1);
}

}  // namespace
}  // namespace keylease::simulation
