#include "gateway/call_reactor.h"

#include <fmt/format.h>
#include <grpcpp/impl/codegen/proto_utils.h>
#include <grpcpp/support/proto_buffer_reader.h>

#include <utility>

#include "base/metrics.h"
#include "gateway/wire_format.h"
#include "net/grpc/rpc.h"

namespace keylease::gateway {
namespace {

using Codec = grpc::SerializationTraits<google::protobuf::Message>;

// The request with the most fields has 2,048 upload tokens of 6 fields each.
constexpr int64_t kMaxRequestFieldCount = 16'384;

void CountCall(const absl::Status& status) {
  static auto& call_count = GetCounter("gateway_calls_total", "Finished tenant calls");
  call_count.Increment();
  if (status.ok()) return;
  GetCounter("gateway_errors_total", "Failed tenant calls",
             {{"code", std::string(GetErrorCodeName(GetErrorCode(status)))}})
      .Increment();
}

absl::StatusOr<int64_t> CountRequestFields(const google::protobuf::Descriptor& type,
                                           grpc::ByteBuffer& buffer) {
  grpc::ProtoBufferReader reader(&buffer);
  google::protobuf::io::CodedInputStream input(&reader);
  return CountFields(type, input, kMaxRequestFieldCount);
}

}  // namespace

CallReactor::CallReactor(Backend& backend, TransferWatchdog& watchdog,
                         grpc::CallbackServerContext& context, std::unique_ptr<Message> request,
                         std::unique_ptr<Message> response)
    : context_(context),
      call_{{backend, {}, [this](uint64_t byte_count) { return ChargeBytes(byte_count); }},
            [this](const absl::Status& status) { FinishCall(status); }},
      request_(std::move(request)),
      response_(std::move(response)),
      timer_(watchdog, context) {}

absl::Status CallReactor::AdmitCall(uint64_t byte_count) {
  KL_ASSIGN_OR_RETURN(call_.caller, Authorize(context_, {Role::kTenant}));
  KL_RETURN_IF_ERROR(call_.backend.GetTenants().CheckCertificate(call_.caller));
  KL_RETURN_IF_ERROR(call_.backend.GetRateLimiter().AdmitCall(call_.caller.name));
  return ChargeBytes(byte_count);
}

absl::Status CallReactor::ChargeBytes(uint64_t byte_count) {
  KL_ASSIGN_OR_RETURN(MemoryQuota::Charge charge,
                      call_.backend.GetQuota().ChargeBytes(call_.caller.name, byte_count));
  charges_.push_back(std::move(charge));
  return absl::OkStatus();
}

void CallReactor::ReadRequest(ReadCallback done) {
  on_read_ = std::move(done);
  timer_.SetRunning(true);
  StartRead(&buffer_);
}

void CallReactor::OnReadDone(bool ok) {
  timer_.SetRunning(false);
  const absl::Status status = ok ? ParseRequest() : absl::OkStatus();
  buffer_.Clear();
  std::exchange(on_read_, nullptr)(status.ok() ? absl::StatusOr<bool>(ok) : status);
}

absl::Status CallReactor::ParseRequest() {
  const google::protobuf::Descriptor& type = *request_->GetDescriptor();
  KL_ASSIGN_OR_RETURN(const int64_t field_count, CountRequestFields(type, buffer_));
  const uint64_t byte_count = buffer_.Length() + field_count * kParsedFieldBytes;
  if (byte_count > request_bytes_) {
    KL_RETURN_IF_ERROR(ChargeBytes(byte_count - request_bytes_));
    request_bytes_ = byte_count;
  }
  if (Codec::Deserialize(&buffer_, request_.get()).ok()) return absl::OkStatus();
  return MakeError(ErrorCode::kInvalidArgument, fmt::format("the {} is malformed", type.name()));
}

void CallReactor::FinishCall(const absl::Status& status) {
  CountCall(status);
  timer_.SetRunning(true);
  if (!status.ok()) return Finish(ToGrpcStatus(status));
  bool owns_buffer = false;
  const grpc::Status serialized = Codec::Serialize(*response_, &buffer_, &owns_buffer);
  if (!serialized.ok()) return Finish(serialized);
  // The charges cover one copy of the response.
  response_.reset();
  StartWriteAndFinish(&buffer_, {}, grpc::Status::OK);
}

}  // namespace keylease::gateway
