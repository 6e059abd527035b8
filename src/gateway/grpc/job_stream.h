// The gateway's end of Gateway.StreamJobs.
#pragma once

#include <functional>
#include <map>

#include "gateway/call.h"
#include "gateway/grpc/raw_call.h"
#include "gateway/limits/fair_executor.h"

namespace keylease::gateway {

// Serves one call of a unary method, with that method's checks and quotas. It may move from
// `request`.
using StreamedMethod = std::function<Task<absl::StatusOr<grpc::ByteBuffer>>(
    Call& call, google::protobuf::Message& request)>;
// By the type of the request.
using StreamedMethods = std::map<const google::protobuf::Descriptor*, StreamedMethod>;

// Serves the stream's calls concurrently, until the client has closed its side and all responses
// are written. Returns the stream's last message, which is empty. Each call starts in its
// tenant's turn in `executor`, and the next message is read only after the last of them.
Task<absl::StatusOr<grpc::ByteBuffer>> ServeJobStream(const StreamedMethods& methods,
                                                      FairExecutor& executor, RawCall& raw_call,
                                                      Call& stream_call);

}  // namespace keylease::gateway
