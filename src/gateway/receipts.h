// Receipts of job parts, which a tenant carries from one call and gateway to another.
#pragma once

#include <string_view>

#include "keylease/v1/common.pb.h"

namespace keylease::gateway {

// `key` is the receipt key of the tenant's cell.
v1::ObjectReference SignReceipt(std::string_view key, v1::ObjectReference object);

// Whether SignReceipt has returned `receipt` for `key`.
bool IsReceiptAuthentic(std::string_view key, const v1::ObjectReference& receipt);

}  // namespace keylease::gateway
