// What a study's stored message refers to, according to its name (tenancy/study_messages.h).
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace keylease::deployment {

bool IsStudyPayload(std::string_view name);

struct PayloadReference {
  std::string study_name;
  std::string payload_name;
  // Only for a contribution: the closure of its round, after which the round may depend on it.
  std::string closure_name;
};

// Returns nothing unless `name` is that of a contribution or a share. Only they have payloads.
std::optional<PayloadReference> FindPayloadReference(std::string_view name);

}  // namespace keylease::deployment
