// Sends tenants' requests to the active coordinator.
#pragma once

#include <map>
#include <string>

#include "keylease/v1/coordinator.pb.h"
#include "net/frames/coordinator_link.h"

namespace keylease::gateway {

// Not thread-safe.
class CoordinatorClient {
 public:
  // Gets each message before its responses are delivered.
  using UpdateHandler = std::function<void(const v1::CoordinatorToGateway&)>;

  CoordinatorClient(Runtime& runtime, std::vector<Endpoint> coordinators,
                    UpdateHandler handle_update);

  bool IsAttached() const { return link_.IsAttached(); }
  // Fails with UNAVAILABLE unless a coordinator is attached and its heartbeats arrive.
  absl::Status CheckLink() const;

  // During a failover, waits a few seconds for the next coordinator. Fails with UNAVAILABLE.
  Task<absl::Status> WaitForCoordinator();

  // Starts with WaitForCoordinator. After UNAVAILABLE or a cancellation the request may or may not
  // have taken effect.
  Task<absl::StatusOr<v1::TenantResponse>> Call(v1::TenantRequest request);

 private:
  using Result = absl::StatusOr<v1::TenantResponse>;

  Task<void> WaitUntilAttached();
  void HandleMessage(v1::CoordinatorToGateway& message);
  void FailPendingCalls();

  Runtime& runtime_;
  const UpdateHandler handle_update_;
  uint64_t next_request_id_ = 0;
  std::map<uint64_t, Promise<Result>> pending_calls_;
  Condition attached_{runtime_};
  net::CoordinatorLink<v1::CoordinatorToGateway, v1::GatewayToCoordinator> link_;
};

}  // namespace keylease::gateway
