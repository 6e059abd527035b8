// Tenants in several shards, and their moves.
#include <gmock/gmock.h>

#include "tenancy/object_names.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using std::chrono::seconds;
using testing::Pair;
using testing::UnorderedElementsAre;

// kTenant starts in shard 1, whose coordinators have the indexes 2 and 3.
class TenantMoveTest : public testing::Test {
 protected:
  void CrashShard(uint32_t index) {
    for (const uint32_t offset : {0, 1})
      shard_.simulator.CrashNode(shard_.ListCoordinators()[2 * index + offset]);
  }
  void StartShard(uint32_t index) {
    for (const uint32_t offset : {0, 1})
      shard_.StartNode(shard_.ListCoordinators()[2 * index + offset]);
  }
  absl::Status RequestMove(const std::string& tenant, const std::string& shard) {
    v1::MoveTenantRequest request;
    request.set_name(tenant);
    request.set_shard(shard);
    return shard_.simulator.RunTask(shard_.RequestMove(request));
  }
  size_t CountEtcdKeys(std::string_view shard) const {
    return std::ranges::count_if(shard_.etcd.GetKeys(), [&](const auto& entry) {
      return entry.first.starts_with(metadata::GetShardPrefix(shard)) &&
             entry.first.find(kTenant) != std::string::npos;
    });
  }

  SimulatedShard shard_{1, 3};
};

TEST_F(TenantMoveTest, NewTenantsAlternateBetweenTheOtherShardsAndKeepUniqueNames) {
  shard_.AddTenant("south");
  shard_.AddTenant("west");
  shard_.MoveTenant("west", 0);
  EXPECT_THAT(shard_.GetShard().tenant_shards(),
              UnorderedElementsAre(Pair(kTenant, "shard-1"), Pair("south", "shard-2"),
                                   Pair("west", "main")));
  shard_.MoveTenant(kTenant, 2);
  v1::CreateTenantRequest request;
  request.set_name(kTenant);
  EXPECT_THAT(shard_.CallOperator(&Term::CreateTenant, request).status(),
              HasCode(ErrorCode::kAlreadyExists));
}

TEST_F(TenantMoveTest, AListingHasATenantThatMovesBetweenTheShardsResponses) {
  using std::chrono::milliseconds;
  shard_.simulator.SetLink(shard_.WaitForLeader(), shard_.WaitForLeader(1),
                           {.extra_latency = milliseconds(200)});
  v1::MoveTenantRequest request;
  request.set_name(kTenant);
  request.set_shard("shard-2");
  // With some delays, shard 2 responds before the move, and shard 1 after it.
  for (milliseconds delay{0}; delay < milliseconds(500); delay += milliseconds(25)) {
    shard_.MoveTenant(kTenant, 1);
    shard_.simulator.RunFor(seconds(1));
    TaskGroup tasks;
    tasks.Spawn([](SimulatedShard& shard, v1::MoveTenantRequest move) -> Task<void> {
      EXPECT_EQ(co_await shard.RequestMove(std::move(move)), absl::OkStatus());
    }(shard_, request));
    shard_.simulator.RunFor(delay);
    EXPECT_EQ(shard_.GetShard().tenants_size(), 1) << "after " << delay.count() << " ms";
    shard_.simulator.RunFor(seconds(5));
  }
}

