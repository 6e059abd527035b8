#include "deployment/store_connection.h"

#include <algorithm>

#include "base/status.h"
#include "runtime/blocking.h"
#include "store/client/quorum_store.h"

namespace keylease::deployment {
namespace {

// Concurrent synchronizations of small files share the disk's flushes.
constexpr size_t kDiskThreadCount = 16;
constexpr uint64_t kMaxTransferBytes = uint64_t{256} << 20;
constexpr uint64_t kMaxTransferCount = 256;

}  // namespace

absl::StatusOr<std::unique_ptr<StoreConnection>> StoreConnection::Open(
    const v1::TlsFiles& tls, const std::vector<v1::StoreGroup>& groups, bool ignores_successors) {
  KL_ASSIGN_OR_RETURN(std::shared_ptr<TlsCredentials> credentials, TlsCredentials::Load(tls));
  return std::make_unique<StoreConnection>(std::move(credentials), groups, ignores_successors);
}

StoreConnection::StoreConnection(std::shared_ptr<TlsCredentials> credentials,
                                 const std::vector<v1::StoreGroup>& groups, bool ignores_successors)
    : runtime_(AsioRuntime::Create(
          {.credentials = std::move(credentials), .disk_thread_count = kDiskThreadCount})) {
  CallOnLoop(*runtime_, [&] {
    stores_ = store::CreateQuorumStore(*runtime_,
                                       {.is_bulk = true, .ignores_successors = ignores_successors});
    stores_->SetGroups(groups);
  });
}

StoreConnection::~StoreConnection() {
  CallOnLoop(*runtime_, [this] { stores_ = nullptr; });
}

size_t GetTransferConcurrency(uint64_t max_size) {
  return std::clamp<uint64_t>(kMaxTransferBytes / (max_size + 1), 1, kMaxTransferCount);
}

}  // namespace keylease::deployment
