// One home's part in one consortium, as a member, holder or recipient.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/records/records.h"
#include "client/studies/aggregator.h"
#include "client/studies/analysis.h"
#include "client/studies/holder.h"
#include "client/studies/status.h"

namespace keylease::studies {

struct StudyResult : AnalysisResult {
  std::vector<std::string> contributors;
};

// Fails with VERIFICATION_FAILED if the definition's sizes are not those of its analysis.
absl::StatusOr<std::shared_ptr<const Analysis>> ParseAnalysis(const Study& study);

// Its files are in HOME/studies/CONSORTIUM/. Every method can be interrupted and repeated, and ends
// with the thread's CallContext. Thread-safe.
class Consortium {
 public:
  // `id` is the tenant's identifier.
  Consortium(std::shared_ptr<Board> board, std::string id, std::filesystem::path home_directory);

  Board& GetBoard() const { return *board_; }
  const std::string& GetId() const { return id_; }
  const std::filesystem::path& GetHomeDirectory() const { return home_directory_; }
  const std::filesystem::path& GetDirectory() const { return directory_; }

  // Records the home's consent to the study with this digest, which is in hexadecimal.
  absl::StatusOr<Study> JoinStudy(const std::string& name, const std::string& digest) const;
  bool HasJoined(const std::string& name) const;
  // Fails with VERIFICATION_FAILED if the home has joined another study of that name.
  absl::StatusOr<Study> GetStudy(const std::string& name) const;

  // Contributes to the current round, and returns its number, or 0 if a fit needs no more. It
  // succeeds only if these records are in the total, or any closure will include them. They are as
  // for a job of Analysis::GetRecordPlan.
  absl::StatusOr<uint32_t> ContributeRecords(const Study& study,
                                             const std::shared_ptr<client::RecordSource>& records);
  absl::Status ContributeValues(const Study& study, std::span<const double> values);
  // Contributes to every round of a fit, and takes a holder's steps meanwhile.
  absl::StatusOr<StudyResult> FitModel(const Study& study,
                                       const std::shared_ptr<client::RecordSource>& records);

  // Takes the pending steps of a holder, and uploads the contributions that a restore of the
  // cluster has lost. An empty `study_name` means all studies, of which a failing one delays no
  // other.
  absl::Status Sync(const std::string& study_name, bool allows_overlap, SyncReport& report) const;

  // The part of Sync that concerns no study.
  absl::Status SyncGenerations(bool allows_overlap, SyncReport& report) const;

  absl::StatusOr<StudyStatus> GetStatus(const Study& study);
  // Without `waits`, an unfinished study gives DEADLINE_EXCEEDED at once.
  absl::StatusOr<StudyResult> GetResult(const Study& study, bool waits);

 private:
  // What the released rounds give.
  struct Progress {
    std::vector<Round> rounds;
    std::vector<Words> totals;
    std::optional<AnalysisResult> result;
  };

  absl::StatusOr<MemberKeys> LoadKeys() const { return MemberKeys::Load(home_directory_); }
  std::filesystem::path GetConsentPath(const std::string& name) const;
  std::filesystem::path GetContributionPath(const Study& study, uint32_t round) const;
  absl::StatusOr<uint32_t> FindMemberIndex(const Study& study, const MemberKeys& keys) const;
  absl::StatusOr<Progress> OpenRounds(const Study& study, const Analysis& analysis,
                                      const MemberKeys& keys);
  // Fails if the study was closed without this member, or has other records of it.
  // `unsaved_digest` is that of a message for round 1 that this home is about to save.
  absl::Status VerifyContribution(const Study& study, uint32_t member_index,
                                  const std::string& records_hmac,
                                  const std::optional<std::string>& unsaved_digest = {}) const;
  // `records_hmac` identifies the records behind `values`.
  absl::Status Contribute(const Study& study, const MemberKeys& keys, uint32_t round_number,
                          Words values, const std::string& records_hmac) const;
  absl::Status SyncStudy(const Study& study, const MemberKeys& keys, bool allows_overlap,
                         SyncReport& report) const;
  absl::Status RemoveDeletedStudies(const std::set<std::string>& listed_names) const;
  // Calls `poll` at growing intervals until it returns true. A timeout names whom `study` waits
  // for.
  absl::Status WaitUntil(const Study& study, const std::function<absl::StatusOr<bool>()>& poll);

  const std::shared_ptr<Board> board_;
  const std::string id_;
  const std::filesystem::path home_directory_;
  const std::filesystem::path directory_;

  std::mutex mutex_;
  // By set digest, the totals of the fit that was opened last.
  std::map<std::string, Words> fit_totals_;
};

}  // namespace keylease::studies
