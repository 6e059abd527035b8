// Requests that the client library never sends must not exhaust a gateway or a coordinator.
#include <gtest/gtest.h>

#include <atomic>
#include <csignal>
#include <future>
#include <list>

#include "absl/strings/match.h"
#include "base/identifiers.h"
#include "keylease/v1/gateway.grpc.pb.h"
#include "net/grpc/unary_call.h"
#include "net/node.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

constexpr std::chrono::seconds kCallTimeout{60};
// A streaming call to a unary method lets a test withhold the request or leave the response unread.
constexpr auto kStreaming = grpc::internal::RpcMethod::BIDI_STREAMING;

class RequestLimitsTest : public testing::Test {
 protected:
  explicit RequestLimitsTest(const deployment::LocalClusterOptions& options = {})
      : cluster_(options) {}

  std::shared_ptr<grpc::Channel> ConnectToGateway(size_t gateway_index) const {
    v1::TlsFiles files;
    files.set_authority_certificate(cluster_.GetScratchDirectory() / "authority.pem");
    files.set_identity(cluster_.GetScratchDirectory() / "tenant.pem");
    cluster_.IssueTenantIdentity("north", files);
    return TlsContext::Load(files).value().CreateChannel(
        GetEndpoint(cluster_.GetDirectory().GetNodes(Role::kGateway).at(gateway_index)));
  }

  TestCluster cluster_;
  TestTenant tenant_{cluster_, "north"};
  const TestBatch batch_ = tenant_.EncryptRecords(2);
  const std::shared_ptr<grpc::Channel> channel_ = ConnectToGateway(0);
  const std::unique_ptr<v1::Gateway::Stub> gateway_ = v1::Gateway::NewStub(channel_);
};

TEST_F(RequestLimitsTest, APartWithExcessFieldsIsRefusedBeforeItIsParsed) {
  v1::JobPart many_values;
  v1::JobPart many_ciphertexts;
  many_ciphertexts.add_values();
  for (int count = 0; count < 100'000; ++count) {
    many_values.add_values();
    many_ciphertexts.mutable_values(0)->add_ciphertexts();
  }
  v1::SubmitJobRequest request;
  *request.mutable_header() = batch_.ciphertexts.GetHeader();
  const auto submit = [&](const std::string& payload) {
    request.set_payload(payload);
    return CallUnary(*gateway_, &v1::Gateway::Stub::SubmitJob, request, kCallTimeout).status();
  };
  EXPECT_THAT(submit(many_values.SerializeAsString()), HasCode(ErrorCode::kLimitExceeded));
  EXPECT_THAT(submit(many_ciphertexts.SerializeAsString()), HasCode(ErrorCode::kLimitExceeded));
  EXPECT_THAT(submit("\xff\xff"), HasCode(ErrorCode::kInvalidArgument));
  EXPECT_EQ(tenant_.SubmitAndVerify(batch_), absl::OkStatus());
}

TEST_F(RequestLimitsTest, AbandonedKeyUploadsDoNotGrowTheTenantRecordWithoutLimit) {
  // The open uploads, and the abandoned ones whose keys await their deletion.
  constexpr int kMaxRecordedUploadCount = 8 + 16;
  ASSERT_EQ(cluster_.GetProcesses().KillNodes(ListNodeNames(cluster_, Role::kStore)),
            absl::OkStatus());
  v1::UploadKeyRequest request;
  *request.mutable_parameters() = ckks::Parameters::FromName("model-256").value().ToProto();
  *request.mutable_identity() = batch_.ciphertexts.GetHeader().identity();
  request.mutable_identity()->set_generation(2);
  // Each call records its upload, and then fails because it has no key.
  const auto abandon_upload = [&] {
    request.mutable_identity()->set_secret_key_id(GenerateRandomBytes(16));
    grpc::ClientContext context;
    v1::ManifestEntry entry;
    const auto writer = gateway_->UploadKey(&context, &entry);
    writer->WriteLast(request, {});
    return FromGrpcStatus(writer->Finish());
  };
  const auto count_recorded_uploads = [this] {
    absl::StatusOr<v1::GetShardResponse> shard;
    EXPECT_TRUE(WaitUntil([&] { return (shard = cluster_.GetClient().GetShard()).ok(); }));
    const v1::TenantRecord& tenant = shard.value().tenants(0);
    return tenant.uploads_size() + tenant.collectable_secret_key_ids_size();
  };
  for (int count = 0; count < 100 && count_recorded_uploads() < kMaxRecordedUploadCount; ++count) {
    abandon_upload().IgnoreError();
  }
  ASSERT_EQ(count_recorded_uploads(), kMaxRecordedUploadCount);
  // A gateway that has noticed the loss of the stores reports an overload as that outage.
  EXPECT_THAT(abandon_upload(),
              testing::AnyOf(HasCode(ErrorCode::kOverloaded), HasCode(ErrorCode::kUnavailable)));
  EXPECT_EQ(count_recorded_uploads(), kMaxRecordedUploadCount);
}

