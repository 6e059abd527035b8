// Which versions of circuits and catalog models run, after deletions, withdrawals and retries.
#include <thread>

#include "absl/strings/str_replace.h"
#include "client/client.h"
#include "operator/operator_session.h"
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"

namespace keylease::cli {
namespace {

using Calls = client::GatewayPool::Calls;
using nlohmann::json;

// For the record 1, the output is FACTOR.
constexpr char kCircuit[] = R"({
  "name": "NAME", "max_error": 0.01,
  "inputs": [{"name": "x", "length": 1, "columns": ["x"], "min": 0, "max": 1}],
  "nodes": [{"name": "y", "op": "affine", "inputs": ["x"], "weights": [[FACTOR]]}],
  "outputs": ["y"]})";

// Unlike kCircuit, it needs a key.
constexpr char kSigmoidCircuit[] = R"({
  "name": "dose", "max_error": 0.01,
  "inputs": [{"name": "x", "length": 1, "columns": ["x"], "min": -6, "max": 6}],
  "nodes": [{"name": "y", "op": "sigmoid", "inputs": ["x"]}],
  "outputs": ["y"]})";

std::string MakeCircuit(int factor, const std::string& name = "dose") {
  return absl::StrReplaceAll(kCircuit, {{"NAME", name}, {"FACTOR", std::to_string(factor)}});
}

class CircuitVersionsTest : public CommandTest {
 protected:
  void SetUp() override {
    for (const int factor : {2, 3, 4})
      WriteText(fmt::format("{}.json", factor), MakeCircuit(factor));
    WriteText("other.json", MakeCircuit(1, "other"));
    WriteText("in.csv", "x\n1\n");
    SetHome(home_);
  }

  json RunAsOperator(const std::string& arguments) const {
    return RunJson(
        fmt::format("{} --cluster '{}'", arguments, cluster_.GetDirectory().GetPath().string()));
  }
  int ReadFactor() const {
    const std::string text = ReadText("out.csv");
    return static_cast<int>(std::lround(std::stod(text.substr(text.find('\n')))));
  }
  int RunCircuit(const std::string& name = "dose") const {
    RunJson("run " + name + " --input in.csv --output out.csv --retry-timeout 20");
    return ReadFactor();
  }
  int SubmitBatch(const std::string& path) const {
    const std::string job_id = RunJson("submit " + path)["job_id"];
    RunJson("job result --output out.csv " + job_id);
    return ReadFactor();
  }
  void EncryptBatch(const std::string& path) const {
    RunJson("encrypt dose --input in.csv --output " + path);
  }

  const test::TestCluster cluster_{{.worker_count = 1}};
  const std::filesystem::path home_ = cluster_.CreateTenant("north");
  const std::unique_ptr<client::Client> client_ = client::Client::Open(home_, {}).value();
  client::GatewayPool& gateways_ = client_->GetGatewayPool();
};

TEST_F(CircuitVersionsTest, ADeletedVersionRunsOnlyAfterItIsRegisteredAgain) {
  RunJson("circuit register 2.json");
  RunJson("keys generate");
  EncryptBatch("first");
  RunJson("circuit register 3.json");
  for (const char* path : {"second", "third"}) EncryptBatch(path);
  RunJson("circuit register 4.json");
  RunJson("circuit register other.json");
  RunJson("circuit delete other");
  EXPECT_EQ(SubmitBatch("second"), 3);

  RunJson("circuit delete dose");
  RunJson("circuit register 4.json");
  for (const char* command : {"submit first", "submit third"}) {
    ExpectFailure(command, "NOT_FOUND", "has been deleted");
  }
  RunJson("circuit register 2.json");
  RunJson("circuit register 4.json");
  EXPECT_EQ(SubmitBatch("first"), 2);
}

TEST_F(CircuitVersionsTest, AnEarlierSubscriptionRunsUntilItsNameIsDeleted) {
  RunAsOperator("catalog publish 2.json");
  RunJson("circuit subscribe dose");
  RunJson("keys generate");
  for (const char* path : {"first", "second"}) EncryptBatch(path);
  const client::BoundPlan plan = client_->GetPlan("dose").value();
  RunAsOperator("catalog publish 3.json");
  RunJson("circuit subscribe dose");
  RunJson("circuit register other.json");
  RunJson("circuit delete other");
  // A scorer asks for its version's plan in this way.
  const auto refresh = [&] {
    return client_->GetCurrentPlan(plan, std::chrono::steady_clock::now()).status();
  };
  EXPECT_EQ(refresh(), absl::OkStatus());
  EXPECT_EQ(SubmitBatch("first"), 2);

  RunJson("circuit delete dose");
  RunJson("circuit subscribe dose");
  EXPECT_TRUE(HasErrorCode(refresh(), ErrorCode::kNotFound));
  ExpectFailure("submit second", "NOT_FOUND", "has been deleted");
}

