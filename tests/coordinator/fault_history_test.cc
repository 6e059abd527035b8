// Random faults and tenant moves under load, with one to three shards. KEYLEASE_HISTORY_COUNT sets
// the number of seeds.
#include <cstdlib>

#include "net/node.h"
#include "tenancy/object_names.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using simulation::Simulator;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr std::array<const char*, 3> kTenants = {kTenant, "south", "west"};
constexpr int kClientCount = 4;
constexpr int kFaultCount = 15;

class FaultHistory {
 public:
  // With `holds_inputs`, most jobs are provisional, and long enough for a fault to interrupt them.
  explicit FaultHistory(uint64_t seed, bool holds_inputs = false)
      : shard_count_(1 + seed % (holds_inputs ? 2 : 3)),
        holds_inputs_(holds_inputs),
        shard_(seed, shard_count_) {
    if (holds_inputs) shard_.task_step_duration = milliseconds(100);
  }

  // Returns the digest of the simulator's trace.
  uint64_t Run() {
    v1::TenantSettings settings;
    settings.set_submission_window_s(20);
    for (const char* tenant : kTenants) {
      if (tenant != std::string_view(kTenant)) shard_.AddTenant(tenant);
      shard_.UpdateSettings(settings, tenant);
    }
    for (int index = 0; index < kClientCount; ++index) clients_.Spawn(RunClient());
    clients_.Spawn(ReplaceGenerations());
    clients_.Spawn(MoveTenants());
    for (int index = 0; index < kFaultCount; ++index) InjectFault();
    is_stopping_ = true;
    EXPECT_TRUE(shard_.simulator.RunUntil([this] { return clients_.GetTaskCount() == 0; }));
    CheckFinalState();
    return shard_.simulator.GetTraceDigest();
  }

 private:
  uint64_t Draw(uint64_t limit) { return shard_.simulator.DrawInteger(limit); }

  const char* DrawTenant() { return kTenants[Draw(kTenants.size())]; }

  void InjectFault() {
    Simulator& simulator = shard_.simulator;
    const std::vector<std::string> coordinators = shard_.ListCoordinators();
    const std::string& coordinator = coordinators[Draw(coordinators.size())];
    const std::string& worker = kWorkers[Draw(kWorkers.size())];
    const std::string& node = Draw(3) == 0 ? worker : coordinator;
    const auto wait = [&] { simulator.RunFor(milliseconds(Draw(5000))); };
    switch (Draw(8)) {
      case 0:
      case 1:
        simulator.CrashNode(
            node, Draw(2) == 0 ? Simulator::Crash::kProcess : Simulator::Crash::kPowerLoss);
        wait();
        return shard_.StartNode(node);
      case 2:
        simulator.PauseNode(node);
        wait();
        return simulator.ResumeNode(node);
      case 3:
        shard_.CutLink(coordinator,
                       std::array<std::string, 3>{
                           worker, kGateway, coordinators[Draw(coordinators.size())]}[Draw(3)]);
        wait();
        return simulator.RepairNetwork();
      case 4:
        shard_.etcd.SetReachable(coordinator, false);
        wait();
        return shard_.etcd.SetReachable(coordinator, true);
      case 5:
        shard_.etcd.SetFaultPercent(20);
        wait();
        return shard_.etcd.SetFaultPercent(0);
      case 6:
        shard_.cut_from_stores.insert(coordinator);
        wait();
        return shard_.cut_from_stores.clear();
      default:
        simulator.SetClockOffset(coordinator, seconds(static_cast<int64_t>(Draw(20)) - 10));
        wait();
    }
  }

  Task<void> RunClient() {
    while (!is_stopping_) {
      co_await runtime_.Sleep(milliseconds(Draw(300)));
      const v1::JobHeader header = shard_.MakeHeader(DrawTenant());
      const bool is_waiting = holds_inputs_ && Draw(4) != 0;
      const absl::Status submission =
          (co_await (is_waiting ? shard_.SubmitAndWait(header) : shard_.SubmitJob(header)))
              .status();
      if (!submission.ok()) {
        // The generation was replaced, or the submission window ended, during a fault.
        EXPECT_THAT(submission,
                    testing::AnyOf(HasCode(ErrorCode::kStaleGeneration),
                                   HasCode(ErrorCode::kDeleted), HasCode(ErrorCode::kOverloaded)));
        continue;
      }
      if (Draw(4) != 0) {
        const absl::StatusOr<v1::JobRecord> outcome = co_await shard_.WaitForOutcome(header);
        EXPECT_EQ(outcome.status(), absl::OkStatus());
        outcomes_[header.job_id()] = outcome.value_or(v1::JobRecord());
      }
      if (outcomes_.contains(header.job_id()) && Draw(2) == 0) continue;
      outcomes_.erase(header.job_id());
      EXPECT_EQ(co_await shard_.DeleteJob(header), absl::OkStatus());
      deleted_jobs_.push_back(header);
    }
  }

