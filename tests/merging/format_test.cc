#include <gmock/gmock.h>

#include "base/status.h"
#include "plan/merge/record_range.h"
#include "plan/noise_budget.h"
#include "plan/plan.h"
#include "plan/private_weights.h"
#include "tests/compiler_support/merged_samples.h"

namespace keylease::plan {
namespace {

using compiler::test::MakeSquarePlan;
using compiler::test::MergeKind;

class MergedFormatTest : public testing::Test {
 protected:
  MergedFormatTest() {
    header_.set_record_count(5);
    header_.set_record_offset(16);
  }

  const v1::Plan plan_ = MakeSquarePlan(MergeKind::kAddition);
  const client::SecretKey secret_{ckks::Context::FromProto(plan_.parameters()).value()};
  const ckks::Parameters& parameters_ = secret_.GetContext()->GetParameters();
  v1::JobHeader header_;
};

TEST_F(MergedFormatTest, AnInputIsBoundToItsOffsetAndWidth) {
  v1::JobPart part = compiler::test::EncryptSquareJob(plan_, secret_, header_, 1).part;
  EXPECT_TRUE(ValidateJobPart(parameters_, plan_, header_, part).ok());
  const auto is_refused = [&](const v1::JobHeader& header) {
    return HasErrorCode(ValidateJobPart(parameters_, plan_, header, part),
                        ErrorCode::kInvalidInput);
  };
  for (int bit = 0; bit < 32; ++bit) {
    v1::JobHeader changed = header_;
    changed.set_record_offset(header_.record_offset() ^ 1U << bit);
    EXPECT_TRUE(is_refused(changed)) << bit;
  }
  v1::JobHeader narrower = header_;
  narrower.set_record_count(1);
  EXPECT_TRUE(is_refused(narrower));
  ckks::SetTag({}, *part.mutable_values(0)->mutable_ciphertexts(0));
  EXPECT_TRUE(is_refused(header_));
}

TEST_F(MergedFormatTest, AResultRangeMustComeFromAPosition) {
  const auto find_range = [&](const v1::Plan& plan, uint32_t index, uint32_t offset) {
    v1::MergedRange merged_range;
    merged_range.set_merged_plan_index(index);
    merged_range.set_offset(offset);
    return FindResultRange(plan, header_, merged_range);
  };
  EXPECT_EQ(find_range(plan_, 0, 16).value(), (RecordRange{16, 8}));
  EXPECT_FALSE(find_range(plan_, 0, 0).ok());
  EXPECT_FALSE(find_range(plan_, 1, 16).ok());
  header_.clear_record_offset();
  header_.set_record_count(10);
  const v1::Plan rotation_plan = MakeSquarePlan(MergeKind::kRotation);
  EXPECT_EQ(find_range(rotation_plan, 0, 48).value(), (RecordRange{48, 16}));
  EXPECT_FALSE(find_range(rotation_plan, 0, 56).ok());
  EXPECT_FALSE(find_range(rotation_plan, 0, 4).ok());
}

TEST_F(MergedFormatTest, RefusesInconsistentMergedPlans) {
  const std::vector<void (*)(v1::Plan&)> changes = {
      [](v1::Plan& plan) { plan.mutable_record_ranges()->set_alignment(0); },
      [](v1::Plan& plan) { plan.mutable_record_ranges()->set_mask_scale(0x1p40); },
      [](v1::Plan& plan) { plan.set_max_published_outputs(1); },
      [](v1::Plan& plan) { plan.mutable_merged_plans(0)->mutable_outputs(0)->clear_split(); },
      [](v1::Plan& plan) { plan.mutable_merged_plans(0)->mutable_outputs(0)->set_name("z"); },
      [](v1::Plan& plan) { plan.mutable_merged_plans(0)->set_records_per_chunk(256); },
      [](v1::Plan& plan) { plan.mutable_merged_plans(0)->clear_merging(); },
      [](v1::Plan& plan) {
        plan.mutable_merged_plans(0)->mutable_merging()->mutable_positions(0)->add_stages(0);
      }};
  for (size_t index = 0; index < changes.size(); ++index) {
    v1::Plan changed = plan_;
    changes[index](changed);
    EXPECT_FALSE(ParsePlan(changed.SerializeAsString()).ok()) << index;
  }
}

TEST_F(MergedFormatTest, KeysAndNoiseBudgetsCoverTheMergedPlans) {
  v1::Plan plan = MakeSquarePlan(MergeKind::kRotation);
  EXPECT_EQ(plan.format_version(), 6);
  EXPECT_EQ(GetRequiredKeys(plan).size(), 1 + 7);
  const double count = GetSafeOutputCount(plan);
  const double fraction = GetNoiseSpending(plan, 1).front().budget_fraction;
  v1::PlanOutput& output = *plan.mutable_merged_plans(0)->mutable_outputs(0);
  output.set_decryption_noise_stddev(2 * output.decryption_noise_stddev());
  EXPECT_NEAR(GetSafeOutputCount(plan) / count, 0.25, 1e-6);
  EXPECT_NEAR(GetNoiseSpending(plan, 1).front().budget_fraction / fraction, 4, 1e-6);
}

TEST_F(MergedFormatTest, AnInterfaceHasThePositionsButNoWeights) {
  for (const MergeKind kind : {MergeKind::kRotation, MergeKind::kSelection, MergeKind::kWeights}) {
    v1::Plan plan = MakeSquarePlan(kind);
    plan.set_has_private_weights(true);
    const v1::Plan interface = ParsePlan(ExtractInterface(plan).SerializeAsString()).value();
    EXPECT_EQ(interface.has_record_ranges(), plan.has_record_ranges());
    EXPECT_EQ(GetRequiredKeys(interface).size(), GetRequiredKeys(plan).size());
    const v1::Plan& merged_plan = interface.merged_plans(0);
    EXPECT_EQ(merged_plan.merging().positions(1).offset(),
              plan.merged_plans(0).merging().positions(1).offset());
    EXPECT_TRUE(merged_plan.constants().empty());
    EXPECT_TRUE(merged_plan.stages(0).instructions().empty());
  }
}

}  // namespace
}  // namespace keylease::plan