TEST_F(TenantMoveTest, RefusesAnUnknownTenantOrShard) {
  EXPECT_THAT(RequestMove("nobody", "shard-1"), HasCode(ErrorCode::kNotFound));
  EXPECT_THAT(RequestMove(kTenant, "shard-3"), HasCode(ErrorCode::kInvalidArgument));
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(TenantMoveTest, OnlyTheMovedTenantLosesItsUploadsInProgress) {
  constexpr uint64_t kPartBytes = 1000;
  shard_.AddTenant("south");
  v1::TenantSettings settings;
  settings.set_input_quota_bytes(kPartBytes);
  shard_.UpdateSettings(settings);
  const v1::JobHeader header = shard_.MakeHeader();
  const auto admit = [&](const v1::JobHeader& job_header, uint64_t byte_count) {
    return shard_.Call(kTenant, SimulatedShard::MakeAdmission(job_header, byte_count));
  };
  const std::string prefix = admit(header, kPartBytes).value().admission().input_prefix();
  store::InMemoryObjectStore stores(shard_.simulator.AddNode("uploader", Role::kGateway),
                                    shard_.store_state);
  ASSERT_TRUE(shard_.simulator.RunTask(stores.Put(0, prefix + "0-1", Buffer("part"))).ok());
  // The shard of kTenant imports a tenant, and then exports it.
  for (const uint32_t shard_index : {1, 2}) {
    shard_.MoveTenant("south", shard_index);
    shard_.simulator.RunFor(seconds(10));
    EXPECT_EQ(shard_.CountObjects(prefix), 1);
    EXPECT_THAT(admit(shard_.MakeHeader(), 1).status(), HasCode(ErrorCode::kOverloaded));
    EXPECT_EQ(admit(header, 0).value().admission().input_prefix(), prefix);
  }
  shard_.MoveTenant(kTenant, 2);
  shard_.MoveTenant(kTenant, 1);
  shard_.simulator.RunFor(seconds(10));
  EXPECT_EQ(shard_.CountObjects(prefix), 0);
  EXPECT_NE(admit(header, kPartBytes).value().admission().input_prefix(), prefix);
}

TEST_F(TenantMoveTest, OpenJobsMoveAndOnlyAStubRemains) {
  shard_.StopWorkers();
  std::vector<v1::JobHeader> headers;
  for (int count = 0; count < 20; ++count) {
    ASSERT_EQ(shard_.Submit(headers.emplace_back(shard_.MakeHeader())), absl::OkStatus());
  }
  const Duration start_time = shard_.simulator.GetElapsedTime();
  shard_.MoveTenant(kTenant, 2);
  EXPECT_LT(shard_.simulator.GetElapsedTime() - start_time, seconds(1));
  // Both shards delete the inputs that they take for unused.
  shard_.simulator.RunFor(seconds(20));
  EXPECT_EQ(CountEtcdKeys("shard-1"), 1);
  shard_.StartWorkers();
  for (const v1::JobHeader& header : headers)
    EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
}

TEST_F(TenantMoveTest, AdmissionNumbersRiseInAShardWithALowerEpoch) {
  for (int count = 0; count < 3; ++count) {
    CrashShard(1);
    StartShard(1);
    ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  }
  shard_.WaitUntilArchived();
  shard_.MoveTenant(kTenant, 2);
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(TenantMoveTest, QuotasCountWhatTheEarlierShardCounted) {
  ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  const uint64_t result_bytes = shard_.ReadTenant().result_bytes();
  shard_.StopWorkers();
  ASSERT_EQ(shard_.Submit(shard_.MakeHeader()), absl::OkStatus());
  const auto expect_refusal = [&](const v1::TenantSettings& quota, uint32_t shard_index,
                                  ErrorCode code) {
    shard_.UpdateSettings(AddDefaults(quota));
    shard_.MoveTenant(kTenant, shard_index);
    EXPECT_THAT(shard_.Submit(shard_.MakeHeader()), HasCode(code)) << quota.ShortDebugString();
  };
  std::array<v1::TenantSettings, 3> quotas;
  quotas[0].set_open_job_quota(1);
  expect_refusal(quotas[0], 2, ErrorCode::kOverloaded);
  quotas[1].set_input_quota_bytes(9);
  expect_refusal(quotas[1], 0, ErrorCode::kOverloaded);
  quotas[2].set_result_quota_bytes(result_bytes);
  expect_refusal(quotas[2], 1, ErrorCode::kLimitExceeded);
}

TEST_F(TenantMoveTest, RetentionContinuesInAShardWithAnEarlierShardTime) {
  CrashShard(2);
  shard_.simulator.RunFor(seconds(300));
  StartShard(2);
  v1::TenantSettings settings;
  settings.set_retention_s(60);
  shard_.UpdateSettings(settings);
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.RunJob(header), absl::OkStatus());
  shard_.MoveTenant(kTenant, 2);
  shard_.simulator.RunFor(seconds(50));
  EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
  shard_.simulator.RunFor(seconds(30));
  EXPECT_THAT(shard_.CheckOutcome(header), HasCode(ErrorCode::kDeleted));
}

TEST_F(TenantMoveTest, FrequentMovesOfAnotherTenantDoNotPostponeRetention) {
  shard_.AddTenant("south");
  shard_.MoveTenant(kTenant, 1);
  v1::TenantSettings settings;
  settings.set_retention_s(2);
  shard_.UpdateSettings(settings);
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.RunJob(header), absl::OkStatus());
  for (uint32_t move_index = 0; move_index < 10; ++move_index) {
    shard_.MoveTenant("south", move_index % 2);
    shard_.simulator.RunFor(seconds(6));
  }
  EXPECT_THAT(shard_.CheckOutcome(header), HasCode(ErrorCode::kDeleted));
}

