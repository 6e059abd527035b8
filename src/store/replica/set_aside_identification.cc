#include "store/replica/set_aside_identification.h"

#include "store/client/quorum_store.h"
#include "store/disk/set_aside_erasure.h"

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

}  // namespace

Task<absl::Status> IdentifySetAsideData(Runtime& runtime, AsyncStore& store,
                                        v1::DiskIdentity identity, v1::StoreGroup group) {
  const auto list_directories = [identity](LocalStore& local) {
    return ListUnidentifiedDirectories(local.GetDirectory(), identity);
  };
  KL_CO_ASSIGN_OR_RETURN(const auto directories, co_await store.Call(list_directories));
  const std::unique_ptr<ObjectStore> stores = CreateQuorumStore(runtime);
  group.set_restore_epoch(identity.restore_epoch());
  stores->SetGroups({group});
  for (const DataDirectory& directory : directories) {
    const auto sample_objects = [directory](LocalStore& local) {
      return SampleObjects(directory, local.GetIndex().GetLogHead().incarnation());
    };
    const std::vector<v1::StoredObject> objects = co_await store.Call(sample_objects);
    KL_CO_ASSIGN_OR_RETURN(const bool is_related,
                           co_await HasAnyObject(*stores, group.index(), objects));
    if (!is_related) continue;
    const auto claim = [directory, cluster_id = identity.cluster_id()](LocalStore& /*local*/) {
      return ClaimDirectory(directory, cluster_id);
    };
    KL_CO_RETURN_IF_ERROR(co_await store.Call(claim));
  }
  co_return absl::OkStatus();
}

}  // namespace keylease::store
