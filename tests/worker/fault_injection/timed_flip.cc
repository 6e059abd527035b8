#include "tests/worker/fault_injection/timed_flip.h"

#include <ucontext.h>

#include <csignal>
#include <cstdlib>
#include <ctime>
#include <random>
#include <span>

#include "worker/tasks/computation.h"

namespace keylease::test {
namespace {

using Clock = std::chrono::steady_clock;
using Bytes = std::span<uint8_t>;

// It allocates nothing, and a signal handler may read it.
class AllocationList {
 public:
  void Add(void* data, size_t size) {
    if (size == 0 || count_ == items_.size()) return;
    items_[count_] = {static_cast<uint8_t*>(data), size};
    std::atomic_signal_fence(std::memory_order_seq_cst);
    ++count_;
  }
  bool Remove(const void* data) {
    for (size_t index = count_; index-- > 0;) {
      if (items_[index].data() != data) continue;
      items_[index] = items_[--count_];
      return true;
    }
    return false;
  }
  Bytes DrawItem(std::mt19937_64& random) const {
    return count_ == 0 ? Bytes() : items_[random() % count_];
  }
  Bytes DrawItemBySize(std::mt19937_64& random) const {
    Bytes selected;
    size_t total_size = 0;
    for (const Bytes item : std::span(items_).first(count_)) {
      total_size += item.size();
      if (random() % total_size < item.size()) selected = item;
    }
    return selected;
  }

