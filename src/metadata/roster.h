// Which nodes run etcd, and how a node takes one of their slots.
// tests/models/spare_member.pml and metadata_vacancy.pml check the protocol.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "keylease/v1/metadata.pb.h"
#include "keylease/v1/node.pb.h"
#include "metadata/etcd_member.h"

namespace keylease::metadata {

inline constexpr char kRosterKey[] = "/keylease/roster";

std::string GetPeerUrl(const v1::NodeDescription& member);
std::optional<int> FindSlot(const v1::MemberNames& names, const std::string& name);

uint32_t GetClusterVersion(const v1::Roster& roster);

// Sets the format version and the checksum.
std::string EncodeRoster(v1::Roster roster);
// Returns NOT_FOUND for empty `bytes`, and DATA_LOSS for damage.
absl::StatusOr<v1::Roster> ParseRoster(std::string_view bytes);

// Changes the roster and the membership through one member. Every write of the roster compares its
// previous value. At most one slot is being filled, and only that slot's voter is removed, so a
// node that restarts and a spare that replaces another leave voters in a majority of the slots.
class RosterEditor {
 public:
  struct Admission {
    v1::Roster roster;
    uint64_t learner_id = 0;
    // The nodes that are members, the learner included.
    std::vector<v1::NodeDescription> members;
  };

  // `nodes` are all metadata nodes. Both arguments must outlive the editor.
  RosterEditor(EtcdAdministrator& member, const std::vector<v1::NodeDescription>& nodes)
      : member_(member), nodes_(nodes) {}

  // Makes `node`, whose etcd is stopped, a learner in the slot of `replaced_name`. That is its own
  // name, unless it is a spare. After a failure, call it again.
  //
  // If the returned roster `is_renamed`, the learner may start only once every restart would
  // learn its names. Otherwise a restart could compare the logs of the wrong nodes.
  Task<absl::StatusOr<Admission>> TakeSlot(v1::NodeDescription node, std::string replaced_name);
  // Continues a change that its node may have abandoned: removes the evicted members, or ends the
  // vacancy once the joiner votes. `roster` has just been read from this member.
  Task<absl::Status> AdvanceVacancy(v1::Roster roster);
  // Ends the vacancy of `roster` and leaves its slot empty, unless the joiner has become a voter.
  // It requires two voters in other slots, since a promotion may overtake the joiner's removal.
  Task<absl::Status> CancelVacancy(v1::Roster roster);
  // Writes `roster` if the key holds `expected`, which is empty for an absent key. Returns what it
  // has written.
  Task<absl::StatusOr<v1::Roster>> ReplaceRoster(std::string expected, v1::Roster roster);

 private:
  // Writes the vacancy.
  Task<absl::StatusOr<v1::Roster>> ClaimSlot(std::string name, std::string replaced_name);
  Task<absl::Status> RemoveEvictedMembers(v1::Roster::Vacancy vacancy);
  // Returns null for a member that this node's configuration lacks.
  const v1::NodeDescription* FindNode(const etcd::Member& member) const;

  EtcdAdministrator& member_;
  const std::vector<v1::NodeDescription>& nodes_;
};

}  // namespace keylease::metadata
