#include "store/client/quorum_operations.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "base/digest.h"
#include "runtime/combinators.h"
#include "store/client/abstention.h"

namespace keylease::store {
namespace {

// The latest reply of each slot.
using Replies = std::array<std::optional<Reply>, kReplicaCount>;

absl::Status GetChangeStatus(const Reply& reply, int index) {
  const auto& errors = reply.response.change_errors();
  return reply.status.ok() && index < errors.size() ? FromErrorProto(errors[index]) : reply.status;
}

// Returns the outcome of change `index` if `replies` decide it.
std::optional<absl::Status> DecideChange(QuorumCall& call, const Replies& replies, int index) {
  SlotSet stored_slots;
  std::set<absl::StatusCode> refusal_codes;
  for (const std::optional<Reply>& reply : replies) {
    if (!reply) continue;
    absl::Status status = GetChangeStatus(*reply, index);
    stored_slots[reply->slot] = status.ok();
    if (status.ok()) continue;
    if (HasErrorCode(status, ErrorCode::kDeleted)) return status;
    const bool is_refusal = HasErrorCode(status, ErrorCode::kAlreadyExists) ||
                            HasErrorCode(status, ErrorCode::kDiskFull);
    if (is_refusal && !refusal_codes.insert(status.code()).second) return status;
  }
  return call.ConfirmCopies(stored_slots) ? std::optional(absl::OkStatus()) : std::nullopt;
}

// Merges the pages of a scan.
class PageMerger {
 public:
  PageMerger(ReplicaGroup& group, QuorumCall& call, size_t required_copy_count,
             Duration conflict_timeout)
      : group_(group),
        call_(call),
        request_(call.GetHeader().scan()),
        required_copy_count_(required_copy_count),
        conflict_timeout_(conflict_timeout) {}

  // Returns nothing until the pages decide every name.
  std::optional<ScanResult> AddPage(size_t slot, uint64_t epoch, v1::StorePage page) {
    const auto is_intact = [](const v1::NameRange& range) { return VerifyTombstone(range).ok(); };
    if (epoch < epoch_ || !std::ranges::all_of(page.tombstones(), is_intact)) return {};
    if (std::exchange(epoch_, epoch) < epoch) pages_ = {};
    const bool is_retry = pages_[slot].has_value();
    pages_[slot] = std::move(page);
    return MergePages(slot, is_retry);
  }

  // `slot` has responded last.
  std::optional<ScanResult> MergePages(size_t slot, bool is_retry) {
    if (std::ranges::count(pages_, false, &std::optional<v1::StorePage>::has_value) > 1) return {};
    ScanResult result{.end = request_.range().end()};
    if (request_.is_digest_only()) {
      const std::string& digest = pages_[slot]->range_digest();
      const auto has_digest = [&](const auto& other) {
        return other && other->range_digest() == digest;
      };
      if (std::ranges::count_if(pages_, has_digest) > 1) result.range_digest = digest;
      return result;
    }
    for (const auto& [name, versions] : CollectVersions(result)) {
      if (ResolveName(versions, result.objects)) continue;
      // The third replica usually decides, so a repair is requested only once that has failed.
      if (is_retry) group_.GetChannel(slot).RequestRepair(std::string(name));
      absl::Status conflict = CheckNoConflict(name, versions);
      if (conflict.ok()) return std::nullopt;
      result.undecided_names.emplace(name, std::move(conflict));
    }
    const auto may_be_decided = [](const auto& entry) { return IsRetryable(entry.second); };
    if (std::ranges::none_of(result.undecided_names, may_be_decided)) return result;
    const TimePoint now = group_.GetRuntime().GetTime();
    if (!conflict_deadline_) conflict_deadline_ = now + conflict_timeout_;
    return now >= *conflict_deadline_ ? std::optional(std::move(result)) : std::nullopt;
  }

 private:
  using Versions = std::array<const v1::StoredObject*, kReplicaCount>;

