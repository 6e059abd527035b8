// What a replica reports about itself, to operators and in its responses.
#include <fmt/format.h>

#include <algorithm>

#include "base/history.h"
#include "base/identifiers.h"
#include "net/hosted_node.h"
#include "store/client/membership.h"
#include "store/replica/replica.h"

namespace keylease::store {
namespace {

// Returns the notice about the directories that only an operator removes, if there is one.
const char* DescribeKeptData(const DiskReport& report) {
  if (report.has_quarantine) {
    return "two stores of the group lost data at once; content without a name is kept until the "
           "directory `quarantine` is removed";
  }
  return report.has_set_aside_data ? kSetAsideNotice : "";
}

}  // namespace

void Replica::FillStatus(v1::NodeStatus& status) const {
  if (IsDiskStalled()) {
    ReportProblem(status, fmt::format("the disk has not completed a write for {:.0f} s",
                                      ToSeconds(store_.GetOldestWriteAge())));
  }
  if (const absl::Status& problem = identity_monitor_.GetProblem(); !problem.ok()) {
    status.set_is_spare(!FindHeldSlot(membership_, node_name_));
    return ReportProblem(status, std::string(problem.message()));
  }
  if (!replication_) {
    status.set_is_spare(true);
    if (!status.serving() || !disk_report_) return;
    const std::string unerased_data = DescribeUnerasedData();
    status.set_is_degraded(!unerased_data.empty());
    status.set_detail(unerased_data.empty() ? DescribeKeptData(*disk_report_) : unerased_data);
    return;
  }
  const Assignment& assignment = replication_->GetAssignment();
  status.set_is_spare(assignment.is_candidate);
  if (IsFenced(membership_, assignment.slot)) {
    ReportProblem(status, fmt::format("{} is taking slot {}", membership_.candidate().node_name(),
                                      assignment.slot));
  }
  for (const PeerFollower& follower : replication_->GetFollowers()) {
    const PeerFollower::Progress& progress = follower.GetProgress();
    // Once both peers are copied, each must respond again.
    const bool is_other_pending = std::ranges::any_of(
        replication_->GetFollowers(),
        [](const PeerFollower& other) { return !other.GetProgress().is_caught_up; });
    if (IsCaughtUp() || (progress.is_caught_up && is_other_pending)) continue;
    ReportProblem(status, fmt::format("catching up with slot {}{}{}", follower.GetPeerSlot(),
                                      progress.last_error.ok() ? "" : ": ",
                                      std::string(progress.last_error.message())));
  }
  status.set_lacks_objects(replication_->GetRepairer().LacksObjects());
  if (!status.serving() || !disk_report_) return;
  status.set_is_degraded(disk_report_->is_full || status.lacks_objects());
  if (!recovery_error_.ok()) {
    status.set_detail(fmt::format("cannot search `{}` for missing objects: {}", kSetAsideDirectory,
                                  std::string(recovery_error_.message())));
  } else if (disk_report_->is_full && disk_report_->has_set_aside_data) {
    status.set_detail(fmt::format("the disk is full; {}", kSetAsideNotice));
  } else if (disk_report_->is_full) {
    status.set_detail("the disk is full; delete results or add a store group");
  } else if (status.lacks_objects()) {
    status.set_detail("some objects are missing or corrupt, and not repaired yet");
  } else if (const absl::Status& error = replication_->GetInSyncMember().GetLastCallStatus();
             !error.ok()) {
    status.set_is_degraded(true);
    status.set_detail(fmt::format(
        "its calls to the metadata nodes fail, so writes stop if another store is down: {}",
        std::string(error.message())));
  } else if (!HasCopiedBothPeers()) {
    status.set_is_degraded(true);
    status.set_detail(
        "it has caught up with only one peer, and may lack inputs that the other has");
  } else if (const auto& names = replication_->GetRepairer().GetUndecidedNames(); !names.empty()) {
    status.set_detail(
        fmt::format("the group cannot decide between the versions of {} objects, "
                    "the first of which is {}",
                    names.size(), QuoteText(*names.begin())));
  } else if (membership_.has_successor()) {
    status.set_detail(fmt::format(
        "its group is sealed; `keylease cluster decommission --store-group {}` removes it",
        membership_.index()));
  } else {
    status.set_detail(DescribeKeptData(*disk_report_));
  }
  if (const std::string unerased_data = DescribeUnerasedData(); !unerased_data.empty()) {
    status.set_is_degraded(true);
    status.set_detail(status.detail() + (status.detail().empty() ? "" : "; ") + unerased_data);
  }
}

std::string Replica::DescribeUnerasedData() const {
  for (const absl::Status& error : {disk_report_->erasure_error, purge_error_}) {
    if (!error.ok()) return "deleted data is not erased yet: " + std::string(error.message());
  }
  return disk_report_->has_quarantine && !deleted_tenants_.empty()
             ? "`quarantine` may keep data of deleted tenants"
             : "";
}

bool Replica::HasCopiedBothPeers() const {
  return IsCaughtUp() &&
         std::ranges::all_of(replication_->GetFollowers(), [](const PeerFollower& follower) {
           return follower.GetProgress().is_caught_up;
         });
}

bool Replica::IsReplicating() const {
  return IsCaughtUp() &&
         std::ranges::all_of(replication_->GetFollowers(), [](const PeerFollower& follower) {
           return follower.GetProgress().last_error.ok();
         });
}

bool Replica::CountsTowardQuorum() const {
  return IsCaughtUp() && !IsFenced(membership_, replication_->GetAssignment().slot);
}

bool Replica::IsDiskStalled() const { return store_.GetOldestWriteAge() > options_.disk_timeout; }

void Replica::DescribeLog(v1::StoreResponse& response) const {
  if (!replication_) return;
  *response.mutable_log_head() = store_.GetIndex().GetLogHead();
  response.set_is_rebuilding(!IsCaughtUp() && store_.HasLostData());
  response.set_has_copied(replication_->GetAssignment().is_candidate && HasAllContent());
  response.mutable_applied_sequences()->Resize(kReplicaCount, 0);
  response.mutable_applied_incarnations()->Resize(kReplicaCount, 0);
  response.mutable_unreachable_ms()->Resize(kReplicaCount, 0);
  response.set_lacks_objects(!HasAllContent());
  for (const PeerFollower& follower : replication_->GetFollowers()) {
    const int slot = static_cast<int>(follower.GetPeerSlot());
    const PeerFollower::Progress& progress = follower.GetProgress();
    response.set_applied_sequences(slot, progress.cursor.sequence());
    response.set_applied_incarnations(slot, progress.cursor.incarnation());
    // The replaced store must have no input's last copy, and must not find an old disk in sync.
    if (progress.has_copied_in_epoch && CountsTowardQuorum() &&
        replication_->GetInSyncMember().HasRecordedEpoch()) {
      response.set_has_copied_survivor(HasCopiedBothPeers());
      response.set_has_copied_survivor_except_inputs(!HasCopiedBothPeers());
    }
    if (!progress.failed_since) continue;
    response.set_unreachable_ms(
        slot, 1 + (runtime_.GetTime() - *progress.failed_since) / std::chrono::milliseconds(1));
  }
}

void Replica::DescribeReplica(v1::StoreResponse& response) const {
  response.set_epoch(membership_.epoch());
  response.set_is_disk_stalled(IsDiskStalled());
  if (disk_report_) response.set_writable_bytes(IsDiskStalled() ? 0 : disk_report_->writable_bytes);
  response.mutable_incarnations()->Resize(kReplicaCount,
                                          store_.GetIndex().GetLogHead().incarnation());
  if (!replication_) return;
  for (const PeerFollower& follower : replication_->GetFollowers()) {
    const int slot = static_cast<int>(follower.GetPeerSlot());
    response.set_incarnations(slot, follower.GetProgress().peer_incarnation);
    if (const uint64_t permit = replication_->GetInSyncMember().GetPermit(slot); permit != 0) {
      response.mutable_permits()->Resize(kReplicaCount, 0);
      response.set_permits(slot, permit);
    }
  }
}

}  // namespace keylease::store
