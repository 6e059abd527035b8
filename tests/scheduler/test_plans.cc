#include "tests/scheduler/test_plans.h"

#include "ckks/keys/resident_key.h"
#include "plan/plan.h"

namespace keylease::scheduler {
namespace {

const ckks::Parameters& GetTestParameters() {
  static const ckks::Parameters kParameters = ckks::Parameters::FromName("model-2048").value();
  return kParameters;
}

}  // namespace

std::shared_ptr<const v1::Plan> MakeTestPlan(const std::vector<TestStage>& stages) {
  auto plan = std::make_shared<v1::Plan>();
  plan->set_circuit_name("test");
  *plan->mutable_parameters() = GetTestParameters().ToProto();
  plan->set_records_per_chunk(1);
  plan->set_chunks_per_part(1);
  plan->set_max_records(plan::kMaxPartCount);
  plan->add_inputs();
  plan->add_values()->set_wire_bytes(50'000);
  int64_t steps = 0;
  for (const TestStage& description : stages) {
    const uint32_t index = plan->stages_size();
    v1::Stage& stage = *plan->add_stages();
    stage.set_cost_us(description.cost_s * 1e6);
    stage.set_is_per_batch(description.is_per_batch);
    plan->set_is_per_batch(description.is_per_batch);
    if (description.dependencies.empty())
      stage.add_input_values(description.reads_input ? 0 : index);
    for (const uint32_t dependency : description.dependencies)
      stage.add_input_values(dependency + 1);
    stage.add_output_values(index + 1);
    plan->add_values()->set_wire_bytes(50'000);
    for (uint32_t count = 0; count < description.key_count; ++count) {
      v1::KeySlice& key = *stage.add_keys();
      key.set_role(v1::KEY_ROLE_ROTATION);
      key.set_galois_element(GetTestParameters().GetGaloisElement(++steps));
      key.set_limb_count(description.limb_count);
    }
  }
  return plan;
}

std::shared_ptr<const v1::Plan> MakeMergeablePlan(const std::vector<TestStage>& stages,
                                                  const std::vector<TestMerging>& mergings) {
  auto plan = std::make_shared<v1::Plan>(*MakeTestPlan(stages));
  plan->set_records_per_chunk(mergings.back().max_member_count);
  plan->mutable_record_ranges()->set_alignment(1);
  TestStage total{.key_count = 0, .cost_s = 0, .is_per_batch = true};
  for (const TestStage& stage : stages) {
    total.key_count += stage.key_count;
    total.cost_s += stage.cost_s;
  }
  for (const TestMerging& merging : mergings) {
    TestStage shared = total;
    shared.key_count += merging.extra_key_count;
    shared.cost_s *= merging.cost_factor;
    v1::Plan& merged_plan = *plan->add_merged_plans() = *MakeTestPlan({shared});
    merged_plan.set_is_per_batch(false);
    merged_plan.set_records_per_chunk(merging.max_member_count);
    merged_plan.mutable_merging()->set_max_member_count(merging.max_member_count);
    for (uint32_t offset = 0; offset < merging.max_member_count; ++offset) {
      merged_plan.mutable_merging()->add_positions()->set_offset(offset);
    }
  }
  return plan;
}

SimulatedTenant MakeTestTenant(const std::string& name,
                               std::vector<std::shared_ptr<const v1::Plan>> plans) {
  SimulatedTenant tenant{.name = name, .plans = std::move(plans)};
  for (const auto& plan : tenant.plans) {
    for (v1::KeySlice key : plan::GetRequiredKeys(*plan)) {
      key.set_limb_count(kTestLimbCount);
      plan::MergeKey(key, tenant.keys);
    }
  }
  return tenant;
}

uint64_t GetWholeKeyBytes(double key_count) {
  return key_count * ckks::GetResidentKeyBytes(GetTestParameters(), kTestLimbCount);
}

}  // namespace keylease::scheduler
