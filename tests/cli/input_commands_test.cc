// How `run`, `encrypt` and `job result` read their inputs and write their outputs.
#include <csignal>
#include <future>

#include "build_paths.h"
#include "tests/cli/command_runner.h"
#include "tests/support/test_cluster.h"

namespace keylease::cli {
namespace {

using ::testing::MatchesRegex;
using ::testing::StartsWith;

// The scores of the records (1, 0.5) and (3, 2), within the circuit's max_error.
constexpr char kThree[] = "(3|3\\.00[0-9]*|2\\.99[0-9]*)";
constexpr char kEight[] = "(8|8\\.00[0-9]*|7\\.99[0-9]*)";

class InputCommandTest : public CommandTest {
 protected:
  InputCommandTest() {
    SetHome(home_);
    WriteText("score.json", kScoreCircuit);
    WriteText("in.csv", "id,a,b\n-Qx7_k,1,0.5\n=1+1,3,2\n");
    RunJson("circuit register score.json");
    RunJson("keys generate --parameters small");
  }

  std::string SubmitLabelledJob() const {
    RunJson("encrypt score --input in.csv --id-column id --output job.batch");
    return RunJson("submit job.batch")["job_id"];
  }

  void SignalWorkers(int signal_number) const {
    for (const char* name : {"worker-0", "worker-1"}) {
      ASSERT_TRUE(cluster_.GetProcesses().SignalNode(name, signal_number).ok());
    }
  }

  // Pauses the workers, and returns the exit code of `run`, whose job has been accepted.
  std::future<int> StartWaitingRun() const {
    SignalWorkers(SIGSTOP);
    std::future<int> exit_code = std::async(std::launch::async, [this] {
      return RunShell("keylease run score --input in.csv --id-column id --output out.csv --check");
    });
    while (RunJson("job list")["jobs"].empty() &&
           exit_code.wait_for(std::chrono::milliseconds(10)) == std::future_status::timeout) {
    }
    return exit_code;
  }

