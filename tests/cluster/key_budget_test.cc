// P5: a worker stays within its budgets, as it reports them and as the kernel measures them.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <deque>
#include <fstream>
#include <numeric>

#include "client/keys/key_generator.h"
#include "plan/plan.h"
#include "tests/cluster/test_tenant.h"
#include "tests/compiler_support/sample_circuits.h"

namespace keylease::test {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
// Growth beyond an idle worker that no budget covers: connections, plans and partly used pages.
constexpr uint64_t kMaxOverheadBytes = 32 * kMebibyte;
// The default for key budgets of up to three times as much.
constexpr uint64_t kMinDefaultWorkspaceBytes = 64 * kMebibyte;

// A sanitizer's shadow memory and quarantine are part of the resident set.
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
constexpr bool kIsResidentSetMeaningful = false;
#else
constexpr bool kIsResidentSetMeaningful = true;
#endif

uint64_t ReadStatusBytes(uint32_t pid, const std::string& field) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field)) return std::stoull(line.substr(field.size())) * 1024;
  }
  throw std::runtime_error(fmt::format("process {} has ended", pid));
}

uint64_t ReadPeakResidentBytes(uint32_t pid) { return ReadStatusBytes(pid, "VmHWM:"); }

// The sigmoid of a sum of many inputs. Each is a ciphertext that its task must hold.
std::string MakeWideCircuit(size_t input_count) {
  nlohmann::json circuit = {{"name", "wide"}, {"max_error", 0.01}, {"outputs", {"y"}}};
  std::string sum = "x0";
  for (size_t index = 0; index < input_count; ++index) {
    const std::string name = fmt::format("x{}", index);
    circuit["inputs"].push_back({{"name", name}, {"length", 1}, {"min", -1}, {"max", 1}});
    if (index == 0) continue;
    const nlohmann::json operands = nlohmann::json::array({sum, name});
    sum = fmt::format("sum{}", index);
    circuit["nodes"].push_back({{"name", sum}, {"op", "add"}, {"inputs", operands}});
  }
  circuit["nodes"].push_back(
      {{"name", "mean"}, {"op", "affine"}, {"inputs", {sum}}, {"weights", {{4.0 / input_count}}}});
  circuit["nodes"].push_back({{"name", "y"}, {"op", "sigmoid"}, {"inputs", {"mean"}}});
  return circuit.dump();
}

// Three dense layers with cubic activations.
std::string MakeNetworkCircuit() {
  const nlohmann::json layer = compiler::test::MakeDenseNode(32, 32, 1);
  const nlohmann::json activation = {{"op", "polynomial"}, {"coefficients", {0, 1.5, 0, -0.5}}};
  return compiler::test::MakeChainJson(32, -1, 1, {layer, activation, layer, activation, layer});
}

class KeyBudgetTest : public testing::Test {
 protected:
  void StartCluster(const deployment::LocalClusterOptions& options) {
    cluster_ = std::make_unique<TestCluster>(options);
    for (const deployment::NodeReport& worker : GetWorkers()) {
      idle_bytes_by_pid_[worker.status.pid()] = ReadPeakResidentBytes(worker.status.pid());
    }
  }

  std::vector<deployment::NodeReport> GetWorkers() const {
    return cluster_->GetClient().GetNodeReports(cluster_->GetDirectory().GetNodes(Role::kWorker));
  }

  // Submits all batches before it waits for any.
  static void RunAtOnce(const std::vector<std::pair<TestTenant*, TestBatch>>& jobs) {
    for (const auto& [tenant, batch] : jobs) {
      ASSERT_EQ(tenant->GetJobs().Submit(batch.ciphertexts).status(), absl::OkStatus());
    }
    for (const auto& [tenant, batch] : jobs) {
      EXPECT_EQ(tenant->VerifyResult(batch), absl::OkStatus());
    }
  }

  // Also expects that no worker has restarted. Returns the key bytes that all have fetched.
  uint64_t ExpectWithinBudgets() const {
    uint64_t fetched_bytes = 0;
    for (const deployment::NodeReport& worker : GetWorkers()) {
      const v1::NodeDescription& node = worker.description;
      EXPECT_EQ(worker.state, deployment::NodeState::kServing) << node.name();
      EXPECT_LE(worker.status.peak_key_bytes(), node.key_budget_bytes()) << node.name();
      fetched_bytes += worker.status.fetched_key_bytes();
      if (!kIsResidentSetMeaningful) continue;
      const uint64_t workspace_bytes = node.workspace_budget_bytes() > 0
                                           ? node.workspace_budget_bytes()
                                           : kMinDefaultWorkspaceBytes;
      EXPECT_LE(ReadPeakResidentBytes(worker.status.pid()),
                idle_bytes_by_pid_.at(worker.status.pid()) + node.key_budget_bytes() +
                    workspace_bytes + kMaxOverheadBytes)
          << node.name();
    }
    return fetched_bytes;
  }

