// Takeovers, restores of old metadata, store groups and generations.
#include <gtest/gtest-spi.h>

#include "net/node.h"
#include "runtime/combinators.h"
#include "tenancy/object_names.h"
#include "tests/coordinator/simulated_shard.h"
#include "tests/support/test_authority.h"

namespace keylease::coordinator {
namespace {

using std::chrono::hours;
using std::chrono::seconds;

class RecoveryTest : public testing::Test {
 protected:
  explicit RecoveryTest(uint32_t shard_count = 1) : shard_(/*seed=*/1, shard_count) {}

  void Restore(const simulation::EtcdModel::Keys& keys) {
    for (const std::string& name : kCoordinators) shard_.simulator.CrashNode(name);
    shard_.simulator.RunFor(seconds(1));
    shard_.etcd.Restore(keys);
    shard_.etcd.ReplaceRecoveryMarker();
    for (const std::string& name : kCoordinators) shard_.StartNode(name);
  }

  // As when all three metadata disks return to a snapshot.
  void RestoreWithoutMarker(const simulation::EtcdModel::Keys& keys) {
    for (const std::string& name : shard_.ListCoordinators()) shard_.simulator.CrashNode(name);
    shard_.simulator.RunFor(seconds(1));
    shard_.etcd.Restore(keys);
    for (const std::string& name : shard_.ListCoordinators()) shard_.StartNode(name);
  }

  // Starts a term that cannot compare `keys` with the stores.
  void RestoreWithoutStores(const simulation::EtcdModel::Keys& keys) {
    shard_.simulator.RunFor(seconds(15));
    for (const std::string& name : shard_.ListCoordinators()) shard_.cut_from_stores.insert(name);
    RestoreWithoutMarker(keys);
  }

  // The stores respond after one minute, so a call that is repeated meanwhile can finish.
  void RestoreWithLateStores(const simulation::EtcdModel::Keys& keys) {
    RestoreWithoutStores(keys);
    tasks_.Spawn(
        ForwardResult(ReturnAfter(runtime_, seconds(60), absl::OkStatus()),
                      [this](const absl::Status& /*status*/) { shard_.cut_from_stores.clear(); }));
  }

  v1::TenantRecord ReconnectAndReadTenant() {
    shard_.cut_from_stores.clear();
    shard_.simulator.RunFor(seconds(60));
    return shard_.ReadTenant();
  }

  void RegisterCircuit(const std::string& name, const std::string& version = "") {
    v1::TenantRequest request;
    request.set_request_id(++request_count_);
    request.mutable_put_circuit()->set_name(name);
    request.mutable_put_circuit()->mutable_object()->set_name(name + version);
    ASSERT_EQ(shard_.Call(kTenant, request).status(), absl::OkStatus());
  }

  // As a gateway does, reads the record again for each attempt.
  void DeleteCircuit(const std::string& name) {
    v1::TenantRequest request;
    request.set_request_id(++request_count_);
    request.mutable_delete_circuit()->set_name(name);
    absl::Status status = MakeError(ErrorCode::kUnavailable, "no attempt yet");
    for (; IsRetryable(status); shard_.simulator.RunFor(seconds(1))) {
      request.mutable_delete_circuit()->set_circuit_revision(
          shard_.ReadTenant().circuit_revision());
      status = shard_.simulator.RunTask(shard_.Send(kTenant, request)).status();
    }
    ASSERT_EQ(status, absl::OkStatus());
  }

  absl::StatusOr<v1::TenantRecord> CreateTenant(const std::string& name, bool allow_existing) {
    v1::CreateTenantRequest request;
    request.set_name(name);
    request.set_allow_existing(allow_existing);
    return shard_.CallOperator(&Term::CreateTenant, request);
  }

