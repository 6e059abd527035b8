// Prints the figures of journal/decisions/metadata-session.md and
// journal/decisions/metadata-restarts.md.

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "metadata/etcd_client.h"
#include "tests/metadata/metadata_fixture.h"

namespace keylease::metadata {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kValueBytes = 256;
constexpr size_t kLiveRecordCount = 50'000;

template <typename Action>
double MeasureSeconds(Action action) {
  const Clock::time_point start_time = Clock::now();
  action();
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

class SessionBenchmark : public MetadataFixture {
 protected:
  // Each commit puts a new record and deletes an old one, as the coordinator does for jobs. A batch
  // of `window` commits waits for etcd once.
  void RunLoad(BlockingSession& session, int window, double max_rate, double duration_s) {
    std::vector<double> latencies_ms;
    const Clock::time_point start_time = Clock::now();
    while (Clock::now() - start_time < std::chrono::duration<double>(duration_s)) {
      std::this_thread::sleep_until(start_time +
                                    std::chrono::duration<double>(latencies_ms.size() / max_rate));
      std::vector<Mutation> mutations;
      for (int count = 0; count < window; ++count, ++sequence_) {
        mutations.push_back(Mutation::Put(fmt::format("job/{:012}", sequence_ + kLiveRecordCount),
                                          std::string(kValueBytes, 'x')));
        mutations.push_back(Mutation::Delete(fmt::format("job/{:012}", sequence_)));
      }
      const double seconds =
          MeasureSeconds([&] { test::ThrowIfError(session.CommitAndWait(std::move(mutations))); });
      latencies_ms.insert(latencies_ms.end(), window, 1000 * seconds);
    }
    std::sort(latencies_ms.begin(), latencies_ms.end());
    fmt::print("window {}: {:.0f} mutations/s, p50 {:.1f} ms, p99 {:.1f} ms, database {} MB\n",
               window, 2 * latencies_ms.size() / duration_s, latencies_ms[latencies_ms.size() / 2],
               latencies_ms[latencies_ms.size() * 99 / 100],
               Await(first_member_.GetStatus()).value().database_size() / 1'000'000);
  }

  EtcdClient& first_member_ = ConnectToMember("metadata-0");
  size_t sequence_ = 0;
};

TEST_F(SessionBenchmark, Throughput) {
  const auto session = BecomeLeader("coordinator-0");
  for (int repetition = 0; repetition < 3; ++repetition) {
    for (const int window : {1, 64, 4096}) RunLoad(*session, window, 1e9, 3);
  }
}

TEST_F(SessionBenchmark, SustainedLoadAndRestarts) {
  for (int repetition = 0; repetition < 3; ++repetition) {
    {
      const auto session = BecomeLeader("coordinator-0");
      for (int period = 0; period < 3; ++period) RunLoad(*session, 4096, 10'000, 10);
    }
    fmt::print("takeover with snapshot: {:.2f} s\n", MeasureSeconds([&] { ReadShard(); }));
    for (const auto& names : {std::vector<std::string>{members_[repetition]}, members_}) {
      KillMembers(names);
      fmt::print("restart of {} members: {:.2f} s\n", names.size(), MeasureSeconds([&] {
                   StartMembers(names);
                   WaitUntilServing(members_);
                 }));
    }
  }
}

TEST_F(SessionBenchmark, Failover) {
  CampaignConfig stalled_config = MakeConfig("coordinator-1");
  stalled_config.session.heartbeat_interval = std::chrono::hours(1);
  for (int repetition = 0; repetition < 5; ++repetition) {
    const auto stalled_leader = RunCampaign(stalled_config).value();
    std::unique_ptr<BlockingSession> session;
    fmt::print("takeover from a stalled leader: {:.2f} s\n",
               MeasureSeconds([&] { session = BecomeLeader("coordinator-0"); }));
    for (const int signal_number : {SIGSTOP, SIGKILL}) {
      const std::string leader = cluster_.WaitForLeader(Role::kMetadata);
      test::ThrowIfError(cluster_.GetProcesses().SignalNode(leader, signal_number));
      fmt::print("commit after signal {} to the etcd leader: {:.2f} s\n", signal_number,
                 MeasureSeconds([&] { test::ThrowIfError(session->CommitAndWait({})); }));
      KillMembers({leader});
      StartMembers({leader});
      WaitUntilServing(members_);
    }
  }
}

}  // namespace
}  // namespace keylease::metadata
