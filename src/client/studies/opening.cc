#include "client/studies/opening.h"

#include <fmt/format.h>

#include <mutex>

#include "base/status.h"
#include "client/parallel.h"
#include "client/studies/masks.h"

namespace keylease::studies {

absl::StatusOr<uint32_t> FindRecipientIndex(const Study& study, const MemberKeys& keys) {
  if (const auto index = keys.FindIndex(study.GetDefinition().recipients())) return *index;
  return MakeError(ErrorCode::kPermissionDenied,
                   fmt::format("this home is no recipient of study {}", study.GetName()));
}

absl::StatusOr<Words> OpenTotals(Board& board, const Study& study, const Round& round,
                                 const MemberKeys& keys) {
  constexpr size_t kBatchBytes = size_t{4} << 20;
  constexpr size_t kConcurrentCallCount = 3;
  KL_ASSIGN_OR_RETURN(const uint32_t recipient_index, FindRecipientIndex(study, keys));
  std::optional<std::vector<const Message*>> messages = round.FindListedContributions();
  if (!messages || !round.quorum || !round.IsReleased()) {
    return MakeError(ErrorCode::kFailedPrecondition, "the round has not been released");
  }
  for (const auto& [subkey_index, share] : round.shares) {
    if (ComputeShareDigest(share.body.share()) != round.quorum->share_digests[subkey_index]) {
      return MakeError(
          ErrorCode::kVerificationFailed,
          fmt::format("holder {} has released a share of study {} that the approvals do not name",
                      study.GetCommittee().GetHolder(share.body.sender_index()).name(),
                      study.GetName()));
    }
    messages->push_back(&share);
  }
  TotalsOpener opener(study, round.number,
                      ComputeSetDigest(study, round.number, round.quorum->contributors), keys,
                      recipient_index);
  std::mutex mutex;
  const size_t batch_size = std::max<size_t>(1, kBatchBytes / study.GetPayloadSize());
  const auto add_batch = [&](size_t batch_index) -> absl::Status {
    const size_t offset = batch_index * batch_size;
    const auto batch =
        std::span(*messages).subspan(offset, std::min(batch_size, messages->size() - offset));
    std::vector<std::string> paths;
    for (const Message* message : batch) paths.push_back(message->GetPath());
    KL_ASSIGN_OR_RETURN(auto payloads, board.ReadPayloads(study.GetName(), round.number, paths));
    payloads.resize(batch.size());
    const std::lock_guard lock(mutex);
    for (size_t index = 0; index < batch.size(); ++index) {
      KL_RETURN_IF_ERROR(opener.AddPayload(*batch[index], payloads[index]));
    }
    return absl::OkStatus();
  };
  KL_RETURN_IF_ERROR(client::RunInParallel((messages->size() + batch_size - 1) / batch_size,
                                           kConcurrentCallCount, add_batch));
  return std::move(opener).Finish();
}

}  // namespace keylease::studies
