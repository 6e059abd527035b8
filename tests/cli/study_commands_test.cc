// A study and a delivery, by the commands of docs/studies.md.
#include "tests/cli/authority_fixture.h"

namespace keylease::cli {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::MatchesRegex;
using ::testing::Not;
using ::testing::StartsWith;

class StudyCommandTest : public AuthorityFixture {
 protected:
  void CreateConsortium() {
    RunJson("tenant create network --cluster c --home aggregator");
    SetHome(GetPath("aggregator"));
    for (const std::string& site : sites_) {
      RunJson(fmt::format("member init --name {0} --home {0}", site));
      RunJson(fmt::format(
          "tenant issue-certificate network --cluster c --role member --home {}/consortia/network",
          site));
    }
    WriteText("holders.json", R"(["north/member.json", "south/member.json", "west/member.json"])");
    EXPECT_EQ(RunJson("keys generate --holders holders.json --threshold 2")["waiting_for"].size(),
              3);
    SyncHolders();
    EXPECT_THAT(RunText("study list"), HasSubstr("Generation 1 is ready"));
  }

  void SyncHolders() const {
    for (int step = 0; step < 6; ++step) RunJson("study sync --home " + sites_[step % 3]);
  }

  // Every site joins it.
  void CreateStudy(const std::string& name, const std::string& analysis) const {
    WriteText("study.json", fmt::format("\uFEFF{{\"name\": \"{}\", \"analysis\": {},\r\n{}}}", name,
                                        analysis, R"("min_members": 3, "members": [
        "north/member.json", "south/member.json", "west/member.json", "east/member.json"])"));
    const std::string digest = RunJson("study create study.json")["digest"];
    EXPECT_EQ(RunJson("study create study.json")["digest"], digest);
    for (const std::string& site : sites_) {
      RunJson(fmt::format("study join {} --digest {} --home {}", name, digest, site));
    }
  }

  const std::vector<std::string> sites_ = {"north", "south", "west", "east"};
};

TEST_F(StudyCommandTest, ARestoreThatLosesAClosureAdmitsNoFurtherMember) {
  CreateConsortium();
  CreateStudy("ages", R"({"type": "summary", "columns": [{"name": "age", "min": 0, "max": 120}]})");
  WriteText("rows.csv", "age\n30\n41\n");
  const std::string contribute = "study contribute ages --input rows.csv --home ";
  for (const char* site : {"north", "south", "east"}) RunJson(contribute + site);
  RunJson("cluster backup c --output backup");
  RunJson("study close ages");
  RunJson("study sync --home west");
  test::ThrowIfError(cluster_.GetProcesses().KillAllNodes());
  std::filesystem::remove_all(GetPath("c/data"));
  RunJson("cluster restore c --input backup");
  // Only this holder's log has the set, so its refused contribution must not stop its `sync`.
  ExpectFailure(contribute + "west", "FAILED_PRECONDITION", "closed without this member");
  SyncHolders();
  RunJson("study result ages --output out.csv --timeout 0 --home east");
  EXPECT_THAT(ReadText("out.csv"), HasSubstr("age,6,35.5,"));
}

TEST_F(StudyCommandTest, RunsASurvivalStudyWithAnAbsentMember) {
  CreateConsortium();
  CreateStudy("survival", R"({"type": "kaplan_meier", "time": "days", "event": "died",
      "max_time": 2, "by": {"name": "arm", "categories": ["A", "=<B>"]}})");
  WriteText("bad.csv", "days,died,arm\n1,1,A\n3,0,A\n");
  ExpectFailure("study contribute survival --input bad.csv --home north", "INPUT_OUT_OF_RANGE",
                "days");
  WriteText("total.csv", "id,days,died,arm\nann,1,1,A\nbob,1,0,A\nTotal,2,1,A\n");
  ExpectFailure("study contribute survival --input total.csv --home north", "INVALID_INPUT",
                "Total");
  EXPECT_EQ(RunJson("study contribute survival --input bad.csv --on-invalid skip --home north")
                ["skipped_record_count"],
            1);
  WriteText("rows.csv", "\uFEFFarm;died;days\r\nA;0;2\r\n=<B>;1;2\r\n");
  ExpectFailure("study contribute survival --input rows.csv --home north", "ALREADY_EXISTS");
  RunJson("study contribute survival --input rows.csv --home south");
  ExpectFailure("study close survival", "FAILED_PRECONDITION", "only 2 members");
  WriteText("rows.csv", "days,died,arm\n2,1,A\n0,0,A\n");
  RunJson("study contribute survival --input rows.csv --home west");
  EXPECT_THAT(RunText("study status survival"), HasSubstr("waits for contributions from east"));
  ExpectFailure("study close survival --home north", "PERMISSION_DENIED", "role member");
  EXPECT_EQ(RunJson("study close survival")["state"], "approving");
  ExpectFailure("study contribute survival --input rows.csv --home east", "FAILED_PRECONDITION");
  ExpectFailure("study result survival --output out.csv --timeout 0 --home east",
                "DEADLINE_EXCEEDED", "approvals from north, south, west");
  SyncHolders();

