// The handlers on the simulator, with in-memory stores and a scripted coordinator.
#include <gmock/gmock.h>

#include <fstream>

#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "build_paths.h"
#include "compiler/compiler.h"
#include "gateway/circuit_handlers.h"
#include "gateway/circuit_store.h"
#include "gateway/compilation.h"
#include "gateway/key_handlers.h"
#include "gateway/provisional_job.h"
#include "gateway/study_handlers.h"
#include "gateway/submission_handlers.h"
#include "net/frames/server.h"
#include "net/node.h"
#include "tenancy/generation_identity.h"
#include "tenancy/input_digest.h"
#include "tenancy/object_names.h"
#include "tenancy/study_messages.h"
#include "tests/gateway/test_config.h"
#include "tests/simulation/simulator/simulator.h"
#include "tests/store_fakes/in_memory_object_store.h"
#include "tests/support/test_authority.h"

namespace keylease::gateway {
namespace {

using std::chrono::seconds;

v1::NodeConfig MakeConfig() {
  v1::NodeConfig config = MakeGatewayConfig();
  config.mutable_settings()->set_allow_insecure_parameters(true);
  return config;
}

// Only one replica has the content of an object whose name ends with "refused", or even the name of
// one that ends with "unacknowledged".
class PartlyFullStore final : public store::InMemoryObjectStore {
 public:
  using InMemoryObjectStore::InMemoryObjectStore;

 private:
  Task<absl::StatusOr<store::ScanResult>> ScanNames(uint32_t group, ScanOptions options) override {
    if (options.omit_missing_content && options.begin.ends_with("refused")) {
      options.end = options.begin;
    }
    KL_CO_ASSIGN_OR_RETURN(auto page, co_await InMemoryObjectStore::ScanNames(group, options));
    std::erase_if(page.objects, [&](const store::Object& object) {
      return options.requires_two_copies && object.reference.name().ends_with("unacknowledged");
    });
    co_return page;
  }
};

// The coordinator responds with `tenant_` to everything except admissions. It counts those, and
// responds only if `admission_` has a plan.
class HandlerTest : public testing::Test {
 protected:
  explicit HandlerTest(const std::string& compiler_program = "")
      : backend_(runtime_, MakeConfig(), std::make_unique<PartlyFullStore>(runtime_, stores_),
                 compiler_program) {
    simulator_.StartNode("coordinator", Role::kCoordinator,
                         std::bind_front(&HandlerTest::RunCoordinator, this));
    tenant_.set_name("north");
    v1::GenerationIdentity& identity = *tenant_.mutable_current()->mutable_identity();
    identity.set_tenant("north");
    identity.set_generation(1);
    identity.set_secret_key_id(std::string(kSecretKeyIdSize, 's'));
    identity.set_parameters_digest(parameters_.GetDigest());
    v1::Manifest manifest;
    manifest.set_format_version(kManifestVersion);
    *manifest.mutable_identity() = identity;
    *manifest.mutable_parameters() = parameters_.ToProto();
    *tenant_.mutable_current()->mutable_manifest() = Put("manifest", manifest.SerializeAsString());
  }

  Task<void> RunCoordinator(Runtime& runtime) {
    const net::Server server(
        runtime, runtime.Listen("coordinator").value(),
        {.allowed_roles = {Role::kGateway},
         .handle_stream = std::bind_front(&HandlerTest::ServeGateway, this, std::ref(runtime))});
    co_await WaitUntilCancelled();
  }

  Task<void> ServeGateway(Runtime& runtime, net::Connection connection) {
    net::MessageStream<v1::GatewayToCoordinator, v1::CoordinatorToGateway> stream(
        runtime, std::move(connection));
    stream.GetOutbox().set_epoch(1);
    co_await IgnoreResult(stream.Run([&](const v1::GatewayToCoordinator& message) {
      for (const v1::TenantRequest& request : message.requests()) {
        admission_count_ += request.has_admit_job();
        EXPECT_EQ(request.admit_job().merge_token(), "");
        if (request.has_admit_job()) merge_keys_.push_back(request.admit_job().merge_key());
        if (request.has_admit_job() && !admission_.has_plan()) continue;
        v1::TenantResponse& response = *stream.GetOutbox().add_responses();
        response.set_id(request.id());
        if (request.has_admit_job()) {
          *response.mutable_admission() = admission_;
        } else {
          *response.mutable_tenant() = tenant_;
        }
      }
    }));
  }

