// Checks roles, the audit log, usage and deletions on a simulated cluster (G9 and G10).
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "tests/simulation/simulated_tenant.h"

namespace keylease::simulation {

// As a SimulatedTenant does, it repeats each call until its error is not retryable.
class SimulatedAuditor {
 public:
  SimulatedAuditor(SimulatedCluster& cluster, HistoryReport& report);

  // Until `is_stopping`: reads the tenant's new events, registers and deletes a circuit, and tries
  // both changes with a submit certificate.
  Task<void> RunAlongside(std::string tenant, const bool& is_stopping);
  // Compares the log and the usage with what `tenant` did. All its jobs must have an outcome.
  Task<void> CheckRecords(const SimulatedTenant& tenant);
  // Deletes the tenant, and checks that it is refused and that the stores have none of its objects.
  Task<void> DeleteTenant(std::string tenant);

  // Appends the events after the last one of `events`.
  Task<void> ReadEvents(std::string tenant, std::vector<v1::AuditEvent>& events);
  Task<size_t> CountObjects(std::string prefix);

 private:
  struct TenantHistory {
    std::vector<v1::AuditEvent> followed_events;
    size_t circuit_deletion_count = 0;
  };

  template <typename Response, typename Request>
  Task<absl::StatusOr<GatewayResponse<Response>>> Call(
      const Identity& caller, Task<absl::StatusOr<Response>> (*handle)(gateway::Call&, Request),
      const Request& request) {
    return RetryUntil(runtime_, TimePoint::max(), {},
                      [=, this] { return cluster_.CallGatewayAs(caller, handle, request); });
  }
  template <typename Request, typename Response>
  Task<absl::StatusOr<Response>> CallOperator(
      Task<absl::StatusOr<Response>> (coordinator::Term::*method)(Request),
      const Request& request) {
    return RetryUntil(runtime_, TimePoint::max(), {},
                      [=, this] { return cluster_.CallOperator(method, request); });
  }

  Task<void> CycleCircuit(const std::string& tenant);
  Task<void> CheckUsage(const SimulatedTenant& tenant);
  // Reports a violation unless `holds`.
  void Expect(bool holds, std::string_view promise, const std::string& tenant,
              std::string_view description);

  SimulatedCluster& cluster_;
  Runtime& runtime_;
  HistoryReport& report_;
  const std::unique_ptr<store::ObjectStore> stores_;
  std::map<std::string, TenantHistory> histories_;
};

}  // namespace keylease::simulation
