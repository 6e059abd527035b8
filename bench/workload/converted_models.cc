#include "bench/workload/converted_models.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

namespace keylease::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kMaxRelativeChange = 0.001;

// `values` is a number or a nested array of them.
void PerturbValues(Json& values, std::mt19937_64& random) {
  if (values.is_array()) {
    for (Json& value : values) PerturbValues(value, random);
    return;
  }
  // They only shrink, so that the circuit's ranges still hold.
  values =
      values.get<double>() * std::uniform_real_distribution(1 - kMaxRelativeChange, 1.0)(random);
}

}  // namespace

WorkloadCircuit GetConvertedModel(const std::string& name) {
  static const std::map<std::string, std::string> kModels = {
#include "converted_models.inc"
  };
  return {.name = name, .json = kModels.at(name), .is_shared = true};
}

WorkloadCircuit MakePrivateModel(const std::string& name, std::mt19937_64& random) {
  Json circuit = Json::parse(GetConvertedModel(name).json);
  for (Json& node : circuit["nodes"]) {
    if (node.contains("entries")) {
      for (Json& entry : node["entries"]) PerturbValues(entry.back(), random);
    }
    if (!node.contains("trees")) continue;
    Json& trees = node["trees"];
    std::shuffle(trees.begin(), trees.end(), random);
    for (Json& tree : trees) PerturbValues(tree["leaves"], random);
  }
  return {name, circuit.dump()};
}

}  // namespace keylease::bench
