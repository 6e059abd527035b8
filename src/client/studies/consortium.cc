#include "client/studies/consortium.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "base/digest.h"
#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/interruptible_sleep.h"
#include "client/connection/deadline.h"
#include "client/keys/roster_pins.h"
#include "client/keys/secret_directory.h"
#include "client/records/preprocessing.h"
#include "client/studies/masks.h"
#include "client/studies/opening.h"

namespace keylease::studies {
namespace {

namespace fs = std::filesystem;

constexpr char kContributionDirectory[] = "contributions";

// No total of such counts exceeds 32 bits.
uint32_t GetMaxCount(const Study& study) {
  return UINT32_MAX / static_cast<uint32_t>(study.GetDefinition().members_size());
}

template <typename Value>
std::string_view ViewBytes(std::span<const Value> values) {
  return {reinterpret_cast<const char*>(values.data()), values.size_bytes()};
}

std::string ComputeRecordsHmac(const MemberKeys& keys, const std::string& digest) {
  return keys.seed.ComputeHmac("keylease study records 1" + digest);
}

// Adds the records' elements to `hasher`.
absl::StatusOr<Words> SumRecords(const Study& study, const Analysis& analysis,
                                 const std::shared_ptr<client::RecordSource>& records,
                                 std::span<const Words> totals, Hasher& hasher) {
  if (analysis.GetRecordPlan() == nullptr) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("study {} takes values, and no records", study.GetName()));
  }
  const v1::PlanInput& input = analysis.GetRecordPlan()->inputs(0);
  const auto source = client::MakePreprocessedSource(input, records);
  std::vector<double> record(input.minimum_size());
  KL_RETURN_IF_ERROR(source->Rewind(record.size()));
  absl::StatusOr<bool> has_record = true;
  uint64_t record_count = 0;
  const auto read_record = [&]() -> const double* {
    has_record = source->ReadRecord(record);
    if (!has_record.value_or(false)) return nullptr;
    ++record_count;
    hasher.Update(ViewBytes<double>(record));
    return record.data();
  };
  KL_ASSIGN_OR_RETURN(Words sums, analysis.SumRecords(read_record, totals));
  KL_RETURN_IF_ERROR(has_record.status());
  // A record has two alleles, and an empty contribution would hide no other one.
  if (const uint64_t max_count = GetMaxCount(study) / 2;
      record_count == 0 || record_count > max_count) {
    return MakeError(
        record_count == 0 ? ErrorCode::kInvalidInput : ErrorCode::kLimitExceeded,
        fmt::format("the contribution has {} records, expected 1 to {}", record_count, max_count));
  }
  return sums;
}

absl::StatusOr<v1::SavedContribution> ReadSavedContribution(const fs::path& path) {
  KL_ASSIGN_OR_RETURN(const std::string bytes, ReadFile(path));
  return ParseVersioned<v1::SavedContribution, kStudyFormatVersion>(path.string(), bytes);
}

absl::Status UploadContribution(Board& board, v1::SavedContribution saved) {
  KL_ASSIGN_OR_RETURN(const Message message, Message::Parse(saved.request().message()));
  return board.PutMessage(message, std::move(*saved.mutable_request()->mutable_payload()));
}

// A home contributes only under the successors of one first roster. A restore from before that
// roster would otherwise allow a second one, with an empty history.
absl::Status CheckFirstRoster(const fs::path& home_directory, const std::string& consortium,
                              const Study& study) {
  KL_ASSIGN_OR_RETURN(
      const bool is_pinned,
      client::PinFirstRoster(home_directory, consortium,
                             GetFirstRosterDigest(study.GetCommittee(), study.GetDeals())));
  if (is_pinned) return absl::OkStatus();
  return MakeError(
      ErrorCode::kVerificationFailed,
      fmt::format("the holders of study {} do not succeed those of this home's earlier "
                  "contributions, so they lack their approvals; restore a backup "
                  "that has those holders, or create another consortium",
                  study.GetName()));
}

