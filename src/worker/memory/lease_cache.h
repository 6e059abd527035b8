// The bookkeeping of one of a worker's memory budgets.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "absl/functional/function_ref.h"
#include "absl/strings/string_view.h"

namespace keylease::worker {

// Decides what is charged, pinned and evicted. It holds no payload: the caller frees and loads the
// bytes as each Reservation says. The worker and the simulator share it.
//
// An entry is a sequence of segments of which a prefix is charged; its depth is the length of that
// prefix. For a key the depth is the limb count. Encoded constants and intermediates are entries
// of depth 1. The charged bytes never exceed the budget. Demoted entries are evicted first, and
// then those of the lowest value, and then the least recently used, each down to its leased depth.
//
// An expandable entry, which is a key under KeyStorage::kAuto, can also have an expansion: a
// shorter or equal prefix that is charged a second time. Expansions only save compute time, so they
// occupy memory that no recently used segment needs, and are evicted before any segment. See
// journal/decisions/automatic-key-storage.md.
//
// Not thread-safe.
class LeaseCache {
 public:
  using LeaseId = uint64_t;
  using TimePoint = std::chrono::steady_clock::time_point;

  // An entry is expanded at this many uses since it was loaded or lost an expansion. Earlier, the
  // cost of writing the expansion would exceed the time that it has been shown to save.
  static constexpr uint32_t kMinExpansionUseCount = 4;
  // A segment that is unused for this long may be evicted for an expansion.
  static constexpr std::chrono::seconds kIdleTimeout{60};
  // No lease is expanded for this long after a reservation has failed, or has evicted a segment
  // that was not idle. The expansions then become unleased, and the next reservations evict them.
  static constexpr std::chrono::seconds kPressureDuration{10};

  // Asks for an entry to depth `prefix_bytes.size()`. `prefix_bytes[i]` is the size at depth i + 1
  // and must be the same in every request for `id`. The request refers to the caller's memory.
  struct Request {
    absl::string_view id;
    std::span<const uint64_t> prefix_bytes;
    bool is_expandable = false;
  };

  // Whether a reservation is evidence of future use.
  enum class Purpose {
    kUse,  // A task or a prefetch.
    kPin,  // Pins the entries without making them more likely to stay.
  };

  // The entry is now charged to `depth`. Zero means that it is gone.
  struct Eviction {
    std::string id;
    uint32_t depth = 0;
    uint32_t expansion_depth = 0;
  };

  struct Reservation {
    LeaseId lease_id = 0;
    // The caller frees these before it allocates.
    std::vector<Eviction> evictions;
  };

  // What would be evicted next.
  struct Candidate {
    const std::string& id;
    bool is_expansion = false;
    bool is_demoted = false;
  };
  using EvictionPredicate = absl::FunctionRef<bool(const Candidate&)>;

  // Without `get_value`, all entries have the same value.
  using ValueFunction = std::function<double(const std::string& id)>;
  explicit LeaseCache(uint64_t budget_bytes, ValueFunction get_value = nullptr);

  // Whether Reserve would succeed. Lets a caller reserve in two caches or in neither.
  bool CanReserve(std::span<const Request> requests, uint64_t scratch_bytes) const;

  // By how much the budget would have to grow for that.
  uint64_t GetMissingBytes(std::span<const Request> requests, uint64_t scratch_bytes) const;

  // Charges and pins every request, plus `scratch_bytes` that belong to the lease alone, evicting
  // unleased segments as needed. Returns nullopt and changes nothing if that cannot fit now.
  // The ids in `requests` must be distinct.
  std::optional<Reservation> Reserve(std::span<const Request> requests, uint64_t scratch_bytes,
                                     Purpose purpose, TimePoint now);

