// The order in which a client's large requests get its link.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

namespace keylease::client {

// Self-clocked fair queueing by bytes. A flow is the requests of one plan whose sizes are within a
// factor of two, so a small job waits for neither larger uploads nor another circuit's backlog, and
// no flow starves. Not thread-safe.
template <typename Request>
class UploadQueue {
 public:
  // The first request and its position, which TakeFirst has removed.
  using Entry = std::multimap<uint64_t, Request>::node_type;

  bool IsEmpty() const { return requests_.empty(); }

  void Add(Request request, const std::string& plan_digest, uint64_t byte_count) {
    std::erase_if(flow_end_bytes_, [this](const auto& flow) { return flow.second <= sent_bytes_; });
    const Flow flow(plan_digest, std::bit_width(byte_count));
    uint64_t& end_bytes = flow_end_bytes_.try_emplace(flow, sent_bytes_).first->second;
    end_bytes += byte_count;
    requests_.emplace(end_bytes, std::move(request));
  }
  // For a request that has had its turn before.
  void AddFirst(Request request) {
    requests_.emplace_hint(requests_.begin(), 0, std::move(request));
  }

  // Requires a request. Pass the result to RecordStart or PutBack.
  Entry TakeFirst() { return requests_.extract(requests_.begin()); }
  void RecordStart(const Entry& entry) { sent_bytes_ = std::max(sent_bytes_, entry.key()); }
  void PutBack(Entry entry) {
    const auto position = requests_.lower_bound(entry.key());
    requests_.insert(position, std::move(entry));
  }

  // Removes and returns the requests for which `predicate` holds.
  template <typename Predicate>
  std::vector<Request> TakeIf(Predicate predicate) {
    std::vector<Request> taken;
    std::erase_if(requests_, [&](const auto& entry) {
      if (!predicate(entry.second)) return false;
      taken.push_back(entry.second);
      return true;
    });
    if (requests_.empty()) flow_end_bytes_.clear();
    return taken;
  }

 private:
  using Flow = std::pair<std::string, int>;

  // By the bytes that each flow will have sent at the request's end.
  std::multimap<uint64_t, Request> requests_;
  // That figure for each flow's last request, and for the last request that has started.
  std::map<Flow, uint64_t> flow_end_bytes_;
  uint64_t sent_bytes_ = 0;
};

}  // namespace keylease::client
