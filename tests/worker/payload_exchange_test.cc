#include "worker/payload_exchange.h"

#include <gtest/gtest.h>

#include "keylease/v1/coordinator.pb.h"
#include "net/frames/channel.h"
#include "tenancy/input_digest.h"
#include "tests/simulation/simulator/simulator.h"
#include "worker/memory/loaded_plan.h"

namespace keylease::worker {
namespace {

using std::chrono::seconds;

constexpr char kInput[] = "0123456789";

v1::Task MakeTask(const std::string& job_id) {
  v1::Task task;
  task.mutable_header()->set_job_id(job_id);
  task.mutable_input()->set_name("held/" + job_id);
  task.mutable_input()->set_digest(ComputeHeldInputChecksum(job_id, kInput));
  return task;
}

class PayloadExchangeTest : public testing::Test {
 protected:
  void SendInput(const v1::Task& task, Buffer input = Buffer(kInput)) {
    v1::Placement placement;
    placement.set_input_name(task.input().name());
    requests_.Spawn(
        ForwardResult(exchange_.HandleRequest({placement.SerializeAsString(), std::move(input)}),
                      [this](const net::Message& response) {
                        results_.emplace_back(response.payload.GetView());
                      }));
  }
  absl::Status ReadInput(const v1::Task& task) {
    const absl::StatusOr<Buffer> input = simulator_.RunTask(exchange_.ReadInput(task));
    if (input.ok()) EXPECT_EQ(input->GetView(), kInput);
    return input.status();
  }

  simulation::Simulator simulator_{1};
  Runtime& runtime_ = simulator_.AddNode("worker", Role::kWorker);
  // It holds one input.
  PayloadExchange exchange_{runtime_, 15};
  const v1::Task task_ = MakeTask("first");
  std::vector<std::string> results_;
  TaskGroup requests_;
};

TEST_F(PayloadExchangeTest, AnInputMayPrecedeItsTask) {
  SendInput(task_);
  simulator_.RunFor(seconds(1));
  const PayloadExchange::Registration registration(exchange_, task_);
  EXPECT_EQ(ReadInput(task_), absl::OkStatus());
  exchange_.SendResult(task_, Buffer("result"));
  simulator_.RunFor(seconds(1));
  EXPECT_EQ(results_, std::vector<std::string>{"result"});
}

TEST_F(PayloadExchangeTest, ATaskWaitsForItsInput) {
  const PayloadExchange::Registration registration(exchange_, task_);
  requests_.Spawn(ForwardResult(runtime_.Sleep(seconds(1)), [&](auto) { SendInput(task_); }));
  EXPECT_EQ(ReadInput(task_), absl::OkStatus());
}

TEST_F(PayloadExchangeTest, ATaskWithoutItsInputFailsAfterTheTimeout) {
  const PayloadExchange::Registration registration(exchange_, task_);
  EXPECT_TRUE(HasErrorCode(ReadInput(task_), ErrorCode::kUnavailable));
  EXPECT_LT(simulator_.GetElapsedTime(), PayloadExchange::kMatchTimeout + seconds(1));
}

TEST_F(PayloadExchangeTest, ALongTaskKeepsItsInputButTheGatewayGetsAResponse) {
  const PayloadExchange::Registration registration(exchange_, task_);
  SendInput(task_);
  simulator_.RunFor(net::Channel::kCallTimeout - seconds(1));
  EXPECT_EQ(results_, std::vector<std::string>{""});
  EXPECT_EQ(ReadInput(task_), absl::OkStatus());
}

TEST_F(PayloadExchangeTest, AnInputAboveTheCapacityFailsItsTaskUntilAnUnusedOneExpires) {
  SendInput(MakeTask("cancelled"));
  const PayloadExchange::Registration registration(exchange_, task_);
  SendInput(task_);
  EXPECT_TRUE(HasErrorCode(ReadInput(task_), ErrorCode::kUnavailable));
  simulator_.RunFor(PayloadExchange::kMatchTimeout + seconds(1));
  SendInput(task_);
  EXPECT_EQ(ReadInput(task_), absl::OkStatus());
}

TEST_F(PayloadExchangeTest, DetectsEveryFlippedBitWithoutBlamingTheWorker) {
  for (size_t bit_index = 0; bit_index < 8 * std::strlen(kInput); ++bit_index) {
    std::string input = kInput;
    input[bit_index / 8] = static_cast<char>(input[bit_index / 8] ^ (1 << bit_index % 8));
    const PayloadExchange::Registration registration(exchange_, task_);
    SendInput(task_, Buffer(input));
    const absl::Status status = ReadInput(task_);
    EXPECT_TRUE(IsRetryable(status) && !IsCorruptionError(status)) << status;
  }
}

TEST_F(PayloadExchangeTest, RefusesTheInputOfAnotherJob) {
  v1::Task task = task_;
  task.mutable_header()->set_job_id("second");
  const PayloadExchange::Registration registration(exchange_, task);
  SendInput(task);
  EXPECT_FALSE(ReadInput(task).ok());
}

TEST_F(PayloadExchangeTest, AFlipAfterTheFirstReadIsAHardwareFault) {
  const auto bytes = std::make_shared<std::string>(kInput);
  const PayloadExchange::Registration registration(exchange_, task_);
  SendInput(task_, Buffer(bytes, *bytes));
  EXPECT_EQ(ReadInput(task_), absl::OkStatus());
  bytes->front() = '1';
  EXPECT_TRUE(IsCorruptionError(ReadInput(task_)));
}

}  // namespace
}  // namespace keylease::worker
