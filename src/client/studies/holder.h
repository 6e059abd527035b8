// A key holder's steps: it deals and confirms subkeys, approves contributor sets, and releases
// shares. tests/models/study_approvals.pml models the approvals of one generation.
//
// A holder confirms a generation only after it has logged the history that enough holders of the
// preceding one have handed over, and those approve no further study. So its log has every set that
// any earlier generation can release. No other log approves or hands over for that generation.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "client/studies/approval_log.h"
#include "client/studies/history.h"
#include "client/studies/member.h"
#include "client/studies/round.h"

namespace keylease::studies {

struct SyncReport {
  // One line for each step that was taken.
  std::vector<std::string> steps;
  // By study name, why this holder does not approve it.
  std::map<std::string, std::string> refusals;
  // The consortia with a generation that this holder confirms only with `allows_overlap`.
  std::set<std::string> consortia_awaiting_consent;
};

// Each step can be interrupted and repeated. The arguments must outlive it.
class Holder {
 public:
  // `directory` has the approval log.
  Holder(Board& board, const MemberKeys& keys, const std::filesystem::path& directory,
         SyncReport& report)
      : board_(board), keys_(keys), directory_(directory), report_(report) {}

  // These do nothing unless the keys are those of a holder.
  // With `allows_overlap`, it confirms a roster that may not be its predecessor's only successor.
  absl::Status SyncGeneration(GenerationSetup setup, bool allows_overlap);
  // Uploads the logged history entries that the board has lost, for holders that never had them.
  absl::Status SyncHistory(const std::vector<GenerationSetup>& setups);
  // `rounds` are from LoadRounds.
  absl::Status SyncStudy(const Study& study, const std::vector<Round>& rounds, bool allows_overlap);

 private:
  enum class Outcome { kDone, kApproved, kPlaced, kForked };

  absl::Status PutMessage(v1::StudyMessage body, std::string payload = "");
  // As a holder of the predecessor, names the heads of the log for this successor and no other.
  absl::Status HandOverLog(const GenerationSetup& setup);
  // Logs the ancestors of the handovers, together with `confirmation` as the record of that.
  // Returns false if too few are on the board.
  absl::StatusOr<bool> LogHandovers(const GenerationSetup& setup, const Message& confirmation,
                                    ApprovalLog& log);
  // Completes a log whose holder has confirmed the generation from another home, or with an earlier
  // release.
  absl::Status RequireHandovers(const Committee& committee, std::span<const Message> deals,
                                uint32_t holder_index, ApprovalLog& log);
  absl::Status ApproveRound(const Study& study, const Round& round, uint32_t holder_index,
                            bool allows_overlap, ApprovalLog& log);
  // Approves the round's entry if the board has a usable one. Otherwise it uploads a new one, or
  // without `may_place` returns kForked.
  absl::StatusOr<Outcome> ApproveOrPlaceEntry(const Study& study, const Round& round,
                                              uint32_t holder_index, bool allows_overlap,
                                              bool may_place, ApprovalLog& log);
  // Uploads the entries that only the log has, and returns the messages of both.
  absl::StatusOr<std::vector<Message>> ExchangeHistory(const Committee& committee,
                                                       uint32_t holder_index,
                                                       const ApprovalLog& log);
  absl::Status RefuseRound(const Study& study, const Round& round, uint32_t holder_index,
                           v1::RefusalReason reason);
  // Uploads the logged approvals that a crash or a restore has kept from the board.
  absl::Status UploadLoggedApprovals(const Study& study, const Round& round,
                                     const ApprovalLog& log);
  absl::Status ReleaseShares(const Study& study, const Round& round, uint32_t holder_index);
  void AddStep(std::string_view action, const Study& study, const Round& round);

  Board& board_;
  const MemberKeys& keys_;
  const std::filesystem::path& directory_;
  SyncReport& report_;
};

}  // namespace keylease::studies
