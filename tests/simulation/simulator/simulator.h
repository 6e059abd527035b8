// Runs the code of several nodes in one thread, on a simulated clock, network and thread pools. A
// run depends only on its seed and on the sequence of calls, so a failure replays from its seed.
// While a simulator exists, that also holds for OpenSSL's random bytes, and so for all keys.
#pragma once

#include <functional>
#include <map>
#include <random>
#include <stdexcept>

#include "net/hosted_node.h"
#include "net/identity.h"
#include "runtime/combinators.h"
#include "tests/simulation/simulator/seeded_openssl.h"

namespace keylease::simulation {

class SimulatedNetwork;
class SimulatedNode;

struct LinkConditions {
  // Traffic is delayed until the link is repaired, as TCP would retransmit it.
  bool is_blocked = false;
  Duration extra_latency{};
  // Zero means no limit.
  uint64_t bytes_per_second = 0;
};

// The time for which a node's loop is busy. Later callbacks wait in order.
struct LoopCosts {
  Duration per_callback{};
  // For each byte that the node sends or reads.
  Duration per_byte{};
};

// A node is known by the name in its certificate. Objects that use a node's runtime may also be
// created and called directly by the test, which is on every node's loop; declare them after the
// simulator.
class Simulator {
 public:
  using Program = std::function<Task<void>(Runtime&)>;
  enum class Crash {
    // The kernel closes the process's connections, and refuses new ones.
    kProcess,
    // The machine sends nothing until the node starts again.
    kPowerLoss,
  };

  explicit Simulator(uint64_t seed);
  ~Simulator();

  // Creates the node, or restarts a crashed one, and returns its runtime, which lives as long as
  // the simulator.
  Runtime& AddNode(const std::string& name, Role role);
  // Adds the node and runs `program` on it until it crashes.
  void StartNode(const std::string& name, Role role, Program program);
  // The same for a role. Ends the process if `create_node` fails.
  void StartHostedNode(const std::string& name, Role role, NodeFactory create_node);
  bool IsRunning(const std::string& name) const;

  // Destroys the node's program, and discards its callbacks and its pool work that has not run.
  void CrashNode(const std::string& name, Crash crash = Crash::kPowerLoss);
  // On all of its connections so far.
  uint64_t GetSentBytes(const std::string& name);
  // Nothing runs on a paused node, but its connections stay open and its clock advances.
  void PauseNode(const std::string& name);
  void ResumeNode(const std::string& name);
  // Shifts the node's wall clock. Its monotonic clock has an arbitrary origin anyway.
  void SetClockOffset(const std::string& name, std::chrono::milliseconds offset);
  // Pool work that is submitted from now on takes `delay` longer, as on a slow or frozen disk.
  void SetPoolDelay(const std::string& name, Pool pool, Duration delay);
  // By default, callbacks take no time.
  void SetLoopCosts(const std::string& name, LoopCosts costs);
  // Adds `duration` to the cost of the node's running callback. Requires SetLoopCosts.
  void ChargeLoop(const std::string& name, Duration duration);
  // For connections that the node makes or accepts from now on.
  void SetCertificateExpiry(const std::string& name, uint64_t expiry_unix_ms);
  // The next call of Listener::Accept on the node fails, as at the limit of open descriptors.
  void FailNextAccept(const std::string& name);

  // For the traffic from `source` to `destination`.
  void SetLink(const std::string& source, const std::string& destination,
               LinkConditions conditions);
  // Sends new connections for `address` to `actual_address`, as a wrong DNS record would.
  void RedirectAddress(const std::string& address, const std::string& actual_address);
  // Undoes SetLink and RedirectAddress.
  void RepairNetwork();

  void RunFor(Duration duration);
  // Returns false if `is_done` is still false after `timeout` of simulated time.
  bool RunUntil(const std::function<bool()>& is_done, Duration timeout = kDefaultTimeout);
  // Returns the result of `task`. Throws if it takes longer than `timeout` of simulated time.
  template <typename T>
  T RunTask(Task<T> task, Duration timeout = kDefaultTimeout) {
    std::optional<ValueOf<T>> result;
    TaskGroup group;
    group.Spawn(ForwardResult(std::move(task),
                              [&](ValueOf<T> value) { result.emplace(std::move(value)); }));
    if (!RunUntil([&] { return result.has_value(); }, timeout)) {
      throw std::runtime_error("the task did not finish before the simulated timeout");
    }
    if constexpr (!std::is_void_v<T>) return *std::move(result);
  }

  // Since the start of the simulation.
  Duration GetElapsedTime() const { return time_; }
  // Returns a number in [0, limit).
  uint64_t DrawInteger(uint64_t limit) { return random_() % limit; }
  // Returns up to `typical`, and for one call in 100 up to 20 times that.
  Duration DrawDelay(Duration typical);

  uint64_t GetEventCount() const { return event_count_; }
  // Covers the time and order of all events and the size of all traffic. Two runs of one seed must
  // have the same digest. The destructor prints it if KEYLEASE_PRINT_TRACE_DIGESTS is set.
  uint64_t GetTraceDigest() const { return trace_digest_; }
  void AddToTraceDigest(uint64_t value) { trace_digest_ = (trace_digest_ ^ value) * 0x100000001b3; }

 private:
  friend class SimulatedNetwork;
  friend class SimulatedNode;
  // The time, then the order of scheduling.
  using EventKey = std::pair<Duration, uint64_t>;

  static constexpr Duration kDefaultTimeout = std::chrono::minutes(10);

  EventKey ScheduleEvent(Duration delay, Callback callback);
  SimulatedNode& GetNode(const std::string& name) const { return *nodes_.at(name); }

  SeededOpenSsl openssl_;
  std::mt19937_64 random_;
  Duration time_{};
  uint64_t next_sequence_number_ = 0;
  uint64_t event_count_ = 0;
  uint64_t trace_digest_ = 0;
  std::map<EventKey, Callback> events_;
  std::unique_ptr<SimulatedNetwork> network_;
  std::map<std::string, std::unique_ptr<SimulatedNode>> nodes_;
};

}  // namespace keylease::simulation
