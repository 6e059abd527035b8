// The gateway's calls for keys and generations. They block.
#pragma once

#include <functional>

#include "gateway/call.h"
#include "keylease/v1/gateway.pb.h"

namespace keylease::gateway {

// Replaces the request with the next message of its stream. Returns false at the stream's end.
using MessageReader = std::function<absl::StatusOr<bool>()>;

absl::Status BeginKeyUpload(const CallContext& call, const v1::BeginKeyUploadRequest& request,
                            v1::BeginKeyUploadResponse& response);
absl::Status UploadKey(const CallContext& call, const v1::UploadKeyRequest& request,
                       const MessageReader& read_next, v1::ManifestEntry& response);
absl::Status CommitKeys(const CallContext& call, const v1::CommitKeysRequest& request,
                        v1::CommitKeysResponse& response);

}  // namespace keylease::gateway
