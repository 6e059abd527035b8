// The contributor sets that a consortium's holders have approved, and the rule against subtracting
// their totals.
//
// An entry names its predecessors by digest. A holder approves an entry only if it precedes or
// follows every entry that this holder has approved before. Two quorums share an honest holder, so
// all released sets are in one order, and the approvers of the last have seen them all.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "tenancy/study_messages.h"

namespace keylease::studies {

class History {
 public:
  // Ignores other messages, and entries that lack an ancestor.
  explicit History(std::span<const Message> messages);

  // These take the digest of a serialized entry. The first returns null for an unknown one.
  const v1::HistoryEntry* FindEntry(const std::string& digest) const;
  const Message& GetMessage(const std::string& digest) const { return nodes_.at(digest).message; }
  std::set<std::string> ListAncestors(const v1::HistoryEntry& entry) const;

  // The entries without a successor.
  std::set<std::string> ListHeads() const;

  // Returns `entry` with parents by which it precedes or follows every known entry: those of the
  // latest such entry of its set, or else the heads.
  v1::HistoryEntry PlaceEntry(v1::HistoryEntry entry) const;

  // Those of `candidate_digests` that are `entry` at some position, each after its ancestors.
  std::vector<std::string> ListPlacements(v1::HistoryEntry entry,
                                          const std::set<std::string>& candidate_digests) const;
  // The entry itself, its ancestors and its descendants.
  std::set<std::string> ListOrderedEntries(const std::string& digest) const;

  // Groups the members by which of `entry` and its ancestors contain them. Every combination of
  // those totals is one of the groups' totals. Returns the keys of the smallest group that is below
  // the `min_members` of one of its entries, or nothing.
  std::vector<std::string> FindExposedGroup(const v1::HistoryEntry& entry) const;

 private:
  struct Node {
    Message message;
    v1::HistoryEntry entry;
  };

  std::map<std::string, Node> nodes_;
  // Each follows its parents.
  std::vector<std::string> ordered_digests_;
};

// Without parents.
v1::HistoryEntry MakeHistoryEntry(const Study& study, uint32_t round,
                                  const v1::ContributorSet& set);

// Whether the totals of `entry` allow no combination that those of `approved` do not.
bool IsCoveredBy(const v1::HistoryEntry& entry, const v1::HistoryEntry& approved);

}  // namespace keylease::studies
