#include "deployment/store_connection.h"

#include <algorithm>

#include "base/status.h"
#include "net/credential_monitor.h"
#include "net/identity.h"
#include "runtime/blocking.h"

namespace keylease::deployment {
namespace {

// Concurrent synchronizations of small files share the disk's flushes.
constexpr size_t kDiskThreadCount = 16;
constexpr uint64_t kMaxTransferBytes = uint64_t{256} << 20;
constexpr uint64_t kMaxTransferCount = 256;

// A tool has no NodeListing, so it applies the rule of its gRPC calls.
absl::Status CheckStore(const v1::TlsFiles& files, const PeerCertificate& store) {
  const std::optional<Identity> identity = ParseIdentityUri(store.identity_uri);
  if (!identity) {
    return MakeError(ErrorCode::kUnavailable, "the store's certificate has no Keylease identity");
  }
  const absl::Status status = CheckServerIsNotRevoked(files, *identity, store.revocation_ids);
  // The other two stores can still form a quorum.
  return status.ok() ? status : MakeError(ErrorCode::kUnavailable, std::string(status.message()));
}

}  // namespace

absl::StatusOr<std::unique_ptr<StoreConnection>> StoreConnection::Open(
    const v1::TlsFiles& tls, const std::vector<v1::StoreGroup>& groups,
    const store::QuorumOptions& options) {
  KL_ASSIGN_OR_RETURN(const std::shared_ptr<TlsCredentials> credentials, TlsCredentials::Load(tls));
  return std::make_unique<StoreConnection>(credentials, groups, options);
}

StoreConnection::StoreConnection(const std::shared_ptr<TlsCredentials>& credentials,
                                 const std::vector<v1::StoreGroup>& groups,
                                 store::QuorumOptions options)
    : runtime_(AsioRuntime::Create(
          {.credentials = credentials,
           .disk_thread_count = kDiskThreadCount,
           .check_server = std::bind_front(CheckStore, credentials->GetFiles())})) {
  options.is_bulk = true;
  CallOnLoop(*runtime_, [&] {
    stores_ = store::CreateQuorumStore(*runtime_, options);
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