  test::TestCluster cluster_;
  const std::filesystem::path home_ = cluster_.CreateTenant("hospital");
  const std::string scores_ = fmt::format("id,y\n-Qx7_k,{}\n'=1\\+1,{}\n", kThree, kEight);
};

TEST_F(InputCommandTest, StandardStreamsCarryRecordsBatchesAndResults) {
  for (const char* output : {"-", "/dev/stdout"}) {
    WriteText("history.csv", "earlier\n");
    ASSERT_EQ(
        RunShell(fmt::format("cat in.csv | keylease run score --input - --id-column id --json "
                             "--check --output {} >> history.csv 2> summary.json",
                             output)),
        0);
    EXPECT_THAT(ReadText("history.csv"), MatchesRegex("earlier\n" + scores_));
    EXPECT_EQ(nlohmann::json::parse(ReadText("summary.json"))["escaped_identifier_count"], 1);
  }
  ASSERT_EQ(RunShell("keylease job result --output - $(keylease encrypt score --input in.csv "
                     "--id-column id --output - | keylease submit -) | cat > piped.csv"),
            0);
  EXPECT_THAT(ReadText("piped.csv"), MatchesRegex(scores_));
  EXPECT_EQ(
      RunShell("printf 'a,b\\n1,x' | keylease run score --input - --output - --json > empty.csv"),
      1);
  EXPECT_EQ(ReadText("empty.csv"), "");
}

TEST_F(InputCommandTest, InputsThatShareAPipeSeeTheSameRows) {
  WriteText("pair.json", R"({"name": "pair", "max_error": 0.001,
    "inputs": [{"name": "u", "length": 1, "columns": ["t"], "min": 0, "max": 9},
               {"name": "v", "length": 1, "columns": ["T"], "min": 0, "max": 9}],
    "nodes": [{"name": "z", "op": "add", "inputs": ["u", "v"]}], "outputs": ["z"]})");
  RunJson("circuit register pair.json");
  WriteText("both.csv", "T,t\n1,2\n6,2\n");
  ASSERT_EQ(RunShell("cat both.csv | keylease run pair --input u=- --input v=- --output out.csv"),
            0);
  EXPECT_THAT(ReadText("out.csv"), MatchesRegex(fmt::format("z\n{}\n{}\n", kThree, kEight)));
  WriteText("one.csv", "t,dose\n1,2\n");
  ExpectFailure("run pair --input u=one.csv --input v=one.csv --output out.csv", "INVALID_INPUT",
                "no column \"T\"");
}

TEST_F(InputCommandTest, ADescriptorOfARegularFileIsAnInput) {
  for (const std::string input : {"/dev/stdin < in.csv", "/dev/fd/7 7< in.csv", "- < in.csv"}) {
    SCOPED_TRACE(input);
    ASSERT_EQ(RunShell("keylease run score --id-column id --output out.csv --input " + input), 0);
    EXPECT_THAT(ReadText("out.csv"), MatchesRegex(scores_));
  }
}

TEST_F(InputCommandTest, InvalidRecordsAreListedOrSkippedInTheirRows) {
  WriteText("gaps.csv", "Ward 4\nid,a,b\np1,NA,1\np2,1,0.5\np3,11,\np4,3,2\np5,,1\n");
  const std::string arguments = " score --input gaps.csv --output ";
  for (const char* cell : {"row 3, column \"a\"", "row 5, column \"b\"", "row 7, column \"a\""}) {
    ExpectFailure("run" + arguments + "out.csv", "INVALID_INPUT", cell);
  }
  const auto summary =
      RunJson("run" + arguments + "out.csv --id-column id --on-invalid skip --check");
  EXPECT_THAT(ReadText("out.csv"),
              MatchesRegex(fmt::format("id,y\np1,\np2,{}\np3,\np4,{}\np5,\n", kThree, kEight)));
  EXPECT_EQ(summary["skipped_record_count"], 3);
  EXPECT_EQ(summary["invalid_cells"].size(), 4);
  EXPECT_EQ(summary["skipped_rows"][0]["reason"], "title");

  RunJson("encrypt" + arguments + "job.batch --on-invalid skip");
  const std::string job_id = RunJson("submit job.batch")["job_id"];
  EXPECT_EQ(RunJson("job result --output out.csv " + job_id)["skipped_record_count"], 3);
  EXPECT_THAT(ReadText("out.csv"),
              MatchesRegex(fmt::format("y\n\"\"\n{}\n\"\"\n{}\n\"\"\n", kThree, kEight)));

  WriteText("gaps.csv", "a,b\n,\n1,0.5\n,\n\n");
  RunJson("run" + arguments + "out.csv --on-invalid skip");
  EXPECT_THAT(ReadText("out.csv"), MatchesRegex(fmt::format("y\n\"\"\n{}\n\"\"\n", kThree)));

  WriteText("gaps.csv", "a\tb\n1.250\t0.5\n1\t2,5\n");
  ExpectFailure("run" + arguments + "out.csv --on-invalid skip", "INVALID_INPUT", "ambiguous");
  WriteText("gaps.csv", "a,b\n1,2\nb,a\n1,2\n");
  ExpectFailure("run" + arguments + "out.csv --on-invalid skip", "INVALID_INPUT", "second header");
}

TEST_F(InputCommandTest, ACellThatMayGroupThousandsIsNeverSkipped) {
  for (const char* content : {"a,b\n1.5,2\n\"1,250\",2\n", "a;b\n1,5;2\n1.250;2\n",
                              "a;b\n1,5;2\n1 250;2\n", "a\tb\n1\t2\n1 250,5\t2\n"}) {
    WriteText("in.csv", content);
    ExpectFailure("run score --input in.csv --output out.csv --on-invalid skip", "INVALID_INPUT",
                  "groups thousands");
  }
}

TEST_F(InputCommandTest, OnlyRunAcceptsAFileWithoutAValidRecord) {
  WriteText("gaps.csv", "id,a,b\np1,NA,1\n=p2,1,\n");
  const std::string arguments = " score --input gaps.csv --id-column id --output ";
  const auto summary = RunJson("run" + arguments + "out.csv --on-invalid skip --check");
  EXPECT_EQ(ReadText("out.csv"), "id,y\np1,\n'=p2,\n");
  EXPECT_TRUE(summary.at("job_id").is_null());
  EXPECT_EQ(summary.at("skipped_record_count"), 2);
  EXPECT_EQ(summary.at("escaped_identifier_count"), 1);
  ExpectFailure("run" + arguments + "out.csv", "INVALID_INPUT", "row 2");
  ExpectFailure("encrypt" + arguments + "job.batch --on-invalid skip", "INVALID_INPUT",
                "no record is valid");
}

TEST_F(InputCommandTest, RewritingTheInputDuringAJobChangesNothing) {
  std::future<int> exit_code = StartWaitingRun();
  EXPECT_EQ(RunShell("printf 'id,a,b\\np1,9,9\\np2,0,0\\n' > in.csv"), 0);
  SignalWorkers(SIGCONT);
  ASSERT_EQ(exit_code.get(), 0);
  EXPECT_THAT(ReadText("out.csv"), MatchesRegex(scores_));
}

TEST_F(InputCommandTest, AKilledRunReportsProgressAndIsFoundByItsKey) {
  const std::string command =
      "run score --input in.csv --id-column id --output out.csv --idempotency-key monday";
  SignalWorkers(SIGSTOP);
  ASSERT_EQ(RunShell(fmt::format("{{ : > log; keylease {} 2> log & }}; "
                                 "until grep -q 's: Waiting for the result' log; do "
                                 "kill -0 $! || exit; sleep 0.1; done; kill -9 $!",
                                 command)),
            0);
  SignalWorkers(SIGCONT);
  const std::string job_id = RunJson("job list")["jobs"].at(0)["job_id"];
  RunJson("keys generate");
  EXPECT_EQ(RunJson(command)["job_id"], job_id);
  EXPECT_THAT(ReadText("out.csv"), MatchesRegex(scores_));
  WriteText("in.csv", "id,a,b\np1,1,0.5\np2,3,2\n");
  ExpectFailure(command, "ALREADY_EXISTS", "other row labels");
}

TEST_F(InputCommandTest, AnEmptyTableGivesAnEmptyResult) {
  WriteText("in.csv", "id,a,b\n");
  EXPECT_EQ(RunJson("run score --input in.csv --id-column id --output out.csv")["record_count"], 0);
  EXPECT_EQ(ReadText("out.csv"), "id,y\n");
}

TEST_F(InputCommandTest, RevocationDuringAJobKeepsItsLabels) {
  std::future<int> exit_code = StartWaitingRun();
  const std::string job_id = RunJson("job list")["jobs"][0]["job_id"];
  const std::string tenant =
      fmt::format("hospital --cluster '{}'", cluster_.GetDirectory().GetPath().string());
  RunJson("tenant revoke --all " + tenant);
  EXPECT_EQ(exit_code.get(), 1);
  SignalWorkers(SIGCONT);
  RunJson(fmt::format("tenant issue-certificate {} --home '{}'", tenant, home_.string()));
  RunJson("job result --output out.csv " + job_id);
  EXPECT_THAT(ReadText("out.csv"), MatchesRegex(scores_));
  RunJson("job delete " + job_id);
  EXPECT_TRUE(std::filesystem::is_empty(home_ / "identifiers"));
}

TEST_F(InputCommandTest, ResultTakesOnlyTheLabelsOfItsBatch) {
  const std::string job_id = SubmitLabelledJob();
  const std::string command = "job result --output out.csv " + job_id;
  const std::filesystem::path label_path = home_ / "identifiers" / job_id;
  std::string labels = ReadFile(label_path).value();
  labels[labels.find("Qx7")] ^= 1;
  ASSERT_TRUE(WriteFileAtomically(label_path, labels).ok());
  ExpectFailure(command, "DATA_LOSS");
  std::filesystem::remove(label_path);
  ExpectFailure(command, "NOT_FOUND", "--no-labels");
  WriteText("sorted.csv", "id,a,b\n=1+1,3,2\n-Qx7_k,1,0.5\n");
  ExpectFailure(command + " --labels sorted.csv --id-column id", "INVALID_INPUT", "differ");
  EXPECT_FALSE(std::filesystem::exists(GetPath("out.csv")));

  RunJson(command + " --labels in.csv --id-column id");
  EXPECT_THAT(ReadText("out.csv"), MatchesRegex(scores_));
  RunJson(command + " --no-labels");
  EXPECT_THAT(ReadText("out.csv"), StartsWith("y\n"));
}

TEST_F(InputCommandTest, JobsNameTheirVersionAndRunningChangesNoName) {
  const std::string job_id = SubmitLabelledJob();
  const std::string digest = RunJson("job status " + job_id)["circuit_digest"];
  EXPECT_THAT(digest, MatchesRegex("[0-9a-f]{64}"));
  std::string changed = kScoreCircuit;
  WriteText("new.json", changed.replace(changed.find("\"bias\": 1"), 9, "\"bias\": 5"));
  RunJson("circuit register new.json");
  EXPECT_EQ(RunJson("job result --output out.csv " + job_id)["circuit_digest"], digest);
  EXPECT_EQ(RunJson("run score.json --input in.csv --output out.csv --check")["circuit_digest"],
            digest);
  EXPECT_NE(RunJson("run score --input in.csv --output out.csv")["circuit_digest"], digest);
}

TEST_F(InputCommandTest, OutputColumnsHaveDistinctNames) {
  WriteText("y.csv", "y,a,b\np1,1,2\n");
  ExpectFailure("run score --input y.csv --id-column y --output out.csv", "INVALID_ARGUMENT",
                "also an output column");
  WriteText("twice.json", R"({"name": "twice", "max_error": 0.001,
    "inputs": [{"name": "y", "length": 2, "columns": ["a", "b"], "min": 0, "max": 9}],
    "nodes": [{"name": "y_0", "op": "affine", "inputs": ["y"], "weights": [[1, 2]]}],
    "outputs": ["y", "y_0"]})");
  RunJson("circuit register twice.json");
  RunJson("keys extend");
  RunJson("run twice --input y.csv --output out.csv");
  EXPECT_THAT(ReadText("out.csv"), StartsWith("y_0,y_1,y_0.1\n"));
}