  RunJson("study result survival --output out.csv --plot out.svg --home east");
  EXPECT_THAT(ReadText("out.csv"),
              ContainsRegex("^arm,time,at_risk,events,censored,survival,lower,upper\n"
                            "A,0,4,0,1,1,1,1\nA,1,3,1,0,0.6666666666666666,.*\n"
                            "A,2,2,1,1,0.3333333333333333,.*\n'=<B>,0,1,0,0,1,1,1\n"));
  EXPECT_THAT(ReadText("out.svg"), HasSubstr(">=&lt;B&gt;</text>"));
  ExpectFailure("study result survival --output out.csv", "MISSING_KEY");
  EXPECT_THAT(RunJson("tenant list --cluster c").dump(), HasSubstr("\"member\""));
  ExpectFailure("tenant issue-certificate network --cluster c --home new", "INVALID_ARGUMENT",
                "--role");
  ExpectFailure("study delete survival", "INVALID_ARGUMENT", "--yes");
  RunJson("study delete survival --yes");
  ExpectFailure("study status survival", "NOT_FOUND");
}

TEST_F(StudyCommandTest, AFitContinuesAfterItsMembersWereKilled) {
  CreateConsortium();
  CreateStudy("fit", R"({"type": "logistic_fit", "outcome": "y",
                         "features": [{"name": "x", "min": 0, "max": 1}]})");
  // The odds are 1/2 and 2.
  WriteText("rows.csv", "x,y\n0,0\n0,0\n0,1\n1,1\n1,0\n1,1\n");
  const std::string fit = "keylease study contribute fit --input rows.csv --no-summary-rows";
  EXPECT_EQ(RunShell(fmt::format(
                "for site in north south west east; do "
                "(for limit in 0.1 0.2 0.3 0.4; do timeout -s KILL $limit {0} --home $site; done; "
                "{0} --timeout 300 --home $site) & ids=\"$ids $!\"; done; "
                "for id in $ids; do wait $id || exit 1; done",
                fit)),
            0);
  RunJson("study result fit --output out.csv --details details.csv --home east");
  EXPECT_THAT(ReadText("out.csv"),
              ContainsRegex("\nconst,-0.69314718055994.*\nx,1.38629436111989"));
  EXPECT_THAT(ReadText("details.csv"), StartsWith("count,rounds\n24,"));

  EXPECT_THAT(RunText("study status fit"), HasSubstr("only its recipients can tell"));
  RunJson("study contribute fit --input rows.csv --no-summary-rows --home east");
  WriteText("other.csv", "x,y\n0,1\n1,0\n");
  ExpectFailure("study contribute fit --input other.csv --home east", "ALREADY_EXISTS",
                "other records");
}

TEST_F(StudyCommandTest, NewHoldersReplaceALostOneOfThreeOnlyWithTheirConsent) {
  CreateConsortium();
  WriteText("holders.json", R"(["north/member.json", "south/member.json", "east/member.json"])");
  RunJson("keys generate --holders holders.json --threshold 2");
  const auto sync_new_holders = [&](const std::string& option) {
    for (const char* site : {"north", "south", "east"}) {
      RunJson(fmt::format("study sync --home {} {}", site, option));
    }
  };
  for (int pass = 0; pass < 3; ++pass) sync_new_holders("");
  EXPECT_THAT(RunText("study list"),
              HasSubstr("by west. If its approval log is lost, north, south, east can pass"));
  WriteText("holders.json", R"(["south/member.json", "north/member.json", "east/member.json"])");
  ExpectFailure("keys generate --holders holders.json --threshold 2", "FAILED_PRECONDITION",
                "--allow-overlap");
  sync_new_holders("--allow-overlap");
  EXPECT_THAT(RunText("study list"), HasSubstr("Generation 2 is ready"));
}

