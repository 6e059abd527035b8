#include "gateway/cell_router.h"

#include <algorithm>
#include <set>

#include "base/status.h"
#include "net/node.h"
#include "runtime/await.h"

namespace keylease::gateway {

CellRouter::CellRouter(const v1::NodeConfig& config, const TlsContext& tls,
                       store::StoreClient& stores, TenantDirectory& tenants) {
  std::set<std::string> cell_names;
  for (const v1::NodeDescription& peer : GetPeers(config, Role::kCoordinator)) {
    if (cell_names.insert(peer.cell()).second) {
      cells_.push_back(std::make_unique<CellClient>(
          tls, GetCoordinatorEndpoints(config, peer.cell()), stores, tenants));
    }
  }
}

bool CellRouter::IsAttached() const {
  return std::any_of(cells_.begin(), cells_.end(), std::mem_fn(&CellClient::IsAttached));
}

void CellRouter::Stop() {
  for (const auto& cell : cells_) cell->Stop();
}

CellClient* CellRouter::FindCell(const std::string& tenant) {
  const std::lock_guard lock(mutex_);
  const auto route = cells_by_tenant_.find(tenant);
  return route == cells_by_tenant_.end() ? nullptr : route->second;
}

std::string CellRouter::GetUploadTokenKey(const std::string& tenant) {
  CellClient* const cell = FindCell(tenant);
  return cell == nullptr ? std::string() : cell->GetUploadTokenKey();
}

void CellRouter::CallAsync(const Identity& caller, v1::TenantRequest request,
                           ResponseCallback done) {
  request.set_tenant(caller.name);
  request.set_certificate_serial(caller.serial);
  CellClient* const cell = FindCell(caller.name);
  if (cell != nullptr) return cell->Call(std::move(request), std::move(done));
  SearchCells(0, absl::OkStatus(), std::move(request), std::move(done));
}

void CellRouter::SearchCells(size_t cell_index, absl::Status error, v1::TenantRequest request,
                             ResponseCallback done) {
  if (cell_index == cells_.size()) {
    return done(error.ok() ? MakeError(ErrorCode::kUnavailable, "no cell is configured") : error);
  }
  v1::TenantRequest probe = request;
  probe.mutable_read_tenant();
  cells_[cell_index]->Call(
      std::move(probe), [this, cell_index, error = std::move(error), request = std::move(request),
                         done = std::move(done)](const absl::StatusOr<v1::TenantResponse>& reply) {
        if (!reply.ok()) {
          // NOT_FOUND is the answer only if every cell gives it.
          const bool keeps_error = !error.ok() && !HasErrorCode(error, ErrorCode::kNotFound);
          return SearchCells(cell_index + 1, keeps_error ? error : reply.status(), request, done);
        }
        {
          const std::lock_guard lock(mutex_);
          cells_by_tenant_[request.tenant()] = cells_[cell_index].get();
        }
        cells_[cell_index]->Call(request, done);
      });
}

absl::StatusOr<v1::TenantResponse> CellRouter::Call(const Identity& caller,
                                                    v1::TenantRequest request) {
  return AwaitResult<absl::StatusOr<v1::TenantResponse>>(
      [&](auto done) { CallAsync(caller, std::move(request), std::move(done)); });
}

absl::StatusOr<v1::TenantRecord> CellRouter::ReadTenant(const Identity& caller,
                                                        v1::TenantRequest::ReadTenant read) {
  v1::TenantRequest request;
  *request.mutable_read_tenant() = std::move(read);
  KL_ASSIGN_OR_RETURN(v1::TenantResponse response, Call(caller, std::move(request)));
  return std::move(*response.mutable_tenant());
}

}  // namespace keylease::gateway
