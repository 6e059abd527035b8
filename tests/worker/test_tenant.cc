#include "tests/worker/test_tenant.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>

#include "base/format_version.h"
#include "client/keys/key_generator.h"
#include "client/records/batch_encryptor.h"
#include "client/records/result_decryptor.h"
#include "compiler/compiler.h"
#include "compiler/frontend/reference.h"
#include "plan/plan.h"
#include "tenancy/object_names.h"

namespace keylease::test {
namespace {

using nlohmann::json;

constexpr size_t kVectorLength = 16;
constexpr uint32_t kChunksPerPart = 2;

std::vector<double> DrawNumbers(size_t count, double magnitude, uint64_t seed) {
  std::mt19937_64 generator(seed);
  std::uniform_real_distribution<double> distribution(-magnitude, magnitude);
  std::vector<double> numbers(count);
  for (double& number : numbers) number = distribution(generator);
  return numbers;
}

json MakeDenseLayer(const std::string& name, const std::string& input, uint64_t seed) {
  json weights;
  for (size_t row = 0; row < kVectorLength; ++row) {
    weights.push_back(DrawNumbers(kVectorLength, 0.12, seed + row));
  }
  return {{"name", name}, {"op", "affine"}, {"inputs", {input}}, {"weights", weights}};
}

// The last node is the output.
json MakeCircuit(const json& nodes) {
  return {{"name", "test"},
          {"max_error", 0.001},
          {"inputs", {{{"name", "x"}, {"length", kVectorLength}, {"min", -1}, {"max", 1}}}},
          {"nodes", nodes},
          {"outputs", {nodes.back()["name"]}}};
}

json MakeRotation(int steps) {
  return {{"name", "rotated"}, {"op", "rotate"}, {"inputs", {"x"}}, {"steps", steps}};
}

uint64_t GetNextId() {
  static uint64_t last_id = 0;
  return ++last_id;
}

uint64_t GetSeededBytes(const ckks::Parameters& parameters, std::span<const v1::KeySlice> slices) {
  uint64_t byte_count = 0;
  for (const v1::KeySlice& slice : slices) {
    byte_count += ckks::GetWireKeyBytes(parameters, slice.limb_count());
  }
  return byte_count;
}

}  // namespace

std::string MakeNetworkCircuit() {
  const json activation = {{"name", "activation"},
                           {"op", "polynomial"},
                           {"inputs", {"hidden"}},
                           {"coefficients", {0, 1.5, 0, -0.5}}};
  return MakeCircuit({MakeDenseLayer("hidden", "x", 100), activation,
                      MakeDenseLayer("y", "activation", 200)})
      .dump();
}

std::string MakeDeepNetworkCircuit() {
  json nodes = json::array();
  std::string input = "x";
  for (int layer = 0; layer < 3; ++layer) {
    const std::string hidden = "hidden" + std::to_string(layer);
    nodes.push_back(MakeDenseLayer(hidden, input, 100 * (layer + 1)));
    input = "square" + std::to_string(layer);
    nodes.push_back({{"name", input}, {"op", "multiply"}, {"inputs", {hidden, hidden}}});
  }
  nodes.push_back(MakeDenseLayer("y", input, 400));
  return MakeCircuit(nodes).dump();
}

std::string MakeRotationCircuit(int steps) {
  return MakeCircuit(json::array({MakeRotation(steps)})).dump();
}

std::string MakeMeanCircuit() {
  return R"({
    "name": "mean", "max_records": 400, "max_error": 0.01,
    "inputs": [{"name": "x", "length": 16, "min": -1, "max": 1}],
    "nodes": [{"name": "y", "op": "mean_records", "inputs": ["x"]}],
    "outputs": ["y"]})";
}

std::string MakeBatchSumCircuit() {
  json circuit = MakeCircuit(
      {MakeRotation(3),
       {{"name", "total"}, {"op", "sum_records"}, {"inputs", {"rotated"}}},
       {{"name", "y"}, {"op", "multiply"}, {"inputs", json::array({"total", "total"})}}});
  circuit["max_records"] = 400;
  return circuit.dump();
}

TestTenant::TestTenant(TestStore& stores, const std::string& name, const std::string& circuit_json,
                       uint64_t generation, const TenantOptions& options)
    : stores_(stores),
      circuit_(compiler::ParseCircuit(circuit_json).value()),
      secret_(std::make_shared<client::SecretKey>(ckks::Context::Get(options.parameters))) {
  v1::Plan plan =
      compiler::Compile(*circuit_, GetParameters(), {.key_form = compiler::KeyForm::kChain})
          .value();
  plan.set_max_records(std::min<uint64_t>(plan.max_records(), 1000));
  if (options.padding_bytes > 0) {
    plan.add_constants()->mutable_values()->Resize(options.padding_bytes / sizeof(double),
                                                   generation);
  }
  StorePlanAndKeys(std::move(plan), name, generation, options.has_whole_keys);
}