// Returns `status` if the remaining steps of a sync would have it too, and otherwise keeps it in
// `first_error`.
absl::Status RecordError(const absl::Status& status, absl::Status& first_error) {
  if (IsRetryable(status) || HasErrorCode(status, ErrorCode::kCancelled)) return status;
  // The aggregator may delete a study at any time.
  if (!HasErrorCode(status, ErrorCode::kDeleted)) first_error.Update(status);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::shared_ptr<const Analysis>> ParseAnalysis(const Study& study) {
  const v1::StudyDefinition& definition = study.GetDefinition();
  KL_ASSIGN_OR_RETURN(auto analysis, Analysis::Parse(definition.analysis_json()));
  if (analysis->GetWordCount() == definition.word_count() &&
      analysis->GetMaxRounds() == definition.max_rounds()) {
    return analysis;
  }
  return MakeError(ErrorCode::kVerificationFailed,
                   fmt::format("the sizes of study {} do not fit its analysis", study.GetName()));
}

Consortium::Consortium(std::shared_ptr<Board> board, std::string id, fs::path home_directory)
    : board_(std::move(board)),
      id_(std::move(id)),
      home_directory_(std::move(home_directory)),
      directory_(home_directory_ / client::kStudyDirectoryName / id_) {}

fs::path Consortium::GetConsentPath(const std::string& name) const {
  return directory_ / "joined" / name;
}

fs::path Consortium::GetContributionPath(const Study& study, uint32_t round) const {
  return directory_ / kContributionDirectory / study.GetName() /
         fmt::format("{}-{}.contribution", EncodeHex(study.GetDigest()), round);
}

absl::StatusOr<Study> Consortium::JoinStudy(const std::string& name,
                                            const std::string& digest) const {
  KL_ASSIGN_OR_RETURN(Study study, ReadStudy(*board_, name));
  const std::string actual = EncodeHex(study.GetDigest());
  if (absl::AsciiStrToLower(absl::StripAsciiWhitespace(digest)) != actual ||
      study.GetCommittee().GetList().consortium() != id_) {
    return MakeError(ErrorCode::kVerificationFailed,
                     fmt::format("the service's study {} does not have the digest {}; compare it "
                                 "with the aggregator's and the other members'",
                                 name, QuoteText(digest)));
  }
  KL_RETURN_IF_ERROR(ParseAnalysis(study).status());
  KL_ASSIGN_OR_RETURN(const MemberKeys keys, LoadKeys());
  if (!keys.FindIndex(study.GetDefinition().members()) && !FindRecipientIndex(study, keys).ok()) {
    return MakeError(ErrorCode::kPermissionDenied,
                     fmt::format("study {} lists no member or recipient with this home's "
                                 "fingerprint {}",
                                 name, GetFingerprint(keys.MakeIdentity(""))));
  }
  const fs::path path = GetConsentPath(name);
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path(), client::kSecretDirectoryMode));
  KL_RETURN_IF_ERROR(WriteFileAtomically(path, actual));
  return study;
}

bool Consortium::HasJoined(const std::string& name) const {
  return ValidateName("study name", name).ok() && ReadFile(GetConsentPath(name)).ok();
}

absl::StatusOr<Study> Consortium::GetStudy(const std::string& name) const {
  KL_ASSIGN_OR_RETURN(Study study, ReadStudy(*board_, name));
  const absl::StatusOr<std::string> joined = ReadFile(GetConsentPath(name));
  if (HasErrorCode(joined.status(), ErrorCode::kNotFound)) return study;
  KL_RETURN_IF_ERROR(joined.status());
  if (*joined == EncodeHex(study.GetDigest())) return study;
  return MakeError(ErrorCode::kVerificationFailed,
                   fmt::format("the service's study {} is not the one that this home has joined, "
                               "whose digest is {}",
                               name, *joined));
}

