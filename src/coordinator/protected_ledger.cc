#include "coordinator/protected_ledger.h"

#include <utility>

#include "ledger/ledger.h"

namespace keylease::coordinator {

const v1::Ledger& ProtectedLedger::GetVerified() {
  if (checksum_.IsIntact()) return ledger_;
  ReportMemoryFault("the ledger").IgnoreError();
  // A single flip in the message or in its checksum has left the serialization intact.
  ledger_.ParseFromString(serialized_ledger_);
  checksum_.Reset();
  return ledger_;
}

bool ProtectedLedger::Merge(const v1::Ledger& source) {
  return ApplyChange([&](v1::Ledger& target) { return ledger::MergeLedger(source, target); });
}

v1::Ledger ProtectedLedger::TakeEntries() {
  v1::Ledger entries;
  ApplyChange([&](v1::Ledger& source) {
    entries = std::exchange(source, {});
    return true;
  });
  return entries;
}

}  // namespace keylease::coordinator
