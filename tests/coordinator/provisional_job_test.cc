// Jobs that run from their gateway's memory, and are accepted and finished by one commit.
#include "base/identifiers.h"
#include "tenancy/object_names.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using simulation::Simulator;
using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::ElementsAre;
using testing::IsEmpty;
using Response = SimulatedShard::Response;

constexpr milliseconds kStepDuration{100};

class ProvisionalJobFixture : public testing::Test {
 protected:
  // The tenant is in the shard with `shard_index`. Only shard 0 shares the scheduler's process.
  ProvisionalJobFixture(uint32_t shard_index, uint32_t shard_count)
      : shard_(/*seed=*/1, shard_count) {
    shard_.MoveTenant(kTenant, shard_index);
    // Loads the definition, and scans the archive.
    const v1::JobHeader header = shard_.MakeHeader();
    shard_.simulator.RunTask(shard_.SubmitAndWait(header)).value();
    EXPECT_EQ(shard_.simulator.RunTask(shard_.DeleteJob(header)), absl::OkStatus());
    shard_.task_step_duration = kStepDuration;
    header_ = shard_.MakeHeader();
  }

  void StartRequest(const v1::TenantRequest& request) {
    response_.reset();
    calls_.Spawn(ForwardResult(shard_.Send(kTenant, request),
                               [this](Response response) { response_ = std::move(response); }));
  }
  // Returns once the worker has stored the result, and before it reports that.
  void StartRun() {
    StartRequest(SimulatedShard::MakeHeldSubmission(header_));
    ASSERT_TRUE(shard_.simulator.RunUntil([this] { return CountResults() == 1; }));
    ASSERT_FALSE(response_.has_value());
  }
  Response WaitForResponse() {
    EXPECT_TRUE(shard_.simulator.RunUntil([this] { return response_.has_value(); }));
    return response_.value_or(MakeError(ErrorCode::kInternal, "no response"));
  }

  size_t CountResults() { return shard_.CountObjects(GetResultPrefix(kTenant, header_.job_id())); }
  absl::Status ReadJob() {
    v1::TenantRequest request;
    request.mutable_read_job()->set_job_id(header_.job_id());
    return shard_.Call(kTenant, request).status();
  }
  std::vector<v1::AuditAction> ListActions() {
    v1::TenantRequest request;
    request.set_list_audit_events(0);
    request.set_is_operator(true);
    const v1::TenantResponse response = shard_.Call(kTenant, request).value();
    std::vector<v1::AuditAction> actions;
    for (const v1::AuditEvent& event : response.audit_page().events()) {
      if (event.target() == header_.job_id()) actions.push_back(event.action());
    }
    return actions;
  }

  void ExpectNoTrace() {
    shard_.simulator.RunFor(seconds(30));
    EXPECT_EQ(CountResults(), 0);
    EXPECT_THAT(ListActions(), IsEmpty());
  }
  // Submits the job again, as its client would.
  void ExpectOneOutcome() {
    const v1::JobRecord job = shard_.simulator.RunTask(shard_.SubmitAndWait(header_)).value();
    ASSERT_EQ(job.state(), v1::JOB_STATE_SUCCEEDED);
    if (response_ && response_->ok() && (*response_)->job().results_size() > 0) {
      EXPECT_EQ(job.results(0).name(), (*response_)->job().results(0).name());
    }
    shard_.simulator.RunFor(seconds(40));
    EXPECT_EQ(shard_.CheckOutcome(header_), absl::OkStatus());
    EXPECT_EQ(CountResults(), 1);
    EXPECT_EQ(shard_.CountObjects(GetTenantInputPrefix(kTenant)), 0);
    EXPECT_EQ(std::ranges::count(ListActions(), v1::AUDIT_ACTION_SUBMIT_JOB), 1);
    EXPECT_EQ(shard_.ReadTenant().usage().job_count(), 2);
  }

  SimulatedShard shard_;
  v1::JobHeader header_;
  std::optional<Response> response_;
  TaskGroup calls_;
};

class ProvisionalJobTest : public ProvisionalJobFixture,
                           public testing::WithParamInterface<uint32_t> {
 protected:
  ProvisionalJobTest() : ProvisionalJobFixture(GetParam(), GetParam() + 1) {}
};

