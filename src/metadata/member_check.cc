#include "metadata/member_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"
#include "metadata/stored_cell.h"

namespace keylease::metadata {
namespace {

constexpr std::chrono::milliseconds kPeerTimeout{1000};
// A compaction between the three requests makes the hashes differ once.
constexpr int kMaxMinorityCount = 2;

}  // namespace

absl::Status MemberCheck::Run(const std::vector<EtcdClient>& peers) {
  for (const std::string& cell_name : cell_names_) KL_RETURN_IF_ERROR(CheckCell(cell_name, peers));
  minority_count_ = IsHashInMinority(peers) ? minority_count_ + 1 : 0;
  if (minority_count_ < kMaxMinorityCount) return absl::OkStatus();
  return MakeError(ErrorCode::kDataLoss, "its hash differs from that of the other two members");
}

absl::Status MemberCheck::CheckCell(const std::string& cell_name,
                                    const std::vector<EtcdClient>& peers) const {
  // Read before the member's own record, which therefore cannot be older.
  v1::LeaderRecord latest;
  for (const EtcdClient& peer : peers) {
    const auto bytes = peer.ReadValue(GetCellPrefix(cell_name) + kLeaderKey, kPeerTimeout);
    const auto record = ParseLeaderRecord(bytes.value_or(""));
    if (record.ok() && record->has_checksum() && IsWrittenBefore(latest, *record)) latest = *record;
  }
  KL_ASSIGN_OR_RETURN(const StoredCell cell, member_.ReadCell(cell_name));
  KL_ASSIGN_OR_RETURN(const v1::LeaderRecord leader, VerifyCell(cell));
  if (IsWrittenBefore(leader, latest)) {
    return MakeError(
        ErrorCode::kDataLoss,
        fmt::format("it has transaction {} of epoch {}, but another member has {} of epoch {}",
                    leader.sequence(), leader.epoch(), latest.sequence(), latest.epoch()));
  }
  if (leader.has_content_checksum() || cell.leader_record.empty()) return absl::OkStatus();

  // No coordinator has added checksums to this cell yet, so only an equal copy verifies it.
  for (const EtcdClient& peer : peers) {
    KL_ASSIGN_OR_RETURN(const StoredCell copy, peer.ReadCell(cell_name));
    if (copy.content_checksum == cell.content_checksum) return absl::OkStatus();
  }
  if (peers.empty()) return absl::OkStatus();
  return MakeError(peers.size() == 1 ? ErrorCode::kFailedPrecondition : ErrorCode::kDataLoss,
                   "its records have no checksum and differ from those of every running member");
}

bool MemberCheck::IsHashInMinority(const std::vector<EtcdClient>& peers) const {
  if (peers.size() < 2) return false;
  const auto first_revision = peers[0].ReadRevision(kPeerTimeout);
  const auto second_revision = peers[1].ReadRevision(kPeerTimeout);
  // The member's linearizable read waits until it has applied both revisions.
  if (!first_revision.ok() || !second_revision.ok() || !member_.ReadRevision(kPeerTimeout).ok()) {
    return false;
  }
  const int64_t revision = std::min(*first_revision, *second_revision);
  const auto first = peers[0].ComputeHash(revision);
  const auto own = member_.ComputeHash(revision);
  const auto second = peers[1].ComputeHash(revision);
  if (!first.ok() || !second.ok() || *first != *second) return false;
  return own.ok() ? *own != *first : !IsRetryable(own.status());
}

}  // namespace keylease::metadata
