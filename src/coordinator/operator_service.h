// The coordinator's gRPC service for operators.
#pragma once

#include <grpcpp/grpcpp.h>

#include <memory>

#include "coordinator/coordinator.h"

namespace keylease::coordinator {

// v1::Operator. Destroy it on the loop, after its server has stopped.
std::unique_ptr<grpc::Service> CreateOperatorService(Runtime& runtime, Coordinator& coordinator);

}  // namespace keylease::coordinator
