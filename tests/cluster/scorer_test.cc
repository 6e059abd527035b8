// Concurrent calls of one record each, combined into shared jobs.
#include "client/jobs/scorer.h"

#include <gtest/gtest.h>

#include <atomic>
#include <chrono>
#include <cmath>
#include <future>
#include <string>
#include <thread>
#include <vector>

#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

using client::ScoredRecord;
using client::Scorer;
using client::StepOptions;
using PendingScore = std::future<absl::StatusOr<ScoredRecord>>;
using CipherResult = absl::StatusOr<std::shared_ptr<const client::SlotCipher>>;

constexpr char kDifferenceCircuit[] = R"({
  "name": "difference", "max_error": 0.001,
  "inputs": [{"name": "x", "length": 2, "min": -1, "max": 1},
             {"name": "y", "length": 2, "min": -1, "max": 1}],
  "nodes": [{"name": "difference", "op": "subtract", "inputs": ["x", "y"]}],
  "outputs": ["difference"]})";

constexpr char kTotalCircuit[] = R"({
  "name": "total", "max_error": 0.01, "max_records": 10,
  "inputs": [{"name": "x", "length": 2, "min": -1, "max": 1}],
  "nodes": [{"name": "total", "op": "sum_records", "inputs": ["x"]}],
  "outputs": ["total"]})";

// The outputs of two indexes below 10,000 differ by at least ten times `max_error`.
client::Record MakeRecord(int index) {
  const double low = (index % 100) * 0.01;
  const double high = std::floor(index / 100.0) * 0.01;
  return {{"x", {low, -high}}, {"y", {-low, high}}};
}

void ExpectOutputs(const absl::StatusOr<ScoredRecord>& scored, int index) {
  ASSERT_EQ(scored.status(), absl::OkStatus());
  const std::vector<double> x = MakeRecord(index).at("x");
  EXPECT_THAT(scored->values,
              testing::Pointwise(testing::DoubleNear(scored->plan.plan->error_bound()),
                                 {2 * x[0], 2 * x[1]}));
}

class ScorerTest : public testing::Test {
 protected:
  // Returns once the call has joined a job.
  PendingScore StartCall(int index, const StepOptions& options = {}) {
    const size_t call_count = scorer_->GetCallCount();
    PendingScore call = std::async(
        std::launch::async, [=, this] { return scorer_->Score(MakeRecord(index), options); });
    EXPECT_TRUE(WaitUntil([&] { return scorer_->GetCallCount() > call_count; }));
    return call;
  }

  // Until StartWorkers, no job finishes and further calls join one queued job.
  void FillActiveJobs() {
    StopWorkers();
    for (size_t index = 0; index < Scorer::kMaxActiveJobCount; ++index) {
      active_calls_.push_back(StartCall(0));
    }
    ASSERT_TRUE(WaitForJobCount(Scorer::kMaxActiveJobCount));
  }

  void StopWorkers() const {
    ThrowIfError(cluster_.GetProcesses().KillNodes(ListNodeNames(cluster_, Role::kWorker)));
  }
  void StartWorkers() const {
    ThrowIfError(cluster_.GetProcesses().StartNodes(ListNodeNames(cluster_, Role::kWorker)));
  }

  bool WaitForJobCount(size_t job_count) const {
    return WaitUntil([&] { return tenant_.GetJobs().List().value().size() == job_count; });
  }

  // The call is interrupted once `is_interrupted` is true.
  static StepOptions MakeInterruptible(const std::atomic<bool>& is_interrupted) {
    return {.progress = [&is_interrupted](const client::Progress& /*progress*/) {
      return is_interrupted ? MakeError(ErrorCode::kCancelled, "interrupted") : absl::OkStatus();
    }};
  }

  TestCluster cluster_;
  TestTenant tenant_{cluster_, "north", kDifferenceCircuit};
  const std::shared_ptr<Scorer> scorer_ =
      Scorer::Create(tenant_.GetClient(), kDifferenceCircuit).value();
  std::vector<PendingScore> active_calls_;
};