  void UpdateTenant(v1::UpdateTenantRequest request) {
    request.set_name(kTenant);
    request.set_request_id(++request_count_);
    absl::Status status;
    // As SendFencedChange does, because a reconciliation may raise the revision.
    do {
      request.set_seen_operator_revision(shard_.ReadTenant().operator_revision());
      status = shard_.CallOperator(&Term::UpdateTenant, request).status();
    } while (HasErrorCode(status, ErrorCode::kFailedPrecondition));
    ASSERT_EQ(status, absl::OkStatus());
  }

  void RevokeCertificate(const std::string& serial) {
    v1::UpdateTenantRequest request;
    request.mutable_certificate_set()->add_revoked_serials(serial);
    UpdateTenant(request);
  }

  void SetWeight(double weight) {
    v1::UpdateTenantRequest request;
    request.mutable_settings()->set_weight(weight);
    UpdateTenant(request);
  }

  // Returns the name of the copy that one store has kept of a refused result.
  std::string AddRefusedResult(const v1::JobHeader& header) {
    std::string name = GetResultPrefix(kTenant, header.job_id()) + "0~refused";
    shard_.store_state->groups[0].objects[name].reference.set_name(name);
    shard_.unreplicated_names.insert(name);
    return name;
  }

  const test::TemporaryDirectory directory_;
  SimulatedShard shard_;
  Runtime& runtime_ = shard_.simulator.AddNode("timer", Role::kGateway);
  uint64_t request_count_ = 0;
  TaskGroup tasks_;
};

class ShardedRecoveryTest : public RecoveryTest {
 protected:
  ShardedRecoveryTest() : RecoveryTest(/*shard_count=*/3) {}
};

TEST_F(RecoveryTest, ARestoreAdoptsTheResultOfAJobThatWasNotArchivedYet) {
  shard_.StopWorkers();
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(header), absl::OkStatus());
  const auto old_metadata = shard_.etcd.GetKeys();
  shard_.StartWorkers();
  ASSERT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
  ASSERT_TRUE(shard_.simulator.RunUntil([&] { return shard_.CountObjects("cells/") == 0; }));
  ASSERT_EQ(shard_.CountObjects(GetJobRecordPrefix(kTenant)), 0);
  Restore(old_metadata);
  shard_.WaitUntilArchived();
  EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
}

TEST_F(RecoveryTest, ARestoreRecountsTheResultBytes) {
  for (int delay_s = 0; delay_s < 10; ++delay_s) {
    const std::array headers = {shard_.MakeHeader(), shard_.MakeHeader(), shard_.MakeHeader()};
    ASSERT_EQ(shard_.RunJob(headers[0]), absl::OkStatus());
    ASSERT_EQ(shard_.RunJob(headers[1]), absl::OkStatus());
    shard_.WaitUntilArchived();
    ASSERT_EQ(shard_.RunJob(headers[2]), absl::OkStatus());
    const auto old_metadata = shard_.etcd.GetKeys();
    shard_.simulator.RunFor(seconds(delay_s));
    ASSERT_EQ(shard_.simulator.RunTask(shard_.DeleteJob(headers[0])), absl::OkStatus());
    const uint64_t result_bytes = shard_.ReadTenant().result_bytes();
    ASSERT_TRUE(shard_.simulator.RunUntil([&] {
      return shard_.CountObjects(GetJobRecordPrefix(kTenant) + headers[0].job_id()) == 0;
    }));
    Restore(old_metadata);
    ASSERT_EQ(shard_.ReadTenant().result_bytes(), result_bytes) << "after " << delay_s << " s";
  }
}

TEST_F(RecoveryTest, ARestoreRunsAJobAgainWhoseResultWasRefused) {
  shard_.StopWorkers();
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(header), absl::OkStatus());
  const std::string refused_name = AddRefusedResult(header);
  const auto metadata = shard_.etcd.GetKeys();
  Restore(metadata);
  shard_.StartWorkers();
  EXPECT_NE(shard_.simulator.RunTask(shard_.WaitForOutcome(header)).value().results(0).name(),
            refused_name);
  EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
}