absl::StatusOr<uint32_t> Consortium::FindMemberIndex(const Study& study,
                                                     const MemberKeys& keys) const {
  if (ReadFile(GetConsentPath(study.GetName())).value_or("") != EncodeHex(study.GetDigest())) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("this home has not joined study {0}; run `keylease study join {0} "
                                 "--digest HEX` with the digest from the aggregator",
                                 study.GetName()));
  }
  if (const auto index = keys.FindIndex(study.GetDefinition().members())) return *index;
  return MakeError(ErrorCode::kPermissionDenied,
                   fmt::format("this home is no member of study {}", study.GetName()));
}

absl::StatusOr<Consortium::Progress> Consortium::OpenRounds(const Study& study,
                                                            const Analysis& analysis,
                                                            const MemberKeys& keys) {
  Progress progress;
  KL_ASSIGN_OR_RETURN(progress.rounds, LoadRounds(*board_, study));
  std::map<std::string, Words> opened;
  for (const Round& round : progress.rounds) {
    if (!round.quorum || !round.IsReleased()) break;
    const std::string digest = ComputeSetDigest(study, round.number, round.quorum->contributors);
    Words& totals = progress.totals.emplace_back();
    if (const std::lock_guard lock(mutex_); fit_totals_.contains(digest)) {
      totals = fit_totals_.at(digest);
    }
    if (totals.empty()) {
      KL_ASSIGN_OR_RETURN(totals, OpenTotals(*board_, study, round, keys));
    }
    if (analysis.GetMaxRounds() > 1) opened[digest] = totals;
  }
  if (const std::lock_guard lock(mutex_); !opened.empty()) fit_totals_ = std::move(opened);
  if (progress.totals.size() < progress.rounds.size()) return progress;
  KL_ASSIGN_OR_RETURN(progress.result, analysis.ComputeResult(progress.totals));
  if (!progress.result) progress.rounds.push_back({.number = progress.rounds.back().number + 1});
  return progress;
}

absl::Status Consortium::VerifyContribution(
    const Study& study, uint32_t member_index, const std::string& records_hmac,
    const std::optional<std::string>& unsaved_digest) const {
  KL_ASSIGN_OR_RETURN(const Round round, Round::Load(*board_, study, 1));
  std::set<std::string> digests;
  if (round.contributions.contains(member_index)) {
    digests.insert(round.contributions.at(member_index).digest);
  }
  if (round.contributors) {
    const auto& entries = round.contributors->entries();
    const auto entry =
        std::ranges::find(entries, member_index, &v1::ContributorSet::Entry::member_index);
    if (entry == entries.end()) {
      return MakeError(ErrorCode::kFailedPrecondition,
                       fmt::format("study {} was closed without this member", study.GetName()));
    }
    // After a restore, the closure may name a contribution that the service has lost.
    if (entry->digest() != unsaved_digest) digests.insert(entry->digest());
  }
  const auto saved = ReadSavedContribution(GetContributionPath(study, 1));
  if (!HasErrorCode(saved.status(), ErrorCode::kNotFound)) KL_RETURN_IF_ERROR(saved.status());
  if (saved.ok()) digests.erase(ComputeDigest(saved->request().message().body()));
  if (digests.empty() && (!saved.ok() || saved->records_hmac() == records_hmac)) {
    return absl::OkStatus();
  }
  return MakeError(
      ErrorCode::kAlreadyExists,
      fmt::format("this member has already contributed to study {}, {}; a correction takes a new "
                  "study",
                  study.GetName(), digests.empty() ? "with other records" : "from another home"));
}

