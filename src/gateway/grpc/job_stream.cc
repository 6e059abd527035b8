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

// Returns an upper bound of the parsed message's memory.
absl::StatusOr<uint64_t> GetMessageSize(grpc::ByteBuffer& buffer) {
  if (buffer.Length() > kMaxStreamMessageBytes) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("a StreamJobsRequest has {} bytes, above the limit of {}",
                                 buffer.Length(), kMaxStreamMessageBytes));
  }
  return GetParsedSize(*v1::StreamJobsRequest::descriptor(), buffer);
}

class JobStream {
 public:
  JobStream(const StreamedMethods& methods, Executor& call_queue, RawCall& raw_call,
            Call& stream_call)
      : methods_(methods),
        call_queue_(call_queue),
        raw_call_(raw_call),
        stream_call_(stream_call),
        response_added_(stream_call.backend.GetRuntime()),
        response_written_(stream_call.backend.GetRuntime()) {}

  Task<absl::Status> ReadRequests() {
    while (true) {
      while (open_calls_.size() >= kMaxOpenCallCount || unsent_bytes_ >= kMaxUnsentBytes) {
        co_await response_written_.Wait();
      }
      KL_CO_ASSIGN_OR_RETURN(auto buffer, co_await raw_call_.ReadMessage());
      if (buffer == nullptr) break;
      KL_CO_RETURN_IF_ERROR(CheckAuthorization(raw_call_, stream_call_));
      KL_CO_RETURN_IF_ERROR(co_await StartCalls(std::move(buffer)));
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
  Task<absl::Status> StartCalls(std::shared_ptr<grpc::ByteBuffer> buffer) {
    KL_CO_ASSIGN_OR_RETURN(const uint64_t byte_count, GetMessageSize(*buffer));
    // Without the quota to hold the message, its calls start at once, and most are refused.
    const absl::StatusOr<MemoryQuota::Charge> charge =
        stream_call_.backend.GetLimits().ChargeBytes(stream_call_.caller.name, byte_count);
    const size_t offloaded_bytes = charge.ok() ? buffer->Length() : 0;
    KL_CO_ASSIGN_OR_RETURN(
        auto message, co_await ProcessBytes(stream_call_.backend.GetRuntime(), offloaded_bytes,
                                            [buffer = std::move(buffer), charge] {
                                              return ParseRequest<v1::StreamJobsRequest>(*buffer);
                                            }));
    for (v1::StreamedRequest& request : *message.mutable_requests()) {
      KL_CO_RETURN_IF_ERROR(StartCall(std::move(request)));
      if (charge.ok()) co_await Yield(call_queue_);
    }
    // Otherwise the stream waits for the same number of turns here.
    const int turn_count = charge.ok() ? 0 : message.requests_size();
    message = {};
    for (int index = 0; index < turn_count; ++index) co_await Yield(call_queue_);
    co_return absl::OkStatus();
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
    UnsentResponse& response = unsent_responses_.emplace_back(
        FrameResponse(request.call_id(), request.method_case(), std::move(result)));
    response.charges = call.GetCharges();
    unsent_bytes_ += response.byte_count;
    response_added_.NotifyAll();
    // A task must not destroy its own group.
    call.backend.GetRuntime().Post([owner = open_calls_.extract(request.call_id())] {});
  }

  const StreamedMethods& methods_;
  Executor& call_queue_;
  RawCall& raw_call_;
  Call& stream_call_;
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
                                                      FairExecutor& executor, RawCall& raw_call,
                                                      Call& stream_call) {
  // OVERLOADED would tell the client that none of the stream's calls had an effect, which holds
  // only here.
  KL_CO_RETURN_IF_ERROR(stream_call.ChargeBytes(kStreamBytes));
  raw_call.LimitTimeoutExtension(stream_call.backend.GetRuntime().GetTime() + kStreamLifetime);
  JobStream stream(
      methods, executor.GetQueue(stream_call.caller.name, FairExecutor::QueueType::kStreamedCalls),
      raw_call, stream_call);
  KL_CO_RETURN_IF_ERROR(co_await WhenAny(stream_call.backend.GetRuntime(), stream.WriteResponses(),
                                         stream.ReadRequests()));
  const grpc::Slice no_bytes;
  co_return grpc::ByteBuffer(&no_bytes, 1);
}

}  // namespace keylease::gateway
