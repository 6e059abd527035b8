#include "tests/compiler_support/merged_runner.h"

#include <random>

#include "base/digest.h"
#include "base/status.h"
#include "client/keys/key_generator.h"
#include "plan/check/check_builder.h"
#include "plan/merge/merge_group.h"
#include "plan/plan.h"

namespace keylease::compiler::test {

MergedJobs MergeJobs(const v1::Plan& plan, const std::vector<v1::JobHeader>& headers,
                     const std::vector<v1::JobPart>& parts) {
  static uint64_t seed_count = 0;
  const plan::MergeRules rules(plan);
  plan::MergeGroup group(rules);
  for (const v1::JobHeader& header : headers) group.TryAdd(header);
  const plan::MergeLayout layout = group.SelectLayout().value();
  if (layout.position_indexes.size() != headers.size()) {
    throw std::runtime_error("the layout does not have all jobs");
  }
  MergedJobs jobs{.table = {layout.merged_plan_index}};
  for (size_t index = 0; index < headers.size(); ++index) {
    const std::string& input = jobs.inputs.emplace_back(parts[index].SerializeAsString());
    jobs.table.members.push_back({headers[index], ComputeDigest(input),
                                  layout.position_indexes[index], std::to_string(++seed_count)});
  }
  return jobs;
}

absl::StatusOr<std::vector<absl::StatusOr<v1::JobPart>>> MergedRunner::Run(
    const MergedJobs& jobs, const MergedRunnerOptions& options) {
  merged_plan_ = &plan_.merged_plans(jobs.table.merged_plan_index);
  recorder_ = options.recorder;
  std::optional<plan::CheckedRun> checked_run;
  if (options.check) checked_run.emplace(evaluator_.GetContext(), *merged_plan_, *options.check, 0);
  std::array tables = {jobs.table, jobs.table};
  plan::MergedRun run(evaluator_, plan_, *merged_plan_,
                      {tables.data(), &tables[1], options.encoding_path, options.recorder,
                       checked_run ? &*checked_run : nullptr});
  for (size_t index = 0; index < jobs.inputs.size(); ++index) {
    KL_RETURN_IF_ERROR(run.AddMember(index, jobs.inputs[index], *this));
  }
  KL_ASSIGN_OR_RETURN(const plan::ValueMap sums, run.FinishMembers(*this));
  std::vector<uint32_t> stages;
  for (int index = 0; index < merged_plan_->stages_size(); ++index) {
    if (merged_plan_->stages(index).is_per_batch()) stages.push_back(index);
  }
  KL_ASSIGN_OR_RETURN(plan::ValueMap values,
                      plan::ExecuteStages(evaluator_, *merged_plan_, stages, sums, 1, *this));
  if (options.before_splits) options.before_splits(tables[0], tables[1], values);
  std::vector<absl::StatusOr<v1::JobPart>> results;
  bool are_copies_equal = true;
  for (size_t index = 0; index < jobs.inputs.size(); ++index) {
    if (!run.GetMemberStatus(index).ok()) {
      results.emplace_back(run.GetMemberStatus(index));
      continue;
    }
    KL_ASSIGN_OR_RETURN(const std::vector<v1::JobPart> copies, run.SplitResult(index, values));
    are_copies_equal &= copies.front().SerializeAsString() == copies.back().SerializeAsString();
    results.emplace_back(copies.back());
  }
  if (!are_copies_equal || (checked_run && !checked_run->HasPassed())) {
    return MakeError(ErrorCode::kDataLoss, "the run has failed its check");
  }
  KL_RETURN_IF_ERROR(run.VerifyMembers(plan_, *merged_plan_));
  return results;
}

std::unique_ptr<plan::LinearCheck> MergedRunner::BuildCheck(const MergedJobs& jobs) {
  const ckks::Context& context = evaluator_.GetContext();
  plan::Recorder recorder(uint64_t{8} << 30);
  Run(jobs, {.recorder = &recorder}).value();
  plan::CheckBuilder builder(context, recorder.TakeTape().value(), /*seed=*/1);
  std::unique_ptr<plan::LinearCheck> check;
  while (!check) check = builder.Advance();
  return check;
}

absl::StatusOr<ckks::BoundKey> MergedRunner::GetKey(const v1::KeySlice& slice) {
  if (!plan::ContainsKey(plan::GetRequiredKeys(*merged_plan_), slice)) {
    return MakeError(ErrorCode::kInternal, "undeclared " + ckks::DescribeKeySlice(slice));
  }
  const v1::GenerationIdentity identity = secret_.MakeIdentity("hospital", 1);
  if (keys_.empty()) {
    for (const v1::KeySlice& required : plan::GetRequiredKeys(plan_)) {
      KL_ASSIGN_OR_RETURN(const ckks::SerializedKey generated,
                          client::GenerateKey(secret_, identity, required, nullptr));
      auto& [digest, key] = keys_[ckks::GetKeyId(required)];
      digest = generated.entry.key_digest();
      KL_ASSIGN_OR_RETURN(key, ckks::ResidentKey::Load(secret_.GetContext(), identity,
                                                       generated.entry, generated.bytes));
    }
  }
  const auto& [digest, key] = keys_.at(ckks::GetKeyId(slice));
  return key->Bind(identity, digest, slice);
}

absl::StatusOr<std::shared_ptr<const ckks::Plaintext>> MergedRunner::GetConstant(
    const v1::PlanConstant& constant) {
  const auto lists_constant = [&](const v1::Stage& stage) {
    return std::ranges::any_of(stage.constants(), [&](uint32_t index) {
      return &merged_plan_->constants(index) == &constant;
    });
  };
  if (std::ranges::none_of(merged_plan_->stages(), lists_constant)) {
    return MakeError(ErrorCode::kInternal, "undeclared constant");
  }
  std::shared_ptr<const ckks::Plaintext>& cached = constants_[constant.digest()];
  if (!cached) {
    KL_ASSIGN_OR_RETURN(ckks::Plaintext plaintext,
                        plan::EncodeConstant(evaluator_.GetContext(), *merged_plan_, constant));
    cached = std::make_shared<ckks::Plaintext>(std::move(plaintext));
  }
  if (recorder_ != nullptr) recorder_->AddConstant(cached);
  return cached;
}

}  // namespace keylease::compiler::test