TestTenant::TestTenant(TestStore& stores, const std::string& name, v1::Plan plan)
    : stores_(stores),
      secret_(std::make_shared<client::SecretKey>(
          ckks::Context::FromProto(plan.parameters()).value())) {
  for (v1::PlanInput& input : *plan.mutable_inputs()) {
    input.clear_preprocessing();
    input.clear_resolution();
  }
  StorePlanAndKeys(std::move(plan), name, 1, /*has_whole_keys=*/false);
}

void TestTenant::StorePlanAndKeys(v1::Plan plan, const std::string& name, uint64_t generation,
                                  bool has_whole_keys) {
  plan.set_chunks_per_part(kChunksPerPart);
  const std::string plan_bytes = plan.SerializeAsString();
  // Only `auto` has the real ring.
  const ckks::ParameterChoice choice =
      GetParameters().IsRealRing() ? ckks::ParameterChoice() : GetParameters();
  v1::GenerationIdentity identity = secret_->MakeIdentity(name, generation);
  identity.set_parameters_digest(choice.GetDigest());
  plan_ = client::BoundPlan::Parse(plan_bytes, identity).value();
  plan_reference_ = stores_.Put(plan_bytes);

  manifest_.set_format_version(kManifestVersion);
  *manifest_.mutable_identity() = plan_.identity;
  *manifest_.mutable_parameters() = choice.ToProto();
  SetManifest(manifest_);
  for (const v1::KeySlice& slice : plan::GetRequiredKeys(plan)) AddKey(slice, has_whole_keys);
}

void TestTenant::AddKey(v1::KeySlice slice, bool is_whole) {
  if (is_whole) slice.set_limb_count(GetParameters().GetMaxLimbCount());
  const client::SecretKey target(secret_->GetContext());
  ckks::SerializedKey key = client::GenerateKey(*secret_, plan_.identity, slice,
                                                slice.target().empty() ? nullptr : &target)
                                .value();
  *key.entry.mutable_object() = stores_.Put(key.bytes);
  v1::Manifest manifest = manifest_;
  *manifest.add_keys() = key.entry;
  SetManifest(manifest);
}

void TestTenant::AddRotationKey(int steps) {
  v1::KeySlice slice;
  slice.set_role(v1::KEY_ROLE_ROTATION);
  slice.set_galois_element(GetParameters().GetGaloisElement(steps));
  AddKey(slice);
}

void TestTenant::SetManifest(const v1::Manifest& manifest) {
  manifest_ = manifest;
  manifest_reference_ = stores_.Put(manifest.SerializeAsString());
}

uint64_t TestTenant::GetSliceBytes() const {
  return GetSeededBytes(GetParameters(), plan::GetRequiredKeys(GetPlan()));
}

uint64_t TestTenant::GetLargestSliceBytes() const {
  uint64_t largest_bytes = 0;
  for (const v1::KeySlice& slice : plan::GetRequiredKeys(GetPlan())) {
    largest_bytes = std::max(largest_bytes, GetSeededBytes(GetParameters(), {&slice, 1}));
  }
  return largest_bytes;
}

uint64_t TestTenant::GetWholeKeyBytes() const {
  return GetSeededBytes(GetParameters(), plan::GetManifestKeys(manifest_));
}

uint64_t TestTenant::GetWireSliceBytes() const {
  uint64_t byte_count = 0;
  for (const v1::KeySlice& slice : plan::GetRequiredKeys(GetPlan())) {
    byte_count += ckks::FindKey(manifest_, slice).value()->header_size() +
                  ckks::GetWireKeyBytes(GetParameters(), slice.limb_count());
  }
  return byte_count;
}

TestJob TestTenant::CreateJob(size_t record_count) const {
  std::vector<std::vector<double>> inputs(GetPlan().inputs_size());
  client::InputSources sources;
  for (size_t index = 0; index < inputs.size(); ++index) {
    const v1::PlanInput& input = GetPlan().inputs(index);
    std::vector<double>& records = inputs[index];
    if (circuit_) records = DrawNumbers(record_count * kVectorLength, 1, GetNextId());
    while (records.size() < record_count * input.minimum_size()) {
      records.insert(records.end(), input.minimum().begin(), input.minimum().end());
    }
    sources[input.name()] = client::MakeMatrixSource(records, input.minimum_size());
  }
  const auto batch = client::EncryptBatch(plan_, secret_, sources, {.thread_count = 1}).value();
  TestJob job{batch->GetHeader()};
  if (circuit_) job.expected = compiler::EvaluateCircuit(*circuit_, inputs).value()[0];
  const client::MemoryBatch loaded = client::MemoryBatch::Load(*batch).value();
  for (const std::string& part : loaded.GetParts()) job.inputs.push_back(stores_.Put(part));
  return job;
}

