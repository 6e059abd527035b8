// A tool's connection to the store groups.
#pragma once

#include <memory>
#include <vector>

#include "runtime/asio/asio_runtime.h"
#include "store/client/quorum_store.h"

namespace keylease::deployment {

// Use `GetStores()` only on the loop of `GetRuntime()`.
class StoreConnection {
 public:
  // It sets `options.is_bulk`.
  static absl::StatusOr<std::unique_ptr<StoreConnection>> Open(
      const v1::TlsFiles& tls, const std::vector<v1::StoreGroup>& groups,
      const store::QuorumOptions& options = {});
  StoreConnection(const std::shared_ptr<TlsCredentials>& credentials,
                  const std::vector<v1::StoreGroup>& groups, store::QuorumOptions options);
  ~StoreConnection();

  Runtime& GetRuntime() const { return *runtime_; }
  store::ObjectStore& GetStores() const { return *stores_; }

 private:
  const std::unique_ptr<AsioRuntime> runtime_;
  std::unique_ptr<store::ObjectStore> stores_;
};

// Returns how many objects of at most `max_size` bytes to transfer at once.
size_t GetTransferConcurrency(uint64_t max_size);

}  // namespace keylease::deployment
