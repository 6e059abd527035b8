#include "client/studies/history.h"

#include <algorithm>
#include <ranges>

#include "base/digest.h"
#include "client/studies/masks.h"

namespace keylease::studies {

History::History(std::span<const Message> messages) {
  std::map<std::string, Node> waiting;
  for (const Message& message : messages) {
    v1::HistoryEntry entry;
    if (!message.body.has_history_entry() || !entry.ParseFromString(message.body.history_entry())) {
      continue;
    }
    waiting.try_emplace(ComputeDigest(message.body.history_entry()), Node{message, entry});
  }
  std::multimap<std::string, std::string> children;
  std::map<std::string, int> missing_parent_counts;
  for (const auto& [digest, node] : waiting) {
    for (const std::string& parent : node.entry.parent_digests()) children.emplace(parent, digest);
    missing_parent_counts[digest] = node.entry.parent_digests_size();
    if (node.entry.parent_digests().empty()) ordered_digests_.push_back(digest);
  }
  for (size_t index = 0; index < ordered_digests_.size(); ++index) {
    const auto [begin, end] = children.equal_range(ordered_digests_[index]);
    nodes_.insert(waiting.extract(ordered_digests_[index]));
    for (auto child = begin; child != end; ++child) {
      if (--missing_parent_counts[child->second] == 0) ordered_digests_.push_back(child->second);
    }
  }
}

const v1::HistoryEntry* History::FindEntry(const std::string& digest) const {
  const auto node = nodes_.find(digest);
  return node == nodes_.end() ? nullptr : &node->second.entry;
}

std::set<std::string> History::ListAncestors(const v1::HistoryEntry& entry) const {
  std::set<std::string> digests(entry.parent_digests().begin(), entry.parent_digests().end());
  for (const std::string& digest : std::views::reverse(ordered_digests_)) {
    if (!digests.contains(digest)) continue;
    const auto& parents = nodes_.at(digest).entry.parent_digests();
    digests.insert(parents.begin(), parents.end());
  }
  return digests;
}

std::set<std::string> History::ListOrderedEntries(const std::string& digest) const {
  std::set<std::string> descendants = {digest};
  for (const std::string& other : ordered_digests_) {
    if (std::ranges::any_of(
            nodes_.at(other).entry.parent_digests(),
            [&](const std::string& parent) { return descendants.contains(parent); })) {
      descendants.insert(other);
    }
  }
  descendants.merge(ListAncestors(nodes_.at(digest).entry));
  return descendants;
}

std::set<std::string> History::ListHeads() const {
  std::set<std::string> heads(ordered_digests_.begin(), ordered_digests_.end());
  for (const auto& [digest, node] : nodes_) {
    for (const std::string& parent : node.entry.parent_digests()) heads.erase(parent);
  }
  return heads;
}

v1::HistoryEntry History::PlaceEntry(v1::HistoryEntry entry) const {
  for (const std::string& digest : std::views::reverse(ordered_digests_)) {
    const v1::HistoryEntry& other = nodes_.at(digest).entry;
    if (other.set_digest() != entry.set_digest()) continue;
    *entry.mutable_parent_digests() = other.parent_digests();
    if (ComputeDigest(entry.SerializeAsString()) == digest &&
        ListOrderedEntries(digest).size() == nodes_.size()) {
      return entry;
    }
  }
  const std::set<std::string> heads = ListHeads();
  entry.mutable_parent_digests()->Assign(heads.begin(), heads.end());
  return entry;
}

std::vector<std::string> History::ListPlacements(
    v1::HistoryEntry entry, const std::set<std::string>& candidate_digests) const {
  std::vector<std::string> digests;
  for (const std::string& digest : ordered_digests_) {
    if (!candidate_digests.contains(digest)) continue;
    *entry.mutable_parent_digests() = nodes_.at(digest).entry.parent_digests();
    if (ComputeDigest(entry.SerializeAsString()) == digest) digests.push_back(digest);
  }
  return digests;
}

std::vector<std::string> History::FindExposedGroup(const v1::HistoryEntry& entry) const {
  std::vector<const v1::HistoryEntry*> entries = {&entry};
  for (const std::string& digest : ListAncestors(entry)) entries.push_back(FindEntry(digest));
  // By member key, the indexes of its entries.
  std::map<std::string, std::vector<size_t>> memberships;
  for (size_t index = 0; index < entries.size(); ++index) {
    for (const std::string& key : entries[index]->member_keys()) memberships[key].push_back(index);
  }
  std::map<std::vector<size_t>, std::vector<std::string>> groups;
  for (const auto& [key, indexes] : memberships) groups[indexes].push_back(key);
  std::vector<std::string> smallest;
  for (const auto& [indexes, keys] : groups) {
    const bool is_exposed = std::ranges::any_of(
        indexes, [&](size_t index) { return keys.size() < entries[index]->min_members(); });
    if (is_exposed && (smallest.empty() || keys.size() < smallest.size())) smallest = keys;
  }
  return smallest;
}

v1::HistoryEntry MakeHistoryEntry(const Study& study, uint32_t round,
                                  const v1::ContributorSet& set) {
  v1::HistoryEntry entry;
  entry.set_study_name(study.GetName());
  entry.set_study_digest(study.GetDigest());
  entry.set_set_digest(ComputeSetDigest(study, round, set));
  entry.set_min_members(study.GetDefinition().min_members());
  for (const v1::ContributorSet::Entry& contributor : set.entries()) {
    entry.add_member_keys(
        study.GetDefinition().members(static_cast<int>(contributor.member_index())).signing_key());
  }
  std::sort(entry.mutable_member_keys()->begin(), entry.mutable_member_keys()->end());
  return entry;
}

bool IsCoveredBy(const v1::HistoryEntry& entry, const v1::HistoryEntry& approved) {
  return entry.min_members() <= approved.min_members() &&
         std::ranges::equal(entry.member_keys(), approved.member_keys());
}

}  // namespace keylease::studies
