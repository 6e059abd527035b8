// Idempotency keys, resumed uploads, encryption after a regeneration, and the job stream.
#include "client/jobs/submission.h"

#include <gtest/gtest.h>

#include <cmath>
#include <future>
#include <string>
#include <vector>

#include "base/digest.h"
#include "client/keys/home_seed.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

using client::JobResult;
using client::Submission;
using PendingResult = std::future<absl::StatusOr<JobResult>>;

constexpr char kDoublingCircuit[] = R"({
  "name": "doubling", "max_error": 0.001,
  "inputs": [{"name": "x", "length": 64, "min": -1, "max": 1}],
  "nodes": [{"name": "y", "op": "add", "inputs": ["x", "x"]}],
  "outputs": ["y"]})";
constexpr size_t kColumnCount = 64;

std::vector<double> MakeValues(size_t record_count, double phase = 0) {
  std::vector<double> values(record_count * kColumnCount);
  for (size_t index = 0; index < values.size(); ++index) values[index] = std::sin(phase + index);
  return values;
}

std::pair<PendingResult, client::JobCallback> MakePendingResult() {
  const auto promise = std::make_shared<std::promise<absl::StatusOr<JobResult>>>();
  return {promise->get_future(),
          [promise](absl::StatusOr<JobResult> result) { promise->set_value(std::move(result)); }};
}

// Counts the parts that are encrypted, and fails after `max_part_count` of them.
class CountingBatch final : public client::Batch {
 public:
  CountingBatch(const Batch& batch, uint32_t max_part_count)
      : Batch(batch.GetHeader()), batch_(batch), max_part_count_(max_part_count) {}

  uint32_t GetEncryptedPartCount() const { return encrypted_part_count_; }
  uint32_t GetPartCount() const override { return batch_.GetPartCount(); }
  absl::Status VisitParts(const client::PartVisitor& visitor) const override {
    return VisitMissingParts({}, visitor);
  }
  absl::Status VisitMissingParts(const std::set<uint32_t>& stored_indexes,
                                 const client::PartVisitor& visitor) const override {
    return batch_.VisitMissingParts(stored_indexes, [&](std::string payload) {
      if (!payload.empty() && encrypted_part_count_++ == max_part_count_) {
        return MakeError(ErrorCode::kCancelled, "interrupted");
      }
      return visitor(std::move(payload));
    });
  }

 private:
  const Batch& batch_;
  const uint32_t max_part_count_;
  mutable uint32_t encrypted_part_count_ = 0;
};

class SubmissionTest : public testing::Test {
 protected:
  Submission MakeSubmission(const std::vector<double>& values,
                            std::optional<std::string> key = {}) const {
    return {client_,
            {.plan = plan_,
             .sources = {{"x", client::MakeMatrixSource(values, kColumnCount)}},
             .idempotency_key = std::move(key)}};
  }

  void ExpectDoubled(const absl::StatusOr<JobResult>& result, const std::vector<double>& values) {
    ASSERT_EQ(result.status(), absl::OkStatus());
    client::ResultRows rows;
    ASSERT_EQ(client_.Decrypt(*result, MakeCollectingSink(rows)), absl::OkStatus());
    ASSERT_EQ(rows.values.size(), values.size());
    for (size_t index = 0; index < values.size(); ++index) {
      ASSERT_NEAR(rows.values[index], 2 * values[index], plan_.plan->error_bound()) << index;
    }
  }

  void StopWorkers() const {
    ThrowIfError(cluster_.GetProcesses().KillNodes(ListNodeNames(cluster_, Role::kWorker)));
  }
  void StartWorkers() const {
    ThrowIfError(cluster_.GetProcesses().StartNodes(ListNodeNames(cluster_, Role::kWorker)));
  }
  bool WaitForJobCount(const std::string& state_name, size_t job_count) const {
    return WaitUntil(
        [&] { return jobs_.List({.state_name = state_name}).value().size() == job_count; });
  }

  TestCluster cluster_;
  TestTenant tenant_{cluster_, "north", kDoublingCircuit};
  client::Client& client_ = tenant_.GetClient();
  client::JobService& jobs_ = tenant_.GetJobs();
  const client::BoundPlan plan_ = client_.GetPlan("doubling").value();
  const std::vector<double> values_ = MakeValues(3);
};

TEST_F(SubmissionTest, AKeyMatchesAnEarlierReleasesHmacOfNegativeZeros) {
  const std::vector<double> values(kColumnCount, -0.0);
  const std::string record_digest =
      ComputeDigest({reinterpret_cast<const char*>(values.data()), values.size() * sizeof(double)});
  const std::string message = "keylease idempotent request 1" +
                              ComputeDigest(plan_.plan->circuit_digest() + record_digest) +
                              "monday";
  const auto batch = MakeSubmission(values, "monday").Encrypt().value();
  const std::string job_id = batch->GetHeader().job_id();
  batch->SetJobId(job_id,
                  client::LoadHomeSeed(client_.GetHomeDirectory()).value().ComputeHmac(message));
  ASSERT_EQ(jobs_.Submit(*batch).status(), absl::OkStatus());

  EXPECT_EQ(MakeSubmission(values, "monday").Submit().value().header().job_id(), job_id);
  const auto second_batch = MakeSubmission(values, "monday").Encrypt().value();
  EXPECT_EQ(jobs_.Submit(*second_batch).value().header().job_id(), job_id);
}

