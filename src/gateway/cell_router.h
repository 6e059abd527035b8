// Routes each tenant's requests to its cell.
#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "gateway/cell_client.h"
#include "keylease/v1/node.pb.h"
#include "net/identity.h"

namespace keylease::gateway {

// A tenant belongs to the cell that has its record, and never moves. Thread-safe.
class CellRouter {
 public:
  CellRouter(const v1::NodeConfig& config, const TlsContext& tls, store::StoreClient& stores,
             TenantDirectory& tenants);

  bool IsAttached() const;
  void Stop();

  // As CellClient::Call. Sets the request's tenant and certificate from `caller`.
  void CallAsync(const Identity& caller, v1::TenantRequest request, ResponseCallback done);
  absl::StatusOr<v1::TenantResponse> Call(const Identity& caller, v1::TenantRequest request);

  absl::StatusOr<v1::TenantRecord> ReadTenant(const Identity& caller,
                                              v1::TenantRequest::ReadTenant read = {});

  // The key of the cell that has last answered for `tenant`.
  std::string GetUploadTokenKey(const std::string& tenant);

 private:
  CellClient* FindCell(const std::string& tenant);
  // Asks the cells from `cell_index` on for the tenant, and sends `request` to the one that has it.
  void SearchCells(size_t cell_index, absl::Status error, v1::TenantRequest request,
                   ResponseCallback done);

  std::vector<std::unique_ptr<CellClient>> cells_;
  std::mutex mutex_;
  std::unordered_map<std::string, CellClient*> cells_by_tenant_;
};

}  // namespace keylease::gateway