TEST_F(CircuitVersionsTest, ADelayedAttemptOfACircuitChangeUndoesNoLaterOne) {
  v1::RegisterCircuitRequest registration;
  registration.set_circuit_json(MakeCircuit(2));
  registration.set_request_id(1);
  const auto send_registration = [&] {
    ASSERT_EQ(gateways_.Call(&Calls::RegisterCircuit, registration).status(), absl::OkStatus());
  };
  send_registration();
  RunJson("keys generate");
  EncryptBatch("batch");
  RunJson("circuit register 3.json");
  send_registration();
  EXPECT_EQ(RunCircuit(), 3);

  v1::DeleteCircuitRequest deletion;
  deletion.set_circuit_name("dose");
  deletion.set_request_id(2);
  ASSERT_TRUE(gateways_.Call(&Calls::DeleteCircuit, deletion).ok());
  send_registration();
  EXPECT_THAT(client_->GetTenant()->circuit_names(), testing::IsEmpty());
  RunJson("circuit register 4.json");
  ASSERT_TRUE(gateways_.Call(&Calls::DeleteCircuit, deletion).ok());
  EXPECT_EQ(RunCircuit(), 4);
  ExpectFailure("submit batch", "NOT_FOUND");
}

TEST_F(CircuitVersionsTest, AnAbandonedCallThatArrivesLateUndoesNoLaterChange) {
  RunAsOperator("catalog publish 4.json");
  RunJson("circuit register 2.json");
  RunJson("keys generate");
  const uint64_t revision = client_->GetTenant()->circuit_revision();
  v1::RegisterCircuitRequest registration;
  registration.set_circuit_json(MakeCircuit(2));
  registration.set_seen_circuit_revision(revision);
  v1::DeleteCircuitRequest deletion;
  deletion.set_circuit_name("dose");
  deletion.set_seen_circuit_revision(revision);
  v1::ModelSelector subscription;
  subscription.set_name("dose");
  subscription.set_seen_circuit_revision(revision);
  RunJson("circuit register 3.json");
  for (const absl::Status& status :
       {gateways_.Call(&Calls::RegisterCircuit, registration).status(),
        gateways_.Call(&Calls::SubscribeCircuit, subscription).status(),
        gateways_.Call(&Calls::DeleteCircuit, deletion).status()}) {
    EXPECT_TRUE(HasErrorCode(status, ErrorCode::kFailedPrecondition)) << status;
  }
  EXPECT_EQ(RunCircuit(), 3);
}

TEST_F(CircuitVersionsTest, ConcurrentRegistrationsOfOneNameAllSucceed) {
  std::vector<std::jthread> threads;
  threads.reserve(8);
  for (int factor = 1; factor <= 8; ++factor) {
    threads.emplace_back([this, factor] {
      EXPECT_EQ(client_->RegisterCircuit(MakeCircuit(factor)).status(), absl::OkStatus());
    });
  }
}

TEST_F(CircuitVersionsTest, ADelayedAttemptOfACatalogChangeUndoesNoLaterOne) {
  const OperatorSession session = OperatorSession::Open(cluster_.GetDirectory().GetPath()).value();
  RunAsOperator("catalog publish other.json");
  v1::PublishModelRequest publication;
  publication.set_circuit_json(MakeCircuit(2));
  publication.set_request_id(1);
  v1::ModelSelector selector;
  selector.set_name("dose");
  selector.set_request_id(2);
  ASSERT_EQ(session.gateways->Call(&Calls::PublishModel, publication)->version(), 1);
  ASSERT_TRUE(gateways_.Call(&Calls::SubscribeCircuit, selector).ok());
  ASSERT_TRUE(session.gateways->Call(&Calls::WithdrawModel, selector).ok());
  RunAsOperator("catalog publish 3.json");
  RunJson("circuit register 4.json");
  RunJson("keys generate");

  EXPECT_EQ(session.gateways->Call(&Calls::PublishModel, publication)->version(), 1);
  EXPECT_TRUE(session.gateways->Call(&Calls::WithdrawModel, selector).ok());
  EXPECT_TRUE(gateways_.Call(&Calls::SubscribeCircuit, selector).ok());
  EXPECT_EQ(RunCircuit(), 4);
  EXPECT_EQ(RunJson("circuit subscribe dose")["version"], 2);
}

