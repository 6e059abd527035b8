// A hospital on a live cluster, for the tests of the promises.
#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/client.h"
#include "tests/support/blocking_store.h"
#include "tests/support/test_cluster.h"
#include "tests/support/wait_until.h"

namespace keylease::test {

// Four features, a logit and a sigmoid.
inline constexpr char kRiskCircuit[] = R"({
  "name": "risk", "max_error": 0.001,
  "inputs": [{"name": "x", "length": 4, "min": -1, "max": 1}],
  "nodes": [
    {"name": "z", "op": "affine", "inputs": ["x"], "weights": [[1.5, -2, 0.5, 1]], "bias": 0.25},
    {"name": "risk", "op": "sigmoid", "inputs": ["z"]}],
  "outputs": ["risk"]})";

MATCHER_P(HasCode, code, std::string(GetErrorCodeName(code))) { return HasErrorCode(arg, code); }

struct TestBatch {
  client::MemoryBatch ciphertexts;
  // Row-major, with the outputs side by side.
  std::vector<double> expected_values;
  double error_bound;

  const std::string& GetJobId() const { return ciphertexts.GetHeader().job_id(); }
  TestBatch CopyWithNewJobId() const {
    return {ciphertexts.CopyWithNewJobId(), expected_values, error_bound};
  }
};

// Failures of the set-up methods throw absl::BadStatusOrAccess.
class TestTenant {
 public:
  // Creates the tenant, registers a circuit with inputs in [-1, 1] and one output, and generates
  // the first keys.
  TestTenant(const TestCluster& cluster, const std::string& name,
             const std::string& circuit_json = kRiskCircuit,
             const std::string& parameters_name = "model-256");

  client::Client& GetClient() const { return *client_; }
  client::JobService& GetJobs() const { return client_->GetJobService(); }

  absl::Status GenerateKeys(bool immediate = false) const;
  // Encrypts seeded random records, which differ from call to call.
  TestBatch EncryptRecords(size_t record_count, const client::EncryptOptions& options = {});

  // Waits for the batch's job. Returns an error unless every value is within the stated bound.
  absl::Status VerifyResult(const TestBatch& batch) const;
  absl::Status SubmitAndVerify(const TestBatch& batch) const;

 private:
  const compiler::Circuit circuit_;
  const ckks::ParameterChoice parameters_;
  const std::unique_ptr<client::Client> client_;
  uint64_t batch_count_ = 0;
};

std::vector<std::string> ListNodeNames(const TestCluster& cluster, Role role);

// Reads the stores directly, with an operator's certificate.
std::unique_ptr<BlockingStore> OpenStores(const TestCluster& cluster);

// Returns once every finished job has left etcd.
bool WaitUntilArchived(const TestCluster& cluster);

}  // namespace keylease::test
