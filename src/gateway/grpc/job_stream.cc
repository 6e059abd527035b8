#include "gateway/grpc/job_stream.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <memory>
#include <tuple>
#include <utility>
#include <vector>

#include "gateway/grpc/authorization.h"
#include "gateway/grpc/request_parser.h"
#include "gateway/wire_format.h"
#include "net/grpc/job_stream_format.h"
#include "runtime/combinators.h"
#include "runtime/synchronization.h"

namespace keylease::gateway {
namespace {

constexpr uint64_t kStreamBytes = 32 << 10;
// A busy stream would otherwise extend the transfer timeout for hours.
constexpr std::chrono::minutes kStreamLifetime{10};
// Beyond this or kMaxOpenCallCount the stream is not read, and flow control stops the client.
constexpr size_t kMaxUnsentBytes = 8 << 20;
// A message takes no further response once it has this size.
constexpr size_t kTargetMessageBytes = 1 << 20;
// This many streamed refusals cost the loop about as much as one unary call.
constexpr size_t kFailedCallsPerTurn = 32;

// A serialized element of StreamJobsResponse.responses.
struct UnsentResponse {
  std::vector<grpc::Slice> slices;
  size_t byte_count = 0;
  // Its memory counts toward the tenant's quota until it is written.
  std::shared_ptr<const void> charges;
};

// `field_number` is that of the method. Its response is not copied.
UnsentResponse FrameResponse(uint64_t call_id, int field_number,
                             absl::StatusOr<grpc::ByteBuffer> response) {
  v1::StreamedResponse header;
  header.set_call_id(call_id);
  if (!response.ok()) *header.mutable_error() = ToErrorProto(response.status());
  std::string fields = header.SerializeAsString();
  UnsentResponse unsent;
  if (response.ok()) {
    unsent.byte_count = response->Length();
    AppendBytesFieldPrefix(field_number, unsent.byte_count, fields);
    std::ignore = response->Dump(&unsent.slices);
  }
  std::string prefix;
  AppendBytesFieldPrefix(v1::StreamJobsResponse::kResponsesFieldNumber,
                         fields.size() + unsent.byte_count, prefix);
  prefix += fields;
  unsent.slices.emplace(unsent.slices.begin(), prefix);
  unsent.byte_count += prefix.size();
  return unsent;
}

// A message is small, and each of its requests is charged before the loop does anything else.
absl::StatusOr<v1::StreamJobsRequest> ParseRequests(grpc::ByteBuffer& buffer) {
  if (buffer.Length() > kMaxStreamMessageBytes) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("a StreamJobsRequest has {} bytes, above the limit of {}",
                                 buffer.Length(), kMaxStreamMessageBytes));
  }
  KL_RETURN_IF_ERROR(GetParsedSize(*v1::StreamJobsRequest::descriptor(), buffer).status());
  return ParseRequest<v1::StreamJobsRequest>(buffer);
}

class JobStream {
 public:
  JobStream(const StreamedMethods& methods, SubmissionQueue& submissions, RawCall& raw_call,
            Call& stream_call)
      : methods_(methods),
        submissions_(submissions),
        raw_call_(raw_call),
        stream_call_(stream_call),
        response_added_(stream_call.backend.GetRuntime()),
        response_written_(stream_call.backend.GetRuntime()) {}

  Task<absl::Status> ReadRequests() {
    while (true) {
      while (open_calls_.size() >= kMaxOpenCallCount || unsent_bytes_ >= kMaxUnsentBytes) {
        co_await response_written_.Wait();
      }
      if (failed_call_count_ > 0) co_await WaitForTurns();
      KL_CO_ASSIGN_OR_RETURN(const auto buffer, co_await raw_call_.ReadMessage());
      if (buffer == nullptr) break;
      KL_CO_RETURN_IF_ERROR(CheckAuthorization(raw_call_, stream_call_));
      KL_CO_ASSIGN_OR_RETURN(v1::StreamJobsRequest message, ParseRequests(*buffer));
      for (v1::StreamedRequest& request : *message.mutable_requests()) {
        KL_CO_RETURN_IF_ERROR(StartCall(std::move(request)));
      }
    }
    while (!open_calls_.empty() || unsent_bytes_ > 0) co_await response_written_.Wait();
    co_return absl::OkStatus();
  }

