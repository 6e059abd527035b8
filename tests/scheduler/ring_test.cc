// Placement under a generation whose hybrid keys belong to several rings.
#include "ckks/keys/resident_key.h"
#include "ckks/ring/catalog.h"
#include "tests/scheduler/scheduler_fixture.h"

namespace keylease::scheduler {
namespace {

class RingTest : public SchedulerFixture {
 protected:
  // Adds a plan that reads one relinearization key of `shape`, and returns that key's packed size.
  uint64_t AddPlan(const ckks::Parameters& ring, const ckks::KeySwitchShape& shape) {
    const auto plan = std::make_shared<v1::Plan>(*MakeTestPlan({{}}));
    *plan->mutable_parameters() = ring.ToProto();
    const v1::KeySlice slice = ckks::MakeHybridSlice(ring, v1::KEY_ROLE_RELINEARIZATION, 0, shape);
    *plan->mutable_stages(0)->mutable_keys(0) = slice;
    tenant_.plans.push_back(plan);
    tenant_.keys.push_back(slice);
    return ckks::GetResidentKeyBytes(ring, slice);
  }

  SimulatedTenant tenant_{.name = "north"};
};

TEST_F(RingTest, EachPlanLoadsOnlyTheKeyOfItsRingAndShape) {
  const std::vector<uint64_t> key_bytes = {
      AddPlan(ckks::GetCatalog()[1], {{{0}, {1}}, {2}}),
      AddPlan(ckks::GetCatalog()[1], {{{0, 1}}, {2, 3}}),
      AddPlan(ckks::GetCatalog()[2], {{{0}, {1}}, {2}}),
  };
  const SimulationOptions options{.scheduler = {.tuning = {{"worker.key_storage", "packed"}}},
                                  .key_budget_bytes = uint64_t{1} << 30};
  for (uint32_t index = 0; index < key_bytes.size(); ++index) {
    const SimulationResult result = Simulate({tenant_}, {{.plan_index = index}}, options).value();
    EXPECT_LT(result.latencies_s[0], 1);
    EXPECT_EQ(result.peak_key_bytes, key_bytes[index]);
  }
}

TEST_F(RingTest, RefusesAPlanWhoseShapeHasNoKey) {
  AddPlan(ckks::GetCatalog()[1], {{{0}, {1}}, {2}});
  AddPlan(ckks::GetCatalog()[1], {{{0, 1}}, {2, 3}});
  tenant_.keys.erase(tenant_.keys.begin());
  EXPECT_TRUE(HasErrorCode(CheckAdmission(tenant_), ErrorCode::kMissingKey));
}

}  // namespace
}  // namespace keylease::scheduler
