#include "store/replica/access_policy.h"

#include <fmt/format.h>

#include "base/identifiers.h"
#include "store/client/object_kind.h"
#include "store/client/object_store.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

using enum ObjectKind;

// One bit per ObjectKind.
using KindSet = uint32_t;

template <typename... Kinds>
constexpr KindSet MakeKindSet(Kinds... kinds) {
  return ((KindSet{1} << static_cast<int>(kinds)) | ...);
}

constexpr KindSet kAllKinds = ~KindSet{0};

struct Permissions {
  KindSet readable = 0;
  // Names, sizes and digests.
  KindSet listable = 0;
  KindSet writable = 0;
  bool may_delete = false;
  bool may_read_log = false;
  bool may_send_membership = false;
  bool may_read_identity = false;
  bool may_assign_identity = false;
};

Permissions GetPermissions(Role role, bool is_forwarded) {
  constexpr KindSet kDefinitions = MakeKindSet(kCircuit, kPlan, kManifest);
  switch (role) {
    case Role::kGateway:
      return {.readable = kDefinitions | MakeKindSet(kResult, kStudy),
              .listable = kDefinitions | MakeKindSet(kInput, kResult, kKey, kStudy),
              .writable = kDefinitions | MakeKindSet(kInput, kKey, kStudy)};
    case Role::kWorker:
      return {.readable = MakeKindSet(kInput, kKey, kPlan, kManifest),
              .listable = MakeKindSet(kPlan, kManifest),
              .writable = MakeKindSet(kResult)};
    case Role::kCoordinator:
      return {.readable = kDefinitions | MakeKindSet(kJobRecord, kOther),
              .listable = kAllKinds,
              .writable = MakeKindSet(kJobRecord, kOther),
              .may_delete = true,
              .may_send_membership = true};
    // Replicas fetch from each other, and write only the inputs that they forward.
    case Role::kStore:
      return {.readable = kAllKinds,
              .listable = kAllKinds,
              .writable = is_forwarded ? MakeKindSet(kInput) : 0,
              .may_read_log = true,
              .may_send_membership = true,
              .may_read_identity = true};
    case Role::kOperator:
      return {.readable = kAllKinds,
              .listable = kAllKinds,
              .may_read_identity = true,
              .may_assign_identity = true};
    case Role::kRestore:
      return {
          .readable = kAllKinds, .listable = kAllKinds, .writable = kAllKinds, .may_delete = true};
    default:
      return {};
  }
}

KindSet GetKinds(std::string_view name) { return MakeKindSet(GetObjectKind(name)); }

// Returns a superset of the kinds of the names in `range`.
KindSet GetKinds(const v1::NameRange& range) {
  if (range.end() == GetNameSuccessor(range.begin())) return GetKinds(range.begin());
  // The innermost directory with the whole range. A later page may begin in a subdirectory of it.
  std::string directory = range.begin().substr(0, range.begin().rfind('/') + 1);
  while (!directory.empty() && range.end() > GetPrefixEnd(directory)) {
    directory.pop_back();
    directory.resize(directory.rfind('/') + 1);
  }
  const bool may_contain_other_kinds = GetObjectKind(directory) == kOther &&
                                       (directory.empty() || directory.starts_with("tenants/"));
  return may_contain_other_kinds ? kAllKinds : GetKinds(directory);
}

}  // namespace

absl::Status CheckAccess(const Identity& caller, const v1::StoreRequest& request) {
  const Permissions permissions = GetPermissions(caller.role, request.has_forward_slot());
  const auto require = [&](bool is_allowed, std::string_view action, std::string_view name) {
    if (is_allowed) return absl::OkStatus();
    return MakeError(ErrorCode::kPermissionDenied,
                     fmt::format("{} {} may not {} {}", GetRoleName(caller.role), caller.name,
                                 action, QuoteText(name)));
  };
  const auto require_kind = [&](KindSet allowed, std::string_view action, std::string_view name) {
    return require((GetKinds(name) & allowed) != 0, action, name);
  };
  KL_RETURN_IF_ERROR(require(!request.has_membership() || permissions.may_send_membership, "change",
                             "the membership"));
  switch (request.operation_case()) {
    case v1::StoreRequest::kWrite:
      for (const v1::StoreChange& change : request.write().changes()) {
        KL_RETURN_IF_ERROR(
            change.has_put()
                ? require_kind(permissions.writable, "write", change.put().name())
                : require(permissions.may_delete, "delete from", change.delete_range().begin()));
      }
      break;
    case v1::StoreRequest::kRead:
      return require_kind(permissions.readable, "read", request.read().name());
    case v1::StoreRequest::kReadBatch:
      return require(caller.role == Role::kStore, "read", "a batch of objects");
    case v1::StoreRequest::kScan: {
      const v1::ScanRequest& scan = request.scan();
      const KindSet allowed =
          permissions.listable & (scan.include_content() ? permissions.readable : kAllKinds);
      return require((GetKinds(scan.range()) & ~allowed) == 0, "list from", scan.range().begin());
    }
    case v1::StoreRequest::kRepair:
      return require_kind(permissions.readable | permissions.listable, "repair", request.repair());
    case v1::StoreRequest::kReadLog:
      return require(permissions.may_read_log, "read", "the change log");
    case v1::StoreRequest::kDescribeDisk:
      return require(permissions.may_read_identity, "read", "the identity");
    case v1::StoreRequest::kAssignIdentity:
    case v1::StoreRequest::kListUnidentifiedDirectories:
    case v1::StoreRequest::kClaimDirectory:
      return require(permissions.may_assign_identity, "assign", "an identity");
    case v1::StoreRequest::kEcho:
      return require(caller.role == Role::kCoordinator, "request", "an echo");
    case v1::StoreRequest::OPERATION_NOT_SET:
      break;
  }
  return absl::OkStatus();
}

}  // namespace keylease::store
