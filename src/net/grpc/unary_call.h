// One blocking gRPC call with a timeout.
#pragma once

#include <chrono>
#include <type_traits>

#include "base/status.h"
#include "net/grpc/rpc.h"

namespace keylease {

template <typename Stub, typename Request, typename Response>
absl::StatusOr<Response> CallUnary(
    Stub& stub, grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Response*),
    const std::type_identity_t<Request>& request, std::chrono::milliseconds timeout) {
  grpc::ClientContext context;
  SetTimeout(context, timeout);
  Response response;
  KL_RETURN_IF_ERROR(FromGrpcStatus((stub.*method)(&context, request, &response)));
  return response;
}

}  // namespace keylease
