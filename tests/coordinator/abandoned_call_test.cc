// Operator calls whose caller has stopped waiting.
#include "net/node.h"
#include "tenancy/object_names.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using std::chrono::seconds;

v1::MoveTenantRequest MakeMove(const std::string& tenant, uint32_t shard_index) {
  v1::MoveTenantRequest request;
  request.set_name(tenant);
  request.set_shard(GetShardName(shard_index));
  return request;
}

TEST(AbandonedCallTest, AFlushThatWaitsForTheStoresBlocksNoRevocation) {
  for (const uint32_t shard_index : {0, 1}) {
    SimulatedShard shard(1, 2);
    shard.AddTenant("south");
    for (const char* tenant : {kTenant, "south"}) shard.MoveTenant(tenant, shard_index);
    for (const std::string& name : shard.ListCoordinators()) shard.cut_from_stores.insert(name);
    v1::TenantSettings settings;
    settings.set_weight(2);
    shard.UpdateSettings(settings);

    v1::GetShardRequest flush;
    flush.set_flush(true);
    flush.set_flush_id(1);
    TaskGroup calls;
    calls.Spawn(IgnoreResult(shard.SendOperatorCall(&Term::GetShard, flush, seconds(60))));
    shard.simulator.RunFor(seconds(1));
    calls.Spawn(IgnoreResult(shard.RequestMove(MakeMove("south", 1 - shard_index))));
    shard.simulator.RunFor(seconds(1));

    v1::UpdateTenantRequest revocation;
    revocation.set_name(kTenant);
    revocation.mutable_certificate_set()->add_revoked_serials("8000000000000001");
    EXPECT_EQ(shard.simulator.RunTask(shard.SendOperatorCall(&Term::UpdateTenant, revocation)),
              absl::OkStatus())
        << "shard " << shard_index;
  }
}

Task<void> MoveDuringFlush(SimulatedShard& shard, Runtime& runtime) {
  co_await runtime.Sleep(std::chrono::milliseconds(100));
  co_await IgnoreResult(shard.RequestMove(MakeMove("south", 1)));
}

TEST(AbandonedCallTest, AFlushThatAMoveInterruptsStillStoresEveryJob) {
  SimulatedShard shard(1, 2);
  shard.AddTenant("south");
  for (const char* tenant : {kTenant, "south"}) shard.MoveTenant(tenant, 0);
  shard.store_state->latency = seconds(1);
  const v1::JobHeader header = shard.MakeHeader();
  ASSERT_EQ(shard.RunJob(header), absl::OkStatus());
  v1::GetShardRequest flush;
  flush.set_flush(true);
  Runtime& runtime = shard.simulator.AddNode("operator", Role::kOperator);
  TaskGroup calls;
  calls.Spawn(MoveDuringFlush(shard, runtime));
  ASSERT_EQ(shard.CallOperator(&Term::GetShard, flush).status(), absl::OkStatus());
  EXPECT_EQ(shard.CountObjects(GetJobRecordPrefix(kTenant) + header.job_id()), 1);
}

// The timeouts end the call at each of its steps.
TEST(AbandonedCallTest, AMoveEitherNeverStartsOrFinishes) {
  std::set<std::string> final_shards;
  for (Duration timeout = std::chrono::microseconds(10); timeout < seconds(1); timeout *= 2) {
    SimulatedShard shard(1, 2);
    shard.MoveTenant(kTenant, 0);
    shard.simulator
        .RunTask(shard.SendOperatorCall(&Term::MoveTenant, MakeMove(kTenant, 1), timeout))
        .IgnoreError();
    shard.simulator.RunFor(seconds(10));
    ASSERT_EQ(shard.RunJob(shard.MakeHeader()), absl::OkStatus());
    final_shards.insert(shard.GetShard().tenant_shards().at(kTenant));
  }
  EXPECT_THAT(final_shards, testing::UnorderedElementsAre(kMainShard, GetShardName(1)));
}

}  // namespace
}  // namespace keylease::coordinator