TEST_F(StudyCommandTest, DeliversAPublishedResultWithoutIdentifiers) {
  SetHome(cluster_.CreateTenant("sender"));
  const std::string fingerprint = RunJson("member init")["fingerprint"];
  EXPECT_EQ(RunJson("member init")["fingerprint"], fingerprint);
  ASSERT_EQ(RunShell("cp \"$KEYLEASE_HOME/member.json\" sender.json"), 0);
  ExpectFailure("member init --home registry", "INVALID_ARGUMENT", "--name");
  RunJson("member init --name registry --home registry");
  nlohmann::json circuit = nlohmann::json::parse(kScoreCircuit);
  WriteText("private.json", circuit.dump());
  circuit.update({{"name", "open"}, {"publish", true}, {"max_published_outputs", 100}});
  WriteText("open.json", circuit.dump());
  RunJson("circuit register private.json");
  RunJson("circuit register open.json");
  RunJson("keys generate");
  WriteText("in.csv", "id,a,b\nann,1,1.25\nbob,11,2\neve,3,2.25\n");
  const auto deliver = [&](const std::string& circuit_name) {
    RunJson("encrypt " + circuit_name +
            " --input in.csv --id-column id --on-invalid skip --output batch");
    return fmt::format("job deliver {} --to registry/member.json --output delivery",
                       RunJson("submit batch")["job_id"].get<std::string>());
  };
  ExpectFailure(deliver("score"), "FAILED_PRECONDITION", "publish");
  RunJson(deliver("open") + " --no-labels");
  EXPECT_EQ(RunJson("delivery open delivery --from sender.json --output out.csv --home registry")
                ["skipped_record_count"],
            1);
  EXPECT_THAT(ReadText("out.csv"), MatchesRegex("y\n4[.0-9]*\n\"\"\n8[.0-9]*\n"));
  const std::string without_saved_labels = deliver("open") + " --no-labels";
  ASSERT_EQ(RunShell("rm -r \"$KEYLEASE_HOME\"/identifiers"), 0);
  ExpectFailure(without_saved_labels, "NOT_FOUND", "skipped");
  RunJson(deliver("open"));
  EXPECT_THAT(ReadText("delivery"), Not(HasSubstr("open")));

  const nlohmann::json report =
      RunJson("delivery open delivery --from sender.json --output out.csv --home registry");
  EXPECT_EQ(report["circuit"], "open");
  EXPECT_EQ(report["sender_fingerprint"], fingerprint);
  EXPECT_THAT(ReadText("out.csv"), MatchesRegex("y\n4\\.[45][0-9]*\n\"\"\n8\\.[45][0-9]*\n"));
  ExpectFailure("delivery open delivery --from sender.json --output other.csv",
                "VERIFICATION_FAILED", "another recipient");
  ExpectFailure(
      "delivery open delivery --from registry/member.json --output other.csv --home registry",
      "VERIFICATION_FAILED", "has not signed");
  EXPECT_FALSE(std::filesystem::exists(GetPath("other.csv")));
}

TEST_F(StudyCommandTest, AResultWithAnUnreadableOutputIsNotDelivered) {
  SetHome(cluster_.CreateTenant("sender"));
  RunJson("member init");
  RunJson("member init --name registry --home registry");
  nlohmann::json circuit = nlohmann::json::parse(kScoreCircuit);
  circuit.update({{"publish", true}, {"max_published_outputs", 100}});
  circuit["nodes"].push_back(
      {{"name", "shared"}, {"op", "switch_key"}, {"inputs", {"y"}}, {"target", "ward"}});
  circuit["outputs"].push_back("shared");
  WriteText("score.json", circuit.dump());
  RunJson("keys add-target ward");
  RunJson("circuit register score.json");
  RunJson("keys generate");
  WriteText("in.csv", "a,b\n1,1.25\n");
  const std::string job_id = RunJson("run score --input in.csv --output out.csv")["job_id"];
  ASSERT_EQ(RunShell("rm \"$KEYLEASE_HOME\"/secrets/target-*.key"), 0);
  RunJson("keys add-target ward");
  ExpectFailure("job deliver " + job_id + " --to registry/member.json --output delivery",
                "MISSING_KEY", "\"shared\" cannot be delivered");
  EXPECT_FALSE(std::filesystem::exists(GetPath("delivery")));
}

}  // namespace
}  // namespace keylease::cli
