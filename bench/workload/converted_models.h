// The circuits that bench/convert_national_models.py writes to bench/workload/models.
#pragma once

#include <random>
#include <string>

#include "bench/workload/workload.h"

namespace keylease::bench {

// `name` is the stem of one of those files.
WorkloadCircuit GetConvertedModel(const std::string& name);

// That model with its trees shuffled and each weight and leaf changed by up to 0.1%. It costs the
// same, but shares no plan, constant or check with another tenant's.
WorkloadCircuit MakePrivateModel(const std::string& name, std::mt19937_64& random);

}  // namespace keylease::bench
