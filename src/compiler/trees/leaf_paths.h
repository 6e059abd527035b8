// The turns that lead to each leaf, without those that a later turn on the same feature implies.
#pragma once

#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "compiler/trees/forest.h"

namespace keylease::compiler {

// The index of a comparison, and whether a path goes right there.
using Turn = std::pair<uint32_t, bool>;
using Path = std::vector<Turn>;

// Appends `turn`, and removes the turns that it implies.
Path ExtendPath(const Forest& forest, Path path, const Turn& turn);

// Calls visit(path, value) for each leaf of the subtree until it returns false. `path` leads to the
// subtree.
bool VisitLeaves(const Forest& forest, const ForestTree& tree, size_t index, const Path& path,
                 const std::function<bool(const Path&, double)>& visit);

// Of the longest such path.
size_t CountMaxTurns(const Forest& forest);

// Returns a forest with the same outputs. If a few leaves are below a height of 2^k - 1, for which
// columns take one level less, each becomes a tree of its own with only the turns of its path.
Forest ShortenTrees(const Forest& forest);

}  // namespace keylease::compiler