TEST_F(InputCommandTest, RunsWithinALimitedAddressSpace) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  GTEST_SKIP() << "a sanitizer reserves terabytes of address space";
#endif
  EXPECT_EQ(RunShell("ulimit -v 2000000 && yes 1,2.5 | head -n 300000 | (echo a,b; cat) | "
                     "keylease run score --input - --output out.csv --check"),
            0);
}

TEST_F(InputCommandTest, HomeAndOutputMayBeOnNfs) {
  ASSERT_EQ(RunShell("export LD_PRELOAD='" KEYLEASE_PROGRAM_DIRECTORY "/libnfs_shim.so' "
                     "ASAN_OPTIONS=\"$ASAN_OPTIONS:verify_asan_link_order=0\" && "
                     "keylease keys generate --parameters small && "
                     "keylease run score --input in.csv --id-column id --output out.csv"),
            0);
  EXPECT_THAT(ReadText("out.csv"), MatchesRegex(scores_));
  EXPECT_EQ(RunShell("test -z \"$(find . \"$KEYLEASE_HOME\" -name '.keylease-*')\""), 0);
}

TEST_F(InputCommandTest, RetryableErrorExitsWith75AndKeepsTheLabels) {
  const std::string job_id = SubmitLabelledJob();
  EXPECT_EQ(RunShell("keylease job status 0"), 1);
  ASSERT_EQ(RunShell(fmt::format("keylease cluster down '{}'",
                                 cluster_.GetDirectory().GetPath().string())),
            0);
  EXPECT_EQ(RunShell("keylease job result --retry-timeout 0 --output out.csv " + job_id), 75);
  EXPECT_TRUE(std::filesystem::exists(home_ / "identifiers" / job_id));
}

}  // namespace
}  // namespace keylease::cli
