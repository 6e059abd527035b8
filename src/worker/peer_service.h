// Serves resident keys and kept values to other workers.
#pragma once

#include "keylease/v1/peer.grpc.pb.h"
#include "worker/key_cache.h"
#include "worker/value_store.h"

namespace keylease::worker {

// Handlers run on gRPC's threads and wait for the loop, so the server must stop before the loop.
class PeerService final : public v1::Peer::Service {
 public:
  PeerService(const Environment& environment, KeyCache& keys, const ValueStore& values)
      : environment_(environment),
        keys_(keys),
        values_(values),
        transfer_budget_(environment.options.transfer_bytes) {}

  grpc::Status ReadKey(grpc::ServerContext* context, const v1::ReadKeyRequest* request,
                       grpc::ServerWriter<v1::KeyPiece>* writer) override;
  grpc::Status ReadValue(grpc::ServerContext* context, const v1::ReadValueRequest* request,
                         grpc::ServerWriter<v1::KeptValue>* writer) override;

 private:
  absl::Status SendKey(const v1::ReadKeyRequest& request, grpc::ServerWriter<v1::KeyPiece>& writer);
  absl::Status SendValue(const v1::ReadValueRequest& request,
                         grpc::ServerWriter<v1::KeptValue>& writer);

  const Environment& environment_;
  KeyCache& keys_;
  const ValueStore& values_;
  TransferBudget transfer_budget_;
};

}  // namespace keylease::worker
