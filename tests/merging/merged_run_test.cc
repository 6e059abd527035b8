#include <gmock/gmock.h>

#include <cmath>

#include "base/digest.h"
#include "base/status.h"
#include "plan/plan.h"
#include "tests/compiler_support/merged_runner.h"
#include "tests/compiler_support/merged_samples.h"

namespace keylease::compiler::test {
namespace {

using Results = std::vector<absl::StatusOr<v1::JobPart>>;

// Far below the rounding of the coarse mask of MergeKind::kAddition.
constexpr double kMaxError = 1e-6;

class MergedRunTest : public testing::TestWithParam<MergeKind> {
 protected:
  // Replaces `jobs_` by jobs with these record counts, and merges them.
  MergedJobs CreateJobs(const std::vector<uint32_t>& record_counts) {
    jobs_.clear();
    uint32_t offset = 4;
    for (const uint32_t record_count : record_counts) {
      v1::JobHeader header;
      header.set_job_id(std::to_string(++job_count_));
      *header.mutable_identity() = secret_.MakeIdentity("hospital", 1);
      header.set_record_count(record_count);
      if (GetParam() == MergeKind::kAddition) header.set_record_offset(offset);
      offset += plan::GetRangeWidth(plan_, record_count);
      jobs_.push_back(EncryptSquareJob(plan_, secret_, header, job_count_));
    }
    return MergeCurrentJobs();
  }

  MergedJobs MergeCurrentJobs() const {
    std::vector<v1::JobHeader> headers;
    std::vector<v1::JobPart> parts;
    for (const SquareJob& job : jobs_) {
      headers.push_back(job.header);
      parts.push_back(job.part);
    }
    return MergeJobs(plan_, headers, parts);
  }

  void ExpectCorrect(const Results& results, size_t failed_index = SIZE_MAX) const {
    ASSERT_EQ(results.size(), jobs_.size());
    for (size_t index = 0; index < results.size(); ++index) {
      ASSERT_EQ(results[index].ok(), index != failed_index) << index << results[index].status();
      if (index == failed_index) continue;
      EXPECT_LT(MeasureSquareError(plan_, secret_, jobs_[index], *results[index]).value(),
                kMaxError);
    }
  }

  static std::vector<std::string> SerializeResults(const Results& results) {
    std::vector<std::string> parts;
    for (const auto& result : results) parts.push_back(result.value().SerializeAsString());
    return parts;
  }