  // Returns only an error. The responses that finish during a write share the next message.
  Task<absl::Status> WriteResponses() {
    while (true) {
      while (unsent_responses_.empty()) co_await response_added_.Wait();
      KL_CO_RETURN_IF_ERROR(CheckAuthorization(raw_call_, stream_call_));
      std::vector<grpc::Slice> slices;
      std::vector<std::shared_ptr<const void>> charges;
      size_t byte_count = 0;
      for (; !unsent_responses_.empty() && byte_count < kTargetMessageBytes;
           unsent_responses_.pop_front()) {
        UnsentResponse& response = unsent_responses_.front();
        std::ranges::move(response.slices, std::back_inserter(slices));
        charges.push_back(std::move(response.charges));
        byte_count += response.byte_count;
      }
      KL_CO_RETURN_IF_ERROR(co_await raw_call_.WriteMessage({slices.data(), slices.size()}));
      unsent_bytes_ -= byte_count;
      response_written_.NotifyAll();
    }
  }

 private:
  // Waiting before each call instead would hold requests that no memory quota counts.
  Task<void> WaitForTurns() {
    std::vector<Task<void>> turns;
    for (size_t count = 0; count < failed_call_count_; count += kFailedCallsPerTurn) {
      turns.push_back(submissions_.WaitToStart(
          {stream_call_.caller.name, v1::StreamJobsRequest::descriptor()->name()}));
    }
    failed_call_count_ = 0;
    co_await WhenAll(stream_call_.backend.GetRuntime(), std::move(turns));
  }

  absl::Status StartCall(v1::StreamedRequest request) {
    const uint64_t call_id = request.call_id();
    if (request.method_case() == v1::StreamedRequest::METHOD_NOT_SET) {
      open_calls_.erase(call_id);
      return absl::OkStatus();
    }
    const auto [entry, is_new] = open_calls_.try_emplace(call_id, std::make_shared<TaskGroup>());
    if (!is_new) {
      return MakeError(ErrorCode::kInvalidArgument,
                       fmt::format("call_id {} belongs to a call in progress", call_id));
    }
    const std::shared_ptr<TaskGroup> owner = entry->second;
    owner->Spawn(ServeCall(std::move(request)));
    return absl::OkStatus();
  }

  Task<void> ServeCall(v1::StreamedRequest request) {
    Call call(stream_call_.backend, stream_call_.caller);
    google::protobuf::Message& message = *FindOneofMessage(request);
    auto result = co_await methods_.at(message.GetDescriptor())(call, message);
    if (!result.ok()) ++failed_call_count_;
    UnsentResponse& response = unsent_responses_.emplace_back(
        FrameResponse(request.call_id(), request.method_case(), std::move(result)));
    response.charges = call.GetCharges();
    unsent_bytes_ += response.byte_count;
    response_added_.NotifyAll();
    // A task must not destroy its own group.
    call.backend.GetRuntime().Post([owner = open_calls_.extract(request.call_id())] {});
  }

  const StreamedMethods& methods_;
  SubmissionQueue& submissions_;
  RawCall& raw_call_;
  Call& stream_call_;
  // Since the last WaitForTurns.
  size_t failed_call_count_ = 0;
  std::deque<UnsentResponse> unsent_responses_;
  // Of those, and of the message that is being written.
  size_t unsent_bytes_ = 0;
  Condition response_added_;
  Condition response_written_;
  // By identifier. Erasing a call cancels its handler.
  std::map<uint64_t, std::shared_ptr<TaskGroup>> open_calls_;
};

}  // namespace

Task<absl::StatusOr<grpc::ByteBuffer>> ServeJobStream(const StreamedMethods& methods,
                                                      SubmissionQueue& submissions,
                                                      RawCall& raw_call, Call& stream_call) {
  // OVERLOADED would tell the client that none of the stream's calls had an effect, which holds
  // only here.
  KL_CO_RETURN_IF_ERROR(stream_call.ChargeBytes(kStreamBytes));
  raw_call.LimitTimeoutExtension(stream_call.backend.GetRuntime().GetTime() + kStreamLifetime);
  JobStream stream(methods, submissions, raw_call, stream_call);
  KL_CO_RETURN_IF_ERROR(co_await WhenAny(stream_call.backend.GetRuntime(), stream.WriteResponses(),
                                         stream.ReadRequests()));
  const grpc::Slice no_bytes;
  co_return grpc::ByteBuffer(&no_bytes, 1);
}

}  // namespace keylease::gateway
