// Encrypts, bootstraps and decrypts in one process, with the client's keys and the plan executor.
#pragma once

#include <map>
#include <random>

#include "ckks/bootstrap/bootstrap_design.h"
#include "client/keys/secret_key.h"
#include "plan/executor.h"

namespace keylease::bench {

// Holds a secret key, and caches the keys and constants that it has made. Methods throw on failure.
class BootstrapRunner : private plan::ExecutionResources {
 public:
  BootstrapRunner(std::shared_ptr<const ckks::Context> context, ckks::KeyStorage key_storage,
                  const client::SecretSeed& seed = client::SecretSeed::Generate());

  // Makes the keys and constants of the design that the other methods then use.
  void Prepare(const ckks::BootstrapDesign& design);
  const v1::Plan& GetPlan() const { return plan_; }

  // One vector of slots per operand.
  plan::ValueMap Encrypt(const std::vector<client::Slots>& operands) const;
  // Runs consecutive stages, which read `values`, and adds what they yield.
  void RunStages(const ckks::Evaluator& evaluator, size_t begin, size_t end,
                 plan::ValueMap& values);
  // Per slot of all operands, the result less the exact function of the decrypted operand.
  client::Slots ComputeErrors(const plan::ValueMap& values) const;

 private:
  absl::StatusOr<ckks::BoundKey> GetKey(const v1::KeySlice& slice) override;
  absl::StatusOr<std::shared_ptr<const ckks::Plaintext>> GetConstant(
      const v1::PlanConstant& constant) override;
  absl::Status CheckCancellation() override { return absl::OkStatus(); }

  const std::shared_ptr<const ckks::Context> context_;
  const ckks::KeyStorage key_storage_;
  const client::SecretKey secret_;
  std::map<ckks::KeyId, ckks::BoundKey> keys_;
  // By digest.
  std::map<std::string, std::shared_ptr<const ckks::Plaintext>> constants_;
  ckks::BootstrapDesign design_;
  v1::Plan plan_;
};

// Operands up to ckks::kMaxBootstrapOperand in both parts. By `kind` modulo 3, they are uniform,
// random corners or one corner.
std::vector<client::Slots> DrawBootstrapOperands(size_t operand_count, size_t slot_count,
                                                 size_t kind, std::mt19937_64& random);

}  // namespace keylease::bench
