// Saved identifiers stay while their job exists or can be accepted.
#include "base/digest.h"
#include "base/identifiers.h"
#include "client/records/batch.h"
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"
#include "tests/support/wait_until.h"

namespace keylease::cli {
namespace {

namespace fs = std::filesystem;
using ::testing::MatchesRegex;

class LabelRetentionTest : public CommandTest {
 protected:
  LabelRetentionTest() {
    SetHome(home_);
    WriteText("score.json", kScoreCircuit);
    WriteText("first.csv", "id,a,b\nann,1,1\nbob,3,2\n");
    WriteText("second.csv", "id,a,b\ncat,2,2\n");
    RunJson("circuit register score.json");
    RunJson("keys generate");
  }

  // Writes NAME.batch from NAME.csv, and returns its job identifier.
  std::string EncryptFile(const std::string& name, const std::string& options = "") const {
    return RunJson(fmt::format("encrypt score --input {0}.csv --output {0}.batch {1}", name,
                               options))["job_id"];
  }

  std::string FetchResult(const std::string& job_id) const {
    return RunText("job result --output - " + job_id);
  }

  void UpdateTenant(const std::string& options) const {
    RunJson(fmt::format("tenant update hospital --cluster '{}' {}",
                        cluster_.GetDirectory().GetPath().string(), options));
  }

  size_t CountLabelFiles() const {
    return std::ranges::count_if(fs::recursive_directory_iterator(home_ / "identifiers"),
                                 [](const auto& entry) { return entry.is_regular_file(); });
  }