absl::Status Consortium::Contribute(const Study& study, const MemberKeys& keys,
                                    uint32_t round_number, Words values,
                                    const std::string& records_hmac) const {
  KL_ASSIGN_OR_RETURN(const uint32_t member_index, FindMemberIndex(study, keys));
  const fs::path path = GetContributionPath(study, round_number);
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path(), client::kSecretDirectoryMode));
  KL_ASSIGN_OR_RETURN(const client::FileLock lock,
                      client::LockDirectory(path.parent_path() / "contributions"));
  KL_RETURN_IF_ERROR(CheckFirstRoster(home_directory_, id_, study));
  absl::StatusOr<v1::SavedContribution> saved = ReadSavedContribution(path);
  if (HasErrorCode(saved.status(), ErrorCode::kNotFound)) {
    KL_ASSIGN_OR_RETURN(
        MessageWithPayload masked,
        MaskContribution(study, round_number, keys, member_index, std::move(values), records_hmac));
    KL_RETURN_IF_ERROR(VerifyContribution(
        study, member_index, records_hmac,
        round_number == 1 ? std::optional(ComputeDigest(masked.message.stored.body()))
                          : std::nullopt));
    saved.emplace().set_format_version(kStudyFormatVersion);
    saved->set_records_hmac(records_hmac);
    *saved->mutable_request()->mutable_message() = masked.message.stored;
    saved->mutable_request()->set_payload(std::move(masked.payload));
    KL_RETURN_IF_ERROR(WriteFileAtomically(path, saved->SerializeAsString(), kPrivateFileMode));
  } else {
    KL_RETURN_IF_ERROR(VerifyContribution(study, member_index, records_hmac));
  }
  KL_RETURN_IF_ERROR(saved.status());
  KL_RETURN_IF_ERROR(UploadContribution(*board_, *std::move(saved)));
  // The study may have closed during the upload. A later closure includes the contribution.
  return round_number == 1 ? VerifyContribution(study, member_index, records_hmac)
                           : absl::OkStatus();
}

absl::StatusOr<uint32_t> Consortium::ContributeRecords(
    const Study& study, const std::shared_ptr<client::RecordSource>& records) {
  KL_ASSIGN_OR_RETURN(const auto analysis, ParseAnalysis(study));
  KL_ASSIGN_OR_RETURN(const MemberKeys keys, LoadKeys());
  KL_ASSIGN_OR_RETURN(const uint32_t member_index, FindMemberIndex(study, keys));
  Progress progress;
  if (analysis->GetMaxRounds() > 1) {
    KL_ASSIGN_OR_RETURN(progress, OpenRounds(study, *analysis, keys));
  }
  Hasher hasher;
  KL_ASSIGN_OR_RETURN(Words sums, SumRecords(study, *analysis, records, progress.totals, hasher));
  const std::string records_hmac = ComputeRecordsHmac(keys, hasher.Finish());
  if (progress.result) {
    KL_RETURN_IF_ERROR(VerifyContribution(study, member_index, records_hmac));
    return 0;
  }
  const uint32_t round = progress.totals.size() + 1;
  KL_RETURN_IF_ERROR(Contribute(study, keys, round, std::move(sums), records_hmac));
  return round;
}

absl::Status Consortium::ContributeValues(const Study& study, std::span<const double> values) {
  KL_ASSIGN_OR_RETURN(const auto analysis, ParseAnalysis(study));
  KL_ASSIGN_OR_RETURN(const MemberKeys keys, LoadKeys());
  KL_ASSIGN_OR_RETURN(Words words, analysis->EncodeValues(values, GetMaxCount(study)));
  return Contribute(study, keys, 1, std::move(words),
                    ComputeRecordsHmac(keys, ComputeDigest(ViewBytes(values))));
}

absl::StatusOr<StudyResult> Consortium::FitModel(
    const Study& study, const std::shared_ptr<client::RecordSource>& records) {
  KL_ASSIGN_OR_RETURN(const MemberKeys keys, LoadKeys());
  for (uint32_t number = 0; number < study.GetDefinition().max_rounds();) {
    KL_ASSIGN_OR_RETURN(number, ContributeRecords(study, records));
    if (number == 0) break;
    KL_RETURN_IF_ERROR(WaitUntil(study, [&]() -> absl::StatusOr<bool> {
      KL_ASSIGN_OR_RETURN(const Round round, Round::Load(*board_, study, number));
      if (round.IsReleased()) return true;
      // A restore of the cluster may have lost this member's contribution.
      const bool may_have_step = keys.FindIndex(study.GetCommittee().GetList().holders()) ||
                                 !round.contributions.contains(
                                     keys.FindIndex(study.GetDefinition().members()).value_or(0));
      SyncReport report;
      if (may_have_step)
        KL_RETURN_IF_ERROR(SyncStudy(study, keys, /*allows_overlap=*/false, report));
      return false;
    }));
  }
  return GetResult(study, /*waits=*/true);
}