 private:
  std::array<Bytes, 1 << 17> items_{};
  size_t count_ = 0;
};

AllocationList cached_limbs;
AllocationList task_limbs;
AllocationList heap_objects;
bool is_scheduled = false;
volatile std::sig_atomic_t is_computing = 0;
volatile std::sig_atomic_t has_flipped = 0;
FlipSite flip_site;
std::mt19937_64 generator;  // NOLINT(bugprone-random-generator-seed)
timer_t timer;
std::chrono::nanoseconds flip_delay;
std::chrono::nanoseconds compute_time;
Clock::time_point compute_start_time;

Bytes SelectBytes(ucontext_t& context) {
  // From the red zone to about the executor's frames.
  constexpr size_t kRedZoneBytes = 128;
  constexpr size_t kStackBytes = 4096;
  switch (flip_site) {
    case FlipSite::kCachedLimb:
      return cached_limbs.DrawItemBySize(generator);
    case FlipSite::kTaskLimb:
      return task_limbs.DrawItemBySize(generator);
    case FlipSite::kHeapObject:
      return heap_objects.DrawItem(generator);
    case FlipSite::kHeapByte:
      return heap_objects.DrawItemBySize(generator);
    case FlipSite::kStack:
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      return {reinterpret_cast<uint8_t*>(context.uc_mcontext.gregs[REG_RSP] - kRedZoneBytes),
              kStackBytes};
    case FlipSite::kGeneralRegister:
      return {reinterpret_cast<uint8_t*>(context.uc_mcontext.gregs), REG_RSP * sizeof(greg_t)};
    case FlipSite::kVectorRegister:
      return {reinterpret_cast<uint8_t*>(context.uc_mcontext.fpregs->_xmm),
              sizeof(context.uc_mcontext.fpregs->_xmm)};
  }
  return {};
}

void HandleTimer(int /*signal*/, siginfo_t* /*information*/, void* context) {
  if (is_computing == 0 || has_flipped != 0) return;
  const Bytes bytes = SelectBytes(*static_cast<ucontext_t*>(context));
  if (bytes.empty()) return;
  bytes[generator() % bytes.size()] ^= 1 << generator() % 8;
  has_flipped = 1;
}

void StartComputing() {
  if (!is_scheduled || is_computing != 0) return;
  is_computing = 1;
  compute_start_time = Clock::now();
  const int64_t delay_ns = std::max<int64_t>((flip_delay - compute_time).count(), 1);
  const itimerspec setting{.it_value = {delay_ns / 1'000'000'000, delay_ns % 1'000'000'000}};
  timer_settime(timer, 0, &setting, nullptr);
}

void StopComputing() {
  if (is_computing == 0) return;
  is_computing = 0;
  compute_time += Clock::now() - compute_start_time;
}

}  // namespace

void ScheduleFlip(FlipSite site, std::chrono::nanoseconds delay, uint64_t seed) {
  // The handler's own frames must not hide the task's.
  static std::array<char, 1 << 16> handler_stack;
  const stack_t stack{.ss_sp = handler_stack.data(), .ss_size = handler_stack.size()};
  sigaltstack(&stack, nullptr);
  struct sigaction action{};
  action.sa_sigaction = HandleTimer;
  action.sa_flags = SA_SIGINFO | SA_RESTART | SA_ONSTACK;
  sigaction(SIGUSR1, &action, nullptr);
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGUSR1;
  timer_create(CLOCK_MONOTONIC, &event, &timer);
  flip_site = site;
  flip_delay = delay;
  generator.seed(seed);
  is_scheduled = true;
}

bool HasFlipped() { return has_flipped != 0; }

std::chrono::nanoseconds GetComputeTime() { return compute_time; }

// Declares the original function `Real##name` and its replacement `Wrap##name`.
#define KL_DECLARE_WRAPPER(name, symbol, Result, ...)   \
  Result Real##name(__VA_ARGS__) asm("__real_" symbol); \
  Result Wrap##name(__VA_ARGS__) asm("__wrap_" symbol)

using PreparedChunks = absl::StatusOr<std::vector<plan::ChunkInputs>>;

KL_DECLARE_WRAPPER(ConstructBlock, "_ZN8keylease4ckks5BlockC1EmNS0_8BlockUseE", void, ckks::Block*,
                   size_t, ckks::BlockUse);
KL_DECLARE_WRAPPER(DestroyBlock, "_ZN8keylease4ckks5BlockD1Ev", void, ckks::Block*);
KL_DECLARE_WRAPPER(PrepareStep,
                   "_ZN8keylease6worker11Computation11PrepareStepERKSt8functionIFvmRKS2_IFvmEEEE",
                   PreparedChunks, worker::Computation*, const ckks::ParallelFor&);
KL_DECLARE_WRAPPER(AdvanceBuild, "_ZN8keylease6worker11Computation12AdvanceBuildEv", void,
                   worker::Computation*);
KL_DECLARE_WRAPPER(DiagnoseFailure, "_ZN8keylease6worker11Computation15DiagnoseFailureEv", void,
                   worker::Computation*);

void WrapConstructBlock(ckks::Block* block, size_t byte_count, ckks::BlockUse use) {
  RealConstructBlock(block, byte_count, use);
  (is_scheduled ? task_limbs : cached_limbs).Add(block->GetData(), byte_count);
}

void WrapDestroyBlock(ckks::Block* block) {
  const void* const data = block->GetData();
  if (data != nullptr && !task_limbs.Remove(data)) cached_limbs.Remove(data);
  RealDestroyBlock(block);
}

PreparedChunks WrapPrepareStep(worker::Computation* computation,
                               const ckks::ParallelFor& parallel_for) {
  StartComputing();
  return RealPrepareStep(computation, parallel_for);
}

void WrapAdvanceBuild(worker::Computation* computation) {
  StartComputing();
  RealAdvanceBuild(computation);
}

// The queue calls it whenever a computation returns to the loop.
void WrapDiagnoseFailure(worker::Computation* computation) {
  RealDiagnoseFailure(computation);
  StopComputing();
}

}  // namespace keylease::test

void* operator new(size_t size) {
  void* const data = std::malloc(size);  // NOLINT(cppcoreguidelines-no-malloc)
  if (data == nullptr) std::abort();
  if (keylease::test::is_computing != 0) keylease::test::heap_objects.Add(data, size);
  return data;
}

void operator delete(void* data) noexcept {
  keylease::test::heap_objects.Remove(data);
  std::free(data);  // NOLINT(cppcoreguidelines-no-malloc)
}

void operator delete(void* data, size_t /*size*/) noexcept { operator delete(data); }