  const test::TestCluster cluster_;
  const fs::path home_ = cluster_.CreateTenant("hospital");
  const std::string keyed_options_ = "--id-column id --idempotency-key nightly";
  const std::string first_rows_ = "id,y\nann,[0-9.]+\nbob,[0-9.]+\n";
};

TEST_F(LabelRetentionTest, ABatchThatIsAcceptedAfterTheWindowHasItsLabels) {
  UpdateTenant("--submission-window 1");
  const std::string job_id = EncryptFile("first", "--id-column id");
  ASSERT_TRUE(
      test::WaitUntil([&] { return GetUnixMilliseconds() > GetJobCreationTime(job_id) + 1000; }));
  RunJson("job list");
  EncryptFile("second", "--id-column id");
  RunJson("submit first.batch");
  EXPECT_THAT(FetchResult(job_id), MatchesRegex(first_rows_));
}

TEST_F(LabelRetentionTest, AFailedDeletionKeepsTheLabelsOfAnUnsubmittedBatch) {
  const std::string job_id = EncryptFile("first", "--id-column id");
  ExpectFailure("job delete " + job_id, "NOT_FOUND");
  RunJson("submit first.batch");
  EXPECT_THAT(FetchResult(job_id), MatchesRegex(first_rows_));
}

TEST_F(LabelRetentionTest, TheAcceptedBatchOfAnIdempotencyKeyHasItsLabels) {
  for (const std::string key : {"first", "second"}) {
    const std::string options = "--id-column id --idempotency-key " + key;
    const std::string job_id = EncryptFile("first", options);
    EXPECT_EQ(EncryptFile("second", options), job_id);
    RunJson(fmt::format("submit {}.batch", key));
    ExpectFailure(key == "first" ? "submit second.batch" : "submit first.batch", "ALREADY_EXISTS");
    EXPECT_THAT(FetchResult(job_id),
                MatchesRegex(key == "first" ? first_rows_ : "id,y\ncat,[0-9.]+\n"));
    RunJson("job delete " + job_id);
    EXPECT_EQ(CountLabelFiles(), 0);
  }
}

TEST_F(LabelRetentionTest, ABatchWithoutLabelsIgnoresThoseOfAnotherWithItsKey) {
  EncryptFile("first", keyed_options_);
  const std::string job_id = EncryptFile("second", "--idempotency-key nightly");
  RunJson("submit second.batch");
  EXPECT_THAT(FetchResult(job_id), MatchesRegex("y\n[0-9.]+\n"));
}

TEST_F(LabelRetentionTest, ARefusedRunKeepsTheLabelsOfABatchWithItsKey) {
  const std::string job_id = EncryptFile("first", keyed_options_);
  UpdateTenant("--input-quota 1");
  ExpectFailure("run score --input first.csv --output out.csv " + keyed_options_, "LIMIT_EXCEEDED");
  UpdateTenant("--input-quota 1GB");
  RunJson("submit first.batch");
  EXPECT_THAT(FetchResult(job_id), MatchesRegex(first_rows_));
}

TEST_F(LabelRetentionTest, OnlyTheLabelsOfARetiredGenerationExpire) {
  const std::string job_id = EncryptFile("first", keyed_options_);
  EncryptFile("second", keyed_options_);
  RunJson("keys generate");
  EncryptFile("first", keyed_options_);
  RunJson("job list");
  EXPECT_EQ(CountLabelFiles(), 1);
  RunJson("submit first.batch");
  EXPECT_THAT(FetchResult(job_id), MatchesRegex(first_rows_));
}

TEST_F(LabelRetentionTest, TheLabelsOfAJobInANewerBackupOutlastAnOlderRestoreAndARotation) {
  const std::string directory = cluster_.GetDirectory().GetPath();
  const auto restore_backup = [&](const std::string& name) {
    test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
    fs::remove_all(directory + "/data");
    RunJson(fmt::format("cluster restore '{}' --input {}", directory, name));
  };
  RunJson(fmt::format("cluster backup '{}' --output older", directory));
  const std::string job_id =
      RunJson("run score --input first.csv --id-column id --output out.csv")["job_id"];
  RunJson(fmt::format("cluster backup '{}' --output newer", directory));
  restore_backup("older");
  RunJson("keys generate");
  RunJson("job list");
  restore_backup("newer");
  EXPECT_THAT(FetchResult(job_id), MatchesRegex(first_rows_));
}

TEST_F(LabelRetentionTest, AHostWithoutTheLabelsReportsThatRowsWereSkipped) {
  WriteText("gaps.csv", "id,a,b\nann,1,1\nbob,,2\ncat,2,2\n");
  const std::string command =
      "job result --output out.csv " + EncryptFile("gaps", "--on-invalid skip --id-column id");
  RunJson("submit gaps.batch");
  fs::remove_all(home_ / "identifiers");
  ExpectFailure(command, "NOT_FOUND", "were skipped");
  EXPECT_EQ(RunJson(command + " --no-labels")["omits_skipped_rows"], true);
}

// The clients of earlier releases compute these values themselves.
TEST_F(LabelRetentionTest, SkippedRowsDoNotChangeTheFormOfTheLabelCommitment) {
  WriteText("gaps.csv", "id,a,b\nann,1,1\nbob,,2\ncat,2,2\n");
  const std::string job_id = EncryptFile("gaps", "--on-invalid skip --id-column id");
  const auto batch = client::OpenBatchFile(GetPath("gaps.batch")).value();
  const std::string& hmac = batch->GetLabelBinding().hmac();
  EXPECT_EQ(hmac.size(), kDigestSize);
  EXPECT_EQ(batch->GetHeader().label_commitment(), ComputeDigest(job_id + hmac));
}

TEST_F(LabelRetentionTest, TheInputOfAJobWithSkippedRecordsSuppliesItsLabels) {
  WriteText("gaps.csv", "id,a,b\nann,1,1\nbob,,2\ncat,2,2\n,1,1\ndan,99,1\n,,\n");
  WriteText("moved.csv", "id,a,b\nann,,1\nbob,1,2\ncat,2,2\n,1,1\ndan,99,1\n,,\n");
  for (const std::string id_option : {" --id-column id", ""}) {
    const std::string job_id = EncryptFile("gaps", "--on-invalid skip" + id_option);
    RunJson("submit gaps.batch");
    const std::string expected = FetchResult(job_id);
    fs::remove_all(home_ / "identifiers");
    const std::string job = job_id + id_option;
    EXPECT_EQ(FetchResult(job + " --labels gaps.csv"), expected);
    EXPECT_EQ(FetchResult(job + " --labels - --on-invalid skip < gaps.csv"), expected);
    ExpectFailure("job result --output out.csv --labels moved.csv " + job, "INVALID_INPUT",
                  "differ");
  }
}

TEST_F(LabelRetentionTest, TheFilesOfSeveralInputsSupplyTheSkippedRecords) {
  WriteText("sum.json", R"({"name": "sum", "max_error": 0.01,
    "inputs": [{"name": "p", "length": 1, "columns": ["a"], "min": 0, "max": 10},
               {"name": "q", "length": 1, "columns": ["b"], "min": 0, "max": 10}],
    "nodes": [{"name": "y", "op": "add", "inputs": ["p", "q"]}], "outputs": ["y"]})");
  WriteText("p.csv", "id,a\nann,1\nbob,2\n");
  WriteText("q.csv", "b\n99\n3\n");
  WriteText("both.csv", "id,a,b\nann,1,99\nbob,2,3\n");
  const std::string job_id = RunJson(
      "run sum.json --input p=p.csv --input q=q.csv --id-column id --on-invalid skip --output "
      "out.csv")["job_id"];
  fs::remove_all(home_ / "identifiers");
  for (const std::string labels : {"p=p.csv --labels q=q.csv", "both.csv"}) {
    EXPECT_EQ(FetchResult(fmt::format("{} --id-column id --labels {}", job_id, labels)),
              ReadText("out.csv"));
  }
}

}  // namespace
}  // namespace keylease::cli
