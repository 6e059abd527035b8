#include "metadata/etcd_maintenance.h"

#include "base/logging.h"
#include "base/metrics.h"
#include "base/object_names.h"
#include "base/status.h"
#include "metadata/stored_cell.h"
#include "net/grpc/unary_call.h"
#include "net/identity.h"

namespace keylease::metadata {
namespace {

constexpr std::chrono::seconds kRequestTimeout{2};
constexpr std::chrono::minutes kDefragmentationTimeout{5};
// The user and the role without which etcd refuses to enable access control.
constexpr char kRootName[] = "root";

// etcd reports an existing user or role as FAILED_PRECONDITION.
absl::Status IgnoreExisting(const absl::Status& status) {
  return HasErrorCode(status, ErrorCode::kFailedPrecondition) ? absl::OkStatus() : status;
}

absl::Status AddRole(etcd::Auth::Stub& stub, const std::string& role) {
  etcd::NameRequest request;
  request.set_name(role);
  return IgnoreExisting(
      CallUnary(stub, &etcd::Auth::Stub::RoleAdd, request, kRequestTimeout).status());
}

absl::Status GrantPrefix(etcd::Auth::Stub& stub, const std::string& role, const std::string& prefix,
                         etcd::Permission::Type type) {
  etcd::GrantPermissionRequest request;
  request.set_role(role);
  request.mutable_permission()->set_type(type);
  request.mutable_permission()->set_key(prefix);
  request.mutable_permission()->set_range_end(GetPrefixEnd(prefix));
  return CallUnary(stub, &etcd::Auth::Stub::RoleGrantPermission, request, kRequestTimeout).status();
}

// etcd takes the user from a certificate's common name, which is the node's role.
absl::Status AddUser(etcd::Auth::Stub& stub, const std::string& user, const std::string& role) {
  etcd::UserAddRequest addition;
  addition.set_name(user);
  addition.mutable_options()->set_no_password(true);
  KL_RETURN_IF_ERROR(IgnoreExisting(
      CallUnary(stub, &etcd::Auth::Stub::UserAdd, addition, kRequestTimeout).status()));
  etcd::GrantRoleRequest grant;
  grant.set_user(user);
  grant.set_role(role);
  return CallUnary(stub, &etcd::Auth::Stub::UserGrantRole, grant, kRequestTimeout).status();
}

absl::Status FreeSpace(const EtcdClient& member) {
  etcd::CompactionRequest compaction;
  KL_ASSIGN_OR_RETURN(const int64_t revision, member.ReadRevision(kRequestTimeout));
  compaction.set_revision(revision);
  compaction.set_physical(true);
  // Fails if another member has compacted this revision.
  CallUnary(*etcd::KV::NewStub(member.GetChannel()), &etcd::KV::Stub::Compact, compaction,
            kDefragmentationTimeout)
      .IgnoreError();
  return CallUnary(*etcd::Maintenance::NewStub(member.GetChannel()),
                   &etcd::Maintenance::Stub::Defragment, {}, kDefragmentationTimeout)
      .status();
}

}  // namespace

absl::Status RestrictAccess(const EtcdClient& member) {
  const auto stub = etcd::Auth::NewStub(member.GetChannel());
  const std::string coordinator(GetRoleName(Role::kCoordinator));
  etcd::NameRequest query;
  query.set_name(coordinator);
  // A grant fails the transactions in flight, so it is not repeated without need.
  const auto user = CallUnary(*stub, &etcd::Auth::Stub::UserGet, query, kRequestTimeout);
  if (!user.ok() || user->roles().empty()) {
    KL_RETURN_IF_ERROR(AddRole(*stub, kRootName));
    KL_RETURN_IF_ERROR(AddUser(*stub, kRootName, kRootName));
    KL_RETURN_IF_ERROR(AddUser(*stub, std::string(GetRoleName(Role::kMetadata)), kRootName));
    KL_RETURN_IF_ERROR(AddRole(*stub, coordinator));
    KL_RETURN_IF_ERROR(GrantPrefix(*stub, coordinator, kCellRoot, etcd::Permission::READ_WRITE));
    KL_RETURN_IF_ERROR(GrantPrefix(*stub, coordinator, kRecoveryMarkerKey, etcd::Permission::READ));
    KL_RETURN_IF_ERROR(AddUser(*stub, coordinator, coordinator));
  }
  return CallUnary(*stub, &etcd::Auth::Stub::AuthEnable, {}, kRequestTimeout).status();
}

absl::Status ClearAlarms(const EtcdClient& member) {
  static auto& alarm_counter =
      GetCounter("metadata_alarms_total", "etcd alarms that this node has disarmed.");
  const auto stub = etcd::Maintenance::NewStub(member.GetChannel());
  KL_ASSIGN_OR_RETURN(const etcd::AlarmResponse list,
                      CallUnary(*stub, &etcd::Maintenance::Stub::Alarm, {}, kRequestTimeout));
  bool has_freed_space = false;
  for (const etcd::AlarmMember& alarm : list.alarms()) {
    // A member that is still full raises the alarm again, and its own supervisor then gets here.
    if (alarm.alarm() == etcd::NOSPACE && !std::exchange(has_freed_space, true)) {
      KL_RETURN_IF_ERROR(FreeSpace(member));
    }
    etcd::AlarmRequest request;
    request.set_action(etcd::AlarmRequest::DEACTIVATE);
    request.set_member_id(alarm.member_id());
    request.set_alarm(alarm.alarm());
    KL_RETURN_IF_ERROR(
        CallUnary(*stub, &etcd::Maintenance::Stub::Alarm, request, kRequestTimeout).status());
    alarm_counter.Increment();
    LogEvent(LogLevel::kWarning, "etcd_alarm_disarmed",
             {{"alarm", etcd::AlarmType_Name(alarm.alarm())}});
  }
  return absl::OkStatus();
}

}  // namespace keylease::metadata