TEST_F(RequestLimitsTest, PendingListingsAreChargedToTheTenant) {
  // Without stores, each listing stays pending until its timeout.
  ASSERT_EQ(cluster_.GetProcesses().KillNodes(ListNodeNames(cluster_, Role::kStore)),
            absl::OkStatus());
  std::vector<std::future<absl::Status>> calls(200);
  for (std::future<absl::Status>& call : calls) {
    call = std::async(std::launch::async, [this] {
      return CallUnary(*gateway_, &v1::Gateway::Stub::ListJobs, {}, kCallTimeout).status();
    });
  }
  int refusal_count = 0;
  for (auto& call : calls) refusal_count += HasErrorCode(call.get(), ErrorCode::kOverloaded);
  EXPECT_GT(refusal_count, 0);
}

TEST_F(RequestLimitsTest, AGatewayRefusesOnlyTheTenantWhoseInputQueueIsFull) {
  TestTenant other_tenant(cluster_, "south");
  const auto signal_stores = [this](int signal_number) {
    for (const std::string& name : ListNodeNames(cluster_, Role::kStore)) {
      ThrowIfError(cluster_.GetProcesses().SignalNode(name, signal_number));
    }
  };
  std::atomic<bool> is_refused = false;
  const auto client = client::Client::Open(tenant_.GetClient().GetHomeDirectory(),
                                           {.retry = {.overloaded_timeout = {}}})
                          .value();
  signal_stores(SIGSTOP);
  EXPECT_TRUE(WaitUntil([&] {
    for (int job_index = 0; job_index < 50; ++job_index) {
      client->GetJobService().SubmitAndWaitAsync(
          batch_.ciphertexts.CopyWithNewJobId(), [&](const auto& result) {
            if (absl::StrContains(result.status().message(), "transfer queue")) is_refused = true;
          });
    }
    return is_refused.load();
  }));
  client->GetGatewayPool().Shutdown();
  signal_stores(SIGCONT);
  EXPECT_EQ(other_tenant.SubmitAndVerify(other_tenant.EncryptRecords(2)), absl::OkStatus());
  EXPECT_EQ(other_tenant.GetClient().GetGatewayPool().GetOverloadedCount(), 0);
}

TEST_F(RequestLimitsTest, QueuedInputsFailTogetherWithoutACoordinator) {
  // At one attach timeout per window of 64 inputs, the last call would exceed kCallTimeout.
  constexpr int kCallCount = 2000;
  ThrowIfError(cluster_.GetProcesses().KillNodes(ListNodeNames(cluster_, Role::kCoordinator)));
  v1::SubmitJobRequest request;
  *request.mutable_header() = batch_.ciphertexts.GetHeader();
  request.set_payload("input");
  struct PendingCall {
    grpc::ClientContext context;
    v1::JobResponse response;
    std::promise<grpc::StatusCode> code;
  };
  std::list<PendingCall> calls(kCallCount);
  for (PendingCall& call : calls) {
    SetTimeout(call.context, kCallTimeout);
    gateway_->async()->SubmitJob(
        &call.context, &request, &call.response,
        [&call](const grpc::Status& status) { call.code.set_value(status.error_code()); });
  }
  int unavailable_count = 0;
  for (PendingCall& call : calls) {
    if (call.code.get_future().get() == grpc::StatusCode::UNAVAILABLE) ++unavailable_count;
  }
  EXPECT_EQ(unavailable_count, kCallCount);
}

