#include "ckks/ring/memory_pool.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <mutex>
#include <new>
#include <set>
#include <thread>
#include <vector>

#include "ckks/kernels/prefetch.h"

namespace keylease::ckks {
namespace {

constexpr size_t kHugePageBytes = 2 << 20;
constexpr size_t kMinBlocksPerSlab = 32;
// The most recently freed blocks that an allocation searches for one of its own thread.
constexpr size_t kMaxSearchedBlockCount = 512;

size_t RoundUp(size_t value, size_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

void* ToPointer(uintptr_t address) { return reinterpret_cast<void*>(address); }

// Maps `byte_count` bytes at a huge page boundary.
uintptr_t MapSlab(size_t byte_count) {
  void* mapping = mmap(nullptr, byte_count + kHugePageBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  const auto begin = reinterpret_cast<uintptr_t>(mapping);
  const uintptr_t slab = RoundUp(begin, kHugePageBytes);
  if (slab != begin) munmap(mapping, slab - begin);
  munmap(ToPointer(slab + byte_count), begin + kHugePageBytes - slab);
  madvise(ToPointer(slab), byte_count, MADV_HUGEPAGE);
  return slab;
}

// The blocks of one size. A block is allocated, idle (free and resident) or released (free, with
// its pages returned to the operating system). Not thread-safe.
class SizeClass {
 public:
  // The stride is an odd number of cache lines, so that equal offsets in the limbs of one inner
  // product fall into different cache sets. The padding also permits reads past a block's end.
  SizeClass(size_t block_bytes, bool is_secret)
      : is_secret_(is_secret),
        stride_((RoundUp(block_bytes, kCacheLineBytes) + kCacheLineBytes) | kCacheLineBytes),
        slab_bytes_(RoundUp(stride_ * kMinBlocksPerSlab, kHugePageBytes)) {}

  size_t GetIdleBytes() const { return idle_blocks_.size() * stride_; }

  void* Allocate() {
    if (idle_blocks_.empty()) AddIdleBlocks();
    // A block that another thread has freed is probably modified in another core's cache.
    const auto oldest = idle_blocks_.end() - std::min(idle_blocks_.size(), kMaxSearchedBlockCount);
    const std::thread::id thread = std::this_thread::get_id();
    auto selected = idle_blocks_.end() - 1;
    while (selected != oldest && selected->thread != thread) --selected;
    void* block = ToPointer(selected->address);
    idle_blocks_.erase(selected);
    ASAN_UNPOISON_MEMORY_REGION(block, stride_);
    return block;
  }

  void Free(void* block) {
    ASAN_POISON_MEMORY_REGION(block, stride_);
    idle_blocks_.push_back({reinterpret_cast<uintptr_t>(block), std::this_thread::get_id()});
  }

  // Releases the least recently freed half of the idle blocks.
  void ReleaseOlderHalf() {
    const auto end = idle_blocks_.begin() + (idle_blocks_.size() + 1) / 2;
    std::set<uintptr_t> changed_slabs;
    for (auto block = idle_blocks_.begin(); block != end; ++block) {
      const uintptr_t slab = *std::prev(slabs_.upper_bound(block->address));
      released_blocks_[slab].push_back(block->address);
      changed_slabs.insert(slab);
    }
    idle_blocks_.erase(idle_blocks_.begin(), end);
    for (const uintptr_t slab : changed_slabs) ReleasePages(slab);
  }

 private:
  struct IdleBlock {
    uintptr_t address;
    // The thread that freed the block, if any.
    std::thread::id thread;
  };

  // Reuses the released blocks of one slab, or else maps a slab.
  void AddIdleBlocks() {
    if (!released_blocks_.empty()) {
      auto slab = released_blocks_.extract(released_blocks_.begin());
      madvise(ToPointer(slab.key()), slab_bytes_, MADV_HUGEPAGE);
      for (const uintptr_t address : slab.mapped()) idle_blocks_.push_back({address});
      return;
    }
    const uintptr_t slab = *slabs_.insert(MapSlab(slab_bytes_)).first;
    if (is_secret_) madvise(ToPointer(slab), slab_bytes_, MADV_DONTDUMP);
    for (size_t index = 0; index < slab_bytes_ / stride_; ++index) {
      idle_blocks_.push_back({slab + index * stride_});
    }
  }

  void ReleasePages(uintptr_t slab) {
    std::vector<uintptr_t>& blocks = released_blocks_[slab];
    if (blocks.size() == slab_bytes_ / stride_) {
      ASAN_UNPOISON_MEMORY_REGION(ToPointer(slab), slab_bytes_);
      munmap(ToPointer(slab), slab_bytes_);
      released_blocks_.erase(slab);
      slabs_.erase(slab);
      return;
    }
    // Otherwise the kernel would fill the holes again to form huge pages.
    madvise(ToPointer(slab), slab_bytes_, MADV_NOHUGEPAGE);
    static const size_t page_bytes = sysconf(_SC_PAGESIZE);
    std::sort(blocks.begin(), blocks.end());
    for (size_t first = 0, last = 0; first < blocks.size(); first = ++last) {
      while (last + 1 < blocks.size() && blocks[last + 1] == blocks[last] + stride_) ++last;
      const uintptr_t begin = RoundUp(blocks[first], page_bytes);
      const uintptr_t end = (blocks[last] + stride_) / page_bytes * page_bytes;
      if (begin < end) madvise(ToPointer(begin), end - begin, MADV_DONTNEED);
    }
  }

  const bool is_secret_;
  const size_t stride_;
  const size_t slab_bytes_;
  std::set<uintptr_t> slabs_;
  // A stack, so that the next allocation is the block most likely to be cached.
  std::vector<IdleBlock> idle_blocks_;
  // By slab.
  std::map<uintptr_t, std::vector<uintptr_t>> released_blocks_;
};

class MemoryPool {
 public:
  // The pool is never destroyed, because static objects may hold blocks.
  static MemoryPool& Get() {
    static MemoryPool& pool = *new MemoryPool;
    return pool;
  }

  void* Allocate(size_t byte_count, BlockUse use) {
    const std::lock_guard lock(mutex_);
    SizeClass& size_class = GetSizeClass(byte_count, use);
    void* block = nullptr;
    ChangeSizeClass(size_class, [&] { block = size_class.Allocate(); });
    usage_.allocated_bytes += byte_count;
    usage_.peak_allocated_bytes = std::max(usage_.peak_allocated_bytes, usage_.allocated_bytes);
    // Beyond the budget, an allocation does not lower the limit.
    if (use == BlockUse::kKey || usage_.allocated_bytes <= budget_bytes_) EnforceIdleLimit();
    return block;
  }

  void Free(void* block, size_t byte_count, BlockUse use) {
    const std::lock_guard lock(mutex_);
    SizeClass& size_class = GetSizeClass(byte_count, use);
    ChangeSizeClass(size_class, [&] { size_class.Free(block); });
    usage_.allocated_bytes -= byte_count;
    EnforceIdleLimit();
  }

  MemoryPoolUsage GetUsage() {
    const std::lock_guard lock(mutex_);
    return usage_;
  }

  void ResetPeakUsage() {
    const std::lock_guard lock(mutex_);
    usage_.peak_allocated_bytes = usage_.allocated_bytes;
  }

  void SetIdleLimit(size_t max_idle_bytes, size_t budget_bytes) {
    const std::lock_guard lock(mutex_);
    max_idle_bytes_ = max_idle_bytes;
    budget_bytes_ = budget_bytes;
    EnforceIdleLimit();
  }

 private:
  SizeClass& GetSizeClass(size_t byte_count, BlockUse use) {
    const bool is_secret = use == BlockUse::kSecret;
    return size_classes_.try_emplace({byte_count, is_secret}, byte_count, is_secret).first->second;
  }

  template <typename Change>
  void ChangeSizeClass(const SizeClass& size_class, Change change) {
    const size_t old_idle_bytes = size_class.GetIdleBytes();
    change();
    usage_.idle_bytes += size_class.GetIdleBytes() - old_idle_bytes;
  }

  void EnforceIdleLimit() {
    const size_t unused_bytes = budget_bytes_ - std::min(usage_.allocated_bytes, budget_bytes_);
    while (usage_.idle_bytes > max_idle_bytes_ + unused_bytes) {
      SizeClass& largest =
          std::max_element(size_classes_.begin(), size_classes_.end(), [](auto& left, auto& right) {
            return left.second.GetIdleBytes() < right.second.GetIdleBytes();
          })->second;
      ChangeSizeClass(largest, [&] { largest.ReleaseOlderHalf(); });
    }
  }

  // Guards all other members.
  std::mutex mutex_;
  // By block size, and whether the blocks are secret.
  std::map<std::pair<size_t, bool>, SizeClass> size_classes_;
  MemoryPoolUsage usage_;
  size_t max_idle_bytes_ = kDefaultMaxIdleBytes;
  size_t budget_bytes_ = 0;
};

}  // namespace

MemoryPoolUsage GetMemoryPoolUsage() { return MemoryPool::Get().GetUsage(); }

void ResetPeakMemoryUsage() { MemoryPool::Get().ResetPeakUsage(); }

void SetMaxIdleBytes(size_t max_idle_bytes, size_t budget_bytes) {
  MemoryPool::Get().SetIdleLimit(max_idle_bytes, budget_bytes);
}

Block::Block(size_t byte_count, BlockUse use)
    : data_(MemoryPool::Get().Allocate(byte_count, use)), byte_count_(byte_count), use_(use) {}

Block::~Block() {
  if (data_ == nullptr) return;
  if (use_ == BlockUse::kSecret) explicit_bzero(data_, byte_count_);
  MemoryPool::Get().Free(data_, byte_count_, use_);
}

}  // namespace keylease::ckks