INSTANTIATE_TEST_SUITE_P(ShardIndexes, ProvisionalJobTest, testing::Values(0, 1));

TEST_P(ProvisionalJobTest, OneCommitAcceptsAndFinishesTheJobWithoutAStoredInput) {
  StartRun();
  EXPECT_EQ(shard_.GetShard().open_job_count(), 0);
  EXPECT_THAT(ListActions(), IsEmpty());
  EXPECT_EQ(shard_.CountObjects(GetTenantInputPrefix(kTenant)), 0);
  const v1::JobRecord job = WaitForResponse().value().job();
  EXPECT_EQ(job.state(), v1::JOB_STATE_SUCCEEDED);
  EXPECT_EQ(job.input_bytes(), 5);
  shard_.RestartCoordinators();
  EXPECT_THAT(ListActions(),
              ElementsAre(v1::AUDIT_ACTION_SUBMIT_JOB, v1::AUDIT_ACTION_READ_RESULT));
  ExpectOneOutcome();
}

TEST_P(ProvisionalJobTest, NoOutcomeIsReturnedWithoutAQuorumOfTheMetadata) {
  StartRun();
  shard_.etcd.SetQuorum(false);
  shard_.simulator.RunFor(seconds(2));
  EXPECT_FALSE(response_.has_value());
  shard_.etcd.SetQuorum(true);
  ExpectOneOutcome();
}

TEST_P(ProvisionalJobTest, TheEndOfTheWaitPromotesTheJobAndItsRunContinues) {
  StartRequest(SimulatedShard::MakeHeldSubmission(header_, /*wait_ms=*/20));
  const v1::Admission admission = WaitForResponse().value().admission();
  ASSERT_FALSE(admission.input_prefix().empty());
  const uint64_t task_count = shard_.GetShard().pool().dispatched_task_count();
  EXPECT_EQ(shard_.simulator.RunTask(shard_.StoreAndAccept(header_, admission))->job().state(),
            v1::JOB_STATE_RUNNING);
  ExpectOneOutcome();
  EXPECT_EQ(shard_.GetShard().pool().dispatched_task_count(), task_count);
}

TEST_P(ProvisionalJobTest, APromotedJobSurvivesTheLossOfItsGatewayWorkersAndLeader) {
  shard_.StopWorkers();
  StartRequest(SimulatedShard::MakeHeldSubmission(header_));
  const v1::Admission admission = WaitForResponse().value().admission();
  ASSERT_TRUE(shard_.simulator.RunTask(shard_.StoreAndAccept(header_, admission)).ok());
  // The tenant's next job is not held for seconds again.
  const auto start_time = shard_.simulator.GetElapsedTime();
  EXPECT_TRUE(shard_.Call(kTenant, SimulatedShard::MakeHeldSubmission(shard_.MakeHeader()))
                  ->has_admission());
  EXPECT_LT(shard_.simulator.GetElapsedTime() - start_time, seconds(1));
  shard_.simulator.RunFor(seconds(60));
  shard_.RestartGateway();
  shard_.RestartCoordinators();
  shard_.StartWorkers();
  EXPECT_EQ(shard_.CheckOutcome(header_), absl::OkStatus());
}

TEST_P(ProvisionalJobTest, AGatewayThatLosesTheCommitGetsTheCommittedResult) {
  StartRun();
  const v1::Admission admission =
      shard_.Call(kTenant, SimulatedShard::MakeHeldSubmission(header_)).value().admission();
  const v1::JobRecord committed = WaitForResponse().value().job();
  v1::TenantRequest acceptance;
  *acceptance.mutable_accept_job()->mutable_header() = header_;
  acceptance.mutable_accept_job()->add_inputs()->set_name(admission.input_prefix() + "0-0");
  acceptance.set_result_part_index(0);
  const Response late = shard_.simulator.RunTask(shard_.Send(kTenant, acceptance));
  ASSERT_EQ(late.status(), absl::OkStatus());
  EXPECT_EQ(late->job().results(0).name(), committed.results(0).name());
  EXPECT_THAT(ListActions(), ElementsAre(v1::AUDIT_ACTION_SUBMIT_JOB, v1::AUDIT_ACTION_READ_RESULT,
                                         v1::AUDIT_ACTION_READ_RESULT));
  ExpectOneOutcome();
}

