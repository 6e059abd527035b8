// Upload tokens of job parts, which a tenant carries from one call and gateway to another.
#pragma once

#include <string_view>

#include "keylease/v1/common.pb.h"

namespace keylease::gateway {

// `key` is the upload token key of the tenant's shard.
v1::ObjectReference SignUploadToken(std::string_view key, v1::ObjectReference object);

// Whether SignUploadToken has returned `upload_token` for `key`.
bool IsUploadTokenAuthentic(std::string_view key, const v1::ObjectReference& upload_token);

}  // namespace keylease::gateway
