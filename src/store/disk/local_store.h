// The objects of one replica: an index, content files and group commit.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "store/disk/data_directory.h"
#include "store/disk/index_batch.h"
#include "store/disk/payload_cache.h"
#include "store/disk/segment_files.h"

namespace keylease::store {

// A deferrable change waits a little for the commit of an urgent one, which saves its own.
enum class Urgency { kUrgent, kDeferrable };

// Thread-safe. The `done` of a change runs once the change is durable or has failed, on the commit
// thread or the caller's. Changes commit in the order of their calls.
class LocalStore {
 public:
  using StatusCallback = StoreClient::StatusCallback;

  // Fails with DATA_LOSS if `directory` is corrupt.
  static absl::StatusOr<std::unique_ptr<LocalStore>> Open(const DataDirectory& directory,
                                                          uint32_t group, uint64_t incarnation);
  LocalStore(DataDirectory directory, std::unique_ptr<ObjectIndex> index,
             std::unique_ptr<SegmentFiles> segments);

  // Writes `content` on the calling thread and trusts `object.digest`. Without `content`, it
  // records only that the object exists.
  void PutAsync(const v1::StoredObject& object, std::optional<std::string_view> content,
                ConflictPolicy policy, StatusCallback done, Urgency urgency = Urgency::kUrgent);
  // Like PutAsync with kKeepExisting, for an input or a result. The commit writes it without the
  // page cache, and this blocks while many bytes wait for that. The payload cache has the content
  // until the commit, and also afterwards if `expects_read`.
  void PutPayloadAsync(const v1::StoredObject& object, const SharedBytes& content,
                       bool expects_read, StatusCallback done, Urgency urgency);
  void DeleteRangeAsync(v1::NameRange range, StatusCallback done,
                        Urgency urgency = Urgency::kUrgent);
  void SetPeerCursorAsync(size_t slot, v1::LogPosition position, StatusCallback done);

  // Lets the change log drop the entries before `sequence`.
  void SetFirstNeededSequence(uint64_t sequence) { first_needed_sequence_ = sequence; }

  // These two return unverified bytes of the object with `entry`, or DATA_LOSS.
  absl::StatusOr<StreamedPayload> OpenContent(const v1::ObjectEntry& entry, uint64_t offset,
                                              uint64_t length) const;
  absl::StatusOr<std::string> ReadContent(const v1::ObjectEntry& entry) const;
  // Fails with DATA_LOSS unless the content on the disk has the entry's digest.
  absl::Status VerifyContent(const v1::ObjectEntry& entry) const;

  // Makes the next read of the object with `entry` use the disk.
  void EvictFromPageCache(const v1::ObjectEntry& entry) const;

  // Its objects may be deleted, or not durable yet.
  PayloadCache& GetPayloadCache() { return payloads_; }
  const ObjectIndex& GetIndex() const { return *index_; }
  // Fails with DISK_FULL unless `size` more bytes fit.
  absl::Status CheckFreeSpace(uint64_t size);
  bool HasMissingFiles() const { return segments_->HasMissingFiles(); }

  // After an error the store must be reopened; after DATA_LOSS, rebuilt.
  absl::Status CheckHealth() const;

 private:
  struct Change {
    std::function<absl::Status(IndexBatch&)> apply;
    StatusCallback done;
    Urgency urgency = Urgency::kUrgent;
    // Its segment is null unless the change refers to new content.
    AppendedContent content;
    // What the commit still has to write to `content`, or null.
    SharedBytes unwritten_content;
    absl::Status status;
  };

  // Completes `change`, whose `content` says where the object is unless it is inline.
  void EnqueuePut(const v1::StoredObject& object, std::string_view inline_content,
                  ConflictPolicy policy, Change change);
  void MaintainDiskSpace();
  void EnqueueChange(Change change);
  void RunCommits(const std::stop_token& stop);
  void WritePayloads(const std::vector<Change>& changes);
  void CommitChanges(std::vector<Change>& changes);

  const DataDirectory directory_;
  const std::unique_ptr<ObjectIndex> index_;
  const std::unique_ptr<SegmentFiles> segments_;
  // How many bytes may be written before the file system is queried again.
  std::atomic<int64_t> unchecked_allowance_ = 0;
  PayloadCache payloads_;
  std::atomic<uint64_t> first_needed_sequence_ = 0;

  std::condition_variable_any changes_added_;
  std::condition_variable changes_taken_;
  // Guards the next three members.
  std::mutex mutex_;
  std::vector<Change> changes_;
  size_t unwritten_byte_count_ = 0;
  bool has_urgent_change_ = false;

  std::jthread commit_thread_;
  std::jthread reclaim_thread_;
};

}  // namespace keylease::store
