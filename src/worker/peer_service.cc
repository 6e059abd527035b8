#include "worker/peer_service.h"

#include "absl/cleanup/cleanup.h"
#include "worker/pending_result.h"

namespace keylease::worker {

void PeerService::HandleRequest(net::FrameConnection& connection, const net::Frame& frame) {
  v1::PeerResponse response;
  const absl::StatusOr<net::SharedBytes> payload = ReadPayload(frame.header, response);
  if (!payload.ok()) *response.mutable_error() = ToErrorProto(payload.status());
  connection.Send(frame.call_id, response.SerializeAsString(), payload.value_or(nullptr));
}

absl::StatusOr<net::SharedBytes> PeerService::ReadPayload(const std::string& request_bytes,
                                                          v1::PeerResponse& response) {
  v1::PeerRequest request;
  if (!request.ParseFromString(request_bytes) ||
      request.operation_case() == v1::PeerRequest::OPERATION_NOT_SET) {
    return MakeError(ErrorCode::kInvalidArgument, "the request has no known operation");
  }
  if (request.has_read_key()) return ReadKey(request.read_key());
  KL_ASSIGN_OR_RETURN(const SerializedValue value, values_.Read(request.read_value()));
  response.set_digest(value.digest);
  return value.bytes;
}

absl::StatusOr<net::SharedBytes> PeerService::ReadKey(const v1::ReadKeyRequest& request) {
  PendingResult<std::optional<KeyCache::PinnedKey>> pending;
  environment_.strand.Post([this, request, done = pending.GetCallback()] {
    done(keys_.PinForPeer(request.key_digest(), request.last_piece()));
  });
  KL_ASSIGN_OR_RETURN(const std::optional<KeyCache::PinnedKey> pinned, pending.Wait({}));
  if (!pinned) return nullptr;
  const absl::Cleanup unpin = [this, lease_id = pinned->lease_id] {
    environment_.strand.Post([this, lease_id] { keys_.Release(lease_id); });
  };

  const ckks::ResidentKey& key = *pinned->key;
  const uint32_t first_segment = std::max(request.first_piece(), 1U);
  uint64_t byte_count = key.GetHeaderBytes().size();
  for (uint32_t index = first_segment; index <= pinned->limb_count; ++index) {
    byte_count += key.GetSegmentBytes(index);
  }
  const uint64_t buffer_bytes = kTransferCopyCount * byte_count;
  if (!transfer_budget_.TryAcquire(buffer_bytes)) {
    return MakeError(ErrorCode::kOverloaded, "the worker's transfer buffers are in use");
  }
  // The charge lasts until the connection has sent the payload.
  std::shared_ptr<std::string> payload(new std::string,
                                       [this, buffer_bytes](const std::string* bytes) {
                                         delete bytes;
                                         transfer_budget_.Release(buffer_bytes);
                                       });
  payload->reserve(byte_count);
  if (request.first_piece() == 0) payload->append(key.GetHeaderBytes());
  for (uint32_t index = first_segment; index <= pinned->limb_count; ++index) {
    KL_ASSIGN_OR_RETURN(const std::string segment, key.SerializeSegment(index));
    payload->append(segment);
  }
  // The peer verifies every range, but only this worker can repair its copy.
  if (request.first_piece() == 0 && !key.IsIntact()) {
    environment_.strand.Post([this, digest = request.key_digest()] { keys_.SuspectKey(digest); });
    return MakeCorruptionError("key");
  }
  return payload;
}

}  // namespace keylease::worker
