#include "ckks/keys/segment_hasher.h"

#include <utility>

#include "ckks/errors.h"
#include "ckks/keys/ipsec_manager.h"

namespace keylease::ckks {
namespace {

#ifdef __x86_64__
// Fewer pieces are faster one after another, because the library always computes 16 lanes.
constexpr size_t kMinParallelPieceCount = 7;

void CheckJob(const IMB_JOB* job) {
  CheckPrecondition(job == nullptr || job->status == IMB_STATUS_COMPLETED,
                    "ipsec-mb provides SHA-256");
}

std::string HashPiecesInParallel(std::string_view bytes) {
  const size_t piece_count = bytes.size() / kSegmentPieceBytes;
  std::string digests(piece_count * kDigestSize, '\0');
  IMB_MGR* const manager = GetIpsecManager();
  for (size_t index = 0; index < piece_count; ++index) {
    IMB_JOB* const job = IMB_GET_NEXT_JOB(manager);
    *job = {};
    job->cipher_mode = IMB_CIPHER_NULL;
    job->cipher_direction = IMB_DIR_ENCRYPT;
    job->chain_order = IMB_ORDER_HASH_CIPHER;
    job->hash_alg = IMB_AUTH_SHA_256;
    job->src = reinterpret_cast<const uint8_t*>(&bytes[index * kSegmentPieceBytes]);
    job->msg_len_to_hash_in_bytes = kSegmentPieceBytes;
    job->auth_tag_output = reinterpret_cast<uint8_t*>(&digests[index * kDigestSize]);
    job->auth_tag_output_len_in_bytes = kDigestSize;
    CheckJob(IMB_SUBMIT_JOB(manager));
  }
  while (const IMB_JOB* job = IMB_FLUSH_JOB(manager)) CheckJob(job);
  return digests;
}
#endif

}  // namespace

SegmentHasher::SegmentHasher(InstructionSet instruction_set, uint32_t format_version)
    : instruction_set_(instruction_set), has_pieces_(format_version > kFirstKeyFormatVersion) {}

void SegmentHasher::HashWholePieces(std::string_view bytes) {
#ifdef __x86_64__
  if (bytes.size() >= kMinParallelPieceCount * kSegmentPieceBytes &&
      CanUseIpsecManager(instruction_set_)) {
    return hasher_.Update(HashPiecesInParallel(bytes));
  }
#endif
  for (; !bytes.empty(); bytes.remove_prefix(kSegmentPieceBytes)) {
    hasher_.Update(ComputeDigest(bytes.substr(0, kSegmentPieceBytes)));
  }
}

void SegmentHasher::Update(std::string_view bytes) {
  if (!has_pieces_) return hasher_.Update(bytes);
  if (!partial_piece_.empty()) {
    const std::string_view rest = bytes.substr(0, kSegmentPieceBytes - partial_piece_.size());
    bytes.remove_prefix(rest.size());
    if (partial_piece_.append(rest).size() < kSegmentPieceBytes) return;
    HashWholePieces(partial_piece_);
  }
  const size_t whole_byte_count = bytes.size() - bytes.size() % kSegmentPieceBytes;
  HashWholePieces(bytes.substr(0, whole_byte_count));
  partial_piece_ = bytes.substr(whole_byte_count);
}

std::string SegmentHasher::Finish() {
  if (!partial_piece_.empty()) hasher_.Update(ComputeDigest(std::exchange(partial_piece_, {})));
  return std::exchange(hasher_, Hasher()).Finish();
}

std::string ComputeSegmentDigest(InstructionSet instruction_set, uint32_t format_version,
                                 std::string_view segment) {
  SegmentHasher hasher(instruction_set, format_version);
  hasher.Update(segment);
  return hasher.Finish();
}

}  // namespace keylease::ckks
