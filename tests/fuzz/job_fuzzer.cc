// The gateway accepts a job only within its plan, for merged, tree and bootstrap plans. An edited
// plan is parsed or refused.
#include "ckks/bootstrap/bootstrap_settings.h"
#include "compiler/compiler.h"
#include "gateway/part_parser.h"
#include "plan/merge/record_range.h"
#include "plan/plan.h"
#include "tests/compiler_support/local_runner.h"
#include "tests/compiler_support/random_trees.h"
#include "tests/fuzz/message_edits.h"

namespace keylease::fuzz {
namespace {

struct ValidJob {
  ckks::Parameters parameters;
  v1::Plan plan;
  v1::JobHeader header;
  v1::JobPart part;
};

// `step_count` times x + (1 - x^2) / 32.
std::string MakeIterationCircuit(size_t step_count) {
  nlohmann::json nodes;
  for (size_t index = 1; index <= step_count; ++index) {
    nodes.push_back({{"name", fmt::format("x{}", index)},
                     {"op", "polynomial"},
                     {"inputs", {fmt::format("x{}", index - 1)}},
                     {"coefficients", {1 / 32.0, 1, -1 / 32.0}}});
  }
  return fmt::format(R"({{"name": "c", "max_error": 0.01, "merge_jobs": true, "nodes": {},
      "inputs": [{{"name": "x0", "length": 2, "min": -1, "max": 1}}], "outputs": ["x{}"]}})",
                     nodes.dump(), step_count);
}

ValidJob MakeValidJob(const std::string& circuit_json, const ckks::Parameters& parameters) {
  const compiler::Circuit circuit = compiler::ParseCircuit(circuit_json).value();
  ValidJob job{parameters, compiler::Compile(circuit, parameters, {.record_count = 1}).value()};
  job.header.set_record_count(1);
  std::mt19937_64 random(1);
  job.part.ParseFromString(
      compiler::test::LocalRunner(parameters)
          .EncryptMember(job.plan, job.header, compiler::test::DrawInputs(circuit, 1, random))
          .value());
  const absl::Status status = plan::ValidateJobPart(parameters, job.plan, job.header, job.part);
  Require(status.ok(), status.ToString());
  return job;
}

std::vector<ValidJob> MakeValidJobs() {
  const ckks::Parameters ring = ckks::Parameters::FromName("model-1024").value();
  std::vector<ValidJob> jobs = {
      MakeValidJob(MakeIterationCircuit(2), ring),
      MakeValidJob(compiler::test::MakeTreeCircuit({}, 1).dump(), ring),
      MakeValidJob(MakeIterationCircuit(24), ckks::MakeBootstrapRing(512).value())};
  Require(jobs[0].plan.merged_plans_size() > 0, "the first plan merges");
  Require(plan::CountBootstraps(jobs[2].plan) > 0, "the last plan bootstraps");
  return jobs;
}

void FuzzJob(FuzzInput& input, const ValidJob& job) {
  v1::JobHeader header = job.header;
  v1::JobPart edited_part = job.part;
  v1::MergedRange merged_range;
  EditMessage(input, header);
  EditMessage(input, edited_part);
  EditMessage(input, merged_range);
  std::string bytes = edited_part.SerializeAsString();
  input.ApplyEdits(bytes);
  const absl::StatusOr<v1::JobPart> part = gateway::ParseJobPart(job.plan, bytes);
  if (!part.ok() || !plan::ValidateJobPart(job.parameters, job.plan, header, *part).ok()) return;
  Require(plan::GetRecordRange(job.plan, header).GetEnd() <= plan::GetRecordCapacity(job.plan),
          "an accepted job's records lie within a ciphertext");
  const auto range = plan::FindResultRange(job.plan, header, merged_range);
  if (!range.ok()) return;
  const v1::Plan& merged_plan =
      job.plan.merged_plans(static_cast<int>(merged_range.merged_plan_index()));
  Require(range->GetEnd() <= plan::GetRecordCapacity(merged_plan),
          "an accepted result's records lie within a ciphertext");
}

void FuzzPlan(FuzzInput& input, v1::Plan edited_plan) {
  EditMessage(input, edited_plan);
  const absl::StatusOr<v1::Plan> plan = plan::ParsePlan(edited_plan.SerializeAsString());
  if (!plan.ok() || !plan::ValidateRecordCount(*plan, 1).ok()) return;
  Require(plan::GetPartCount(*plan, 1) == 1, "one record has one part");
  Require(plan::ParsePlan(plan->SerializeAsString()).ok(), "an accepted plan round-trips");
}

}  // namespace
}  // namespace keylease::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  google::protobuf::SetLogHandler(nullptr);
  static const auto kJobs = keylease::fuzz::MakeValidJobs();
  keylease::fuzz::FuzzInput input(data, size);
  const auto& job = kJobs[input.ReadByte() % kJobs.size()];
  if (input.ReadByte() % 2 == 0) {
    keylease::fuzz::FuzzJob(input, job);
  } else {
    keylease::fuzz::FuzzPlan(input, job.plan);
  }
  return 0;
}
