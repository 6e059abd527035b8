// Small plans with chosen keys and costs.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "bench/simulation/simulator.h"

namespace keylease::scheduler {

inline constexpr uint32_t kTestLimbCount = 16;

struct TestStage {
  // Each stage has its own rotation keys.
  uint32_t key_count = 1;
  uint32_t limb_count = kTestLimbCount;
  double cost_s = 0.002;
  // The earlier stages whose values it reads. Empty for the previous stage, or the circuit input.
  std::vector<uint32_t> dependencies;
  bool reads_input = false;
  bool is_per_batch = false;
};

// Returns a `model-2048` plan with one record per part. Stage i yields value i + 1.
std::shared_ptr<const v1::Plan> MakeTestPlan(const std::vector<TestStage>& stages);

struct TestMerging {
  uint32_t max_member_count = 8;
  // Beyond those of the plan.
  uint32_t extra_key_count = 0;
  // Of the shared stage, relative to all stages of the plan.
  double cost_factor = 1.2;
};

// Adds one merged plan for each of `mergings`. A job then takes one position for each record, and
// a part has as many records as the largest has positions.
std::shared_ptr<const v1::Plan> MakeMergeablePlan(const std::vector<TestStage>& stages,
                                                  const std::vector<TestMerging>& mergings = {{}});

// Returns a tenant with a whole key for every slice that the plans read.
SimulatedTenant MakeTestTenant(const std::string& name,
                               std::vector<std::shared_ptr<const v1::Plan>> plans);

uint64_t GetWholeKeyBytes(double key_count);

}  // namespace keylease::scheduler
