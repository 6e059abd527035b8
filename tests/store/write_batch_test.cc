// Small results of one worker share their requests.
#include "store/client/write_batch.h"

#include <gmock/gmock.h>

#include "base/metrics.h"
#include "runtime/combinators.h"
#include "store/client/quorum_store.h"
#include "tenancy/object_names.h"
#include "tests/store_fakes/simulated_group.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

using Reference = absl::StatusOr<v1::ObjectReference>;

double CountRequests() {
  return GetCounter("store_requests_total", "Requests of clients and peers").Value();
}

std::string GetName(int index) { return GetResultPrefix("tenant", "job") + std::to_string(index); }
std::string GetContent(int index) { return std::string(3000 + index, 'r') + std::to_string(index); }

class WriteBatchTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group_.RunUntilServing());
    client_->SetGroups({group_.GetDescription()});
  }

  std::vector<Reference> PutResults(int first_index, int result_count) {
    std::vector<Task<Reference>> writes;
    for (int index = first_index; index < first_index + result_count; ++index) {
      writes.push_back(client_->PutInAnyGroup(GetName(index), Buffer(GetContent(index))));
    }
    return simulator_.RunTask(WhenAll(runtime_, std::move(writes)));
  }

  simulation::Simulator simulator_{1};
  SimulatedGroup group_{simulator_, 0, {.check_access = AllowAllAccess}};
  Runtime& runtime_ = simulator_.AddNode("client", Role::kWorker);
  const std::unique_ptr<ObjectStore> client_ = CreateQuorumStore(runtime_);
};

TEST_F(WriteBatchTest, ConcurrentResultsShareRequestsAndKeepTheirOwnOutcomes) {
  constexpr int kDeletedIndex = 7;
  ASSERT_EQ(simulator_.RunTask(client_->Delete(0, GetName(kDeletedIndex))), absl::OkStatus());
  const double request_count = CountRequests();
  const std::vector<Reference> references = PutResults(0, 500);
  EXPECT_LT(CountRequests() - request_count, 50);
  for (int index = 0; index < 500; ++index) {
    ASSERT_EQ(GetOutcome(references[index]), index == kDeletedIndex ? "DELETED" : "OK");
    if (index == kDeletedIndex) continue;
    EXPECT_EQ(simulator_.RunTask(client_->Get(*references[index])).value().GetView(),
              GetContent(index));
  }
}

TEST_F(WriteBatchTest, ALoneResultWaitsForNoOther) {
  std::vector<Duration> durations;
  for (int index = 0; index < 21; ++index) {
    simulator_.RunFor(std::chrono::milliseconds(20));
    const Duration start_time = simulator_.GetElapsedTime();
    ASSERT_EQ(GetOutcome(PutResults(index, 1).front()), "OK");
    durations.push_back(simulator_.GetElapsedTime() - start_time);
  }
  std::ranges::sort(durations);
  EXPECT_LT(durations[10], std::chrono::milliseconds(5));
}

TEST_F(WriteBatchTest, ABitThatFlipsInTheSharedPayloadFailsItsWrite) {
  WriteBatch batch;
  std::vector<Task<absl::Status>> outcomes;
  for (int index = 0; index < 3; ++index) {
    Future<absl::Status> outcome(runtime_);
    batch.AddChange({}, Buffer(GetContent(index)), outcome.GetPromise());
    outcomes.push_back(AwaitFuture(std::move(outcome)));
  }
  const Buffer payload = batch.BuildPayload();
  const_cast<char&>(payload.GetView()[payload.GetSize() / 2]) ^= 1;
  batch.ReportOutcomes(std::vector<absl::Status>(3));
  std::vector<std::string> codes;
  for (const absl::Status& status : simulator_.RunTask(WhenAll(runtime_, std::move(outcomes)))) {
    codes.push_back(GetOutcome(status));
  }
  EXPECT_THAT(codes, testing::ElementsAre("OK", "UNAVAILABLE", "OK"));
}

}  // namespace
}  // namespace keylease::store
