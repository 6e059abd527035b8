// For how long the loss or a partial cut of a leader delays a job, in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <functional>

#include "net/node.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using simulation::Simulator;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kMaxDelay = seconds(3);
constexpr uint64_t kSeedCount = 8;

using Fault = std::function<void(SimulatedShard&, const std::string& leader)>;

Task<void> TimeJob(SimulatedShard& shard, Duration& max_latency) {
  const Duration start_time = shard.simulator.GetElapsedTime();
  const v1::JobHeader header = shard.MakeHeader();
  EXPECT_EQ((co_await shard.SubmitJob(header)).status(), absl::OkStatus());
  EXPECT_EQ((co_await shard.WaitForOutcome(header)).value_or(v1::JobRecord()).state(),
            v1::JOB_STATE_SUCCEEDED);
  max_latency = std::max(max_latency, shard.simulator.GetElapsedTime() - start_time);
}

// With two shards, the tenant is in shard 1. The fault acts on the leader of `shard_index`.
void ExpectShortDelay(uint32_t shard_count, uint32_t shard_index, const Fault& inject_fault) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SimulatedShard shard(seed, shard_count);
    shard.simulator.RunFor(seconds(5) + milliseconds(shard.simulator.DrawInteger(400)));
    Duration max_latency{};
    TaskGroup jobs;
    for (int index = 0; index < 60; ++index) {
      jobs.Spawn(TimeJob(shard, max_latency));
      if (index == 5) inject_fault(shard, shard.WaitForLeader(shard_index));
      shard.simulator.RunFor(milliseconds(100));
    }
    ASSERT_TRUE(shard.simulator.RunUntil([&] { return jobs.GetTaskCount() == 0; }));
    EXPECT_LE(ToSeconds(max_latency), ToSeconds(kMaxDelay))
        << "shard " << shard_index << " of " << shard_count << ", seed " << seed;
  }
}

void ExpectShortDelayForEveryLeader(const Fault& inject_fault) {
  ExpectShortDelay(1, 0, inject_fault);
  ExpectShortDelay(2, 0, inject_fault);
  ExpectShortDelay(2, 1, inject_fault);
}

TEST(FailoverTimeTest, ALeaderLosesPower) {
  ExpectShortDelayForEveryLeader([](SimulatedShard& shard, const std::string& leader) {
    shard.simulator.CrashNode(leader, Simulator::Crash::kPowerLoss);
  });
}

TEST(FailoverTimeTest, KnownIssueATaskNeverFinishesIfTakeoversAreMoreFrequent) {
  SimulatedShard shard;
  shard.task_step_duration = seconds(10);
  Duration latency{};
  TaskGroup jobs;
  jobs.Spawn(TimeJob(shard, latency));
  for (int count = 0; count < 10; ++count) {
    shard.simulator.RunFor(seconds(15));
    const std::string leader = shard.WaitForLeader();
    shard.simulator.CrashNode(leader, Simulator::Crash::kProcess);
    shard.StartNode(leader);
  }
  const size_t open_job_count = jobs.GetTaskCount();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(open_job_count, 0), "open_job_count");
  EXPECT_TRUE(shard.simulator.RunUntil([&] { return jobs.GetTaskCount() == 0; }));
}

// The handshakes of a thousand workers would take the standby many seconds.
TEST(FailoverTimeTest, ATakeoverNeedsNoNewConnection) {
  ExpectShortDelay(1, 0, [](SimulatedShard& shard, const std::string& leader) {
    for (const std::string& name : kCoordinators) {
      if (name != leader) shard.simulator.RedirectAddress(name + ":1", "unused:1");
    }
    shard.simulator.CrashNode(leader, Simulator::Crash::kPowerLoss);
  });
}

TEST(FailoverTimeTest, AnOutageOfEtcdCausesNoRepeatedConnections) {
  SimulatedShard shard;
  shard.simulator.RunFor(seconds(5));
  shard.etcd.SetQuorum(false);
  shard.RestartCoordinators();
  shard.simulator.RunFor(seconds(10));
  // Only the connections that are open by now can reach the next leader.
  for (const std::string& name : kCoordinators) {
    shard.simulator.RedirectAddress(name + ":1", "unused:1");
  }
  shard.simulator.RunFor(seconds(10));
  shard.etcd.SetQuorum(true);
  EXPECT_EQ(shard.RunJob(shard.MakeHeader()), absl::OkStatus());
}

