// Writes to tenants' home groups (store/client/home_groups.h), and adds their overflow groups.
#pragma once

#include <set>
#include <string>
#include <utility>

#include "coordinator/shard/record_backup.h"
#include "store/client/home_groups.h"

namespace keylease::coordinator {

// What a flush does about an object that full stores refuse; see HomeGroupWriter::IsRefusal.
enum class RefusalPolicy { kWait, kSkip };

class HomeGroupWriter {
 public:
  HomeGroupWriter(const ShardContext& context, Registry& registry, RecordBackup& backup)
      : context_(context), registry_(registry), backup_(backup) {}

  // As store::OverflowGroupAdder. Fails with UNAVAILABLE.
  Task<absl::StatusOr<store::GroupList>> AddOverflowGroup(v1::TenantRecord& tenant, uint32_t group);

  Task<absl::StatusOr<v1::ObjectReference>> PutObject(const std::string& tenant_name,
                                                      std::string name, Buffer content,
                                                      std::string digest = {});
  // Whether a write for the tenant may have failed with `status` for lack of space. One full store
  // beside a stopped one gives UNAVAILABLE, because the stopped one might accept the write.
  bool IsRefusal(const std::string& tenant_name, const absl::Status& status) const;

 private:
  const ShardContext& context_;
  Registry& registry_;
  RecordBackup& backup_;
  // The tenants' overflow groups that are known to be in the copies of their records.
  std::set<std::pair<std::string, uint32_t>> copied_groups_;
};

}  // namespace keylease::coordinator