TEST_F(RecoveryTest, ARestorePrefersAReplicatedResultAndDeletesBoth) {
  shard_.StopWorkers();
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(header), absl::OkStatus());
  const auto old_metadata = shard_.etcd.GetKeys();
  shard_.StartWorkers();
  ASSERT_TRUE(shard_.simulator.RunUntil([&] { return shard_.CountObjects("cells/") == 0; }));
  const std::string refused_name = AddRefusedResult(header);
  Restore(old_metadata);
  EXPECT_NE(shard_.simulator.RunTask(shard_.WaitForOutcome(header)).value().results(0).name(),
            refused_name);
  shard_.WaitUntilArchived();
  ASSERT_EQ(shard_.simulator.RunTask(shard_.DeleteJob(header)), absl::OkStatus());
  shard_.WaitUntilArchived();
  EXPECT_EQ(shard_.CountObjects(GetTenantResultPrefix(kTenant)), 0);
}

TEST_F(RecoveryTest, ARestoreAdoptsTheLastCopyOfAResultWhoseInputsAreDeleted) {
  shard_.StopWorkers();
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(header), absl::OkStatus());
  const auto old_metadata = shard_.etcd.GetKeys();
  shard_.StartWorkers();
  shard_.unreplicated_names.insert(
      shard_.simulator.RunTask(shard_.WaitForOutcome(header)).value().results(0).name());
  ASSERT_TRUE(shard_.simulator.RunUntil([&] { return shard_.CountObjects("cells/") == 0; }));
  Restore(old_metadata);
  EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
}

TEST_F(RecoveryTest, ARestoreKeepsAJobWhoseRecordWasRefused) {
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(header), absl::OkStatus());
  ASSERT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
  const auto metadata = shard_.etcd.GetKeys();
  shard_.WaitUntilArchived();
  const std::string name = GetJobRecordPrefix(kTenant) + header.job_id();
  shard_.unreplicated_names.insert(name);
  Restore(metadata);
  ASSERT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
  // The only disk with that record is lost.
  ASSERT_EQ(shard_.store_state->groups[0].objects.erase(name), 1);
  shard_.WaitUntilArchived();
  EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
  EXPECT_EQ(shard_.CountObjects(GetJobRecordPrefix(kTenant)), 1);
}

TEST_F(RecoveryTest, TwoRestoresOfOneCopyUseDifferentEpochs) {
  const auto old_metadata = shard_.etcd.GetKeys();
  uint64_t last_epoch = 0;
  for (int count = 0; count < 3; ++count) {
    Restore(old_metadata);
    EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
    EXPECT_GT(shard_.GetShard().epoch(), std::exchange(last_epoch, shard_.GetShard().epoch()));
    shard_.WaitUntilArchived();
  }
}

TEST_F(RecoveryTest, ARestoreKeepsTheKeysOfAnUploadThatBecameCurrent) {
  const v1::GenerationIdentity identity = shard_.MakeNextIdentity();
  v1::TenantRequest request;
  *request.mutable_begin_key_upload() = identity;
  ASSERT_TRUE(shard_.Call(kTenant, request).ok());
  const v1::JobHeader old_header = shard_.MakeHeader();
  const auto old_metadata = shard_.etcd.GetKeys();
  ASSERT_EQ(shard_.simulator.RunTask(shard_.CommitGeneration(identity)), absl::OkStatus());
  Restore(old_metadata);
  EXPECT_THAT(shard_.Submit(old_header), HasCode(ErrorCode::kStaleGeneration));
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(RecoveryTest, AnUnreportedRestoreWhileTheStoresAreDownDeletesNothing) {
  shard_.StopWorkers();
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(header), absl::OkStatus());
  const auto old_metadata = shard_.etcd.GetKeys();
  shard_.RestartCoordinators();
  shard_.StartWorkers();
  ASSERT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
  shard_.WaitUntilArchived();

  shard_.cut_from_stores = {kCoordinators.begin(), kCoordinators.end()};
  shard_.etcd.Restore(old_metadata);
  shard_.RestartCoordinators();
  shard_.simulator.RunFor(seconds(35));
  shard_.cut_from_stores.clear();
  shard_.simulator.RunFor(seconds(60));
  EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
}

