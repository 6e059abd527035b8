#include "migration/retired_tuning.h"

namespace keylease::migration {

void RemoveRetiredTuning(google::protobuf::Map<std::string, std::string>& tuning) {
  for (const std::string name : {"constant_cost", "early_start", "eviction", "fetch_overlap",
                                 "parallel_stages", "spare_copy_threshold"}) {
    tuning.erase(name);
  }
  if (const auto entry = tuning.find("key_source");
      entry != tuning.end() && entry->second == "peer") {
    tuning.erase(entry);
  }
}

}  // namespace keylease::migration
