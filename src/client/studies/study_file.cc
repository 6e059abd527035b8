#include "client/studies/study_file.h"

#include "base/file_io.h"
#include "client/studies/member.h"
#include "compiler/frontend/json_fields.h"

namespace keylease::studies {
namespace {

namespace fs = std::filesystem;
using compiler::Json;

constexpr size_t kMaxFileBytes = size_t{4} << 20;

// `paths` is an array, or an object whose keys replace the names in the files.
absl::StatusOr<std::vector<v1::MemberIdentity>> ReadIdentities(const Json& paths,
                                                               const fs::path& directory) {
  if (!paths.is_structured() || paths.empty() || !std::ranges::all_of(paths, &Json::is_string)) {
    return compiler::MakeCircuitError(
        "expected an array of the paths of identity files, or an object of names and such paths");
  }
  std::vector<v1::MemberIdentity> identities;
  for (const auto& [key, path] : paths.items()) {
    KL_ASSIGN_OR_RETURN(identities.emplace_back(),
                        ReadIdentityFile(directory / path.get<std::string>()));
    if (paths.is_object()) identities.back().set_name(key);
  }
  return identities;
}

absl::StatusOr<StudyOptions> ParseStudy(const Json& document, const fs::path& directory) {
  KL_ASSIGN_OR_RETURN(compiler::FieldReader fields, compiler::FieldReader::Create(document));
  StudyOptions options;
  KL_ASSIGN_OR_RETURN(options.name, fields.GetText("name"));
  KL_ASSIGN_OR_RETURN(const Json* analysis, fields.GetField("analysis"));
  options.analysis_json = analysis->dump();
  for (const auto& [field, target] :
       {std::pair("members", &options.members), std::pair("recipients", &options.recipients)}) {
    if (target == &options.recipients && !fields.HasField(field)) continue;
    KL_ASSIGN_OR_RETURN(const Json* paths, fields.GetField(field));
    auto identities = ReadIdentities(*paths, directory);
    KL_RETURN_IF_ERROR(AddContext(identities.status(), field));
    *target = *std::move(identities);
  }
  if (fields.HasField("min_members")) {
    KL_ASSIGN_OR_RETURN(options.min_members,
                        fields.GetCount("min_members", kMinMemberCount, kMaxMemberCount));
  }
  KL_RETURN_IF_ERROR(fields.CheckNoUnknownField());
  return options;
}

template <typename Value>
absl::StatusOr<Value> ReadJsonFile(const fs::path& path,
                                   absl::StatusOr<Value> (*parse)(const Json&, const fs::path&)) {
  KL_ASSIGN_OR_RETURN(const std::string text, ReadFile(path, kMaxFileBytes));
  const absl::StatusOr<Json> document = compiler::ParseJson(text);
  absl::StatusOr<Value> value =
      document.ok() ? parse(*document, path.parent_path()) : document.status();
  if (value.ok()) return value;
  const ErrorCode code = GetErrorCode(value.status());
  return MakeError(code == ErrorCode::kInvalidCircuit ? ErrorCode::kInvalidArgument : code,
                   path.string() + ": " + std::string(value.status().message()));
}

}  // namespace

absl::StatusOr<StudyOptions> ReadStudyFile(const fs::path& path) {
  return ReadJsonFile(path, ParseStudy);
}

absl::StatusOr<std::vector<v1::MemberIdentity>> ReadHolderFile(const fs::path& path) {
  return ReadJsonFile(path, ReadIdentities);
}

}  // namespace keylease::studies
