

#include <rocksdb/db.h>

#include "bench/store/benchmarks.h"
#include "bench/store/collector.h"
#include "runtime/blocking.h"
#include "store/disk/posix_disk.h"
#include "store/replica/async_store.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kReclaimTimeout{3};

// A way to keep objects on a disk. The methods block until the change is durable. Thread-safe.
class Layout {
 public:
  virtual ~Layout() = default;
  virtual void Put(const std::string& name, const std::string& content) = 0;
  virtual std::string Get(const std::string& name) = 0;
  // Deletes the objects with indexes in [begin, end).
  virtual void DeleteObjects(uint64_t begin, uint64_t end) = 0;
};

std::string GetName(uint64_t index) { return GetIndexedName("input-", index); }

class SegmentLayout final : public Layout {
 public:
  explicit SegmentLayout(const fs::path& directory)
      : store_(LocalStore::Open(DataDirectory(CreatePosixDisk(), directory), 0, 1).value()) {
    CallOnLoop(*runtime_, [this] {
      async_store_.emplace(*runtime_, store_);
      maintenance_.Spawn(MaintainDisk());
    });
  }
  ~SegmentLayout() override {
    CallOnLoop(*runtime_, [this] {
      maintenance_.CancelTasks();
      async_store_.reset();
    });
  }

  void Put(const std::string& name, const std::string& content) override {
    v1::StoredObject object;
    object.set_name("inputs/" + name);
    object.set_size(content.size());
    object.set_digest(std::string(kDigestSize, 'd'));
    Commit(ObjectWrite{object, Buffer(content)});
  }

  std::string Get(const std::string& name) override {
    const v1::ObjectEntry entry = store_->GetIndex().FindName("inputs/" + name)->entry.value();
    return std::string(store_->ReadContent(entry, 0, entry.size()).value().GetView());
  }

  void DeleteObjects(uint64_t begin, uint64_t end) override {
    Commit(MakeRange("inputs/" + GetName(begin), "inputs/" + GetName(end)));
  }

 private:
  void Commit(Change change) {
    ThrowIfError(RunOnLoop(*runtime_, async_store_->Commit(std::move(change), Urgency::kUrgent)));
  }
  Task<void> MaintainDisk() {
    while ((co_await async_store_->MaintainDisk({.is_caught_up = true})).ok()) {
      co_await runtime_->Sleep(std::chrono::milliseconds(500));
    }
  }

  const std::shared_ptr<LocalStore> store_;
  const std::unique_ptr<AsioRuntime> runtime_ = AsioRuntime::Create({});
  std::optional<AsyncStore> async_store_;
  TaskGroup maintenance_;
};

// One file per object, without the index that it would also need.
class FileLayout final : public Layout {
 public:
  explicit FileLayout(fs::path directory) : directory_(std::move(directory)) {}

  void Put(const std::string& name, const std::string& content) override {
    ThrowIfError(WriteFileAtomically(directory_ / name, content));
  }

  std::string Get(const std::string& name) override { return ReadFile(directory_ / name).value(); }

  void DeleteObjects(uint64_t begin, uint64_t end) override {
    for (uint64_t index = begin; index < end; ++index) fs::remove(directory_ / GetName(index));
    ThrowIfError(SyncDirectory(directory_));
  }

 private:
  const fs::path directory_;
};

class RocksDbLayout final : public Layout {
 public:
  RocksDbLayout(const fs::path& directory, bool uses_blob_files) {
    rocksdb::Options options;
    options.create_if_missing = true;
    options.compression = rocksdb::kNoCompression;
    options.write_buffer_size = size_t{128} << 20;
    options.max_write_buffer_number = 6;
    options.max_background_jobs = 6;
    options.enable_blob_files = uses_blob_files;
    options.enable_blob_garbage_collection = uses_blob_files;
    options.min_blob_size = 4096;
    rocksdb::DB* database = nullptr;
    Check(rocksdb::DB::Open(options, directory, &database));
    database_.reset(database);
    write_options_.sync = true;
  }

  void Put(const std::string& name, const std::string& content) override {
    Check(database_->Put(write_options_, name, content));
  }

  std::string Get(const std::string& name) override {
    std::string content;
    Check(database_->Get({}, name, &content));
    return content;
  }

  void DeleteObjects(uint64_t begin, uint64_t end) override {
    Check(database_->DeleteRange(write_options_, database_->DefaultColumnFamily(), GetName(begin),
                                 GetName(end)));
  }

 private:
  static void Check(const rocksdb::Status& status) {
    if (!status.ok()) throw std::runtime_error(status.ToString());
  }

  std::unique_ptr<rocksdb::DB> database_;
  rocksdb::WriteOptions write_options_;
};

std::unique_ptr<Layout> OpenLayout(const std::string& name, const fs::path& directory) {
  if (name == "segments") return std::make_unique<SegmentLayout>(directory);
  if (name == "files") return std::make_unique<FileLayout>(directory);
  return std::make_unique<RocksDbLayout>(directory, name == "rocksdb-blobs");
}

}  // namespace

nlohmann::ordered_json MeasureLayout(const std::string& layout_name, const LoadOptions& options) {
  const test::TemporaryDirectory directory;
  const std::unique_ptr<Layout> layout = OpenLayout(layout_name, directory.GetPath());
  const std::string content = GenerateRandomBytes(options.object_size);
  nlohmann::ordered_json result;
  {
    Collector collector([&](uint64_t begin, uint64_t end) { layout->DeleteObjects(begin, end); });
    result =
        MeasureLoad(options, options.concurrency, [&](uint64_t index, const OperationDone& done) {
          collector.RecordStart(index);
          layout->Put(GetName(index), content);
          const bool is_equal = layout->Get(GetName(index)) == content;
          done(is_equal ? absl::OkStatus()
                        : MakeError(ErrorCode::kDataLoss, "the content differs"));
        });
  }
  std::this_thread::sleep_for(kReclaimTimeout);
  result["remaining_mb"] = GetAllocatedBytes(directory.GetPath()) / 1'000'000;
  return result;
}

}  // namespace keylease::store
