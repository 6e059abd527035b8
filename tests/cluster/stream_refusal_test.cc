// Neither refused nor waiting calls of StreamJobs starve other calls.
#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <list>
#include <thread>

#include "keylease/v1/gateway.grpc.pb.h"
#include "net/grpc/unary_call.h"
#include "net/node.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

constexpr size_t kStreamCount = 64;
constexpr size_t kCallsPerMessage = 1000;

// Submits jobs without a header until it is destroyed, and adds the responses to `refusal_count`.
class RefusedStream {
 public:
  RefusedStream(v1::Gateway::Stub& gateway, std::atomic<size_t>& refusal_count)
      : stream_(gateway.StreamJobs(&context_)),
        writer_([this] { WriteRequests(); }),
        reader_([this, &refusal_count] {
          for (v1::StreamJobsResponse message; stream_->Read(&message);) {
            refusal_count += message.responses_size();
          }
        }) {}
  ~RefusedStream() { context_.TryCancel(); }

 private:
  void WriteRequests() {
    for (uint64_t call_id = 0;;) {
      v1::StreamJobsRequest message;
      for (size_t index = 0; index < kCallsPerMessage; ++index) {
        v1::StreamedRequest& request = *message.add_requests();
        request.set_call_id(++call_id);
        request.mutable_submit_job();
      }
      if (!stream_->Write(message)) return;
    }
  }

  grpc::ClientContext context_;
  std::unique_ptr<grpc::ClientReaderWriter<v1::StreamJobsRequest, v1::StreamJobsResponse>> stream_;
  std::jthread writer_;
  std::jthread reader_;
};

TEST(StreamRefusalTest, AnotherTenantsJobDoesNotWaitForEveryStreamAtEachStep) {
  const TestCluster cluster;
  const TestTenant refused_tenant(cluster, "north");
  TestTenant tenant(cluster, "south");
  v1::TlsFiles files;
  files.set_authority_certificate(cluster.GetScratchDirectory() / "authority.pem");
  files.set_identity(cluster.GetScratchDirectory() / "tenant.pem");
  cluster.IssueTenantIdentity("north", files);
  const TestBatch batch = tenant.EncryptRecords(2);
  ASSERT_EQ(tenant.SubmitAndVerify(batch), absl::OkStatus());

  std::atomic<size_t> refusal_count = 0;
  std::vector<std::unique_ptr<v1::Gateway::Stub>> gateways;
  std::list<RefusedStream> streams;
  for (const v1::NodeDescription& node : cluster.GetDirectory().GetNodes(Role::kGateway)) {
    gateways.push_back(
        v1::Gateway::NewStub(TlsContext::Load(files).value().CreateChannel(GetEndpoint(node))));
    for (size_t index = 0; index < kStreamCount; ++index) {
      streams.emplace_back(*gateways.back(), refusal_count);
    }
  }
  // A round is one message of each stream. Unlike seconds, rounds do not depend on the CPU's speed.
  const size_t refusals_per_round = streams.size() * kCallsPerMessage;
  ASSERT_TRUE(WaitUntil([&] { return refusal_count > 3 * refusals_per_round; }));
  size_t min_refusal_count = SIZE_MAX;
  for (int job_index = 0; job_index < 5; ++job_index) {
    const size_t initial_count = refusal_count;
    ASSERT_EQ(tenant.SubmitAndVerify(batch.CopyWithNewJobId()), absl::OkStatus());
    min_refusal_count = std::min(min_refusal_count, refusal_count - initial_count);
  }
  EXPECT_LT(min_refusal_count, 3 * refusals_per_round);
}

TEST(StreamCallLimitTest, WaitingCallsAboveTheLimitDoNotBlockAnotherCall) {
  constexpr size_t kWaitingCallCount = 5000;
  std::atomic<size_t> finished_call_count = 0;
  std::promise<size_t> preceding_call_count;
  const TestCluster cluster({.worker_count = 1, .gateway_count = 1});
  TestTenant tenant(cluster, "north");
  ThrowIfError(cluster.GetProcesses().StopNodes(ListNodeNames(cluster, Role::kWorker)));
  const TestBatch batch = tenant.EncryptRecords(2);
  ThrowIfError(tenant.GetJobs().Submit(batch.ciphertexts).status());

  client::GatewayPool& gateways = tenant.GetClient().GetGatewayPool();
  v1::GetJobRequest request;
  request.set_job_id(batch.GetJobId());
  request.set_wait_ms(60'000);
  for (size_t index = 0; index < kWaitingCallCount; ++index) {
    gateways.CallAsync(&client::GatewayPool::Calls::GetJob, request,
                       [&](const auto& /*response*/) { ++finished_call_count; });
  }
  request.clear_wait_ms();
  gateways.CallAsync(&client::GatewayPool::Calls::GetJob, request, [&](const auto& response) {
    EXPECT_EQ(response.status(), absl::OkStatus());
    preceding_call_count.set_value(finished_call_count);
  });
  EXPECT_EQ(preceding_call_count.get_future().get(), 0);
}

}  // namespace
}  // namespace keylease::test
