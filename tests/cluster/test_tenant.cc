#include "tests/cluster/test_tenant.h"

#include <fmt/format.h>

#include <random>

#include "compiler/frontend/reference.h"

namespace keylease::test {

TestTenant::TestTenant(const TestCluster& cluster, const std::string& name,
                       const std::string& circuit_json, const std::string& parameters_name)
    : circuit_(compiler::ParseCircuit(circuit_json).value()),
      parameters_(ckks::ParameterChoice::FromName(parameters_name).value()),
      client_(client::Client::Open(cluster.CreateTenant(name)).value()) {
  client_->RegisterCircuit(circuit_json).value();
  client_->GetKeyService().Generate(parameters_).value();
}

absl::Status TestTenant::GenerateKeys(bool immediate) const {
  return client_->GetKeyService().Generate(parameters_, {.immediate = immediate}).status();
}

TestBatch TestTenant::EncryptRecords(size_t record_count, const client::EncryptOptions& options) {
  std::mt19937_64 generator(++batch_count_);
  std::uniform_real_distribution<double> distribution(-1, 1);
  std::vector<compiler::Records> inputs(circuit_.input_count);
  client::InputSources sources;
  for (size_t index = 0; index < inputs.size(); ++index) {
    const compiler::CircuitNode& input = circuit_.nodes[index];
    inputs[index].resize(record_count * input.length);
    for (double& value : inputs[index]) value = distribution(generator);
    sources[input.name] = client::MakeMatrixSource(inputs[index], input.length);
  }
  const client::BoundPlan plan = client_->GetPlan(circuit_.name).value();
  const auto batch = client_->Encrypt(plan, sources, options).value();
  return {client::MemoryBatch::Load(*batch).value(),
          compiler::EvaluateCircuit(circuit_, inputs).value().front(), plan.plan->error_bound()};
}

absl::Status TestTenant::VerifyResult(const TestBatch& batch) const {
  KL_ASSIGN_OR_RETURN(const client::JobResult result, GetJobs().Wait(batch.GetJobId()));
  client::ResultRows rows;
  KL_RETURN_IF_ERROR(client_->Decrypt(result, client::MakeCollectingSink(rows)));
  testing::StringMatchResultListener explanation;
  if (testing::ExplainMatchResult(
          testing::Pointwise(testing::DoubleNear(batch.error_bound), batch.expected_values),
          rows.values, &explanation)) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kInternal, "wrong result: " + explanation.str());
}

absl::Status TestTenant::SubmitAndVerify(const TestBatch& batch) const {
  KL_RETURN_IF_ERROR(GetJobs().Submit(batch.ciphertexts).status());
  return VerifyResult(batch);
}

std::vector<std::string> ListNodeNames(const TestCluster& cluster, Role role) {
  std::vector<std::string> names;
  for (const v1::NodeDescription& node : cluster.GetDirectory().GetNodes(role)) {
    names.push_back(node.name());
  }
  return names;
}

std::unique_ptr<BlockingStore> OpenStores(const TestCluster& cluster) {
  v1::TlsFiles files;
  files.set_authority_certificate(cluster.GetScratchDirectory() / "authority.pem");
  files.set_identity(cluster.GetScratchDirectory() / "store-reader.pem");
  cluster.GetDirectory().IssueIdentity({Role::kOperator, "store-reader"}, files).value();
  auto stores = std::make_unique<BlockingStore>(files);
  const v1::ShardRecord shard = cluster.GetClient().GetShard().value().record();
  stores->SetGroups({shard.store_groups().begin(), shard.store_groups().end()});
  return stores;
}

bool WaitUntilArchived(const TestCluster& cluster) {
  return WaitUntil([&] {
    const auto shard = cluster.GetClient().GetShard();
    return shard.ok() && shard->recent_job_count() == shard->open_job_count();
  });
}

}  // namespace keylease::test
