// Single-steps the decoder on different messages, and compares the instructions that it executes.

#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

#include <csignal>

#include "tests/ckks/test_scheme.h"

// Sanitizers add branches and intercept signals.
#if defined(__x86_64__) && !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__) && \
    !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)

namespace keylease::ckks::test {
namespace {

volatile uint64_t trace_hash = 0;

void HashInstructionAddress(int /*signal*/, siginfo_t* /*information*/, void* context) {
  trace_hash = trace_hash * 1000003 + static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
}

void ToggleTrapFlag() { __builtin_ia32_writeeflags_u64(__builtin_ia32_readeflags_u64() ^ 0x100); }

// Runs in a child process, so that every trace starts from the same heap.
uint64_t TraceDecoding(const Context& context, const Polynomial& polynomial) {
  int pipe_ends[2];
  EXPECT_EQ(pipe(pipe_ends), 0);
  uint64_t hash = 0;
  const pid_t child = fork();
  if (child == 0) {
    struct sigaction action = {};
    action.sa_sigaction = HashInstructionAddress;
    action.sa_flags = SA_SIGINFO;
    sigaction(SIGTRAP, &action, nullptr);
    ToggleTrapFlag();
    Decode(context, polynomial, 0x1p30);
    ToggleTrapFlag();
    hash = trace_hash;
    _exit(write(pipe_ends[1], &hash, sizeof(hash)) == sizeof(hash) ? 0 : 1);
  }
  close(pipe_ends[1]);
  EXPECT_EQ(read(pipe_ends[0], &hash, sizeof(hash)), sizeof(hash));
  close(pipe_ends[0]);
  waitpid(child, nullptr, 0);
  return hash;
}

TEST(ConstantTimeTest, DecodingExecutesTheSameInstructionsForEveryMessage) {
  const Parameters parameters = Parameters::FromBitSizes(kMinRingDegree, {60, 40, 60}).value();
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    const auto context = std::make_shared<Context>(parameters, instruction_set);
    const Basis basis = MakePrefixBasis(2);
    const Polynomial small =
        Encode(*context, TestScheme(context).SampleSlots(), {0x1p30, basis}).value().polynomial;
    const Polynomial uniform = ExpandSeed(*context, std::string(kSeedSize, 's'), 0, basis);
    Decode(*context, small, 1);
    const uint64_t hashes[] = {TraceDecoding(*context, small), TraceDecoding(*context, uniform)};
    EXPECT_NE(hashes[0], 0);
    EXPECT_EQ(hashes[0], hashes[1]) << GetInstructionSetName(instruction_set);
  }
}

}  // namespace
}  // namespace keylease::ckks::test

#endif