TEST_P(ProvisionalJobTest, ADuplicateThatIsAcceptedFirstSharesTheRun) {
  StartRun();
  EXPECT_EQ(shard_.Submit(header_), absl::OkStatus());
  EXPECT_EQ(WaitForResponse().value().job().state(), v1::JOB_STATE_SUCCEEDED);
  ExpectOneOutcome();
}

TEST_P(ProvisionalJobTest, TheAcceptanceOfAnotherInputStopsTheRun) {
  v1::TenantRequest submission = SimulatedShard::MakeHeldSubmission(header_);
  submission.mutable_held_input()->set_digest("another input");
  StartRequest(submission);
  const size_t placement_count = shard_.placed_input_names.size();
  shard_.simulator.RunUntil([&] { return shard_.placed_input_names.size() > placement_count; });
  EXPECT_EQ(shard_.Submit(header_), absl::OkStatus());
  const v1::JobRecord job = WaitForResponse().value().job();
  ASSERT_EQ(job.state(), v1::JOB_STATE_SUCCEEDED);
  EXPECT_FALSE(IsHeldResult(job.results(0).name()));
  ExpectOneOutcome();
}

TEST_P(ProvisionalJobTest, AStoredInputDoesNotRunBeforeItsAcceptanceIsDurable) {
  // After a pause, a run waits for the commit of `provisional_end_unix_ms`.
  shard_.simulator.RunFor(seconds(30));
  header_ = shard_.MakeHeader();
  shard_.task_step_duration = {};
  shard_.etcd.SetLatency(shard_.WaitForLeader(GetParam()), milliseconds(200));
  StartRequest(SimulatedShard::MakeHeldSubmission(header_, /*wait_ms=*/20));
  const v1::Admission admission = WaitForResponse().value().admission();
  bool is_accepted = false;
  shard_.simulator.RunFor(milliseconds(150));
  calls_.Spawn(ForwardResult(shard_.StoreAndAccept(header_, admission),
                             [&](const Response& response) { is_accepted = response.ok(); }));
  ASSERT_TRUE(shard_.simulator.RunUntil([&] { return is_accepted || CountResults() > 0; }));
  EXPECT_TRUE(is_accepted);
  ExpectOneOutcome();
}

TEST_P(ProvisionalJobTest, ACallThatNamesTheJobPromotesIt) {
  shard_.task_step_duration = seconds(1);
  calls_.Spawn(IgnoreResult(shard_.SubmitAndWait(header_)));
  shard_.simulator.RunFor(milliseconds(50));
  v1::TenantRequest cancellation;
  cancellation.set_cancel_job(header_.job_id());
  EXPECT_EQ(shard_.Call(kTenant, cancellation).value().job().state(), v1::JOB_STATE_CANCELLED);
  shard_.simulator.RunFor(seconds(30));
  EXPECT_EQ(CountResults(), 0);
  EXPECT_THAT(ListActions(), ElementsAre(v1::AUDIT_ACTION_SUBMIT_JOB, v1::AUDIT_ACTION_CANCEL_JOB));
}

TEST_P(ProvisionalJobTest, ADamagedHeldInputIsReplacedByTheStoredOne) {
  shard_.damages_held_inputs = true;
  ExpectOneOutcome();
}

TEST_P(ProvisionalJobTest, ADamagedHeldInputDoesNotFailAnAcceptedJob) {
  shard_.damages_held_inputs = true;
  const std::string leader = shard_.WaitForLeader();
  for (const std::string& worker : kWorkers) {
    shard_.simulator.SetLink(worker, leader, {.extra_latency = milliseconds(200)});
  }
  StartRequest(SimulatedShard::MakeHeldSubmission(header_, /*wait_ms=*/20));
  ASSERT_TRUE(
      shard_.simulator.RunTask(shard_.StoreAndAccept(header_, WaitForResponse()->admission()))
          .ok());
  ExpectOneOutcome();
}

