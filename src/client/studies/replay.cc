#include "client/studies/replay.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <ranges>

#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "client/keys/secret_file.h"

namespace keylease::studies {
namespace {

namespace fs = std::filesystem;

fs::path GetCopyPath(const Consortium& consortium, const std::string& message_path) {
  return consortium.GetDirectory() / "sent" / message_path;
}

std::string GetClosurePath(const Study& study) {
  return GetRoundPrefix(study.GetName(), 1) + "closure";
}

absl::Status SaveCopy(const Consortium& consortium, const Message& message) {
  // The aggregator needs no writable home.
  if (access(consortium.GetHomeDirectory().c_str(), W_OK) != 0) return absl::OkStatus();
  const fs::path path = GetCopyPath(consortium, message.GetPath());
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path(), client::kSecretDirectoryMode));
  return WriteFileAtomically(path, message.stored.SerializeAsString());
}

// Returns nothing if there is no such file.
absl::StatusOr<std::optional<Message>> ReadCopy(const fs::path& path) {
  const absl::StatusOr<std::string> bytes = ReadFile(path);
  if (HasErrorCode(bytes.status(), ErrorCode::kNotFound)) return std::nullopt;
  KL_RETURN_IF_ERROR(bytes.status());
  auto stored = ParseVersioned<v1::SignedStudyMessage, kStudyFormatVersion>("message", *bytes);
  absl::StatusOr<Message> message = stored.ok() ? Message::Parse(*stored) : stored.status();
  KL_RETURN_IF_ERROR(AddContext(message.status(), "remove the corrupt file " + path.string()));
  return *std::move(message);
}

// In ascending order of generation.
absl::StatusOr<std::vector<Message>> ListLostHolderLists(const Consortium& consortium) {
  KL_ASSIGN_OR_RETURN(const auto listed, consortium.GetBoard().ListMessages(kKeyRoot));
  KL_ASSIGN_OR_RETURN(const auto directories, ListDirectory(GetCopyPath(consortium, kKeyRoot)));
  std::vector<Message> lost;
  for (const fs::path& directory : directories) {
    KL_ASSIGN_OR_RETURN(std::optional<Message> copy, ReadCopy(directory / "holders"));
    if (copy && std::ranges::count(listed, copy->GetPath(), &Message::GetPath) == 0) {
      lost.push_back(*std::move(copy));
    }
  }
  return lost;
}

template <typename Expected>
bool AreEqualIdentities(const Identities& actual, const Expected& expected) {
  const auto serialize = [](const v1::MemberIdentity& identity) {
    return identity.SerializeAsString();
  };
  return std::ranges::equal(actual, expected, {}, serialize, serialize);
}

bool HasOptions(const v1::StudyDefinition& definition, const StudyOptions& options) {
  return definition.analysis_json() == options.analysis_json &&
         definition.min_members() == options.min_members &&
         AreEqualIdentities(definition.members(), options.members) &&
         AreEqualIdentities(definition.recipients(),
                            options.recipients.empty() ? options.members : options.recipients);
}

absl::Status ReplayClosure(const Consortium& consortium, const Study& study) {
  KL_ASSIGN_OR_RETURN(const auto closure, ReadCopy(GetCopyPath(consortium, GetClosurePath(study))));
  if (!closure || closure->body.context_digest() != study.GetDigest()) return absl::OkStatus();
  const absl::Status status = consortium.GetBoard().PutMessage(*closure, "");
  // Another closure or a further contribution has been confirmed since.
  const bool is_outdated = HasErrorCode(status, ErrorCode::kAlreadyExists) ||
                           HasErrorCode(status, ErrorCode::kFailedPrecondition);
  return is_outdated ? absl::OkStatus() : status;
}

}  // namespace

absl::StatusOr<GenerationSetup> StartOrReplayGeneration(
    const Consortium& consortium, const std::vector<v1::MemberIdentity>& holders,
    uint32_t threshold) {
  Board& board = consortium.GetBoard();
  KL_ASSIGN_OR_RETURN(const std::vector<Message> lost, ListLostHolderLists(consortium));
  if (lost.empty()) {
    KL_ASSIGN_OR_RETURN(GenerationSetup setup,
                        StartGeneration(board, consortium.GetId(), holders, threshold));
    KL_RETURN_IF_ERROR(SaveCopy(consortium, setup.committee.GetMessage()));
    return setup;
  }
  const auto match = std::ranges::find_if(lost, [&](const Message& message) {
    const v1::HolderList& list = message.body.holder_list();
    return list.threshold() == threshold && AreEqualIdentities(list.holders(), holders);
  });
  if (match == lost.end()) {
    const v1::HolderList& list = lost.back().body.holder_list();
    std::vector<std::string> names;
    for (const v1::MemberIdentity& holder : list.holders()) names.push_back(holder.name());
    return MakeError(
        ErrorCode::kFailedPrecondition,
        fmt::format("a restore has lost generation {}; first repeat `keylease keys "
                    "generate` with its holders {} and its threshold {}",
                    lost.back().body.generation(), fmt::join(names, ", "), list.threshold()));
  }
  for (auto message = lost.begin(); message <= match; ++message) {
    KL_RETURN_IF_ERROR(board.PutMessage(*message, ""));
  }
  KL_ASSIGN_OR_RETURN(Committee committee, Committee::Parse(*match));
  return GenerationSetup{std::move(committee)};
}

absl::StatusOr<Study> CreateOrReplayStudy(const Consortium& consortium,
                                          const StudyOptions& options) {
  KL_RETURN_IF_ERROR(ValidateName("study name", options.name));
  KL_ASSIGN_OR_RETURN(std::optional<Message> copy,
                      ReadCopy(GetCopyPath(consortium, GetDefinitionPath(options.name))));
  if (!copy || !HasOptions(copy->body.definition(), options)) {
    KL_ASSIGN_OR_RETURN(Study study, CreateStudy(consortium.GetBoard(), options));
    KL_RETURN_IF_ERROR(SaveCopy(consortium, study.GetMessage()));
    return study;
  }
  KL_ASSIGN_OR_RETURN(Study study, Study::Parse(*std::move(copy)));
  KL_RETURN_IF_ERROR(consortium.GetBoard().PutMessage(study.GetMessage(), ""));
  KL_RETURN_IF_ERROR(ReplayClosure(consortium, study));
  return study;
}

absl::Status CloseOrReplayStudy(const Consortium& consortium, const Study& study,
                                bool allows_overlap) {
  Board& board = consortium.GetBoard();
  KL_RETURN_IF_ERROR(ReplayClosure(consortium, study));
  KL_RETURN_IF_ERROR(CloseStudy(board, study, allows_overlap));
  KL_ASSIGN_OR_RETURN(const auto closures, board.ListMessages(GetClosurePath(study)));
  if (closures.empty()) return absl::OkStatus();
  KL_RETURN_IF_ERROR(study.VerifyMessage(closures.front()));
  return SaveCopy(consortium, closures.front());
}

}  // namespace keylease::studies
