// Ownership of charged memory.
#pragma once

#include <memory>
#include <utility>

namespace keylease::worker {

// Keeps memory charged to a budget until the last copy is destroyed, which must happen on the loop.
// Work on a pool cannot be cancelled, so it holds a copy of the lease for the memory that it uses.
using Lease = std::shared_ptr<void>;

// Lets leases outlive the component that has granted them, as they do when a worker stops during
// pool work. Declare it after the members that a release uses.
class LeaseIssuer {
 public:
  // Returns a pointer to `value` whose last copy calls `release(value)` and then destroys it.
  template <typename Value, typename Release>
  std::shared_ptr<Value> IssueLease(std::unique_ptr<Value> value, Release release) const {
    return {value.release(),
            [issuer = std::weak_ptr(token_), release = std::move(release)](Value* released) {
              const std::unique_ptr<Value> owned(released);
              if (!issuer.expired()) release(*owned);
            }};
  }

 private:
  const std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace keylease::worker
