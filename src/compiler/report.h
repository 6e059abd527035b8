// Descriptions of a plan for `keylease circuit compile`.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "ckks/ring/parameters.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// The packed size of `key_count` chain keys on all limbs.
uint64_t GetWholeKeyBytes(const ckks::Parameters& parameters, size_t key_count);

// Layout, stages, keys, bytes and the sources of error. Ends with a newline.
std::string FormatPlanText(const ckks::Parameters& parameters, const v1::Plan& plan);

// The same as an object with `error_bound`, `key_bytes`, `keys`, `stages`, `inputs` and `outputs`.
nlohmann::json FormatPlanJson(const ckks::Parameters& parameters, const v1::Plan& plan);

// The stages and the values between them, in Graphviz's DOT language.
std::string FormatPlanGraph(const ckks::Parameters& parameters, const v1::Plan& plan);

}  // namespace keylease::compiler