TEST(FailoverTimeTest, TheLeadersOfTwoShardsLosePower) {
  ExpectShortDelay(2, 1, [](SimulatedShard& shard, const std::string& leader) {
    shard.simulator.CrashNode(shard.WaitForLeader(0), Simulator::Crash::kPowerLoss);
    shard.simulator.CrashNode(leader, Simulator::Crash::kPowerLoss);
  });
}

Task<void> ElectEtcdLeader(SimulatedShard& shard, Duration duration, Runtime& runtime) {
  shard.etcd.SetQuorum(false);
  co_await runtime.Sleep(duration);
  shard.etcd.SetQuorum(true);
}

TEST(FailoverTimeTest, AZoneWithTheLeadersOfTheShardAndOfEtcdLosesPower) {
  ExpectShortDelayForEveryLeader([](SimulatedShard& shard, const std::string& leader) {
    shard.simulator.CrashNode(leader, Simulator::Crash::kPowerLoss);
    shard.simulator.StartNode(
        "election", Role::kMetadata,
        std::bind_front(ElectEtcdLeader, std::ref(shard), milliseconds(1500)));
  });
}

// An election takes 0.5 to 1 s, and another round after a split vote.
void CutOffEtcdLeader(SimulatedShard& shard) {
  shard.etcd.CutOffMember(shard.simulator.DrawInteger(metadata::kMinMemberCount));
  const Duration duration = milliseconds(500 + shard.simulator.DrawInteger(1200));
  shard.simulator.StartNode("election", Role::kMetadata,
                            std::bind_front(ElectEtcdLeader, std::ref(shard), duration));
}

TEST(FailoverTimeTest, AMachineWithBothLeadersIsCutOff) {
  ExpectShortDelayForEveryLeader([](SimulatedShard& shard, const std::string& leader) {
    shard.simulator.CrashNode(leader, Simulator::Crash::kPowerLoss);
    CutOffEtcdLeader(shard);
  });
}

TEST(FailoverTimeTest, TheLossOfEtcdsLeaderCausesNoTakeover) {
  ExpectShortDelay(
      1, 0, [](SimulatedShard& shard, const std::string& /*leader*/) { CutOffEtcdLeader(shard); });
  for (uint64_t seed = 1; seed <= 4 * kSeedCount; ++seed) {
    SimulatedShard shard(seed, /*shard_count=*/1);
    shard.simulator.RunFor(seconds(5) + milliseconds(shard.simulator.DrawInteger(400)));
    const std::string leader = shard.WaitForLeader();
    CutOffEtcdLeader(shard);
    shard.simulator.RunFor(seconds(8));
    EXPECT_EQ(shard.WaitForLeader(), leader) << "seed " << seed;
  }
}

TEST(FailoverTimeTest, AnOutageOfEtcdDoesNotCountAgainstALeaderThatResponds) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SimulatedShard shard(seed, /*shard_count=*/1);
    shard.simulator.RunFor(seconds(5));
    const std::string leader = shard.WaitForLeader();
    shard.etcd.SetQuorum(false);
    shard.simulator.RunFor(seconds(2));
    shard.etcd.SetQuorum(true);
    // The next commit misses a heartbeat, but precedes the takeover timeout.
    shard.etcd.SetLatency(leader, milliseconds(500));
    shard.simulator.RunFor(milliseconds(1500));
    shard.etcd.SetLatency(leader, {});
    shard.simulator.RunFor(seconds(5));
    EXPECT_EQ(shard.WaitForLeader(), leader) << "seed " << seed;
  }
}

TEST(FailoverTimeTest, ALeaderIsCutFromEtcd) {
  ExpectShortDelayForEveryLeader([](SimulatedShard& shard, const std::string& leader) {
    shard.etcd.SetReachable(leader, false);
  });
}

TEST(FailoverTimeTest, ALeaderIsCutFromTheGateways) {
  ExpectShortDelayForEveryLeader(
      [](SimulatedShard& shard, const std::string& leader) { shard.CutLink(leader, kGateway); });
}

TEST(FailoverTimeTest, ALeaderIsCutFromTheWorkers) {
  ExpectShortDelayForEveryLeader([](SimulatedShard& shard, const std::string& leader) {
    for (const std::string& worker : kWorkers) shard.CutLink(leader, worker);
  });
}

TEST(FailoverTimeTest, ALeaderIsCutFromTheOtherShard) {
  for (const uint32_t shard_index : {0, 1}) {
    ExpectShortDelay(2, shard_index, [&](SimulatedShard& shard, const std::string& leader) {
      for (const Endpoint& other :
           GetCoordinatorEndpoints(shard.config, GetShardName(1 - shard_index))) {
        shard.CutLink(leader, other.node_name);
      }
    });
  }
}

}  // namespace
}  // namespace keylease::coordinator
