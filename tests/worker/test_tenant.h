// A tenant whose plan, keys and inputs are written directly to a store.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/bound_plan.h"
#include "client/keys/secret_key.h"
#include "compiler/frontend/circuit.h"
#include "keylease/v1/worker.pb.h"
#include "tests/worker/test_store.h"

namespace keylease::test {

// Two dense 16 x 16 layers with a cubic activation between them.
std::string MakeNetworkCircuit();
// Four such layers with activations, whose constants take more memory than any step.
std::string MakeDeepNetworkCircuit();
// One rotation of 16 elements.
std::string MakeRotationCircuit(int steps);
// A rotation, a sum over the batch, and a square of the sum.
std::string MakeBatchSumCircuit();
// A mean over the batch. It has a mask, and its result has no known answer.
std::string MakeMeanCircuit();

struct TestJob {
  v1::JobHeader header;
  // One per part.
  std::vector<v1::ObjectReference> inputs;
  // The cleartext result.
  std::vector<double> expected;
};

struct TenantOptions {
  ckks::Parameters parameters = ckks::Parameters::FromName("model-256").value();
  // Otherwise each key has only the limbs that the plan reads.
  bool has_whole_keys = true;
  // The size of a constant that no stage reads.
  size_t padding_bytes = 0;
};

// Its plan has parts of two chunks.
class TestTenant {
 public:
  TestTenant(TestStore& stores, const std::string& name, const std::string& circuit_json,
             uint64_t generation = 1, const TenantOptions& options = {});
  // For any plan. Its jobs have random residues but equal records, and no `expected` result.
  TestTenant(TestStore& stores, const std::string& name, v1::Plan plan);

  const v1::Plan& GetPlan() const { return *plan_.plan; }
  const v1::Manifest& GetManifest() const { return manifest_; }
  const client::BoundPlan& GetBoundPlan() const { return plan_; }
  const client::SecretKey& GetSecret() const { return *secret_; }
  // The resident size of the plan's slices, of the largest of them, and of the whole keys, all
  // without their uniform halves.
  uint64_t GetSliceBytes() const;
  uint64_t GetLargestSliceBytes() const;
  uint64_t GetWholeKeyBytes() const;
  // The wire size of the plan's slices with their headers.
  uint64_t GetWireSliceBytes() const;

  // Adds a whole key that the plan does not read.
  void AddRotationKey(int steps);
  // Later tasks name this manifest.
  void SetManifest(const v1::Manifest& manifest);

  TestJob CreateJob(size_t record_count) const;
  // A task with a new identifier for the stages [begin, end) of one part, by default all of them.
  // It keeps what later stages read, and has no intermediate sources.
  v1::Task CreateTask(const TestJob& job, uint32_t part_index = 0, int begin = 0,
                      int end = -1) const;
  v1::Prefetch CreatePrefetch() const;
  // Names `peer` as the source of all keys.
  v1::KeySource MakeKeySource(const v1::Peer& peer) const;

  // Expects that the results succeeded and decrypt to the job's cleartext result.
  void ExpectCorrect(const TestJob& job, const std::vector<v1::TaskResult>& results) const;

 private:
  void StorePlanAndKeys(v1::Plan plan, const std::string& name, uint64_t generation,
                        bool has_whole_keys);
  void AddKey(v1::KeySlice slice, bool is_whole = true);
  const ckks::Parameters& GetParameters() const { return secret_->GetContext()->GetParameters(); }

  TestStore& stores_;
  const std::optional<compiler::Circuit> circuit_;
  const std::shared_ptr<const client::SecretKey> secret_;
  client::BoundPlan plan_;
  v1::ObjectReference plan_reference_;
  v1::Manifest manifest_;
  v1::ObjectReference manifest_reference_;
};

// Makes a worker charge about `byte_count` for each step of `plan`, without allocating it.
void SetStepBytes(uint64_t byte_count, v1::Plan& plan);

// Makes `tasks` the members of one batch, if they are started together.
void FormBatch(std::span<v1::Task> tasks, uint32_t merged_plan_index);

// Makes `consumer` read the values that `producer` has kept at `peer`.
void AddSource(const v1::Task& producer, const v1::Peer& peer, v1::Task& consumer);

}  // namespace keylease::test
