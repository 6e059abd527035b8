#include "metadata/roster_upkeep.h"

#include "base/cluster_version.h"
#include "base/logging.h"
#include "metadata/member_health.h"
#include "metadata/roster.h"
#include "runtime/combinators.h"

namespace keylease::metadata {
namespace {

// Exceeds the number of replacements that a forced recovery can have lost.
constexpr uint64_t kRecoveryEpochIncrement = 1000;

}  // namespace

Task<absl::Status> RosterUpkeep::ResetRoster(std::string stored_roster, bool is_forced) {
  absl::StatusOr<v1::Roster> roster = ParseRoster(stored_roster);
  if (is_forced) {
    // The roster may be old, and another node may never store any names.
    const uint32_t cluster_version = roster.ok() ? roster->cluster_version() : 0;
    *roster.emplace().mutable_members() = peers_.GetNames();
    roster->set_cluster_version(cluster_version);
    roster->set_revision(runtime_.GenerateRandom() / 2);
    roster->mutable_members()->set_epoch(peers_.GetNames().epoch() + kRecoveryEpochIncrement);
  } else if (!roster.ok() || !roster->has_vacancy()) {
    co_return absl::OkStatus();
  }
  roster->clear_vacancy();
  co_return (co_await RosterEditor(local_etcd_, nodes_).ReplaceRoster(stored_roster, *roster))
      .status();
}

Task<absl::Status> RosterUpkeep::FollowRoster(std::string stored_roster, bool is_bootstrap) {
  RosterEditor editor(local_etcd_, nodes_);
  v1::Roster roster;
  *roster.mutable_members() = peers_.GetNames();
  if (!stored_roster.empty()) {
    KL_CO_ASSIGN_OR_RETURN(roster, ParseRoster(stored_roster));
  }
  KL_CO_RETURN_IF_ERROR(CheckClusterVersion(roster.cluster_version()));
  if (stored_roster.empty() && is_bootstrap) {
    // Other nodes may be of the previous release. The operator's command checks them, and raises
    // it.
    roster.set_cluster_version(GetSupportedVersions().min_peer_version);
  }
  // The override can lose the commit of a version that this process has learned.
  const bool lacks_version = GetClusterVersion(roster) < runtime_.GetClusterVersion();
  if (lacks_version) roster.set_cluster_version(runtime_.GetClusterVersion());
  const uint64_t etcd_cluster_id = peers_.GetEtcdClusterId();
  const bool lacks_history = roster.members().etcd_cluster_id() != etcd_cluster_id;
  if (lacks_history) {
    // An earlier release derived etcd's identifier from the addresses, which a restore keeps.
    const bool is_id_random = is_bootstrap || !config_.cluster_id().empty();
    v1::History history;
    history.set_cluster_id(config_.cluster_id());
    history.add_ids(is_id_random ? etcd_cluster_id : runtime_.GenerateRandom());
    history.set_creation_unix_ms(runtime_.GetUnixMilliseconds());
    *roster.mutable_members()->mutable_history() = std::move(history);
    roster.mutable_members()->set_etcd_cluster_id(etcd_cluster_id);
  }
  if (lacks_history || lacks_version || stored_roster.empty()) {
    KL_CO_ASSIGN_OR_RETURN(roster, co_await editor.ReplaceRoster(stored_roster, std::move(roster)));
  }
  runtime_.RaiseClusterVersion(GetClusterVersion(roster));
  KL_CO_RETURN_IF_ERROR(co_await peers_.StoreNames(roster.members()));
  // Another supervisor may be faster, and the next round repeats it.
  co_await IgnoreResult(editor.AdvanceVacancy(roster));
  co_return absl::OkStatus();
}

Task<bool> RosterUpkeep::HasVacancyExpired(const v1::Roster& roster, v1::MemberState own_state) {
  if (!roster.has_vacancy() || !own_state.is_leader()) {
    joiner_name_.clear();
    co_return false;
  }
  const std::string& name = roster.members().names(roster.vacancy().slot());
  MemberStates members = co_await peers_.FetchStates();
  members.push_back(std::move(own_state));
  if (std::exchange(joiner_name_, name) != name || IsJoiningNormally(name, members)) {
    joiner_progress_time_ = runtime_.GetTime();
  }
  const auto timeout = GetVacancyTimeout(name, members);
  if (!timeout || runtime_.GetTime() - joiner_progress_time_ < *timeout) co_return false;
  LogEvent(LogLevel::kWarning, "vacancy_expired", {{"peer", name}});
  joiner_name_.clear();
  co_return true;
}

}  // namespace keylease::metadata