TEST_P(ProvisionalJobTest, JobsThatNeedADurableAcceptanceDoNotRunBeforeIt) {
  v1::JobHeader keyed = header_;
  keyed.mutable_job_id()->replace(0, kKeyedJobIdPrefix.size(), kKeyedJobIdPrefix);
  v1::JobHeader large = shard_.MakeHeader();
  large.set_record_count(1'000'000);
  const size_t placement_count = shard_.placed_input_names.size();
  for (const v1::TenantRequest& request :
       {SimulatedShard::MakeHeldSubmission(keyed), SimulatedShard::MakeHeldSubmission(large),
        SimulatedShard::MakeHeldSubmission(shard_.MakeHeader(kTenant, std::chrono::hours(1))),
        SimulatedShard::MakeHeldSubmission(shard_.MakeHeader(kTenant, -std::chrono::hours(1))),
        SimulatedShard::MakeHeldSubmission(header_, /*wait_ms=*/0)}) {
    EXPECT_TRUE(shard_.Call(kTenant, request).value().has_admission()) << request.DebugString();
  }
  shard_.simulator.RunFor(seconds(1));
  EXPECT_EQ(shard_.placed_input_names.size(), placement_count);
}

TEST_P(ProvisionalJobTest, ASlowJobMakesOnlyItsOwnPlanStoreItsInputs) {
  const auto is_held = [&](const v1::JobHeader& header) {
    return !shard_.Call(kTenant, SimulatedShard::MakeHeldSubmission(header))->has_admission();
  };
  shard_.task_step_duration = seconds(2);
  ASSERT_FALSE(is_held(header_));
  shard_.task_step_duration = kStepDuration;
  v1::JobHeader slow_header = shard_.MakeHeader();
  EXPECT_FALSE(is_held(slow_header));
  v1::Plan other_plan = SimulatedShard::CompilePlan();
  other_plan.add_constants()->add_values(1);
  shard_.StorePlan(kTenant, other_plan);
  EXPECT_TRUE(is_held(shard_.MakeHeader()));
  shard_.simulator.RunFor(seconds(5));
  slow_header.set_job_id(shard_.MakeHeader().job_id());
  EXPECT_TRUE(is_held(slow_header));
}

TEST_P(ProvisionalJobTest, TheCommitRefusesAJobOfARetiredGeneration) {
  // An accepted job keeps the old generation draining while the provisional one finishes.
  shard_.task_step_duration = seconds(20);
  ASSERT_EQ(shard_.Submit(shard_.MakeHeader()), absl::OkStatus());
  shard_.simulator.RunFor(milliseconds(100));
  shard_.task_step_duration = seconds(1);
  StartRun();
  calls_.Spawn(IgnoreResult(shard_.CommitGeneration(shard_.MakeNextIdentity())));
  EXPECT_THAT(WaitForResponse().status(), HasCode(ErrorCode::kStaleGeneration));
  ExpectNoTrace();
}

TEST_P(ProvisionalJobTest, ARegenerationEndsTheRun) {
  StartRun();
  shard_.RegenerateKeys();
  EXPECT_THAT(WaitForResponse().status(), HasCode(ErrorCode::kStaleGeneration));
  ExpectNoTrace();
}

TEST_P(ProvisionalJobTest, TheResultQuotaRefusesAJobBeforeItsRunAndNotAfterIt) {
  shard_.task_step_duration = {};
  ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
  shard_.task_step_duration = kStepDuration;
  StartRun();
  v1::TenantSettings settings;
  settings.set_result_quota_bytes(1000);
  shard_.UpdateSettings(settings);
  const Response response = WaitForResponse();
  ASSERT_EQ(response.status(), absl::OkStatus());
  EXPECT_EQ(response->job().state(), v1::JOB_STATE_SUCCEEDED);

  header_ = shard_.MakeHeader();
  const size_t placement_count = shard_.placed_input_names.size();
  StartRequest(SimulatedShard::MakeHeldSubmission(header_));
  EXPECT_THAT(WaitForResponse().status(), HasCode(ErrorCode::kLimitExceeded));
  ExpectNoTrace();
  EXPECT_THAT(ReadJob(), HasCode(ErrorCode::kNotFound));
  EXPECT_EQ(shard_.placed_input_names.size(), placement_count);
}

TEST_P(ProvisionalJobTest, ATenantsDeletionEndsTheRun) {
  StartRun();
  v1::UpdateTenantRequest deletion;
  deletion.set_name(kTenant);
  deletion.set_delete_tenant(true);
  ASSERT_TRUE(shard_.CallOperator(&Term::UpdateTenant, deletion).ok());
  EXPECT_FALSE(WaitForResponse().ok());
  ExpectNoTrace();
}

