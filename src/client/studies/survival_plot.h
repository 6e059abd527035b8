// Draws Kaplan-Meier curves.
#pragma once

#include <string>

#include "client/studies/analysis.h"

namespace keylease::studies {

// Returns an SVG image with each group's curve and its confidence band. Fails with INVALID_ARGUMENT
// for the table of another analysis.
absl::StatusOr<std::string> DrawSurvivalPlot(const ResultTable& table);

}  // namespace keylease::studies
