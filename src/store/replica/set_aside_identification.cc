#include "store/replica/set_aside_identification.h"

#include "base/format_version.h"
#include "base/history.h"
#include "keylease/v1/backup.pb.h"
#include "store/client/quorum_store.h"
#include "store/disk/set_aside_erasure.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

Task<absl::StatusOr<bool>> HasAnyObject(ObjectStore& stores, uint32_t group,
                                        const std::vector<v1::StoredObject>& objects) {
  for (const v1::StoredObject& object : objects) {
    KL_CO_ASSIGN_OR_RETURN(
        const ScanResult scan,
        co_await stores.Scan(group, object.name(), GetNameSuccessor(object.name()), 1));
    if (!scan.objects.empty() && scan.objects.front().reference.digest() == object.digest()) {
      co_return true;
    }
  }
  co_return false;
}

// Whether a restore has read a backup of `history`, or has filled its disks.
Task<absl::StatusOr<bool>> IsRestoredHistory(ObjectStore& stores, const v1::History& history) {
  KL_CO_ASSIGN_OR_RETURN(const std::vector<Object> objects,
                         co_await stores.List(/*group=*/0, {.prefix = std::string(kRestoreRoot)}));
  const auto is_same = [&](const v1::GroupHistory& group) {
    return IsSameHistory(group.history(), history);
  };
  for (const Object& object : objects) {
    KL_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await stores.Get(object.reference));
    KL_CO_ASSIGN_OR_RETURN(const auto record,
                           ParseVersioned<v1::RestoreRecord, kRestoreRecordVersion>(
                               "restore record", bytes.GetView()));
    if (std::ranges::any_of(record.backup_group_histories(), is_same) ||
        std::ranges::any_of(record.group_histories(), is_same)) {
      co_return true;
    }
  }
  co_return false;
}

}  // namespace

Task<absl::Status> IdentifySetAsideData(Runtime& runtime, AsyncStore& store, v1::History history,
                                        std::vector<v1::StoreGroup> groups, uint32_t group_index) {
  const auto list_data = [history](LocalStore& local) {
    return ListUnidentifiedData(local.GetDirectory(), history,
                                local.GetIndex().GetLogHead().incarnation());
  };
  KL_CO_ASSIGN_OR_RETURN(const auto unidentified_data, co_await store.Call(list_data));
  const std::unique_ptr<ObjectStore> stores = CreateQuorumStore(runtime);
  stores->SetGroups(groups);
  for (const UnidentifiedData& data : unidentified_data) {
    KL_CO_ASSIGN_OR_RETURN(bool is_related,
                           co_await HasAnyObject(*stores, group_index, data.sample_objects));
    if (!is_related) {
      KL_CO_ASSIGN_OR_RETURN(is_related, co_await IsRestoredHistory(*stores, data.history));
    }
    if (!is_related) continue;
    KL_CO_RETURN_IF_ERROR(co_await store.Call(
        [data, history](LocalStore& /*local*/) { return RecordRelatedHistory(data, history); }));
  }
  co_return absl::OkStatus();
}

}  // namespace keylease::store