  Task<void> ReplaceGenerations() {
    while (!is_stopping_) {
      co_await runtime_.Sleep(milliseconds(Draw(10'000)));
      const v1::JobHeader old_header = shard_.MakeHeader(DrawTenant());
      EXPECT_EQ(
          co_await shard_.CommitGeneration(shard_.MakeNextIdentity(old_header.identity().tenant())),
          absl::OkStatus());
      EXPECT_FALSE((co_await shard_.SubmitJob(old_header)).ok());
    }
  }

  Task<void> MoveTenants() {
    while (!is_stopping_) {
      co_await runtime_.Sleep(milliseconds(Draw(4000)));
      v1::MoveTenantRequest request;
      request.set_name(DrawTenant());
      request.set_shard(GetShardName(Draw(shard_count_)));
      const absl::Status status = co_await shard_.RequestMove(request);
      EXPECT_TRUE(status.ok() || IsRetryable(status)) << status;
    }
  }

  void CheckFinalState() {
    shard_.simulator.RunFor(seconds(60));
    uint64_t result_bytes = 0;
    for (const auto& [job_id, outcome] : outcomes_) {
      ASSERT_EQ(shard_.CheckOutcome(outcome.header()), absl::OkStatus()) << job_id;
      const v1::JobRecord job =
          shard_.simulator.RunTask(shard_.SubmitJob(outcome.header())).value();
      ASSERT_EQ(job.results(0).name(), outcome.results(0).name());
      result_bytes += 1000 + job.results(0).size();
    }
    for (const v1::JobHeader& header : deleted_jobs_) {
      ASSERT_THAT(shard_.Submit(header), HasCode(ErrorCode::kDeleted)) << header.job_id();
    }
    EXPECT_FALSE(outcomes_.empty());
    EXPECT_EQ(shard_.GetShard().recent_job_count(), 0);
    size_t result_count = 0;
    size_t used_job_count = 0;
    for (const char* tenant : kTenants) {
      result_bytes -= shard_.ReadTenant(tenant).result_bytes();
      used_job_count += shard_.ReadTenant(tenant).usage().job_count();
      result_count += shard_.CountObjects(GetTenantResultPrefix(tenant));
      EXPECT_EQ(shard_.CountObjects(GetTenantInputPrefix(tenant)), 0);
      EXPECT_EQ(shard_.CountObjects(std::string("tenants/") + tenant + "/generations/"), 1);
    }
    EXPECT_EQ(result_bytes, 0);
    EXPECT_EQ(used_job_count, outcomes_.size() + deleted_jobs_.size());
    EXPECT_EQ(result_count, outcomes_.size());
  }

  const uint32_t shard_count_;
  const bool holds_inputs_;
  SimulatedShard shard_;
  Runtime& runtime_ = shard_.simulator.AddNode("client", Role::kTenant);
  // By job identifier, of the jobs that were not deleted.
  std::map<std::string, v1::JobRecord> outcomes_;
  std::vector<v1::JobHeader> deleted_jobs_;
  bool is_stopping_ = false;
  TaskGroup clients_;
};

void RunHistories(bool holds_inputs) {
  const char* const count_text = std::getenv("KEYLEASE_HISTORY_COUNT");
  const uint64_t history_count = count_text != nullptr ? std::stoull(count_text) : 30;
  for (uint64_t seed = 1; seed <= history_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    FaultHistory(seed, holds_inputs).Run();
  }
}

TEST(FaultHistoryTest, EveryAcceptedJobKeepsItsOutcomeAndNoGarbageRemains) {
  RunHistories(/*holds_inputs=*/false);
}

TEST(FaultHistoryTest, EveryProvisionalJobHasOneOutcomeAndNoGarbageRemains) {
  RunHistories(/*holds_inputs=*/true);
}

TEST(FaultHistoryTest, ASeedReplaysItsHistory) {
  EXPECT_EQ(FaultHistory(7).Run(), FaultHistory(7).Run());
  EXPECT_EQ(FaultHistory(8, true).Run(), FaultHistory(8, true).Run());
}

}  // namespace
}  // namespace keylease::coordinator
