// A ledger in memory that outlasts a flipped bit.
#pragma once

#include <string>

#include "coordinator/message_checksum.h"
#include "keylease/v1/ledger.pb.h"

namespace keylease::coordinator {

// No takeover can read a ledger's entries from etcd, so a mismatch of the checksum restores the
// message from its serialization. Not thread-safe.
class ProtectedLedger {
 public:
  // Takes time in proportion to the ledger's size. The result keeps its address, but a repair
  // invalidates the references to its entries.
  const v1::Ledger& GetVerified();

  // `change` takes the ledger, and returns whether it has changed it. Returns that result.
  template <typename Function>
  bool ApplyChange(Function change) {
    GetVerified();
    const bool is_changed = change(ledger_);
    // A merge without effect can still add an empty submessage.
    checksum_.Reset();
    if (is_changed) ledger_.SerializeToString(&serialized_ledger_);
    return is_changed;
  }
  // As ledger::MergeLedger.
  bool Merge(const v1::Ledger& source);
  v1::Ledger TakeEntries();

 private:
  v1::Ledger ledger_;
  MessageChecksum<v1::Ledger> checksum_{ledger_};
  std::string serialized_ledger_;
};

}  // namespace keylease::coordinator