  std::unique_ptr<TestCluster> cluster_;
  std::map<uint32_t, uint64_t> idle_bytes_by_pid_;
};

class KeyStorageTest : public KeyBudgetTest, public testing::WithParamInterface<const char*> {};

TEST_P(KeyStorageTest, FortyTenantsDemandWholeKeysetsAtOnce) {
  deployment::LocalClusterOptions options{.key_budget_bytes = 24 * kMebibyte,
                                          .workspace_budget_bytes = 8 * kMebibyte};
  options.settings.set_policy("least-loaded");
  (*options.settings.mutable_tuning())["worker.key_storage"] = GetParam();
  StartCluster(options);
  const ckks::Parameters parameters = ckks::Parameters::FromName("model-256").value();
  std::vector<int64_t> steps(10);
  std::iota(steps.begin(), steps.end(), 1);
  const std::vector<v1::KeySlice> whole_keys = client::ListWholeKeys(parameters, steps);

  std::deque<TestTenant> tenants;
  for (int index = 0; index < 40; ++index) {
    const TestTenant& tenant = tenants.emplace_back(*cluster_, fmt::format("tenant-{}", index));
    ASSERT_EQ(tenant.GetClient().GetKeyService().Extend({.slices = whole_keys}).status(),
              absl::OkStatus());
  }
  std::vector<std::pair<TestTenant*, TestBatch>> jobs;
  for (size_t index = 0; index < 3 * tenants.size(); ++index) {
    TestTenant& tenant = tenants[index % tenants.size()];
    jobs.emplace_back(&tenant, tenant.EncryptRecords(10));
  }
  RunAtOnce(jobs);
  // Every keyset passed through a worker: seven times what the two budgets hold when packed.
  EXPECT_GE(ExpectWithinBudgets(),
            tenants.size() * whole_keys.size() * ckks::GetWireKeyBytes(parameters, 16));
}

INSTANTIATE_TEST_SUITE_P(Storages, KeyStorageTest, testing::Values("packed", "seeded", "auto"));

class OversizedJobTest : public KeyBudgetTest, public testing::WithParamInterface<const char*> {};

TEST_P(OversizedJobTest, RunsAlthoughItsKeysExceedOneBudget) {
  constexpr uint64_t kKeyBudgetBytes = kMebibyte;
  deployment::LocalClusterOptions options{.worker_count = 3,
                                          .key_budget_bytes = kKeyBudgetBytes,
                                          .workspace_budget_bytes = 32 * kMebibyte};
  (*options.settings.mutable_tuning())["oversized"] = GetParam();
  StartCluster(options);
  TestTenant tenant(*cluster_, "north", MakeNetworkCircuit(), "model-2048");
  const v1::Manifest manifest = tenant.GetClient().GetKeyService().GetManifest().value();
  const uint64_t packed_bytes = plan::GetKeyBytes(
      ckks::Parameters::FromProto(manifest.parameters()).value(), plan::GetManifestKeys(manifest));
  // Workers need only the seeded form, which is half as large.
  ASSERT_GT(packed_bytes / 2, 2 * kKeyBudgetBytes);
  std::vector<std::pair<TestTenant*, TestBatch>> jobs;
  for (const size_t record_count : {1, 32, 100, 1, 32, 100}) {
    jobs.emplace_back(&tenant, tenant.EncryptRecords(record_count));
  }
  RunAtOnce(jobs);
  ExpectWithinBudgets();
}

INSTANTIATE_TEST_SUITE_P(Modes, OversizedJobTest, testing::Values("split", "stream"));

TEST_F(KeyBudgetTest, AnOperationThatCannotFitIsRefused) {
  StartCluster({.key_budget_bytes = kMebibyte / 8, .workspace_budget_bytes = 32 * kMebibyte});
  TestTenant large_tenant(*cluster_, "north", MakeNetworkCircuit(), "model-2048");
  EXPECT_THAT(large_tenant.SubmitAndVerify(large_tenant.EncryptRecords(1)),
              HasCode(ErrorCode::kExceedsBudget));
  TestTenant small_tenant(*cluster_, "south");
  EXPECT_EQ(small_tenant.SubmitAndVerify(small_tenant.EncryptRecords(1)), absl::OkStatus());
  ExpectWithinBudgets();
}