TEST_F(RecoveryTest, AnUnreportedRestoreOfTheSameEpochSurvivesTermsWithoutStores) {
  shard_.StopWorkers();
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(header), absl::OkStatus());
  const auto old_metadata = shard_.etcd.GetKeys();
  shard_.StartWorkers();
  ASSERT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
  shard_.WaitUntilArchived();
  shard_.RegenerateKeys();
  shard_.simulator.RunFor(seconds(15));

  shard_.cut_from_stores = {kCoordinators.begin(), kCoordinators.end()};
  RestoreWithoutMarker(old_metadata);
  // Each term lasts longer than the interval that etcd has lost.
  shard_.simulator.RunFor(seconds(60));
  shard_.RestartCoordinators();
  shard_.simulator.RunFor(seconds(60));
  shard_.cut_from_stores.clear();
  shard_.simulator.RunFor(seconds(60));
  EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(RecoveryTest, AnUnreportedRestoreKeepsTheLastAcknowledgedGeneration) {
  for (int count = 0; count < 5; ++count) {
    const v1::JobHeader old_header = shard_.MakeHeader();
    shard_.ReadTenant();
    const auto old_metadata = shard_.etcd.GetKeys();
    shard_.RegenerateKeys();
    RestoreWithoutMarker(old_metadata);
    EXPECT_THAT(shard_.Submit(old_header), HasCode(ErrorCode::kStaleGeneration));
    ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  }
}

TEST_F(RecoveryTest, AnUnreportedRestoreKeepsTheLastArchivedJob) {
  for (int delay_s = 0; delay_s < 10; ++delay_s) {
    shard_.ReadTenant();
    shard_.simulator.RunFor(seconds(delay_s));
    const auto old_metadata = shard_.etcd.GetKeys();
    const v1::JobHeader header = shard_.MakeHeader();
    ASSERT_EQ(shard_.RunJob(header), absl::OkStatus());
    ASSERT_TRUE(shard_.simulator.RunUntil(
        [&] { return shard_.CountObjects(GetJobRecordPrefix(kTenant) + header.job_id()) > 0; }));
    RestoreWithoutMarker(old_metadata);
    ASSERT_EQ(shard_.CheckOutcome(header), absl::OkStatus()) << "after " << delay_s << " s";
  }
}

// As when the hosts of the metadata and of group 0 return to a snapshot, but the home group does
// not.
TEST_F(RecoveryTest, ARestoreTogetherWithTheRecordCopiesKeepsArchivedJobsReadable) {
  shard_.simulator.RunFor(seconds(15));
  const auto old_metadata = shard_.etcd.GetKeys();
  auto old_group = shard_.store_state->groups[0];
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.RunJob(header), absl::OkStatus());
  shard_.simulator.RunFor(seconds(15));
  for (const auto& [name, object] : shard_.store_state->groups[0].objects) {
    if (name.starts_with(GetTenantPrefix(kTenant))) old_group.objects[name] = object;
  }
  shard_.store_state->groups[0] = old_group;
  RestoreWithoutMarker(old_metadata);
  EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
}