TEST_F(RequestLimitsTest, CallsAboveTheMemoryQuotaReportTheOutageThatFilledIt) {
  // The tenant's quota holds 128 of these calls.
  constexpr int kCallCount = 600;
  ThrowIfError(cluster_.GetProcesses().KillNodes(ListNodeNames(cluster_, Role::kCoordinator)));
  v1::GetPlanRequest request;
  request.set_circuit_name("risk");
  // The gateway has then noticed the outage.
  ASSERT_THAT(CallUnary(*gateway_, &v1::Gateway::Stub::GetPlan, request, kCallTimeout).status(),
              HasCode(ErrorCode::kUnavailable));
  struct PendingCall {
    grpc::ClientContext context;
    v1::GetPlanResponse response;
    std::promise<grpc::StatusCode> code;
  };
  std::list<PendingCall> calls(kCallCount);
  for (PendingCall& call : calls) {
    SetTimeout(call.context, kCallTimeout);
    gateway_->async()->GetPlan(
        &call.context, &request, &call.response,
        [&call](const grpc::Status& status) { call.code.set_value(status.error_code()); });
  }
  int unavailable_count = 0;
  for (PendingCall& call : calls) {
    if (call.code.get_future().get() == grpc::StatusCode::UNAVAILABLE) ++unavailable_count;
  }
  EXPECT_EQ(unavailable_count, kCallCount);
}

TEST_F(RequestLimitsTest, ARequestWithExcessFieldsIsRefusedBeforeItIsParsed) {
  v1::SubmitJobRequest submission;
  v1::BeginKeyUploadRequest upload;
  for (int count = 0; count < 100'000; ++count) {
    submission.add_upload_tokens();
    upload.mutable_parameters()->add_data_primes(0);
  }
  // A handler would call these requests invalid.
  EXPECT_THAT(
      CallUnary(*gateway_, &v1::Gateway::Stub::SubmitJob, submission, kCallTimeout).status(),
      HasCode(ErrorCode::kLimitExceeded));
  EXPECT_THAT(
      CallUnary(*gateway_, &v1::Gateway::Stub::BeginKeyUpload, upload, kCallTimeout).status(),
      HasCode(ErrorCode::kLimitExceeded));
}

TEST_F(RequestLimitsTest, ACompressedRequestIsRefused) {
  grpc::ClientContext context;
  context.set_compression_algorithm(GRPC_COMPRESS_GZIP);
  v1::RegisterCircuitRequest request;
  request.set_circuit_json(kRiskCircuit + std::string(1 << 20, ' '));
  v1::RegisterCircuitResponse response;
  EXPECT_EQ(gateway_->RegisterCircuit(&context, request, &response).error_code(),
            grpc::StatusCode::UNIMPLEMENTED);
}

TEST_F(RequestLimitsTest, AnUnknownMethodIsUnimplemented) {
  grpc::ClientContext context;
  const std::unique_ptr<grpc::ClientReader<v1::PingResponse>> reader(
      grpc::internal::ClientReaderFactory<v1::PingResponse>::Create(
          channel_.get(), {"/keylease.v1.Gateway/Unknown", kStreaming}, &context,
          v1::PingRequest()));
  EXPECT_EQ(FromGrpcStatus(reader->Finish()).code(), absl::StatusCode::kUnimplemented);
}

TEST_F(RequestLimitsTest, CallsThatSendNoRequestAreChargedToTheTenant) {
  std::list<grpc::ClientContext> contexts(200);
  std::vector<std::unique_ptr<grpc::ClientReaderWriter<v1::GetPlanRequest, v1::GetPlanResponse>>>
      calls;
  for (grpc::ClientContext& context : contexts) {
    calls.emplace_back(
        grpc::internal::ClientReaderWriterFactory<v1::GetPlanRequest, v1::GetPlanResponse>::Create(
            channel_.get(), {"/keylease.v1.Gateway/GetPlan", kStreaming}, &context));
  }
  const auto get_status = [&] {
    return CallUnary(*gateway_, &v1::Gateway::Stub::GetTenant, {}, kCallTimeout).status();
  };
  EXPECT_TRUE(WaitUntil([&] { return HasErrorCode(get_status(), ErrorCode::kOverloaded); }));
  for (grpc::ClientContext& context : contexts) context.TryCancel();
  EXPECT_TRUE(WaitUntil([&] { return get_status().ok(); }));
}

