// The gateway's calls for a consortium's studies. Messages are immutable objects in the tenant's
// home groups, so the coordinator keeps only their audit events.
#pragma once

#include "gateway/call.h"
#include "keylease/v1/study_calls.pb.h"

namespace keylease::gateway {

Task<absl::StatusOr<v1::PutStudyMessageResponse>> PutStudyMessage(
    Call& call, v1::PutStudyMessageRequest request);
Task<absl::StatusOr<v1::ListStudyMessagesResponse>> ListStudyMessages(
    Call& call, v1::ListStudyMessagesRequest request);
Task<absl::StatusOr<v1::ReadStudyPayloadsResponse>> ReadStudyPayloads(
    Call& call, v1::ReadStudyPayloadsRequest request);
Task<absl::StatusOr<v1::DeleteStudyResponse>> DeleteStudy(Call& call,
                                                          v1::DeleteStudyRequest request);

}  // namespace keylease::gateway
