#include "tests/client_faults/buffer_flip.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <random>
#include <span>

#include "ckks/ring/memory_pool.h"

namespace keylease::test {
namespace {

// Smaller objects hold mostly pointers and sizes.
constexpr size_t kMinHeapBufferBytes = 512;

// In order of allocation. It is no container, because operator new fills it.
std::array<std::span<uint8_t>, 65'536> buffers;
size_t buffer_count = 0;
// Those before it precede the operation.
size_t first_candidate_index = 0;
bool tracks_heap = false;
uint64_t allocation_index = 0;
uint64_t flip_allocation_index = UINT64_MAX;
// NOLINTBEGIN(cert-msc32-c,cert-msc51-cpp): each run seeds them.
std::mt19937_64 flip_generator;
std::mt19937_64 byte_generator;
// NOLINTEND(cert-msc32-c,cert-msc51-cpp)

void RecordAllocation(void* data, size_t byte_count, bool is_tracked) {
  if (allocation_index++ == flip_allocation_index && buffer_count > first_candidate_index) {
    const std::span<uint8_t> buffer =
        buffers[first_candidate_index + flip_generator() % (buffer_count - first_candidate_index)];
    const size_t byte_index = flip_generator() % buffer.size();
    buffer[byte_index] ^= 1 << flip_generator() % 8;
  }
  if (is_tracked) buffers.at(buffer_count++) = {static_cast<uint8_t*>(data), byte_count};
}

void RecordRelease(const void* data) {
  for (size_t index = buffer_count; index-- > 0;) {
    if (buffers[index].data() != data) continue;
    std::shift_left(&buffers[index], &buffers[buffer_count--], 1);
    if (index < first_candidate_index) --first_candidate_index;
    return;
  }
}

absl::StatusOr<std::string> RunFromFixedSeed(const Operation& operation) {
  byte_generator.seed(1);
  allocation_index = 0;
  return operation();
}

// A flipped size or pointer may crash the child, or make it throw or loop.
bool WriteOutput(const Operation& operation, int descriptor) {
  prctl(PR_SET_DUMPABLE, 0);
  const rlimit cpu_seconds{10, 10};
  setrlimit(RLIMIT_CPU, &cpu_seconds);
  try {
    const absl::StatusOr<std::string> output = RunFromFixedSeed(operation);
    return output.ok() && write(descriptor, output->data(), output->size()) == std::ssize(*output);
  } catch (const std::exception&) {
    return false;
  }
}

int FillRandomBytes(unsigned char* bytes, size_t byte_count) {
  std::generate_n(bytes, byte_count, [] { return static_cast<unsigned char>(byte_generator()); });
  return 1;
}

}  // namespace

void TrackHeapBuffers() { tracks_heap = true; }

CleanRun RunWithoutFlip(const Operation& operation) {
  absl::StatusOr<std::string> output = RunFromFixedSeed(operation);
  return {std::move(output), allocation_index};
}

std::optional<std::string> RunWithFlip(const Operation& operation, uint64_t allocation_count,
                                       uint64_t seed) {
  std::array<int, 2> descriptors{};
  if (pipe(descriptors.data()) != 0) std::abort();
  const pid_t child = fork();
  if (child < 0) std::abort();
  if (child == 0) {
    flip_generator.seed(seed);
    flip_allocation_index = flip_generator() % allocation_count;
    first_candidate_index = seed % 2 == 0 ? buffer_count : 0;
    _exit(WriteOutput(operation, descriptors[1]) ? 0 : 1);
  }
  close(descriptors[1]);
  std::string output;
  std::array<char, 65'536> bytes{};
  for (ssize_t count = 0; (count = read(descriptors[0], bytes.data(), bytes.size())) > 0;) {
    output.append(bytes.data(), count);
  }
  close(descriptors[0]);
  int status = 0;
  if (waitpid(child, &status, 0) != child) std::abort();
  return status == 0 ? std::optional(std::move(output)) : std::nullopt;
}

// The linker redirects these calls; see CMakeLists.txt.
void ConstructBlock(ckks::Block*, size_t,
                    ckks::BlockUse) asm("__real__ZN8keylease4ckks5BlockC1EmNS0_8BlockUseE");
void ConstructTrackedBlock(ckks::Block* block, size_t byte_count, ckks::BlockUse use) asm(
    "__wrap__ZN8keylease4ckks5BlockC1EmNS0_8BlockUseE");
void DestroyBlock(ckks::Block*) asm("__real__ZN8keylease4ckks5BlockD1Ev");
void DestroyTrackedBlock(ckks::Block* block) asm("__wrap__ZN8keylease4ckks5BlockD1Ev");
int FillPublicBytes(void* context, unsigned char* bytes, size_t byte_count,
                    unsigned strength) asm("__wrap_RAND_bytes_ex");
int FillPrivateBytes(unsigned char* bytes, int byte_count) asm("__wrap_RAND_priv_bytes");

void ConstructTrackedBlock(ckks::Block* block, size_t byte_count, ckks::BlockUse use) {
  ConstructBlock(block, byte_count, use);
  RecordAllocation(block->GetData(), byte_count, byte_count > 0);
}

void DestroyTrackedBlock(ckks::Block* block) {
  RecordRelease(block->GetData());
  DestroyBlock(block);
}

int FillPublicBytes(void* /*context*/, unsigned char* bytes, size_t byte_count,
                    unsigned /*strength*/) {
  return FillRandomBytes(bytes, byte_count);
}

int FillPrivateBytes(unsigned char* bytes, int byte_count) {
  return FillRandomBytes(bytes, byte_count);
}

}  // namespace keylease::test

void* operator new(size_t size) {
  using keylease::test::kMinHeapBufferBytes;
  void* const data = std::malloc(size);  // NOLINT(cppcoreguidelines-no-malloc)
  if (data == nullptr) std::abort();
  keylease::test::RecordAllocation(data, size,
                                   keylease::test::tracks_heap && size >= kMinHeapBufferBytes);
  return data;
}

void operator delete(void* data) noexcept {
  keylease::test::RecordRelease(data);
  std::free(data);  // NOLINT(cppcoreguidelines-no-malloc)
}

void operator delete(void* data, size_t /*size*/) noexcept { operator delete(data); }