TEST_F(RecoveryTest, ATermWithoutStoresRefusesWhatTheLedgerHasRevokedOrDeleted) {
  shard_.generation_log_directory = directory_.GetPath();
  shard_.RestartCoordinators();
  shard_.AddTenant("south");
  const auto call_with = [&](const std::string& tenant, const std::string& serial) {
    v1::TenantRequest request;
    request.set_certificate_serial(serial);
    request.mutable_read_tenant();
    return shard_.Call(tenant, request).status();
  };
  const auto old_metadata = shard_.etcd.GetKeys();
  RevokeCertificate("01");
  v1::UpdateTenantRequest deletion;
  deletion.set_name("south");
  deletion.set_delete_tenant(true);
  ASSERT_EQ(shard_.CallOperator(&Term::UpdateTenant, deletion).status(), absl::OkStatus());
  RestoreWithoutStores(old_metadata);
  EXPECT_THAT(call_with(kTenant, "01"), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(call_with("south", "02"), HasCode(ErrorCode::kPermissionDenied));
  EXPECT_EQ(call_with(kTenant, "02"), absl::OkStatus());
}

// The job's record was only on the metadata disks, which all return to a snapshot.
TEST_F(RecoveryTest, KnownIssueOldMetadataLosesAnUnfinishedJob) {
  shard_.StopWorkers();
  shard_.ReadTenant();
  const auto old_metadata = shard_.etcd.GetKeys();
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.Submit(header), absl::OkStatus());
  Restore(old_metadata);
  shard_.StartWorkers();
  const bool is_lost = HasErrorCode(shard_.CheckOutcome(header), ErrorCode::kNotFound);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_lost), "is_lost");
}

TEST_F(RecoveryTest, ATermWithLateStoresDoesNotDenyAnArchivedJob) {
  const auto old_metadata = shard_.etcd.GetKeys();
  const v1::JobHeader header = shard_.MakeHeader();
  ASSERT_EQ(shard_.RunJob(header), absl::OkStatus());
  RestoreWithLateStores(old_metadata);
  EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
}

TEST_F(RecoveryTest, ATermWithLateStoresFindsAJobFromAClockThatIsAhead) {
  const auto old_metadata = shard_.etcd.GetKeys();
  const v1::JobHeader header = shard_.MakeHeader(kTenant, std::chrono::hours(2));
  ASSERT_EQ(shard_.RunJob(header), absl::OkStatus());
  RestoreWithLateStores(old_metadata);
  EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
}

TEST_F(RecoveryTest, ARestoreTogetherWithTheRecordCopiesKeepsIdentifiersFromTheFutureInUse) {
  // Its identifier is etcd's future range. The other jobs lie below and above that range.
  ASSERT_EQ(shard_.RunJob(shard_.MakeHeader(kTenant, hours(3))), absl::OkStatus());
  shard_.simulator.RunFor(seconds(15));
  const auto old_metadata = shard_.etcd.GetKeys();
  auto old_group = shard_.store_state->groups[0];
  const std::array headers = {shard_.MakeHeader(kTenant, hours(2)),
                              shard_.MakeHeader(kTenant, hours(4))};
  const v1::JobHeader deleted_header = shard_.MakeHeader(kTenant, hours(5));
  for (const v1::JobHeader& header : headers) ASSERT_EQ(shard_.RunJob(header), absl::OkStatus());
  ASSERT_EQ(shard_.RunJob(deleted_header), absl::OkStatus());
  ASSERT_EQ(shard_.simulator.RunTask(shard_.DeleteJob(deleted_header)), absl::OkStatus());
  shard_.simulator.RunFor(seconds(15));
  auto& group = shard_.store_state->groups[0];
  const std::string prefix = GetTenantPrefix(kTenant);
  for (const auto& [name, object] : group.objects) {
    if (name.starts_with(prefix)) old_group.objects[name] = object;
  }
  for (const auto& range : group.deleted_ranges) {
    if (range.first.starts_with(prefix)) old_group.deleted_ranges.push_back(range);
  }
  group = old_group;
  RestoreWithoutMarker(old_metadata);
  // The first job starts the scan of the archive, so the later requests depend on its result.
  ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  for (const v1::JobHeader& header : headers) {
    const auto response = shard_.Call(kTenant, SimulatedShard::MakeAdmission(header, 1));
    ASSERT_EQ(response.status(), absl::OkStatus());
    EXPECT_EQ(response->job().state(), v1::JOB_STATE_SUCCEEDED);
    EXPECT_EQ(shard_.CheckOutcome(header), absl::OkStatus());
  }
  EXPECT_THAT(shard_.Submit(deleted_header), HasCode(ErrorCode::kDeleted));
}

