#include "worker/peer_service.h"

#include "plan/task_memory.h"
#include "runtime/combinators.h"
#include "worker/memory/loaded_plan.h"

namespace keylease::worker {
namespace {

// The response of a key read, which stays charged until the connection has sent it.
struct KeyPayload {
  Semaphore::Permit permit;
  std::string bytes;
};

absl::Status SerializePieces(const ckks::ResidentKey& key, uint32_t first_piece,
                             uint32_t last_piece, std::string& bytes) {
  if (first_piece == 0) bytes.append(key.GetHeaderBytes());
  for (uint32_t index = std::max(first_piece, 1U); index <= last_piece; ++index) {
    KL_ASSIGN_OR_RETURN(const std::string segment, key.SerializeSegment(index));
    bytes.append(segment);
  }
  // The peer verifies every range, but only this worker can repair its copy.
  return first_piece > 0 || key.IsIntact() ? absl::OkStatus() : MakeCorruptionError("key");
}

}  // namespace

Task<net::Message> PeerService::HandleRequest(net::Message request) {
  absl::StatusOr<SerializedValue> payload = co_await ReadPayload(std::move(request.header));
  v1::PeerResponse response;
  if (!payload.ok()) {
    *response.mutable_error() = ToErrorProto(payload.status());
    co_return net::Message{response.SerializeAsString()};
  }
  response.set_digest(payload->digest);
  co_return net::Message{response.SerializeAsString(), std::move(payload->bytes)};
}

Task<absl::StatusOr<SerializedValue>> PeerService::ReadPayload(std::string request_bytes) {
  v1::PeerRequest request;
  if (!request.ParseFromString(request_bytes) ||
      request.operation_case() == v1::PeerRequest::OPERATION_NOT_SET) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the request has no known operation");
  }
  if (request.has_read_value()) co_return co_await values_.Read(request.read_value());
  KL_CO_ASSIGN_OR_RETURN(Buffer bytes, co_await ReadKey(request.read_key()));
  co_return SerializedValue{std::move(bytes)};
}

Task<absl::StatusOr<Buffer>> PeerService::ReadKey(v1::ReadKeyRequest request) {
  const std::optional<KeyCache::PinnedKey> pinned =
      keys_.PinResidentKey(request.key_digest(), request.last_piece());
  if (!pinned) co_return Buffer();
  uint64_t byte_count = pinned->key->GetHeaderBytes().size();
  for (uint32_t index = std::max(request.first_piece(), 1U); index <= pinned->limb_count; ++index) {
    byte_count += pinned->key->GetSegmentBytes(index);
  }
  const uint64_t charged_bytes = plan::kTransferCopyCount * byte_count;
  const uint64_t used_bytes = buffer_bytes_.GetUsedCount();
  if (used_bytes > 0 && used_bytes + charged_bytes > environment_.options.transfer_bytes) {
    co_return MakeError(ErrorCode::kOverloaded, "the worker's transfer buffers are in use");
  }
  const auto payload = std::make_shared<KeyPayload>();
  payload->permit = co_await buffer_bytes_.Acquire(charged_bytes);
  payload->bytes.reserve(byte_count);
  const absl::Status status = co_await RunOnPool(
      environment_.runtime, Pool::kHashing, [pinned, payload, first_piece = request.first_piece()] {
        return SerializePieces(*pinned->key, first_piece, pinned->limb_count, payload->bytes);
      });
  if (HasErrorCode(status, ErrorCode::kDataLoss)) keys_.SuspectKey(request.key_digest());
  KL_CO_RETURN_IF_ERROR(status);
  co_return Buffer(payload, payload->bytes);
}

}  // namespace keylease::worker