  // Returns the undeleted names that all pages cover. Sets `end` and `tombstones` of `result`.
  std::map<std::string_view, Versions> CollectVersions(ScanResult& result) const {
    std::map<std::string_view, Versions> versions_by_name;
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      if (!pages_[slot]) continue;
      result.end = std::min(result.end, pages_[slot]->end());
      for (const v1::StoredObject& object : pages_[slot]->objects()) {
        versions_by_name[object.name()][slot] = &object;
      }
    }
    versions_by_name.erase(versions_by_name.lower_bound(result.end), versions_by_name.end());
    for (const std::optional<v1::StorePage>& page : pages_) {
      if (!page) continue;
      for (const v1::NameRange& tombstone : page->tombstones()) {
        if (tombstone.begin() < result.end)
          result.tombstones.emplace(tombstone.begin(), tombstone.end());
        versions_by_name.erase(versions_by_name.lower_bound(tombstone.begin()),
                               versions_by_name.lower_bound(tombstone.end()));
      }
    }
    return versions_by_name;
  }

  // Fails if no two of several versions are equal.
  static absl::Status CheckNoConflict(std::string_view name, const Versions& versions) {
    std::set<std::string_view> digests;
    bool has_abstention = false;
    for (const v1::StoredObject* version : versions) {
      if (version == nullptr) continue;
      if (!digests.insert(version->digest()).second) return absl::OkStatus();
      has_abstention |= IsAbstention(*version);
    }
    if (has_abstention) {
      return MakeObjectError(ErrorCode::kDataLoss, name,
                             "has two versions, and the store that knew the valid one has lost "
                             "its disk; delete or replace what it belongs to");
    }
    if (digests.size() < 2) return absl::OkStatus();
    return MakeObjectError(ErrorCode::kUnavailable, name,
                           "has several versions, between which the stores can decide only while "
                           "all three of the group are in sync");
  }

  // Appends the object, if it exists, and returns whether the name is decided.
  bool ResolveName(const Versions& versions, std::vector<Object>& objects) const {
    std::map<std::string_view, std::vector<size_t>> slots_by_digest;
    size_t absent_count = 0;
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      if (versions[slot] != nullptr) {
        slots_by_digest[versions[slot]->digest()].push_back(slot);
      } else if (pages_[slot]) {
        ++absent_count;
      }
    }
    if (absent_count >= kQuorumSize) return true;
    const size_t required_count = slots_by_digest.size() > 1 ? kQuorumSize : required_copy_count_;
    for (const auto& [digest, slots] : slots_by_digest) {
      if (slots.size() < required_count || IsAbstention(*versions[slots.front()])) continue;
      SlotSet slot_set;
      for (const size_t slot : slots) slot_set.set(slot);
      if (required_copy_count_ > 1 && !call_.ConfirmCopies(slot_set)) continue;
      for (const size_t slot : slots) {
        const v1::StoredObject& stored = *versions[slot];
        const bool has_content =
            request_.include_content() && stored.size() <= kMaxListedContentSize;
        if (has_content && ComputeDigest(stored.content()) != stored.digest()) {
          group_.GetChannel(slot).RequestRepair(stored.name());
          continue;
        }
        objects.push_back(
            {MakeReference(group_.GetDescription().index(), stored), stored.content()});
        return true;
      }
    }
    return false;
  }

  ReplicaGroup& group_;
  QuorumCall& call_;
  const v1::ScanRequest& request_;
  const size_t required_copy_count_;
  const Duration conflict_timeout_;
  std::optional<TimePoint> conflict_deadline_;
  // Of all of `pages_`.
  uint64_t epoch_ = 0;
  std::array<std::optional<v1::StorePage>, kReplicaCount> pages_;
};

}  // namespace

