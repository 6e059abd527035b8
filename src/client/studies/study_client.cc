#include "client/studies/study_client.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/identifiers.h"
#include "keylease/v1/node.pb.h"
#include "tenancy/tenant_id.h"

namespace keylease::studies {
namespace {

namespace fs = std::filesystem;

// Keeps the error that says more than NOT_FOUND.
void UpdateError(absl::Status& error, const absl::Status& status) {
  if (error.ok() || HasErrorCode(error, ErrorCode::kNotFound)) error = status;
}

absl::Status MakeAmbiguityError(std::string_view problem) {
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("{}; pass --consortium, or consortium in Python", problem));
}

}  // namespace

StudyClient::StudyClient(const fs::path& home_directory, const client::ClientOptions& options)
    : home_directory_(fs::absolute(home_directory)), options_(options) {}

void StudyClient::Close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  for (const auto& [id, connection] : connections_) connection.client->Close();
}

absl::StatusOr<StudyClient::Consortia> StudyClient::ListConsortia(
    const std::string& consortium_name) {
  std::set<fs::path> directories;
  std::error_code ignored;
  KL_ASSIGN_OR_RETURN(const auto paths, ListDirectory(home_directory_ / kConsortiumDirectory));
  for (const fs::path& path : paths) {
    if (fs::exists(path / "client.json", ignored)) directories.insert(path);
  }
  if (directories.empty() && fs::exists(home_directory_ / "client.json", ignored)) {
    directories.insert(home_directory_);
  }
  const std::lock_guard lock(mutex_);
  if (is_closed_) return MakeError(ErrorCode::kCancelled, "the client is closed");
  Consortia consortia;
  for (const fs::path& directory : directories) {
    v1::ClientConfig config;
    KL_RETURN_IF_ERROR(ReadProtoJson(directory / "client.json", config));
    const std::string& id = config.tenant();
    KL_RETURN_IF_ERROR(ValidateTenantId(id));
    if (!consortium_name.empty() && consortium_name != GetNameOfTenant(id) &&
        consortium_name != id) {
      continue;
    }
    if (!connections_.contains(id)) {
      KL_ASSIGN_OR_RETURN(const std::shared_ptr<client::Client> client,
                          client::Client::Open(directory, options_));
      connections_[id] = {
          client, std::make_shared<Consortium>(CreateGatewayBoard(client), id, home_directory_)};
    }
    consortia.push_back(connections_.at(id).consortium);
  }
  if (!consortia.empty()) return consortia;
  return MakeError(
      ErrorCode::kNotFound,
      fmt::format("{} has no certificate of {}; the operator issues one with `keylease "
                  "tenant issue-certificate NAME --role member --home HOME/{}/NAME`",
                  QuoteText(home_directory_.string()),
                  consortium_name.empty() ? "a consortium" : QuoteText(consortium_name),
                  kConsortiumDirectory));
}

absl::StatusOr<std::shared_ptr<Consortium>> StudyClient::GetConsortium(
    const std::string& consortium_name) {
  KL_ASSIGN_OR_RETURN(const Consortia consortia, ListConsortia(consortium_name));
  if (consortia.size() > 1) return MakeAmbiguityError("this home is in several consortia");
  return consortia.front();
}

absl::StatusOr<StudyHandle> StudyClient::JoinStudy(const std::string& consortium_name,
                                                   const std::string& name,
                                                   const std::string& digest) {
  KL_ASSIGN_OR_RETURN(const Consortia consortia, ListConsortia(consortium_name));
  absl::Status error;
  for (const std::shared_ptr<Consortium>& consortium : consortia) {
    absl::StatusOr<Study> study = consortium->JoinStudy(name, digest);
    if (study.ok()) return StudyHandle{consortium, *std::move(study)};
    UpdateError(error, study.status());
  }
  return error;
}

absl::StatusOr<StudyHandle> StudyClient::GetStudy(const std::string& consortium_name,
                                                  const std::string& name) {
  KL_ASSIGN_OR_RETURN(Consortia consortia, ListConsortia(consortium_name));
  const auto has_joined = [&](const auto& consortium) { return consortium->HasJoined(name); };
  if (std::ranges::any_of(consortia, has_joined)) std::erase_if(consortia, std::not_fn(has_joined));
  std::vector<StudyHandle> handles;
  absl::Status error;
  for (const std::shared_ptr<Consortium>& consortium : consortia) {
    absl::StatusOr<Study> study = consortium->GetStudy(name);
    // An unreachable consortium may have the study too.
    if (IsRetryable(study.status())) return study.status();
    study.ok() ? handles.push_back({consortium, *std::move(study)})
               : UpdateError(error, study.status());
  }
  if (handles.size() > 1) return MakeAmbiguityError("several consortia have a study " + name);
  if (handles.empty()) return error;
  return std::move(handles.front());
}

absl::Status StudyClient::Sync(const std::string& consortium_name, const std::string& study_name,
                               bool allows_overlap, SyncReport& report) {
  if (!study_name.empty()) {
    KL_ASSIGN_OR_RETURN(const StudyHandle handle, GetStudy(consortium_name, study_name));
    return handle.consortium->Sync(study_name, allows_overlap, report);
  }
  KL_ASSIGN_OR_RETURN(const Consortia consortia, ListConsortia(consortium_name));
  absl::Status error;
  for (const std::shared_ptr<Consortium>& consortium : consortia) {
    error.Update(consortium->Sync("", /*allows_overlap=*/false, report));
  }
  if (!allows_overlap || !error.ok()) return error;
  std::vector<std::string> names;
  for (const auto& [name, reason] : report.refusals) {
    if (reason == DescribeRefusal(v1::REFUSAL_REASON_OVERLAP)) names.push_back(name);
  }
  if (names.size() > 1) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("the studies {} overlap earlier ones; name the one to allow",
                                 fmt::join(names, ", ")));
  }
  const std::set<std::string> ids = report.consortia_awaiting_consent;
  if (ids.size() > 1) return MakeAmbiguityError("several consortia have unconfirmed holders");
  if (!ids.empty() && !names.empty()) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        fmt::format("the study {} and a new generation both need --allow-overlap; name "
                    "the study to allow it, or let the aggregator delete it",
                    names.front()));
  }
  if (!ids.empty()) {
    KL_ASSIGN_OR_RETURN(const auto consortium, GetConsortium(*ids.begin()));
    return consortium->SyncGenerations(allows_overlap, report);
  }
  if (names.empty()) return absl::OkStatus();
  report.refusals.erase(names.front());
  return Sync(consortium_name, names.front(), allows_overlap, report);
}

}  // namespace keylease::studies
