// The tuning entries of releases before 0.4.0 that have no effect any more.
#pragma once

#include <google/protobuf/map.h>

#include <string>

namespace keylease::migration {

// For the `tuning` of a stored node configuration or benchmark scenario.
void RemoveRetiredTuning(google::protobuf::Map<std::string, std::string>& tuning);

}  // namespace keylease::migration