Task<std::vector<absl::Status>> WriteToQuorum(ReplicaGroup& group, QuorumCall::Request request,
                                              Duration timeout) {
  const int change_count = request.header.write().changes_size();
  std::vector<absl::Status> statuses(change_count);
  std::vector<int> undecided_indexes(change_count);
  std::iota(undecided_indexes.begin(), undecided_indexes.end(), 0);
  QuorumCall call(group, std::move(request), timeout);
  Replies replies;
  while (!undecided_indexes.empty()) {
    absl::StatusOr<Reply> reply = co_await call.WaitForReply();
    if (reply.ok() && !reply->is_permit_update) {
      // A complete acknowledgment is repeated only if another one contradicts it.
      const size_t slot = reply->slot;
      call.SetRetryExempt(slot, reply->status.ok() && reply->response.is_serving() &&
                                    reply->response.change_errors().empty());
      for (size_t other_slot = 0; other_slot < kReplicaCount; ++other_slot) {
        if (!call.AreInconsistent(slot, other_slot)) continue;
        call.SetRetryExempt(slot, false);
        call.SetRetryExempt(other_slot, false);
      }
      replies[slot] = std::move(*reply);
    }
    std::erase_if(undecided_indexes, [&](int index) {
      const auto status = reply.ok() ? DecideChange(call, replies, index) : reply.status();
      if (status) statuses[index] = *status;
      return status.has_value();
    });
  }
  co_return statuses;
}

Task<absl::StatusOr<Buffer>> ReadFromAnyReplica(ReplicaGroup& group, QuorumCall::Request request,
                                                Duration timeout, RangeVerifier verify) {
  enum class Copy { kUnknown, kAbsent, kCorrupt };
  std::array<Copy, kReplicaCount> copies{};
  // Of the replies that `copies` reflects.
  uint64_t epoch = 0;
  const auto verifier = std::make_shared<RangeVerifier>(std::move(verify));
  QuorumCall call(group, std::move(request), timeout);
  const v1::ReadObjectRequest& read = call.GetHeader().read();
  while (true) {
    KL_CO_ASSIGN_OR_RETURN(const Reply reply, co_await call.WaitForReply());
    if (HasErrorCode(reply.status, ErrorCode::kDeleted)) co_return reply.status;
    if (reply.status.ok()) {
      // Verified bytes are right even if the replica is still catching up.
      const bool is_verified = reply.payload.GetSize() == read.length() &&
                               co_await ProcessBytes(group.GetRuntime(), read.length(),
                                                     [verifier, bytes = reply.payload] {
                                                       return (*verifier)(bytes.GetView());
                                                     });
      if (is_verified) co_return reply.payload;
      group.GetChannel(reply.slot).RequestRepair(read.name());
    }
    copies[reply.slot] = Copy::kUnknown;
    if (!reply.response.is_serving() || reply.response.epoch() < epoch) continue;
    if (std::exchange(epoch, reply.response.epoch()) < reply.response.epoch()) copies = {};
    if (reply.status.ok() || HasErrorCode(reply.status, ErrorCode::kDataLoss)) {
      copies[reply.slot] = Copy::kCorrupt;
    } else if (HasErrorCode(reply.status, ErrorCode::kNotFound)) {
      copies[reply.slot] = Copy::kAbsent;
    }
    if (static_cast<size_t>(std::ranges::count(copies, Copy::kAbsent)) >= kQuorumSize) {
      co_return MakeNotFoundError(read.name());
    }
    if (std::ranges::count(copies, Copy::kUnknown) == 0) {
      co_return MakeObjectError(ErrorCode::kDataLoss, read.name(),
                                "fails verification on every replica that has it");
    }
  }
}

Task<absl::StatusOr<ScanResult>> ScanQuorum(ReplicaGroup& group, QuorumCall::Request request,
                                            Duration timeout, size_t required_copy_count) {
  QuorumCall call(group, std::move(request), timeout);
  PageMerger merger(group, call, required_copy_count, timeout / 2);
  while (true) {
    KL_CO_ASSIGN_OR_RETURN(Reply reply, co_await call.WaitForReply());
    std::optional<ScanResult> result;
    if (reply.is_permit_update) {
      result = merger.MergePages(reply.slot, /*is_retry=*/false);
    } else if (reply.status.ok() && reply.response.is_serving()) {
      result = merger.AddPage(reply.slot, reply.response.epoch(),
                              std::move(*reply.response.mutable_page()));
    }
    if (result) co_return *std::move(result);
  }
}

}  // namespace keylease::store
