// The coordinator's gRPC services.
#pragma once

#include <grpcpp/grpcpp.h>

#include <memory>

#include "coordinator/term_holder.h"

namespace keylease::coordinator {

// The streams of gateways and workers, and v1::Operator. `terms` must outlive them.
std::unique_ptr<grpc::Service> CreateAttachService(const TermHolder& terms);
std::unique_ptr<grpc::Service> CreateOperatorService(const TermHolder& terms);

}  // namespace keylease::coordinator
