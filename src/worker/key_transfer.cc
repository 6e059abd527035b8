#include "worker/key_transfer.h"

#include <condition_variable>
#include <mutex>
#include <optional>

#include "common/logging.h"

namespace keylease::worker {
namespace {

uint32_t GetNextPiece(const KeyTransfer& transfer) {
  return transfer.resident ? transfer.resident->GetLimbCount() + 1 : 0;
}

bool IsComplete(const KeyTransfer& transfer) {
  return GetNextPiece(transfer) > transfer.target.limb_count;
}

uint64_t GetNextOffset(const KeyTransfer& transfer) {
  return transfer.target.key->piece_offsets[GetNextPiece(transfer)];
}

uint64_t GetMissingBytes(const KeyTransfer& transfer) {
  return transfer.target.key->piece_offsets[transfer.target.limb_count + 1] -
         GetNextOffset(transfer);
}

// Verifies `bytes` as the next piece and makes it resident.
absl::Status AppendPiece(std::string_view bytes, KeyTransfer& transfer) {
  if (IsComplete(transfer)) {
    return MakeError(ErrorCode::kDataLoss, "the source sent more segments than were requested");
  }
  if (transfer.resident) return transfer.resident->AppendSegment(GetNextPiece(transfer), bytes);
  const KeyDescriptor& key = *transfer.target.key;
  KL_ASSIGN_OR_RETURN(transfer.resident, ckks::ResidentKey::Create(key.context, key.identity,
                                                                   key.entry, bytes, key.storage));
  return absl::OkStatus();
}

// `range` starts at `range_offset` of the object. An earlier replica may have supplied its start.
absl::Status AppendRange(std::string_view range, uint64_t range_offset, KeyTransfer& transfer) {
  while (!IsComplete(transfer)) {
    const uint64_t begin = GetNextOffset(transfer) - range_offset;
    const uint64_t end =
        transfer.target.key->piece_offsets[GetNextPiece(transfer) + 1] - range_offset;
    if (end > range.size()) return MakeError(ErrorCode::kDataLoss, "the key object is truncated");
    KL_RETURN_IF_ERROR(AppendPiece(range.substr(begin, end - begin), transfer));
    transfer.traffic.store_bytes += end - begin;
  }
  return absl::OkStatus();
}

void ReadFromPeer(PeerClient& peers, const std::stop_token& stop, KeyTransfer& transfer) {
  v1::ReadKeyRequest request;
  request.set_key_digest(transfer.target.GetDigest());
  request.set_first_piece(GetNextPiece(transfer));
  request.set_last_piece(transfer.target.limb_count);
  const absl::Status status =
      peers.ReadKey({transfer.peer_address, GetMissingBytes(transfer), stop}, request,
                    [&transfer](std::string_view piece) {
                      KL_RETURN_IF_ERROR(AppendPiece(piece, transfer));
                      transfer.traffic.peer_bytes += piece.size();
                      return absl::OkStatus();
                    });
  if (status.ok() || HasErrorCode(status, ErrorCode::kOverloaded)) return;
  LogEvent(LogLevel::kWarning, "peer_key_read_failed",
           {{"peer", transfer.peer_address},
            {"tenant", transfer.target.key->identity.tenant()},
            {"error", status}});
}

absl::Status ReadFromStores(store::StoreClient& stores, const std::stop_token& stop,
                            KeyTransfer& transfer) {
  // Shared with the callbacks, which may outlive this call after a stop request.
  struct Read {
    std::mutex mutex;
    std::condition_variable_any finished;
    KeyTransfer transfer;
    absl::Status verification;
    std::optional<absl::Status> status;
  };
  const auto read = std::make_shared<Read>();
  read->transfer = transfer;
  const uint64_t offset = GetNextOffset(transfer);
  stores.GetRangeAsync(
      transfer.target.key->entry.object(), offset, GetMissingBytes(transfer),
      [read, offset](std::string_view range) {
        const std::lock_guard lock(read->mutex);
        read->verification = AppendRange(range, offset, read->transfer);
        return read->verification.ok();
      },
      [read](const absl::StatusOr<std::string>& range) {
        const std::lock_guard lock(read->mutex);
        read->status = range.status();
        read->finished.notify_one();
      });
  std::unique_lock lock(read->mutex);
  if (!read->finished.wait(lock, stop, [&read] { return read->status.has_value(); })) {
    return MakeError(ErrorCode::kCancelled, "the worker is stopping");
  }
  transfer = read->transfer;
  const bool is_rejected =
      HasErrorCode(*read->status, ErrorCode::kDataLoss) && !read->verification.ok();
  return is_rejected ? read->verification : *read->status;
}

}  // namespace

absl::Status RunKeyTransfer(store::StoreClient& stores, PeerClient& peers,
                            const std::stop_token& stop, KeyTransfer& transfer) {
  if (!transfer.peer_address.empty()) ReadFromPeer(peers, stop, transfer);
  if (IsComplete(transfer)) return absl::OkStatus();
  absl::Status status = ReadFromStores(stores, stop, transfer);
  if (status.ok()) return status;
  return AddContext(
      status, "cannot load the " + ckks::DescribeKeySlice(transfer.target.key->entry.slice()));
}

}  // namespace keylease::worker
