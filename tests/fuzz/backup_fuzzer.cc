// Ledgers merge in any order and survive their file, and any snapshot with valid digests is
// verified or refused.
#include "base/digest.h"
#include "base/format_version.h"
#include "deployment/backup/backup.h"
#include "deployment/backup/backup_directory.h"
#include "ledger/ledger.h"
#include "tests/fuzz/message_edits.h"
#include "tests/fuzz/scratch_directory.h"

namespace keylease::fuzz {
namespace {

// Each copy in a cluster is the result of merges.
v1::Ledger ReadLedger(FuzzInput& input) {
  v1::Ledger edited;
  EditMessage(input, edited);
  v1::Ledger parsed;
  v1::Ledger merged;
  if (parsed.ParseFromString(edited.SerializeAsString())) ledger::MergeLedger(parsed, merged);
  return merged;
}

void FuzzLedger(FuzzInput& input) {
  const v1::Ledger first = ReadLedger(input);
  const v1::Ledger second = ReadLedger(input);
  v1::Ledger forward = first;
  v1::Ledger backward = second;
  ledger::MergeLedger(second, forward);
  ledger::MergeLedger(first, backward);
  Require(!ledger::MergeLedger(backward, forward) && !ledger::MergeLedger(forward, backward),
          "the order of a merge is irrelevant");
  Require(!ledger::MergeLedger(first, forward), "a merge is idempotent");
  const std::filesystem::path path = GetScratchDirectory() / ledger::kLedgerFileName;
  Require(ledger::WriteLedgerFile(path, forward).ok(), "the file is written");
  absl::StatusOr<v1::Ledger> stored = ledger::ReadLedgerFile(path);
  Require(stored.ok() && !ledger::MergeLedger(forward, *stored), "the file has every fact");
}

void FuzzSnapshot(FuzzInput& input) {
  const std::filesystem::path path = GetScratchDirectory() / "backup";
  std::filesystem::remove_all(path);
  v1::BackupPage page;
  v1::TenantRecord tenant;
  tenant.set_format_version(kTenantRecordVersion);
  tenant.set_name("hospital");
  EditMessage(input, tenant);
  v1::StoredObject& object = *page.add_objects();
  object.set_name("records/main/tenants/hospital/1");
  object.set_content(tenant.SerializeAsString());
  object.set_size(object.content().size());
  object.set_digest(ComputeDigest(object.content()));
  EditMessage(input, page);
  const std::string page_bytes = page.SerializeAsString();
  v1::BackupIndex index;
  index.add_groups();
  index.add_page_digests(ComputeDigest(page_bytes));
  index.set_object_count(1);
  EditMessage(input, index);
  {
    const auto directory = deployment::BackupDirectory::OpenForWriting(path).value();
    Require(directory.WriteContent(ComputeDigest(page_bytes), page_bytes).ok() &&
                directory.AddSnapshot(index).ok(),
            "the snapshot is written");
  }
  if (!deployment::VerifyBackup(path).ok()) return;
  Require(deployment::ExpireBackup(path, 1).ok() && deployment::VerifyBackup(path).ok(),
          "an expiry keeps a verified snapshot");
}

}  // namespace
}  // namespace keylease::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  google::protobuf::SetLogHandler(nullptr);
  keylease::fuzz::FuzzInput input(data, size);
  if (input.ReadByte() % 2 == 0) {
    keylease::fuzz::FuzzLedger(input);
  } else {
    keylease::fuzz::FuzzSnapshot(input);
  }
  return 0;
}
