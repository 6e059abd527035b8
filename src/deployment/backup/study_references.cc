#include "deployment/backup/study_references.h"

#include <vector>

#include "absl/strings/str_split.h"
#include "deployment/backup/backup_contents.h"
#include "store/client/object_kind.h"
#include "tenancy/study_messages.h"

namespace keylease::deployment {

bool IsStudyPayload(std::string_view name) {
  return store::GetObjectKind(name) == store::ObjectKind::kStudy &&
         name.starts_with(studies::GetPayloadObjectName(GetTenantOfObject(name), ""));
}

std::optional<PayloadReference> FindPayloadReference(std::string_view name) {
  if (store::GetObjectKind(name) != store::ObjectKind::kStudy) return std::nullopt;
  const std::string tenant_id = GetTenantOfObject(name);
  const std::string root = studies::GetMessageObjectName(tenant_id, "");
  if (!name.starts_with(root)) return std::nullopt;
  const std::string path(name.substr(root.size()));
  // rounds/STUDY/ROUND/MESSAGE
  const std::vector<std::string> components = absl::StrSplit(path, '/');
  if (components.size() != 4) return std::nullopt;
  PayloadReference reference = {components[1], studies::GetPayloadObjectName(tenant_id, path)};
  if (components[3].starts_with("share-")) return reference;
  if (!components[3].starts_with("contribution-")) return std::nullopt;
  reference.closure_name = std::string(name.substr(0, name.rfind('/'))) + "/closure";
  return reference;
}

}  // namespace keylease::deployment
