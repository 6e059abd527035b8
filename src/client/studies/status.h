// Whom a study waits for.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/studies/round.h"

namespace keylease::studies {

struct StudyStatus {
  // "contributing", "approving", "releasing" or "released".
  std::string state;
  uint32_t round = 1;
  // Those of a closed round are the ones that count.
  std::vector<std::string> contributors;
  // The members or holders whose step would advance the round.
  std::vector<std::string> waiting_for;
  // By holder, why it does not approve.
  std::map<std::string, std::string> refusals;
  // All of that in one sentence, as in "round 1 waits for 2 more approvals, from north, south".
  std::string description;
};

// `rounds` is not empty, and ends with the current one.
StudyStatus DescribeRounds(const Study& study, const std::vector<Round>& rounds);

std::string_view DescribeRefusal(v1::RefusalReason reason);

}  // namespace keylease::studies