absl::Status Consortium::SyncStudy(const Study& study, const MemberKeys& keys, bool allows_overlap,
                                   SyncReport& report) const {
  KL_ASSIGN_OR_RETURN(std::vector<Round> rounds, LoadRounds(*board_, study));
  const std::optional<uint32_t> member_index = keys.FindIndex(study.GetDefinition().members());
  const Round& last = rounds.back();
  const uint32_t number = last.number + (last.IsReleased() ? 1 : 0);
  if (member_index && (last.IsReleased() || !last.contributions.contains(*member_index))) {
    absl::StatusOr<v1::SavedContribution> saved =
        ReadSavedContribution(GetContributionPath(study, number));
    if (!HasErrorCode(saved.status(), ErrorCode::kNotFound)) {
      KL_RETURN_IF_ERROR(saved.status());
      const absl::Status status = UploadContribution(*board_, *std::move(saved));
      // A member without which the study was closed may still have steps as a holder.
      if (!HasErrorCode(status, ErrorCode::kFailedPrecondition)) {
        KL_RETURN_IF_ERROR(status);
        report.steps.push_back(fmt::format("Repeated the contribution to round {} of study {}",
                                           number, study.GetName()));
        KL_ASSIGN_OR_RETURN(rounds, LoadRounds(*board_, study));
      }
    }
  }
  return Holder(*board_, keys, directory_, report).SyncStudy(study, rounds, allows_overlap);
}

absl::Status Consortium::SyncGenerations(bool allows_overlap, SyncReport& report) const {
  KL_ASSIGN_OR_RETURN(const MemberKeys keys, LoadKeys());
  KL_ASSIGN_OR_RETURN(const std::vector<GenerationSetup> setups, GenerationSetup::ListAll(*board_));
  Holder holder(*board_, keys, directory_, report);
  absl::Status first_error;
  for (const GenerationSetup& setup : setups) {
    // A deal names this consortium's approval log, which lacks the history of any other.
    if (setup.committee.GetList().consortium() != id_) {
      first_error.Update(MakeError(ErrorCode::kVerificationFailed,
                                   "the service has listed the holders of another consortium"));
      continue;
    }
    KL_RETURN_IF_ERROR(RecordError(holder.SyncGeneration(setup, allows_overlap), first_error));
  }
  KL_RETURN_IF_ERROR(RecordError(holder.SyncHistory(setups), first_error));
  return first_error;
}

absl::Status Consortium::Sync(const std::string& study_name, bool allows_overlap,
                              SyncReport& report) const {
  KL_ASSIGN_OR_RETURN(const MemberKeys keys, LoadKeys());
  if (!study_name.empty()) {
    KL_ASSIGN_OR_RETURN(const Study study, GetStudy(study_name));
    return SyncStudy(study, keys, allows_overlap, report);
  }
  absl::Status first_error;
  KL_RETURN_IF_ERROR(RecordError(SyncGenerations(allows_overlap, report), first_error));
  KL_ASSIGN_OR_RETURN(std::vector<Message> definitions, board_->ListMessages(kDefinitionRoot));
  std::set<std::string> names;
  for (Message& definition : definitions) {
    names.insert(definition.body.study_name());
    const absl::StatusOr<Study> study = Study::Parse(std::move(definition));
    KL_RETURN_IF_ERROR(
        RecordError(study.ok() ? SyncStudy(*study, keys, allows_overlap, report) : study.status(),
                    first_error));
  }
  first_error.Update(RemoveDeletedStudies(names));
  return first_error;
}

