#include "worker/peer_service.h"

#include <future>

#include "absl/cleanup/cleanup.h"

namespace keylease::worker {
namespace {

// How long a value waits for a transfer buffer. Keys do not wait, because the stores have them too.
constexpr std::chrono::milliseconds kValueBufferTimeout{2000};

absl::Status MakeBusyError() {
  return MakeError(ErrorCode::kOverloaded, "the worker's transfer buffers are in use");
}

}  // namespace

grpc::Status PeerService::ReadKey(grpc::ServerContext* context, const v1::ReadKeyRequest* request,
                                  grpc::ServerWriter<v1::KeyPiece>* writer) {
  const absl::Status status = Authorize(*context, {Role::kWorker}).status();
  return ToGrpcStatus(status.ok() ? SendKey(*request, *writer) : status);
}

grpc::Status PeerService::ReadValue(grpc::ServerContext* context,
                                    const v1::ReadValueRequest* request,
                                    grpc::ServerWriter<v1::KeptValue>* writer) {
  const absl::Status status = Authorize(*context, {Role::kWorker}).status();
  return ToGrpcStatus(status.ok() ? SendValue(*request, *writer) : status);
}

absl::Status PeerService::SendKey(const v1::ReadKeyRequest& request,
                                  grpc::ServerWriter<v1::KeyPiece>& writer) {
  const auto promise = std::make_shared<std::promise<std::optional<KeyCache::PinnedKey>>>();
  environment_.loop.Post([this, promise, &request] {
    promise->set_value(keys_.PinForPeer(request.key_digest(), request.last_piece()));
  });
  const std::optional<KeyCache::PinnedKey> pinned = promise->get_future().get();
  if (!pinned) return absl::OkStatus();
  const absl::Cleanup unpin = [this, lease_id = pinned->lease_id] {
    environment_.loop.Post([this, lease_id] { keys_.Release(lease_id); });
  };

  // The last segment is the largest.
  const uint64_t buffer_bytes =
      kTransferCopyCount * pinned->key->GetSegmentBytes(pinned->limb_count);
  if (!transfer_budget_.TryAcquire(buffer_bytes)) return MakeBusyError();
  const absl::Cleanup release = [&] { transfer_budget_.Release(buffer_bytes); };
  for (uint32_t index = request.first_piece(); index <= pinned->limb_count; ++index) {
    v1::KeyPiece piece;
    if (index == 0) {
      piece.set_content(pinned->key->GetHeaderBytes());
    } else {
      KL_ASSIGN_OR_RETURN(*piece.mutable_content(), pinned->key->SerializeSegment(index));
    }
    if (!writer.Write(piece)) break;
  }
  return absl::OkStatus();
}

absl::Status PeerService::SendValue(const v1::ReadValueRequest& request,
                                    grpc::ServerWriter<v1::KeptValue>& writer) {
  KL_ASSIGN_OR_RETURN(const uint64_t value_bytes, values_.GetSize(request));
  const uint64_t buffer_bytes = kTransferCopyCount * value_bytes;
  if (!transfer_budget_.TryAcquire(buffer_bytes, kValueBufferTimeout)) return MakeBusyError();
  const absl::Cleanup release = [&] { transfer_budget_.Release(buffer_bytes); };
  KL_ASSIGN_OR_RETURN(const SharedValue value, values_.Read(request));
  writer.Write(*value);
  return absl::OkStatus();
}

}  // namespace keylease::worker
