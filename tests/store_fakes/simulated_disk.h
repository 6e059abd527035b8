// A Disk in memory that loses unsynchronized writes, fails, fills and corrupts data on request.
#pragma once

#include <map>
#include <memory>
#include <random>

#include "store/disk/disk.h"

namespace keylease::store {

// Its behaviour depends only on its seed and on the sequence of calls. Not thread-safe, because a
// simulation has one thread.
class SimulatedDisk final : public Disk {
 public:
  static constexpr uint64_t kCapacityBytes = uint64_t{64} << 30;

  explicit SimulatedDisk(uint64_t seed) : random_(seed) {}

  // A power loss. Each unsynchronized write and change of a directory is lost or kept. No file or
  // database may be used afterwards, except one that is opened again.
  void LoseUnsynchronizedData();
  // Returns an independent disk with the present content.
  std::shared_ptr<SimulatedDisk> Clone();
  // After `count` more writes and synchronizations, all fail with IO_ERROR. Nothing ends the fault.
  void FailWritesAfter(std::optional<uint64_t> count) { remaining_write_count_ = count; }
  // Makes OpenDatabase fail with `status` for `directory`. An OK status ends the fault.
  void SetOpenStatus(const Path& directory, absl::Status status) {
    open_statuses_[directory] = std::move(status);
  }
  // What GetSpace reports. It does not change with writes.
  void SetFreeBytes(uint64_t free_bytes) { free_bytes_ = free_bytes; }

  // These two act on a random file whose path ends with `suffix`, if there is one.
  void FlipRandomBit(std::string_view suffix);
  void RemoveRandomFile(std::string_view suffix);
  // Makes every database fail with DATA_LOSS, and destroys some of its rows.
  void CorruptDatabases();

  absl::StatusOr<std::unique_ptr<File>> OpenFile(const Path& path, OpenMode mode) override;
  absl::StatusOr<uint64_t> GetFileSize(const Path& path) override;
  absl::StatusOr<std::vector<std::string>> ListDirectory(const Path& path) override;
  DiskSpace GetSpace(const Path& /*path*/) override { return {kCapacityBytes, free_bytes_}; }
  absl::Status Remove(const Path& path) override;
  absl::Status CreateDirectories(const Path& path) override;
  absl::Status Rename(const Path& source, const Path& destination) override;
  absl::Status SyncDirectory(const Path& path) override;
  absl::StatusOr<std::unique_ptr<Database>> OpenDatabase(const Path& directory) override;
  absl::Status SalvageRows(const Path& directory, const std::vector<Table>& tables,
                           const RowVisitor& visit) override;

 private:
  struct Inode;
  class SimulatedFile;
  class SimulatedDatabase;
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;

  // Counts a write toward FailWritesAfter.
  absl::Status StartWrite();
  bool IsLinked(const std::string& path, const Inode& inode) const;
  Entries::iterator ChooseEntry(std::string_view suffix);

  std::mt19937_64 random_;
  // By path, directories included.
  Entries entries_;
  Entries durable_entries_;
  std::optional<uint64_t> remaining_write_count_;
  std::map<Path, absl::Status> open_statuses_;
  uint64_t free_bytes_ = kCapacityBytes;
};

}  // namespace keylease::store