absl::Status Consortium::RemoveDeletedStudies(const std::set<std::string>& listed_names) const {
  std::error_code ignored;
  KL_ASSIGN_OR_RETURN(const auto directories, ListDirectory(directory_ / kContributionDirectory));
  for (const fs::path& directory : directories) {
    if (listed_names.contains(directory.filename())) continue;
    if (!fs::is_directory(directory, ignored)) continue;
    KL_ASSIGN_OR_RETURN(const auto paths, ListFiles(directory, "", ".contribution"));
    for (const fs::path& path : paths) {
      // Only an upload tells a deleted study from one that a restore has lost.
      KL_ASSIGN_OR_RETURN(v1::SavedContribution saved, ReadSavedContribution(path));
      if (!HasErrorCode(UploadContribution(*board_, std::move(saved)), ErrorCode::kDeleted)) break;
      fs::remove_all(directory, ignored);
      break;
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<StudyStatus> Consortium::GetStatus(const Study& study) {
  KL_ASSIGN_OR_RETURN(const std::vector<Round> rounds, LoadRounds(*board_, study));
  // Only a recipient can tell whether a fit needs another round.
  if (rounds.back().IsReleased() && rounds.size() < study.GetDefinition().max_rounds()) {
    KL_ASSIGN_OR_RETURN(const auto analysis, ParseAnalysis(study));
    const absl::StatusOr<MemberKeys> keys = LoadKeys();
    const absl::StatusOr<Progress> progress =
        keys.ok() ? OpenRounds(study, *analysis, *keys) : keys.status();
    if (progress.ok()) return DescribeRounds(study, progress->rounds);
    if (IsRetryable(progress.status())) return progress.status();
    StudyStatus status = DescribeRounds(study, rounds);
    status.description += ", but only its recipients can tell whether the fit has finished";
    return status;
  }
  return DescribeRounds(study, rounds);
}

absl::StatusOr<StudyResult> Consortium::GetResult(const Study& study, bool waits) {
  KL_ASSIGN_OR_RETURN(const auto analysis, ParseAnalysis(study));
  KL_ASSIGN_OR_RETURN(const MemberKeys keys, LoadKeys());
  KL_RETURN_IF_ERROR(FindRecipientIndex(study, keys).status());
  StudyResult result;
  KL_RETURN_IF_ERROR(WaitUntil(study, [&]() -> absl::StatusOr<bool> {
    KL_ASSIGN_OR_RETURN(Progress progress, OpenRounds(study, *analysis, keys));
    StudyStatus status = DescribeRounds(study, progress.rounds);
    if (progress.result) {
      result = {*std::move(progress.result), std::move(status.contributors)};
      return true;
    }
    // The aggregator may have deleted it.
    if (progress.rounds.front().IsEmpty()) KL_RETURN_IF_ERROR(GetStudy(study.GetName()).status());
    if (waits) return false;
    return MakeError(
        ErrorCode::kDeadlineExceeded,
        fmt::format("study {} has no result: {}", study.GetName(), status.description));
  }));
  return result;
}

absl::Status Consortium::WaitUntil(const Study& study,
                                   const std::function<absl::StatusOr<bool>()>& poll) {
  using std::chrono::milliseconds;
  const client::CallContext& context = client::GetCallContext();
  const auto start_time = std::chrono::steady_clock::now();
  absl::StatusOr<bool> is_done = poll();
  while (is_done.ok() && !*is_done) {
    const auto now = std::chrono::steady_clock::now();
    const auto interval = std::clamp<std::chrono::nanoseconds>(
        (now - start_time) / 4, milliseconds(50), milliseconds(2000));
    SleepUnlessStopped(std::min(interval, context.deadline - now), context.stop_token);
    is_done = context.Check().ok() ? poll() : context.Check();
  }
  if (is_done.ok() || !HasErrorCode(context.Check(), ErrorCode::kDeadlineExceeded)) {
    return is_done.status();
  }
  const client::ScopedCallContext extension(
      {std::chrono::steady_clock::now() + milliseconds(2000), context.stop_token});
  const absl::StatusOr<StudyStatus> status = GetStatus(study);
  if (!status.ok()) return is_done.status();
  return MakeError(ErrorCode::kDeadlineExceeded,
                   fmt::format("study {} has timed out: {}", study.GetName(), status->description));
}

}  // namespace keylease::studies
