// v1::Gateway on gRPC.
#pragma once

#include <grpcpp/impl/service_type.h>

#include <memory>

#include "gateway/backend.h"

namespace keylease::gateway {

// `backend` must outlive the service, and the gRPC server must stop before the service is
// destroyed.
std::unique_ptr<grpc::Service> CreateGatewayService(Backend& backend);

}  // namespace keylease::gateway
