// The gateway's calls that upload and commit evaluation keys.
#pragma once

#include "gateway/call.h"
#include "keylease/v1/gateway.pb.h"

namespace keylease::gateway {

// Fails with LIMIT_EXCEEDED if `key` is new and exceeds the tenant's key quota or the limit on
// keys.
Task<absl::Status> CheckKeyQuota(Backend& backend, const v1::TenantRecord& tenant,
                                 const v1::GenerationIdentity& identity,
                                 const v1::ManifestEntry& key);

Task<absl::StatusOr<v1::BeginKeyUploadResponse>> BeginKeyUpload(Call& call,
                                                                v1::BeginKeyUploadRequest request);
// `request` is the first message of the stream.
Task<absl::StatusOr<v1::ManifestEntry>> UploadKey(Call& call, v1::UploadKeyRequest request,
                                                  RequestReader<v1::UploadKeyRequest> read_next);
Task<absl::StatusOr<v1::CommitKeysResponse>> CommitKeys(Call& call, v1::CommitKeysRequest request);
Task<absl::StatusOr<v1::PreparedGeneration>> PrepareKeys(Call& call,
                                                         v1::PrepareKeysRequest request);
Task<absl::StatusOr<v1::PutPublicKeyResponse>> PutPublicKey(Call& call,
                                                            v1::PutPublicKeyRequest request);
Task<absl::StatusOr<v1::GetPublicKeyResponse>> GetPublicKey(Call& call,
                                                            v1::GetPublicKeyRequest request);

}  // namespace keylease::gateway