  v1::ObjectReference Put(std::string name, std::string content) {
    return simulator_
        .RunTask(backend_.GetStores().Put(0, std::move(name), Buffer(std::move(content))))
        .value();
  }

  template <typename Handler, typename... Arguments>
  Task<absl::Status> RunCall(Handler handle, Arguments... arguments) {
    Call call(backend_, {Role::kTenant, "north", "1"});
    co_return (co_await handle(call, std::move(arguments)...)).status();
  }

  // Registers `count` circuits and requests the plan of each one `repeat_count` times at once.
  std::vector<Task<absl::Status>> RequestPlans(int count, int repeat_count) {
    const std::string json =
        ReadFile(KEYLEASE_SOURCE_DIRECTORY "/examples/circuits/weekly_dose.json").value();
    std::vector<Task<absl::Status>> calls;
    for (int index = 0; index < count; ++index) {
      v1::GetPlanRequest request;
      request.set_circuit_name("circuit" + std::to_string(index));
      (*tenant_.mutable_circuits())[request.circuit_name()] = Put(request.circuit_name(), json);
      for (int repeat = 0; repeat < repeat_count; ++repeat)
        calls.push_back(RunCall(GetPlan, request));
    }
    return calls;
  }

  Task<absl::Status> Submit() {
    v1::SubmitJobRequest request;
    request.mutable_header()->set_job_id(std::string(kJobIdSize, '0'));
    *request.mutable_header()->mutable_identity() = tenant_.current().identity();
    request.mutable_header()->set_plan_digest(ComputeDigest("plan"));
    request.set_payload("payload");
    return RunCall(SubmitJob, request);
  }

  static double GetCompilationCount() {
    return GetCounter("gateway_compilations_total", "Started compilations").Value();
  }

  const ckks::Parameters parameters_ = ckks::Parameters::FromName("model-256").value();
  v1::TenantRecord tenant_;
  v1::Admission admission_;
  int admission_count_ = 0;
  std::vector<std::string> merge_keys_;
  const double initial_compilation_count_ = GetCompilationCount();
  const std::shared_ptr<store::InMemoryObjectStore::State> stores_ =
      std::make_shared<store::InMemoryObjectStore::State>();
  simulation::Simulator simulator_{1};
  Runtime& runtime_ = simulator_.AddNode("gateway", Role::kGateway);
  Backend backend_;
  TaskGroup calls_;
};

TEST_F(HandlerTest, ConcurrentRequestsForAPlanShareOneCompilation) {
  const std::vector<absl::Status> results =
      simulator_.RunTask(WhenAll(runtime_, RequestPlans(1, 64)));
  // The manifest has no keys.
  EXPECT_TRUE(HasErrorCode(results.front(), ErrorCode::kMissingKey)) << results.front();
  EXPECT_THAT(results, testing::Each(results.front()));
  EXPECT_EQ(GetCompilationCount() - initial_compilation_count_, 1);
}

TEST_F(HandlerTest, CompilationsAreBoundedEvenAfterTheirCallsAreCancelled) {
  simulator_.SetPoolDelay("gateway", Pool::kCompute, seconds(10));
  for (int round = 0; round < 2; ++round) {
    calls_.Spawn(IgnoreResult(WhenAll(runtime_, RequestPlans(64, 1))));
    simulator_.RunFor(seconds(1));
    calls_.CancelTasks();
  }
  EXPECT_EQ(GetCompilationCount() - initial_compilation_count_, kMaxCompilationCount - 1);
}

TEST_F(HandlerTest, CallsThatAreShorterThanACompilationGetItsOutcome) {
  simulator_.SetPoolDelay("gateway", Pool::kCompute, seconds(10));
  bool has_outcome = false;
  for (int attempt = 0; attempt < 60 && !has_outcome; ++attempt) {
    calls_.Spawn(IgnoreResult(WhenAll(runtime_, RequestPlans(1, 1))));
    simulator_.RunFor(seconds(1));
    has_outcome = calls_.GetTaskCount() == 0;
    calls_.CancelTasks();
  }
  EXPECT_TRUE(has_outcome);
  EXPECT_EQ(GetCompilationCount() - initial_compilation_count_, 1);
}

TEST_F(HandlerTest, RequestsForAPlanDoNotWaitForStoresThatAreKnownToBeDown) {
  std::vector<Task<absl::Status>> calls = RequestPlans(1, 3);
  // The elapsed time is simulated.
  const auto expect_error_during_outage = [&](Task<absl::Status> call, ErrorCode expected_code) {
    // Like a call without a quorum, each operation fails after its timeout.
    stores_->failure = MakeError(ErrorCode::kUnavailable, "no quorum");
    stores_->latency = seconds(10);
    simulator_.RunFor(seconds(6));
    const TimePoint start_time = runtime_.GetTime();
    const absl::Status status = simulator_.RunTask(std::move(call));
    EXPECT_TRUE(HasErrorCode(status, expected_code)) << status;
    EXPECT_LT(ToSeconds(runtime_.GetTime() - start_time), 1);
  };
  expect_error_during_outage(std::move(calls[0]), ErrorCode::kUnavailable);

  stores_->failure = absl::OkStatus();
  stores_->latency = std::chrono::milliseconds(1);
  simulator_.RunFor(seconds(11));
  // The manifest has no keys, so this is the compiler's outcome.
  EXPECT_TRUE(HasErrorCode(simulator_.RunTask(std::move(calls[1])), ErrorCode::kMissingKey));

  // A cached outcome needs no store.
  expect_error_during_outage(std::move(calls[2]), ErrorCode::kMissingKey);
}

// A compiler program whose first run gives another response than the later ones.
class FaultyCompiler {
 protected:
  std::filesystem::path GetProgramPath() const { return directory_.GetPath() / "compiler"; }

