#include "client/studies/approval_log.h"

#include <set>

#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "client/keys/secret_file.h"

namespace keylease::studies {

absl::StatusOr<ApprovalLog> ApprovalLog::Open(const std::filesystem::path& directory) {
  KL_RETURN_IF_ERROR(CreateDirectories(directory, client::kSecretDirectoryMode));
  const std::filesystem::path path = directory / "approvals";
  KL_ASSIGN_OR_RETURN(client::FileLock lock, client::LockDirectory(path));
  ApprovalLog log(path, std::move(lock));
  const absl::StatusOr<std::string> content = ReadFile(path);
  if (HasErrorCode(content.status(), ErrorCode::kNotFound)) {
    log.id_ = GenerateRandomBytes(kLogIdSize);
    KL_RETURN_IF_ERROR(log.AddMessages({}));
    return log;
  }
  KL_RETURN_IF_ERROR(content.status());
  const std::string_view bytes =
      std::string_view(*content).substr(0, std::max(content->size(), kDigestSize) - kDigestSize);
  if (!content->ends_with(ComputeDigest(bytes))) {
    return MakeError(ErrorCode::kDataLoss,
                     fmt::format("the approval log {} is corrupt; remove it, never restore a copy, "
                                 "and ask the aggregator for a new generation",
                                 path.string()));
  }
  KL_ASSIGN_OR_RETURN(const auto stored, ParseVersioned<v1::StoredApprovalLog, kStudyFormatVersion>(
                                             "approval log", bytes));
  log.id_ = stored.id();
  for (const v1::SignedStudyMessage& message : stored.messages()) {
    KL_ASSIGN_OR_RETURN(log.messages_.emplace_back(), Message::Parse(message));
  }
  return log;
}

absl::Status ApprovalLog::AddMessages(std::span<const Message> messages) {
  std::set<std::string> digests;
  std::vector<Message> extended = messages_;
  for (const Message& message : extended) digests.insert(message.digest);
  for (const Message& message : messages) {
    if (digests.insert(message.digest).second) extended.push_back(message);
  }
  v1::StoredApprovalLog stored;
  stored.set_format_version(kStudyFormatVersion);
  stored.set_id(id_);
  for (const Message& message : extended) *stored.add_messages() = message.stored;
  const std::string bytes = stored.SerializeAsString();
  KL_RETURN_IF_ERROR(WriteFileAtomically(path_, bytes + ComputeDigest(bytes), kPrivateFileMode));
  messages_ = std::move(extended);
  return absl::OkStatus();
}

}  // namespace keylease::studies
