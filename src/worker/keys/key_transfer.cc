#include "worker/keys/key_transfer.h"

#include "absl/synchronization/mutex.h"
#include "base/logging.h"
#include "runtime/combinators.h"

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
  const plan::KeyDescriptor& key = *transfer.target.key;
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

// AppendRange off the loop, for a range that starts at the next piece.
Task<absl::Status> AppendBuffer(const Environment& environment, Buffer range, KeyTransfer& transfer,
                                uint64_t KeyTraffic::* source) {
  absl::Status status;
  std::tie(status, transfer) = co_await ProcessBytes(
      environment.runtime, range.GetSize(), [range, transfer, source]() mutable {
        const absl::Status appended = AppendRange(range.GetView(), GetNextOffset(transfer),
                                                  transfer, transfer.traffic.*source);
        return std::pair(appended, transfer);
      });
  co_return status;
}

Task<absl::Status> ReadFromPeer(const Environment& environment, KeyTransfer& transfer) {
  v1::ReadKeyRequest request;
  request.set_key_digest(transfer.target.GetDigest());
  request.set_first_piece(GetNextPiece(transfer));
  request.set_last_piece(transfer.target.limb_count);
  KL_CO_ASSIGN_OR_RETURN(
      const Buffer range,
      co_await environment.peers.ReadKey(transfer.peer, request, GetMissingBytes(transfer)));
  co_return co_await AppendBuffer(environment, range, transfer, &KeyTraffic::peer_bytes);
}

Task<absl::Status> ReadFromDisk(const Environment& environment, KeyTransfer& transfer) {
  KL_CO_ASSIGN_OR_RETURN(const Buffer range, co_await environment.key_disk_cache.Read(
                                                 transfer.target, GetNextOffset(transfer)));
  co_return co_await AppendBuffer(environment, range, transfer, &KeyTraffic::disk_bytes);
}

// Appends what the replicas send. It runs on a pool, possibly after its read has timed out.
class StoreRangeVerifier {
 public:
  explicit StoreRangeVerifier(const KeyTransfer& transfer)
      : offset_(GetNextOffset(transfer)), transfer_(transfer) {}

  bool VerifyRange(std::string_view range) {
    const absl::MutexLock lock(&mutex_);
    if (is_closed_) return true;
    status_ = AppendRange(range, offset_, transfer_, transfer_.traffic.store_bytes);
    return IsComplete(transfer_);
  }

  // Waits for a running VerifyRange. Returns the outcome of the last one, and the progress.
  std::pair<absl::Status, KeyTransfer> Close() {
    const absl::MutexLock lock(&mutex_);
    is_closed_ = true;
    return {status_, std::move(transfer_)};
  }

 private:
  const uint64_t offset_;
  absl::Mutex mutex_;
  KeyTransfer transfer_ ABSL_GUARDED_BY(mutex_);
  absl::Status status_ ABSL_GUARDED_BY(mutex_);
  bool is_closed_ ABSL_GUARDED_BY(mutex_) = false;
};

Task<absl::Status> ReadFromStores(const Environment& environment, KeyTransfer& transfer) {
  const auto verifier = std::make_shared<StoreRangeVerifier>(transfer);
  const absl::Status status =
      (co_await environment.stores.GetRange(
           transfer.target.key->entry.object(), GetNextOffset(transfer), GetMissingBytes(transfer),
           std::bind_front(&StoreRangeVerifier::VerifyRange, verifier)))
          .status();
  if (status.ok()) {
    transfer = verifier->Close().second;
    co_return status;
  }
  absl::Status verification;
  std::tie(verification, transfer) = co_await RunOnPool(environment.runtime, Pool::kHashing,
                                                        [verifier] { return verifier->Close(); });
  co_return HasErrorCode(status, ErrorCode::kDataLoss) && !verification.ok() ? verification
                                                                             : status;
}

}  // namespace

Task<absl::Status> RunKeyTransfer(const Environment& environment, KeyTransfer& transfer) {
  if (environment.key_disk_cache.CanRead(transfer.target)) {
    const absl::Status status = co_await ReadFromDisk(environment, transfer);
    if (IsComplete(transfer)) co_return absl::OkStatus();
    environment.key_disk_cache.Remove(*transfer.target.key);
    LogEvent(LogLevel::kWarning, "disk_key_read_failed",
             {{"tenant", transfer.target.key->identity.tenant()}, {"error", status}});
  }
  if (!transfer.peer.address().empty()) {
    const absl::Status status = co_await ReadFromPeer(environment, transfer);
    if (!status.ok() && !HasErrorCode(status, ErrorCode::kOverloaded)) {
      environment.peers.SuspendPeer(transfer.peer);
      LogEvent(LogLevel::kWarning, "peer_key_read_failed",
               {{"peer", transfer.peer.name()},
                {"tenant", transfer.target.key->identity.tenant()},
                {"error", status}});
    }
    if (IsComplete(transfer)) co_return absl::OkStatus();
  }
  const absl::Status status = co_await ReadFromStores(environment, transfer);
  if (status.ok()) co_return status;
  co_return AddContext(
      status, "cannot load the " + ckks::DescribeKeySlice(transfer.target.key->entry.slice()));
}

}  // namespace keylease::worker
