#include "net/zone_spread.h"

#include <algorithm>
#include <map>

namespace keylease {

bool KeepsZoneSpread(const std::vector<v1::NodeDescription>& nodes,
                     const google::protobuf::RepeatedPtrField<std::string>& member_names,
                     const std::string& lost_name, const v1::NodeDescription& spare) {
  int max_count = (member_names.size() - 1) / 2;
  int spare_zone_count = 1;
  std::map<std::string, int> counts_by_zone;
  for (const v1::NodeDescription& node : nodes) {
    if (node.zone().empty() || std::ranges::count(member_names, node.name()) == 0) continue;
    max_count = std::max(max_count, ++counts_by_zone[node.zone()]);
    if (node.zone() == spare.zone() && node.name() != lost_name) ++spare_zone_count;
  }
  return spare_zone_count <= max_count;
}

}  // namespace keylease