TEST_F(ScorerTest, EachCallerGetsItsOwnOutputsAcrossRegenerations) {
  constexpr int kCallerCount = 100;
  std::atomic<int> call_count = 0;
  {
    std::vector<std::jthread> callers;
    callers.reserve(kCallerCount);
    for (int caller_index = 0; caller_index < kCallerCount; ++caller_index) {
      callers.emplace_back([&](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          const int index = call_count++ % 10'000;
          // Every seventh call has a timeout, which expires in any state of its job.
          const bool has_timeout = index % 7 == 0;
          const client::ScopedDeadline deadline(
              has_timeout ? client::Deadline::clock::now() + std::chrono::milliseconds(index % 40)
                          : client::kNoDeadline);
          const auto scored = scorer_->Score(MakeRecord(index));
          if (has_timeout && HasErrorCode(scored.status(), ErrorCode::kDeadlineExceeded)) continue;
          ExpectOutputs(scored, index);
        }
      });
    }
    const auto wait_for_calls = [&] {
      const int expected_count = call_count + 1000;
      EXPECT_TRUE(WaitUntil([&] { return call_count >= expected_count; }));
    };
    for (const bool immediate : {false, true}) {
      wait_for_calls();
      EXPECT_EQ(tenant_.GenerateKeys(immediate), absl::OkStatus());
    }
    wait_for_calls();
  }
  EXPECT_EQ(scorer_->Score(MakeRecord(1)).value().plan.identity.generation(), 3);
}

TEST_F(ScorerTest, QueuedCallsShareAJobWithoutInvalidOrExpiredOnes) {
  FillActiveJobs();
  std::atomic<bool> is_interrupted = false;
  PendingScore interrupted_call = StartCall(99, MakeInterruptible(is_interrupted));
  std::vector<PendingScore> calls;
  calls.reserve(5);
  for (int index = 0; index < 5; ++index) calls.push_back(StartCall(index));
  is_interrupted = true;
  EXPECT_THAT(interrupted_call.get().status(), HasCode(ErrorCode::kCancelled));
  EXPECT_THAT(scorer_->Score({{"x", {0, 2}}, {"y", {0, 0}}}).status(),
              HasCode(ErrorCode::kInputOutOfRange));
  for (const client::Record& record :
       {client::Record{{"x", {0, 0}}}, client::Record{{"x", {0, NAN}}, {"y", {0, 0}}},
        client::Record{{"x", {0, 0, 0, 0}}, {"y", {0, 0, 0, 0}}},
        client::Record{{"x", {}}, {"y", {}}}}) {
    EXPECT_THAT(scorer_->Score(record).status(), HasCode(ErrorCode::kInvalidInput));
  }
  {
    const client::ScopedDeadline deadline(client::Deadline::clock::now() +
                                          std::chrono::milliseconds(10));
    EXPECT_THAT(scorer_->Score(MakeRecord(7)).status(), HasCode(ErrorCode::kDeadlineExceeded));
  }
  StartWorkers();
  for (int index = 0; index < 5; ++index) {
    const auto scored = calls[index].get();
    ExpectOutputs(scored, index);
    EXPECT_EQ(scored.value().job->header().record_count(), 5);
  }
  EXPECT_TRUE(WaitForJobCount(0));
}

TEST_F(ScorerTest, ARecordThatChangesInTheQueueGetsNoScore) {
  FillActiveJobs();
  client::Record record = MakeRecord(50);
  // The call takes over the record's buffers.
  double& queued_value = record.at("x").front();
  PendingScore faulty_call =
      std::async(std::launch::async, [&] { return scorer_->Score(std::move(record)); });
  EXPECT_TRUE(WaitUntil([&] { return scorer_->GetCallCount() > Scorer::kMaxActiveJobCount; }));
  queued_value /= 2;
  PendingScore intact_call = StartCall(1);
  StartWorkers();
  EXPECT_THAT(faulty_call.get().status(), HasCode(ErrorCode::kVerificationFailed));
  ExpectOutputs(intact_call.get(), 1);
}