  const v1::Plan plan_ = MakeSquarePlan(GetParam());
  const client::SecretKey secret_{ckks::Context::FromProto(plan_.parameters()).value()};
  MergedRunner runner_{plan_, secret_};
  std::vector<SquareJob> jobs_;
  uint64_t job_count_ = 0;
};

TEST_P(MergedRunTest, EachMemberGetsItsOwnRecords) {
  for (const std::vector<uint32_t>& counts :
       {std::vector<uint32_t>{1, 1}, {30, 7}, {9, 1, 20}, {3, 8, 5, 12}}) {
    ExpectCorrect(runner_.Run(CreateJobs(counts)).value());
  }
}

TEST_P(MergedRunTest, AllProtectionsGiveTheSameBytes) {
  const MergedJobs jobs = CreateJobs({9, 1, 20});
  const auto expected = SerializeResults(runner_.Run(jobs).value());
  plan::Recorder recorder(1 << 30);
  const auto check = runner_.BuildCheck(jobs);
  for (const MergedRunnerOptions& options :
       {MergedRunnerOptions{.encoding_path = ckks::EncodingPath::kNegated},
        {.recorder = &recorder},
        {.check = check.get()}}) {
    EXPECT_EQ(SerializeResults(runner_.Run(jobs, options).value()), expected);
  }
}

TEST_P(MergedRunTest, OneCheckServesOtherMembersAndPositions) {
  const auto check = runner_.BuildCheck(CreateJobs({1, 1, 1}));
  for (const std::vector<uint32_t>& counts :
       {std::vector<uint32_t>{9, 1, 20}, {30, 10, 2}, {3, 8, 5, 12}}) {
    ExpectCorrect(runner_.Run(CreateJobs(counts), {.check = check.get()}).value());
  }
}

TEST_P(MergedRunTest, AResultHasOnlyPaddingOutsideItsRange) {
  MergedJobs jobs = CreateJobs({20, 20});
  // The first job's slots at the second one's records, summed over attempts.
  constexpr int kAttemptCount = 400;
  std::vector<std::complex<double>> means(20);
  std::complex<double> mean_squares;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    jobs.table.members[0].padding_seed = std::to_string(attempt);
    const Results results = runner_.Run(jobs).value();
    const auto slots = DecryptSquareSlots(plan_, secret_, jobs_[0].header, *results[0]).value();
    for (size_t index = 0; index < means.size(); ++index) {
      const std::complex<double> slot =
          slots[results[1]->values(0).merged_range().offset() + index];
      means[index] += slot / double{kAttemptCount};
      mean_squares += std::complex(slot.real() * slot.real(), slot.imag() * slot.imag()) /
                      (20.0 * kAttemptCount);
    }
  }
  // Five standard errors of uniform values. Most of the squares of the records are larger.
  for (const std::complex<double> mean : means) EXPECT_LT(std::abs(mean.real()), 0.145);
  EXPECT_NEAR(mean_squares.real(), 1.0 / 3, 0.02);
  EXPECT_NEAR(mean_squares.imag(), 1.0 / 3, 0.02);
}

TEST_P(MergedRunTest, AResultIsRefusedForAnotherJobOrRange) {
  const Results results = runner_.Run(CreateJobs({7, 7})).value();
  v1::JobPart renamed = *results[1];
  renamed.set_job_id(jobs_[0].header.job_id());
  EXPECT_FALSE(DecryptSquareSlots(plan_, secret_, jobs_[0].header, renamed).ok());
  v1::JobPart moved = *results[0];
  *moved.mutable_values(0)->mutable_merged_range() = results[1]->values(0).merged_range();
  EXPECT_FALSE(DecryptSquareSlots(plan_, secret_, jobs_[0].header, moved).ok());
}

TEST_P(MergedRunTest, ABadMemberLeavesAndChangesNoOther) {
  using Member = plan::MemberTable::Member;
  const std::vector<void (*)(Member&, std::string&)> defects = {
      [](Member& /*member*/, std::string& input) { input.clear(); },
      [](Member& /*member*/, std::string& input) { input[input.size() / 2] ^= 1; },
      // A residue above its prime, under a valid digest.
      [](Member& member, std::string& input) {
        input.replace(input.size() / 2, 16, 16, '\xff');
        member.input_digest = ComputeDigest(input);
      },
      [](Member& member, std::string& /*input*/) { member.header.set_record_count(4); },
      [](Member& member, std::string& /*input*/) { member.header.set_record_offset(48); },
      [](Member& member, std::string& /*input*/) { member.position_index = 99; }};
  const MergedJobs jobs = CreateJobs({5, 5, 5});
  const auto check = runner_.BuildCheck(jobs);
  for (size_t trial = 0; trial < 3 * defects.size(); ++trial) {
    SCOPED_TRACE(trial);
    MergedJobs changed = jobs;
    defects[trial / 3](changed.table.members[trial % 3], changed.inputs[trial % 3]);
    ExpectCorrect(runner_.Run(changed).value(), trial % 3);
    ExpectCorrect(runner_.Run(changed, {.check = check.get()}).value(), trial % 3);
  }
}

TEST_P(MergedRunTest, AMemberOfAnotherGenerationLeaves) {
  CreateJobs({5, 5, 5});
  const client::SecretKey other_secret(secret_.GetContext());
  v1::JobHeader header = jobs_[1].header;
  *header.mutable_identity() = other_secret.MakeIdentity("hospital", 2);
  jobs_[1] = EncryptSquareJob(plan_, other_secret, header, 1);
  ExpectCorrect(runner_.Run(MergeCurrentJobs()).value(), 1);
}

TEST_P(MergedRunTest, AMemberWhoseRangeOverlapsAnotherLeaves) {
  MergedJobs jobs = CreateJobs({5, 5, 5});
  jobs.table.members[2] = jobs.table.members[0];
  jobs.inputs[2] = jobs.inputs[0];
  ExpectCorrect(runner_.Run(jobs).value(), 2);
}

TEST_P(MergedRunTest, FailsIfNoMemberIsValid) {
  MergedJobs jobs = CreateJobs({5, 5});
  for (std::string& input : jobs.inputs) input.clear();
  EXPECT_FALSE(runner_.Run(jobs).ok());
}

// Values out of range stay in their slots, until the result wraps and every slot is noise.
TEST_P(MergedRunTest, RecordsOutOfRangeNeverMakeAnotherMemberPlausiblyWrong) {
  CreateJobs({5, 5});
  size_t correct_count = 0;
  for (int exponent = 1; exponent < 24; ++exponent) {
    jobs_[1] = EncryptSquareJob(plan_, secret_, jobs_[1].header, exponent, std::exp2(exponent));
    const v1::JobPart result = runner_.Run(MergeCurrentJobs()).value()[0].value();
    const double bound = plan_.merged_plans(0).outputs(0).unrounded_error_bound();
    if (MeasureSquareError(plan_, secret_, jobs_[0], result).value() <= bound) {
      ++correct_count;
      continue;
    }
    const auto slots = DecryptSquareSlots(plan_, secret_, jobs_[0].header, result).value();
    const auto records = std::span(slots).subspan(result.values(0).merged_range().offset(), 5);
    EXPECT_TRUE(std::ranges::any_of(records, [&](auto slot) {
      return std::abs(slot.imag()) > bound;
    })) << exponent;
  }
  EXPECT_GE(correct_count, 5);
}

// Without the second table, each of the two jobs would accept the other's records.
TEST_P(MergedRunTest, DetectsPositionsThatChangeBetweenMergeAndSplit) {
  const MergedJobs jobs = CreateJobs({7, 7});
  const auto check = runner_.BuildCheck(jobs);
  for (const int trial : {0, 1, 2, 3}) {
    const auto swap_ranges = [&](auto& table, auto& second_table, plan::ValueMap& /*values*/) {
      auto& members = (trial % 2 == 0 ? table : second_table).members;
      std::swap(members[0].position_index, members[1].position_index);
      const uint32_t offset = members[0].header.record_offset();
      members[0].header.set_record_offset(members[1].header.record_offset());
      members[1].header.set_record_offset(offset);
    };
    const auto results = runner_.Run(
        jobs, {.check = trial < 2 ? check.get() : nullptr, .before_splits = swap_ranges});
    EXPECT_TRUE(HasErrorCode(results.status(), ErrorCode::kDataLoss)) << trial;
  }
}

TEST_P(MergedRunTest, DetectsAFlipInTheSharedOutput) {
  const MergedJobs jobs = CreateJobs({7, 7});
  const auto check = runner_.BuildCheck(jobs);
  const auto flip_bit = [](auto& /*table*/, auto& /*second_table*/, plan::ValueMap& values) {
    values.begin()->second.polynomials[0].GetLimb(0)[17] ^= 1;
  };
  EXPECT_TRUE(
      HasErrorCode(runner_.Run(jobs, {.check = check.get(), .before_splits = flip_bit}).status(),
                   ErrorCode::kDataLoss));
}

TEST_P(MergedRunTest, DetectsAChangedReferenceToAPlan) {
  const v1::Plan other_plan = plan_;
  const ckks::Evaluator evaluator(secret_.GetContext());
  const plan::MemberTable table;
  const v1::Plan& merged_plan = plan_.merged_plans(0);
  const plan::MergedRun run(evaluator, plan_, merged_plan, {&table, &table});
  for (const absl::Status& status : {run.VerifyMembers(other_plan, merged_plan),
                                     run.VerifyMembers(plan_, other_plan.merged_plans(0))}) {
    EXPECT_THAT(std::string(status.message()), testing::HasSubstr("a plan's address"));
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, MergedRunTest,
                         testing::Values(MergeKind::kAddition, MergeKind::kRotation,
                                         MergeKind::kSelection, MergeKind::kWeights));

}  // namespace
}  // namespace keylease::compiler::test