TEST_P(ProvisionalJobTest, TheResultOfALostGatewaysJobIsDeleted) {
  StartRun();
  calls_.CancelTasks();
  shard_.RestartGateway();
  ExpectNoTrace();
  EXPECT_THAT(ReadJob(), HasCode(ErrorCode::kNotFound));
}

TEST_P(ProvisionalJobTest, ALaterAdmissionDoesNotGetTheCompletionOfAStoppedRun) {
  StartRun();
  v1::TenantRequest ending;
  ending.mutable_end_admission()->set_job_id(header_.job_id());
  ending.mutable_end_admission()->set_input_prefix(
      shard_.Call(kTenant, SimulatedShard::MakeAdmission(header_, 0))->admission().input_prefix());
  // The leader then reads the worker's report and both requests before its scheduler advances.
  const std::string leader = shard_.WaitForLeader();
  shard_.simulator.PauseNode(leader);
  shard_.simulator.RunFor(kStepDuration + milliseconds(20));
  calls_.CancelTasks();
  calls_.Spawn(IgnoreResult(shard_.Send(kTenant, ending)));
  StartRequest(SimulatedShard::MakeHeldSubmission(header_));
  shard_.simulator.RunFor(milliseconds(20));
  shard_.simulator.ResumeNode(leader);
  EXPECT_EQ(WaitForResponse().value().job().state(), v1::JOB_STATE_SUCCEEDED);
  ExpectOneOutcome();
}

TEST_P(ProvisionalJobTest, TheCommitRefusesAJobOfARevokedCertificate) {
  v1::UpdateTenantRequest update;
  update.set_name(kTenant);
  v1::TenantRequest submission = SimulatedShard::MakeHeldSubmission(header_);
  submission.set_certificate_serial("1");
  StartRequest(submission);
  ASSERT_TRUE(shard_.simulator.RunUntil([this] { return CountResults() == 1; }));
  update.mutable_certificate_set()->add_revoked_serials("1");
  ASSERT_TRUE(shard_.CallOperator(&Term::UpdateTenant, update).ok());
  EXPECT_THAT(WaitForResponse().status(), HasCode(ErrorCode::kPermissionDenied));
  ExpectNoTrace();
}

TEST_P(ProvisionalJobTest, TheNextLeaderDeletesOnlyTheResultThatWasNeverCommitted) {
  const v1::JobHeader archived = shard_.MakeHeader();
  shard_.simulator.RunTask(shard_.SubmitAndWait(archived)).value();
  StartRun();
  shard_.RestartCoordinators();
  shard_.simulator.RunFor(seconds(8));
  shard_.RestartCoordinators();
  ExpectNoTrace();
  EXPECT_EQ(shard_.CheckOutcome(archived), absl::OkStatus());
}

TEST_P(ProvisionalJobTest, ARecoveryOfTheMetadataAdoptsNoResultOfAnotherAdmission) {
  StartRun();
  shard_.StopWorkers();
  shard_.RestartCoordinators();
  ASSERT_EQ(shard_.Submit(header_), absl::OkStatus());
  shard_.etcd.ReplaceRecoveryMarker();
  shard_.RestartCoordinators();
  shard_.StartWorkers();
  const v1::JobRecord job = shard_.simulator.RunTask(shard_.WaitForOutcome(header_)).value();
  ASSERT_EQ(job.state(), v1::JOB_STATE_SUCCEEDED);
  EXPECT_FALSE(IsHeldResult(job.results(0).name()));
  ExpectOneOutcome();
}

class ProvisionalMoveTest : public ProvisionalJobFixture {
 protected:
  ProvisionalMoveTest() : ProvisionalJobFixture(/*shard_index=*/0, /*shard_count=*/2) {}
};

TEST_F(ProvisionalMoveTest, AMoveEndsTheRunAndTheNextShardRunsTheJobOnce) {
  StartRun();
  shard_.MoveTenant(kTenant, 1);
  EXPECT_THAT(WaitForResponse().status(), HasCode(ErrorCode::kUnavailable));
  ExpectOneOutcome();
}

