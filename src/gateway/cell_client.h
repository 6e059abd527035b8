// Sends tenants' requests to the active coordinator of one cell.
#pragma once

#include <chrono>
#include <functional>
#include <mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "gateway/tenant_directory.h"
#include "net/grpc/coordinator_link.h"
#include "runtime/event_loop.h"
#include "store/client/store_client.h"

namespace keylease::gateway {

using ResponseCallback = std::function<void(absl::StatusOr<v1::TenantResponse>)>;

// How long a request waits for a coordinator before it fails with MakeDetachedError.
inline constexpr std::chrono::seconds kAttachTimeout{3};

absl::Status MakeDetachedError();

// Thread-safe.
class CellClient {
 public:
  // Passes the cell's store groups on to `stores`, and its tenants' settings to `tenants`.
  CellClient(const TlsContext& tls, const std::vector<Endpoint>& coordinators,
             store::StoreClient& stores, TenantDirectory& tenants);

  bool IsAttached() const { return link_.IsAttached(); }

  // That of the coordinator which attached last.
  std::string GetUploadTokenKey();

  // Calls `done` once, on any thread; it must not block. During a failover the request waits a few
  // seconds for the next coordinator. After UNAVAILABLE it may or may not have taken effect.
  void Call(v1::TenantRequest request, ResponseCallback done);

  // Fails the pending calls and all later ones.
  void Stop();

 private:
  struct QueuedCall {
    EventLoop::Clock::time_point deadline;
    v1::TenantRequest request;
    ResponseCallback done;
  };

  void HandleMessage(v1::CoordinatorToGateway& message);
  void FailSentCalls();
  void FlushQueue();

  store::StoreClient& stores_;
  TenantDirectory& tenants_;

  // Guards the members below.
  std::mutex mutex_;
  uint64_t next_request_id_ = 0;
  std::unordered_map<uint64_t, ResponseCallback> sent_calls_;
  std::vector<QueuedCall> queued_calls_;
  std::string upload_token_key_;
  bool is_stopped_ = false;

  CoordinatorLink<v1::CoordinatorToGateway, v1::GatewayToCoordinator> link_;
  EventLoop timer_;
};

}  // namespace keylease::gateway
