#include "python/bindings/gil.h"

#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>

namespace keylease::python {
namespace {

std::atomic<int> active_call_count = 0;

void ExitIfCallsAreActive(int exit_code, void* /*argument*/) {
  if (active_call_count == 0) return;
  std::fflush(nullptr);
  _exit(exit_code);
}

}  // namespace

ScopedGilRelease::ScopedGilRelease() {
  ++active_call_count;
  thread_state_ = PyEval_SaveThread();
}

ScopedGilRelease::~ScopedGilRelease() {
  try {
    PyEval_RestoreThread(thread_state_);
  } catch (...) {
    SuspendThread();
  }
  --active_call_count;
}

ScopedGilAcquire::ScopedGilAcquire() {
  // False from the start of finalization, after which no thread state can be created.
  if (Py_IsInitialized() == 0) SuspendThread();
  try {
    state_ = PyGILState_Ensure();
  } catch (...) {
    SuspendThread();
  }
}

ScopedGilAcquire::~ScopedGilAcquire() { PyGILState_Release(state_); }

void SuspendThread() {
  while (true) pause();
}

void InstallExitHandler() {
  // Exit handlers run in reverse order of registration, so this one is registered last.
  Py_AtExit([] { on_exit(ExitIfCallsAreActive, nullptr); });
}

}  // namespace keylease::python
