// The v1::Gateway service: authenticates each call, charges its memory and runs its handler.
#pragma once

#include <grpcpp/grpcpp.h>
#include <grpcpp/impl/service_type.h>

#include <memory>

#include "gateway/backend.h"

namespace keylease::gateway {

// `backend` must outlive the service.
std::unique_ptr<grpc::Service> CreateGatewayService(Backend& backend);

}  // namespace keylease::gateway