TEST_F(ScorerTest, AJobIsCancelledWithItsLastCaller) {
  StopWorkers();
  std::atomic<bool> are_first_interrupted = false;
  for (size_t index = 0; index < Scorer::kMaxActiveJobCount; ++index) {
    active_calls_.push_back(StartCall(0, MakeInterruptible(are_first_interrupted)));
  }
  std::atomic<bool> is_second_interrupted = false;
  std::atomic<bool> is_last_interrupted = false;
  PendingScore second_call = StartCall(1, MakeInterruptible(is_second_interrupted));
  PendingScore last_call = StartCall(2, MakeInterruptible(is_last_interrupted));
  EXPECT_TRUE(WaitForJobCount(Scorer::kMaxActiveJobCount));
  are_first_interrupted = true;
  EXPECT_TRUE(WaitUntil([&] {
    const std::vector<v1::JobRecord> jobs = tenant_.GetJobs().List().value();
    return jobs.size() == 1 && jobs[0].header().record_count() == 2;
  }));
  is_second_interrupted = true;
  EXPECT_THAT(second_call.get().status(), HasCode(ErrorCode::kCancelled));
  tenant_.GetJobs().WaitForDeletions(std::chrono::minutes(1));
  EXPECT_EQ(tenant_.GetJobs().List().value().size(), 1);
  is_last_interrupted = true;
  EXPECT_THAT(last_call.get().status(), HasCode(ErrorCode::kCancelled));
  EXPECT_TRUE(WaitForJobCount(0));
}

TEST_F(ScorerTest, AnotherCallerRepeatsAnInterruptedEncryptionOrDecryption) {
  FillActiveJobs();
  // The steps are: encryption fails, encryption, decryption fails, decryption.
  std::atomic<int> step_count = 0;
  const StepOptions options{.open_cipher = [&](const client::BoundPlan& /*plan*/) -> CipherResult {
    if (step_count++ % 2 == 0) return MakeError(ErrorCode::kCancelled, "interrupted");
    return nullptr;
  }};
  std::vector<PendingScore> calls;
  calls.reserve(6);
  for (int index = 0; index < 6; ++index) calls.push_back(StartCall(index, options));
  StartWorkers();
  int cancelled_count = 0;
  for (int index = 0; index < 6; ++index) {
    const auto scored = calls[index].get();
    if (HasErrorCode(scored.status(), ErrorCode::kCancelled)) {
      ++cancelled_count;
    } else {
      ExpectOutputs(scored, index);
    }
  }
  EXPECT_EQ(cancelled_count, 2);
}

TEST_F(ScorerTest, AJobThatARegenerationFailsIsEncryptedAgain) {
  FillActiveJobs();
  EXPECT_EQ(tenant_.GenerateKeys(/*immediate=*/true), absl::OkStatus());
  StartWorkers();
  for (PendingScore& call : active_calls_) {
    const auto scored = call.get();
    ExpectOutputs(scored, 0);
    EXPECT_EQ(scored.value().plan.identity.generation(), 2);
  }
  EXPECT_TRUE(WaitForJobCount(0));
}

TEST_F(ScorerTest, ClosingTheClientEndsActiveAndQueuedCalls) {
  FillActiveJobs();
  for (int index = 0; index < 3; ++index) active_calls_.push_back(StartCall(index));
  tenant_.GetClient().Close();
  for (PendingScore& call : active_calls_) {
    EXPECT_THAT(call.get().status(), HasCode(ErrorCode::kCancelled));
  }
}

TEST_F(ScorerTest, AKeyAdditionDoesNotReturnTheErrorOfAPastOutage) {
  const auto connection =
      client::Client::Open(tenant_.GetClient().GetHomeDirectory(),
                           {.retry = {.unavailable_timeout = std::chrono::seconds(2)}})
          .value();
  const client::BoundPlan& plan = scorer_->GetInitialPlan();
  const std::vector<std::string> gateways = ListNodeNames(cluster_, Role::kGateway);
  ThrowIfError(cluster_.GetProcesses().KillNodes(gateways));
  {
    const client::ScopedDeadline deadline(client::Deadline::clock::now());
    EXPECT_FALSE(connection->AddMissingKeys(plan).ok());
  }
  // These outlast the retries of the abandoned addition.
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(connection->GetTenant().ok());
  ThrowIfError(cluster_.GetProcesses().StartNodes(gateways));
  ASSERT_TRUE(WaitUntil([&] { return connection->GetPlan(plan.plan->circuit_name()).ok(); }));
  EXPECT_EQ(connection->AddMissingKeys(plan), absl::OkStatus());
}

TEST_F(ScorerTest, PerBatchOutputsAreRefused) {
  const TestTenant tenant(cluster_, "south", kTotalCircuit);
  const absl::Status status = Scorer::Create(tenant.GetClient(), kTotalCircuit).status();
  EXPECT_THAT(status, HasCode(ErrorCode::kInvalidArgument));
  EXPECT_THAT(status.message(), testing::HasSubstr("per-batch outputs"));
}

}  // namespace
}  // namespace keylease::test
