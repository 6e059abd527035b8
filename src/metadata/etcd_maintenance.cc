#include "metadata/etcd_maintenance.h"

#include "base/logging.h"
#include "base/metrics.h"
#include "base/status.h"
#include "metadata/stored_shard.h"
#include "net/identity.h"
#include "tenancy/object_names.h"

namespace keylease::metadata {
namespace {

constexpr size_t kRecoveryMarkerBytes = 16;
constexpr std::chrono::minutes kDefragmentationTimeout{5};
// The user and the role without which etcd refuses to enable access control.
constexpr char kRootName[] = "root";

// etcd reports an existing user or role as FAILED_PRECONDITION.
absl::Status IgnoreExisting(const absl::Status& status) {
  return HasErrorCode(status, ErrorCode::kFailedPrecondition) ? absl::OkStatus() : status;
}

Task<absl::Status> AddRole(EtcdClient& member, const std::string& role) {
  etcd::NameRequest request;
  request.set_name(role);
  co_return IgnoreExisting(
      (co_await member.Call(&EtcdClient::AuthCalls::RoleAdd, request)).status());
}

Task<absl::Status> GrantPrefix(EtcdClient& member, const std::string& role,
                               const std::string& prefix, etcd::Permission::Type type) {
  etcd::GrantPermissionRequest request;
  request.set_role(role);
  request.mutable_permission()->set_type(type);
  request.mutable_permission()->set_key(prefix);
  request.mutable_permission()->set_range_end(GetPrefixEnd(prefix));
  co_return (co_await member.Call(&EtcdClient::AuthCalls::RoleGrantPermission, request)).status();
}

// etcd takes the user from a certificate's common name, which is the node's role.
Task<absl::Status> AddUser(EtcdClient& member, const std::string& user, const std::string& role) {
  etcd::UserAddRequest addition;
  addition.set_name(user);
  addition.mutable_options()->set_no_password(true);
  KL_CO_RETURN_IF_ERROR(
      IgnoreExisting((co_await member.Call(&EtcdClient::AuthCalls::UserAdd, addition)).status()));
  etcd::GrantRoleRequest grant;
  grant.set_user(user);
  grant.set_role(role);
  co_return (co_await member.Call(&EtcdClient::AuthCalls::UserGrantRole, grant)).status();
}

Task<absl::Status> FreeSpace(EtcdClient& member) {
  etcd::CompactionRequest compaction;
  KL_CO_ASSIGN_OR_RETURN(const int64_t revision,
                         co_await member.ReadRevision(EtcdClient::kDefaultTimeout));
  compaction.set_revision(revision);
  compaction.set_physical(true);
  // Fails if another member has compacted this revision.
  (co_await member.Call(&EtcdClient::KeyValueCalls::Compact, compaction, kDefragmentationTimeout))
      .IgnoreError();
  co_return (
      co_await member.Call(&EtcdClient::MaintenanceCalls::Defragment, {}, kDefragmentationTimeout))
      .status();
}

}  // namespace

Task<absl::Status> RestrictAccess(EtcdClient& member) {
  const std::string coordinator(GetRoleName(Role::kCoordinator));
  etcd::NameRequest query;
  query.set_name(coordinator);
  // A grant fails the transactions in flight, so it is not repeated without need.
  const auto user = co_await member.Call(&EtcdClient::AuthCalls::UserGet, query);
  if (!user.ok() || user->roles().empty()) {
    KL_CO_RETURN_IF_ERROR(co_await AddRole(member, kRootName));
    KL_CO_RETURN_IF_ERROR(co_await AddUser(member, kRootName, kRootName));
    KL_CO_RETURN_IF_ERROR(
        co_await AddUser(member, std::string(GetRoleName(Role::kMetadata)), kRootName));
    KL_CO_RETURN_IF_ERROR(co_await AddRole(member, coordinator));
    KL_CO_RETURN_IF_ERROR(
        co_await GrantPrefix(member, coordinator, kShardRoot, etcd::Permission::READ_WRITE));
    KL_CO_RETURN_IF_ERROR(
        co_await GrantPrefix(member, coordinator, kRecoveryMarkerKey, etcd::Permission::READ));
    KL_CO_RETURN_IF_ERROR(co_await AddUser(member, coordinator, coordinator));
  }
  co_return (co_await member.Call(&EtcdClient::AuthCalls::AuthEnable)).status();
}

Task<absl::Status> ReplaceRecoveryMarker(Runtime& runtime, EtcdClient& member) {
  etcd::TxnRequest request;
  AddPut(kRecoveryMarkerKey, runtime.GenerateRandomBytes(kRecoveryMarkerBytes), request);
  co_return (co_await member.Call(&EtcdClient::KeyValueCalls::Txn, request)).status();
}

Task<absl::Status> ClearAlarms(EtcdClient& member) {
  static auto& alarm_counter =
      GetCounter("metadata_alarms_total", "etcd alarms that this node has disarmed.");
  KL_CO_ASSIGN_OR_RETURN(const etcd::AlarmResponse list,
                         co_await member.Call(&EtcdClient::MaintenanceCalls::Alarm));
  bool has_freed_space = false;
  for (const etcd::AlarmMember& alarm : list.alarms()) {
    // A member that is still full raises the alarm again, and its own supervisor then gets here.
    if (alarm.alarm() == etcd::NOSPACE && !std::exchange(has_freed_space, true)) {
      KL_CO_RETURN_IF_ERROR(co_await FreeSpace(member));
    }
    etcd::AlarmRequest request;
    request.set_action(etcd::AlarmRequest::DEACTIVATE);
    request.set_member_id(alarm.member_id());
    request.set_alarm(alarm.alarm());
    KL_CO_RETURN_IF_ERROR(
        (co_await member.Call(&EtcdClient::MaintenanceCalls::Alarm, request)).status());
    alarm_counter.Increment();
    LogEvent(LogLevel::kWarning, "etcd_alarm_disarmed",
             {{"alarm", etcd::AlarmType_Name(alarm.alarm())}});
  }
  co_return absl::OkStatus();
}

}  // namespace keylease::metadata
