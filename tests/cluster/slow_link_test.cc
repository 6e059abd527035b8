// A call outlasts the gateway's transfer timeout only while its transfer makes progress.
#include <gtest/gtest.h>

#include <thread>

#include "keylease/v1/gateway.grpc.pb.h"
#include "net/grpc/unary_call.h"
#include "net/node.h"
#include "tests/cluster/test_tenant.h"
#include "tests/support/tcp_relay.h"

namespace keylease::test {
namespace {

constexpr std::chrono::seconds kCallTimeout{120};
constexpr uint32_t kTransferTimeoutSeconds = 2;
constexpr size_t kLinkBytesPerSecond = 100'000;
constexpr size_t kSlowMessageBytes = 2 * kTransferTimeoutSeconds * kLinkBytesPerSecond;

class SlowLinkTest : public testing::Test {
 protected:
  static deployment::LocalClusterOptions MakeOptions() {
    deployment::LocalClusterOptions options;
    options.settings.set_transfer_timeout_s(kTransferTimeoutSeconds);
    return options;
  }

  std::unique_ptr<v1::Gateway::Stub> Connect(const std::string& address) const {
    v1::TlsFiles files;
    files.set_authority_certificate(cluster_.GetScratchDirectory() / "authority.pem");
    files.set_identity(cluster_.GetScratchDirectory() / "tenant.pem");
    cluster_.IssueTenantIdentity("north", files);
    return v1::Gateway::NewStub(TlsContext::Load(files).value().CreateChannel(
        {address, Role::kGateway, ""}, {kTenantKeepaliveTimeout}));
  }

  // Uploads a key of the current generation again, in `piece_count` messages.
  grpc::Status UploadKey(v1::Gateway::Stub& gateway, size_t piece_count,
                         const std::function<void()>& after_piece) const {
    v1::UploadKeyRequest request;
    *request.mutable_identity() = manifest_.identity();
    *request.mutable_parameters() = manifest_.parameters();
    *request.mutable_entry() = manifest_.keys(0);
    grpc::ClientContext context;
    SetTimeout(context, kCallTimeout);
    v1::ManifestEntry entry;
    const auto writer = gateway.UploadKey(&context, &entry);
    const size_t piece_bytes = key_.GetSize() / piece_count + 1;
    for (size_t offset = 0; offset < key_.GetSize(); offset += piece_bytes) {
      request.mutable_data()->assign(key_.GetView().substr(offset, piece_bytes));
      if (!writer->Write(request)) break;
      request.Clear();
      after_piece();
    }
    writer->WritesDone();
    return writer->Finish();
  }

  TestCluster cluster_{MakeOptions()};
  TestTenant tenant_{cluster_, "north", kRiskCircuit, "model-2048"};
  const std::string address_ = cluster_.GetDirectory().GetNodes(Role::kGateway).at(0).address();
  const v1::Manifest manifest_ = tenant_.GetClient().GetTenant().value().manifest();
  const Buffer key_{OpenStores(cluster_)->Get(manifest_.keys(0).object()).value()};
};

TEST_F(SlowLinkTest, AKeyUploadThatMakesProgressFinishes) {
  const size_t bytes_per_second = key_.GetSize() / (2 * kTransferTimeoutSeconds);
  ASSERT_GT(bytes_per_second, 30'000);
  const TcpRelay link(address_, bytes_per_second);
  EXPECT_EQ(FromGrpcStatus(UploadKey(*Connect(link.GetAddress()), 4, [] {})), absl::OkStatus());
}

TEST_F(SlowLinkTest, OneLargeRequestFinishes) {
  const TcpRelay link(address_, kLinkBytesPerSecond);
  v1::RegisterCircuitRequest request;
  request.set_circuit_json(kRiskCircuit + std::string(kSlowMessageBytes, ' '));
  EXPECT_EQ(CallUnary(*Connect(link.GetAddress()), &v1::Gateway::Stub::RegisterCircuit, request,
                      kCallTimeout)
                .status(),
            absl::OkStatus());
}

TEST_F(SlowLinkTest, AMessageOfAJobStreamFinishes) {
  const TcpRelay link(address_, kLinkBytesPerSecond);
  v1::StreamJobsRequest message;
  v1::StreamedRequest& request = *message.add_requests();
  request.set_call_id(1);
  request.mutable_submit_job()->mutable_header()->set_job_id(std::string(kSlowMessageBytes, 'x'));
  const auto gateway = Connect(link.GetAddress());
  grpc::ClientContext context;
  SetTimeout(context, kCallTimeout);
  const auto stream = gateway->StreamJobs(&context);
  stream->Write(message);
  v1::StreamJobsResponse response;
  ASSERT_TRUE(stream->Read(&response));
  EXPECT_EQ(response.responses(0).call_id(), 1);
  // The idle stream gets no further extension.
  EXPECT_FALSE(stream->Read(&response));
  EXPECT_EQ(stream->Finish().error_code(), grpc::StatusCode::CANCELLED);
}

TEST_F(SlowLinkTest, ATricklingUploadIsCancelled) {
  const auto pause = [] { std::this_thread::sleep_for(std::chrono::milliseconds(100)); };
  // 1,000 bytes a second.
  EXPECT_EQ(UploadKey(*Connect(address_), key_.GetSize() / 100, pause).error_code(),
            grpc::StatusCode::CANCELLED);
}

TEST_F(SlowLinkTest, OtherCallsOfItsConnectionDoNotKeepATricklingUpload) {
  const auto gateway = Connect(address_);
  v1::GetCircuitRequest request;
  request.set_circuit_name(std::string(20'000, 'x'));
  const auto call_and_pause = [&] {
    CallUnary(*gateway, &v1::Gateway::Stub::GetCircuit, request, kCallTimeout).IgnoreError();
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  };
  EXPECT_EQ(UploadKey(*gateway, key_.GetSize() / 10, call_and_pause).error_code(),
            grpc::StatusCode::CANCELLED);
}

}  // namespace
}  // namespace keylease::test