v1::Task TestTenant::CreateTask(const TestJob& job, uint32_t part_index, int begin, int end) const {
  const v1::Plan& plan = GetPlan();
  if (end < 0) end = plan.stages_size();
  v1::Task task;
  task.set_task_id(GetNextId());
  task.set_rank(task.task_id());
  *task.mutable_header() = job.header;
  *task.mutable_plan() = plan_reference_;
  *task.mutable_manifest() = manifest_reference_;
  task.set_part_index(part_index);
  if (!plan.stages(begin).is_per_batch()) *task.mutable_input() = job.inputs[part_index];
  if (end == plan.stages_size()) {
    task.set_result_name(fmt::format(
        "{}{}", GetResultPrefix(plan_.identity.tenant(), job.header.job_id()), task.task_id()));
  }

  std::set<uint32_t> later_inputs;
  for (int index = end; index < plan.stages_size(); ++index) {
    const auto& values = plan.stages(index).input_values();
    later_inputs.insert(values.begin(), values.end());
  }
  for (int index = begin; index < end; ++index) {
    task.add_stages(index);
    for (const uint32_t value : plan.stages(index).output_values()) {
      if (later_inputs.contains(value)) task.add_kept_values(value);
    }
  }
  return task;
}

v1::Prefetch TestTenant::CreatePrefetch() const {
  v1::Prefetch prefetch;
  prefetch.set_prefetch_id(GetNextId());
  *prefetch.mutable_identity() = plan_.identity;
  *prefetch.mutable_manifest() = manifest_reference_;
  *prefetch.mutable_plan() = plan_reference_;
  for (const v1::KeySlice& slice : plan::GetRequiredKeys(GetPlan())) {
    *prefetch.add_keys() = slice;
  }
  for (int index = 0; index < GetPlan().stages_size(); ++index) prefetch.add_stages(index);
  return prefetch;
}

v1::KeySource TestTenant::MakeKeySource(const v1::Peer& peer) const {
  v1::KeySource source;
  *source.mutable_peer() = peer;
  for (const v1::ManifestEntry& entry : manifest_.keys()) {
    source.add_key_digests(entry.key_digest());
  }
  return source;
}

void TestTenant::ExpectCorrect(const TestJob& job,
                               const std::vector<v1::TaskResult>& results) const {
  std::vector<double> actual;
  for (size_t index = 0; index < results.size(); ++index) {
    ASSERT_FALSE(results[index].trace().has_error()) << results[index].DebugString();
    const absl::StatusOr<client::ResultRows> rows = client::DecryptResultPart(
        plan_, {secret_}, job.header, index, stores_.GetContent(results[index].result()), 1);
    ASSERT_TRUE(rows.ok()) << rows.status();
    actual.insert(actual.end(), rows->values.begin(), rows->values.end());
  }
  EXPECT_THAT(actual,
              testing::Pointwise(testing::DoubleNear(GetPlan().error_bound()), job.expected));
}

void SetStepBytes(uint64_t byte_count, v1::Plan& plan) {
  for (v1::Stage& stage : *plan.mutable_stages()) {
    stage.set_workspace_bytes(byte_count);
    // A worker takes the smaller of the stated figure and its own count of these values.
    for (const v1::Instruction& instruction : stage.instructions()) {
      const uint32_t value = instruction.results(0);
      if (std::ranges::count(stage.output_values(), value) > 0) continue;
      plan.mutable_values(value)->set_memory_bytes(byte_count);
    }
  }
}

void FormBatch(std::span<v1::Task> tasks, uint32_t merged_plan_index) {
  for (v1::Task& task : tasks) {
    task.mutable_header()->set_merge_key("client");
    task.mutable_batch()->set_task_id(tasks.front().task_id());
    task.mutable_batch()->set_merged_plan_index(merged_plan_index);
  }
}

void AddSource(const v1::Task& producer, const v1::Peer& peer, v1::Task& consumer) {
  v1::IntermediateSource& source = *consumer.add_intermediates();
  source.set_task_id(producer.task_id());
  *source.mutable_peer() = peer;
  *source.mutable_values() = producer.kept_values();
}

}  // namespace keylease::test