class RemoteProvisionalJobTest : public ProvisionalJobFixture {
 protected:
  RemoteProvisionalJobTest() : ProvisionalJobFixture(/*shard_index=*/1, /*shard_count=*/2) {}

  const std::string scheduler_ = shard_.WaitForLeader(0);
  const std::string leader_ = shard_.WaitForLeader(1);
};

TEST_F(RemoteProvisionalJobTest, ACompletionInTransitDoesNotEndALaterSubmission) {
  StartRun();
  // The worker reports after one step. The scheduler's decision about this admission is reused for
  // 50 ms, so the next one needs no response, which would follow the completion.
  shard_.simulator.RunFor(kStepDuration - milliseconds(15));
  ASSERT_TRUE(shard_.Call(kTenant, SimulatedShard::MakeAdmission(shard_.MakeHeader(), 1)).ok());
  shard_.simulator.SetLink(scheduler_, leader_, {.extra_latency = milliseconds(400)});
  shard_.simulator.RunFor(milliseconds(20));
  // The loss of the gateway stops the run, and the job is then added with a stored input.
  calls_.CancelTasks();
  shard_.RestartGateway();
  ASSERT_EQ(shard_.Submit(header_), absl::OkStatus());
  ExpectOneOutcome();
}

TEST_F(RemoteProvisionalJobTest, TheSchedulersDecisionServesSixteenLaterJobs) {
  const auto asks_scheduler = [&] {
    const Duration start_time = shard_.simulator.GetElapsedTime();
    EXPECT_TRUE(shard_.Call(kTenant, SimulatedShard::MakeAdmission(shard_.MakeHeader(), 1)).ok());
    return shard_.simulator.GetElapsedTime() - start_time >= milliseconds(200);
  };
  shard_.simulator.SetLink(scheduler_, leader_, {.extra_latency = milliseconds(200)});
  shard_.simulator.RunFor(seconds(3));
  EXPECT_TRUE(asks_scheduler());
  shard_.simulator.RunFor(milliseconds(500));
  for (int index = 0; index < 16; ++index) EXPECT_FALSE(asks_scheduler());
  EXPECT_TRUE(asks_scheduler());
  shard_.simulator.RunFor(seconds(3));
  EXPECT_TRUE(asks_scheduler());
}

TEST_F(RemoteProvisionalJobTest, TheSuccessorOfAPausedLeaderRunsTheJobOnce) {
  shard_.task_step_duration = seconds(2);
  StartRun();
  shard_.CutLink(leader_, kGateway);
  calls_.CancelTasks();
  shard_.simulator.PauseNode(leader_);
  shard_.task_step_duration = kStepDuration;
  ASSERT_EQ(shard_.Submit(header_), absl::OkStatus());
  shard_.simulator.ResumeNode(leader_);
  shard_.simulator.RepairNetwork();
  ExpectOneOutcome();
}

TEST_F(RemoteProvisionalJobTest, ARunFromAHeldInputYieldsToAnotherLinksJob) {
  Dispatcher dispatcher(shard_.simulator.AddNode("scheduler", Role::kCoordinator), /*epoch=*/1,
                        CreateScheduler({}, /*epoch=*/1).value());
  LocalSchedulerLink held_link(dispatcher);
  LocalSchedulerLink stored_link(dispatcher);
  std::vector<absl::Status> held_statuses;
  held_link.Reset([&](const auto& completion) { held_statuses.push_back(completion.status); });
  stored_link.Reset([](const auto& completion) { ADD_FAILURE() << completion.status; });
  const auto add_job = [&](SchedulerLink& link, const std::string& input_name) {
    const auto record = std::make_shared<v1::JobRecord>();
    *record->mutable_header() = header_;
    record->add_inputs()->set_name(input_name);
    link.AddJob({record, std::make_shared<v1::Plan>(SimulatedShard::CompilePlan()),
                 std::make_shared<v1::Manifest>()});
  };
  add_job(held_link, GetHeldInputName(kTenant, "1"));
  add_job(stored_link, GetInputPrefix(kTenant, "2", header_.job_id()));
  EXPECT_THAT(held_statuses, ElementsAre(HasCode(ErrorCode::kUnavailable)));
  add_job(held_link, GetHeldInputName(kTenant, "3"));
  EXPECT_EQ(held_statuses.size(), 2);
  EXPECT_TRUE(shard_.simulator.RunTask(stored_link.RemoveJob(header_)).has_value());
}

