#include "store/client/object_kind.h"

#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

// Removes the first component and its slash from `name` and returns it. Without a slash, it
// returns the empty string.
std::string_view TakeDirectory(std::string_view& name) {
  const size_t size = name.find('/');
  if (size == std::string_view::npos) return {};
  const std::string_view directory = name.substr(0, size);
  name.remove_prefix(size + 1);
  return directory;
}

}  // namespace

ObjectKind GetObjectKind(std::string_view name) {
  if (name.starts_with(kInputRoot)) return ObjectKind::kInput;
  if (TakeDirectory(name) != "tenants" || TakeDirectory(name).empty()) return ObjectKind::kOther;
  const std::string_view directory = TakeDirectory(name);
  if (directory == "results") return ObjectKind::kResult;
  if (directory == "jobs") return ObjectKind::kJobRecord;
  if (directory == "circuits") return ObjectKind::kCircuit;
  if (directory == "studies") return ObjectKind::kStudy;
  if (directory == "plans") return ObjectKind::kPlan;
  if (directory != "generations" || TakeDirectory(name).empty()) return ObjectKind::kOther;
  const std::string_view subdirectory = TakeDirectory(name);
  if (subdirectory == "keys") return ObjectKind::kKey;
  return subdirectory.empty() ? ObjectKind::kOther : ObjectKind::kManifest;
}

}  // namespace keylease::store
