#include "deployment/backup/backup_order.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "absl/strings/str_split.h"
#include "base/file_io.h"

namespace keylease::deployment {
namespace {

constexpr char kOrderFile[] = "backup-order";
constexpr size_t kMaxEntryCount = 4096;

struct BackupEntry {
  std::string backup_id;
  std::string predecessor_id;
};

std::vector<BackupEntry> ReadEntries(const ClusterDirectory& directory) {
  const std::string text = ReadFile(directory.GetPath() / kOrderFile).value_or("");
  std::vector<BackupEntry> entries;
  for (const auto line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    std::pair<std::string, std::string> fields = absl::StrSplit(line, ' ');
    entries.push_back({std::move(fields.first), std::move(fields.second)});
  }
  return entries;
}

}  // namespace

std::string ReadLatestBackupId(const ClusterDirectory& directory) {
  const std::vector<BackupEntry> entries = ReadEntries(directory);
  return entries.empty() ? "" : entries.back().backup_id;
}

absl::Status RecordBackup(const ClusterDirectory& directory, const std::string& backup_id,
                          const std::string& predecessor_id) {
  std::vector<BackupEntry> entries = ReadEntries(directory);
  if (entries.size() >= kMaxEntryCount) entries.erase(entries.begin());
  entries.push_back({backup_id, predecessor_id});
  std::string text;
  for (const BackupEntry& entry : entries) {
    text += fmt::format("{} {}\n", entry.backup_id, entry.predecessor_id);
  }
  return WriteFileAtomically(directory.GetPath() / kOrderFile, text);
}

bool IsEarlierBackup(const ClusterDirectory& directory, const std::string& earlier_id,
                     const std::string& later_id) {
  const std::vector<BackupEntry> entries = ReadEntries(directory);
  const auto find_entry = [&](const std::string& backup_id) {
    return std::ranges::find(entries, backup_id, &BackupEntry::backup_id);
  };
  const auto later = find_entry(later_id);
  if (later == entries.end()) return false;
  const auto predecessor = find_entry(later->predecessor_id);
  return predecessor < later && find_entry(earlier_id) <= predecessor;
}

}  // namespace keylease::deployment