TEST_F(RemoteProvisionalJobTest, ATaskThatFollowsThePromotionReadsTheStoredInput) {
  shard_.StopWorkers();
  StartRequest(SimulatedShard::MakeHeldSubmission(header_, /*wait_ms=*/100));
  const v1::Admission admission = WaitForResponse().value().admission();
  ASSERT_TRUE(shard_.simulator.RunTask(shard_.StoreAndAccept(header_, admission)).ok());
  shard_.simulator.RunFor(milliseconds(100));
  shard_.StartWorkers();
  const v1::JobRecord job = shard_.simulator.RunTask(shard_.WaitForOutcome(header_)).value();
  ASSERT_EQ(job.state(), v1::JOB_STATE_SUCCEEDED);
  EXPECT_FALSE(IsHeldResult(job.results(0).name()));
}

// Kills a node after each number of the simulator's events, until the job finishes before that.
class InterruptedJob : public ProvisionalJobFixture {
 public:
  enum class Victim : uint8_t { kGateway, kLeader, kScheduler, kWorkers };

  explicit InterruptedJob(uint32_t shard_index)
      : ProvisionalJobFixture(shard_index, shard_index + 1), shard_index_(shard_index) {}

  // Returns false if the submission has finished first.
  bool RunAndKill(Victim victim, bool is_promoted, uint64_t event_count) {
    shard_.task_step_duration = milliseconds(is_promoted ? 5 : 1);
    const std::string leader = shard_.WaitForLeader(victim == Victim::kLeader ? shard_index_ : 0);
    calls_.Spawn(Submit(is_promoted ? 1 : 30'000));
    const uint64_t end = shard_.simulator.GetEventCount() + event_count;
    shard_.simulator.RunUntil([&] { return shard_.simulator.GetEventCount() >= end; });
    const bool is_interrupted = !response_.has_value();
    if (victim == Victim::kGateway) {
      calls_.CancelTasks();
      shard_.RestartGateway();
    } else if (victim != Victim::kWorkers) {
      shard_.simulator.CrashNode(leader, Simulator::Crash::kProcess);
      shard_.StartNode(leader);
    } else {
      shard_.StopWorkers();
      shard_.StartWorkers();
    }
    ExpectOneOutcome();
    return is_interrupted;
  }

 private:
  void TestBody() override {}

  Task<void> Submit(uint32_t wait_ms) {
    Response response =
        co_await shard_.Send(kTenant, SimulatedShard::MakeHeldSubmission(header_, wait_ms));
    if (response.ok() && response->has_admission()) {
      response = co_await shard_.StoreAndAccept(header_, response->admission(), 30'000);
    }
    response_ = std::move(response);
  }

  const uint32_t shard_index_;
};

// The victim, whether the job is promoted, and the index of its shard.
using Interruption = std::tuple<InterruptedJob::Victim, bool, uint32_t>;
class InterruptedJobTest : public testing::TestWithParam<Interruption> {};

TEST_P(InterruptedJobTest, HasOneOutcomeWheneverANodeIsKilled) {
  const auto [victim, is_promoted, shard_index] = GetParam();
  uint64_t event_count = 0;
  for (bool is_interrupted = true; is_interrupted && !HasFailure(); ++event_count) {
    SCOPED_TRACE(testing::Message() << "after " << event_count << " events");
    is_interrupted = InterruptedJob(shard_index).RunAndKill(victim, is_promoted, event_count);
  }
  EXPECT_GT(event_count, 20);
}

INSTANTIATE_TEST_SUITE_P(Victims, InterruptedJobTest,
                         testing::Combine(testing::Values(InterruptedJob::Victim::kGateway,
                                                          InterruptedJob::Victim::kLeader,
                                                          InterruptedJob::Victim::kWorkers),
                                          testing::Bool(), testing::Values(0, 1)));
INSTANTIATE_TEST_SUITE_P(Scheduler, InterruptedJobTest,
                         testing::Combine(testing::Values(InterruptedJob::Victim::kScheduler),
                                          testing::Bool(), testing::Values(1)));

}  // namespace
}  // namespace keylease::coordinator