TEST_F(CircuitVersionsTest, APendingVersionNeedsKeysAndNoFurtherRegistration) {
  WriteText("keyed.json", kSigmoidCircuit);
  RunJson("circuit register 2.json");
  RunJson("keys generate");
  ExpectFailure("run keyed.json --input in.csv --output out.csv", "MISSING_KEY",
                "register this version first");
  const std::string reason = RunJson("circuit register keyed.json")["not_ready_reason"];
  EXPECT_THAT(reason, testing::HasSubstr("keys extend"));
  EXPECT_THAT(reason, testing::Not(testing::HasSubstr("register this version")));
  RunJson("keys extend");
  EXPECT_EQ(RunCircuit(), 1);
}

TEST_F(CircuitVersionsTest, ANewGenerationDoesNotActivateAWithdrawnVersion) {
  WriteText("keyed.json", kSigmoidCircuit);
  RunAsOperator("catalog publish 2.json");
  RunJson("circuit subscribe dose");
  RunJson("keys generate");
  RunAsOperator("catalog publish keyed.json");
  ASSERT_EQ(RunJson("circuit subscribe dose")["pending"], true);
  RunAsOperator("catalog withdraw dose --version 2");
  // Another circuit needs the same keys.
  WriteText("same.json", absl::StrReplaceAll(kSigmoidCircuit, {{"dose", "same"}}));
  RunJson("circuit register same.json");
  EXPECT_THAT(RunJson("keys generate")["skipped_circuit_errors"].dump(),
              testing::HasSubstr("withdrawn"));
  EXPECT_EQ(RunCircuit(), 2);
}

TEST_F(CircuitVersionsTest, AWithdrawalCoversTheVersionsWithTheSameContent) {
  for (const char* path : {"2.json", "3.json", "2.json"}) {
    RunAsOperator(std::string("catalog publish ") + path);
  }
  RunJson("circuit subscribe dose");
  RunJson("keys generate");
  RunAsOperator("catalog withdraw dose --version 3");
  ExpectFailure("run dose --input in.csv --output out.csv", "NOT_FOUND", "withdrawn");
  // Repeating the withdrawal spares a later publication.
  RunAsOperator("catalog publish 2.json");
  RunAsOperator("catalog withdraw dose --version 3");
  EXPECT_EQ(RunCircuit(), 2);
}

TEST_F(CircuitVersionsTest, ARefusedSubmissionHoldsNoQuota) {
  RunAsOperator("tenant update north --quota 1");
  RunAsOperator("catalog publish 2.json");
  RunJson("circuit subscribe dose");
  RunJson("circuit register other.json");
  RunJson("keys generate");
  EncryptBatch("batch");
  RunAsOperator("catalog withdraw dose");
  ExpectFailure("submit batch", "NOT_FOUND", "withdrawn");
  EXPECT_EQ(RunCircuit("other"), 1);

  const client::BoundPlan plan = client_->GetPlan("other").value();
  v1::SubmitJobRequest submission;
  *submission.mutable_header()->mutable_identity() = plan.identity;
  submission.mutable_header()->set_plan_digest(plan.digest);
  submission.mutable_header()->set_record_count(1);
  for (const char* payload : {"", "not a job part"}) {
    submission.mutable_header()->set_job_id(GenerateJobId());
    submission.set_payload(payload);
    EXPECT_FALSE(gateways_.Call(&Calls::SubmitJob, submission).ok());
    EXPECT_EQ(RunCircuit("other"), 1);
  }
}

TEST_F(CircuitVersionsTest, AnUnchangedCircuitIsChargedOnce) {
  RunAsOperator("tenant update north --circuit-quota 3MB");
  for (int round = 0; round < 4; ++round) {
    RunJson("circuit register 2.json");
    RunJson("circuit register other.json");
    RunJson("circuit delete other");
  }
  EXPECT_THAT(client_->GetTenant()->circuit_names(), testing::ElementsAre("dose"));
}

}  // namespace
}  // namespace keylease::cli