TEST_F(KeyBudgetTest, ABatchLargerThanTheWorkspaceRunsPartByPart) {
  constexpr uint64_t kWorkspaceBytes = 48 * kMebibyte;
  StartCluster({.worker_count = 1,
                .key_budget_bytes = 16 * kMebibyte,
                .workspace_budget_bytes = kWorkspaceBytes});
  TestTenant tenant(*cluster_, "north", kRiskCircuit, "model-2048");
  const v1::Plan plan = *tenant.GetClient().GetPlan("risk").value().plan;
  const TestBatch batch =
      tenant.EncryptRecords(size_t{10} * plan.chunks_per_part() * plan.records_per_chunk());
  ASSERT_GT(batch.ciphertexts.GetParts()[0].size() * batch.ciphertexts.GetPartCount(),
            kWorkspaceBytes);
  EXPECT_EQ(tenant.SubmitAndVerify(batch), absl::OkStatus());
  ExpectWithinBudgets();
}

TEST_F(KeyBudgetTest, TheDefaultBudgetsHoldUnderAMemoryLimit) {
  constexpr uint64_t kKeyBudgetBytes = 128 * kMebibyte;
  // The limit also counts address space that is mapped but not resident.
  constexpr uint64_t kMaxUnusedMappingBytes = 96 * kMebibyte;
  deployment::LocalClusterOptions options{.worker_count = 1, .key_budget_bytes = kKeyBudgetBytes};
  options.settings.set_policy("least-loaded");
  (*options.settings.mutable_tuning())["worker.key_storage"] = "words";
  StartCluster(options);
  const uint32_t pid = GetWorkers().front().status.pid();
  if (kIsResidentSetMeaningful) {
    const rlim_t byte_count = ReadStatusBytes(pid, "VmData:") + kKeyBudgetBytes +
                              kMinDefaultWorkspaceBytes + kMaxOverheadBytes +
                              kMaxUnusedMappingBytes;
    const rlimit limit{byte_count, byte_count};
    ASSERT_EQ(prlimit(static_cast<pid_t>(pid), RLIMIT_DATA, &limit, nullptr), 0);
  }

  // This policy loads all of a tenant's keys, which nearly fill the key budget.
  TestTenant key_tenant(*cluster_, "north", kRiskCircuit, "model-2048");
  std::vector<int64_t> steps(11);
  std::iota(steps.begin(), steps.end(), 1);
  const ckks::Parameters parameters = ckks::Parameters::FromName("model-2048").value();
  ASSERT_EQ(key_tenant.GetClient()
                .GetKeyService()
                .Extend({.slices = client::ListWholeKeys(parameters, steps)})
                .status(),
            absl::OkStatus());
  ASSERT_EQ(key_tenant.SubmitAndVerify(key_tenant.EncryptRecords(1)), absl::OkStatus());
  const uint64_t key_bytes = GetWorkers().front().status.resident_key_bytes();
  ASSERT_GT(key_bytes, kKeyBudgetBytes * 3 / 4);

  // This task exceeds the workspace, and takes the memory of those keys.
  TestTenant large_tenant(*cluster_, "south", MakeWideCircuit(195), "model-4096");
  EXPECT_EQ(large_tenant.SubmitAndVerify(large_tenant.EncryptRecords(1)), absl::OkStatus());
  EXPECT_LT(GetWorkers().front().status.resident_key_bytes(), key_bytes);
  EXPECT_EQ(key_tenant.SubmitAndVerify(key_tenant.EncryptRecords(1)), absl::OkStatus());
  ExpectWithinBudgets();

  // This one exceeds both budgets together.
  TestTenant excessive_tenant(*cluster_, "east", MakeWideCircuit(500), "model-4096");
  ASSERT_THAT(
      excessive_tenant.GetJobs().Submit(excessive_tenant.EncryptRecords(1).ciphertexts).status(),
      HasCode(ErrorCode::kExceedsBudget));
  EXPECT_EQ(key_tenant.SubmitAndVerify(key_tenant.EncryptRecords(1)), absl::OkStatus());
  ExpectWithinBudgets();
}

}  // namespace
}  // namespace keylease::test
