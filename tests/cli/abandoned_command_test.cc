// The request of an operator's command that has failed, when it arrives after a later command.
#include "ledger/certificate_set.h"
#include "net/grpc/unary_call.h"
#include "net/node.h"
#include "operator/operator_session.h"
#include "tenancy/tenant_id.h"
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"

namespace keylease::cli {
namespace {

using Calls = client::GatewayPool::Calls;
using Stub = v1::Operator::Stub;

class AbandonedCommandTest : public CommandTest {
 protected:
  AbandonedCommandTest() { std::filesystem::create_directory_symlink(path_, GetPath("c")); }

  // Returns the leader's response.
  template <typename Method, typename Request>
  absl::Status SendLate(Method method, const Request& request) const {
    const TlsContext tls = TlsContext::Load(cluster_.GetDirectory().GetOperatorTlsFiles()).value();
    const std::string name = cluster_.GetClient().GetShard().value().coordinator();
    const Endpoint endpoint = GetEndpoint(cluster_.GetDirectory().FindNode(name).value());
    return CallUnary(*v1::Operator::NewStub(tls.CreateChannel(endpoint)), method, request,
                     std::chrono::seconds(60))
        .status();
  }

  v1::TenantRecord ReadTenant(const std::string& name = "north") const {
    return cluster_.GetClient().ReadTenantOrDefault(name).value();
  }

  template <typename Request>
  Request MakeTenantRequest() const {
    Request request;
    request.set_name("north");
    request.set_seen_operator_revision(ReadTenant().operator_revision());
    return request;
  }

  static void ExpectRefusal(const absl::Status& status) {
    EXPECT_TRUE(HasErrorCode(status, ErrorCode::kFailedPrecondition)) << status;
  }

  const test::TestCluster cluster_{{.worker_count = 1, .shard_count = 2}};
  const std::filesystem::path path_ = cluster_.GetDirectory().GetPath();
};

// The later commands also confirm the present state, which changes nothing else.
TEST_F(AbandonedCommandTest, ALateChangeOfATenantUndoesNoLaterOne) {
  std::filesystem::create_directory_symlink(cluster_.CreateTenant("north"), GetPath("north"));
  for (int repetition = 0; repetition < 2; ++repetition) {
    auto update = MakeTenantRequest<v1::UpdateTenantRequest>();
    update.mutable_settings()->set_retention_s(1);
    RunJson("tenant update north --cluster c --retention 3600");
    ExpectRefusal(SendLate(&Stub::UpdateTenant, update));
    EXPECT_EQ(ReadTenant().settings().retention_s(), 3600);

    auto move = MakeTenantRequest<v1::MoveTenantRequest>();
    move.set_shard(GetShardName(1));
    RunJson("tenant move north --cluster c --shard 0");
    ExpectRefusal(SendLate(&Stub::MoveTenant, move));
    EXPECT_EQ(cluster_.GetClient().GetShard().value().tenant_shards().at("north"), GetShardName(0));
  }
  auto deletion = MakeTenantRequest<v1::UpdateTenantRequest>();
  deletion.set_delete_tenant(true);
  auto revocation = MakeTenantRequest<v1::UpdateTenantRequest>();
  revocation.mutable_certificate_set()->add_revoked_serials(ledger::GenerateBulkRevocation());
  RunJson("tenant create north --cluster c --home north");
  ExpectRefusal(SendLate(&Stub::UpdateTenant, deletion));
  ExpectRefusal(SendLate(&Stub::UpdateTenant, revocation));
  EXPECT_EQ(ReadTenant().name(), "north");
}

TEST_F(AbandonedCommandTest, ARepeatedRequestLogsACertificateOnce) {
  cluster_.CreateTenant("north");
  v1::UpdateTenantRequest request;
  request.set_name("north");
  request.mutable_issued_certificate()->set_serial(0x8123abcd8123abcd);
  for (int repetition = 0; repetition < 2; ++repetition) {
    test::ThrowIfError(cluster_.GetClient().UpdateTenant(request).status());
  }
  const nlohmann::json events = RunJson("audit list --cluster c")["events"];
  const auto is_issue = [](const nlohmann::json& event) {
    return event["target"] == "8123abcd8123abcd";
  };
  EXPECT_EQ(std::count_if(events.begin(), events.end(), is_issue), 1);
}

TEST_F(AbandonedCommandTest, ALateDrainOrUndrainUndoesNoLaterOne) {
  for (const bool is_draining : {false, true}) {
    v1::SetWorkerDrainingRequest request;
    request.set_worker("worker-0");
    request.set_draining(!is_draining);
    request.set_seen_operator_revision(
        cluster_.GetClient().GetShard().value().record().operator_revision());
    RunJson(is_draining ? "cluster drain c worker-0" : "cluster undrain c worker-0");
    ExpectRefusal(SendLate(&Stub::SetWorkerDraining, request));
    EXPECT_EQ(cluster_.GetClient().GetShard().value().record().draining_workers_size(),
              is_draining ? 1 : 0);
  }
}

TEST_F(AbandonedCommandTest, ALatePublicationOrWithdrawalUndoesNoLaterOne) {
  const OperatorSession session = OperatorSession::Open(path_).value();
  WriteText("score.json", kScoreCircuit);
  RunJson("catalog publish score.json --cluster c");
  v1::ModelSelector withdrawal;
  withdrawal.set_name("score");
  withdrawal.set_seen_circuit_revision(ReadTenant(kCatalogTenantId).circuit_revision());
  RunJson("catalog publish score.json --cluster c");
  ExpectRefusal(session.gateways->Call(&Calls::WithdrawModel, withdrawal).status());
  EXPECT_EQ(RunJson("catalog list --cluster c")["models"].size(), 1);

  for (int repetition = 0; repetition < 2; ++repetition) {
    v1::PublishModelRequest publication;
    publication.set_circuit_json(kScoreCircuit);
    publication.set_seen_circuit_revision(ReadTenant(kCatalogTenantId).circuit_revision());
    RunJson("catalog withdraw score --cluster c");
    ExpectRefusal(session.gateways->Call(&Calls::PublishModel, publication).status());
    EXPECT_EQ(RunJson("catalog list --cluster c")["models"].size(), 0);
  }
}

}  // namespace
}  // namespace keylease::cli
