#include "scheduler/value_losses.h"

#include <algorithm>

namespace keylease::scheduler {
namespace {

// One loss may come from a restart or a corrupt file.
constexpr uint32_t kMinLossCount = 2;
constexpr uint32_t kMaxLocalLossCount = 8;
// The second exchange undoes one that did not help. A task may be late on every worker, so each
// later one waits for twice the time between the first and the last, and at least for this.
constexpr Duration kMinExchangeBackoff = std::chrono::seconds(30);

}  // namespace

std::optional<uint64_t> ValueLosses::RecordLoss(uint64_t reader_id,
                                                const std::multiset<uint64_t>& producer_ids) {
  if (IsAvoided(reader_id) && producer_ids.contains(reader_id)) ++local_loss_counts_[reader_id];
  if (producer_ids.contains(reader_id)) local_loss_ids_.insert(reader_id);
  for (const uint64_t producer_id : producer_ids) {
    ++loss_counts_[producer_id];
    if (producer_id != reader_id) ++loss_counts_[reader_id];
  }
  // In a tie a producer is chosen, since a failed disk concerns only that.
  std::optional<uint64_t> chosen_id;
  const auto consider = [&](uint64_t id) {
    if (IsAvoided(id) || loss_counts_[id] < kMinLossCount) return;
    if (!chosen_id || loss_counts_[id] > loss_counts_[*chosen_id]) chosen_id = id;
  };
  for (const uint64_t producer_id : producer_ids) consider(producer_id);
  consider(reader_id);
  if (chosen_id) avoided_ids_.insert(*chosen_id);
  if (exchange_ && chosen_id == exchange_->substitute_id) {
    avoided_ids_.erase(exchange_->late_id);
    exchange_.reset();
  }
  return chosen_id;
}

bool ValueLosses::TryExchangeWorkers(uint64_t late_id, uint64_t avoided_id, TimePoint now) {
  if (now < next_exchange_time_ || local_loss_ids_.contains(avoided_id)) return false;
  if (first_exchange_time_) {
    next_exchange_time_ = now + std::max(kMinExchangeBackoff, 2 * (now - *first_exchange_time_));
  } else {
    first_exchange_time_ = now;
  }
  exchange_ = {late_id, avoided_id};
  avoided_ids_.erase(avoided_id);
  avoided_ids_.insert(late_id);
  return true;
}

bool ValueLosses::IsExhausted(uint64_t worker_id) const {
  const auto count = local_loss_counts_.find(worker_id);
  return count != local_loss_counts_.end() && count->second >= kMaxLocalLossCount;
}

}  // namespace keylease::scheduler
