// The gateway's calls for keys and generations. They block.
#pragma once

#include <grpcpp/support/sync_stream.h>

#include "gateway/backend.h"
#include "keylease/v1/gateway.pb.h"

namespace keylease::gateway {

absl::Status BeginKeyUpload(Backend& backend, const Identity& caller,
                            const v1::BeginKeyUploadRequest& request,
                            v1::BeginKeyUploadResponse& response);
absl::Status UploadKey(Backend& backend, const Identity& caller,
                       grpc::ServerReader<v1::UploadKeyRequest>& reader,
                       v1::ManifestEntry& response);
absl::Status CommitKeys(Backend& backend, const Identity& caller,
                        const v1::CommitKeysRequest& request, v1::CommitKeysResponse& response);

}  // namespace keylease::gateway
