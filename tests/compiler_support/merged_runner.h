// Runs merged tasks in one process, as a worker does.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "client/keys/secret_key.h"
#include "plan/merge/merged_run.h"

namespace keylease::compiler::test {

struct MergedJobs {
  plan::MemberTable table;
  // The members' serialized parts.
  std::vector<std::string> inputs;
};

// Places the jobs as the scheduler would, and draws their seeds. Throws unless all are merged.
MergedJobs MergeJobs(const v1::Plan& plan, const std::vector<v1::JobHeader>& headers,
                     const std::vector<v1::JobPart>& parts);

struct MergedRunnerOptions {
  const plan::LinearCheck* check = nullptr;
  plan::Recorder* recorder = nullptr;
  ckks::EncodingPath encoding_path = ckks::EncodingPath::kDirect;
  // Called after the shared stages, with the run's two tables and values.
  std::function<void(plan::MemberTable&, plan::MemberTable&, plan::ValueMap&)> before_splits;
};

// Generates and caches the keys and constants. The references must outlive it.
class MergedRunner : private plan::ExecutionResources {
 public:
  MergedRunner(const v1::Plan& plan, const client::SecretKey& secret)
      : plan_(plan), secret_(secret), evaluator_(secret.GetContext()) {}

  // Returns each member's result. A failed check is DATA_LOSS. A key or constant that no stage of
  // the merged plan lists is INTERNAL.
  absl::StatusOr<std::vector<absl::StatusOr<v1::JobPart>>> Run(
      const MergedJobs& jobs, const MergedRunnerOptions& options = {});
  // Records a run of `jobs`. Throws if it has no check.
  std::unique_ptr<plan::LinearCheck> BuildCheck(const MergedJobs& jobs);

 private:
  absl::StatusOr<ckks::BoundKey> GetKey(const v1::KeySlice& slice) override;
  absl::StatusOr<std::shared_ptr<const ckks::Plaintext>> GetConstant(
      const v1::PlanConstant& constant) override;
  absl::Status CheckCancellation() override { return absl::OkStatus(); }

  const v1::Plan& plan_;
  const client::SecretKey& secret_;
  const ckks::Evaluator evaluator_;
  std::map<ckks::KeyId, std::pair<std::string, std::shared_ptr<ckks::ResidentKey>>> keys_;
  std::map<std::string, std::shared_ptr<const ckks::Plaintext>> constants_;
  // Of the current run.
  const v1::Plan* merged_plan_ = nullptr;
  plan::Recorder* recorder_ = nullptr;
};

}  // namespace keylease::compiler::test
