#include "client/keys/generation_history.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "absl/strings/numbers.h"
#include "base/digest.h"
#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/status.h"
#include "tenancy/generation_identity.h"

namespace keylease::client {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kAcknowledgedPrefix = "acknowledged-";

std::string GetPendingName(std::string_view secret_key_id) {
  return "pending-" + EncodeHex(secret_key_id);
}

std::string GetActivatingName(std::string_view secret_key_id) {
  return "activating-" + EncodeHex(secret_key_id);
}

std::string GetAcknowledgedName(uint64_t generation) {
  return fmt::format("{}{}", kAcknowledgedPrefix, generation);
}

// Empty if the acknowledgment marker is missing or does not hold an identifier.
std::string ReadSecretKeyId(const fs::path& directory, uint64_t generation) {
  std::string content = ReadFile(directory / GetAcknowledgedName(generation)).value_or("");
  if (content.size() != kSecretKeyIdSize) content.clear();
  return content;
}

// The generations that have an acknowledgment marker.
absl::StatusOr<std::vector<uint64_t>> ListAcknowledged(const fs::path& directory) {
  std::vector<uint64_t> generations;
  KL_ASSIGN_OR_RETURN(const std::vector<fs::path> paths, ListDirectory(directory));
  for (const fs::path& path : paths) {
    const std::string name = path.filename();
    uint64_t generation = 0;
    if (name.starts_with(kAcknowledgedPrefix) &&
        absl::SimpleAtoi(name.substr(kAcknowledgedPrefix.size()), &generation)) {
      generations.push_back(generation);
    }
  }
  return generations;
}

}  // namespace

absl::Status GenerationHistory::MarkPending(std::string_view secret_key_id) const {
  return CreateMarker(GetPendingName(secret_key_id));
}

absl::Status GenerationHistory::ClearPending(std::string_view secret_key_id) const {
  return RemoveMarker(GetPendingName(secret_key_id));
}

bool GenerationHistory::IsPending(std::string_view secret_key_id) const {
  std::error_code ignored;
  return fs::exists(directory_ / GetPendingName(secret_key_id), ignored);
}

absl::Status GenerationHistory::MarkActivating(std::string_view secret_key_id) const {
  return CreateMarker(GetActivatingName(secret_key_id));
}

absl::Status GenerationHistory::ClearActivating(std::string_view secret_key_id) const {
  return RemoveMarker(GetActivatingName(secret_key_id));
}

bool GenerationHistory::IsActivating(std::string_view secret_key_id) const {
  std::error_code ignored;
  return fs::exists(directory_ / GetActivatingName(secret_key_id), ignored);
}

absl::Status GenerationHistory::MarkAcknowledged(uint64_t generation,
                                                 std::string_view secret_key_id) const {
  std::error_code ignored;
  const std::string content =
      secret_key_id.empty() ? ReadSecretKeyId(directory_, generation) : std::string(secret_key_id);
  KL_RETURN_IF_ERROR(CreateMarker(GetAcknowledgedName(generation), content));
  KL_ASSIGN_OR_RETURN(const std::vector<uint64_t> generations, ListAcknowledged(directory_));
  for (const uint64_t other : generations) {
    if (other < generation) fs::remove(directory_ / GetAcknowledgedName(other), ignored);
  }
  return absl::OkStatus();
}

void GenerationHistory::MarkObserved(uint64_t generation, std::string_view secret_key_id) const {
  for (uint64_t newest = newest_observed_; newest < generation;) {
    if (!newest_observed_.compare_exchange_weak(newest, generation)) continue;
    MarkAcknowledged(generation, secret_key_id).IgnoreError();
    return;
  }
}

absl::StatusOr<uint64_t> GenerationHistory::GetNewestAcknowledged() const {
  // A service account need not have access to the history of the home's owner.
  if (eaccess(directory_.c_str(), R_OK) != 0 && errno == EACCES) return newest_observed_.load();
  KL_ASSIGN_OR_RETURN(std::vector<uint64_t> generations, ListAcknowledged(directory_));
  generations.push_back(newest_observed_.load());
  return std::ranges::max(generations);
}

absl::StatusOr<v1::GenerationIdentity> GenerationHistory::ReadNewestIdentity() const {
  KL_ASSIGN_OR_RETURN(const uint64_t generation, GetNewestAcknowledged());
  v1::GenerationIdentity identity;
  identity.set_generation(generation);
  identity.set_secret_key_id(ReadSecretKeyId(directory_, identity.generation()));
  return identity;
}

absl::Status GenerationHistory::RemoveMarker(const std::string& name) const {
  const fs::path path = directory_ / name;
  std::error_code error;
  if (fs::remove(path, error)) return SyncDirectory(directory_);
  return error ? MakeFileError("remove", path, error.value()) : absl::OkStatus();
}

absl::Status GenerationHistory::CreateMarker(const std::string& name,
                                             std::string_view content) const {
  KL_RETURN_IF_ERROR(CreateDirectories(directory_));
  return WriteFileAtomically(directory_ / name, content);
}

absl::Status CheckGenerationIsNewest(const v1::GenerationIdentity& current,
                                     uint64_t newest_acknowledged) {
  if (current.generation() >= newest_acknowledged) return absl::OkStatus();
  return MakeError(ErrorCode::kStaleGeneration,
                   fmt::format("the service is at generation {}, but it has acknowledged "
                               "generation {}, so its metadata was restored from an older copy; "
                               "run `keylease keys generate`",
                               current.generation(), newest_acknowledged));
}

}  // namespace keylease::client
