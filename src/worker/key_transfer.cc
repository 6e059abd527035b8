#include "worker/key_transfer.h"

#include <mutex>

#include "base/logging.h"
#include "worker/pending_result.h"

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
  if (transfer.resident) return transfer.resident->AppendSegment(GetNextPiece(transfer), bytes);
  const KeyDescriptor& key = *transfer.target.key;
  KL_ASSIGN_OR_RETURN(transfer.resident, ckks::ResidentKey::Create(transfer.context, key.identity,
                                                                   key.entry, bytes, key.storage));
  return absl::OkStatus();
}

// Appends the missing pieces that `range` contains. It starts at `range_offset` of the object, and
// an earlier replica may have supplied its start.
absl::Status AppendRange(std::string_view range, uint64_t range_offset, KeyTransfer& transfer,
                         uint64_t& verified_bytes) {
  while (!IsComplete(transfer)) {
    const uint64_t begin = GetNextOffset(transfer) - range_offset;
    const uint64_t end =
        transfer.target.key->piece_offsets[GetNextPiece(transfer) + 1] - range_offset;
    if (end > range.size()) break;
    KL_RETURN_IF_ERROR(AppendPiece(range.substr(begin, end - begin), transfer));
    verified_bytes += end - begin;
  }
  return absl::OkStatus();
}

absl::Status ReadFromPeer(PeerClient& peers, const std::stop_token& stop, KeyTransfer& transfer) {
  v1::ReadKeyRequest request;
  request.set_key_digest(transfer.target.GetDigest());
  request.set_first_piece(GetNextPiece(transfer));
  request.set_last_piece(transfer.target.limb_count);
  KL_ASSIGN_OR_RETURN(
      const std::string range,
      peers.ReadKey({transfer.peer_address, GetMissingBytes(transfer), stop}, request));
  return AppendRange(range, GetNextOffset(transfer), transfer, transfer.traffic.peer_bytes);
}

absl::Status ReadFromStores(store::StoreClient& stores, const std::stop_token& stop,
                            KeyTransfer& transfer) {
  // Shared with the verifier, which may outlive this call after a stop request.
  struct Progress {
    std::mutex mutex;
    KeyTransfer transfer;
    absl::Status verification;
  };
  const auto progress = std::make_shared<Progress>();
  progress->transfer = transfer;
  const uint64_t offset = GetNextOffset(transfer);
  PendingResult<std::string> pending;
  stores.GetRangeAsync(
      transfer.target.key->entry.object(), offset, GetMissingBytes(transfer),
      [progress, offset](std::string_view range) {
        const std::lock_guard lock(progress->mutex);
        KeyTransfer& shared = progress->transfer;
        progress->verification = AppendRange(range, offset, shared, shared.traffic.store_bytes);
        return IsComplete(shared);
      },
      pending.GetCallback());
  const absl::Status status = pending.Wait(stop).status();
  const std::lock_guard lock(progress->mutex);
  transfer = progress->transfer;
  // A late answer of a slow replica must not append segments after their lease has ended.
  progress->transfer.target.limb_count = 0;
  const bool is_rejected =
      HasErrorCode(status, ErrorCode::kDataLoss) && !progress->verification.ok();
  return is_rejected ? progress->verification : status;
}

}  // namespace

absl::Status RunKeyTransfer(store::StoreClient& stores, PeerClient& peers,
                            const std::stop_token& stop, KeyTransfer& transfer) {
  const absl::Status peer_status =
      transfer.peer_address.empty() ? absl::OkStatus() : ReadFromPeer(peers, stop, transfer);
  if (!peer_status.ok() && !HasErrorCode(peer_status, ErrorCode::kOverloaded)) {
    peers.SuspendPeer(transfer.peer_address);
    LogEvent(LogLevel::kWarning, "peer_key_read_failed",
             {{"peer", transfer.peer_address},
              {"tenant", transfer.target.key->identity.tenant()},
              {"error", peer_status}});
  }
  if (IsComplete(transfer)) return absl::OkStatus();
  absl::Status status = ReadFromStores(stores, stop, transfer);
  if (status.ok()) return status;
  return AddContext(
      status, "cannot load the " + ckks::DescribeKeySlice(transfer.target.key->entry.slice()));
}

}  // namespace keylease::worker