TEST_F(SubmissionTest, AKeyHasOneJobAcrossGenerationsAndArchival) {
  std::vector<std::future<absl::StatusOr<v1::JobRecord>>> concurrent_submissions(8);
  for (auto& submission : concurrent_submissions) {
    submission =
        std::async(std::launch::async, [&] { return MakeSubmission(values_, "monday").Submit(); });
  }
  const std::string job_id = MakeSubmission(values_, "monday").Submit().value().header().job_id();
  for (auto& submission : concurrent_submissions) {
    EXPECT_EQ(submission.get().value().header().job_id(), job_id);
  }
  ASSERT_EQ(tenant_.GenerateKeys(), absl::OkStatus());
  ASSERT_TRUE(WaitUntilArchived(cluster_));
  const auto result = MakeSubmission(values_, "monday").SubmitAndWait();
  ExpectDoubled(result, values_);
  EXPECT_EQ(result.value().job.header().job_id(), job_id);
  const auto batch = MakeSubmission(values_, "monday").Encrypt().value();
  EXPECT_EQ(jobs_.Submit(*batch).value().header().identity().generation(), 1);

  EXPECT_THAT(MakeSubmission(MakeValues(3, 1), "monday").Submit().status(),
              HasCode(ErrorCode::kAlreadyExists));
  EXPECT_THAT(MakeSubmission(values_, "").Submit().status(), HasCode(ErrorCode::kInvalidArgument));
  const v1::JobHeader other = MakeSubmission(values_, "tuesday").Submit().value().header();
  EXPECT_NE(other.request_hmac(), result->job.header().request_hmac());
  const std::string unkeyed_id = MakeSubmission(values_).Submit().value().header().job_id();
  const auto get_job_id = [](const v1::JobRecord& job) { return job.header().job_id(); };
  EXPECT_EQ(get_job_id(jobs_.List({.max_count = 1}).value().at(0)), job_id);
  EXPECT_EQ(get_job_id(jobs_.List().value().at(2)), unkeyed_id);

  ASSERT_EQ(jobs_.Delete({job_id}), absl::OkStatus());
  EXPECT_THAT(MakeSubmission(values_, "monday").Submit().status(), HasCode(ErrorCode::kDeleted));
}

TEST_F(SubmissionTest, RecordsAreEncryptedAgainAfterARegeneration) {
  StopWorkers();
  std::vector<PendingResult> results;
  for (const std::optional<std::string>& key : {std::optional<std::string>(), {"monday"}}) {
    results.push_back(std::async(
        std::launch::async, [this, key] { return MakeSubmission(values_, key).SubmitAndWait(); }));
  }
  ASSERT_TRUE(WaitForJobCount("", 2));
  ASSERT_EQ(tenant_.GenerateKeys(/*immediate=*/true), absl::OkStatus());
  StartWorkers();
  for (PendingResult& pending : results) {
    const auto result = pending.get();
    ExpectDoubled(result, values_);
    EXPECT_EQ(result.value().job.header().identity().generation(), 2);
  }
  EXPECT_EQ(MakeSubmission(values_, "monday").Submit().value().state(), v1::JOB_STATE_SUCCEEDED);
  EXPECT_TRUE(WaitForJobCount("succeeded", 2));
}

TEST_F(SubmissionTest, AnInterruptedUploadResumesUnlessTheGenerationHasChanged) {
  constexpr uint32_t kPartCount = 6;
  const std::vector<double> values = MakeValues(size_t{kPartCount} * plan_.plan->chunks_per_part() *
                                                plan_.plan->records_per_chunk());
  // Returns the number of parts that it encrypted.
  const auto upload = [&](const std::string& key, uint32_t max_part_count) {
    const auto batch = MakeSubmission(values, key).Encrypt().value();
    const CountingBatch counted(*batch, max_part_count);
    EXPECT_EQ(jobs_.Submit(counted).ok(), max_part_count == kPartCount);
    return counted.GetEncryptedPartCount();
  };
  // With four uploads in progress at most, the first two of five have finished.
  upload("monday", 5);
  upload("tuesday", 5);
  EXPECT_LE(upload("monday", kPartCount), kPartCount - 2);
  ExpectDoubled(MakeSubmission(values, "monday").SubmitAndWait(), values);
  ASSERT_EQ(tenant_.GenerateKeys(), absl::OkStatus());
  client_.GetPlan("doubling").IgnoreError();
  EXPECT_EQ(upload("tuesday", kPartCount), kPartCount);
  ExpectDoubled(MakeSubmission(values, "tuesday").SubmitAndWait(), values);
}

TEST_F(SubmissionTest, StreamedJobsSurviveTheirGatewaysAndAreCancelledWithTheirCalls) {
  constexpr size_t kJobCount = 100;
  StopWorkers();
  const std::stop_source stop_source;
  std::vector<std::vector<double>> values;
  std::vector<PendingResult> results;
  for (size_t index = 0; index < kJobCount; ++index) {
    const client::ScopedCallContext context(
        {.stop_token = index % 10 == 0 ? stop_source.get_token() : std::stop_token()});
    auto [result, on_finished] = MakePendingResult();
    MakeSubmission(values.emplace_back(MakeValues(1, index))).Start({}, on_finished);
    results.push_back(std::move(result));
  }
  ASSERT_TRUE(WaitForJobCount("", kJobCount));
  const std::vector<std::string> gateways = ListNodeNames(cluster_, Role::kGateway);
  ThrowIfError(cluster_.GetProcesses().KillNodes(gateways));
  ThrowIfError(cluster_.GetProcesses().StartNodes(gateways));
  stop_source.request_stop();
  EXPECT_TRUE(WaitForJobCount("cancelled", kJobCount / 10));
  StartWorkers();
  for (size_t index = 0; index < kJobCount; ++index) {
    if (index % 10 == 0) {
      EXPECT_THAT(results[index].get().status(), HasCode(ErrorCode::kCancelled));
    } else {
      ExpectDoubled(results[index].get(), values[index]);
    }
  }
  EXPECT_EQ(jobs_.List().value().size(), kJobCount);
}

}  // namespace
}  // namespace keylease::test
