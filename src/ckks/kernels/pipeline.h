// Loops that are unrolled or software-pipelined at compile time.
#pragma once

#include <cstddef>
#include <type_traits>

// For a lambda in a hot loop. A call would spill every vector register.
#define KL_INLINE __attribute__((always_inline))

namespace keylease::ckks {

// Calls body(std::integral_constant<size_t, i>) for i from 0 to Count - 1.
template <size_t Count, typename Body>
[[gnu::always_inline]] inline void Unroll(const Body& body) {
  if constexpr (Count > 0) {
    Unroll<Count - 1>(body);
    body(std::integral_constant<size_t, Count - 1>{});
  }
}

// The steps of a pipeline that are unrolled together.
inline constexpr size_t kChunkStepCount = 4;

// A phase that gives the one before it another step to finish.
struct Delay {
  template <typename Input>
  [[gnu::always_inline]] Input operator()(const auto& /*chunk*/, size_t /*step*/,
                                          Input input) const {
    return input;
  }
};

// The phases of a pipeline that run `Lag` or more steps after the first, and their next inputs.
template <size_t Lag, typename Chunk, typename Input, typename... Phases>
struct PipelineTail {
  [[gnu::always_inline]] void Advance(const Chunk*, const Chunk*, size_t) {}
};

template <size_t Lag, typename Chunk, typename Input, typename Phase, typename... Phases>
struct PipelineTail<Lag, Chunk, Input, Phase, Phases...> {
  using Output = std::invoke_result_t<Phase, Chunk, size_t, Input>;

  [[gnu::always_inline]] explicit PipelineTail(const Phase& phase, const Phases&... later_phases)
      : phase(phase), tail{later_phases...} {}

  // `previous` is null in the first chunk, and `current` after the last.
  [[gnu::always_inline]] void Advance(const Chunk* previous, const Chunk* current, size_t step) {
    tail.Advance(previous, current, step);
    const Chunk* const chunk = step < Lag ? previous : current;
    if (chunk == nullptr) return;
    if constexpr (std::is_void_v<Output>) {
      phase(*chunk, (step - Lag) % kChunkStepCount, input);
    } else {
      tail.input = phase(*chunk, (step - Lag) % kChunkStepCount, input);
    }
  }

  const Phase& phase;
  PipelineTail<Lag + 1, Chunk, Output, Phases...> tail;
  Input input{};
};

// Runs the phases for each step of each chunk. A phase takes get_chunk(chunk_index), the step's
// index, and the result of the phase before, if any.
//
// Each iteration runs all phases, on consecutive steps. A modular product is a long chain of
// dependent operations, and a plain loop over several fills the processor's scheduler with
// operations that wait.
template <typename... Phases>
[[gnu::always_inline]] inline void RunPipeline(size_t chunk_count, const auto& get_chunk,
                                               const auto& first_phase, const Phases&... phases) {
  constexpr size_t kMaxLag = sizeof...(Phases);
  static_assert(kMaxLag <= kChunkStepCount);
  auto chunk = get_chunk(0);
  using Chunk = decltype(chunk);
  PipelineTail<1, Chunk, decltype(first_phase(chunk, 0)), Phases...> tail(phases...);
  const auto advance = [&](const Chunk* previous, size_t step) KL_INLINE {
    tail.Advance(previous, &chunk, step);
    tail.input = first_phase(chunk, step);
  };
  Unroll<kMaxLag>([&](auto step) KL_INLINE { advance(nullptr, step); });
  for (size_t chunk_index = 1;; ++chunk_index) {
    Unroll<kChunkStepCount - kMaxLag>([&](auto step)
                                          KL_INLINE { advance(nullptr, kMaxLag + step); });
    if (chunk_index == chunk_count) break;
    const Chunk previous = chunk;
    chunk = get_chunk(chunk_index);
    Unroll<kMaxLag>([&](auto step) KL_INLINE { advance(&previous, step); });
  }
  Unroll<kMaxLag>([&](auto step) KL_INLINE { tail.Advance(&chunk, nullptr, step); });
}

}  // namespace keylease::ckks