TEST_F(RecoveryTest, AnOldRecordWithAGreaterRevisionDoesNotUndoLaterChanges) {
  const v1::JobHeader old_header = shard_.MakeHeader();
  const auto old_metadata = shard_.etcd.GetKeys();
  RegisterCircuit("later");
  shard_.RegenerateKeys();
  SetWeight(7);
  RevokeCertificate("01");
  RestoreWithoutStores(old_metadata);
  constexpr int kRevocationCount = 50;
  for (int index = 0; index < kRevocationCount; ++index) {
    RevokeCertificate(std::to_string(1000 + index));
  }
  const v1::TenantRecord tenant = ReconnectAndReadTenant();
  EXPECT_TRUE(tenant.circuits().contains("later"));
  EXPECT_EQ(tenant.settings().weight(), 7);
  EXPECT_EQ(tenant.revoked_serials_size(), kRevocationCount + 1);
  EXPECT_THAT(shard_.Submit(old_header), HasCode(ErrorCode::kStaleGeneration));
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(RecoveryTest, ACopyWithAGreaterRevisionDoesNotUndoTheChangesOfATermWithoutStores) {
  const auto old_metadata = shard_.etcd.GetKeys();
  shard_.RegenerateKeys();
  for (int count = 0; count < 20; ++count) {
    ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  }
  RestoreWithLateStores(old_metadata);
  RevokeCertificate("01");
  ASSERT_FALSE(shard_.cut_from_stores.empty());
  RegisterCircuit("uncompared");
  SetWeight(7);
  const v1::TenantRecord tenant = ReconnectAndReadTenant();
  EXPECT_TRUE(tenant.circuits().contains("uncompared"));
  EXPECT_EQ(tenant.settings().weight(), 7);
  EXPECT_THAT(tenant.revoked_serials(), testing::ElementsAre("01"));
  EXPECT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
}

TEST_F(RecoveryTest, ACopyDoesNotUndoTheTenantDeletionOfATermWithoutStores) {
  const auto old_metadata = shard_.etcd.GetKeys();
  for (int count = 0; count < 5; ++count) shard_.RegenerateKeys();
  RestoreWithoutStores(old_metadata);
  v1::UpdateTenantRequest request;
  request.set_delete_tenant(true);
  UpdateTenant(request);
  shard_.cut_from_stores.clear();
  shard_.simulator.RunFor(seconds(120));
  EXPECT_EQ(shard_.CountObjects(GetTenantPrefix(kTenant)), 0);
}

TEST_F(RecoveryTest, LateStoresLoseNoChangeOfSettings) {
  const auto old_metadata = shard_.etcd.GetKeys();
  SetWeight(7);
  RestoreWithLateStores(old_metadata);
  v1::UpdateTenantRequest request;
  request.mutable_settings()->set_open_job_quota(5);
  UpdateTenant(request);
  const v1::TenantSettings settings = ReconnectAndReadTenant().settings();
  EXPECT_EQ(settings.weight(), 7);
  EXPECT_EQ(settings.open_job_quota(), 5);
}

TEST_F(RecoveryTest, LateStoresLoseNoReplacementOfACircuit) {
  RegisterCircuit("first");
  RegisterCircuit("second");
  const auto old_metadata = shard_.etcd.GetKeys();
  RegisterCircuit("first", "-2");
  RestoreWithLateStores(old_metadata);
  RegisterCircuit("second", "-2");
  const v1::TenantRecord tenant = ReconnectAndReadTenant();
  EXPECT_EQ(tenant.circuits().at("first").name(), "first-2");
  EXPECT_EQ(tenant.circuits().at("second").name(), "second-2");
}

TEST_F(RecoveryTest, ACircuitDeletionBeforeLateStoresLosesNoOtherCircuit) {
  RegisterCircuit("first");
  const auto old_metadata = shard_.etcd.GetKeys();
  RegisterCircuit("second");
  RestoreWithLateStores(old_metadata);
  DeleteCircuit("first");
  EXPECT_THAT(ReconnectAndReadTenant().circuits(), testing::ElementsAre(testing::Key("second")));
}

TEST_F(RecoveryTest, ARegenerationBeforeLateStoresLosesNoReplacementOfACircuit) {
  RegisterCircuit("first");
  const auto old_metadata = shard_.etcd.GetKeys();
  RegisterCircuit("first", "-2");
  RestoreWithLateStores(old_metadata);
  shard_.RegenerateKeys();
  EXPECT_EQ(ReconnectAndReadTenant().circuits().at("first").name(), "first-2");
}

TEST_F(RecoveryTest, RevocationsBeforeLateStoresLoseNoPreparedGenerationOrSetting) {
  SetWeight(2);
  const auto old_metadata = shard_.etcd.GetKeys();
  const v1::GenerationIdentity identity = shard_.MakeNextIdentity();
  v1::TenantRequest request;
  *request.mutable_begin_key_upload() = identity;
  ASSERT_EQ(shard_.Call(kTenant, request).status(), absl::OkStatus());
  *request.mutable_prepare_generation()->mutable_generation()->mutable_identity() = identity;
  ASSERT_EQ(shard_.Call(kTenant, request).status(), absl::OkStatus());
  SetWeight(7);
  RestoreWithoutStores(old_metadata);
  for (int index = 0; index < 10; ++index) RevokeCertificate(std::to_string(1000 + index));
  const v1::TenantRecord tenant = ReconnectAndReadTenant();
  EXPECT_EQ(tenant.prepared().identity().generation(), identity.generation());
  EXPECT_EQ(tenant.settings().weight(), 7);
  EXPECT_EQ(tenant.revoked_serials_size(), 10);
}

// `tenant revoke` takes NOT_FOUND to mean that the cluster needs no revocation.
TEST_F(RecoveryTest, ARevocationReachesATenantThatOnlyLateStoresKnow) {
  const auto old_metadata = shard_.etcd.GetKeys();
  shard_.AddTenant("south");
  RestoreWithLateStores(old_metadata);
  v1::UpdateTenantRequest request;
  request.set_name("south");
  request.mutable_certificate_set()->add_revoked_serials("01");
  EXPECT_EQ(shard_.CallOperator(&Term::UpdateTenant, request).status(), absl::OkStatus());
}

TEST_F(RecoveryTest, ATenantThatOnlyLateStoresKnowIsNotCreatedAgain) {
  const auto old_metadata = shard_.etcd.GetKeys();
  shard_.AddTenant("south");
  RestoreWithLateStores(old_metadata);
  EXPECT_THAT(CreateTenant("south", /*allow_existing=*/false).status(),
              HasCode(ErrorCode::kAlreadyExists));
}

TEST_F(RecoveryTest, LateStoresLoseNoDrainOfAWorker) {
  const auto old_metadata = shard_.etcd.GetKeys();
  RestoreWithLateStores(old_metadata);
  v1::SetWorkerDrainingRequest request;
  request.set_worker(kWorkers[0]);
  request.set_draining(true);
  ASSERT_EQ(shard_.CallOperator(&Term::SetWorkerDraining, request).status(), absl::OkStatus());
  ReconnectAndReadTenant();
  EXPECT_THAT(shard_.GetShard().record().draining_workers(), testing::ElementsAre(kWorkers[0]));
}

TEST_F(ShardedRecoveryTest, ARevocationBeforeLateStoresFollowsAMovedTenant) {
  const auto old_metadata = shard_.etcd.GetKeys();
  shard_.MoveTenant(kTenant, 0);
  RestoreWithLateStores(old_metadata);
  v1::UpdateTenantRequest request;
  request.set_name(kTenant);
  request.mutable_certificate_set()->add_revoked_serials("01");
  ASSERT_EQ(shard_.CallOperator(&Term::UpdateTenant, request).status(), absl::OkStatus());
  EXPECT_THAT(ReconnectAndReadTenant().revoked_serials(), testing::ElementsAre("01"));
}

TEST_F(ShardedRecoveryTest, ATenantThatOnlyLateStoresKnowKeepsItsShard) {
  const auto old_metadata = shard_.etcd.GetKeys();
  shard_.AddTenant("east");
  shard_.AddTenant("south");
  RestoreWithLateStores(old_metadata);
  EXPECT_TRUE(CreateTenant("south", /*allow_existing=*/true).value().has_current());
}

TEST_F(RecoveryTest, OnlyTheOperatorAddsAStoreGroup) {
  for (const char* name : {"store-3", "store-4", "store-5"}) {
    v1::NodeDescription& peer = *shard_.config.add_peers();
    peer.set_name(name);
    peer.set_role("store");
    peer.set_address(std::string(name) + ":1");
    peer.set_store_group(1);
  }
  shard_.RestartCoordinators();
  shard_.ReadTenant();
  EXPECT_EQ(shard_.gateway_store_groups.size(), 1);

  v1::StoreGroup group = GetStoreGroups(shard_.config).back();
  ASSERT_TRUE(shard_.CallOperator(&Term::AddStoreGroup, group).ok());
  shard_.ReadTenant();
  EXPECT_EQ(shard_.gateway_store_groups.size(), 2);
  group.set_addresses(0, "elsewhere:1");
  EXPECT_THAT(shard_.CallOperator(&Term::AddStoreGroup, group).status(),
              HasCode(ErrorCode::kFailedPrecondition));
}

TEST_F(RecoveryTest, ADrainLastsUntilTheJobsOwnDeadlines) {
  shard_.StopWorkers();
  const v1::JobHeader long_job = shard_.MakeHeader();
  v1::JobHeader short_job = shard_.MakeHeader();
  short_job.set_timeout_s(200);
  ASSERT_EQ(shard_.Submit(long_job), absl::OkStatus());
  ASSERT_EQ(shard_.Submit(short_job), absl::OkStatus());
  std::optional<absl::Status> commit_status;
  TaskGroup commit;
  commit.Spawn(ForwardResult(shard_.CommitGeneration(shard_.MakeNextIdentity()),
                             [&](const absl::Status& status) { commit_status = status; }));
  shard_.simulator.RunFor(seconds(300));
  shard_.RestartCoordinators();
  shard_.simulator.RunFor(seconds(300));
  EXPECT_EQ(commit_status, std::nullopt);
  shard_.StartWorkers();
  EXPECT_EQ(shard_.CheckOutcome(long_job), absl::OkStatus());
  EXPECT_THAT(shard_.CheckOutcome(short_job), HasCode(ErrorCode::kDeadlineExceeded));
  EXPECT_TRUE(shard_.simulator.RunUntil([&] { return commit_status == absl::OkStatus(); }));
}

TEST_F(RecoveryTest, ARetiredSecretIsNeverAcceptedAgain) {
  const std::string retired_id = shard_.MakeHeader().identity().secret_key_id();
  shard_.RegenerateKeys();
  v1::TenantRequest request;
  *request.mutable_begin_key_upload() = shard_.MakeNextIdentity();
  request.mutable_begin_key_upload()->set_secret_key_id(retired_id);
  EXPECT_THAT(shard_.Call(kTenant, request).status(), HasCode(ErrorCode::kGenerationConflict));
  shard_.simulator.RunFor(seconds(10));
  ASSERT_EQ(shard_.ReadTenant().collectable_secret_key_ids_size(), 0);
  EXPECT_THAT(shard_.Call(kTenant, request).status(), HasCode(ErrorCode::kGenerationConflict));
}

}  // namespace
}  // namespace keylease::coordinator