TEST_F(RequestLimitsTest, OnlyASignedUploadTokenIsAcceptedAndByEveryGateway) {
  v1::UploadJobPartRequest upload;
  *upload.mutable_header() = batch_.ciphertexts.GetHeader();
  upload.set_payload(batch_.ciphertexts.GetParts().at(0));
  const v1::ObjectReference upload_token =
      CallUnary(*gateway_, &v1::Gateway::Stub::UploadJobPart, upload, kCallTimeout)
          .value()
          .upload_token();
  const auto other_gateway = v1::Gateway::NewStub(ConnectToGateway(1));
  const auto submit = [&](const v1::ObjectReference& input) {
    v1::SubmitJobRequest request;
    *request.mutable_header() = upload.header();
    *request.add_upload_tokens() = input;
    return CallUnary(*other_gateway, &v1::Gateway::Stub::SubmitJob, request, kCallTimeout).status();
  };
  std::vector<v1::ObjectReference> altered_upload_tokens(3, upload_token);
  altered_upload_tokens[0].set_size(upload_token.size() + 1);
  altered_upload_tokens[1].mutable_digest()->front() ^= 1;
  altered_upload_tokens[2].clear_signature();
  for (const v1::ObjectReference& altered : altered_upload_tokens) {
    EXPECT_THAT(submit(altered), HasCode(ErrorCode::kFailedPrecondition));
  }
  EXPECT_EQ(submit(upload_token), absl::OkStatus());
  EXPECT_EQ(tenant_.VerifyResult(batch_), absl::OkStatus());
}

TEST_F(RequestLimitsTest, ACircuitThatWasRefusedIsNotCompiledAgain) {
  std::string json = kRiskCircuit;
  json.replace(json.find("risk"), 4, "exact");
  ASSERT_TRUE(
      tenant_.GetClient().RegisterCircuit(json.replace(json.find("0.001"), 5, "1e-14")).ok());
  v1::GetPlanRequest request;
  request.set_circuit_name("exact");
  const auto get_status = [&] {
    return CallUnary(*gateway_, &v1::Gateway::Stub::GetPlan, request, kCallTimeout).status();
  };
  const absl::Status refusal = get_status();
  ASSERT_FALSE(refusal.ok() || IsRetryable(refusal)) << refusal;
  // A compilation would have to read the circuit.
  ASSERT_EQ(cluster_.GetProcesses().KillNodes(ListNodeNames(cluster_, Role::kStore)),
            absl::OkStatus());
  EXPECT_EQ(get_status(), refusal);
}

class TransferTimeoutTest : public RequestLimitsTest {
 protected:
  TransferTimeoutTest() : RequestLimitsTest(MakeOptions()) {}

  static deployment::LocalClusterOptions MakeOptions() {
    deployment::LocalClusterOptions options;
    options.settings.set_transfer_timeout_s(3);
    return options;
  }

  // Sends the first message of a key, and returns when the gateway has ended the call.
  grpc::StatusCode StallKeyUpload() const {
    const v1::Manifest manifest = tenant_.GetClient().GetTenant().value().manifest();
    v1::UploadKeyRequest request;
    *request.mutable_identity() = manifest.identity();
    *request.mutable_parameters() = manifest.parameters();
    *request.mutable_entry() = manifest.keys(0);
    grpc::ClientContext context;
    SetTimeout(context, kCallTimeout);
    v1::ManifestEntry entry;
    const auto writer = gateway_->UploadKey(&context, &entry);
    writer->Write(request);
    return writer->Finish().error_code();
  }
};

TEST_F(TransferTimeoutTest, AStalledUploadAndAnUnreadResponseAreCancelled) {
  // The response exceeds the client's flow control window.
  ASSERT_TRUE(tenant_.GetClient().RegisterCircuit(kRiskCircuit + std::string(24 << 20, ' ')).ok());
  v1::GetCircuitRequest request;
  request.set_circuit_name("risk");
  grpc::ClientContext context;
  const std::unique_ptr<grpc::ClientReader<v1::GetCircuitResponse>> reader(
      grpc::internal::ClientReaderFactory<v1::GetCircuitResponse>::Create(
          channel_.get(), {"/keylease.v1.Gateway/GetCircuit", kStreaming}, &context, request));
  reader->WaitForInitialMetadata();

  // These time out after the response does.
  EXPECT_EQ(StallKeyUpload(), grpc::StatusCode::CANCELLED);
  EXPECT_EQ(StallKeyUpload(), grpc::StatusCode::CANCELLED);
  v1::GetCircuitResponse response;
  EXPECT_FALSE(reader->Read(&response));
  EXPECT_EQ(reader->Finish().error_code(), grpc::StatusCode::CANCELLED);
}

}  // namespace
}  // namespace keylease::test