  // Charges and pins the expansions of all expandable entries of the lease, to the lease's depths,
  // and returns what that evicts. Returns nullopt if they are not worth their memory now. Call it
  // at most once for a lease. New expansions leave `reserved_bytes` of the budget uncharged.
  std::optional<std::vector<Eviction>> ExpandLease(LeaseId lease_id, TimePoint now,
                                                   uint64_t reserved_bytes = 0);
  // Has the effect of a failed reservation on expansions.
  void RecordPressure(TimePoint now) { pressure_end_time_ = now + kPressureDuration; }

  // Frees the lease's scratch bytes. Its entries stay charged until they are evicted.
  void Release(LeaseId lease_id);

  // Uncharges the unleased segments beyond `depth`, for example after a failed transfer, and
  // returns the depth that remains charged.
  uint32_t Trim(const std::string& id, uint32_t depth);

  // Makes the entry the first to be evicted, until it is used again.
  void Demote(const std::string& id);

  // `budget_bytes` must cover the leased bytes. The caller frees what is returned.
  std::vector<Eviction> SetBudget(uint64_t budget_bytes, TimePoint now);

  // Evicts in the usual order, until `should_evict` refuses. The caller frees what is returned.
  std::vector<Eviction> EvictWhile(EvictionPredicate should_evict, TimePoint now);

  // Zero for an unknown id.
  uint32_t GetDepth(const std::string& id) const;

  uint64_t GetChargedBytes() const { return charged_bytes_; }
  uint64_t GetLeasedBytes() const { return leased_bytes_; }
  uint64_t GetUnleasedBytes() const { return budget_bytes_ - leased_bytes_; }
  uint64_t GetPeakBytes() const { return peak_bytes_; }

 private:
  struct Segment {
    uint64_t prefix_bytes = 0;
    // Leases that reach at least this segment.
    uint32_t lease_count = 0;
    // The expanded ones among them.
    uint32_t expansion_lease_count = 0;
    TimePoint last_use_time = TimePoint::min();
  };

  struct Entry {
    std::vector<Segment> segments;
    uint32_t leased_depth = 0;
    uint32_t expansion_depth = 0;
    uint32_t leased_expansion_depth = 0;
    // Since it was loaded or lost an expansion.
    uint64_t use_count = 0;
    uint64_t last_use = 0;
    bool is_demoted = false;
    bool is_expandable = false;
  };

  struct Lease {
    std::vector<std::pair<Entry*, uint32_t>> entry_depths;
    uint64_t scratch_bytes = 0;
    bool is_expanded = false;
  };

  static uint64_t GetPrefixBytes(const Entry& entry, size_t depth);
  static bool IsIdle(const Segment& segment, TimePoint now);
  Entry& PinEntry(const Request& request);
  void PinExpansion(Entry& entry, uint32_t depth);
  void UnpinExpansion(Entry& entry, uint32_t depth);
  void TrimExpansion(Entry& entry, uint32_t depth);
  void RecordUse(Entry& entry, size_t depth, TimePoint now);
  std::vector<Eviction> EvictExcess(TimePoint now);
  // Returns whether it has evicted every unleased expansion.
  bool EvictExpansions(EvictionPredicate should_evict, std::vector<Eviction>& evictions);
  void EvictSegments(EvictionPredicate should_evict, TimePoint now,
                     std::vector<Eviction>& evictions);
  std::optional<std::vector<Eviction>> EvictIdleSegments(uint64_t byte_count, TimePoint now);
  Eviction Evict(std::string id, uint32_t depth);

  uint64_t budget_bytes_;
  ValueFunction get_value_;
  absl::node_hash_map<std::string, Entry> entries_;
  absl::flat_hash_map<LeaseId, Lease> leases_;
  LeaseId next_lease_id_ = 1;
  uint64_t use_count_ = 0;
  uint64_t charged_bytes_ = 0;
  uint64_t leased_bytes_ = 0;
  uint64_t peak_bytes_ = 0;
  TimePoint pressure_end_time_;
  TimePoint next_idle_scan_time_;
};

}  // namespace keylease::worker
