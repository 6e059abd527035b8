// A shard keeps its throughput when it is offered several times its capacity. The loops have
// simulated costs, so the result does not depend on the machine's load.
#include <fmt/format.h>

#include "client/connection/gateway_pool.h"
#include "gateway/limits/fair_executor.h"
#include "gateway/limits/submission_limiter.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr size_t kTenantCount = 10;
constexpr Duration kWarmUpDuration = seconds(4);
constexpr Duration kMeasuredDuration = seconds(24);

struct Costs {
  simulation::LoopCosts coordinator;
  // Of each call that the gateway starts.
  Duration gateway_call;
  // False for clients that use gRPC directly, or that each have too few jobs to fill a window.
  bool has_client_windows = true;
};

// One coordinator, one gateway and one worker of two threads. The clients follow the rules of
// GatewayPool, and the gateway those of GatewayService, neither of which runs without gRPC.
class LoadGenerator {
 public:
  LoadGenerator(uint64_t seed, const Costs& costs) : shard_(seed), costs_(costs) {
    for (size_t index = 0; index < kTenantCount; ++index) shard_.AddTenant(FormatTenantName(index));
    const std::string leader = shard_.WaitForLeader();
    shard_.simulator.CrashNode(kCoordinators[leader == kCoordinators[0] ? 1 : 0]);
    shard_.StopWorkers();
    shard_.worker_thread_count = 2;
    shard_.StartNode(kWorkers[0]);
    shard_.simulator.RunFor(seconds(5));
    shard_.simulator.SetLoopCosts(leader, costs.coordinator);
    shard_.simulator.SetLoopCosts(kGateway, {});
  }
  ~LoadGenerator() { shard_.simulator.CrashNode(kGateway); }

  // Returns the jobs per minute that succeed during `duration`. Call it once.
  int64_t MeasureThroughput(int64_t offered_jobs_per_minute,
                            Duration duration = kMeasuredDuration) {
    tasks_.Spawn(RunPeriodically(client_runtime_, ClientWindows::kPollInterval, [this] {
      ApplyDecisions(client_windows_.Poll(client_runtime_.GetTime()));
    }));
    tasks_.Spawn(OfferJobs(Duration(seconds(60)) / offered_jobs_per_minute));
    shard_.simulator.RunFor(kWarmUpDuration);
    success_count_ = 0;
    shard_.simulator.RunFor(duration);
    return success_count_ * seconds(60) / duration;
  }

 private:
  using ClientWindows = SubmissionWindows<Promise<>>;

  static std::string FormatTenantName(size_t index) { return fmt::format("tenant-{}", index); }

  Duration DrawDuration(Duration limit) {
    return Duration(shard_.simulator.DrawInteger(limit.count() + 1));
  }

  Task<void> OfferJobs(Duration mean_interval) {
    while (true) {
      co_await client_runtime_.Sleep(DrawDuration(2 * mean_interval));
      tasks_.Spawn(RunJob(shard_.simulator.DrawInteger(kTenantCount)));
    }
  }

  Task<void> RunJob(size_t tenant_index) {
    const v1::JobHeader header = shard_.MakeHeader(FormatTenantName(tenant_index));
    const TimePoint start_time = client_runtime_.GetTime();
    while (true) {
      const absl::Status status = co_await (
          costs_.has_client_windows ? CallInWindow(header, start_time) : CallGateway(header));
      if (status.ok()) break;
      EXPECT_TRUE(IsRetryable(status)) << status;
      const Duration delay = std::max<Duration>(
          GetRetryAfter(status),
          std::min<Duration>((client_runtime_.GetTime() - start_time) / 4, milliseconds(3333)));
      co_await client_runtime_.Sleep(delay + DrawDuration(delay / 2));
    }
    ++success_count_;
  }

  static void ApplyDecisions(const ClientWindows::Decisions& decisions) {
    for (const auto& [promise, status] : decisions) promise.SetValue();
  }

  Task<absl::Status> CallInWindow(const v1::JobHeader& header, TimePoint start_time) {
    const SubmissionFlow flow = GetSubmissionFlow(header);
    if (const TimePoint now = client_runtime_.GetTime(); !client_windows_.TryBeginCall(flow, now)) {
      Future<> begun(client_runtime_);
      KL_CO_RETURN_IF_ERROR(
          client_windows_.AddWaiter(flow, begun.GetPromise(), now, start_time + seconds(300)));
      co_await begun;
    }
    const absl::Status status = co_await CallGateway(header);
    ApplyDecisions(client_windows_.EndCall(flow, status, client_runtime_.GetTime()));
    co_return status;
  }

