#include "metadata/roster.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/algorithm/container.h"
#include "base/cluster_version.h"
#include "base/format_version.h"
#include "base/status.h"

namespace keylease::metadata {
namespace {

constexpr std::chrono::seconds kRequestTimeout{2};

absl::Status MakeWaitingError(std::string_view reason) {
  return MakeError(ErrorCode::kUnavailable, reason);
}

const etcd::Member* FindMember(const etcd::MemberListResponse& list, uint64_t id) {
  const auto member = std::ranges::find(list.members(), id, &etcd::Member::id);
  return member != list.members().end() ? &*member : nullptr;
}

}  // namespace

std::string GetPeerUrl(const v1::NodeDescription& member) {
  return "https://" + member.etcd_peer_address();
}

std::optional<int> FindSlot(const v1::MemberNames& names, const std::string& name) {
  const auto entry = absl::c_find(names.names(), name);
  if (entry == names.names().end()) return std::nullopt;
  return entry - names.names().begin();
}

uint32_t GetClusterVersion(const v1::Roster& roster) {
  return std::max(roster.cluster_version(), kFirstClusterVersion);
}

std::string EncodeRoster(v1::Roster roster) {
  roster.set_format_version(kRosterVersion);
  roster.clear_checksum();
  roster.set_checksum(ComputeKeyChecksum(kRosterKey, roster.SerializeAsString()));
  return roster.SerializeAsString();
}

absl::StatusOr<v1::Roster> ParseRoster(std::string_view bytes) {
  if (bytes.empty()) return MakeError(ErrorCode::kNotFound, "no member has written the roster yet");
  v1::Roster roster;
  const bool is_parsed = roster.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  v1::Roster content = roster;
  content.clear_checksum();
  if (!is_parsed ||
      roster.checksum() != ComputeKeyChecksum(kRosterKey, content.SerializeAsString())) {
    return MakeError(ErrorCode::kDataLoss, "the roster does not match its checksum");
  }
  KL_RETURN_IF_ERROR(CheckFormatVersion("roster", roster.format_version(), kRosterVersion));
  return roster;
}

const v1::NodeDescription* RosterEditor::FindNode(const etcd::Member& member) const {
  const auto node = absl::c_find_if(nodes_, [&](const v1::NodeDescription& description) {
    return absl::c_linear_search(member.peer_urls(), GetPeerUrl(description));
  });
  return node != nodes_.end() ? &*node : nullptr;
}

Task<absl::StatusOr<v1::Roster>> RosterEditor::ReplaceRoster(std::string expected,
                                                             v1::Roster roster) {
  roster.set_revision(roster.revision() + 1);
  etcd::TxnRequest request = MakeGuardedTransaction(kRosterKey, std::move(expected));
  AddPut(kRosterKey, EncodeRoster(roster), request);
  KL_CO_ASSIGN_OR_RETURN(const etcd::TxnResponse response,
                         co_await member_.RunTransaction(std::move(request), kRequestTimeout));
  if (!response.succeeded()) co_return MakeWaitingError("another node has changed the roster");
  co_return roster;
}

Task<absl::StatusOr<v1::Roster>> RosterEditor::ClaimSlot(std::string name,
                                                         std::string replaced_name) {
  KL_CO_ASSIGN_OR_RETURN(std::string stored,
                         co_await member_.ReadValue(kRosterKey, kRequestTimeout));
  KL_CO_ASSIGN_OR_RETURN(v1::Roster roster, ParseRoster(stored));
  KL_CO_RETURN_IF_ERROR(CheckClusterVersion(roster.cluster_version()));
  // After a linearizable read, this member's list is at least as new as the roster.
  KL_CO_ASSIGN_OR_RETURN(const etcd::MemberListResponse list, co_await member_.ListMembers());
  const std::optional<int> slot = FindSlot(roster.members(), replaced_name);
  if (!slot || (name != replaced_name && FindSlot(roster.members(), name))) {
    co_return MakeWaitingError("the names of the members have changed");
  }
  if (roster.has_vacancy() && roster.vacancy().slot() != *slot) {
    co_return MakeWaitingError(fmt::format("the slot of {} is being filled",
                                           roster.members().names(roster.vacancy().slot())));
  }

  v1::Roster::Vacancy vacancy;
  vacancy.set_slot(*slot);
  int other_voter_count = 0;
  bool evicts_voter = false;
  for (const etcd::Member& member : list.members()) {
    const v1::NodeDescription* const node = FindNode(member);
    if (node == nullptr) {
      co_return MakeError(
          ErrorCode::kFailedPrecondition,
          "this node's configuration lacks a member; restart it with the current topology");
    }
    // etcd admits one learner, and the addition for a cancelled vacancy may have applied late.
    if (member.is_learner() || FindSlot(roster.members(), node->name()).value_or(*slot) == *slot) {
      vacancy.add_evicted_ids(member.id());
      evicts_voter |= !member.is_learner();
    } else {
      ++other_voter_count;
    }
  }
  const int slot_count = roster.members().names_size();
  if (name != replaced_name ? other_voter_count < slot_count - 1
                            : evicts_voter && other_voter_count <= slot_count / 2) {
    co_return MakeWaitingError("another slot has no voter");
  }
  if (other_voter_count == 1) {
    // The promotion of its earlier learner may be in flight. Recorded as evicted, that could be
    // removed after a restart of all members, and leave one voter that accepts writes.
    if (const uint64_t joiner_id = roster.vacancy().joiner_id();
        FindMember(list, joiner_id) != nullptr) {
      KL_CO_RETURN_IF_ERROR(co_await member_.RemoveMember(joiner_id));
      co_return MakeWaitingError("an abandoned learner has been removed");
    }
  }
  *roster.mutable_vacancy() = std::move(vacancy);
  co_return co_await ReplaceRoster(std::move(stored), std::move(roster));
}

Task<absl::Status> RosterEditor::RemoveEvictedMembers(v1::Roster::Vacancy vacancy) {
  for (const uint64_t id : vacancy.evicted_ids()) {
    KL_CO_ASSIGN_OR_RETURN(const etcd::MemberListResponse list, co_await member_.ListMembers());
    if (FindMember(list, id) == nullptr) continue;
    const absl::Status status = co_await member_.RemoveMember(id);
    // Another supervisor may have removed it first.
    if (!HasErrorCode(status, ErrorCode::kNotFound)) KL_CO_RETURN_IF_ERROR(status);
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<RosterEditor::Admission>> RosterEditor::TakeSlot(v1::NodeDescription node,
                                                                     std::string replaced_name) {
  KL_CO_ASSIGN_OR_RETURN(const v1::Roster claimed, co_await ClaimSlot(node.name(), replaced_name));
  KL_CO_RETURN_IF_ERROR(co_await RemoveEvictedMembers(claimed.vacancy()));
  KL_CO_ASSIGN_OR_RETURN(const etcd::MemberAddResponse added,
                         co_await member_.AddLearner(GetPeerUrl(node)));

  v1::Roster roster = claimed;
  roster.mutable_vacancy()->set_joiner_id(added.member().id());
  if (node.name() != replaced_name) {
    roster.mutable_members()->set_names(roster.vacancy().slot(), node.name());
    roster.mutable_members()->set_epoch(roster.members().epoch() + 1);
    roster.set_is_renamed(true);
  }
  Admission admission{.learner_id = added.member().id()};
  KL_CO_ASSIGN_OR_RETURN(admission.roster,
                         co_await ReplaceRoster(EncodeRoster(claimed), std::move(roster)));
  for (const etcd::Member& member : added.members()) {
    if (const v1::NodeDescription* known = FindNode(member)) admission.members.push_back(*known);
  }
  co_return admission;
}

Task<absl::Status> RosterEditor::CancelVacancy(v1::Roster roster) {
  KL_CO_ASSIGN_OR_RETURN(const etcd::MemberListResponse list, co_await member_.ListMembers());
  std::string expected = EncodeRoster(roster);
  if (const etcd::Member* const joiner = FindMember(list, roster.vacancy().joiner_id())) {
    if (!joiner->is_learner()) co_return absl::OkStatus();
    // The record keeps the vacancy open until the removal has applied, however late that is.
    roster.mutable_vacancy()->add_evicted_ids(joiner->id());
    roster.mutable_vacancy()->clear_joiner_id();
    KL_CO_ASSIGN_OR_RETURN(roster, co_await ReplaceRoster(std::move(expected), roster));
    expected = EncodeRoster(roster);
  }
  KL_CO_RETURN_IF_ERROR(co_await RemoveEvictedMembers(roster.vacancy()));
  roster.clear_vacancy();
  co_return (co_await ReplaceRoster(std::move(expected), std::move(roster))).status();
}

Task<absl::Status> RosterEditor::AdvanceVacancy(v1::Roster roster) {
  if (!roster.has_vacancy()) co_return absl::OkStatus();
  if (roster.vacancy().joiner_id() == 0) co_return co_await RemoveEvictedMembers(roster.vacancy());
  KL_CO_ASSIGN_OR_RETURN(const etcd::MemberListResponse list, co_await member_.ListMembers());
  const etcd::Member* const joiner = FindMember(list, roster.vacancy().joiner_id());
  if (joiner == nullptr || joiner->is_learner()) co_return absl::OkStatus();
  std::string expected = EncodeRoster(roster);
  roster.clear_vacancy();
  roster.clear_is_renamed();
  co_return (co_await ReplaceRoster(std::move(expected), std::move(roster))).status();
}

}  // namespace keylease::metadata
