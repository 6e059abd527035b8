// A result that its owner has signed, and encrypted to one recipient.
#pragma once

#include <string>
#include <string_view>

#include "client/studies/member.h"

namespace keylease::studies {

inline constexpr size_t kMaxDeliveredBytes = size_t{1} << 30;

// Returns the content of a DELIVERY file. The signature covers the recipient and all of `content`,
// so a recipient cannot pass it on as a delivery to someone else.
absl::StatusOr<std::string> SealDelivery(const MemberKeys& sender,
                                         const v1::MemberIdentity& recipient,
                                         const v1::Delivery::Content& content);

// Fails with VERIFICATION_FAILED unless `sender` has delivered exactly this to `recipient`.
absl::StatusOr<v1::Delivery::Content> OpenDelivery(const MemberKeys& recipient,
                                                   const v1::MemberIdentity& sender,
                                                   std::string_view file_content);

}  // namespace keylease::studies