  void SetResponses(const v1::CompilationResponse& first, const v1::CompilationResponse& later) {
    std::ofstream(directory_.GetPath() / "first") << first.SerializeAsString();
    std::ofstream(directory_.GetPath() / "later") << later.SerializeAsString();
    std::ofstream(GetProgramPath())
        << "#!/bin/sh\ncd " << directory_.GetPath()
        << "\nif mkdir started 2>/dev/null; then cat first; else cat later; fi\n";
    std::filesystem::permissions(GetProgramPath(), std::filesystem::perms::owner_all);
  }

 private:
  const test::TemporaryDirectory directory_;
};

class FaultyCompilerTest : protected FaultyCompiler, public HandlerTest {
 protected:
  FaultyCompilerTest() : HandlerTest(GetProgramPath()) {}

  static v1::CompilationResponse MakeResponse(const std::string& plan) {
    v1::CompilationResponse response;
    response.set_plan(plan);
    response.set_plan_digest(ComputeDigest(plan));
    return response;
  }

  void ExpectOnlyTheRightPlanIsStored(const v1::CompilationResponse& faulty_response) {
    SetResponses(faulty_response, MakeResponse("right plan"));
    const v1::ObjectReference source = Put("circuit", "{}");
    const auto get_plan = [&] {
      return simulator_.RunTask(GetOrCompilePlan(backend_, tenant_, source, {}));
    };
    absl::StatusOr<v1::ObjectReference> plan = get_plan();
    EXPECT_TRUE(IsRetryable(plan.status())) << plan.status();
    plan = get_plan();
    ASSERT_EQ(plan.status(), absl::OkStatus());
    EXPECT_EQ(plan->digest(), ComputeDigest("right plan"));
    EXPECT_THAT(
        simulator_.RunTask(ListDefinitions(backend_, tenant_, GetPlanName("north", ""))).value(),
        testing::SizeIs(1));
  }
};

TEST_F(FaultyCompilerTest, APlanThatOnlyOneCompilationGivesIsNotStored) {
  ExpectOnlyTheRightPlanIsStored(MakeResponse("wrong plan"));
}

TEST_F(FaultyCompilerTest, APlanThatChangesAfterItsCompilationIsNotStored) {
  v1::CompilationResponse response = MakeResponse("right plan");
  response.set_plan("wrong plan");
  ExpectOnlyTheRightPlanIsStored(response);
}

TEST_F(FaultyCompilerTest, ARefusalThatOnlyOneCompilationGivesIsNotCached) {
  v1::CompilationResponse response;
  *response.mutable_error() = ToErrorProto(MakeError(ErrorCode::kInvalidCircuit, "too deep"));
  ExpectOnlyTheRightPlanIsStored(response);
}

TEST_F(HandlerTest, ACircuitThatChangesOnItsWayToTheCompilerIsNotCompiled) {
  std::string json =
      ReadFile(KEYLEASE_SOURCE_DIRECTORY "/examples/circuits/weekly_dose.json").value();
  v1::CompilationRequest request;
  *request.mutable_source() = Put("circuit", json);
  *request.mutable_parameters() = parameters_.ToProto();
  json[json.find("weekly")] ^= 1;
  request.set_circuit_json(json);
  const auto response = simulator_.RunTask(RunCompiler(backend_, "north", {}, request));
  EXPECT_TRUE(IsRetryable(response.status())) << response.status();
}

TEST_F(HandlerTest, CancelledSubmissionsThatAreStillQueuedNeverReachTheCoordinator) {
  for (int index = 0; index < 400; ++index) calls_.Spawn(IgnoreResult(Submit()));
  simulator_.RunFor(seconds(1));
  const int started_count = admission_count_;
  EXPECT_THAT(started_count, testing::AllOf(testing::Gt(0), testing::Lt(400)));
  calls_.CancelTasks();
  simulator_.RunFor(seconds(60));
  EXPECT_EQ(admission_count_, started_count);
}

TEST_F(HandlerTest, AResumedUploadGetsNoTokenForAPartThatTwoStoresRefused) {
  const std::string json =
      ReadFile(KEYLEASE_SOURCE_DIRECTORY "/examples/circuits/weekly_dose.json").value();
  const v1::Plan plan =
      compiler::Compile(compiler::ParseCircuit(json).value(), parameters_, {}).value();
  *admission_.mutable_plan() = Put("plan", plan.SerializeAsString());
  admission_.set_input_prefix("inputs/");
  Put("inputs/0-stored", "payload");
  Put("inputs/1-refused", "payload");

  v1::UploadJobPartRequest request;
  request.mutable_header()->set_job_id(std::string(kJobIdSize, '0'));
  *request.mutable_header()->mutable_identity() = tenant_.current().identity();
  request.mutable_header()->set_plan_digest(admission_.plan().digest());
  request.set_list_stored_parts(true);
  Call call(backend_, {Role::kTenant, "north", "1"});
  const auto response = simulator_.RunTask(UploadJobPart(call, request));
  ASSERT_EQ(response.status(), absl::OkStatus());
  EXPECT_TRUE(response->stored_parts().contains(0));
  EXPECT_FALSE(response->stored_parts().contains(1));
}

TEST_F(HandlerTest, AStudyListsNoMessageThatOnlyOneStoreHas) {
  v1::SignedStudyMessage message;
  message.set_format_version(studies::kStudyFormatVersion);
  for (const char* path : {"stored", "unacknowledged"}) {
    Put(studies::GetMessageObjectName("north", path), message.SerializeAsString());
  }
  for (const bool has_overflow_group : {false, true}) {
    if (has_overflow_group) tenant_.add_overflow_groups(0);
    Call call(backend_, {Role::kTenant, "north", "1"});
    const auto page = simulator_.RunTask(ListStudyMessages(call, {}));
    ASSERT_EQ(page.status(), absl::OkStatus());
    EXPECT_EQ(page->messages_size(), 1);
  }
}

TEST_F(HandlerTest, APromotionStoresNoInputThatHasChangedInMemory) {
  admission_.mutable_plan()->set_name("plan");
  admission_.set_input_prefix("inputs/");
  v1::SubmitJobRequest request;
  request.mutable_header()->set_job_id(std::string(kJobIdSize, '0'));
  const std::string checksum = ComputeHeldInputChecksum(request.header().job_id(), "payload");
  for (const auto& [payload, stored_count] : {std::pair("qayload", 0), std::pair("payload", 1)}) {
    SubmissionLimiter::Permit permit;
    const absl::Status status = simulator_.RunTask(
        RunCall(RunProvisionalJob, request, HeldPart{Buffer(payload), checksum}, std::ref(permit)));
    EXPECT_EQ(HasErrorCode(status, ErrorCode::kUnavailable), stored_count == 0) << status;
    EXPECT_THAT(simulator_.RunTask(backend_.GetStores().List(0, {.prefix = "inputs/"})).value(),
                testing::SizeIs(stored_count));
  }
}

TEST_F(HandlerTest, RefusesInputsWhileNoStoreGroupIsReachable) {
  Call call(backend_, {Role::kTenant, "north", "1"});
  stores_->failure = MakeError(ErrorCode::kUnavailable, "no quorum");
  simulator_.RunFor(seconds(7));
  EXPECT_TRUE(HasErrorCode(CheckInputCapacity(call), ErrorCode::kUnavailable));
  stores_->failure = absl::OkStatus();
  simulator_.RunFor(seconds(1));
  EXPECT_EQ(CheckInputCapacity(call), absl::OkStatus());
}

TEST_F(HandlerTest, ReportsALinkThatStopsRespondingWithinTwoSeconds) {
  for (const bool is_coordinator_cut : {true, false}) {
    simulator_.RunFor(seconds(5));
    ASSERT_EQ(backend_.CheckLinks("north"), absl::OkStatus());
    simulator_.SetLink("coordinator", "gateway", {.is_blocked = is_coordinator_cut});
    if (!is_coordinator_cut) stores_->latency = seconds(10);
    EXPECT_TRUE(
        simulator_.RunUntil([&] { return !backend_.CheckLinks("north").ok(); }, seconds(2)));
    simulator_.RepairNetwork();
  }
}

TEST_F(HandlerTest, OnlyTheCertificateAndTheTokenDecideWhichJobsMayMerge) {
  admission_.mutable_plan()->set_name("missing");
  const auto get_merge_key = [&](const std::string& serial, bool allows_merging,
                                 const std::string& claimed_key,
                                 const std::string& token = "token") {
    v1::SubmitJobRequest request;
    v1::JobHeader& header = *request.mutable_header();
    header.set_job_id(std::string(kJobIdSize, '0'));
    *header.mutable_identity() = tenant_.current().identity();
    header.set_plan_digest(ComputeDigest("plan"));
    header.set_allows_merging(allows_merging);
    header.set_merge_key(claimed_key);
    header.set_merge_token(token);
    request.set_payload("payload");
    Call call(backend_, {Role::kTenant, "north", serial});
    merge_keys_.clear();
    simulator_.RunTask(IgnoreResult(SubmitJob(call, request)));
    return merge_keys_.at(0);
  };
  const std::string key = get_merge_key("1", true, "");
  EXPECT_NE(key, "");
  EXPECT_EQ(get_merge_key("1", true, "other"), key);
  EXPECT_NE(get_merge_key("2", true, key), key);
  EXPECT_EQ(get_merge_key("1", false, key), "");
  EXPECT_EQ(get_merge_key("1", true, key, ""), "");
  EXPECT_NE(get_merge_key("1", true, key, key), key);
}

TEST_F(HandlerTest, KeyUploadsRarelyListTheEarlierKeysAndStopExactlyAtTheQuota) {
  constexpr int kKeyCount = 1000;
  tenant_.mutable_settings()->set_key_quota_bytes(kKeyCount * 100);
  const v1::GenerationIdentity& identity = tenant_.current().identity();
  stores_->latency = std::chrono::milliseconds(1);
  int listing_count = 0;
  for (int index = 0; index <= kKeyCount; ++index) {
    v1::Manifest record;
    record.set_format_version(kManifestVersion);
    v1::ManifestEntry& key = *record.add_keys();
    key.set_key_digest(ComputeDigest(std::to_string(index)));
    key.mutable_object()->set_size(100);
    const TimePoint start_time = runtime_.GetTime();
    ASSERT_EQ(simulator_.RunTask(CheckKeyQuota(backend_, tenant_, identity, key)).ok(),
              index < kKeyCount);
    listing_count += runtime_.GetTime() > start_time;
    Put(GetManifestEntryPrefix("north", identity.secret_key_id()) + EncodeHex(key.key_digest()),
        record.SerializeAsString());
  }
  EXPECT_LT(listing_count, kKeyCount / 10);
}

}  // namespace
}  // namespace keylease::gateway