TEST_F(TenantMoveTest, AMoveWaitsForItsTargetAndSurvivesItsSourcesLeader) {
  shard_.AddTenant("south");
  shard_.AddTenant("west");
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.RunJob(header), absl::OkStatus());
  // The export waits for the stores, so the target crashes between the freeze and the import.
  shard_.cut_from_stores = {"coordinator-2", "coordinator-3"};
  EXPECT_THAT(RequestMove(kTenant, "shard-2"), HasCode(ErrorCode::kUnavailable));
  CrashShard(2);
  shard_.cut_from_stores.clear();
  shard_.simulator.RunFor(seconds(20));
  EXPECT_THAT(shard_.GetStatus(shard_.WaitForLeader(1)).detail(),
              testing::HasSubstr("tenant north is waiting for its move"));
  CrashShard(1);
  StartShard(1);
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader("west")), absl::OkStatus());
  StartShard(2);
  EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
  EXPECT_EQ(shard_.GetShard().tenant_shards().at(kTenant), "shard-2");
}

TEST_F(TenantMoveTest, ATenantWhoseRecordsAreTooLargeToMoveStaysInService) {
  shard_.StopWorkers();
  std::vector<v1::JobHeader> headers;
  for (int count = 0; count < 20; ++count) {
    const v1::JobHeader& header = headers.emplace_back(shard_.MakeHeader());
    const v1::Admission admission =
        shard_.Call(kTenant, SimulatedShard::MakeAdmission(header, 1)).value().admission();
    v1::TenantRequest request;
    *request.mutable_accept_job()->mutable_header() = header;
    // As large as the names of 40,000 parts.
    request.mutable_accept_job()->add_inputs()->set_name(admission.input_prefix() +
                                                         std::string(7'000'000, '0'));
    ASSERT_EQ(shard_.Call(kTenant, request).status(), absl::OkStatus());
  }
  EXPECT_THAT(RequestMove(kTenant, "shard-2").message(), testing::HasSubstr("unarchived records"));
  for (const v1::JobHeader& header : headers) {
    ASSERT_EQ(shard_.simulator.RunTask(shard_.DeleteJob(header)), absl::OkStatus());
  }
}

TEST_F(TenantMoveTest, AShardAcceptsJobsWhileTheMainShardIsDown) {
  CrashShard(0);
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(header), absl::OkStatus());
  StartShard(0);
  EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
}

TEST_F(TenantMoveTest, TheTenantHasOneOwnerAfterALossOfMetadata) {
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.RunJob(header), absl::OkStatus());
  const simulation::EtcdModel::Keys old_metadata = shard_.etcd.GetKeys();
  shard_.MoveTenant(kTenant, 2);
  shard_.WaitUntilArchived();
  const v1::JobHeader stale_header = shard_.MakeHeader();
  shard_.RegenerateKeys();
  for (const simulation::EtcdModel::Keys& keys : {old_metadata, {}}) {
    for (const uint32_t index : {0, 1, 2}) CrashShard(index);
    shard_.simulator.RunFor(seconds(1));
    shard_.etcd.Restore(keys);
    shard_.etcd.ReplaceRecoveryMarker();
    for (const uint32_t index : {0, 1, 2}) StartShard(index);
    EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
    EXPECT_THAT(shard_.Submit(stale_header), HasCode(ErrorCode::kStaleGeneration));
    EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
    EXPECT_THAT(shard_.GetShard().tenant_shards(), UnorderedElementsAre(Pair(kTenant, "shard-2")));
    shard_.WaitUntilArchived();
  }
}

}  // namespace
}  // namespace keylease::coordinator