  Task<absl::Status> CallGateway(const v1::JobHeader& header) {
    co_await Yield(executor_.GetQueue(header.identity().tenant(),
                                      gateway::FairExecutor::QueueType::kSubmissions));
    shard_.simulator.ChargeLoop(kGateway, costs_.gateway_call);
    KL_CO_ASSIGN_OR_RETURN(auto permit, co_await limiter_.AcquirePermit(GetSubmissionFlow(header)));
    const absl::Status status = co_await SubmitJob(header);
    permit.RecordStatus(status);
    co_return status;
  }

  Task<absl::Status> SubmitJob(const v1::JobHeader& header) {
    const std::string& tenant = header.identity().tenant();
    v1::TenantRequest request = SimulatedShard::MakeAdmission(header, 1);
    KL_CO_ASSIGN_OR_RETURN(v1::TenantResponse response, co_await shard_.Send(tenant, request));
    if (!response.has_job()) {
      v1::TenantRequest::AcceptJob& job = *request.mutable_accept_job();
      *job.mutable_header() = header;
      job.set_wait_ms(30'000);
      const std::string name = fmt::format("{}0-{:x}", response.admission().input_prefix(),
                                           gateway_runtime_.GenerateRandom());
      KL_CO_ASSIGN_OR_RETURN(*job.add_inputs(), co_await stores_.PutInAnyGroup(name, Buffer("x")));
      KL_CO_ASSIGN_OR_RETURN(response, co_await shard_.Send(tenant, request));
    }
    if (response.job().state() == v1::JOB_STATE_SUCCEEDED) co_return absl::OkStatus();
    KL_CO_ASSIGN_OR_RETURN(const v1::JobRecord job, co_await shard_.WaitForOutcome(header));
    co_return FromErrorProto(job.error());
  }

  SimulatedShard shard_;
  const Costs costs_;
  Runtime& client_runtime_ = shard_.simulator.AddNode("client", Role::kTenant);
  Runtime& gateway_runtime_ = shard_.simulator.AddNode(kGateway, Role::kGateway);
  store::InMemoryObjectStore stores_{gateway_runtime_, shard_.store_state};
  gateway::FairExecutor executor_{gateway_runtime_};
  gateway::SubmissionLimiter limiter_{gateway_runtime_};
  ClientWindows client_windows_{client::GatewayPool::kMaxWindowGrowthInterval};
  int64_t success_count_ = 0;
  TaskGroup tasks_;
};

// Each gives a capacity of about kNormalJobsPerMinute.
constexpr simulation::LoopCosts kCoordinatorCosts[] = {
    {microseconds(2200), std::chrono::nanoseconds(1500)},
    {microseconds(1500), microseconds(2)},
    {microseconds(50), microseconds(3)}};
constexpr int64_t kNormalJobsPerMinute = 8000;

// The parameters are an index of kCoordinatorCosts, Costs::gateway_call in microseconds, and
// Costs::has_client_windows.
class OverloadThroughputTest : public testing::TestWithParam<std::tuple<int, int, bool>> {};

TEST_P(OverloadThroughputTest, FiveAndTenTimesTheCapacityKeepTheThroughput) {
  constexpr uint64_t kSeed = 1;
  const auto [cost_index, gateway_call_us, has_client_windows] = GetParam();
  const Costs costs{kCoordinatorCosts[cost_index], microseconds(gateway_call_us),
                    has_client_windows};
  const int64_t normal_rate = LoadGenerator(kSeed, costs).MeasureThroughput(kNormalJobsPerMinute);
  ASSERT_GE(normal_rate, kNormalJobsPerMinute * 3 / 4);
  // At factor 10, the jobs that arrive before the overload is detected alone take about 20 s.
  for (const auto& [factor, duration] :
       {std::pair(5, kMeasuredDuration), std::pair(10, 3 * kMeasuredDuration)}) {
    const int64_t rate =
        LoadGenerator(kSeed, costs).MeasureThroughput(factor * kNormalJobsPerMinute, duration);
    EXPECT_GE(rate, normal_rate * 4 / 5) << "at factor " << factor;
    fmt::print("{} jobs a minute at factor {}, and {} at 1\n", rate, factor, normal_rate);
    EXPECT_LE(rate, kNormalJobsPerMinute * 5 / 4) << "kCoordinatorCosts give too high a capacity";
  }
}

// A call takes 200 us on a core of its own, and six times as long beside five busy processes.
INSTANTIATE_TEST_SUITE_P(Costs, OverloadThroughputTest,
                         testing::Combine(testing::Range(0, 3), testing::Values(200, 1200),
                                          testing::Bool()));

}  // namespace
}  // namespace keylease::coordinator
